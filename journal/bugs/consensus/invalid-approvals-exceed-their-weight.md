# Invalid approvals cost more than their weight

A model suspected this by reading, and another measured it.

**How it showed.** Each approval weighs 2,048 toward `load`, valid or not. With one invalid approval, an operation's checks took up to 2.5 times as long
per signature as the slowest valid case. By calculation, one member's 5,800 approvals a second could take over a third of every validator's executor.

**Cause.** After a failed batch, `VerifyEach` repeats it with the general library, and then checks each signature. The ledger does not need to know which one is invalid.

| µs per signature, least of 400 runs | 1 approval | 2 | 4 | 16 | 64 |
|---|---|---|---|---|---|
| Before, valid | 29 | 17 | 12 | 7 | 5 |
| Before, one invalid | 63 | 72 | 52 | 46 | 46 |
| After, valid | 29 | 32 | 23 | 18 | 14 |
| After, one invalid | 32 | 28 | 24 | 18 | 14 |

**Fix.** Approvals take one pass of the general library. No result changes, so it applies to every protocol.

**Not built.** A penalty in protocol 4 follows the block and is capped at one second's refill, so a burst would evade most of it. Trusting a failure of
`ed25519batch` would let an arithmetic error there change a result.

**Cost.** Several valid approvals of one operation take up to three times as long.

**Tests.** `TestInvalidApprovalIsVerifiedOnlyOnce`. `TestVerifierAgreesWithReferenceSinglyAndInBatches` compares the new path with the reference.
