# A validator in a slow site refused the lookup of an alias

Found by reading the code of forwarded reads.

## Cause

No receipt shows an alias, so the validator could not check that a remote server's receipt belongs to the requested ID.

## Fix

If a valid receipt does not show the ID, more than a third of stake must name its position as that ID's use.

## Test

`TestForwardingValidatorAnswersTheLookupOfAnAliasOnlyWithItsOwnReceipt`.
