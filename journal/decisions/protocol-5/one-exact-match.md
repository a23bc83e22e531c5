# A return or an answer needs exactly one exact match

## Problem

Release 0.3.0 ranked the received payments that a return or an answer might name. One that agreed in more elements won, and a forwarded
payment could differ in its `MsgId`, `InstrId` and date. A file can be repeated at any time, so a later payment could displace the one that the
file had named. `displaced.go` guessed from times and earlier results whether that had happened. It refused a first answer whose time had no
zone, and with missing blocks it could select a hold from the second of the file's `CreDtTm`.

## Design

Whether a payment is a candidate depends on that payment and the file alone. A later payment can then only add a candidate, and two refuse
the file. Neither time nor an earlier result selects, so `displaced.go` is deleted. The search went from about 1,150 lines in the importer to
about 750 in package `original`.

| Question | Choice | Reason |
|---|---|---|
| A stated `MsgId` or date differs | No candidate, unless a `UETR` or a position is stated | With a fallback on the payment that differs, a later exact one displaces it. Without, `OrgnlMsgId` safely tells two holds apart. |
| The returned amount exceeds a payment's | Still a candidate | A mistyped amount would select a larger payment of another payer. |
| A payment lacks a stated element | A candidate, selected only if no other has the references | A wrong `MsgId` would exclude the meant payment, and select one without details. |
| A payment is too old to be returned | Still a candidate | The file may mean it. |
| A hold has ended | A candidate of an answer; of a return only if it paid | A repeated answer must not accept the next hold. A released hold can never have been returned. |
| The file precedes the activation | Matched without `MsgId`, `InstrId` and date, if it has a `TxId` and another `EndToEndId` | Release 0.3.0 may have applied it to a forwarded payment. The first version lacked this, and a repeat would have returned a later payment. |

The cost is that a forwarded return without `OrgnlUETR` is refused, with a message that names the element to remove.

Time still bounds the **unknown** candidates, in a gap of the index or behind unreadable details. That is a proof and no guess: a file is
refused before its `CreDtTm`, so no import of it can have returned a payment from more than the longest retention before then. An operator's
acceptance of a gap applies only if the selected payment's block is strictly before the `CreDtTm`. The tolerance of one second is gone.

## Measurements

The index lists the payments with unknown references when it reads them. Release 0.3.0 scanned all payments of the retention period for each
file, and asked a validator for each original. A dry run by `OrgnlTxId` against 100,000 received payments, on four cores of a busy machine:

| Returns | 0.3.0, six runs | Now, three runs |
|---|---|---|
| 1 | 0.50 to 0.72 s | 0.07 to 0.08 s |
| 10,000 | 4.1 to 7.9 s | 1.0 to 1.1 s |

The runs did not alternate, since the two releases need different protocols.
