# The journal hid a `TxId` that another machine had added

An independent test of the importer, by a model, found it: `journal-hides-added-txid`.

**How it showed.** Under protocol 2, a machine paid a public payment under a `UETR`. A second machine reported it as settled with an added `TxId`. The first then paid it again under that `TxId`.

**Cause.** Before preconditions, no copy recorded the `TxId`, since the index finds the payment by its memo. The first machine ignores that match: its journal has another `TxId`, or none.

**Fix.** The repeat sends a copy whose public memo has the hash that a precondition would have. The index already finds a conflict by its terms and memo, so its format is unchanged.
The same copy records a rejection.

**Rejected.** Distrusting the journal stops every series of equal rows. An encrypted copy needs a key, and protocol 2. Omitting the copy on the machine that journaled the `TxId` first
fails if that machine only prepared the payment.

**Cost.** Before protocol 3, the first repeat of each public payment with both identifiers sends one copy, and publishes the hash. From then on another payment with that `TxId` and those terms is
compared with it, as from protocol 3.

**Tests.** `TestJournalDoesNotHideATransactionIDThatAnotherMachineAdded` and `TestRejectionOfAPublicPaymentHoldsForATransactionIDThatAnotherMachineAdded` in `internal/backoffice/importer`.
