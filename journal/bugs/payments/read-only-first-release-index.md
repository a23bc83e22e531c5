# A write-protected index of release 0.1.0 did not open

Case: `read-only-first-release-index`, found by an independent test of upgrades, by a model.

For a user other than root, `statement --offline` on a backup with the mode 400 failed with "bad file descriptor". The temporary file of
the conversion inherited that mode, and was opened again for reading only. With the mode 444, it also showed customer data to every user of the
temporary directory. It now has the mode 600. The earlier tests ran as root, which modes do not bind.

Test: `TestWriteProtectedIndexOfTheFirstReleaseOpensInAPrivateCopy` in `internal/backoffice/history`, which gives up root's file access.
