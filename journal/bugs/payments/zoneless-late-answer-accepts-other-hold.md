# A repeated answer without a time zone accepted another firm's hold

Case `zoneless-late-answer-accepts-other-hold`, found by an independent test of the importer, by a model.

Steps: an `ACCP` whose `CreDtTm` has no zone, or comes from a slow clock, gets `hold_released`. Another firm then opens a hold that fits more of its references. The repeated file accepted that one.

Cause: an ended hold [stayed the original](late-answer-repeat-accepts-other-hold.md) only if it preceded the `CreDtTm`, which is read up to 26 hours early.

Fix: a hold that fits and ended before the selected one arrived counts on either side of the `CreDtTm`. Each such hold is compared with the references alone, so that no third hold removes it.

Cost: an answer with such a time needs a unique reference if an ended hold fits it too.

Test: `TestRepeatedAnswerToAnEndedHoldWithAnEarlyCreationTimeDoesNotAcceptALaterHold`.
