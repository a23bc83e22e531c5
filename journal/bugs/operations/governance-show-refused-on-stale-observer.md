# `governance show` refused the nodes whose runbooks need it

An independent test of the fixes for governance, by a model, found `governance-show-refused-on-stale-observer`.

**How it showed.** The runbook for a stale observer begins with `governance show`, which answered 503 there.

**Cause.** The readiness check that `governance check` needs guarded the path of both commands.

**Fix.** `show` falls back on `/governance/stored`, and says that the state may be outdated. `check` gives a verdict, so it still refuses.

**Cost.** None.

**Test.** `TestChecksRefuseAMemberThatHasNotReachedItsAdmission`.
