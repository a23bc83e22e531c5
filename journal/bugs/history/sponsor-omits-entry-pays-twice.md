# A sponsor omitted a payment from a history, and the payment was made again

Case: `sponsor-omits-entry-pays-twice`, found by an independent test of the scheme's promises, by a model.

A participant rebuilt its index from segments without one debit. Its statement closed 100 EUR too high, and an import paid again.

**Cause.** A segment proves each operation but no absence, and nothing compared the result with the state.

**Fix.** The first block from a history sets `UncheckedFromMs` in the index's state, durably. Until that is cleared, the index counts
as not current, and no later period is final. Near the latest block, the index reads the firm's proven balances, subtracts the entries between its own
height and that of each page, and compares every account. A difference is stored, and refuses updates and later periods. Earlier periods still answer.

**Options that lost.**

- Catching up to each page's height: an update would pass the height that its caller asked for, and pages differ in height.
- Refusing to open the file: a sponsor could then make years of checked entries unreadable.

**The rest.** Balances cannot show a payment with its return, or an operation that moves nothing, such as a cancel. Protocol 6
[counts each member's operations](../../decisions/protocol-6/operation-counts.md), and the same comparison checks that count. Earlier blocks have none
(`TestKnownIssueOmittedEntriesThatCancelOutGoUnnoticedUnderProtocolV5`).
Entries before a gap in the history cannot be compared: a report on them needs `--offline`, and says so.

**Cost.** One read of the firm's accounts after each use of a history, with memory for all of them. Nothing for an index that follows whole blocks.

**Tests.** `TestIndexRefusesAHistoryThatOmitsAnEntry`, `TestIndexRefusesAHistoryWhoseOmissionsLeaveEachBalanceEqual`,
`TestEntriesBeforeAGapInTheHistoryAreNotFinal`.

**A later fault.** Case `gap-refuses-earlier-statements`, found by an independent test of this fix, by a model. No balance can be
compared across a gap, so every earlier period was refused with the advice to ask for an earlier one. Such a report is now printed
with the warning of `--offline`, and is not marked as final. Test: `TestPeriodBeforeAGapInTheHistoryIsReportedWithAWarning`.
