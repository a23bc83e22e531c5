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
        "200":
          description: The result is final.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Result"}}
        "202":
          description: The result is not final.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Result"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/payments:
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
        "204": {description: It answers.}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the instance has read the latest block and updated its index within the last 10 s.
      security: []
      responses:
        "204": {description: It is ready.}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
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
      description: Settle all payments or none. It excludes hold.
      schema: {type: boolean, default: false}
    receipts:
      name: receipts
      in: query
      description: Add receipts to a JSON response.
      schema: {type: boolean, default: true}
  responses:
    Error:
      description: >-
        This request has submitted nothing, which says nothing about an earlier one. 400 malformed, 401 no valid token,
        403 the token lacks the right, 413 too large, 415 wrong Content-Type, 422 invalid values, 503 not ready or
        overloaded.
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
        created_at: {type: string, format: date-time, description: Not in the future. A repeat has the same value.}
        debit_account: {type: string}
        credit_account: {type: string}
        amount: {$ref: "#/components/schemas/Amount"}
        currency: {type: string}
        memo: {type: string, description: Encrypted for the payee.}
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
        reason_code: {type: string, description: The ISO 20022 code of a released hold.}
        reason_text: {type: string}
        position:
          type: string
          pattern: '^\d+-\d+$'
          description: The block height and index of the payment or, for a conflict, of the other operation.
        receipt: {$ref: "#/components/schemas/Receipt"}
        answer_receipt: {$ref: "#/components/schemas/Receipt"}
        receipt_error: {type: string, description: Why a receipt is missing. The status is verified nevertheless.}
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
