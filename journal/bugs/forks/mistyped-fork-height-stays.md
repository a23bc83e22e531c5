# A mistyped kept height could not be corrected

An independent test of the fixes for forks, by a model, found `mistyped-fork-height-stays`.

**How it showed.** `resolve-fork` ran with a `--keep-height` that was one too low, and then with the right one. The validator rejected the common block from every peer.

**Cause.** The command replaced only resolutions at or above its height, so `config.toml` kept one block at two heights.

**Fix.** It also replaces a resolution with the same block. If the validator's evidence has that block at a greater height, it names that height, and does not call the branch abandoned.

**Cost.** None.

**Test.** `TestRepeatedResolveForkReplacesAKeptHeightThatWasTooLow`, and `TestRunbookFork` for the message.
