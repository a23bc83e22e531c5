# Forks

## Problem

Roll back two of four homes past a commit, let them continue with a lagging third, and start the fourth, which holds the block.
Release 0.1.0 exited with "empty the data directory", which would destroy the only copy of a block for which a client may hold a
receipt. The other three never learned anything and kept answering.

## Detection

| Option | Misses | Result |
|---|---|---|
| A certified block does not extend the tip | A stalled or shorter other branch; a validator so far behind that it installs a snapshot over its blocks | Kept. It needs no new message, so it works under protocol 1. |
| The tip's hash in every probe | Nothing more than the next | Rejected: 32 bytes and a lookup for each of 400 probes a second |
| The tip's hash once per connection | A height that the peer has pruned | Kept. Branches grow while validators are apart, so a new connection is the moment to compare. |

Evidence is two certified headers, of one height or of two successive ones, so the first option needs no further request. It
names the lower of two tips. A [search](../../bugs/forks/fork-height-above-divergence.md) then lowers it to the first height at which the branches
differ, also [across changes of the validator set](../../bugs/forks/forks-across-epochs.md).

Evidence stops a validator, which makes it a weapon for whoever obtains the keys of an old epoch. It is therefore accepted only if
its signers' keys hold more than one third of the current stake.

## Reaction

| Option | Why not |
|---|---|
| Exit | The peers, the metrics and `diagnose` learn nothing, and the service manager restarts it anyway. |
| Let the branch with a quorum continue | Each branch had a quorum, and the members may prefer the one with the earlier receipts. Every further receipt could be revoked. |
| Chosen: stay up, sign and answer nothing, repeat the evidence | The chain stops until people decide, which is the price. |

A resolution is a height through which conflicts are ignored, not the hash of one piece of evidence: the abandoned branch has a
certificate at each of its heights, and any of them could stop the network again. `resolve-fork` refuses on the abandoned branch.
That height alone was [not enough](../../bugs/forks/resolved-fork-halts-chain-again.md).

The first version also refused if the block log was above the given last height. `diagnose` prints the applied height, and the log
can be higher by the blocks that waited for the disk. The test with real processes failed once at that step, so the check went,
and the resolution covers 2W further heights. The same test had to guess which of the two blocks was the majority's, so
`diagnose` now says which one a validator holds.
