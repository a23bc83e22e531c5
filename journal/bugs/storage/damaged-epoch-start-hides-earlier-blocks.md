# A damaged first block of the current epoch hid every earlier block

Case: `damaged-epoch-start-hides-earlier-blocks`. **Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** One bit flipped in an archive's copy of the current epoch's first block, which its peers had pruned. `index` and `watch` read no earlier block.

**Cause.** Clients read that block as a bound on the times of ended epochs. Their fallback applied only to the refusal `PRUNED`, and a damaged block gives `INTERNAL`.

**Fix.** The [new fallback](archive-gap-hides-earlier-blocks.md) rests on signatures of current keys, not on the endpoint's reason, so both clients apply it after any failure.

**Tests.** `TestMissingEpochStartHidesNoEarlierBlock` and `pruned_epoch_start.test.ts`.
