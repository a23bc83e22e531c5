# A repeated withdrawal of an atomic file was never final after the retention

A lead of an independent test of the withdrawal's fixes, by a model. It was reproduced in the ledger.

**How it showed.** `prepared withdraw` had succeeded. Its repeat after the ID retention exited with 3 each time.

**Cause.** The ledger refused every withdraw of a group that it may have forgotten, although the signer's own record is permanent.

**Fix (protocol 6).** That record answers. A withdraw writes it only while the group is known not to have executed. A plain cancel of the withdrawal ID can follow a
settlement, so it does not count. A first withdraw after the retention is still refused: nothing on the ledger shows whether its group has paid
(`TestKnownIssueFirstWithdrawAfterTheRetentionIsRefused`). The command could take that from the firm's index, which was not attempted.

**Test.** `TestRepeatedWithdrawIsCancelledAlsoAfterTheRetention`, and the ledger's model.
