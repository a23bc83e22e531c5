# withdrawGroup said cancelled for a settled group after a payee had changed its key

An independent test of the TypeScript client, by a model, found it in release 0.4.0 (`typescript-withdraw-misses-settled-group`). A stored
group was encrypted again for its withdraw, which then answered `cancelled` although the group had paid. Go had the same fault.

**Cause.** A withdraw names one ciphertext.

**Fix.** If the submitter can have encrypted its group otherwise, both SDKs also cancel the group's ID, and compare the plaintext of what
has used it. A lookup would neither prove an absence nor stop a delayed copy. Such a withdraw takes a second block, and consumes the ID.

**Test.** `groups.test.ts`, `TestWithdrawFindsOrStopsTheGroupUnderOtherEncryptionKeys`.
