# The promise audit

**Problem.** The simulator and the benchmark's audit share the product's encoders and its authors' assumptions. This
audit, `test/promises`, was written by a model that had the design's promises, the documentation and the public API,
and did not read the implementation. A second model, under the same rule, repeated it on the final code.

    go test -count=1 ./test/promises                   # 4 validators, no root
    sudo test/promises/run-matrix OUTPUT 1 3           # 12 profiles, seeds 1 to 3
    sudo test/promises/run-matrix OUTPUT 1 1 large     # 120 validators, reference topology

## Promises and checks

| Promise | Check |
|---|---|
| One block per height | Every hash from any validator, receipt, stream or status equals the one in a chain of parent hashes |
| Only a certificate saves a transfer | Every HTTP commit, block, receipt and result range verifies with a second implementation of `docs/formats.md` |
| A receipt is never lost or changed | Each is in the chain at its position. Lookups return the original, and never "pending" at or above its height; 4,000 more follow a final kill of all validators |
| Committed heights only, increasing | Per SDK client, per HTTP session with `min_height`, and per validator without it, across wipes too. Streams have no gap or repeat. No ID executes at a height known before it was first sent |
| No conflicting votes | Logged votes, the precommits in every certificate, and evidence on chain |
| An old or empty disk catches up first | No answer below, and no vote at or below, the height that more than two thirds of stake had answered before the start |
| Progress after healing | Within 45 s (the promised 30 s, and 15 s for a few rounds) a new transfer has a receipt and every validator signs. Every ID ends with a definite answer |
| One outcome per ID; repeats, conflicts, cancels and the order of reasons as documented | A model of the ledger recomputes every result except `refused`. The chain holds only what clients sent |
| Money is conserved | Every list of balances equals the model's at its height, and sums to the supply |
| Restarts need no operator | No validator exits by itself, except to refuse a damaged disk (seen only for runs of the ID index) |

Two more checks guard the audit. A run fails if it lacks any kind of observation. A clean run ends by applying 30
forgeries to its record, at least one per check, and by changing each byte of a receipt; each must be reported.

## Method

The load is open loop, through the SDK and through HTTP with JSON: transfers, issues and redemptions; concurrent and
late retries; one ID with two contents; cancels that race with transfers; invalid operations. Balances are low, so
the order of execution decides many outcomes.

Faults come in episodes of up to four at once, each followed by a timed recovery: kill, graceful stop, pause, crash
loop, wipe, restore, file damage, a duplicate instance, a kill of all, a wipe or restore while all are down or after a
stall, partitions, slow links and loss. Crashes take any number of validators. Faults that can make a validator
forget take less than a third of stake. A duplicated key counts as faulty, so only its original process must agree
with itself. The seed fixes the faults and the load, not the timing.

