# `prepared withdraw --json` said settled for a released hold

Case `withdraw-of-released-hold-says-settled`, found by an independent test of the importer, by a model.

Cause: only the submission of a single operation replaced the outcome of a rejected or expired hold. The list `unexpected`, which `prepared submit` of several holds also prints, kept `settled`.

Fix: that list says `released` too.

Test: `TestPreparedFileOfHoldsIsCountedByTheirStates`, for both commands.
