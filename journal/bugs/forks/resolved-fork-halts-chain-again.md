# A resolved fork stopped the chain again

Cases: `resolved-fork-halts-chain-again` and `abandoned-peer-ends-kept-branch`. Found by an independent test of the operator's
tools, by a model.

## How it showed

- Two firms moved to new machines without `data/`, and a third restored an old backup. Its evidence stopped the two, and so the chain.
- A validator that had been down returned with a longer abandoned branch. All others downloaded their next block from it, and exited as
  diverged, at every restart.

## Cause

A resolution was an empty file in `data/`, named by a height. It did not outlast a disk, and did not name the kept block. So a
validator that met a conflict below that height could not tell which side it was on, and assumed the wrong one.

## Fix

A resolution names the kept block, and `resolve-fork` writes it to `config.toml`. That alone would miss new members and old backups of
that file. So validators announce the resolutions that they follow, and adopt one that more than a third of stake announces
(`fork/resolver.go`). One whose own block differs stops alone.

| Danger | Rule |
|---|---|
| An emptied validator downloads the abandoned branch | Only the kept block is valid at the resolution's height |
| Abandoned snapshots and votes have valid signatures, and name no ancestor | A peer that does not announce the resolution is ignored. It may still download, since a new member can weigh the announcements only once it knows the current epoch. |
| An abandoned block holds the validator's own vote, which looks like a second instance | The block is rejected before its votes are read |
| A validator that was down holds more than `--through-height` | That bound applies only to peers that announce the resolution |
| A new fork within the resolved heights | The [search](fork-height-above-divergence.md) ends at two blocks with one parent, which the old fork has only at its first height |

The first version distrusted every peer that sent an abandoned block. The simulator showed that this includes an honest one that only
passes the evidence on, and the chain then lacked a quorum. Only answers to probes and downloads count now.

A member that falsely announces the resolution can still [replay abandoned votes](replayed-abandoned-votes.md).

## Cost

Peer protocol 3, with one message that is sent only after a resolution: to each peer every 3 s. Earlier releases cannot announce, so they
are trusted until they send an abandoned block, and then get the evidence, which stops them. They also refuse a `config.toml` with `resolved_forks`. `resolve-fork` rewrites that file
without the operator's comments.

## Tests

`TestResolutionReachesEveryValidatorAndStopsOnlyTheAbandonedBranch`, `TestFalseFollowerCannotStopTheKeptBranch` and
`TestNewForkWithinTheHeightsOfAResolvedOneIsFound` in `internal/testbed/sim`; `TestRunbookFork` in `internal/operator`.
