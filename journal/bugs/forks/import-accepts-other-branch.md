# `snapshot import` accepted a snapshot of another branch

An independent test of the fixes for forks, by a model, saw this once.

**How it showed.** A validator imported a snapshot of an abandoned branch, although its own block at that height differed. Its next start failed.

**Cause.** The import compared the snapshot with the ledger's height and with the stored epochs, but with no stored block. The block log can be above the
ledger's checkpoint, so the replay applied the blocks of one branch to the state of the other.

**Fix.** A snapshot, from a file or from peers, is refused if the block log has another hash at its height.

A file above the tip had a related fault, found by reading the code. It names only its last few ancestors, and no peer can contradict a block above the kept tip.
The validator would hold the abandoned state while it announced the resolution. So within the heights of a known resolution, the import takes a file only if
it names the kept block or a stored one. Above those heights, and without a resolution, [the comparison below the gap](snapshots-hid-forks.md) still applies.

**Cost.** Within those heights a file of the kept branch may be refused too. The error names the height above which one is accepted, and peers serve either.

**Tests.** `TestImportRefusesASnapshotWhoseBlockDiffersFromTheStoredOne`, `TestImportRefusesASnapshotThatMayBeOfAnAbandonedBranch` and
`TestListedResolutionsIncludeConfiguredAndAdoptedOnes`.
