# The audit of release 0.4.0

**Problem.** The [promise audit](promise-audit.md) sent none of the scheme's operations, and used two of the four client
interfaces. Its list of promises was that of release 0.3.0. A model that wrote none of the product made the list below
from the brief and the manual, extended the audit from the manual, and read product code only afterwards, to build
mutants and to review tests.

    go test -tags e2e ./test/audit                   # with the scheme's operations; no root
    sudo test/audit/run-matrix OUTPUT SEED SEED      # 37 profiles, also through the gateway and the TypeScript SDK
    sudo JOBS=1 test/audit/run-matrix OUTPUT SEED SEED large large-disks large-backlog

## What the audit now sends

| Part | Workload | Why this form |
|---|---|---|
| Suspension | Throughout the faults, the operator, a vote or the member suspends a firm, a participant or the issuer. Every kind of operation then goes from and to it, beside the usual load. Authors without the right try to lift it, and the change is replayed. | Random load alone seldom has an accept or a return during a suspension. A run fails unless each of the seven kinds was stopped. |
| Participants, messages, limited keys, the directory | A participant takes part in holds, returns and groups. Its second key moves between two accounts under load. | |
| TypeScript SDK | It takes a third of four members' SDK submissions, so it races with the Go SDK and HTTP for the same IDs. It also reads balances and streams entries. | Its receipts go through the audit's verifier, and its encryption must equal the audit's. |
| Gateway | A participant's hub pays a firm's hub, in JSON and pacs.008, with holds, deadlines, concurrent repeats, reused IDs and racing partial returns, also after the ID retention. Each has two instances, which are killed, stopped and paused, and lose their index. | Each payment has its own amount, so the check needs to know nothing of the identifiers that the gateway derives. |

The gateways and TypeScript ran only by flag, [until 0.5.0](tests-that-can-fail.md). They add five processes, which a CI machine with two cores lacks the time for.

## The promises

"Check" names the checks of `allChecks` by the short names in this table, or another assertion of the audit. **None** means that the audit does
not cover the promise; the package tests, the simulator or `test/e2e` may. Unless stated, a promise assumes that at most a third of the stake is faulty.

| Short name | Check | Short name | Check |
|---|---|---|---|
| agreement | one block per height | model | one outcome per ID |
| proofs | proofs are valid | balances | balances follow from the chain; money is conserved; certified state follows from the chain |
| receipts | receipts are final | invariants | payments keep their invariants |
| heights | heights never decrease | identifiers | an identifier pays at most once; one form of a payment settles |
| votes | no conflicting votes | states | payment states, and lists of holds, follow from the chain |
| stale disk | no answer, and no vote, from a stale disk; no vote from a lost log | suspension | no path moves a suspended member's money |
| barrier | reads of the present include every receipt; reads are proven and fresh | scheme reads | scheme reads follow from the chain |
| progress | progress after healing; no validator crashes | feeds | feeds, and entries, follow from the chain |
| epochs | epochs follow from the chain | gateway | gateway results follow from the chain; gateway payments end |

### The brief

| | Promise | Check |
|---|---|---|
| B1 | No two honest validators commit different blocks at one height, whatever the delays. | agreement |
| B2 | A transfer counts as saved only with precommits of over two thirds of the stake. | proofs, receipts |
| B3 | Clients see only committed heights, in increasing order. | heights |
| B4 | No validator signs two votes for one height, round and step, even across a crash. | votes |
| B5 | After 30 s of normal delay, blocks commit within a few rounds. | progress |
| B6 | Until then a submission may be pending, and is never answered wrongly. | receipts, model, gateway |
| B7 | A full block that is slower than the round's timeout causes no fork. | agreement, in `backlog-wan`, `crawl` and `high-rate-wan` |
| B8 | Thirty restarts in a minute lose no vote or lock, and do not stall the catch-up. | votes and progress, in the `large` profiles |
| B9 | Validators that lag do not flood the network. | None: only progress, and no count of messages |
| B10 | 120 validators in six sites carry 4,000 transfers a second. | None: `large-disks` offers that load, and measures no latency |

### Consensus and storage (guarantees, runbooks, snapshots, remote-signer, observers)

