# An index or journal lost a commit with both headers

Case: "the import journal silently loses a commit if both headers of its B-tree lose their writes", known from the damage trials of
[history-index](../../decisions/clients/history-index.md), by a model.

The two copies of the header are the first two pages, so one lost write of 16 KiB takes both. The older headers reach an intact older tree, and nothing shows the loss. On real
processes, restoring the first 8 KiB of an index after an update lowered its height, and `index --verify` passed.

A third copy, the mirror, now lies at least 128 KiB into the file. The newest valid copy of the three wins, and the same trial keeps the height.

- A copy in the file's last page needs no pointer, but after an interrupted commit that page can hold a payer's bytes, as in [payment-replaces-index](../payments/payment-replaces-index.md).
- A separate file would contradict every restored backup.
- The first version put the pointer under the header's checksum. The model test with power losses failed: a torn write kept the header and lost the pointer, and with it the page. The
  pointer now never changes, and is written only after a durable header has reserved its page.
- The mirror first won ties. On real processes, release 84036ec then wrote another commit with the lost one's number, and the next open reported damage. The headers now win a tie.

Release 84036ec still reads and updates such a file, since it never touches the pointer or the page; that was run on real processes. Cost: one unsynced write per commit, and a
smallest file of 132 KiB, most of it a hole. A disk that loses all three writes still loses the commit, as it would under any number of copies.

Test: `TestCommitSurvivesTheLossOfBothHeaderWrites` in `internal/backoffice/btree`.
