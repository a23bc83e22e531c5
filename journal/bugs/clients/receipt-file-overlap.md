# Overlapping commands deleted or corrupted a receipt file

Case: `receipt-file-overlap`. Found by an independent test of the command line, by a model.

A command decided everything when it opened `--receipt`, and acted on that up to a timeout later. One that had created the file removed it after a retry had filled it, and a
late cancel wrote over a transfer's receipt.

Holding a lock for the whole command was rejected: the retry or the cancel of a hung command would wait for that command. Opening, saving and removing each take
the lock for a moment and read the file again. A failed first write now also leaves the file empty, so that the repeat can use it.

Test: `TestOverlappingCommandsKeepThePaymentsReceipt` in `cmd/wickerline`. The case's script waited for an open descriptor of the file, which no longer exists;
a copy that waits for the file itself shows the bug before the fix and not after it.
