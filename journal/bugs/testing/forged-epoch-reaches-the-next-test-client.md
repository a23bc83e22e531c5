# A test's forged epoch reached its next client

Found by repeated runs of the `client` package, by a model. The case "ended epoch's last block names an epoch" of `TestSharedFaultyValidatorCases` failed once:
its second client accepted the forged rejection.

Cause: the case checks a client that has verified a block of the current epoch, so its faulty validator serves the forged change only after a submission. Both clients shared
that validator, and the first one resends its batch after its call has timed out. The second could thus get the forged change with its first epochs, before it had verified
any block. Serving the change from the start gives the same failure. A quorum of the ended epoch's keys signs that change.

Fix: each Go client gets its own faulty validator. A request for the epochs after genesis also resets the validator, since the TypeScript test shares one between its clients.
The assertions and the client are unchanged.
