# A resent return was not found by its `RtrId`

Case `resent-return-not-found`, found before any release by an independent test of the fixes, by a model.

**How it showed.** Two concurrent returns of one amount settled, one at its second attempt. The recipient's feed showed that one's `RtrId`, which its search missed. The sender's
`status` said `duplicate`.

**Cause.** The index listed the return only under its ID, a link key. `status` read only the first attempt.

**Fix.** The index lists each return under its `RtrId` too, and `status` follows the first attempt to the second. A return that the recipient has indexed with release 0.4.0 is
not listed again.

**Test.** `TestConcurrentReturnsWithDistinctIDsSettleWithinTheOriginal`. Only the case's script covers `status`.