**Not covered.** SIGKILL keeps the page cache, so the audit does not test a power loss or a missing sync. It has no
Byzantine validator other than a duplicate, no membership change, no clock skew, no full disk and no rollback of a
whole machine. It does not recompute the state hash, and takes the chain ID from the devnet. Of the details in
`docs/guarantees.md`, it does not check the exact fence (only that no vote is at or below the quorum's height), that a
second instance is always detected or recorded as evidence, the flood budgets, the exit after a failed sync or a
diverged state, the reuse of an ID after its retention period, or the recovery from a third of the logs lost.

## Findings

No run showed a fork, a changed receipt, a second outcome, a wrong balance, a lower height or a stale answer. One
showed a wrong refusal (finding 4).

**1. A restored validator signed twice.** A runbook sentence warned of it. The fault `restore-after-stall` (back up,
let the validator vote in a stall, kill all, restore, start a bare quorum) gave 14 double signatures, proposals
included, in two runs of 40 s. Three other runs met it by chance, with a backup taken just before a kill of all. No
peer held the forgotten votes, so the validator resumed from its old log. Fixed in `1f49c29`: the log records its inode
and birth time, and a watermark outside the data directory counts its votes. The cost is that any copy of a data
directory now counts as a lost log. A rollback of the whole machine remains undetectable.

**2. A permanent stall with less than a third faulty at any time.** A validator that had lost its log reported "clean
again" and `signing`, but the change reached the disk only with a later vote. A kill in between made it lost again,
and with one more lost log the chain halted for good: 7 of 49 runs. The intact validators then served no reads
either, so three of these runs could not fetch the last block, and also reported its receipts as missing. Fixed in
`1f49c29`.

**3. The command line**, tried as a new user with bad input. Amounts, names, heights and JSON were refused clearly.
An import of 60,000 payments and `watch --output` stayed exact while they and the validators were killed.

| Finding | State |
|---|---|
| `transfer --receipt` with an unwritable path paid, and then exited 1, which invites a second payment | Fixed, and tried again |
| `--receipt` replaced any file: another payment's receipt, or a key | Fixed, and tried again |
| `--id` without `--created-at` paid again after the retention period, and only the manual said so | Now refused, by the manual; not tried again |
| A forgotten ID was answered as pending unless the caller passed its creation time | Now `STATE_PRUNED`, by the manual; not tried again |
| The API was open to every local user by default | `api.require_tls` is now the default; not tried again |
| The examples passed `--created-at "$(date ...)"`, which a retry must not evaluate again | Fixed |
| A copied devnet printed nothing while it waited on its lost logs | Fixed in `b8f65f5`, and tried again: a copy, and a copy of that, resumed with the right balances, and a retry returned the original receipt |

**4. A batch that executed was answered with a permanent refusal.** In `snapshots`, seed 101, at `32499b1`, a validator
at height 531 installed the snapshot of height 604 while `Submit` calls waited on it. Seven operations got HTTP 400,
`PRUNED`, "do not retry it here", for block 591. Two of them, sent in no other batch, had settled in that block. A
refusal promises that the validator did not act, so a client could have paid again under a new ID. Fixed in `cc8b9cf`:
the answer is pending. The race appeared in one run only, so the later passes are weak evidence for the fix; its test
is `TestAnExecutedBatchWhoseBlockIsPrunedIsPendingAndNotRefused`.

## The audit's own mistakes

- Six runs waited in vain for a validator to sign after its duplicate had ended. It stops on purpose and asks for a
  restart, which the runbooks then lacked. The audit now performs that restart. A second model reviewed the change, and
  had it limited to one restart per injected duplicate, so that a false detection still fails.
- One run had no redemptions, because the first fault dropped the opening of the issuer's accounts. The completeness
  check reported it, and the audit now waits for them (`df93894`). The second model reviewed the change: it only adds
  retries before the first fault, and leaves the checks, the limits and the random draws as they were.
- One run (`pruning`, seed 102, at `92cbb8e`) stalled for good because the audit exceeded its own fault budget. A
  validator exited on a damaged run of its ID index while another had just been wiped. The audit wiped it too, although
  `docs/ledger.md` prescribes only a restart, so two of four signing logs were lost: the documented stall. With a
  restart instead of that wipe, seeds 101 and 102 each met the same exit and recovered within 2 s, though neither while
  another log was lost.

## Runs

Each has 60 s of faults unless stated, on 32 shared cores with data on tmpfs. Up to `eecd555` they ran at the lowest
priority with a load average of 50 to 300, and later at normal priority. The times are therefore upper bounds.

| Commit | Runs | Validators | Result |
|---|---|---|---|
| `3e6c6f8`, `5f11b65` | 49 | 4 to 24 | 32 passed; 3 double signatures; 7 stalls; 7 mistakes of the audit |
| `3e6c6f8` | 2 of `restore-after-stall`, 40 s | 4 | Both had double signatures |
| `5f11b65` | 1 | 120 | Incomplete: its 3 minutes ended before the checks. A kill of all took 59 s to a receipt, over the limit, at a load average of 285 |
| `1f49c29` to `c2895fb` | 53, with every seed of findings 1 and 2 | 4 to 24 | All passed |
| `3ddb32b` | 1 | 120 | Passed: 150,032 submissions, 519 restarts; a kill of all took 11.7 s to a receipt |
| `eecd555` | 1 | 120 | Incomplete for the same reason, at a load average above 200. Its three recoveries took 8 to 25 s to a receipt |
| `eecd555` | 12, one per profile | 4 to 24 | All passed |
| `32499b1` | `go test`, 20 s | 4 | Passed |
| `32499b1` | 24: every profile, seeds 101 and 102 | 4 to 24 | 23 passed; `snapshots` 101 failed (finding 4). 601,036 submissions, 1,790 restarts; at most 6.9 s to a receipt |
| `32499b1` | 1, seed 101 | 120 | Passed: 159,197 submissions, 538 restarts; at most 12.2 s to a receipt |
| `92cbb8e` | `go test -count=1`, 20 s | 4 | Passed |
| `92cbb8e` | 16: every profile with seed 101; `snapshots`, `pruning`, `wan-13` and `coded` with 102 | 4 to 24 | 15 passed; `pruning` 102 failed (a mistake of the audit) |
| `92cbb8e`, restart instead of wipe | 2 of `pruning`, seeds 101 and 102 | 4 | Both passed |
| `92cbb8e` | 1, seed 101 | 120 | Passed: 150,523 submissions, 538 restarts; at most 8.6 s to a receipt |

At 120 validators, seed 101 reached no wipe, restore or damage within its 60 s. The audit builds the program in a
subprocess, so `go test` can report a cached pass after the product has changed: pass `-count=1`.
