# A return file stayed pending under protocol 1

Case `return-file-pending-under-protocol-1`, found by an independent test of the firms' tools, by a model.

It passed the dry run, and every import exited with 3. Validation checked the protocol only for `--hold`, `--atomic` and `--prepare`.

Fix: a new return makes the file invalid there. Test: `TestReturnIsInvalidUnderProtocolV1`.
