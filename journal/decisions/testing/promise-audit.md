# The promise audit

**Problem.** The simulator and the benchmark's audit share the product's encoders and its authors' assumptions. This
audit, `test/audit`, was written from the guarantees, the documentation and the public API, without reading the implementation.
Under the same rule it was twice repeated and extended, and then repeated on the first release, `706f28e`. Its extension to
[protocol 2](#protocol-2) took the ledger model and the checks from the documentation; product code was read only afterwards, to review
tests and to fix the findings. The last extension added remote signers and observers, reviewed the later changes of tests, and
checked the [runs of release 0.2.0](#the-audit-of-release-020). The [audit of release 0.3.0](#the-audit-of-release-030) added censors and
the rest of protocol 3.

    go test -count=1 ./test/audit                   # 4 validators, and a live upgrade from b0af144; no root
    sudo test/audit/run-matrix OUTPUT 1 3           # 35 profiles, seeds 1 to 3
    sudo JOBS=1 test/audit/run-matrix OUTPUT 1 1 large large-disks large-backlog   # 120 validators

## Promises and checks

| Promise | Check |
|---|---|
| One block per height | Every hash from any validator, receipt, stream or status equals the one in a chain of parent hashes |
| Only a certificate saves a transfer | Every HTTP commit, block, receipt and result range verifies with a second implementation of `docs/reference/formats.md` |
| A receipt is never lost or changed | Each is in the chain at its position. Lookups return the original, and never "pending" at or above its height; about 4,000 more follow a final kill of all validators. A lookup or block read that returns an error does not fail the run |
| Committed heights only, increasing | Per SDK client, per HTTP session with `min_height`, and per validator without it, across wipes too. Streams have no gap or repeat. No ID executes at a height known before it was first sent |
| No conflicting votes | Logged votes, the precommits in every certificate, and evidence on chain |
| An old or empty disk catches up first | No answer below the height that more than two thirds of stake had answered before the start, and after a wipe, a restore or a lost chain no vote at or below it |
| A validator that kept only its signing log counts as lost | After a kill of all it sends no vote for 12 s, while the chain cannot move without it |
| A change applies `pipeline_depth` heights later, and clients follow it | Each epoch's start, keys and currencies are recomputed from the changes. Certificates verify against their epoch. The SDK lists a currency once it has the receipt |
| A refused copy is an unknown outcome | The SDK returns it as a `PendingError` |
| Progress after healing | Within 45 s (the promised 30 s, and 15 s for a few rounds) a new transfer has a receipt and every validator signs. Every ID ends with a definite answer |
| One outcome per ID; repeats, conflicts, cancels and the order of reasons as documented | A model of the ledger recomputes every result except the refusal of a batch or of a future time. The chain holds only what clients sent |
| Two forms of a payment settle once | At most one form of each has settled, by the chain alone; two real imports at once change a balance by one file's sum |
| No member keeps a firm out | While up to a third of stake censors it, or a member floods, each of its transfers has a receipt within 45 s |
| Money is conserved | Every list of balances equals the model's at its height, and sums to the supply |
| Restarts need no operator | No validator exits by itself, except to refuse a damaged disk (seen only for runs of the ID index). A validator that has detected its duplicate gets one restart |

Two more checks guard the audit. A run fails if it lacks any kind of observation. A clean run ends by applying 52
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

Five more faults run only where a profile names them, so the older profiles keep their random draws. `-script` fixes
the episodes, so that a slow network reaches all of them.

| Fault | Action |
|---|---|
| `lose-chain`, `lose-chain-in-halt` | Removes `blocks/` and `ledger/` and keeps the signing log. With the fix `da89733` reverted, the second reports a vote from a lost log |
| `long-stall`, `long-partition` | Leaves no quorum for 45 s, beyond the batch lifetime. At 4,000 scenarios/s about 250,000 submissions wait in the SDK. From the first commit on, three waves each kill up to a sixth of stake |
| `govern` | Rotates a consensus key and adds a currency in one vote, and kills up to half of the validators on its receipt |

**Not covered.** SIGKILL keeps the page cache, so the audit does not test a power loss or a missing sync. Its only
Byzantine validators are duplicates and censors, and it measures no validator's memory or CPU under a flood. It has
no change of stake, no transfer in an added currency, no rotation of an encryption key, no read-only key, no clock skew and no
full disk. Of the state hash it recomputes only the balance tree, and it takes the chain ID from the devnet. Of the details in
`docs/reference/guarantees.md`, it does not check the exact fence (only that no vote is at or below the quorum's height), that a
second instance is always detected or recorded as evidence, the flood budgets, the exit after a failed sync or a
diverged state, the reuse of an ID after its retention period, or the recovery from a third of the logs lost.
It exercises the pacer, the SDK's send window, chained precommits and the background checks of catch-up, but checks only
their outcomes. With 120 validators the waves of kills fall in the first 15 s of the drain, before the backlog has shrunk much.
It does not measure the drain's rate or each firm's share of it, and no profile has an SDK `Timeout` below 5 s. It does not
use `StreamCommits`, statements, PKCS#11 or the TypeScript client, and does not test access control.

## Findings

No run showed a fork, a changed receipt, a second outcome, a wrong balance, a lower height or a stale answer. One
showed a wrong refusal (finding 4), and two left IDs without an answer (finding 5). Both findings are fixed.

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

**5. Retries with a short timeout filled the chain and resolved almost nothing. Fixed in `db3f976` and `d92af71`.**
`large-disks`, seed 202, whose SDK timeout is 5 s, failed twice. No safety check failed in either run.

| Commit | Result | Cause |
|---|---|---|
| `cda5bcf` | 228,911 IDs had no definite answer after 45 s of retries. The last 44 blocks, in 72 s, held 782,537 repeats and 10,928 new IDs | The validators queued more than commits in 5 s. The SDK never saw the late results, so its send window stayed open and each round of retries added another copy |
| `ce47bc6`, with `db3f976` | 143,020 IDs had no definite answer. A governance vote got no receipt in 45 s and a new transfer took 56.1 s, while 376 heights committed | A timeout now restarted the window. Once a client's queue was as long as its timeout, each batch left just before it timed out, its result was ignored, and the window never opened |

Since `d92af71` a timed-out batch stays in the window until its result arrives; [partition-backlog.md](../consensus/partition-backlog.md)
has the analysis. The profile, the seed and the check are unchanged. The seed has since passed twice, once with the fix itself
and once in the audit of `706f28e`, where every ID had an answer and a new transfer took at most 12.3 s.
The seed does not fix the timing, and seed 201 passed before the fix too, so two passes are limited evidence. The fix's own test is
`TestResultsAfterTheTimeoutEndAStall`. The window does not restart for a `Timeout` below 1.5 s; see the next section.

## Review of changed tests

The audit changed twice between `9504946` and `cda5bcf`. One change renames methods. The other follows
`NotExecutedError` becoming a `PendingError` that wraps a `RefusedCopyError`: a refused copy still fails the run unless its
reason is `created_too_long_ago`. Both are as strict as before.

`d92af71` changed `Timeout` from 1 s to 1.8 s in `TestRetriesAfterATimeoutLeaveGradually`. Both versions were run
ten times against three versions of the SDK:

| SDK | Test with 1 s | Test with 1.8 s |
|---|---|---|
| Before `db3f976`, with the defect | 10 failed | 10 failed |
| `db3f976` | 10 passed | 10 passed |
| `706f28e` | **10 failed** | 10 passed |

The assertions are unchanged and the new test detects the original defect, so it is as strict for that defect. But it covers
less, and the old test was not wrong: a batch now counts as late only after 1.5 s, so at `706f28e` a shorter `Timeout` no longer
restarts the window, and more than 512 of the 3,000 retries leave at once. No test covers that case, and whether it can
repeat finding 5 was not measured. The audit itself did not change between `ce47bc6` and `706f28e`.

## The audit's own mistakes

- Six runs waited in vain for a validator to sign after its duplicate had ended. It stops on purpose and asks for a
  restart, which the runbooks then lacked. The audit now performs that restart. A separate review of the change
  had it limited to one restart per injected duplicate, so that a false detection still fails.
- One run had no redemptions, because the first fault dropped the opening of the issuer's accounts. The completeness
  check reported it, and the audit now waits for them (`df93894`). A separate review found that the change only adds
  retries before the first fault, and leaves the checks, the limits and the random draws as they were.
- One run (`pruning`, seed 102, at `92cbb8e`) stalled for good because the audit exceeded its own fault budget. A
  validator exited on a damaged run of its ID index while another had just been wiped. The audit wiped it too, although
  `docs/reference/ledger.md` prescribes only a restart, so two of four signing logs were lost: the documented stall. With a
  restart instead of that wipe, seeds 101 and 102 each met the same exit and recovered within 2 s, though neither while
  another log was lost.

## Runs

Each has 60 s of faults unless stated or scripted, on 32 shared cores with data on tmpfs. Up to `eecd555` they ran at the lowest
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
| `cda5bcf`, before the new faults | `go test -count=1`; 24: the 12 older profiles, seeds 201 and 202 | 4 to 24 | All passed |
| `cda5bcf` | 6 trials: one script of the new faults, and the 5 new profiles with seed 200 | 4 to 12 | All passed |
| `cda5bcf` without `da89733` | 1 of `lose-chain-in-halt` | 4 | Failed, as it must |
| `cda5bcf` | 2 of `go test -count=1` on two cores, one without root | 4 | Both passed in 28 s |
| `cda5bcf` | 34: all 17 profiles, seeds 201 and 202 | 4 to 24 | All passed: 2,118,406 submissions, 1,987 starts, 16 epoch changes; at most 10.1 s to a receipt |
| `cda5bcf` | `large`, seed 201 | 120 | Passed: 138,935 submissions, 544 starts; at most 4.8 s to a receipt |
| `cda5bcf` | `large-disks`, seed 201 | 120 | Passed: 30 wipes, 39 restores, 4 damaged files, 33 lost chains, one epoch change; at most 18.1 s to a receipt |
| `cda5bcf` | `large-disks`, seed 202 | 120 | **Failed** (finding 5): 28 wipes, 21 restores, 3 damaged files, 39 lost chains, one epoch change |
| `cda5bcf` | The same with `-sdk-timeout 60s`, as a diagnosis | 120 | Passed; at most 15.0 s to a receipt |
| `cda5bcf` | `large-backlog`, seed 201 | 120 | Passed: a backlog of 305,574 at the last wave of kills, and 26.2 s from that wave's restarts to a receipt |
| `cda5bcf` | `large-backlog`, seed 202 | 120 | Passed: a backlog of 269,611; at most 10.7 s to a receipt |
| `ce47bc6`, with `db3f976` | `large-disks`, seed 202 | 120 | **Failed** (finding 5) |
| With the fix `d92af71` | `large-disks`, seed 202, run with the fix and not independently | 120 | Passed in 183 s |
| `706f28e` | `large`, seed 201 | 120 | Passed: 122,461 submissions, 543 starts; at most 4.5 s to a receipt |
| `706f28e` | `large`, seed 202 | 120 | Passed: 136,193 submissions, 39 wipes, 47 damaged files; at most 5.9 s to a receipt |
| `706f28e` | `large-disks`, seed 201 | 120 | Passed: 807,216 submissions, of which 381,274 had no receipt; at most 16.1 s to a receipt |
| `706f28e` | `large-disks`, seed 202 | 120 | Passed in 184 s: 801,758 submissions, of which 362,262 had no receipt; at most 12.3 s to a receipt |
| `706f28e` | `large-backlog`, seed 201 | 120 | Passed: a backlog of 263,439 at the last wave of kills; at most 16.6 s to a receipt |
| `706f28e` | `large-backlog`, seed 202 | 120 | Passed: a backlog of 274,183; at most 11.8 s to a receipt |
| `706f28e` | `go test -count=1` | 4 | Passed in 28 s |
| `706f28e` | 34: all 17 profiles, seeds 201 and 202 | 4 to 24 | All passed: 2,071,083 submissions, 2,034 starts, 16 epoch changes; at most 9.9 s to a receipt and 21.9 s until all signed. In `pruning` 201 one final read failed on a validator with a truncated block index, as `docs/internals/storage.md` allows |

The other checks of `706f28e` also passed, each on its first run: [100,000 simulator seeds](simulator.md#runs), the 27 cases of
`spec/check` (34 s), `scripts/check-mutations` (8 of 8, 51 s), `.ci/run` from a fresh clone with warm caches (131 s, with one more
`go test` of this audit), and `go test -race` of `client`, `internal/node`, `internal/transport` and `internal/api` (74 s).

`large` reached no wipe, restore or damage fault within its 60 s with seed 101 or 201. The audit builds the program in a
subprocess, so `go test` can report a cached pass after the product has changed: pass `-count=1`.

The release, `a3869d4`, differs from `706f28e` by one condition in the SDK, which also restarts the send window after a
short `Timeout`. The unchanged audit ran on it, though not independently: `go test`, the 17 smaller profiles with seed 201, and `large-disks`
with seed 202. All passed.

## Protocol 2

A fifth of the scenarios now use the payment operations, and every memo is encrypted.

| Promise | Check |
|---|---|
| Only payer and payee read details; a retry is the same operation | The audit encrypts with its own implementation, and gives the SDK the plaintext. The receipt and the block must hold the audit's bytes. Other details of equal length are a conflict |
| A hold ends once; money is conserved with holds open | Up to three accepts and rejects race, a quarter of them with the expiry. The model recomputes each result, and `held` in every read. A second check reads the results alone |
| Returns never exceed the original | Three concurrent returns whose sum usually does, ten small ones, and returns of payments that did not settle |
| A group settles whole, and a leg once | Groups of up to four payers race with a leg alone, its cancel or a second group. Some lack an approval or have a wrong one |
| Key roles; `require_holds` | Each firm has a key with a limit and a threshold, which signs with and without a second one |
| A firm's entries are complete | Three firms' decrypted entries equal the model's, block by block |
| Reads are proven | The certified state hash commits to the model's balance tree. No SDK read is unproven under protocol 2 |
| Reads are fresh | A new client every 300 ms, with `MaxBlockAge` 4 s, never answers from an older block, also beside a cut-off or removed validator |
| No member uses up the others' resources | `flood` lowers one member's quotas and offers batches to every validator. The chain stays within the volume bucket and the operations per block, and another firm gets a receipt |
| No conflicting vote after a rollback | `roll-back`, `roll-back-after-stall` and `roll-back-repeatedly` overwrite the whole home in place, up to three times from one snapshot, and start different bare quorums |
| A remote signer keeps a validator's processes consistent | Signers are killed, paused, wiped and restored. `share-signer` pauses a validator until a second process has its session, and then resumes it with its old memory, also in a bare quorum. Their votes are checked as one validator's |
| An observer is right and current | Its balances, state roots, lookups and blocks pass the validators' checks. Without `min_height`, no answer comes from a block older than 5 s, while it is paused, killed, wiped or cut off |
| A live upgrade | `upgrade` replaces the binaries of `b0af144` under load, after SIGTERM or SIGKILL; then `activate`, `admit` and `remove`. Every SDK receipt of protocol 1 is exported, and verifies from the genesis file at the end |

As a control, the rollback faults ran against `b0af144`: five episodes gave 7 conflicting votes and proposals.
Chained precommits are counted, not checked: the log does not say when a validator decided, so only the simulator checks the rule.

### What it found

One run of the matrix showed a wrong answer. In `observers`, seed 402, on an overloaded machine, an observer answered from a block
that was 5.16 s old, against the documented 5 s. The API used the readiness that the event loop had last published. It now checks the
age at each read. The answer was correct for its height.

The steps of the known wrong answers of 0.1.0 were repeated through the
command line, with about 90 variations, 23 faulty-validator cases and 400 damaged copies of an index. Two variations were wrong:

| Finding | State |
|---|---|
| Without the original's key, a retry with other details of equal length was reported as settled | Fixed in `07858ab`; see [private-details.md](../clients/private-details.md) |
| A pacs.008 inside an envelope with `ReqdExctnDt` of tomorrow settled at once, with a note | Fixed in `4688da3` |
| A payment that comes again without its `UETR`, on a machine with neither the journal nor the index, is paid twice | Left: the ledger cannot know, and `docs/firms/payment-files.md` says so |
| A CSV row whose `created_at` is tomorrow's date settles from 10:00 UTC on | Left: it is a creation time, read at UTC+14, and columns for a due date are refused |

### Review of the changed tests

Every test that changed between `9969c10` and `a762a32` was read against its earlier form, with the simulator's checkers.
`3cd5527` restores what was lost; the product passed all of it unchanged.

| Test | Loss |
|---|---|
| The ledger model | Payment operations and limited keys had diluted the plain ones: 100 runs settled 0 to 3 redemptions, against 42 to 44 with the plain generator, which is now a test of its own |
| Protocol 1's height fence | Seven cases of stake and the choice of epoch were gone, although an upgrading chain uses them |
| Protocol 1's account pages | The order check had no test |
| The simulator's locking rule | It skipped every restored machine, also at heights of protocol 1, where only a resumed one was exempt |
| Failover | Nothing checked that the standbys keep their order |
| Batched operations | The expected value came from the encryption under test; the receipt is now decrypted too |
| Four smaller ones | A subset in place of equality for a repeated command; three fields in place of a whole index entry; one unknown key of two; a long text in an envelope |

The five flow-control tests, the shared faulty-validator cases, the traffic shape, the durability trace, the 10,000 failed
rounds and the slow link are as strict as before. Three changes are looser by design and stay. In a stall, a restarted validator of
protocol 2 may answer from W heights below the highest certificate, not one. A key file may be readable by its group. The
transport's probes follow a ticker, and their rate no longer has an assertion.

The second review covered `3cd5527` to `3c06ed4`, except commits that only wrap lines or rename, and read the simulator's
checkers of votes and chaining again. The product passed the restored tests unchanged.

| Test | Loss, now restored |
|---|---|
| `TestLockSurvivesRestart`, `TestQuorumThatOnlyOneValidatorSawReachesTheOthers` | They were pinned to protocol 1, because protocol 2 abstains at height 1. They now also run under protocol 2, at height 4, where the first detects `forget-lock-on-restart` too |
| `TestRunbookDamagedData` | Its damage had become 50 times as dense, so nothing tested that `data verify` finds sparse damage |
| The monitor's count of voters | The case of a disconnected peer that had voted |

| Test | Why it is as strict |
|---|---|
| Full blocks over slow links | The evidence now spreads before the links slow down. That is set-up, which depended on the schedule; the block and every assertion are the same. The earlier form passed at `280e640` too |
| Invalid peer messages | Same frames and assertions, from three senders. The end of a sender's penalty has a unit test |
| Repeated refusals; the owner of evidence | The mock reported a height that never rose; a hedged read could miss the mock |
| `devnettest.Start` waits for signing; the status page's load may stall | Those tests stall the chain on purpose, and changed no assertion |
| The latency tests; the pacer's tests | Moved with the same limits; removed with the pacer, and each has a counterpart for the credit |

One change is looser by design: a proposer now has a run of two heights, so the schedule's test bounds three consecutive runs of
a coalition, which are six blocks, where it bounded three blocks.

Without `WICKERLINE_PREVIOUS_BINARY`, `go test` now plays the upgrade from the current program. CI and the matrix use release 0.1.0.

### The audit's own mistakes

- A load generator that had fallen behind its rate never checked its context, so two starved runs did not end.
- The new wait for observers took an empty list for all validators, a removed one included, and failed one `upgrade` run.
- The duplicate instance listened on port 0, which the configuration now refuses. Seven runs failed for that alone.
- The model guessed three times for whom the SDK encrypts a payment between two other firms, which the ledger rejects.
  The documentation does not say, so such operations now have no memo.
- In `deep-pipeline`, seed 314, a validator was paused just as the limited keys were registered, and later refused one as not
  authorized. The audit had sent no `min_height`, with which the answer is `BEHIND`. It now sends it for those keys only.
- One upgrade showed 12 s between two blocks, and one stall 18 s to its first commit. In both the wall clock had jumped by that
  much against the monotonic one. Two repeats of the upgrade had at most 0.7 s, and one of the stall 0.8 s.

### Runs of protocol 2

The runs of the first extension to protocol 2 were not recorded. These shared 32 cores with other work.

| Commit | Runs | Result |
|---|---|---|
| `2aeb850` | 23 profiles, seed 401, at a load average of 130 to 390 | 16 passed. Five exceeded the 45 s for progress, by up to 34 s, and passed every other check: `snapshots`, `outage`, `lost-chain-wan`, `wan-24` and `governance`. The two `backlog` runs did not end, and one had taken 57 s to a receipt |
| 20 minutes later | Those seven, same seed, on 5 cores at a high priority | No check failed. All signed after at most 13.8 s, and 30.5 s in `backlog-wan`, which then timed out in the forgeries |
| The same period | `signers`, `signers-wan` and `observers`, seed 402 | The first two passed; `observers` failed as above, and passed after the fix |

The late recoveries are attributed to CPU starvation: they fell in the same eight minutes, and two independent networks recovered
within the same second. The seed does not fix the timing, so the repeats alone would not show it.

### The audit of release 0.2.0

`465cdde`, on 11 virtual machines with 8 cores, with data on disk and one or two runs at a time: all 29 profiles with seed 501,
21 of them with 502 too, and three of the starved runs with seed 401. The three `large` profiles had 30 validators and a quarter
of their rate. `backlog`, `backlog-wan`, `large-disks` and `large-backlog` skipped the forgeries.

**49 of 53 runs passed.** In the other four, validators could not restart: `large` 501, `large-disks` 501, `rollback-wan` 501 and
`lost-chain-wan` 502. All 1,663 exits were "address already in use". The devnet drew its ports outside the host's ephemeral range,
which on these machines is not that of a new network namespace, so an outgoing connection took a stopped validator's API port.
Only the checks of crashes and progress failed. `023f948` changes only that choice of ports. On it the four passed with the same seeds,
as did the other seeds of the last two, and all signed after at most 7.5 s in the four. No run had 120 validators, and no later commit was audited.

The 49 runs held 2,907,468 submissions, 44,763 blocks, 708 recoveries and 2,949 starts.

| Promise | Evidence | Violations |
|---|---|---|
| 1. One block per height | Every hash from every source, 134,287 streamed blocks included | 0 |
| 2. Only a certificate saves a transfer | Every receipt is in the chain; 519,088 lookups. Not a power loss | 0 |
| 3. Increasing heights | 540,848 heights; 17,279 reads by new clients and 21,005 from observers were fresh | 0 |
| 4. No conflicting votes; catch-up first | 741,223 votes. The only evidence on chain is against a deliberately duplicated key | 0 |
| 5. Progress | At most 16.6 s to a receipt and 16.9 s until all signed, after the backlog of a 45 s partition | 0 |
| 6. One outcome; conservation | 212,579 repeats, 59,858 conflicts, 359,673 lists of balances; 25,814 holds, 38,889 returns and 12,095 groups settled | 0 |
| 7. No member exhausts the others | Quotas held back 27,539 of 33,160 flooded operations, and other firms got receipts. Not censorship | 0 |

The standbys voted 1,700 times in three of the four runs with remote signers. In `signers-wan` 501 none voted within its 5 s, so
that run shows nothing about a failover. The upgrade of 12 validators had at most 0.7 s between blocks. Those of 4 validators
had 1.7 and 2.0 s, in scripts that also pause and kill validators.

Simulator seeds 81,000,001 to 81,100,000 found no violation; see [simulator.md](simulator.md#runs).

## After release 0.2.0

Rejoin, snapshots, the batch data path, background execution, orders and the clients had changed since the last audit. The promises
and the checks above still apply. The audit had four gaps where those changes are, and three are now part of it:

| Gap | Addition |
|---|---|
| Every episode ended with all validators running, so no recovery depended on one validator | `kill-minority` keeps as much stake down as leaves a quorum, through all later episodes and the final kill of all. `swap-minority` kills another minority first and then starts the old one, so the chain needs validators that are behind, some by a snapshot. Profiles `quorum*`, `membership` and `upgrade-quorum`; `TestMinimalQuorumKeepsThePromises` takes about 20 s |
| The load stayed below 8,000 operations a second, so executions were short | `-plain-rate` adds small transfers, which the model also recomputes. Profiles `high-rate*` offer 20,000 a second. Their checks take up to 2 minutes and several GB |
| Nothing checked `GetPaymentState` and `ListHolds` | Each status, returned amount and complete list of open holds equals the model's at its height, with three forgeries |
| Imports ran only without faults | A script outside the repository, described below |

Two variations need no code. A topology of three sites with 7 or 12 validators gives each site several members, and so a hub that
reports for others. A program built with `-race` and run with `GORACE=halt_on_error=1` turns a data race between a background
execution and the validator's thread into a violation of "no validator crashes".

**Imports.** Two profiles of one firm, each with its own index and journal, imported the same CSV files of 200 to 15,000 payments at
once. Half of the second profile's copies had an earlier creation time. The first two attempts of each import were killed within 1.5 s, and
one, two or all of four validators were killed or paused about every 2 s. Three runs held 570,400 payments and 77 faults. Both profiles
reported every payment as settled at one position, and each balance changed by exactly the sum of the files. An import that
starts while no validator answers exits with 1, and succeeds when repeated.

### Runs

Every run drew a new random seed, and had 45 to 90 s of random episodes or a script. All ran on 32 shared cores at a load average of
35 to 130, with 4 to 12 validators and without the forgeries, which `go test` ran.

| Commit | Runs | Submissions | Longest wait for a receipt; until all signed |
|---|---|---|---|
| `addb8bb` | 18: twelve earlier profiles and six new ones | 1,764,190 | 9.0 s; 10.5 s |
| `667feea` | 7: rollbacks, restores, standbys, key rotations and an admission in a minimal quorum; `observers`, `quotas` | 138,455 | 7.9 s; 12.6 s |
| `8247794` | 6: 12 validators in three sites; unequal stakes; standbys at 20,000/s with a timeout of 5 s | 927,293 | 7.1 s; 8.5 s |
| `8247794`, with `-race` | 2: snapshots, pruning, signers and observers | 135,266 | 3.6 s; 6.3 s |
| `208eb97` | 6: duplicates at 20,000 and 30,000/s; four earlier profiles | 1,750,461 | 6.4 s; 12.9 s |
| `ff5bb50` | 4: upgrades from 0.1.0 through 0.2.0, two in a minimal quorum; `backlog` at half its rate | 177,603 | 2.5 s; 3.9 s |

**These 43 runs violated no check.** They held 4,893,268 submissions, 25,002 blocks, 579 recoveries, 1,755 starts, at least 75 snapshot
downloads, 129,147 repeats, 10,828 conflicts and 345,927 votes. In a minimal quorum, a restart costs about 2 s until the next receipt,
and about 4 s with remote signers.

One more run failed by a mistake of the audit: `upgrade` skipped the validator that was down, which then returned with the program of
0.1.0 after protocol 2 had started, and rightly exited. It now gets the new program too.

**Limits.** Those of the [method](#method) remain: no power loss, no Byzantine validator but a duplicate, and so no censorship.
The high rates were offered for 12 to 55 s of faults, and about half of those transfers fail for lack of funds. No counter shows how many
executions used an order. The new faults were not run against a program with a known stall.

### Second reading of two changed tests

| Test | Result |
|---|---|
| `TestRunbookDamagedData` damages the sixth segment for the scan, not the first | Every assertion and the density of the damage are the same. The test no longer shows that the scan covers the first segment |
| `TestPowerLossAtEveryWriteKeepsSyncedCommits` makes gaps again | It covers more. But it allowed a gap at a height whose skip the power loss had undone, and which was then committed. That height must be readable again, and the store passes |
| `TestDownloadedRangeCrossesAnEpochChange` tries two epoch starts | As strict: one of the two must cross, and both must pass every other assertion |
| The tests of the daily limit expect a refusal | As strict for the new rule: they assert the outcome, the reason, the day's sum and that the IDs settle later |
| The ledger's model test runs up to ten further checks for a missing result | As strict about differences from the model. It is less likely to notice a generator that makes a result rare |
| The simulator expects no lock at or below a remote signer's floor | Looser by design. It exempts every process with a remote signer, not only a superseded one, and trusts the floor. The block must still be synced |

### The final commits

The audit was repeated with new seeds after the last fixes. No run violated a check.

| Commit | Runs | Submissions | Recoveries; starts | Longest wait for a receipt; until all signed | Imported payments |
|---|---|---|---|---|---|
| `cd22d54` | 19, three at 20,000/s | 2,643,581 | 234; 719 | 13.3 s; 13.5 s | 125,400 |
| `7b6e6a4` | 25, three at 20,000/s | 2,235,922 | 330; 1,084 | 11.9 s; 21.2 s | 35,200 |
| `ed2267a` | 17, one at 20,000/s | 740,533 | 241; 849 | 9.0 s; 14.7 s | 127,600 |
| `bbb5fc0`, before a rebase | 8, mostly in a minimal quorum, one at 20,000/s | 486,524 | 123; 397 | 6.1 s; 8.4 s | Not run |
| `f24a70f` | 9 of at most 40 s or scripted, all restarts or minimal quorums, one at 20,000/s | 480,389 | 110; 362 | 5.1 s; 7.9 s | Not run |

The first three rows each include one run with `-race`. The 21.2 s followed the loss of two chains and a kill, with 7 validators and emulated links;
its cause was not examined. One import run on `7b6e6a4` gave no result, because the script used up its 30 attempts within the one second
in which all validators were down. It now waits between attempts.

## The audit of release 0.3.0

The promises were compared with the checks again. Four had none on real validators:

| Gap | Addition |
|---|---|
| Promise 7: censorship | The fault `censor` restarts as much stake as stays below a third with a faulty program, which a build overlay makes from the checkout. It votes, but neither proposes, reports, broadcasts, relays nor serves a batch of the busiest firm, and helps to skip nobody. Forty transfers of that firm need receipts while the attack lasts. The run is incomplete unless the censors have proposed blocks, all without that firm |
| Promise 7: a flood within the default quotas | `flood-at-full-rate` offers 20,000 operations a second of one member to all validators, with the same forty transfers |
| Preconditions, and daily limits: the model had taken both refusals on trust | Up to three forms of a payment race as transfers, holds and groups, with cancels. A third key of each firm has a daily limit. The model recomputes both refusals from the reference pages |
| Concurrent imports were a script outside the repository, with one form of each payment | `TestConcurrentImportsPayOnce`: two machines import the forms with and without a `UETR`, while the imports and up to all validators are killed |

With the ledger's lookup of an alias removed, the import test paid 12,805 payments for 10,000, and the audit reported eight kinds of violation.

### Findings

**One member could stop the chain through the ID index.** It was found by reading, and is fixed in `2ff6a1e`;
[id-index.md](../storage/id-index.md#a-secret-salt-in-the-prefix) has it. Release 0.2.0 has the fault.

These suspicions were wrong:

| Suspicion | Result |
|---|---|
| Validators disagree on an alias, by whether its record is in memory, on disk or from a snapshot | Tables and runs both return the newest record, and expiry is by segment. Every profile with snapshots and pruning now has aliases |
| A member blocks another firm's payment with a precondition | An alias is in its signer's scope, and a second ID is only read |
| A false order ends its receiver, which now selects on the result | Eight block times from the least to the greatest 64-bit value left no failure, and the proposer selected again |
| A dialer with an unknown key moves a current validator to false peers | It needs a quorum of an epoch that the validator has not seen end. It can use up the ten verifications a second, as stated |

One cost remains unmeasured: the lookups of preconditions, like those of accepts and returns, run one after another. A member's load quota
allows about 14,000 a second, each for an old ID of its choice, which on a disk with a cold cache could take all of the ledger's thread.

### Further strategies in the simulator

Four were tried in a scratch build on `dcbb9b9`, against the carriers, their backups and the reports. None left a transfer pending or did
clearly more harm than `drop`, so none was kept. Each cell has the p99 in ms of seeds 1 to 3, for 15 s.

| Faulty firms | 39 of 120, at 4,000/s | 7 of 24, at 12,000/s without sampling |
|---|---|---|
| `drop` | 1,587, 1,837, 2,072 | 2,203, 4,558, 3,136 |
| Distribute only to the likely backups, which then do not take over | 1,278, 1,823, 1,792 | 936, 3,114, 1,510 |
| Pass everything on to half of each site | 1,528, 1,010, 1,242 | 1,117, 988, 956 |
| Pass batches on to all but the next proposers | 902, 757, 885 | 787, 988, 922 |
| `drop`, and report 1,280 IDs a second that nobody has | No result in 600 s of real time, 1,438, 1,949 | 3,961, 1,958, 4,008 |

The last one is slow to simulate because it costs real CPU, which the simulator does not charge. 39 firms keep 58,500 entries alive, and
every round of reports scans them: 4 ms of each 50 on a busy machine, and 10 ms on a hub. That is bounded, and was left.

### Runs

All ran on 4 to 6 cores of a shared machine, at a load average of 40 to 155, with 4 to 13 validators.

| Commit | Seed | Passed | Submissions | Longest wait for a receipt; until all signed | Not passed |
|---|---|---|---|---|---|
| `2f0635f`, before the additions | 701 | 2 of 5 | Not counted | Not counted | Progress, in `quorum-wan`, `wan-13` and `signers-wan` |
| `e3635d7` | 701 | 20 of 21, those three included | 1,793,114 | 20.2 s; 20.9 s | `quorum`: a mistake of the audit |
| `9290f32` | 702 | 15 of 16 | 1,786,531 | 12.3 s; 14.0 s | Progress, in `backlog-wan` |
| `c746589`, after the last change of timing | 801 | 17 profiles | 1,097,850 | 14.6 s; 20.9 s | Progress, in the first attempts of `rollback-wan`, `governance` and `censors-wan` |

**No completed run violated a check of safety.** The failures of progress are attributed to a lack of CPU:

- The first three ran together at a load average of up to 155. Prevotes followed their proposal by up to 2.5 s, and one receipt took 45.2 s.
- `backlog-wan` shared six cores with another profile, and took 108 s to a receipt. Alone on them, with the earlier workload, `49f935c` took 21.3 s
  and `7903b98` 21.2 s. The profile was not repeated with preconditions in its workload.
- The last three began to fail when 120 other validators started on the machine. Three of their processes had run for 15 s each, and waited
  for a core for over 400 s. Two were ended before their checks, after 57 and 60 s for a recovery. All three then passed one at a time with the same seed.

In `quorum`, whose retention is 20 s, a retry got the documented permanent refusal of a batch that is too old, which the audit did not expect. It now
accepts that one refusal for an operation older than the retention, and still needs a receipt for the ID.

The 17 runs of `c746589` held 12,232 blocks, 232 recoveries and 798 starts. The other 18 profiles, among them every one with a backlog, a high rate
or more than 13 validators, did not run on it. On `e64a0ed`, after a refactoring and one fix of the replay, the five tests of
`go test` passed.

| Promise | Evidence |
|---|---|
| 1. One block per height | Every hash from every source, 36,694 streamed blocks included |
| 2. Only a certificate saves a transfer | Every receipt is in the chain; 154,788 lookups. Not a power loss |
| 3. Increasing heights | 153,600 heights |
| 4. No conflicting votes; catch-up first | 202,643 votes, 947 of them by standbys or duplicates |
| 5. Progress | The table above |
| 6. One outcome; conservation | 47,476 repeats, 4,747 conflicts, 105,666 lists of balances; 8,029 holds, 8,988 returns and 3,854 groups; 27,152 failed preconditions and 1,024 daily limits. 16,000 payments that two machines imported were paid once |
| 7. Inclusion; no exhaustion | 150 blocks of censors, and 556,260 flooded operations. The victim's 440 transfers waited at most 1.5 s, and 8.8 s with both censors and a full flood among 13 validators |

### Second reading of changed tests

| Test or checker | Result |
|---|---|
| The importer model's check of `conflict` | Looser, and rightly: it skips a payment only if another machine may have had it in flight and it was unpaid at the validation. The check of double payments is unchanged, and now meets concurrent machines |
| `TestPreparedPaymentCannotSettleAfterAChangedCopyHas` | Stricter: it asserts the refusal, and the earlier rejection without the precondition |
| The base in the store's power-loss test | Stricter by one height after a skip of one |
| The chained-precommit checker | Below the log's floor it now takes a release of the parent's precommit as proof. That was a false violation, and nothing is accepted without a release |
| The lock of a late vote; the minimal quorum | Stricter: only a superseded process is exempt, and no known peer is kept alive |
| `startJoiner` | As strict: it waits for the installation, and has the same assertions |
| `TestDamagedLedgerAfterPruningIsReplacedInAStall` | While the damage lasts, the checkers of retention and of failed reads are off for that machine. It asserts the exit and the block log itself |
| The order's case "other parent", removed | An order no longer has a parent hash. A new test covers a false order and the second selection |
| Vector generators with depth 6; consensus scripts with round 8 for 3, and evidence before the vote | As strict |
| Crossings of a large batch | Looser by design: two in place of one. One is asserted under high load and with one path |
| A silent relay under high load | No longer covered in `relay`: there is no backup then, and delivery depends on pulls |
| The bulk lane; pulls by a hub | As strict for the new rules, with tests of the opposite cases |
| `TestReplacedProposerCannotRaceLaterInItsRun`; the wait for a silent site | Removed or inverted with their mechanisms. No unit test bounds that race now |
| `test/e2e/flood` | The same assertions. The simulator's padded transfer weighs less in the quotas, so it floods no less |
| `test/simulation/latency` | Two tests were added, and no limit changed |
