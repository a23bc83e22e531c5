# A fork went unreported if one branch had new keys and the other a new epoch

An independent test of the fixes for forks, by a model, found `fork-hidden-by-key-change`.

**How it showed.** One branch changed a site, and the other replaced its validators' keys. The holder of the first refused their connections, and nobody reported the fork.

**Cause.** A validator asks a peer with unknown keys for the change after its own latest epoch. Both branches were in epoch 1, so the peer had nothing to send.

**Fix.** At most every 5 s the validator names an epoch up to 8 lower, and compares each change with its stored one. The first that differs is
[compared with the local block](forks-across-epochs.md) at its height. Earlier releases answer such a request too, so no message changed.

**Cost.** Up to 8 further round trips in one refused handshake every 5 s.

**Test.** `TestChangeOfAnotherBranchIsReportedAlthoughBothHaveTheSameEpochNumber`.

**Later.** That commit is evidence only if the validator has a block of the same height and epoch, and the refused end got none.
Both ends now [compare blocks in the refused handshake](abandoned-validator-with-rotated-key-never-stops.md).
