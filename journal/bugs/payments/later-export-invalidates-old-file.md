# A later export made an old file invalid

Case: `later-export-invalidates-old-file`, found by an independent test of the importer, by a model.

**How it showed.** A payment settled, and a second machine imported a later export of it. After the retention period, that machine called the unchanged first file invalid.

**Cause.** A payment takes the creation time that the journal has for it. With the later export's time it did not count as old, so the index did not answer for it.

**Fix.** A payment keeps its time if both its file and its indexed outcome precede the horizon. It cannot execute then, so no two imports need to agree on its operation.

**Test.** `TestOldFileKeepsItsResultAfterALaterExport` in `internal/backoffice/importer`.
