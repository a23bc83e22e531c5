# On an upgraded chain, a lost index could not be rebuilt from the history

Case: `upgraded-chain-cannot-rebuild-index`, found by an independent test of the upgrade, by a model.

**Cause.** A new index read from height 1. The history starts where release 0.3.0 had stopped pruning, and has no opening balances.

**Fix.** A binary search finds the history's start. The opening balances are the proven ones less all entries since then. The index then behaves like
one from a snapshot, so an import still needs consent for the earlier time. The restore of a migrated index's cancels skipped such a history too, and uses the same search.

This applies only to a firm with its own validator, on a chain that began before protocol 5. Derived opening balances absorb any omitted entry, so a sponsor
is not trusted with them. On a newer chain a leading gap is a fault that the operator can still repair, so the index keeps refusing it.

**Option that lost.** Opening balances in the first segment: release 0.4.0 has already written those segments without them.

**Cost.** Such a rebuild reads every block twice. Holds that were open at the start are missing. An account whose only entry is its closing has no currency.

**Tests.** `TestNewIndexOfAnUpgradedChainStartsWhereTheHistoryDoes`, `TestUsesAreRestoredFromAHistoryThatStartsLate`.