| | Promise | Check |
|---|---|---|
| C1 | A receipt survives a power loss on all validators. | Partly: receipts after a SIGKILL of all, which keeps unsynced writes |
| C2 | A restart never lowers a height, and a validator with an old or empty disk catches up before it answers or votes. | heights, stale disk |
| C3 | A restored or rolled-back validator signs nothing twice, and needs no operator. | votes, progress |
| C4 | With a third of the signing logs lost, the chain stalls and does not fork. | stale disk, for one lost log in a halt |
| C5 | A read of the present includes every earlier receipt, or fails. | barrier, on all four interfaces |
| C6 | After an outage of any length, commits resume and the backlog drains. | progress. None for each firm's share |
| C7 | Faulty firms cannot keep a transfer out. | an honest firm is included |
| C8 | A member's flood stays within its quotas, and the others get receipts. | quotas bound a member. None for their latency |
| C9 | A validator that sees a second instance of its key stops signing. | Partly: votes of the first instance |
| C10 | A validator whose state differs stops and names the height. | None; a mutant below showed it |
| C11 | Damaged blocks and ledger files give no wrong data, and are repaired from peers. | proofs, progress and the final reads |
| C12 | A snapshot is verified, and the gap behind it is filled. | balances and the final reads, in the profiles with small storage |
| C13 | No block is pruned within the ID retention. | The final reads, in `pruning` and `quorum` |
| C14 | With a remote signer, a validator contradicts no vote, a standby takes over, and a lost signer log heals. | votes and progress, in the `signers` profiles |
| C15 | An observer serves only a block of at most 5 s. | barrier, in `observers` |
| C16 | A change of validators applies `pipeline_depth` heights later everywhere, and clients follow it. | epochs |
| C17 | Validators upgrade from 0.3.0 one by one, can go back until protocol 5, and activate it under load. | Every check, in the `upgrade` profiles |
| C18 | A fork is detected, stops the chain, and can be resolved by the runbook. | None |
| C19 | After a full disk or a failed sync, a validator exits and has sent nothing that depended on the write. | None |
| C20 | `safe-to-stop`, `diagnose`, `data verify`, `accept-signing-loss` and `snapshot import` answer as described. | None |

### Ledger (ledger, payments, governance)

| | Promise | Check |
|---|---|---|
| L1 | An ID has one outcome. A retry repeats it, and other content is a conflict. | model, receipts |
| L2 | An ID, key or alias moves money at most once, from any number of machines. | identifiers, model |
| L3 | Money is conserved per currency, only the owner debits, and only an issuer changes the supply. | balances, model |
| L4 | A refusal consumes no ID, and a rejection has the first listed reason. | model |
| L5 | A cancelled ID never settles. | model |
| L6 | An operation keeps its result until it is too old. A generated ID is valid with one time only, and an unchecked history is refused. | model, with a retention of 20 s. A reused ID after the retention only through the gateway |
| L7 | Held money cannot be spent, and a hold ends once. | invariants, states |
| L8 | An account that requires holds takes no plain transfer. | model |
| L9 | Only the payee returns a payment, at most 8 times and at most its amount. | invariants, model |
| L10 | A group settles whole or not at all, with every payer's signature. | model, balances |
| L11 | A withdraw has its group's outcome. | a withdraw has its group's outcome |
| L12 | A key stays within its currencies, amounts, second signature and daily limit. | model. None for read-only and screening keys |
| L13 | Only payer and payee read details. | Partly: both SDKs' bytes equal the audit's encryption |
| L14 | A change needs its signatures, and applies once. | model, for the operator and a participant. None for a vote's stake |
| L15 | The limits on holds, legs and accounts; closing an account; a removed member's accounts and its administrator. | None |

### Scheme (scheme, payments)

