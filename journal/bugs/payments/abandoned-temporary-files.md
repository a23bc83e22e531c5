# Killed commands left temporary files, and a new profile was not synced

Found by independent tests of the importer and the command line, by models.

A command writes `--results` and other outputs to `NAME.PID.tmp`, and renames that. After a kill no later run had the same name, so each attempt left a file with payment data. A writer now locks
its temporary file, and first removes those of `NAME` whose process is gone and whose lock is free. The process ID alone would not do, since a directory may be shared between containers.

Test: `TestReplacementRemovesOnlyAbandonedTemporaryFiles` in `internal/storage/disk`.

`profile create` reported success before the profile was on disk. It now syncs the file and its directory. No test simulates that power loss; `strace` shows both syncs.
