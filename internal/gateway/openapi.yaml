openapi: 3.0.3
info:
  title: Wickerline gateway
  version: "1"
  description: >-
    One firm's payments. Only a result with the status "settled" or "failed" is final. After any other result, any error
    or no response, the payment may have settled or may yet settle: repeat the same request, on any instance.
security:
  - token: []
paths:
  /v1/payments/{id}:
    put:
      operationId: putPayment
      summary: Send one payment, or get its result again. Needs the right "pay".
      parameters:
        - {name: id, in: path, required: true, schema: {type: string, maxLength: 36}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/hold"
        - $ref: "#/components/parameters/receipts"
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Payment"}}
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/OpenResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments:
    get:
      operationId: findPayments
      summary: Find the latest 100 sent and 100 received payments with a reference. Needs the right "read".
      description: It sees every payment that had a receipt before the call. One that it does not list may still settle.
      parameters:
        - name: reference
          in: query
          required: true
          description: An ID, UETR, TxId, EndToEndId or RtrId of a sent payment; for a received one also an InstrId.
          schema: {type: string, maxLength: 140}
        - $ref: "#/components/parameters/receipts"
      responses:
        "200":
          description: The payments, newest first.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [height, payments]
                properties:
                  height: {type: integer, format: int64}
                  index_start: {type: string, format: date-time, description: Set if earlier payments are not indexed.}
                  has_more: {type: boolean, description: Older payments have the reference too.}
                  payments: {type: array, items: {$ref: "#/components/schemas/FoundPayment"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: postPayments
      summary: Send up to 1,000 payments. If one is invalid, none is submitted. Needs the right "pay".
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/hold"
        - $ref: "#/components/parameters/receipts"
        - $ref: "#/components/parameters/atomic"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [payments]
              properties:
                payments: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Payment"}}
      responses:
        "200":
          description: Every result is final.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Results"}}
        "202":
          description: Some result is not final.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Results"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/messages:
    post:
      operationId: postMessage
      summary: Send a pacs.008 or pacs.004, or answer holds with a pacs.002. Needs the right "pay".
      description: The response is a pacs.002.001.10, unless the header Accept starts with application/json.
      parameters:
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/hold"
        - $ref: "#/components/parameters/receipts"
        - $ref: "#/components/parameters/atomic"
      requestBody:
        required: true
        content:
          application/xml: {schema: {type: string}}
      responses:
        "200":
          description: Every result is final.
          content:
            application/xml: {schema: {type: string}}
            application/json: {schema: {$ref: "#/components/schemas/Results"}}
        "202":
          description: Some result is not final.
          content:
            application/xml: {schema: {type: string}}
            application/json: {schema: {$ref: "#/components/schemas/Results"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/messages/{id}:
    put:
      operationId: putFirmMessage
      summary: Send a camt.056, camt.029, pain.013 or pain.014 to another firm's feed. Needs the right "pay".
      description: It moves no money. The status "settled" means that the recipient's feed has it.
      parameters:
        - {name: id, in: path, required: true, description: No payment of the firm may have it., schema: {type: string, maxLength: 36}}
        - {name: from, in: query, required: true, description: An account of the firm., schema: {type: string}}
        - {name: to, in: query, required: true, description: An account of the recipient., schema: {type: string}}
        - {name: created_at, in: query, required: true, description: A repeat has the same value., schema: {type: string, format: date-time}}
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/receipts"
      requestBody:
        required: true
        content:
          application/xml: {schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/OpenResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/status-requests:
    post:
      operationId: postStatusRequest
      summary: Answer a pacs.028 about the firm's own payments with a pacs.002. Needs the right "read".
      description: >-
        ACSC or RJCT needs a reference that identifies the payment, and no stated value that differs from it. Name a return
        as its pacs.002 does: if the firm's TxIds can repeat, an RtrId alone names none. Anything else is PDNG, with
        not_found, no_identifier, possible_duplicate or held as AddtlInf.
      requestBody:
        required: true
        content:
          application/xml: {schema: {type: string}}
      responses:
        "200":
          description: Every result is final.
          content:
            application/xml: {schema: {type: string}}
        "202":
          description: Some result is not final.
          content:
            application/xml: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds/{reference}/accept:
    post:
      operationId: acceptHold
      summary: Accept a hold to the firm. The result is the hold's, which may have ended otherwise. Needs the right "pay".
      parameters:
        - $ref: "#/components/parameters/holdReference"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/receipts"
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/OpenResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/holds/{reference}/reject:
    post:
      operationId: rejectHold
      summary: Reject a hold to the firm. The result is the hold's, which may have ended otherwise. Needs the right "pay".
      parameters:
        - $ref: "#/components/parameters/holdReference"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/receipts"
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                reason_code: {type: string, pattern: '^[A-Z0-9]{1,4}$', example: AC04}
                reason_text: {type: string, maxLength: 105}
      responses:
        "200": {$ref: "#/components/responses/FinalResult"}
        "202": {$ref: "#/components/responses/OpenResult"}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: listEvents
      summary: Read the firm's events in order, or wait for the next one. Needs the right "read".
      description: >-
        Every instance has the same events with the same cursors. With Accept application/xml, the root element Events
        has the attribute next, and one Event for each event. Its attributes are cursor, type, direction, time, account,
        balance, hold_reference, counterparty, payer, id, details_unreadable and, for a message, memo. It holds a
        camt.054.001.08 for a credit or debit, a pacs.008.001.08 for an incoming hold, the document of a message if it
        has one, and otherwise a pacs.002.001.10; or nothing, if ISO 20022 cannot state the amount.
        A Suspension element for each suspension follows the events, with its fields as attributes.
      parameters:
        - name: after
          in: query
          description: >-
            The value of next or an event's cursor; "now"; or a time in RFC 3339, for the events from then on. If it is
            empty, the feed starts at genesis.
          allowEmptyValue: true
          schema: {type: string}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - name: wait
          in: query
          description: The longest wait for a first event, up to 60s.
          schema: {type: string, default: 10s}
        - {name: receipts, in: query, description: Add receipts to JSON events., schema: {type: boolean, default: false}}
      responses:
        "200":
          description: The next events. A page may be short or empty although more follow.
          content:
            application/xml: {schema: {type: string}}
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [events, next, suspensions]
                properties:
                  events: {type: array, items: {$ref: "#/components/schemas/Event"}}
                  next: {type: string, description: The value of after for the next request.}
                  suspensions:
                    type: array
                    description: >-
                      Every member's suspensions as this instance last read them, whatever the cursor. It reads them
                      every 2 s, and a change ends the wait. After a change that follows the cursor, a wait lasts at most
                      2 s. One that is no longer listed has ended.
                    items: {$ref: "#/components/schemas/Suspension"}
        default: {$ref: "#/components/responses/Error"}
  /v1/statements:
    get:
      operationId: getStatement
      description: A camt.053 with an amount of over 18 digits or 5 decimal places gets the status 406. Use CSV then.
      summary: Get an account's statement as CSV, or as camt.053.001.08 for Accept application/xml. Needs the right "read".
      parameters:
        - {name: account, in: query, required: true, schema: {type: string}}
        - {name: from, in: query, description: The first date or instant. Default is the start of the index., schema: {type: string}}
        - {name: to, in: query, description: The last date or the instant before which the period ends., schema: {type: string}}
        - {name: time_zone, in: query, description: The zone of dates and times., schema: {type: string, default: UTC}}
      responses:
        "200":
          description: The period is over, so the statement is final.
          content:
            text/csv: {schema: {type: string}}
            application/xml: {schema: {type: string}}
        "202":
          description: An interim statement, which ends at the latest block.
          content:
            text/csv: {schema: {type: string}}
            application/xml: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics, which include balances. Needs the right "read".
      responses:
        "200":
          description: The metrics.
          content:
            text/plain: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/accounts:
    get:
      operationId: listAccounts
      summary: List up to 1,000 of the firm's accounts by name, with proven balances. Needs the right "read".
      parameters:
        - name: after
          in: query
          description: The last name of the previous page. Only an empty page ends the list.
          schema: {type: string}
      responses:
        "200":
          description: The accounts at a current height.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [height, accounts]
                properties:
                  height: {type: integer, format: int64}
                  accounts: {type: array, items: {$ref: "#/components/schemas/Account"}}
        default: {$ref: "#/components/responses/Error"}
  /openapi.yaml:
    get:
      operationId: getDescription
      summary: Get this description.
      security: []
      responses:
        "200":
          description: This description.
          content:
            application/yaml: {schema: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: getLiveness
      summary: Check that the process answers.
      security: []
      responses:
        "200": {description: It answers.}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the instance can sign and decrypt, and has indexed the latest block within the last 10 s.
      security: []
      responses:
        "200": {description: It is ready.}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    holdReference:
      name: reference
      in: path
      required: true
      description: The hold_reference of an event.
      schema: {type: string, example: hold-120-5}
    wait:
      name: wait
      in: query
      description: The longest wait for final results, also through a hold, from 100ms to 60s.
      schema: {type: string, default: 10s}
    hold:
      name: hold
      in: query
      description: Send every payment as a hold, not only those to an account that requires it.
      schema: {type: boolean, default: false}
    atomic:
      name: atomic
      in: query
      description: Settle all payments or none. It excludes hold, and new payments beside ones that have an outcome.
      schema: {type: boolean, default: false}
    receipts:
      name: receipts
      in: query
      description: Add receipts to a JSON response.
      schema: {type: boolean, default: true}
  responses:
    FinalResult:
      description: The result is final.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Result"}}
    OpenResult:
      description: The result is not final.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Result"}}
    Error:
      description: >-
        This request has submitted nothing, which says nothing about an earlier one. 400 malformed, 401 no valid token,
        403 the token lacks the right, 409 a cursor or hold reference from before a fork,
        410 a cursor before the start of the index, 413
        too large, 415 wrong Content-Type, 422 invalid values, 503 not ready, overloaded, or the body has arrived too slowly.
        Any other 5xx is a proxy's, and its outcome is unknown.
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [error]
            properties:
              error: {type: string}
              problems: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Problem"}}
  schemas:
    Amount: {type: string, pattern: '^\d+(\.\d+)?$', example: "12.50"}
    Payment:
      type: object
      additionalProperties: false
      required: [created_at, debit_account, credit_account, amount, currency]
      properties:
        id:
          type: string
          maxLength: 36
          description: Identifies the payment permanently. Required unless the path has it. A version 4 UUID is its UETR.
        created_at: {type: string, format: date-time, description: At most 2 s ahead. A repeat has the same value.}
        debit_account: {type: string}
        credit_account: {type: string}
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {type: string}
        memo: {type: string, description: Encrypted for the payee.}
        expires_at:
          type: string
          format: date-time
          description: The payment settles before this block time, or else fails. It also ends a hold.
    Results:
      type: object
      additionalProperties: false
      required: [results]
      properties:
        results: {type: array, description: In the order of the request., items: {$ref: "#/components/schemas/Result"}}
    Result:
      type: object
      additionalProperties: false
      required: [status, outcome]
      description: For the answer to a hold, the result is that of the hold.
      properties:
        id: {type: string}
        status:
          type: string
          enum: [settled, failed, held, unknown]
          description: Act on this field alone. "failed" means that this payment has moved no money, and never will.
        outcome: {type: string, enum: [settled, rejected, cancelled, conflict, held, refused, pending, not_submitted]}
        reason: {type: string, example: insufficient_funds}
        reason_code: {type: string, description: The ISO 20022 code of a failure.}
        reason_text: {type: string}
        position:
          type: string
          pattern: '^\d+-\d+(\.[0-9a-f]{8})?$'
          description: >-
            The block height and index of the payment or, for a conflict, of the other operation. From the height of a
            fork on, the chain's incarnation follows them.
        receipt: {$ref: "#/components/schemas/Receipt"}
        answer_receipt: {$ref: "#/components/schemas/Receipt"}
        receipt_error: {type: string, description: Why a receipt is missing. The status is verified nevertheless.}
    Event:
      type: object
      additionalProperties: false
      required: [cursor, type, direction, kind, time, account, currency, id]
      properties:
        <<: &paymentProperties
          direction: {type: string, enum: [incoming, outgoing]}
          kind: {type: string, description: The kind of operation, example: transfer}
          time: {type: string, format: date-time, description: The time of its block or of an expiry.}
          account: {type: string, description: The firm's own account.}
          counterparty: {type: string, description: The other account.}
          amount: {$ref: "#/components/schemas/Amount"}
          currency: {type: string}
          payer: {type: string, description: The member in whose namespace id is.}
          id: {type: string, description: For the end of a hold it is that of the hold.}
          position: {type: string, pattern: '^\d+-\d+(\.[0-9a-f]{8})?$', description: As in the payment's Result.}
          uetr: {type: string}
          transaction_id: {type: string}
          end_to_end_id: {type: string}
          memo: {type: string}
          details: {type: object, description: The payer's ISO 20022 elements. No validator has checked them.}
          details_unreadable: {type: boolean, description: No configured key decrypts the memo and details.}
          original_id: {type: string, description: The payment that a return pays back. The three references are its own.}
          hold_reference: {type: string}
          expires_at: {type: string, format: date-time}
          reason: {type: string}
          reason_code: {type: string}
          reason_text: {type: string}
          receipt: {$ref: "#/components/schemas/Receipt"}
        cursor: {type: string, description: Identifies the event. A hub that has stored it resumes after it.}
        type:
          type: string
          enum: [credit, debit, hold, release, expiry, failure, message]
          description: >-
            Only a credit or a debit moves money. A hold ends with one of them, with a release (a reject) or
            with an expiry. A failure is the firm's own payment that the ledger has rejected. Only a message has no amount.
        entry: {type: string, description: The cursor of its entry in statements.}
        # The ledger applies the net of a group, so the sum of its first legs can be negative.
        balance: {type: string, pattern: '^-?\d+(\.\d+)?$', description: Negative only between the legs of a group.}
    Suspension:
      type: object
      additionalProperties: false
      required: [member, scope, authority, reason, started_at]
      properties:
        member: {type: string}
        scope: {type: string, enum: [debits, credits, all]}
        authority: {type: string, enum: [member, operator, vote], description: Who has imposed it.}
        reason: {type: string}
        started_at: {type: string, format: date-time}
        lapses_at: {type: string, format: date-time, description: Only the operator's suspension lapses.}
    FoundPayment:
      type: object
      additionalProperties: false
      required: [status, outcome, direction, kind, time, id]
      properties:
        <<: *paymentProperties
        status: {$ref: "#/components/schemas/Result/properties/status"}
        outcome: {$ref: "#/components/schemas/Result/properties/outcome"}
    Receipt:
      type: object
      description: >-
        A file for "wickerline receipt verify". The receipt of a hold proves its opening, and answer_receipt its accept
        or reject.
    Account:
      type: object
      additionalProperties: false
      required: [name, currency, balance, held, available, requires_holds]
      properties:
        name: {type: string}
        currency: {type: string}
        balance: {$ref: "#/components/schemas/Amount"}
        held: {$ref: "#/components/schemas/Amount"}
        available: {$ref: "#/components/schemas/Amount"}
        requires_holds: {type: boolean}
    Problem:
      type: object
      additionalProperties: false
      required: [message]
      properties:
        field: {type: string, example: "payments[2].amount"}
        line: {type: integer, description: The line of an XML body.}
        message: {type: string}
