# Snapshots near the tip

## The problem

Snapshots were designed for a validator that is far behind a running chain. Scripted simulations of 2ddda01, each with four
firms, showed four ways in which they stop a chain permanently. W is the number of heights in flight.

| Schedule | Cause |
|---|---|
| A joiner truly claims to have pruned H, and a faulty firm claims so falsely. The other two install the snapshot of H | The installation replaced the block log with an empty one. That deleted their copies of H+1, on which they were locked and which had a certificate |
| A joiner installs H from the only validator that decided H, which then crashes | The joiner has no block H, and one claim of pruning is not reason enough for a snapshot |
| The same, with a power loss between the joiner's new block log and its new checkpoint | The joiner asked peers for a snapshot that only its own disk held |
| `blocks/` is missing, or ends below an epoch change of the ledger | The block log was moved up to the ledger's height, and nobody supplies an epoch change below the tip |

A fork had the same root: an installation cleared the components field by field, and missed a cache of verified votes.

## Decisions

**A snapshot builds new components.** `startComponents` runs at a start and after an installation, and the three methods that
cleared fields are gone. Only the owners of files and connections last. One of them is the voter's knowledge of its keys: a
new rejoin attempt would forget that a second process signs with them. An installation now also waits for a running call to
the remote signer, whose results would otherwise reach the signing log after the new heights had read their locks from it.
The cost is that pending batches are dropped, as at a restart, and that clients send them again.

**Skipping heights is a segment rotation.** A segment's first frame already lists the undecided blocks that it inherits, so
the block log keeps them atomically and without a copy. A first fix wrote them again into the emptied log, and a crash
between the two steps lost them. My own first version kept them on the disk and still stalled in 7 of 8 seeds: the list of
undecided blocks in memory was filled only when the log was opened.

**Any stall of 10 s behind any peer is reason for a snapshot.** The options were:

| Option | Result |
|---|---|
| Accept one claim of pruning if at most a third of stake claims to hold the block | Passes the schedules above. But it lets one faulty firm, in a stall, make every honest validator discard its whole history. It also still trusts claims: a peer whose block is damaged claims to hold it |
| Install a snapshot only together with the last W blocks, so that blocks always suffice | Loses nothing, but snapshot files and peers of release 0.1.0 lack those blocks, and the peer protocol carries no results. Not built |
| Ignore the claims, and make such a snapshot discard nothing | Chosen |

The skipped heights become a gap, marked by a `.gap` file, which the repair service fills like damage. Every snapshot of a
height in flight keeps the history too, whatever caused it, since all running validators may take it together. An archive
takes such a snapshot as well. Block requests continue meanwhile, and a block that arrives cancels the snapshot, so a slow
link does not turn into the download of the whole state. I began with 5 s, the former timeout for a single claim, and doubled
it when a scripted test with delayed blocks took a snapshot: a needless gap costs more than five seconds of a rare stall.

If the only validator that decided the skipped heights never returns, their blocks are lost, although their effects are in
the state. At most W blocks can be lost in that way.

**A start completes an interrupted installation.** The block log skips only once every part has loaded, so a saved
certificate and the segment after it prove that the download can become the checkpoint.

**A checkpoint above a missing epoch change is discarded.** Blocks or a snapshot then bring the change, and a snapshot reuses
the parts. If the blocks are intact and only both epoch files are missing, the start fails and names them, as it does when
both are damaged.

## The other waits

I read every wait in block and snapshot downloads for a timer and a repeat. Requests for blocks, offers, manifests and chunks
had both. Two waits had neither: that for a peer which claims a block and cannot serve it, which the stall rule now ends,
and that of a validator with a damaged ledger, which accepted a snapshot only one block below its log although it can be W
blocks ahead of every peer.
