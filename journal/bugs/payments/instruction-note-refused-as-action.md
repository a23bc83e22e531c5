# `No payment advice` under `instruction` made a file invalid

Case `instruction-note-refused-as-action`, found by an independent test of the importer, by a model.

Cause: `negatedAction` matches a prefix, whatever follows.

Fix: a negated advice, fee or duty is accepted if it is the whole value. Other notes with such a prefix stay refused.

Rejected: to revert `negatedAction`, or to restrict its next word. Either would pay a row such as `do not send this week`.

Test: `TestNegatedAdviceOrFeeIsAcceptedOnlyAsTheWholeValue`.
