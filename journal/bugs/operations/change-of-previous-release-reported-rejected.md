# An earlier release's applied change was reported as rejected

An independent test of the fixes for governance, by a model, found `change-of-previous-release-reported-rejected`.

**How it showed.** The earlier command line submitted a change, which settled. The new one submitted the same file, and reported `invalid_change`.

**Cause.** The [new IDs](applied-change-reported-rejected.md) follow from the change's digest, and the earlier ones from its payload.

**Fix.** `governance submit` looks up both.

**Cost.** A second lookup per member.

**Test.** `TestChangeThatAppliedUnderTheIDOfAnEarlierReleaseIsARepeat`.
