# The migration replaced the only complete index

Case: `migration-overwrites-complete-index`, found by an independent test of the upgrade, by a model.

The index of release 0.3.0 was restarted at a snapshot. Once it was a block ahead, its conversion replaced the complete `FIRM.index.new`.

**Cause.** Only the last heights were compared, here and in the rename at the activation. `index --backup` compared nothing.

**Fix.** One rule, `State.coversBlocks`, compares starts and ends. A copy that the old file does not cover stays in use. An old file that the copy
does not cover is saved as `FIRM.index.START-HEIGHT` before the rename. Both print a notice. A backup refuses to replace an index that it does not cover.
Merging two files lost: balances and proofs would need a second migration.

**Limit.** A copy that the old file covers is still converted again, and reads its cancels again. If those blocks are pruned by then, imports ask for consent.

**Cost.** After a fork, or with an index from a snapshot, a backup needs a new name.

**Tests.** `TestMigrationKeepsACopyThatStartsBeforeTheOldIndex`, `TestMigrationKeepsAnOldIndexThatStartsBeforeItsCopy`, `TestBackupReplacesOnlyAnIndexThatItCovers`.
