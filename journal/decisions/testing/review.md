# A read of the changes since 0.1.0

## Problem

About 170 commits since b0af144 had had no independent review. The first read went through the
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
confirm the height. It now costs the validators twice the index reads; the second read below measured the effect.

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

- `GetOperationStatus` in Go takes an absence from one current validator, and TypeScript from two. Both call it unknown.

## Second read

The second read, at 0966af5, took up what the first had left, and then the code that it had not covered. Each fault has a test that
failed first, except the first, whose tests came with the fix.

| Where | Fault | Fix |
|---|---|---|
| Both clients | A system without the firm's encryption key encrypted for its own payment key, without a warning. The second signer and the firm's index could never read those details. | It reads the keys again, and then refuses. The import finds that before it submits anything. |
| Voter | A standby with a lower tip than the process before it reported W heights from its own tip. A requester takes the heights above those as having no passed round, so a precommit there was hidden, and could lower its fences. | The answer reaches the highest height with a passed round, up to 255 heights. Where the format cannot say that, as under protocol 1, there is no answer until the standby has caught up. |
| Both clients | The two validators of a read were two addresses. A published address usually differs from the configured one, and its owner states its distance, so one validator could be its own witness, and hide a consumed ID or an entry. | Two TLS servers with one key count as one. |
| Command line | A repeat with `--id` and no `--created-at` exited with 4, "conflict", if the original was unreadable or could not be fetched, although the payment had settled. Only the unreadable case has a test. | The outcome is unknown. |
| TypeScript client | `first_index` came from JSON unchecked. 0.5 has the Merkle path of 0, and -1 that of the last leaf, so a receipt was accepted with a position that does not exist. | An index must be an unsigned integer. |

### The encryption key

The format has two recipients, and the sender needs the private key of one. Three ways were considered:

| Option | Cost |
|---|---|
| Refuse | A firm with several payment keys must publish an encryption key and give it to each system before it sends memos. Chosen. |
| Append the sender's public key, and encrypt under a key derived from it and the firm's | Nobody is refused, but there is a second format of 32 more bytes, and retries of different lengths are no longer known to differ. |
| Derive that key without appending anything | The reader needs every payment key that the firm has ever had, so removing one loses details. |

After the first read, the concern was that refusing would break firms with several keys. It causes no outage at the upgrade: before the
activation they already publish their memos or send none, and can go on so until the key is in place. The first version of the
import's check also failed a dry run that has no key at all.

The standby could simply have withheld its answer, as it does below the signer's floor. But the process that it replaced may
have been the only holder of the missing blocks, and others may need this answer to end the stall.

### The cost of asking two validators

`import --dry-run` of a pacs.008 file in which each payment has a UETR and a TxId, on four validators, in seconds. The machine's
load average was 150 to 460 on 32 cores, so only the runs of one row compare; the versions alternated.

| File and second validator | One validator | Two (a7b7bf6) | Two, concurrent |
|---|---|---|---|
| 100,000 payments, on loopback | 15.1, 4.9, 4.4 | 5.8, 6.1, 4.4 | |
| 20,000 payments, 80 ms away | 4.6, 4.6, 4.4 | 7.8, 7.7, 7.7 | |
| The same, at a load average of 260 | 7.9, 12.5, 6.3 | 12.3, 9.6, 8.0 | 12.6, 3.7, 2.3 |
| The same, at 400 | 9.8, 4.9, 8.6 | 12.4, 9.5, 11.6 | 3.6, 3.5, 7.5 |

The index reads did not matter. The round trips did: each 1,000 IDs took one to confirm the height and now a second, one after
another. One confirmation now serves eight concurrent requests, so this file takes 10 round trips instead of 80, and 40 before.
A pacs.008 and a pacs.004, each imported twice as the manual says, settled once, and the pacs.002 passed its schema.

### A test that failed under load

`TestRepeatedRefusalsOfOneValidatorDoNotEndASubmission` had failed once, and its output was not kept. Delaying the mock's first
answer by 2.5 s made it fail: after a result timeout the client waits for that validator's height to rise, and the mock
echoed the client's height. So the fourth refusal, which makes the honest validator ready, never came. The mock now reports the
chain's height, and the test passes with that delay.

### Read without a finding

The relay, the peer table and the failure detector, the mempool, batches, catch-up, state sync and observation; the API, the
transport, the inbox, the connection limits, repair and backfill, and the remote signer's two ends; the block log, the record log
and the ID index; the operator's commands; the history index's queries and migration; the TypeScript transport and genesis parser.
This was reading only, with no new fuzzing. A search for exported names without a user found only hooks of tests and vectors.

Not read: the monitor's report, diagnosis and metrics, `home/config.go`, `storage/disk`, the B-tree, the ID index's tables and
filters, and the commands `admin`, `bench`, `devnet`, `block`, `init`, `genesis`, `data` and `fork`.

### Left as it is

- A plaintext endpoint on loopback has no key, so it and the same validator's published address still count as two. That is the
  client's own machine.
- `signer accept-loss` takes its height on trust, since a signer has no blocks. One that is too high silences the key until then.
- An index that was built without the encryption key shows the details once it has the key, but does not find those payments by
  a `TxId` that differs from their ID.