| | Promise | Check |
|---|---|---|
| S1 | From its operation on, a suspension stops every transfer, hold, accept, return, group, issue and redemption in its scope, also across restarts. | suspension, model |
| S2 | It stops nothing else: other members, the other direction, cancels, rejects, messages and changes. | model |
| S3 | The payer can release a hold only while the payee's credits are suspended. | model, states |
| S4 | Each authority lifts only its own suspension, and a vote replaces the operator's and lifts any. | model, suspension |
| S5 | The operator needs its threshold, and can only suspend, resume and assign codes. | model, for the threshold and `set_agent_account` |
| S6 | The operator's suspensions lapse after 72 hours. | None |
| S7 | A participant pays like a firm, and changes its keys alone. | model, gateway |
| S8 | A participant builds its index on any day. | feeds and gateway, with all blocks kept. None for its sponsor's history of pruned blocks |
| S9 | Nobody claims another's code, and only the member chooses its account, among its own. | model, scheme reads. None for a payment through the directory |
| S10 | A key that is limited to accounts signs and approves for no other. | model |
| S11 | A message has an ID and a receipt, and moves nothing. | model, balances |
| S12 | Suspensions, agents, supply and issuance are read with proofs, and are current. | scheme reads, in Go. None for `scheme volumes` |

### API and SDKs (api, sdk, the TypeScript README)

| | Promise | Check |
|---|---|---|
| A1 | A receipt verifies from genesis, is for the submitted operation, and never changes. | proofs and receipts, by HTTP, Go, TypeScript and gateway |
| A2 | An unknown outcome or a refused copy is a `PendingError`, and a valid operation gets no permanent refusal. | progress, in both SDKs |
| A3 | A consumed ID is never called pending. | receipts |
| A4 | `min_height` is honoured, and an SDK never reads below its verified height. | heights |
| A5 | Balances, payment states and lists of holds are proven and complete. | balances, states. TypeScript: balances only |
| A6 | Streams have no gap or repeat, across failover. | heights, feeds |
| A7 | Clients leave a failed endpoint. | progress. None for the time, or for a lying endpoint |
| A8 | A saved receipt verifies offline, or after `receipt confirm` if its keys are retired. | `verifySavedReceipts` |
| A9 | Freshness and ancestry proofs verify. | proofs |
| A10 | Access needs a member's key, and limits apply per member. | None, beyond using mutual TLS in the profiles with a topology |
| A11 | No input ends a process or uses unbounded memory. | None |

### Gateway, files and reconciliation (gateway, payment-files, reconciliation, cli)

| | Promise | Check |
|---|---|---|
| G1 | `settled` has moved the money once, and `failed` never does. The response is 200 only then. | gateway |
| G2 | A request can be repeated on any instance, with a new `MsgId`, with or without its `UETR`, and after the ID retention. | gateway |
| G3 | A used identifier with another amount pays nothing. | gateway |
| G4 | After a 4xx or 503, the request has submitted nothing. | gateway |
| G5 | A payment settles before its deadline, or fails. | gateway, for `expires_at` |
| G6 | The answer to a hold returns the hold's result. | gateway |
| G7 | The feed misses and repeats no event, on any instance, and has the right balances. | feeds, for credits and debits |
| G8 | A search finds every payment that had a result before it. | gateway, for sent payments |
| G9 | An instance needs no leader, survives a kill, and rebuilds a lost index. | gateway, feeds |
| G10 | Returns stay within their original, also on two instances and after the ID retention. | gateway |
| G11 | The feed lists suspensions, and the gateway releases the holds to a suspended payee. | None; the model checks each release that it sends |
| G12 | A statement has every entry, and its balances add up. | feeds, for CSV |
| G13 | An import can be repeated on any machine, also during another. | `TestConcurrentImportsPayOnce` |
| G14 | An invalid, ambiguous or test file submits nothing; returns and answers fit exactly one payment. | None |
| G15 | `watch --output` writes each entry once across crashes, and a damaged index is reported. | None |
| G16 | Exit statuses, receipt files, tokens and rights. | None |

## The new checks can fail

