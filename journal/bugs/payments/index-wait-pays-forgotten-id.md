# A wait for the index let a forgotten ID pay twice

Case `index-wait-pays-forgotten-id`, found by an independent test of the firms' tools, by a model.

Steps: repeat `transfer --id` with a later `--created-at` while another process holds the index, until the ledger has forgotten the ID. It settled again.

Cause: the command computed its deadline and the horizon before it opened the index. That wait, and the catch-up, are outside `--timeout`.

Fix: if the check has opened the index, it reads the epochs again and repeats with a new deadline. That covers `cancel`, `prepared submit` and `prepared approve`.
`--sign-only` now signs the deadline that was checked, not a later one.

Not changed: `prepared submit` checks a file of many payments once, and can then send for longer than `--timeout`. By reading, its comparison with the index has already refused
every payment that may repeat an earlier one.

Cost: one more read of the epochs for a chosen ID. Test: `TestIDIsCheckedAgainAfterAWaitForTheIndex`.
