# The back office's model test failed once in CI

Found by CI, in `TestModelWithVariations/seed/11` under the race detector: a return was reported as settled, and the checker found none at that position.

Cause: the test network applies a block to one validator after another, with a sync each. The importer had its receipt from the first, and the checker,
another client, read the latest height from two that had not applied the block yet. The product's answers were right.

Failed attempts to reproduce it: pauses of 8 ms and of 60 ms between the validators. A client asks the first validator until a slow answer demotes it.
With those pauses and a checker without that endpoint, 2 of 11 seeds failed in the same way.

First fix, dropped: the checker took the height from the test network. Every other test with two clients had the same race.

Fix: the servers of `apitest` admit a read only between the applications of two blocks. A test that needs a lagging validator sets `IsCutOff`.
The same seeds then passed three times with the pauses. No assertion changed.
