# `governance check` called money frozen in the change that appoints its administrator

Case: `check-warns-of-frozen-estate`, found by an independent test of the scheme's runbook, by a model.

**Cause.** Each action was judged without the others, which also printed each balance and each lost sponsor twice.

**Fix.** A removal has no warning if a later action gives the same name to other keys; that action's warning remains.
Only `remove_firm` warns of a lost sponsor. There is no cost.

**Test.** `TestRemovalWithAnAdministratorWarnsOnceAndOfNoFrozenMoney`.
