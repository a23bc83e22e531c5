# The gateway refused a return whose deadline was near

Found by an independent test of the gateway, by a model, in release 0.4.0.

**How it showed.** A pacs.004 whose `RjctTm` was less than 65 s away got 422, although it would have settled within a second.

**Cause.** A return has no expiry, so the gateway sent one only if the timeout and the lifetime of its last batch ended before the deadline.

| Option | Verdict |
|---|---|
| An expiry in a return, or a return as a leg, under protocol 6 | The SDKs of 0.4.0 could not decode such a block |
| **The deadline of its batches is at most its own** | Chosen. Every protocol refuses a later execution, also by a faulty proposer |
| Also cancel a late return, for a final `AB03` | Not built. The ID of a return without an `RtrId` follows from its amount, so the cancel would stop every later return of that amount |

**Cost.** Returns with different deadlines share no batch. One that misses its deadline is not final: its repeat gets 422, as before.

**Test.** `TestReturnSettlesUntilItsDeadlineAndNeverAfterIt`.
