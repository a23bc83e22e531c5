# Forks below the first stored block

Cases: `resolve-fork-fails-after-pruning` (fixed) and `fork-erased-by-snapshot` (open in part). Found by an independent test of
forks, by a model.

## `resolve-fork` failed on the kept branch

An archive proved a fork at a height that the other validators had pruned. `resolve-fork` could not read that block and failed, so the
only way on was to empty the data of most of the stake.

Accepting such a validator blindly would let an abandoned branch with a quorum continue. So the command accepts it, and the validator stays
stopped until a peer that follows the resolution names one of its later blocks. A follower returns an agreeing `Tip` for that purpose. The
result is stored, so a later restart needs no peer that still has the fork's height. If a faulty peer confirms the wrong branch, the honest
ones become [witnesses](forks-across-epochs.md) against it.

The cost is a file per resolution, and a wait of a few seconds. The test is
`TestValidatorThatHasPrunedTheForkRunsOnlyOnceAPeerConfirmsItsBranch` in `internal/testbed/sim`.

## A validator that shared no block with a peer stayed stopped

A later test of these fixes, by a model, pointed to a validator that has imported an old snapshot, or was down for longer than the retention. No
peer could confirm a block of it, so it needed an empty data directory.

It needs a snapshot on either branch. So once followers with more than one third of stake have pruned past its tip, it takes one, and is suspended
until then. Simply ending the stop was rejected: it would announce the resolution, and serve its old blocks, although they may be abandoned. They are
pruned with the installation. An archive, or a validator whose `block_retention` still covers them, may not do that, and stays stopped.
The test is `TestValidatorWithoutTheForkHeightTakesASnapshotIfItsPeersHavePrunedItsTip`.

## A fork that every peer has pruned is not reported

The only holder of a branch returned after all peers had pruned its height. It took a snapshot of the other branch, deleted its blocks and
voted. A snapshot [no longer deletes blocks](../storage/snapshots-keep-blocks.md), so the branch stays on disk until its retention ends. The fork is still not reported,
and until then the validator serves those blocks.

No validator has the data for it. The holder's peers have no block or certificate at any height that it holds, and a header commits only
to its parent and to a state that forgets old operations. A holder on the common prefix and one on another branch therefore receive the
same bytes. Refusing the snapshot would stop every validator that was merely down for a week. One archive among the peers finds the fork.

No fix is possible while validators keep a bounded history. The holder may return with its tip at any old height, and a peer must tell the right
hash there from another. That takes some bits for every height ever committed. An accumulator in the state does not avoid it, since its proofs
are built from the same hashes. Keeping everything is what an archive does. `TestKnownIssueForkBelowEveryPeersFirstBlockIsNotReported` in `internal/testbed/sim` shows the bug.
