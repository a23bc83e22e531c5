# A validator in a slow site gave no receipt after the rotation of its key

Found by an independent test of slow links, by a model.

## How it showed

Within 5 s of the change, clients refused the validator with "server key is not a consensus key", until the links healed.

## Cause

It told its clients of the forwarded epoch, but chose the API's key by the epoch of its own ledger.

## Fix

The latest forwarded epoch chooses the key, and also makes a validator load a new key from its remote signer. That second path has no test.
A client may learn of the epoch elsewhere and then send nothing, so an idle slow site asks for the next epoch every 5 s.
The transport needed no change: it presents every key that the validator holds.

## Tests

`TestValidatorPresentsItsKeyOfAForwardedEpoch` and `TestSlowSiteWithoutClientsLearnsTheNextEpoch`.
