# A test raced the dial of its own peer

Found by repeated runs of the newest tests, by a model. `TestKnownIssueValidatorThatMissedTwoChangesOfItsKeyLearnsOnlyTheFirst` failed 12 of 1,500 runs on a loaded machine,
with "address belongs to member; expected member". A first 120 runs had all passed. The product was not at fault.

Cause: the test dials a member from a restarted validator, and expects a handshake in which that validator does not know the member's key. The member's latest epoch named
the validator's real address, so the member dialed it in the background, and sometimes sent it the epochs first.

Fix: the epoch names an unreachable address, so only the test's dial can deliver them. The assertions are unchanged. It then passed 6,300 runs, 300 of them under the race detector.
