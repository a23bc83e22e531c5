# At its quota a member could not withdraw, and the Go SDK then blocked its cancels too

Case: `withdraw-at-quota-blocks-cancels`, found by an independent test of the limits, by a model.

**How it showed.** Three withdraws and three cancels got no receipt, and the groups settled.

**Cause.** A withdraw needed volume, and the SDK put it into one batch with the cancels.

**Fix.** Both SDKs send cancels alone, and withdraws apart from them. That does not help a pure payee, which has no leg to cancel, so under
protocol 6 a withdraw also passes at the quota, for 1 of `cancels` per 64 bytes. That also serves release 0.4.0's SDKs.

**Cost.** The largest withdraw takes 3,600 of a burst of a million.

**Tests.** `TestCancelsPassWithdrawsThatWaitForTheirQuota`, `TestMemberWithoutVolumeStoresOnlyPlainCancelsAndWithdraws`, and in
TypeScript "a cancel shares no batch with a withdraw".
