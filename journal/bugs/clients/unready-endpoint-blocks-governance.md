# One unready validator blocked every `governance submit`

An independent test of the operator's tools, by a model, found it: `unready-endpoint-blocks-governance`.

**How it showed.** On a chain that was older than its ID retention, one validator was cut off and its API still answered. Each `governance submit` used its
whole `--timeout` and sent nothing, so a stolen payment key stayed valid.

**Cause.** The command looks up the IDs of its earlier attempts, and did so without a creation time. On such a chain, every ready validator calls an unused ID
pruned. The read then retried for the one endpoint that might still have it, until the command's deadline.

**Fix.** The lookup states the present time, so two current validators can deny the ID. Only if that says pruned does it ask without a time, which keeps the receipt
of a change from before the horizon. An attempt whose block is pruned can still cause that wait, so the member's own lookups get half of the timeout.

**Follow-up.** Every other read of pruned data still waited for an unready endpoint, which might be the only archive. Its refusal now says whether it lacks the
data (`is_pruned`), and the Go SDK ends the read once a ready node has pruned it too. Answering `PRUNED` at once was rejected: a node that is behind may yet
receive the ID, and may be the only endpoint. Stating the stored ranges was rejected too, since a client does not know the height of an ID.
`TestReadOfAPrunedBlockWaitsOnlyForAnUnreadyEndpointThatHoldsIt` shows both cases.

**Test.** In `cmd/wickerline`: `TestChangeAppliesOnAnOldChainWithAnUnreadyEndpoint`.
