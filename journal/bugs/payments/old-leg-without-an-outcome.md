# An old leg was called pruned although every block was kept

Found by seed 44152 of `TestModelWithVariations` and seed 50066 of `TestModel`.

**How it showed.** A group was rejected with `leg_id_used`. After the retention period, an import of another of its legs said `pending` with `pruned`, and advised
an archive validator, which did not help. With `--atomic` it ended with "outcome unknown". The same happened to a leg of a cancelled group, or of one that
protocol 2 had rejected, if no import had cancelled the leg's ID in time.

**Cause.** The index recorded all these legs as failed. An old file takes its position from the index, and the import expected the operation there to have consumed the ID.
None of these groups does, so it asked the validators for an ID that was never used.

**Fix.** The index omits the legs of a group that met a used or old leg. They have no outcome, so an old file with one is invalid, like any old new payment. For the other
groups, the import takes the group's result from its block.

**What remains.** An index keeps the legs that release 84036ec has recorded. For those the answer stays `pending`, until a new index is built.

**Tests.** `TestOldLegOfAGroupThatMetAUsedIDHasNoOutcome` and `TestOldLegWithAnUnusedIDKeepsTheFailureOfItsGroup` in `internal/backoffice/importer`. The model keeps both seeds.
