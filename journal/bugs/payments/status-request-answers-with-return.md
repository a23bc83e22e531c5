# A pacs.028 about an unsent payment got ACSC from a return

An independent test of the fixes of the importer and the gateway, by a model, found it before any release
(`status-request-answers-with-return`).
Under `unique-per-date`, a return with the `RtrId` 1001 answered for the `TxId` 1001 of every date.

**Cause.** The search tried returns first, as if a `TxId` and an `RtrId` never coincide. That holds only while `TxId`s are unique. For the
same reason, the payment with that `TxId` was a `possible_duplicate`.

**Fix.** If `TxId`s can repeat, a return answers only a request that names a pacs.004, or the `UETR` or `EndToEndId` of the returned payment.
A return is no undated use of a `TxId`. Comparing dates would not do, since both can have one date.

**Cost.** Such a firm cannot ask by an `RtrId` alone.

**Test.** `TestReturnDoesNotAnswerForATransactionIDThatMayRepeat`.
