# Where the documents weakened or contradicted a promise

**Found by** a reading of the brief and the documents of 84036ec against each other, by a model. It listed 26 passages. Each is now gone with
its bug, corrected as a contradiction, or kept for the reason given here. A passage with several parts has several rows.

## Gone with the bug

| No. | The documents said | Now |
|---|---|---|
| 4 | A cancel can say `cancelled` for a settled, forgotten ID, and a payee's for a settled group | The clients search the index or refuse ([forgotten-ids](../../bugs/payments/forgotten-ids.md)); the ledger names the group ([group-identity](../../bugs/payments/group-identity.md)) |
| 5 | Only the command line guards against a forgotten ID | Both SDKs do too ([sdk-pays-forgotten-id](../../bugs/clients/sdk-pays-forgotten-id.md)) |
| 6 | A copy with another `UETR` and day is paid; `--accept-incomplete-history` ends the comparison for good | Within 6 days it is a possible duplicate (later it cannot be told from a weekly payment: `TestKnownIssueExportWithANewUETRAndDateIsPaidAgainAfterSixDays`), and the flag applies to one command ([final-results](../../bugs/payments/final-results.md)) |
| 10 | Two faulty validators, or the only configured one, can omit entries from a TypeScript page | Every page comes from whole blocks ([typescript-entry-pages](../../bugs/clients/typescript-entry-pages.md)) |
| 15 | The deployment guide gives the index no encryption key | It installs the key |
| 16 | Lost epoch files fail the start, and an archive needs an import | Both recover ([storage-recovery](../../bugs/storage/storage-recovery.md)) |
| 17 | A snapshot discards blocks until backfill | It leaves them ([snapshots-keep-blocks](../../bugs/storage/snapshots-keep-blocks.md)) |
| 19 | `safe-to-stop` checks for simultaneous moves, but reserves nothing | It reserves the stop among the peers |

## Corrected as a contradiction

The code was right, and one page was not.

| No. | Correction |
|---|---|
| 8 | The guarantees name the two other uses of clocks: the age of a read, and pruning. |
| 9 | Three pages said that deceiving a verifier takes two thirds of a past epoch's keys. One third can complete an undecided block's certificate; they now refer to that figure. |
| 13 | A screening-only key cannot sign a firm's own change, as the code always had it. The roles' page says that an issuer's unrestricted key acts alone. |
| 14 | The README says "private" memos, and links to what other members can see. |
| 16 | The runbook says that ledger damage costs one restart. |
| 18 | The runbooks' opening names the two cases that need an operator. |
| 20 | Status 1 of `import` means that no payment was submitted; any error after a submission gives 3. Status 2 is a finding only for the operators' checks. |
| 21 | A repeat at any date moves no money, but has the original's outcome only within the ID retention. |
| 22 | The table of guarantees has the conditions of the text on inclusion. |
| 24 | The API's page names the observer's key. |
| 26 | The row of `ClrSys` names the test marks. |

## Kept, because no fix exists

| No. | Limit | Reason |
|---|---|---|
| 1, 2 | A rolled-back or twice-started validator counts as faulty; beyond one third there can be a fork, whose receipts do not all stand | A machine that is restored with all its state is indistinguishable, to itself, from one that has never run further. Only state elsewhere can tell it, and its peers are that state: a quorum's answers are sufficient exactly while one third is not affected. With memory, no start occurs at which it could ask. A remote signer is the same state on one more machine. |
| 1 | `accept-signing-loss` lets a validator contradict lost votes | Nobody has those votes. The alternatives are to stay stalled, which is the default, or to take that risk by a person's decision. |
| 3 | Liveness also needs clocks within a tolerance, over two thirds of stake able to vote, and no vote that gives stake to absent validators | A block's time decides expiries, so validators must refuse a wrong one. A validator without its log or ledger is not a correct validator in the brief's sense. Validators cannot know whether a key that two thirds have admitted will run. |
| 5, 6 | Chains on protocols 1 to 3 keep those protocols' faults until they activate protocol 4 | A block's results are certified, so they cannot change afterwards, nor differ between releases. |
| 5, 21 | An ID is remembered for the retention period | 4,000 transfers/s make 126 billion IDs a year, about 7.8 TB on every validator. The creation time makes every unchanged retry safe for good. |
| 7 | Heights increase only for a caller that carries its height, and a single reachable validator may be 10 s behind | Validators commit at different instants, and a server cannot know what another has told a client. The SDKs carry the height. |
| 9 | Keys of a past epoch can mislead a verifier that has not seen it end | The verifier's only root of trust is that epoch's keys. |
| 11 | An accept is rejected if its payer is removed, or had cancelled a forgotten hold of protocol 2 | A removal is a vote of two thirds that freezes the payer's money, not the payer's withdrawal. The second case is a result of protocol 2, in which a cancel was already reported as final. |
| 12 | `hold_ended` may have paid, and a returned amount may be a lower bound | Protocol 2 stored no record from which either could be proven. The answer is flagged as unknown, and is never wrong. |
| 13 | An issuer's unrestricted key changes the issuer's keys alone | An issuer runs no validator, so it has no second kind of key. Its keys with limits cannot do so. |
| 14 | Members see the padded length of details, and public memos | Every validator stores the bytes. The hash of a `TxId` is in [private-txid](../../bugs/payments/private-txid.md). |
| 16 | `data verify` cannot tell missing first segments from pruned ones | The directory is the same in both cases. The running validator backfills whatever its retention requires. |
| 17 | A hold of 30 days outlives its block | The payee's index keeps the hold, and `--original` takes its receipt. |
| 23 | Cancelled IDs grow for good, within a quota; protocol 1 has no quotas | "A cancelled ID never settles" needs the record. The quota bounds the rate, and a vote can lower it. |
| 25 | Old clients misreport after an activation | Released programs cannot be changed. Their upgrade is the step before the activation. |
