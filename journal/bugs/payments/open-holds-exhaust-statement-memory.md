# Another member's open holds made a statement take 6.6 GB

Case: `open-holds-exhaust-statement-memory`, found by an independent test under load, by a model.

**Cause.** A statement kept every open hold with its decoded details, as did `holds --json`. It found them by a scan of all later holds, under the
index's lock.

**Fix.** It keeps their sums, and streams them like its entries. [New keys](../../decisions/clients/cost-of-a-request.md) omit the later holds. The command now takes 49 MB.

**Tests.** `TestStatementKeepsNoHoldAndNoLockAndEndsWithItsContext`, `TestStatementReadsNoHoldFromLongAfterItsPeriod` and
`TestOpenHoldsMatchAModelWithAndWithoutScanKeys`.