Every clean run applies forgeries to its record, 9 of them for the new checks. Besides, each of these mutants of the product ran once, for
20 s (the late return's for 60 s) on 4 validators with seed 1.

| Mutant | Reported by |
|---|---|
| The short path of transfers ignores suspensions | suspension, 161 times. Validators also stopped on a differing state |
| An issue ignores suspensions | suspension, 40 |
| A redemption ignores suspensions | suspension, 22 |
| Any author of `resume` lifts every suspension | suspension, 508 |
| A limited key accepts a hold to any account | model, 6 |
| A redemption counts as an issue in the issuer's sums | scheme reads, 9 |
| The gateway calls an unknown result `failed` | gateway, 36 |
| A late return ignores the earlier late ones | gateway, 13 |
| The TypeScript stream omits each hundredth block | feeds, 1 |

## Review of changed tests

| Change | As strict as before? |
|---|---|
| `1d0358c1`: a retry may get the original's receipt if only one of the two has keys | **Yes**, for what the SDK's manual promises. All other content must be equal, the receipt must be in the chain, and the model still checks each key. |
| `7b192f7d`: a batch of cancels may pass an empty volume bucket | **Yes.** The reference has that rule. The batch still counts toward the block's operations. The bucket of cancels has no check, before or after. |
| `445affdf`: a saved receipt may be refused for retired keys | **No**: it excused that error for any receipt. The audit now computes the reference's rule itself, and excuses only a receipt that fails it. |
| `9fc12aff`: an ancestry window may have zeros | **No**: windows of zeros alone passed. Only a stated hash now counts toward a complete record. A zero from a validator that has the hash still passes. |
| `39bca10e`: retries do not wait for all calls | **Yes**: the same limit, and the same requirement for every ID. |
| `5d0d1ba0`: four `batches` tests replaced | **Three are**: bounds on decoding in the event loop, on a peer's wasted work and on its queued bytes succeed them, and the bound on forgeries is tighter. `TestRelayedBatchesAreCheckedOnlyWhileThePoolWouldTakeThem` has no successor: valid batches that the pool refuses now cost up to a quarter of a core per peer, off the event loop, and the flood test covers that budget only with expired batches. |
| `9fd021de`: the test of a batch's least age removed | Its feature was removed with it. |
| `13964aa7`: the commit gap with a needed crawling site, from 20 and 25 s to 25 and 30 s | **No.** The limit followed the first measurement, of 18 to 22 s. It accepts that the throttle lengthens a gap of at most 17 s. The brief promises nothing while a needed link crawls. |
| `54af0073`: concurrent block reads are counted once per block | **Tighter** for distinct blocks (16, not 20), and **no bound** on repeated reads of one. `db8fd5fc` bounds both again. |
| `5c209b87`: refusals are counted per connection | **No**: a client that opened a connection for each read would pass. `db8fd5fc` counts the total again. |
| `7ba1f934`, `db8fd5fc`: the tests of the clients, API and gateway on a virtual clock | **Yes.** I compared the removed assertions by script, and read the few without an equal line. One test now fails where it excused a starved machine. The sleep before a heap measurement and the bounded loop of lookups keep their assertions. `TestCallEndsWhileItsKeySignerHangs` repeats a call that never reached the signer. A missing schema is logged instead of skipped, which is less visible. |
| `d6decc81`: an ID retention of 10 s in five tests | **Yes**: each still waits until the ID is forgotten. |
| `a7380aa7`: the fixtures of protocol 5 | **Yes**: the earlier sets keep their checks, except that a `disk_budget` would not be noticed in them. |
| `73151b13`: two assertions of the importer | **Yes**: they follow the new behaviour, and each still asserts a refusal. |
| `1c28caf8`, `346b60b1`: the launcher stops starving a validator that is not ready, and the audit polls all that remain | **Yes**: the limits and the condition for each validator are the same. |

## Runs

All ran on one 32-core machine, beside other work that mostly kept its load average between 100 and 250. No run showed a fork, a changed receipt, a second
payment, a wrong balance or a suspended member's payment.

| Commit | Seed | Profiles | Passed | Failed, with the cause below |
|---|---|---|---|---|
| `0fcb5111` | 245840 | All 37, before the extension | 35 | `upgrade` (1), `upgrade-wan` (1) |
| `f9e0dbb5` | 613907 | The first 26 | 24 | `backlog` (2), `backlog-wan` (2) |
| `4ca871b2` | 771213 | 13 | 9 | `quorum` (3), `governance` (4), `membership` (5), `high-rate-wan` (5) |
| `b2d039a7` | 771213 | `high-rate-wan` | 0 | (6) |
| `0deb62f7` | 880431 | `large-disks` | 0 | (7) |
| `fc7b1d2a` | 880431 | `large-disks` | 0 | (7) |
| `75aa2733` | 352669 | 11 | 11 | |
| `df75e764` | 771213 | `high-rate-wan` and `backlog-wan`, at a load average near 20 | 2 | |
| `83fd87b3`, the frozen code | 254460 | All 37, six at a time | 36 | `backlog` (8) |
| `cbea5445`, after one more fix | 254460 | `backlog`, `membership`, `starved`, `four` | 4 | |

1. **The model.** It expected `conflict` as the `original_outcome` of a cancel from protocol 4, which the reference does not allow.
2. **The workload.** No hold was left to accept during the few suspensions, so the record was incomplete. One suspension now precedes the load.
3. **The model** never forgot an identifier, and a gateway cancelled one after the retention. It may now forget those of a gateway, and the check of identifiers still does not.
4. **The model** let the cancel of a withdraw's ID precede the group's settlement, against the reference's table.
5. **Progress, during a run of 120 validators at a higher priority.** `membership` had a receipt after 48 s. In `high-rate-wan`, two validators rejoined after 50 and 85 s, and the
   test then exceeded its 15 minutes before any check ended. The overlap in time is the only evidence for this cause.
6. **Progress, not resolved.** The busiest firm reached the SDK's 200,000 pending operations, and 5,427 calls were refused. Two runs side by side, of this program and of `0fcb5111`, both had
   backlogs of over 450,000 and receipts after more than 44 s, at a load average of 250; I ended them there. That shows no regression, and does not exclude one.
   On a quieter machine the seed passed, with a backlog of at most 149,170 after a recovery.
7. **Progress, on a saturated machine.** In the first run, five restarted validators were not ready after 90 s, and one was over 20 heights behind another. In the second, a receipt took 30.9 s, and two recoveries 62 and 63 s,
   against limits of 30 and 45 s. It then filled the disk with 45 GB, and ended before its checks. The first run's checks of safety passed. I did not run `large` or `large-backlog`.
8. **Progress, not resolved.** Blocks resumed at once after the stall, but a new transfer waited 32.2 s behind a backlog of 260,000, against a limit of 30 s. The load average was about 150. Every ID got its answer.
   At a load average near 60 the same seed waited 6.1 s, which points to the machine and does not cancel the failure.

Of the 12 runs during the extension's development, 3 failed. In one, two scenarios of the new workload shared an ID. Two failed on progress during the run of cause 5, whose stalls outlasted their retention of 20 s;
in one of them the TypeScript driver also missed that its stream's block was pruned.
The first version of the returns passed with every one refused, so a run now needs a settled one. That refusal showed an error in the manual, which let `OrgnlClrSysRef` stand alone.

`large-backlog` **failed on progress** at 7258a3a2 with the seed 771001. Its 120 validators shared the machine with builds for part of the run. The stall left a backlog of 257,000 transfers, and the
next receipt came after 120 s. The run was then stopped, because its data had nearly filled the disk, so its record was never checked. The cause is not traced.

### The cases of earlier bugs

Of 164 reproductions of bugs in release 0.3.0, at `0fcb5111`, 138 were absent, 3 showed, and 23 failed in their set-up.

| Cases | Result |
|---|---|
| `sixth-decimal-blocks-xml`, `pruned-cancel-blocks-file`, `group-settles-after-cancel` | They show, and expect what the design now forbids. |
| 16 of the 23, the four of forks and `denied-ids-pay-twice` among them | Absent at `a749d49d`, once ported to the present commands, options and outcomes. Their controls did not run. `watch-receipts-memory` has 900 legs instead of 1,000, and `receipt-file-overlap` orders its commands by a delay. |
| `long-hold-before-activation`, `rejected-hold-exits-zero-protocol-2`, `precondition-misses-open-hold`, `prepared-skips-duplicate-check`, `repeated-cancels-stall-chain`, `screening-key-blocks-revocation`, `revoked-key-unlimited` | Not ported: the product refuses a step of their set-up, or answers it otherwise. |
