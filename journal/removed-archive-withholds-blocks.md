# A removed firm's archive withholds the blocks below its gap (open)

Case: `removed-archive-withholds-blocks`. Found by an independent test of the fork fixes, by a model.

**How it showed.** An archive with a gap was restarted after its firm's removal, and refused `GetBlock` below the gap. The blocks stay on its disk.

**Cause.** It is a regression: a node [serves those blocks only once peers have compared them](snapshots-hid-forks.md). The confirmations are in memory, and this archive has no peers.

No fix was tried. The earlier fix stays, since serving an abandoned block is worse than this refusal.
`TestKnownIssueRemovedArchiveWithholdsBlocksBelowItsGapAfterARestart` reproduces it.
