# A repeated answer to an ended hold accepted another firm's hold

Case `late-answer-repeat-accepts-other-hold`, found by an independent test of the importer, by a model.

Steps: an `ACCP` names a hold that has expired, and gets `hold_released`. Within the second of its `CreDtTm`, another firm opens a hold that fits more of its references. The repeated file accepted that one.
A hold that had been rejected before the `CreDtTm` had the same effect.

Cause: that second [counted as later](repeated-return-keeps-its-original.md) only if the index showed an answer that the file could have sent. An answer to an ended hold leaves none.

First attempt: count that second as later for every answer. The tests passed, but by reading it would refuse a prompt answer to one of two open holds.

Fix: the second also counts as later for a hold that ended before the selected one arrived. Cost: an answer to the new hold that is written within its second needs a unique reference.

Not changed, and not reproduced: the checks for unreadable details and missing blocks still take that second as earlier.

Test: `TestRepeatedAnswerToAnEndedHoldDoesNotAcceptAHoldFromTheSecondOfItsCreationTime`.
