# A leg that was dated ahead paid its ID a second time

An independent test of the commands, by a model, found it in release 0.4.0 (`scheduled-leg-pays-twice`). A firm approved a leg with a chosen
ID for a date beyond the retention, and then imported that ID. At its date the group paid again.

**Cause.** An approval is checked once, and the ledger had forgotten the later use by then.

**Fix.** Both SDKs, and so `prepared approve`, refuse a chosen ID if a use right after the approval could expire before the group does. The
first guess was a limit on the date alone, but a leg one day ahead in a group that lasts a week is unsafe too. A checked-through time in the
approval would change its signed bytes, and refuse the same groups later. A vote that shortens the retention after the approval is not
covered.

**Test.** `TestLegWithAChosenIDIsNotApprovedIfALaterUseCouldExpireBeforeIt`, `id_reuse.test.ts`.
