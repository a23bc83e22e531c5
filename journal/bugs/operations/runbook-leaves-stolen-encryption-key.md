# Two guides forgot the encryption key

Cases: `runbook-leaves-stolen-encryption-key` and `deployment-index-lacks-encryption-key`. Found by an independent test of private
details, by a model.

## How it showed

- After the runbook for a stolen payment key, the stolen `payment-encryption.key` still read the details of new payments.
- The index that the deployment guide installs stored every memo as unreadable.

## Cause

Both pages assumed that the first payment key is also the encryption key. `init` creates a separate one, beside the payment key, and
`set_payment_keys` leaves a published encryption key in place.

## Fix

The runbook replaces both keys in one change, and says what the thief can still read. The guide installs both files.

`set_payment_keys` itself still keeps the encryption key. If it did not, each routine rotation would cut every system of the firm off
from new details, and a payment key in a token cannot decrypt.

## Cost

None.

## Tests

`TestRunbookForStolenKeyFilesHidesLaterDetails` and `TestDeploymentGuide` in `internal/operator` take the commands and the file names
from the pages themselves.

**Script.** It has the earlier runbook's steps built in, and so still shows the leak. A copy that publishes a new encryption key only if the runbook
names that step shows it on 84036ec, and not now.
