# Two forms in flight before a protocol's activation

The authors of [final results](final-results.md) and [the second test's fixes](importer-second-test.md), both models, found these by reading.

## A UUID in upper case under protocol 3

A CSV row with a UUID in upper case and a concurrent transaction with that `UETR` and a `TxId` were both paid, if the row executed first. The
transaction's one second key is its `TxId`, and only protocol 4 also reads the alias of a payment's own ID.

The results of protocol 3 are frozen, but a proposer chooses its batches. It now leaves out one that protocol 4 would refuse for this reason,
by the committed blocks, the uncommitted ones and its own selection. The batch expires, the import ends with `pending`, and its repeat finds the row.

On four real validators, two machines imported 5,000 payments at once in the two forms. Before, 10,000 were paid; with the change, 5,000.

A client cannot close the race without a wrong answer elsewhere. The only record that the transaction reads and the row can write is that of
the ID in lower case. Paying under it makes `cancel` with the file's ID say `cancelled` for a paid payment, and cancelling it does so for the `UETR`.

A proposer of an earlier release, or a faulty one, still includes the batch, and that block is valid until protocol 4.

Cost, under protocol 3 only: a proposer makes one more lookup for each payment with a second ID. The other payments of a batch that is left out wait
for the repeat. Until its deadline it counts as work, so blocks come at the pace of a busy chain; it is looked up once.

Tests: `TestProposerOfProtocolV3LeavesOutAPaymentWhoseIDIsAnotherFormsSecondID` in `internal/ledger`, and for the rest
`TestKnownIssueUUIDInUpperCaseIsPaidTwiceByAnEarlierReleasesProposerOfProtocolV3` in `internal/backoffice/importer`.

### Two faults of that policy

An independent test of the core, by a model, found both on real processes.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `two-forms-in-one-batch-protocol-3` | One batch had `b` with the second ID `a`, and then `a`. Both settled. | A batch was compared only with other batches. | Its operations are compared in order. |
| `settled-retry-left-out-protocol-3` | `a` settled, and then `b` with the second ID `a`. Every retry of `a` stayed pending. | A repeat checks no precondition, but the policy did. | If it finds a pair, it looks up the batch's IDs and compares again without the repeats. |

Leaving out a batch with both forms is not enough, since every copy would stay pending. `Submit` refuses it, and says to send them separately. A cancelled
ID is no repeat here: its answer would deny a payment that the other form has made. Legs of one group are not compared, as under protocol 4.

Cost, under protocol 3 only: a mempool computes three hashes for each payment with a second ID. The refusal covers the batch's other operations too.

Tests: `TestBatchWithTwoFormsIsNeitherAdmittedNorProposedUnderProtocolV3` and `TestProposerOfProtocolV3IncludesTheRetryOfAPaymentWithAnOutcome`.

## A form from before protocol 3

Before protocol 3, an import takes the ID of an earlier form from its journal, or cancels that ID. From the activation on it relied on
preconditions, which a form that was still in flight did not have, so both forms were paid, even with one journal.

The journal now records whether a form has a precondition, in a bit that earlier releases ignore. For a form without that bit, an import acts
as before protocol 3. A time limit after the activation was rejected, since an import that began before it sends such forms until it ends.

Cost: an earlier release's form without an outcome can be cancelled, as that release would have done. Machines with separate journals are not
covered, as before protocol 3. Test: `TestFormInFlightAtTheActivationIsNotPaidBesideALaterForm` in `internal/backoffice/importer`.
`TestKnownIssueTwoMachinesPayTwoFormsInFlightUnderProtocolV2` shows those machines. Only the ledger sees both forms, and its results before protocol 3 are frozen.
