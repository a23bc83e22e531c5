# Forgotten IDs paid twice

Cases: `hexadecimal-id-pays-twice`, `prepared-pays-forgotten-id`, `lengthened-retention-pays-twice`,
`shortened-retention-pays-twice`, `id-forgotten-after-check`, `sign-only-pays-forgotten-id`, `replayed-receipt-pays-twice`, `slow-witness-pays-twice` and
`cancel-misses-forgotten-kinds`. Found by independent tests of the command line, by a model, on real processes.

## How it showed

An invoice was paid, the ledger forgot its ID, and the same command with a later `--created-at` paid it again, or a cancel
said `cancelled`. The firm's index had the first payment each time.

## Cause

The check searched the index only if none of five shortcuts applied, and each shortcut was wrong in some case.

| Shortcut | Why it failed |
|---|---|
| The ID parses as a recent UUID of version 7 | So does one hexadecimal digest in 16 |
| The creation time is below the horizon | The horizon was an upper bound, from the shortest retention ever, and was used as a lower one |
| Without `--created-at`, the cached epochs give the retention | A vote applies 8 blocks before its epoch starts |
| A validator says that the ledger has the ID | Unproven; a receipt proves a use, not that it is remembered; and the ledger may forget it before the operation executes |
| The file was checked when it was prepared | It is submitted days later |

The index also listed only payments by ID, so an empty result said nothing about a group, an accept or an issue.

## Fix

One rule, `Verifier.CheckIDReuse`. The ledger remembers a use at block time T until the horizon passes T + 5 s, and refuses an operation
once the horizon passes its creation time C. With H, the horizon at the last block time that the batch's deadline allows, a second use is
possible exactly if T + 5 s < min(C, H). `ComputeIDHorizonMs` derives H from the verified epoch changes, with each retention for its
own interval. The command line runs the rule as its last step before sending, for every path, and `prepared approve` runs it for a leg that
another firm can send until the group expires.

Only proofs enter: the index, and a verified receipt or open hold if the index does not settle the question. A withheld or replayed
proof can only cause a refusal. The index now records every settled operation of the firm by ID, and derives those records from its entries
if an earlier release wrote it.

## What was tried and dropped

- Refusing every indexed ID with another creation time is simpler, but turns the documented `conflict` within the retention, and a late
  cancel's report of the original outcome, into errors. The inequality keeps both wherever the ledger is sure to answer.
- The first version used only block times, and refused the cancel of an open hold that is older than the retention, although the ledger keeps
  that ID. The proven state of the hold now counts as a use.
- Keeping UUIDs of version 7, with an exact match of their time, is sound. The checksum of [sdk-pays-forgotten-id](../clients/sdk-pays-forgotten-id.md) serves
  both the SDKs and the command line, so that one won.

## Cost and limits

Each submitting command reads the latest epoch once more. `--id` needs `--created-at` from one minute before the chain reaches the age
of its retention. The index grows by one record per operation that is not a payment.

A vote that shortens the retention between the check and the execution needed [a later fix](retention-shortened-after-check.md). An index from an earlier release has no record of issues, so an issuer's counts as incomplete, and none of a group in which its submitter had no leg.

## Tests

`TestEveryPathRefusesAForgottenID` in `cmd/wickerline`; `TestHorizonStandsStillAfterTheRetentionIsLengthened`,
`TestNewClientLearnsAShortenedRetentionBeforeItSendsAChosenID` and `TestGeneratedIDIsBoundToItsCreationTime` in `client`;
`TestIDUsesOfAnEarlierReleaseAreRestoredFromItsEntries` in `internal/backoffice/history`.
