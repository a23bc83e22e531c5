# A read of the changes since 0.1.0

## Problem

About 170 commits since b0af144 had been read by their authors only. A reader who had written none of them went through the
product code at a762a32, most dangerous first, and through the remote signer's keeper and voter as they landed.

## Findings

Each has a test that failed first, except where the row says otherwise.

| Where | Fault | Fix |
|---|---|---|
| Governance | The state was validated as a genesis, and a genesis of protocol 2 has its ports checked. Under protocol 1 any firm can set `host:0` alone. From W blocks before the activation, no validator could then read its checkpoint or a snapshot, every other change was rejected, and this release would have disagreed with 0.1.0. | The port is a rule of the action, from the activation height on. |
| TypeScript client | A client that had just started accepted a receipt that an ended epoch's keys dated 2 s back. Go had the defence and a test of its own, outside the shared cases, whose set-up happens to verify the epoch's first block. | It reads that block first, as Go does. |
| Both clients | A retry under other encryption keys is a conflict to the ledger. If a validator then said that the original was pruned, the client reported `conflict` for a payment that had settled. | The outcome is unknown. The original must also be at the position that the conflict names; that check has no test. |
| Go SDK, import | One validator's word decided whether a payment's earlier ID was consumed. Hiding it paid twice on a machine without the journal or the index. | Two are asked, and a receipt decides where they differ. |
| Ledger | A key with limits needs a second key for `allow_transfers`, but could close an empty account and reopen it without screening. | Closing such an account needs the second key too. |
| Governance | A firm that one change removed and admitted again kept its published encryption key. | Removal drops it. |
| camt.053 | A payer could put a whole `Ntry` or `Bal` into the supplementary data. The document stayed valid, but a reader that finds elements by name would have booked it. | Those names get a prefix. |
| TypeScript client | One unresolved conflict discarded the other receipts of its batch. The test came after the fix. | They are in the `PendingError`. |
| Prepared files | `prepared show` printed "approved by" for any bytes. | Signatures are verified on reading. |
| Command line | `status` of a rejected or expired hold said only "settled". The governance commands of the payments page failed as typed, for want of `./genesis.json`. Both were found on a devnet, and their tests came after the fixes. | A line says that the amount was reserved, not paid. `propose` falls back on the profile. |

For the port, the alternative was to rewrite or drop a bad address at the activation. That is a further consensus rule, and
starts an epoch. For the closed account, it was to keep the requirement across a close, which is less code but leaves a record
for every such account that is never reopened.

The union of two validators' consumed IDs would have been simpler than asking for receipts, but a false position is harmful too:
the import takes an outcome under a payment's own ID as the end of all doubt. The lookup already waited for two validators to
confirm the height. It now costs the validators twice the index reads; the effect on a large import was not measured.

## Where nothing was found

- **Batch verification.** The formulas, the limb bounds and the digit range were checked by reading. A new fuzz target compares both
  backends with the library on small-order and non-canonical points, shared keys and errors that cancel: 1.6 million inputs on a
  processor with IFMA. The existing tests could only see whether a sum is the identity, so a new one compares other sums.
- **Consensus and the signing log.** Every way into a round was compared with the round fence's assumption, and the chained
  precommit with its four conditions. The models were not run again, and the code was compared with their rules as the journal
  states them.
- **Holds, returns, groups, quotas and state proofs**, for overflow, replay and the lifetime of their records.
- **Statements from hostile details.** 25 statements of up to 56 randomly damaged payments and their returns all passed the
  schema of version 08.
- Seven existing fuzz targets for frames, files, proofs and changes ran for a minute each.

## Left as it is

- A system that lacks the firm's encryption key encrypts for its own payment key without a warning. The second signer and the
  firm's index then cannot read the details. Refusing would break firms with several keys, and a third recipient changes the
  format, so the payments page now says it.
- `GetOperationStatus` in Go takes an absence from one current validator, and TypeScript from two. Both call it unknown.
- With a remote signer, a standby whose tip is below that of the process that it replaces reports W heights from its own tip. Its
  key may have precommitted just above them. By argument, not by a test, that counts toward the fault limit like a rollback.
