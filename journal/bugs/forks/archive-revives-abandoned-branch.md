# One validator moved the network back to an abandoned branch

Cases: `archive-revives-abandoned-branch`, `old-validator-revives-abandoned-branch` and `removed-validator-revives-abandoned-branch`.

**Found by** an independent test of the core, by a model, on real processes.

**How it showed.** A validator with an eighth of stake had imported a snapshot of the longer branch, which the members then abandoned. During the next stall of
over 10 s, all others installed its snapshot. The payments of the kept branch were lost, and no fork was reported.

**Causes.**

- The archive [backfilled the kept block](archive-fills-gap-from-other-branch.md). At its next start it took that block for proof of its ledger's branch, although a gap lay between them,
  and announced the resolution. A validator of an earlier release is trusted without any announcement.
- A firm that the abandoned branch had removed announced the resolution without knowing its own branch.
- A peer's snapshot needed only a certificate, which both branches have.

**Fix.**

- A block below a gap confirms no branch: not at the start, not through a follower's tip, and not to a peer that asks about a resolution. A stopped validator checks again every 3 s, since backfill may close the gap.
  The fork status says if a gap follows the local block.
- A node that does not vote still runs on an unknown branch, but announces the resolution only once a peer has confirmed it. If it is admitted before that, it stops until then.
- A snapshot that may be abandoned is downloaded only after a proof (`statesync/branch_proof.go`): the origin's headers lead from the kept block to it, or peers with more than a third
  of stake have its block. Both use the existing request for blocks, so earlier releases answer.
- The new test showed that a replayed quorum of the abandoned branch also raised the network height, so that a validator was not ready. Within the resolved heights it no longer counts.

**Rejected.** The rule of `snapshot import`, which refuses most snapshots within the resolved heights, would stall a chain that needs an emptied validator for its quorum.
Confirmations alone would do so if at most a third of stake holds the kept branch, and the hash chain alone once the kept block is pruned. A proof for every later snapshot
would permanently exclude an emptied validator with two thirds of stake.

**Limit.** Above `--through-height`, a faulty validator that announces the resolution needs no proof toward a node whose tip is outside the resolved heights. That takes an abandoned
branch that is longer than the members have stated. Later fixes [narrow that limit](abandoned-snapshot-above-through-height.md), make [the removed firm report the fork](removed-firm-reports-no-fork.md)
and [stop the earlier release](earlier-release-ready-on-abandoned-branch.md).

**Cost.** After a resolution only: a validator with a gap above the fork waits for a peer's confirmation. A proof downloads one block from each of several peers, and the blocks
from the kept one until either proof is complete. A faulty origin can delay a snapshot by 30 s per turn. No format or message changes.

**Tests.** `TestKeptBlocksBelowAGapDoNotConfirmAnAbandonedLedger`, `TestKeptLedgerAboveAGapIsConfirmedByAPeerOrByBackfill`, `TestSnapshotOfAFalseFollowerIsNotInstalled` and
`TestSnapshotWithinResolvedHeightsIsInstalledWithEitherProof` in `internal/testbed/sim`.
