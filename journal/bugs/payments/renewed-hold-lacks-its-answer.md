# The lookup of an answered hold failed with "the receipt of that answer is missing"

Found by an independent test, by a model, in release 0.4.0.

**Cause.** A conflict renews the record of the hold's ID, and not that of its answer. The rule took every missing answer for a withheld one.

**Fix.** In both SDKs and the API, a hold that opened before the ID horizon may be `hold_ended`, which is not final.

**Cost.** A faulty validator can turn the answer of such a hold into `hold_ended`. Release 0.4.0's SDKs refuse the new response as unproven.

**Tests.** `TestHoldWhoseIDOutlivesTheRecordOfItsAnswerHasEnded`, and `payment_state_vectors.test.ts`.
