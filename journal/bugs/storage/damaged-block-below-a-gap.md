# A damaged block directly below an unfillable gap was never repaired

**Found by** a model, as a lead; a unit test confirmed it.

**Cause.** Repair verified a peer's copy only as the parent of a stored block, and this block's child was skipped.

**Fix.** It is fetched by [the ascent](../forks/gap-before-an-epoch-change-or-fork.md), within that one's limits: as the child of the stored block below it, with
a certificate of the current keys, above every resolved fork.

**Test.** `TestDamagedBlockBelowAnUnfillableGapIsRepaired`.
