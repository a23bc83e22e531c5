# `--receipt` kept the receipt of an abandoned branch

A model found this by reading. It was reproduced with two certified headers in a test, not on real processes.

After a fork, each firm repeats its operations. With the same `--receipt` file, the command took the abandoned branch's receipt for an earlier use of the ID,
and exited with 3 at every repeat. At an equal position it kept that receipt without a message, although the outcome may differ.

Two blocks at one height prove two branches, and so do two positions for one ID and creation time. The new receipt then replaces the old one, which is first
copied to `FILE.abandoned` as evidence.

Another file is still needed if the old receipt is from an epoch that only the abandoned branch has, or if the repeat is a conflict or a late cancel at another height.

Test: `TestReceiptOfTheKeptBranchReplacesThatOfTheAbandonedOne` in `cmd/wickerline`.
