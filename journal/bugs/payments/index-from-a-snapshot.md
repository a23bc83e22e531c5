# An index that starts at a snapshot

All three cases were found by independent tests of the back office, by a model. The index read only balances from a snapshot, and
its queries did not allow for what that leaves out.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `snapshot-index-closed-account` | A reject stopped every catch-up with "the index is damaged", also after a restore. | A snapshot omits closed accounts, but a hold to one can still be rejected. Only an `open_account` entry could introduce an account. | A reject introduces it too, with its own currency. A stopped index continues. |
| `history-before-snapshot` | `history --before` gave an empty last page for the time before the snapshot. | `ListEntries` ignored `StartsAtGenesis`. | The last page of such an index has a `next_before`, and the page after it is refused. |
| `snapshot-statement-omits-holds` | For 30 days, statements had no `held` or `available` row, and the file did not say so. | Holds were all known or all left out. | The index takes the open holds from the snapshot's verified records, and always lists those that it has. |

A snapshot names neither the payee nor the ID of a hold from before protocol 3. Until the last of those has expired, and for 30 days in an index
that an earlier release started, the `available` row says `unknown`. Computing it from the known holds would overstate it.

Cost: a program that pages to the start of such an index now gets exit status 1 there. The snapshot's holds have no details, and a pacs.002 file cannot
answer them. Earlier releases cannot list the holds of an index that this one started while some were open.

Tests, in `internal/backoffice/history`: `TestRejectForAnAccountThatWasClosedBeforeTheSnapshot`, `TestPagesEndInARefusalAtTheSnapshot`,
`TestStatementHasTheHoldsFromBeforeAndAfterTheSnapshot` and `TestHoldsAreIncompleteUntilTheUnlistedOnesOfTheSnapshotExpire`. In `report`:
`TestStatementSaysIfItsHoldsAreIncomplete`.
