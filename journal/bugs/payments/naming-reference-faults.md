# The keys of a naming reference missed some payments, and refused others

An independent test of the [shared keys](../../decisions/protocol-6/shared-keys.md), by a model, found these before any release. The table of pairs had never made both
declarations at once, and had no `EndToEndId` that stands alone. The last three are regressions.

| Case | Cause | Fix |
|---|---|---|
| `dated-txid-with-end-to-end-id-pays-twice` | With both declarations no key seemed free, although one only repeated the ID | The shared key takes that one. A withdrawal that then has no room cancels its form key separately |
| `lone-end-to-end-id-pays-a-paid-uetr` | A use with a `TxId` counted only if it had consumed the exact text | Any spelling counts |
| `id-refused-for-end-to-end-id-beside-txid` | A derived ID was taken to mean that the `EndToEndId` stands alone | One rule for imports and commands reads the use's references |
| `repeated-txid-slows-every-import` | Each payment read every use of its `TxId` | The search goes backwards, to the last payment with the key or for 8 uses. After 10,000 such payments, 100 more took 9.9 s in the test's run, and 0.12 s in one run afterwards |
| `repeat-after-upgrade-is-a-possible-duplicate` | Added keys change the digest. An index from a snapshot could not explain the ledger's `conflict` | With such an index, a conflict with a settled payment is followed by the form of release 0.4.0, which cannot execute |

The extended table found that a dated `TxId` and an `EndToEndId` with its text that stands alone both paid, in either order. Both searches now find the other of that date.
A link, or a withdrawal without room, shows no `TxId`, which stays open (`TestKnownIssueEndToEndIDMissesALinkedDatedTransactionID`). A further test, by a model, found these:

| Case | Cause | Fix |
|---|---|---|
| `unique-end-to-end-id-misses-spellings`, and the regression `withdrawn-end-to-end-id-pays` | Digits in upper case had no naming key, and only the ledger related the spellings of a dated `TxId` | An `EndToEndId` takes the key of its digits in lower case. The search finds another spelling of the same date |
| `may-repeat-txid-refused-for-end-to-end-id` | One file had both forms of a key | The shared one is omitted. In a file of several chunks, that covers only the payments of one chunk |

`final-failure-becomes-possible-duplicate`, of the same test, stays open (`TestKnownIssueFinalFailureBecomesAPossibleDuplicate`), and no fix was built. The search could ignore what follows a
failure, but release 0.4.0 may have paid another spelling then, and the failure would be false.

Under `may-repeat`, the cancel of an `EndToEndId` that stands alone looks like that of one beside a `TxId`. So an ID meets it only by the key of its text, which release 0.4.0 did not send.

**Tests.** Those in `naming_references_test.go`, and the scenarios `both-declarations`, `both-declarations-concurrent` and `end-to-end-id-from-the-start` of the table of pairs.
