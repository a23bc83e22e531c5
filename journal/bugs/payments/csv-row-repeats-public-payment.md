# A CSV row repeated a public payment before protocol 3

Found by the back office's model, once its payer could publish memos. That mode was added because independent tests kept finding such faults.

- Seeds 112 and 129: a transaction with a `UETR` was paid, and another machine paid a CSV row with its `TxId`, terms and memo. Only transactions were compared with such payments.
  The first fix compared paid ones for 6 days; seeds 1026 and 3128 then came later, and 1050 and 1142 paid a rejected one. A row is now compared by its memo as a transaction is,
  unless the journal shows that the other was a row too.
- Seed 368: such a row got a final `conflict`, which invites a reissue. Another payment's failure under that `TxId` had counted as the row's own outcome, and skipped the comparison.
- Seed 3180, under any protocol: a row got a final `conflict` while the same machine had the payment in flight under a `UETR`, which then settled.
  A conflict fails no precondition. The row is now `pending` until that form has an outcome. Cancelling the form was rejected, since it may be another payment.

In seeds 14, 2204 and 3196 an `--atomic` or `--prepare` import of a file older than the retention ended with "outcome unknown" and sent nothing. The model accepts that with public memos.

Cost: before protocol 3, a row with the terms and the public memo of a payment with a UUID needs another memo on another machine.

Test: `TestModelWithPublicMemos`, which keeps those seeds.

That fix had two faults, found by an independent test of these fixes, by a model:

- `distinct-row-reported-settled`: a row with the time of the other payment was reported as `settled`, since two payments without elements are comparable. A match by the memo alone is now at most a possible duplicate.
- `plain-transfer-blocks-csv-series`: one `transfer` with a generated ID blocked every later row with its memo. Such IDs are now left out, and the refusal names the remedy. A time limit was rejected, since it pays seeds 1026 and 3128 twice.

Tests: `TestRowThatSharesOnlyAPublicMemoIsNotReportedAsSettled`, `TestTransferWithAGeneratedIDDoesNotBlockRowsWithItsMemo`.
