# The command line said `settled` for the cancel or repeat of a released hold

Case `cancel-of-released-hold-says-settled`, a remainder of `released-hold-receipt-says-settled`, found by an independent test of the command line, by a model.

Steps: the payee rejects a hold. The payer's `cancel` and repeated `hold` had the outcome `settled` beside `hold_state`. `receipt verify` said `settled` for the cancel's saved receipt, with no mention of a hold.

Cause: the SDKs had got the outcome `released`, but the command line printed the block's. A cancel's receipt does not show the kind of the original.

Fix: both commands say `released`, and the cancel of a hold saves the hold's receipt, which verifies as `hold_opened`.

Test: `TestCancelOfARejectedHoldGivesItsStateOrAnUnknownOutcome`. It and the tests of repeated holds had expected `settled`.
