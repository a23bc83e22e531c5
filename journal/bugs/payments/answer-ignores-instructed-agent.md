# A pacs.002 that was addressed to one bank settled another bank's hold

Case `answer-ignores-instructed-agent`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** A hub acknowledged one payer's transfer by its `TxId`. Another payer's hold had that `TxId`, and was accepted.

**Cause.** `InstgAgt` and `InstdAgt` of a status were not read, and a transfer was no candidate of an answer. The first table of elements called both agents harmless, which was a wrong guess.

**Fix.** A transfer is a candidate, so the status is ambiguous. An agent with an account must be a party of the hold. An `InstdAgt` without one may be a clearing
system, so it must be in the hold's details unless a unique reference names the hold.

**Cost.** Without `--agents`, a status that names an agent reads the directory.

**Test.** `TestStatusOfAnotherPayersPaymentAnswersNoHold`.
