# A paid payment was reported as failed under another case of its UUID

An independent test of the gateway, by a model, found it in release 0.4.0 (`paid-uuid-reported-failed`). `transfer` paid a version 7 UUID in
upper case. The gateway answered `failed` for its lower-case form.

**Cause.** The ledger matched the alias, but the index lists no aliases, so the duplicate had no original. An unknown original then counted
as a failure.

**Fix.** The index finds the original by its folded form, and the answer is `possible_duplicate`. Listing aliases would not have covered the
blocks that 0.4.0 has indexed. An unknown outcome is also no longer final.

**Test.** `TestAnotherSpellingOfAPaidIDIsFoundAndNotPaid`.
