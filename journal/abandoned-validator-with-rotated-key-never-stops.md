# A validator that rotated its key on the abandoned branch reports no fork

An independent test of the fixes for forks, by a model, found `abandoned-validator-with-rotated-key-never-stops`. It is open.

**Steps.**

1. Run five validators with stakes 3, 3, 3, 1, 1. Take machine snapshots of the first three.
2. Apply `set_consensus_key` to the fifth, commit 100 transfers, stop all, and replace its old key file with the new one.
3. Restore the snapshots, commit 5 transfers, and resolve the fork for that branch while the fifth is down.
4. Start the fifth.

It reports no fork, and `diagnose` says that it reaches 0 of its 4 peers. Nothing tells its firm to reverse its entries.
It can also [stop an observer](abandoned-validator-stops-kept-observer.md).

**Cause,** from reading the code. The [comparison of epoch changes](fork-hidden-by-key-change.md) is unidirectional. In `receiveEpochChanges`, the end that
does not know the key rejects the change and closes the connection. The other end receives neither a conflicting commit nor the resolution.

**No fix was attempted.** It needs a new handshake message, which sends one of those to a peer whose key is not admitted.

**Test.** `TestKnownIssueValidatorWithAnUnknownKeyReceivesNoConflictingChange` covers the exchange only, not the validator's status.
