# One unready validator blocked every `governance submit`

An independent test of the operator's tools, by a model, found it: `unready-endpoint-blocks-governance`.

**How it showed.** On a chain that was older than its ID retention, one validator was cut off and its API still answered. Each `governance submit` used its
whole `--timeout` and sent nothing, so a stolen payment key stayed valid.

**Cause.** The command looks up the IDs of its earlier attempts, and did so without a creation time. On such a chain, every ready validator calls an unused ID
pruned. The read then retried for the one endpoint that might still have it, until the command's deadline.

**Fix.** The lookup states the present time, so two current validators can deny the ID. Only if that says pruned does it ask without a time, which keeps the receipt
of a change from before the horizon. An attempt whose block is pruned can still cause that wait, so the member's own lookups get half of the timeout.

**Not changed.** A read of pruned data, such as `status` of an unknown ID without `--created-at`, still waits for an unready endpoint, which may be the
only archive. `TestKnownIssueReadOfPrunedDataWaitsForAnUnreadyEndpoint` in `client` shows it.

**Test.** In `cmd/wickerline`: `TestChangeAppliesOnAnOldChainWithAnUnreadyEndpoint`.
