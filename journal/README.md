# Journal

The journal has one entry for each design decision or bug: the problem, the options with their numbers, and what failed.
An entry describes the code and the figures of its time. The [manual](../docs/README.md) describes the present product, and
[performance](../docs/performance.md) has the current figures.

Each table below lists one directory. Decisions are in reading order, and bugs in alphabetical order.

## Decisions

### Consensus and latency

| Entry | Question |
|---|---|
| [baseline](decisions/consensus/baseline.md) | Where did the time go in the first working version? |
| [consensus-core](decisions/consensus/consensus-core.md) | How are the rules structured, and how many heights are in flight? |
| [pacing](decisions/consensus/pacing.md) | When should the next block be proposed? |
| [vote-relays](decisions/consensus/vote-relays.md) | Relayed or direct votes? |
| [dissemination](decisions/consensus/dissemination.md) | How do batches reach every validator? |
| [block-routing](decisions/consensus/block-routing.md) | Batches ahead of the proposal, or erasure-coded blocks? |
| [partition-backlog](decisions/consensus/partition-backlog.md) | How does the backlog of a long stall drain without flooding the network? |
| [recovery-after-an-outage](decisions/consensus/recovery-after-an-outage.md) | What does the chain wait for after an outage with lost disks, and a site after a crawl? |
| [credit](decisions/consensus/credit.md) | How do clients and validators share the capacity of the chain? |
| [late-signers](decisions/consensus/late-signers.md) | How does the backlog of a site that returns enter without delaying the others? |
| [catch-up](decisions/consensus/catch-up.md) | How does a validator that is behind get its blocks? |
| [crawling-site](decisions/consensus/crawling-site.md) | How do firms get receipts over links that cannot carry the blocks? |
| [slow-site-rule](decisions/consensus/slow-site-rule.md) | When is a site slow, and when does the quorum need it? |
| [needed-slow-site](decisions/consensus/needed-slow-site.md) | How does the chain commit while its quorum needs a site with slow links? |
| [forwarded-reads](decisions/consensus/forwarded-reads.md) | How does a slow site answer the reads that payments need? |
| [slow-link-queues](decisions/consensus/slow-link-queues.md) | Why does a slow site of 20 validators get its receipts late? |
| [paced-forwarding](decisions/consensus/paced-forwarding.md) | How does that site get its receipts through queues of four packets? |
| [throughput](decisions/consensus/throughput.md) | What limits the transfer rate, and what raised it? |
| [orders](decisions/consensus/orders.md) | How does a proposer stop waiting for its predecessor's execution, and what limits the rate then? |
| [full-blocks](decisions/consensus/full-blocks.md) | Which levers raise the rate of full blocks, and where is the rest of the gap to the roofline? |
| [batch-size](decisions/consensus/batch-size.md) | How large should a client's batch be? |
| [separate-machines](decisions/consensus/separate-machines.md) | Where does the time go with one validator per machine? |
| [protocol-5-on-120-machines](decisions/consensus/protocol-5-on-120-machines.md) | What limits the rate and the tail of protocol 5 on separate machines? |
| [where-the-time-goes](decisions/consensus/where-the-time-goes.md) | In which phase do 120 machines lose time above the floor, and why are the last ones last? |
| [scale](decisions/consensus/scale.md) | How do larger networks and unequal sites and stakes behave? |
| [peer-transport](decisions/consensus/peer-transport.md) | Which connections and TCP settings suit long links? |
| [silent-links](decisions/consensus/silent-links.md) | How soon does traffic flow after a link heals, and what does a process without root get? |
| [inbound-limits](decisions/consensus/inbound-limits.md) | How are the consensus thread and the descriptors shared among callers? |
| [peer-budgets](decisions/consensus/peer-budgets.md) | How much work may one faulty member cause? |
| [proposer-schedule](decisions/consensus/proposer-schedule.md) | How is a dead proposer skipped at once, without letting a few firms steer? |
| [dropping-relays](decisions/consensus/dropping-relays.md) | What helps against relays that alter or drop content? |
| [data-path](decisions/consensus/data-path.md) | How do batches and votes survive faulty relays without a global mode? |
| [backup-carriers](decisions/consensus/backup-carriers.md) | How does a site get its batches past a slow, frozen or dropping carrier, and what does that cost? |
| [further-strategies](decisions/consensus/further-strategies.md) | What did a second search for strategies of faulty members find? |
| [chained-precommits](decisions/consensus/chained-precommits.md) | May a height precommit before its parent is decided, and how fast should blocks follow? |
| [failed-rounds](decisions/consensus/failed-rounds.md) | What does a lost block cost the heights built on it? |
| [faulty-rounds](decisions/consensus/faulty-rounds.md) | Why did a faulty third, a slow link or a large block make rounds slow? |
| [remaining-tails](decisions/consensus/remaining-tails.md) | Why do three simulator seeds miss their latency limits, and which fixes were tried? |
| [round-fence](decisions/consensus/round-fence.md) | How does a rolled-back validator vote in a stall without signing twice? |
| [forks](decisions/consensus/forks.md) | What should a validator do beyond the fault limit? |
| [verified-certificates](decisions/consensus/verified-certificates.md) | How did a cache fork the chain, and what makes that impossible? |
| [permanent-stalls](decisions/consensus/permanent-stalls.md) | Which lost answers, missing blocks and retired keys stopped the chain? |
| [failure-detector](decisions/consensus/failure-detector.md) | How is a silent failure found, and survived, within half a second? |
| [slow-validators](decisions/consensus/slow-validators.md) | How does a slow machine keep voting while nothing waits for it? |
| [fixed-costs](decisions/consensus/fixed-costs.md) | What does a validator pay per frame and per height, and what lowered it? |
| [key-tables](decisions/consensus/key-tables.md) | How are small groups of signatures verified without doublings? |
| [thread-wake-ups](decisions/consensus/thread-wake-ups.md) | Why did waking threads take a third of the CPU, and when does a validator run on one? |
| [half-of-the-cpu](decisions/consensus/half-of-the-cpu.md) | Where does a validator's CPU go, beside release 0.3.0 and the floor, and what keeps it above half? |
| [mempool-without-scans](decisions/consensus/mempool-without-scans.md) | How does the work per input stay constant as the backlog grows? |
| [batches-off-the-event-loop](decisions/consensus/batches-off-the-event-loop.md) | Where are peers' batches decoded and verified? |
| [least-age-of-a-batch](decisions/consensus/least-age-of-a-batch.md) | Why do full blocks wait on 120 machines, and do older batches help? |
| [heuristics](decisions/consensus/heuristics.md) | Which heuristics measurably help, and which ideas were merged? |
| [latency-distributions](decisions/consensus/latency-distributions.md) | How is latency tested so that a change of timing is no regression? |
| [fewer-controllers](decisions/consensus/fewer-controllers.md) | What did the deletion of each controller cost? |
| [mechanism-ablation](decisions/consensus/mechanism-ablation.md) | What is each remaining mechanism worth, and why did the code not get shorter? |
| [own-signature-code](decisions/consensus/own-signature-code.md) | Do raw system calls and our own signature assembly gain over 10% on separate machines? |
| [replica-split](decisions/consensus/replica-split.md) | How was the validator split into components with its behaviour unchanged? |
| [unknown-peers](decisions/consensus/unknown-peers.md) | How does a validator that knows no running firm find one? |
| [catch-up-without-modes](decisions/consensus/catch-up-without-modes.md) | Which of the mechanisms of block and snapshot downloads earn their constants? |

### Storage and ledger

| Entry | Question |
|---|---|
| [sizing](decisions/storage/sizing.md) | What do large ledgers and a flooding member cost in memory, disk and time? |
| [log-format](decisions/storage/log-format.md) | How does recovery tell a torn tail from damage? |
| [restored-signing-log](decisions/storage/restored-signing-log.md) | How is a signing log from a backup recognized? |
| [state-proofs](decisions/storage/state-proofs.md) | How is a balance proven without slowing execution? |
| [quotas](decisions/storage/quotas.md) | How is a flood bounded when it looks like a payroll? |
| [disk-budget](decisions/storage/disk-budget.md) | How does each member get a volume that nobody can take, and what does an old ID cost? |
| [default-volumes](decisions/storage/default-volumes.md) | What does each kind of payment cost, and what do the default volumes allow? |
| [participants](decisions/storage/participants.md) | How does a member pay, and keep its history, without a validator? |
| [scheme-controls](decisions/storage/scheme-controls.md) | How are a suspension, a directory and a key's accounts bounded, and kept from older clients? |
| [permanent-cancels](decisions/storage/permanent-cancels.md) | How does an ID keep one outcome although IDs are forgotten? |
| [ledger-state](decisions/storage/ledger-state.md) | How are millions of accounts hashed and executed speculatively? |
| [block-execution](decisions/storage/block-execution.md) | Where does the time of a full block's execution go? |
| [compact-batches](decisions/storage/compact-batches.md) | How few bytes can a transfer take, with one digest in both batch versions? |
| [execution-roofline](decisions/storage/execution-roofline.md) | How far are decoding, hashing and execution from their floors? |
| [block-log-writes](decisions/storage/block-log-writes.md) | What does a large block cost to store, and how long do votes and receipts wait for it? |
| [id-index](decisions/storage/id-index.md) | How are billions of IDs remembered? |
| [aged-id-index](decisions/storage/aged-id-index.md) | What keeps a block fast among 12 billion IDs? |
| [soak](decisions/storage/soak.md) | Do latency, memory and disk stay flat at 20,000 transfers/s? |
| [self-repair](decisions/storage/self-repair.md) | Where do blocks go that replace damaged ones, and how are they verified? |
| [snapshots](decisions/storage/snapshots.md) | How does a validator get the state from untrusted peers? |
| [snapshots-near-the-tip](decisions/storage/snapshots-near-the-tip.md) | How does a snapshot keep the blocks that a stalled chain needs? |
| [complete-history](decisions/storage/complete-history.md) | One rule keeps a member's history complete |
| [history-of-a-standby](decisions/storage/history-of-a-standby.md) | How does a standby get the history that its peers have pruned? |

### Clients and operations

| Entry | Question |
|---|---|
| [api-access](decisions/clients/api-access.md) | How are members authenticated without an authority? |
| [stock-tls](decisions/clients/stock-tls.md) | How do TLS libraries without Ed25519 authenticate a validator, and themselves? |
| [api-cost](decisions/clients/api-cost.md) | What do the API and the SDK cost per transfer? |
| [client-failover](decisions/clients/client-failover.md) | When does a client try another validator? |
| [silent-endpoints](decisions/clients/silent-endpoints.md) | How does a client leave a frozen validator in 150 ms, and find others? |
| [stale-answers](decisions/clients/stale-answers.md) | How does a client know that an answer is current, and not from an ended epoch? |
| [verified-answers](decisions/clients/verified-answers.md) | How does a client verify decimals and opening balances? |
| [typescript-client](decisions/clients/typescript-client.md) | How does the TypeScript client connect, fail over and read entries? |
| [exit-status](decisions/clients/exit-status.md) | How is a crash or a repeat told from a final outcome? |
| [strict-input](decisions/clients/strict-input.md) | How are mistakes in files and flags caught, and which old files still open? |
| [documented-limits](decisions/clients/documented-limits.md) | Which passages weakened or contradicted a promise, and what became of each? |
| [caveats](decisions/clients/caveats.md) | Which warnings in the docs described a fault, and which remain? |
| [back-office](decisions/clients/back-office.md) | How does an import never pay twice, and where does history live? |
| [private-details](decisions/clients/private-details.md) | How do only payer and payee read a payment, at a microsecond each? |
| [client-answers](decisions/clients/client-answers.md) | How do clients avoid a wrong answer about a leg, a hold, a forgotten ID or a fork? |
| [padded-details](decisions/clients/padded-details.md) | How do details hide their length and commit to their key? |
| [api-memory](decisions/clients/api-memory.md) | How is the memory of all API calls bounded? |
| [holds-returns-groups](decisions/clients/holds-returns-groups.md) | How do holds, returns, groups and key roles leave plain transfers alone? |
| [payment-state](decisions/clients/payment-state.md) | How is the end of a hold, or the absence of a further return, proven in bounded memory? |
| [protocol-3-controls](decisions/clients/protocol-3-controls.md) | How do withdrawals, daily limits and cancels at a quota work without a new operation? |
| [history-index](decisions/clients/history-index.md) | Which storage makes damage an error, and what do proofs cost? |
| [index-growth](decisions/clients/index-growth.md) | What keeps a firm's index fast as it grows, and its readers from stopping the follower? |
| [payment-identity](decisions/clients/payment-identity.md) | When are two payments in two files the same one? |
| [payment-preconditions](decisions/clients/payment-preconditions.md) | How do two machines pay a payment once, when it has two IDs and both are in flight? |
| [iso20022-elements](decisions/clients/iso20022-elements.md) | Which elements does an import honour, and how do details reach a statement? |
| [governance](decisions/clients/governance.md) | How is a change authorized exactly once? |
| [operating-under-load](decisions/clients/operating-under-load.md) | What do membership changes, upgrades and monitoring cost? |
| [protocol-activation](decisions/clients/protocol-activation.md) | How does a chain know that enough stake runs a new version? |
| [late-returns](decisions/clients/late-returns.md) | How is a payment returned, at most once, after the ledger has forgotten it? |
| [suspensions-in-feeds](decisions/clients/suspensions-in-feeds.md) | How do feeds show a suspension that no entry marks, and who releases its holds? |
| [live-upgrade](decisions/clients/live-upgrade.md) | Do the files and clients of release 0.1.0 outlast the upgrade? |
| [upgrade-through-releases](decisions/clients/upgrade-through-releases.md) | Do releases 0.2.0 and 0.3.0 run side by side, and does all older data open? |
| [remote-signer](decisions/clients/remote-signer.md) | How does a key leave the validator, and how does a lock survive its restore? |
| [pkcs11](decisions/clients/pkcs11.md) | How does a static, portable build use an HSM? |
| [diagnosis-attribution](decisions/clients/diagnosis-attribution.md) | Which firm may a diagnosis name, and how does a stale observer find its validators? |
| [observers](decisions/clients/observers.md) | How does a node without stake follow the chain, and know that it is current? |
| [gateway](decisions/clients/gateway.md) | How does a hub without an SDK pay over HTTP? |
| [cost-of-a-request](decisions/clients/cost-of-a-request.md) | How do a request's time and memory stay independent of what other members have sent? |
| [endpoint-pool](decisions/clients/endpoint-pool.md) | How does a client rank its endpoints, and get past a failed one? |
| [failover-within-a-second](decisions/clients/failover-within-a-second.md) | How soon do the SDKs leave a failed validator, also behind a load balancer? |
| [retry-storm](decisions/clients/retry-storm.md) | How does a retry add no work? |
| [volume-admission](decisions/clients/volume-admission.md) | What is a member above its volume told, and when? |
| [status-lookups](decisions/clients/status-lookups.md) | What does a status lookup in an old block cost? |
| [spellings-of-a-reference](decisions/clients/spellings-of-a-reference.md) | Spellings of a reference |
| [state-of-a-reference](decisions/clients/state-of-a-reference.md) | The state of a reference |
| [refusals-that-stay](decisions/clients/refusals-that-stay.md) | Four delays and refusals in clients that stay |

### Protocol 5 and its tools

| Entry | Subject |
|---|---|
| [bounded-id-lookups](decisions/protocol-5/bounded-id-lookups.md) | A lookup reads a bounded number of records |
| [exit-status-states-the-payment](decisions/protocol-5/exit-status-states-the-payment.md) | The exit status states the payment's outcome |
| [named-file-content](decisions/protocol-5/named-file-content.md) | Unknown content of a payment file must be named |
| [lost-files-of-a-firm](decisions/protocol-5/lost-files-of-a-firm.md) | What follows the loss of a `watch` file or an encryption key? |
| [importer-on-keys](decisions/protocol-5/importer-on-keys.md) | A paid `TxId` is never paid again |
| [sender-without-the-secret](decisions/protocol-5/sender-without-the-secret.md) | How does the ledger keep a machine that cannot derive an alias from paying an imported `TxId` again? |
| [chosen-ids-and-keys](decisions/protocol-5/chosen-ids-and-keys.md) | How do `transfer --id`, `cancel` and `status` find the `TxId` of an imported payment? |
| [sdk-batch-versions](decisions/protocol-5/sdk-batch-versions.md) | Which batch version the Go client signs |
| [estates](decisions/protocol-5/estates.md) | A removed member's money |
| [failed-confirmation-accepts-forged-receipt](decisions/protocol-5/failed-confirmation-accepts-forged-receipt.md) | A failed read let the Go client accept a receipt that retired keys had forged |
| [idempotency-keys](decisions/protocol-5/idempotency-keys.md) | Payment identity in the ledger |
| [incarnations](decisions/protocol-5/incarnations.md) | A restart record and incarnation IDs |
| [index-of-uses](decisions/protocol-5/index-of-uses.md) | The firm's index lists uses, and is migrated in a copy |
| [literal-withdraw](decisions/protocol-5/literal-withdraw.md) | A withdraw names its group |
| [one-exact-match](decisions/protocol-5/one-exact-match.md) | A return or an answer needs exactly one exact match |
| [read-barrier](decisions/protocol-5/read-barrier.md) | The read barrier |
| [stop-rehearsal](decisions/protocol-5/stop-rehearsal.md) | `safe-to-stop` rehearses the stop |
| [ancestry-proofs](decisions/protocol-5/ancestry-proofs.md) | Ancestry proofs |
| [uncapped-changes](decisions/protocol-5/uncapped-changes.md) | A revocation is never capped, and a rejection is final |
| [upgrade-only-protocols](decisions/protocol-5/upgrade-only-protocols.md) | Protocols 1 to 3 are upgrade-only |
| [back-office-model](decisions/protocol-5/back-office-model.md) | The back office's model runs in virtual time |
| [destroyed-id-record](decisions/protocol-5/destroyed-id-record.md) | An ID record that is destroyed on every validator |
| [stress-tools](decisions/protocol-5/stress-tools.md) | Test tools that show overload and slow machines |
| [cost-of-protocol-5](decisions/protocol-5/cost-of-protocol-5.md) | What protocol 5 costs |
| [protocol-5-prototypes](decisions/protocol-5/protocol-5-prototypes.md) | How were the parts of protocol 5 integrated? |

### Testing and measuring

| Entry | Question |
|---|---|
| [simulator](decisions/testing/simulator.md) | What does the simulator model, and what did it find? |
| [feature-swarm](decisions/testing/feature-swarm.md) | How do random seeds reach faults that need several features at once? |
| [strategy-sweep](decisions/testing/strategy-sweep.md) | Which strategies of faulty members still exceed their limits? |
| [figures-before-0.3.0](decisions/testing/figures-before-0.3.0.md) | What do separate machines show of the new data path, an upgrade, power loss and a long run? |
| [latency-simulator](decisions/testing/latency-simulator.md) | How well does simulated latency match real processes, and at what cost? |
| [newcomer-0.4.0](decisions/testing/newcomer-0.4.0.md) | What stopped a reader who followed the guides literally? |
| [virtual-clock](decisions/testing/virtual-clock.md) | Why did tests fail on a slow machine, and how are they now independent of its speed? |
| [event-loop-timer](decisions/testing/event-loop-timer.md) | Why did a restarted quorum sleep, and how is the real event loop tested? |
| [formal-model](decisions/testing/formal-model.md) | What can be checked exhaustively? |
| [promise-audit](decisions/testing/promise-audit.md) | What did the black-box audit of the guarantees find? |
| [audit-of-0.4.0](decisions/testing/audit-of-0.4.0.md) | What does release 0.4.0 promise, and what did its audit find? |
| [tiers-and-layout](decisions/testing/tiers-and-layout.md) | How are tests and packages divided, and what did the seeds and fuzzers of 0.4.0 find? |
| [tests-that-can-fail](decisions/testing/tests-that-can-fail.md) | Which tests had been loosened, and which are strict again? |
| [protocol-5-from-outside](decisions/testing/protocol-5-from-outside.md) | Does protocol 5 answer wrongly on real processes, and what became of the reproductions of 0.3.0's bugs? |
| [release-faults](decisions/testing/release-faults.md) | Do the regression tests fail on the release that had the fault? |
| [review](decisions/testing/review.md) | What did two reads of the changes since release 0.1.0 find? |
| [second-reading](decisions/testing/second-reading.md) | Are the unread consensus changes safe, and are the changed tests as strict? |
| [maintainer-read](decisions/testing/maintainer-read.md) | What did a read of the validator, storage, server and simulator before 0.3.0 find? |
| [library-assumptions](decisions/testing/library-assumptions.md) | Do the kernel and the libraries promise what safety needs? |
| [separate-machine-faults](decisions/testing/separate-machine-faults.md) | Do receipts survive real power loss and replaced machines? |
| [benchmark-design](decisions/testing/benchmark-design.md) | How does the benchmark load, observe and audit a network? |
| [link-emulator](decisions/testing/link-emulator.md) | How are six sites emulated on one machine? |
| [corrections-of-the-manual](decisions/testing/corrections-of-the-manual.md) | Which errors of the manual are corrected, and do the new tests fail without their fixes? |
| [figures-before-0.2.0](decisions/testing/figures-before-0.2.0.md) | What did faults, high rates and an upgrade cost before the present data path? |
| [shared-machine](decisions/testing/shared-machine.md) | How do 120 validators share 32 cores? |
| [catch-up-on-one-machine](decisions/testing/catch-up-on-one-machine.md) | How do resumed validators catch up without taking the others' cores? |
| [cpu](decisions/testing/cpu.md) | Where does a validator's CPU go at a low rate, and what keeps an overload from growing? |
| [one-machine-scenarios](decisions/testing/one-machine-scenarios.md) | What did it take for every scenario to pass with 120 validators on one machine? |
| [launcher-settings](decisions/testing/launcher-settings.md) | What does the launcher set for validators that share cores, and what does it gain? |
| [finds-since-0.4.0](decisions/testing/finds-since-0.4.0.md) | What independent tests found after release 0.4.0, and which cases stay open |

### Protocol 6

| Entry | Decision |
|---|---|
| [ledger-rules](decisions/protocol-6/ledger-rules.md) | What protocol 6 changes in the ledger |
| [protocol-4-is-upgrade-only](decisions/protocol-6/protocol-4-is-upgrade-only.md) | Protocol 4 is upgrade-only, and every protocol has the read barrier |
| [folded-ids](decisions/protocol-6/folded-ids.md) | How does the ledger see one identifier for all spellings of an ID? |
| [shared-keys](decisions/protocol-6/shared-keys.md) | How does the ledger compare an ID with a `TxId` that other dates share? |
| [operation-counts](decisions/protocol-6/operation-counts.md) | How does an index know that a history omits nothing? |
| [costs](decisions/protocol-6/costs.md) | What the fixes since release 0.4.0 cost |

## Bugs

### Payments and payment files

| Entry | Symptom |
|---|---|
| [abandoned-temporary-files](bugs/payments/abandoned-temporary-files.md) | Killed commands left temporary files, and a new profile was not synced |
| [accept-loads-other-members-payments](bugs/payments/accept-loads-other-members-payments.md) | A third member's transfers blocked the accept of a hold |
| [accept-settles-before-processing-date](bugs/payments/accept-settles-before-processing-date.md) | A pacs.002 settled a hold a day before its `BizPrcgDt` |
| [accepted-long-hold-cannot-be-returned](bugs/payments/accepted-long-hold-cannot-be-returned.md) | A hold that had just been accepted could not be returned by file |
| [action-column-is-ignored](bugs/payments/action-column-is-ignored.md) | A row with `cancel` under `action` was paid |
| [action-column-misses-inflected-values](bugs/payments/action-column-misses-inflected-values.md) | Rows with `deleted` or `do not send` under `action` were paid |
| [added-txid-of-public-payment-unrecorded](bugs/payments/added-txid-of-public-payment-unrecorded.md) | A TxId that was added to a public payment was paid again |
| [administrator-hold-never-settles](bugs/payments/administrator-hold-never-settles.md) | An administrator's hold opened, and could never be accepted |
| [answer-ignores-instructed-agent](bugs/payments/answer-ignores-instructed-agent.md) | A pacs.002 that was addressed to one bank settled another bank's hold |
| [approval-not-given-is-paid](bugs/payments/approval-not-given-is-paid.md) | A row with `Not given` under `approval_decision` was paid |
| [atomic-repeat-refused-while-it-settles](bugs/payments/atomic-repeat-refused-while-it-settles.md) | A repeat of an atomic request got 422 while its first copy settled |
| [backdated-copy-binds-other-rows](bugs/payments/backdated-copy-binds-other-rows.md) | A row's conflict under protocol 1 also rejected its reissue |
| [backlog-of-hold-answers](bugs/payments/backlog-of-hold-answers.md) | A read for each unopened hold delayed a backlog |
| [blinded-digits-miss-their-uuid](bugs/payments/blinded-digits-miss-their-uuid.md) | A TxId of 32 digits did not stop its UUID |
| [bound-key-pays-after-retention](bugs/payments/bound-key-pays-after-retention.md) | A key that a conflict had bound paid after the ID retention |
| [byte-order-mark-garbles-names](bugs/payments/byte-order-mark-garbles-names.md) | XML was decoded twice, and ordinary files were refused |
| [cancel-of-released-hold-says-settled](bugs/payments/cancel-of-released-hold-says-settled.md) | A cancel of a released hold said `settled` |
| [cancel-over-quota-blocks-transfers](bugs/payments/cancel-over-quota-blocks-transfers.md) | A cancel over its quota stopped a client's transfers |
| [carried-document-loses-content](bugs/payments/carried-document-loses-content.md) | A recall arrived with parts of its content removed |
| [charset-parameter-garbles-names](bugs/payments/charset-parameter-garbles-names.md) | The gateway ignored `charset`, and paid with garbled names |
| [chunked-accept-ignores-body](bugs/payments/chunked-accept-ignores-body.md) | An accept ignored its body if that was chunked |
| [column-exemptions-pay-deferred-rows](bugs/payments/column-exemptions-pay-deferred-rows.md) | Column exemptions paid deferred rows |
| [concurrent-answer-imports-both-unmarked](bugs/payments/concurrent-answer-imports-both-unmarked.md) | Two imports of one pacs.002 both reported that they had ended the hold |
| [concurrent-return-never-settles](bugs/payments/concurrent-return-never-settles.md) | Of two concurrent equal returns, one never settled |
| [concurrent-spellings-pay-twice](bugs/payments/concurrent-spellings-pay-twice.md) | Two spellings of one ID both paid |
| [conflict-and-reissue](bugs/payments/conflict-and-reissue.md) | A conflict turned into the result of its reissue |
| [corrected-export-hides-public-payment](bugs/payments/corrected-export-hides-public-payment.md) | A corrected export hid a public payment |
| [corrected-public-row-cannot-be-reissued](bugs/payments/corrected-public-row-cannot-be-reissued.md) | A corrected public row kept its conflict under a new ID |
| [csv-row-repeats-public-payment](bugs/payments/csv-row-repeats-public-payment.md) | A CSV row repeated a public payment before protocol 3 |
| [dated-txid-pays-twice](bugs/payments/dated-txid-pays-twice.md) | After unique-per-date, a chosen ID and an imported TxId with its text both paid |
| [delivered-message-fails-after-upgrade](bugs/payments/delivered-message-fails-after-upgrade.md) | The repeat of a delivered message failed after the upgrade |
| [derived-alias-reports-a-failure](bugs/payments/derived-alias-reports-a-failure.md) | The receipt of a failed ID answered a lookup of its paid reference key |
| [earlier-hold-shown-as-settled](bugs/payments/earlier-hold-shown-as-settled.md) | A released hold from before protocol 5 was shown as settled |
| [earlier-public-return-answers-for-second](bugs/payments/earlier-public-return-answers-for-second.md) | An earlier release's public return answered for a second one |
| [elapsed-time-column-invalidates-file](bugs/payments/elapsed-time-column-invalidates-file.md) | A column with a measured duration made a file invalid |
| [expired-cancel-of-protocol-1](bugs/payments/expired-cancel-of-protocol-1.md) | An ID that was cancelled under protocol 1 paid after the upgrade |
| [expired-hold-keeps-funds](bugs/payments/expired-hold-keeps-funds.md) | A hold was `hold_expired` while its amount was still reserved |
| [export-dated-ahead-pays-public-twice](bugs/payments/export-dated-ahead-pays-public-twice.md) | A corrected public export with a future creation time was paid again |
| [feed-balance-violates-schema](bugs/payments/feed-balance-violates-schema.md) | A feed event had a negative balance, which its schema forbade |
| [feed-names-wrong-original-message](bugs/payments/feed-names-wrong-original-message.md) | The feed's pacs.002 named pacs.008.001.08 for every version |
| [feed-refuses-its-own-cursor](bugs/payments/feed-refuses-its-own-cursor.md) | The feed refused the cursor that it had returned |
| [feed-unreadable-after-key-change](bugs/payments/feed-unreadable-after-key-change.md) | An instance without the new encryption key served unreadable events |
| [final-results](bugs/payments/final-results.md) | Final results of an import |
| [find-omits-return-after-key-is-added](bugs/payments/find-omits-return-after-key-is-added.md) | `find` omits a return that was indexed before the key was added |
| [forgotten-ids](bugs/payments/forgotten-ids.md) | Forgotten IDs paid twice |
| [forms-before-an-activation](bugs/payments/forms-before-an-activation.md) | Two forms in flight before a protocol's activation |
| [future-export-keeps-conflict-pending](bugs/payments/future-export-keeps-conflict-pending.md) | A conflict stays pending after an export with a future creation time |
| [future-export-makes-settled-file-pending](bugs/payments/future-export-makes-settled-file-pending.md) | An export with a future creation time made the other exports pending |
| [gateway-ready-without-signing-key](bugs/payments/gateway-ready-without-signing-key.md) | A gateway whose token was down stayed ready |
| [gateway-runs-on-after-rejected-pin](bugs/payments/gateway-runs-on-after-rejected-pin.md) | Services kept running after a rejected PIN |
| [gateway-stuck-after-write-error](bugs/payments/gateway-stuck-after-write-error.md) | After one failed write of its index, the gateway neither recovered nor exited |
| [generated-leg-blocks-returns](bugs/payments/generated-leg-blocks-returns.md) | A third firm's leg without a memo made a return invalid |
| [generated-txid-pays-twice](bugs/payments/generated-txid-pays-twice.md) | A generated ID and an imported TxId with its text both paid |
| [generated-txid-settles-unpaid-date](bugs/payments/generated-txid-settles-unpaid-date.md) | A second date's payment was reported as settled if its TxId looked generated |
| [group-identity](bugs/payments/group-identity.md) | A group's ID in the scopes of its parties |
| [group-outlasts-the-id-retention](bugs/payments/group-outlasts-the-id-retention.md) | A group's lifetime could exceed the ID retention |
| [history-lost-without-index](bugs/payments/history-lost-without-index.md) | A firm without an index loses its history |
| [hold-message-lacks-settlement-date](bugs/payments/hold-message-lacks-settlement-date.md) | The pacs.008 of a hold could lack its settlement date |
| [hold-to-closed-account-blocks-hub](bugs/payments/hold-to-closed-account-blocks-hub.md) | A hold to a closed account stopped both example hubs |
| [hold-to-removed-member-not-released](bugs/payments/hold-to-removed-member-not-released.md) | A payer could not release its hold to a removed member with an administrator |
| [holds-output-replaces-index](bugs/payments/holds-output-replaces-index.md) | `holds --output` replaced the index |
| [import-order-and-groups](bugs/payments/import-order-and-groups.md) | Order, accounts and groups in an import |
| [importer-second-test](bugs/payments/importer-second-test.md) | A second test of the importer |
| [incomplete-candidates](bugs/payments/incomplete-candidates.md) | A reference selected a payment among incomplete candidates |
| [incomplete-history-return-pays-other-firm](bugs/payments/incomplete-history-return-pays-other-firm.md) | With `--accept-incomplete-history`, a return paid another payer |
| [index-during-an-outage](bugs/payments/index-during-an-outage.md) | The index with slow, stopped or stalled validators |
| [index-from-a-snapshot](bugs/payments/index-from-a-snapshot.md) | An index that starts at a snapshot |
| [index-wait-pays-forgotten-id](bugs/payments/index-wait-pays-forgotten-id.md) | A wait for the index let a forgotten ID pay twice |
| [instant-payment-without-zone-expires](bugs/payments/instant-payment-without-zone-expires.md) | A timely instant payment was rejected as 14 hours late |
| [instant-payments-fail-after-key-rotation](bugs/payments/instant-payments-fail-after-key-rotation.md) | Instant payments failed for 30 s after a change of the blinding key |
| [instruction-note-refused-as-action](bugs/payments/instruction-note-refused-as-action.md) | `No payment advice` under `instruction` made a file invalid |
| [interim-status-refused-as-invalid](bugs/payments/interim-status-refused-as-invalid.md) | A pacs.002 with only an interim status was refused as invalid |
| [journal-hides-added-txid](bugs/payments/journal-hides-added-txid.md) | The journal hid a `TxId` that another machine had added |
| [journal-with-other-txid-pays-public-twice](bugs/payments/journal-with-other-txid-pays-public-twice.md) | A repeat with another TxId switched off the duplicate check |
| [journaled-corrected-row-pays-twice](bugs/payments/journaled-corrected-row-pays-twice.md) | A journaled corrected row let a public payment be paid twice |
| [journaled-repeat-hides-txid](bugs/payments/journaled-repeat-hides-txid.md) | A repeat in the journal hid the `TxId` of a public payment |
| [json-request-exceeds-memory-budget](bugs/payments/json-request-exceeds-memory-budget.md) | Fourteen requests of 4 MiB took 3 GiB |
| [key-rotation-revives-cancelled-uetr](bugs/payments/key-rotation-revives-cancelled-uetr.md) | Replacing the encryption key let a cancelled UETR pay |
| [lagging-instance-pays-previous-agent](bugs/payments/lagging-instance-pays-previous-agent.md) | A lagging instance paid a BIC's previous owner |
| [late-answer-repeat-accepts-other-hold](bugs/payments/late-answer-repeat-accepts-other-hold.md) | A repeated answer to an ended hold accepted another firm's hold |
| [late-atomic-request-lacks-ab03](bugs/payments/late-atomic-request-lacks-ab03.md) | Late payments of an atomic request got `NARR` or 422, not `AB03` |
| [late-instant-payment-settles](bugs/payments/late-instant-payment-settles.md) | An instant payment settled 50 s after its deadline |
| [late-payment-above-daily-limit-stays-unknown](bugs/payments/late-payment-above-daily-limit-stays-unknown.md) | A late payment above the key's daily limit got no final result that day |
| [late-repeat-of-a-withdraw-is-refused](bugs/payments/late-repeat-of-a-withdraw-is-refused.md) | A repeated withdrawal of an atomic file was never final after the retention |
| [later-export-invalidates-old-file](bugs/payments/later-export-invalidates-old-file.md) | A later export made an old file invalid |
| [leg-reported-cancelled-then-pays](bugs/payments/leg-reported-cancelled-then-pays.md) | A leg that is reported as cancelled still pays |
| [limited-gateway-floods-chain-with-rejects](bugs/payments/limited-gateway-floods-chain-with-rejects.md) | A gateway with a limited key flooded the chain with rejects |
| [long-hold-before-activation](bugs/payments/long-hold-before-activation.md) | A long hold was sent just before protocol 3 |
| [long-hold-cannot-be-answered](bugs/payments/long-hold-cannot-be-answered.md) | `accept`, `reject` and `return` failed for a hold older than 7 days |
| [lost-encryption-key-pays-twice](bugs/payments/lost-encryption-key-pays-twice.md) | Without a retired encryption key, transfer repeated an imported TxId |
| [memo-blocks-other-payment](bugs/payments/memo-blocks-other-payment.md) | A customer's remittance text blocks another customer's payment |
| [message-takes-payment-reference](bugs/payments/message-takes-payment-reference.md) | `status` says `settled` for a rejected payment after a recall |
| [misread-csv-files](bugs/payments/misread-csv-files.md) | CSV files that were paid otherwise than their author meant |
| [naming-reference-faults](bugs/payments/naming-reference-faults.md) | The keys of a naming reference missed some payments, and refused others |
| [naming-reference-pays-as-an-id](bugs/payments/naming-reference-pays-as-an-id.md) | The text that names a payment could be cancelled, or paid again as an ID |
| [neutral-action-ignores-parentheses](bugs/payments/neutral-action-ignores-parentheses.md) | A row with `No transfer fee (do not pay)` under `instruction` was paid |
| [old-cancel-races-a-new-form](bugs/payments/old-cancel-races-a-new-form.md) | An old file said `cancelled`, and another machine paid its new form |
| [old-client-fails-paid-spelling](bugs/payments/old-client-fails-paid-spelling.md) | Release 0.4.0 reported another spelling of a paid ID as failed |
| [old-conflict-with-a-hold-is-pending](bugs/payments/old-conflict-with-a-hold-is-pending.md) | An old conflict with a hold became pending |
| [old-leg-without-an-outcome](bugs/payments/old-leg-without-an-outcome.md) | An old leg was called pruned although every block was kept |
| [old-payments-in-imports](bugs/payments/old-payments-in-imports.md) | Old payments, old receipts and rounded amounts in imports |
| [old-public-hold-cannot-be-answered](bugs/payments/old-public-hold-cannot-be-answered.md) | An old hold with a public memo could not be accepted, rejected or released |
| [old-records-cannot-decide](bugs/payments/old-records-cannot-decide.md) | Incomplete records of earlier releases give a wrong result, or pay again |
| [old-unchanged-file-loses-result](bugs/payments/old-unchanged-file-loses-result.md) | An unchanged file lost its result after the retention period |
| [open-holds-exhaust-statement-memory](bugs/payments/open-holds-exhaust-statement-memory.md) | Another member's open holds made a statement take 6.6 GB |
| [operator-redirects-member-id](bugs/payments/operator-redirects-member-id.md) | The scheme operator redirected a member's payments without a vote |
| [other-customer-makes-public-rejection-pending](bugs/payments/other-customer-makes-public-rejection-pending.md) | Another customer's payment made a public rejection pending |
| [others-values-in-xml](bugs/payments/others-values-in-xml.md) | Another firm's values in `holds.xml` and camt.053 |
| [padded-id-pays-twice](bugs/payments/padded-id-pays-twice.md) | An ID with trailing spaces was paid through JSON and again through CSV |
| [paid-uuid-reported-failed](bugs/payments/paid-uuid-reported-failed.md) | A paid payment was reported as failed under another case of its UUID |
| [payee-cancels-group-settled-before-activation](bugs/payments/payee-cancels-group-settled-before-activation.md) | A payee's cancel denies a group that settled before protocol 4 |
| [payee-over-volume-loses-every-hold](bugs/payments/payee-over-volume-loses-every-hold.md) | A payee above its volume lost every instant payment |
| [payer-revokes-open-hold](bugs/payments/payer-revokes-open-hold.md) | A payer took back an open hold by suspending itself |
| [payment-overtakes-funding-accept](bugs/payments/payment-overtakes-funding-accept.md) | A payment did not wait for the accepts that funded it |
| [payment-replaces-index](bugs/payments/payment-replaces-index.md) | One payment replaced the payee's index |
| [pilot-service-level-pays](bugs/payments/pilot-service-level-pays.md) | A payment with the service level `PILOT` moved real money |
| [plain-transfer-blocks-returns](bugs/payments/plain-transfer-blocks-returns.md) | A transfer without a memo made returns invalid |
| [pooled-group-settles-after-cancel](bugs/payments/pooled-group-settles-after-cancel.md) | A group in the mempool settled after its payer's cancel |
| [precondition-misses-open-hold](bugs/payments/precondition-misses-open-hold.md) | A precondition passed for a forgotten ID |
| [prepared-group-fails-paid-payments](bugs/payments/prepared-group-fails-paid-payments.md) | A group of settled payments was reported as finally failed |
| [printed-flags-report-conflict](bugs/payments/printed-flags-report-conflict.md) | The flags that a repeated `--id` printed gave `conflict` for a settled payment |
| [private-txid](bugs/payments/private-txid.md) | A private TxId can be guessed |
| [prompt-answer-refused-after-txid-restart](bugs/payments/prompt-answer-refused-after-txid-restart.md) | The first answer to a hold is refused if an ended hold had its references |
| [pruned-generated-id-blocks-rows](bugs/payments/pruned-generated-id-blocks-rows.md) | A pruned plain transfer blocked rows with its terms |
| [pruned-rejected-atomic-import-exits-1](bugs/payments/pruned-rejected-atomic-import-exits-1.md) | A rejected atomic file gave no results after pruning |
| [pruned-rejections](bugs/payments/pruned-rejections.md) | Rejections in pruned blocks that an earlier release indexed |
| [public-memo-blocks-withdraw](bugs/payments/public-memo-blocks-withdraw.md) | A party could not withdraw from a group with another payer's public memo |
| [public-partial-return-repeat-is-duplicate](bugs/payments/public-partial-return-repeat-is-duplicate.md) | A public partial return was a possible duplicate of itself |
| [public-payment-under-journaled-id-loses-uetr](bugs/payments/public-payment-under-journaled-id-loses-uetr.md) | A public payment was sent without its UETR |
| [public-payment-without-memo-paid-twice](bugs/payments/public-payment-without-memo-paid-twice.md) | A public payment without a memo was paid again without its UETR |
| [public-payments](bugs/payments/public-payments.md) | Payments with a public memo on two machines |
| [public-rejection-becomes-pending](bugs/payments/public-rejection-becomes-pending.md) | A reissue turned a public rejection into a possible duplicate |
| [public-repeat-of-private-payment-pays-twice](bugs/payments/public-repeat-of-private-payment-pays-twice.md) | A public import left the added TxId of a private payment unrecorded |
| [public-return-drops-parties](bugs/payments/public-return-drops-parties.md) | A public memo dropped the parties of a return |
| [public-uetr-conflict-is-paid](bugs/payments/public-uetr-conflict-is-paid.md) | A public payment with a conflict was paid without its UETR |
| [quick-retry-of-rejected-hold-says-settled](bugs/payments/quick-retry-of-rejected-hold-says-settled.md) | A quick retry of a rejected hold said `settled` |
| [read-only-first-release-index](bugs/payments/read-only-first-release-index.md) | A write-protected index of release 0.1.0 did not open |
| [recall-status-accepts-hold](bugs/payments/recall-status-accepts-hold.md) | A pacs.002 about a recall settled the recalled hold |
| [redated-repeat-hides-public-payment](bugs/payments/redated-repeat-hides-public-payment.md) | A redated repeat hid a forgotten public payment |
| [receipt-of-a-linked-identifier](bugs/payments/receipt-of-a-linked-identifier.md) | A receipt said `cancelled` for an identifier of a paid payment |
| [reference-key-lost-with-its-secret](bugs/payments/reference-key-lost-with-its-secret.md) | A reference was paid again after its blinding key was lost |
| [references-must-agree](bugs/payments/references-must-agree.md) | Returns and answers reached a payment that they did not name |
| [refused-group-fails-unrelated-transfers](bugs/payments/refused-group-fails-unrelated-transfers.md) | One unacceptable group failed the other operations of its batch |
| [reimport-marks-paid-uetr-cancelled](bugs/payments/reimport-marks-paid-uetr-cancelled.md) | A second export makes `status` and `cancel` call a paid payment cancelled |
| [rejected-conflict-pays-after-declaration](bugs/payments/rejected-conflict-pays-after-declaration.md) | A pacs.008 with a final `RJCT` is paid after a declaration |
| [rejected-return-becomes-pending](bugs/payments/rejected-return-becomes-pending.md) | A rejected return became a possible duplicate of its retry |
| [renewed-hold-lacks-its-answer](bugs/payments/renewed-hold-lacks-its-answer.md) | The lookup of an answered hold failed with "the receipt of that answer is missing" |
| [repeat-after-a-moved-code](bugs/payments/repeat-after-a-moved-code.md) | A repeat lost its result when the payee moved its code or closed its account |
| [repeated-answer-accepts-later-hold](bugs/payments/repeated-answer-accepts-later-hold.md) | A repeated answer accepted a later hold |
| [repeated-hold-found-as-possible-duplicate](bugs/payments/repeated-hold-found-as-possible-duplicate.md) | A settled hold stays `possible_duplicate` in searches |
| [repeated-return-keeps-its-original](bugs/payments/repeated-return-keeps-its-original.md) | A later payment still displaced the original of a repeated return |
| [repeated-return-pays-other-firm](bugs/payments/repeated-return-pays-other-firm.md) | A repeated return or answer selected another firm's later payment |
| [reported-txid-not-found](bugs/payments/reported-txid-not-found.md) | The payer could not find a payment by the TxId that its gateway reported |
| [resent-accept-settles-other-hold-after-fork](bugs/payments/resent-accept-settles-other-hold-after-fork.md) | After a fork, a resent accept settled another payer's hold |
| [resent-return-not-found](bugs/payments/resent-return-not-found.md) | A resent return was not found by its `RtrId` |
| [resent-return-shows-derived-id](bugs/payments/resent-return-shows-derived-id.md) | The feed, `find` and statements showed a derived ID for a return |
| [resent-return-stays-pending](bugs/payments/resent-return-stays-pending.md) | A return that settled by its second attempt stayed PDNG |
| [results-that-repeats-change](bugs/payments/results-that-repeats-change.md) | Some results change with a repeat, or never end |
| [retention-shortened-after-check](bugs/payments/retention-shortened-after-check.md) | A vote between a client's check and the execution paid an ID again |
| [retries-after-a-stall-stay-unanswered](bugs/payments/retries-after-a-stall-stay-unanswered.md) | Retries after a long stall stay unanswered for over 45 s |
| [retry-answers](bugs/payments/retry-answers.md) | Retries and late answers with a misleading result |
| [retry-lets-expired-id-pay-again](bugs/payments/retry-lets-expired-id-pay-again.md) | After an unchanged retry, transfer no longer refused an expired ID |
| [return-file-pending-under-protocol-1](bugs/payments/return-file-pending-under-protocol-1.md) | A return file stayed pending under protocol 1 |
| [return-ignores-date-of-undated-payment](bugs/payments/return-ignores-date-of-undated-payment.md) | A return that stated a date of 2020 paid back today's payment |
| [return-refuses-own-settlement-account](bugs/payments/return-refuses-own-settlement-account.md) | A return's `SttlmAcct` was compared with empty accounts |
| [return-with-near-deadline-refused](bugs/payments/return-with-near-deadline-refused.md) | The gateway refused a return whose deadline was near |
| [reused-id-blocks-return](bugs/payments/reused-id-blocks-return.md) | One return prevented that of every later payment with its ID and amount |
| [scheduled-leg-pays-twice](bugs/payments/scheduled-leg-pays-twice.md) | A leg that was dated ahead paid its ID a second time |
| [sdk-pays-cancelled-uetr](bugs/payments/sdk-pays-cancelled-uetr.md) | An SDK paid a UETR that the import had cancelled |
| [settled-payment-reimported-as-failed](bugs/payments/settled-payment-reimported-as-failed.md) | A settled payment is reported as finally failed |
| [settled-return-stays-pending](bugs/payments/settled-return-stays-pending.md) | A pacs.028 reports a settled return as a possible duplicate |
| [shared-key-replaces-own-record](bugs/payments/shared-key-replaces-own-record.md) | A shared key replaced the record of its own operation |
| [shown-form-changes-its-failure](bugs/payments/shown-form-changes-its-failure.md) | The shown form of a long ID was given a failure, and then paid |
| [slow-clock-retry-of-rejected-hold-says-settled](bugs/payments/slow-clock-retry-of-rejected-hold-says-settled.md) | With a slow clock, the retry of a rejected hold said `settled` |
| [snapshot-return-by-uetr-pays-other-firm](bugs/payments/snapshot-return-by-uetr-pays-other-firm.md) | A return by UETR paid another firm |
| [spelling-of-a-failed-hold-stays-unknown](bugs/payments/spelling-of-a-failed-hold-stays-unknown.md) | Another spelling of a failed hold stayed a possible duplicate |
| [statement-aborts-without-error](bugs/payments/statement-aborts-without-error.md) | The gateway closed the connection for a camt.053 with six decimals |
| [status-exits-zero-for-unpaid-id](bugs/payments/status-exits-zero-for-unpaid-id.md) | `status ID` exits with 0 for an ID that has not paid |
| [status-request-answers-with-return](bugs/payments/status-request-answers-with-return.md) | A pacs.028 about an unsent payment got ACSC from a return |
| [status-request-ignores-rejected-return](bugs/payments/status-request-ignores-rejected-return.md) | A pacs.028 about a rejected return got ACSC from its sibling |
| [status-request-misses-late-instant-payment](bugs/payments/status-request-misses-late-instant-payment.md) | A correct pacs.028 about a late instant payment stayed PDNG |
| [status-waits-30-seconds-in-stall](bugs/payments/status-waits-30-seconds-in-stall.md) | In a stall, `status` of a cancelled ID waited for its whole timeout |
| [stricter-readers-refuse-valid-input](bugs/payments/stricter-readers-refuse-valid-input.md) | Stricter readers refused three valid inputs |
| [suspended-payer-blocks-hub](bugs/payments/suspended-payer-blocks-hub.md) | One hold of a suspended payer stopped the example hubs |
| [suspension-between-polls-waits](bugs/payments/suspension-between-polls-waits.md) | A suspension that began between two polls reached a hub after a whole `wait` |
| [time-column-units-and-zones](bugs/payments/time-column-units-and-zones.md) | Rows with a later time in another unit or a named zone were paid at once |
| [tls-failover-takes-down-both-gateways](bugs/payments/tls-failover-takes-down-both-gateways.md) | With TLS, stopping one gateway took down the other |
| [token-outage-marks-recall-invalid](bugs/payments/token-outage-marks-recall-invalid.md) | A valid message gets 422, and one that can never execute gets 202 |
| [transfer-conflict-hides-imported-payment](bugs/payments/transfer-conflict-hides-imported-payment.md) | `transfer` reports a final conflict for a payment that an import has paid |
| [unknown-return-blocks-instance](bugs/payments/unknown-return-blocks-instance.md) | One return of an unknown payment took 730 MiB, and blocked the gateway |
| [unpaid-payment-reported-settled](bugs/payments/unpaid-payment-reported-settled.md) | A pacs.028 reports an unpaid payment as settled |
| [unreadable-details](bugs/payments/unreadable-details.md) | Queries that decrypt details again |
| [upgraded-index-lacks-second-ids](bugs/payments/upgraded-index-lacks-second-ids.md) | An index of an earlier release let a public payment be paid again |
| [uppercase-uuid-v7-pays-twice](bugs/payments/uppercase-uuid-v7-pays-twice.md) | The gateway and the Go SDK both paid an order whose ID was an upper-case UUID |
| [uuid-taken-for-a-date](bugs/payments/uuid-taken-for-a-date.md) | A random UUID made a CSV file invalid |
| [valid-payment-refused-after-midnight](bugs/payments/valid-payment-refused-after-midnight.md) | After midnight, valid payments got 422 for up to 2 s |
| [version-1-batch-pays-twice](bugs/payments/version-1-batch-pays-twice.md) | A batch of version 1 paid a chosen ID twice |
| [when-column-ignores-time-of-day](bugs/payments/when-column-ignores-time-of-day.md) | A time column ignored the time of day |
| [withdraw-cancels-paid-ref-id](bugs/payments/withdraw-cancels-paid-ref-id.md) | A late withdrawal made a paid ID in the form of a link key read `cancelled` |
| [withdraw-marks-paid-id-cancelled](bugs/payments/withdraw-marks-paid-id-cancelled.md) | A late `prepared withdraw` cancels a paid ID |
| [withdraw-of-released-hold-says-settled](bugs/payments/withdraw-of-released-hold-says-settled.md) | `prepared withdraw --json` said settled for a released hold |
| [xml-feed-omits-message-sender](bugs/payments/xml-feed-omits-message-sender.md) | The XML feed did not say who had sent a message |
| [zoneless-late-answer-accepts-other-hold](bugs/payments/zoneless-late-answer-accepts-other-hold.md) | A repeated answer without a time zone accepted another firm's hold |

### Clients and the API

| Entry | Symptom |
|---|---|
| [abandoned-stream-occupies-link](bugs/clients/abandoned-stream-occupies-link.md) | An abandoned Go stream occupied a slow link |
| [account-list-misstates-height](bugs/clients/account-list-misstates-height.md) | A page of accounts had several heights |
| [api-waits](bugs/clients/api-waits.md) | Submissions that waited too long |
| [cancel-waits-for-every-endpoint](bugs/clients/cancel-waits-for-every-endpoint.md) | A cancel waited for every endpoint |
| [chosen-id-sends-nothing-in-a-stall](bugs/clients/chosen-id-sends-nothing-in-a-stall.md) | A command with `--id` sent nothing in a short stall |
| [client-deadlines](bugs/clients/client-deadlines.md) | Calls that ended after or before their timeout |
| [client-endpoints](bugs/clients/client-endpoints.md) | Endpoints that a client kept, or lost, for too long |
| [command-outcomes](bugs/clients/command-outcomes.md) | Commands that took an unknown state for a known one |
| [cursor-of-expiry-refused-after-fork](bugs/clients/cursor-of-expiry-refused-after-fork.md) | The feed refused the cursor of an expiry from before a fork |
| [ended-epoch-misstates-older-operation](bugs/clients/ended-epoch-misstates-older-operation.md) | Keys of an ended epoch misstated an older operation |
| [expired-certificate-keeps-stream](bugs/clients/expired-certificate-keeps-stream.md) | A stream outlived its client certificate |
| [few-receipts-above-the-volume](bugs/clients/few-receipts-above-the-volume.md) | Few executed transfers of a member above its volume got a receipt |
| [gateway-hides-exhausted-volume](bugs/clients/gateway-hides-exhausted-volume.md) | Above its volume, a gateway said only "context deadline exceeded" |
| [go-cancels-time-out-with-distant-endpoint](bugs/clients/go-cancels-time-out-with-distant-endpoint.md) | Go cancels timed out if every endpoint was distant |
| [go-client-stays-on-slow-endpoint](bugs/clients/go-client-stays-on-slow-endpoint.md) | The Go client kept submitting over one slow link |
| [go-context-deadline-keeps-slow-endpoint](bugs/clients/go-context-deadline-keeps-slow-endpoint.md) | Go calls with a short context deadline time out on one slow endpoint |
| [go-details-read-after-return](bugs/clients/go-details-read-after-return.md) | `SubmitAsync` sent one payee another's details |
| [go-errclosed-after-send](bugs/clients/go-errclosed-after-send.md) | A sent operation was reported as not sent |
| [hedged-reads-time-out-on-slow-link](bugs/clients/hedged-reads-time-out-on-slow-link.md) | Hedged reads time out on a slow link |
| [hub-stops-at-a-failed-decision](bugs/clients/hub-stops-at-a-failed-decision.md) | One failed decision stopped an example hub |
| [key-queue-settles-after-deadline](bugs/clients/key-queue-settles-after-deadline.md) | An imported payment settled after its deadline |
| [key-roles-overflow-member-list](bugs/clients/key-roles-overflow-member-list.md) | Participants' key roles pushed the list of members past 24 MiB, and nobody could pay |
| [new-holds-time-out-with-distant-endpoint](bugs/clients/new-holds-time-out-with-distant-endpoint.md) | New holds timed out if every endpoint was distant |
| [new-holds-time-out-with-distant-witness](bugs/clients/new-holds-time-out-with-distant-witness.md) | New holds timed out if the second validator was distant |
| [payment-refused-before-announced-protocol](bugs/clients/payment-refused-before-announced-protocol.md) | A payment was refused although `governance show` printed the new protocol |
| [private-payments-stop-in-crawling-site](bugs/clients/private-payments-stop-in-crawling-site.md) | Payments with a memo stopped after two minutes in a slow site |
| [read-witnesses](bugs/clients/read-witnesses.md) | Reads that one validator decided |
| [one-validator-counted-twice](bugs/clients/one-validator-counted-twice.md) | One validator confirmed its own denial |
| [readiness-at-each-read](bugs/clients/readiness-at-each-read.md) | Paused and cut-off nodes stayed ready |
| [receipt-file-overlap](bugs/clients/receipt-file-overlap.md) | Overlapping commands deleted or corrupted a receipt file |
| [receipt-file-refuses-own-receipt](bugs/clients/receipt-file-refuses-own-receipt.md) | A repeated command refused the receipt that it had saved |
| [refused-operations-stall-go-client](bugs/clients/refused-operations-stall-go-client.md) | Many refused operations delay a Go client's valid ones |
| [released-hold-receipt-says-settled](bugs/clients/released-hold-receipt-says-settled.md) | The receipt of a released hold says `settled` |
| [repeated-hold-exceeds-timeout](bugs/clients/repeated-hold-exceeds-timeout.md) | A hold's repeat exceeded its timeout at a round trip of 1.6 s |
| [restart-serves-older-balance](bugs/clients/restart-serves-older-balance.md) | A restarted validator served a height below a receipt's |
| [retired-keys-forge-new-receipt](bugs/clients/retired-keys-forge-new-receipt.md) | Retired keys forged a receipt for an offline verifier |
| [sdk-cannot-fetch-old-hold](bugs/clients/sdk-cannot-fetch-old-hold.md) | The SDKs could not answer a hold from its eighth day, and a repeated `accept` failed |
| [sdk-pays-forgotten-id](bugs/clients/sdk-pays-forgotten-id.md) | An SDK paid a forgotten ID again |
| [serial-lookups](bugs/clients/serial-lookups.md) | Lookups that ran in series |
| [sole-denial-pays-other-spelling](bugs/clients/sole-denial-pays-other-spelling.md) | One validator's denial let another spelling of an ID pay |
| [stall-with-lost-logs-refuses-receipts](bugs/clients/stall-with-lost-logs-refuses-receipts.md) | In a stall with lost signing logs no validator served a receipt |
| [stalled-validator-refuses-bounded-read](bugs/clients/stalled-validator-refuses-bounded-read.md) | A stalled validator refused reads that named their own bound |
| [status-omits-late-return](bugs/clients/status-omits-late-return.md) | `status` showed a fully returned transfer as not returned |
| [stream-ignores-resend-after-snapshot](bugs/clients/stream-ignores-resend-after-snapshot.md) | A stream ignored the resend of a dropped batch |
| [suggestion-prints-escaped-tab](bugs/clients/suggestion-prints-escaped-tab.md) | A mistyped command suggested `\ttransfer` |
| [transfer-command-fails-in-crawling-site](bugs/clients/transfer-command-fails-in-crawling-site.md) | `transfer` sent nothing through a slow site's validators |
| [typescript-async-history-pays-twice](bugs/clients/typescript-async-history-pays-twice.md) | The TypeScript client paid twice if idHistory was an async function |
| [typescript-batch-loses-order](bugs/clients/typescript-batch-loses-order.md) | submitBatch executed out of order after a change of the blinding key |
| [typescript-block-stream](bugs/clients/typescript-block-stream.md) | The TypeScript entry stream fell behind, stopped, or missed an archive |
| [typescript-burst-collapses-on-slow-link](bugs/clients/typescript-burst-collapses-on-slow-link.md) | A burst of TypeScript calls settled nothing on a slow link |
| [typescript-cancels-time-out-with-distant-endpoint](bugs/clients/typescript-cancels-time-out-with-distant-endpoint.md) | TypeScript cancels timed out if every endpoint was distant |
| [typescript-entry-pages](bugs/clients/typescript-entry-pages.md) | One validator moved or held the TypeScript entry cursor |
| [typescript-large-answer-exhausts-memory](bugs/clients/typescript-large-answer-exhausts-memory.md) | One answer exhausted the TypeScript client's memory |
| [typescript-memo-timeout-ends-early](bugs/clients/typescript-memo-timeout-ends-early.md) | TypeScript calls with a memo ended at another call's deadline |
| [typescript-streams-take-all-subscriptions](bugs/clients/typescript-streams-take-all-subscriptions.md) | 16 TypeScript entry streams blocked each other |
| [typescript-uuid-reference-pays-twice](bugs/clients/typescript-uuid-reference-pays-twice.md) | TypeScript paid a UUID again that a CSV file had paid |
| [typescript-window-collapses-on-delay-spikes](bugs/clients/typescript-window-collapses-on-delay-spikes.md) | Delay spikes on a fast link shrank the TypeScript send window to its minimum |
| [typescript-window-ignores-slow-downlink](bugs/clients/typescript-window-ignores-slow-downlink.md) | A burst of the TypeScript client times out on a slow downlink |
| [typescript-withdraw-misses-settled-group](bugs/clients/typescript-withdraw-misses-settled-group.md) | withdrawGroup said cancelled for a settled group after a payee had changed its key |
| [unread-small-responses](bugs/clients/unread-small-responses.md) | Calls held memory that nobody was charged for |
| [unready-endpoint-blocks-governance](bugs/clients/unready-endpoint-blocks-governance.md) | One unready validator blocked every `governance submit` |
| [watch-omits-expiry](bugs/clients/watch-omits-expiry.md) | A resumed `watch` omitted an expiry |
| [watch-receipts-memory](bugs/clients/watch-receipts-memory.md) | One block of groups ended `watch --receipts` |
| [watch-resumes-after-hole](bugs/clients/watch-resumes-after-hole.md) | `watch --output` resumed after a hole, and not after a long line |
| [withdraw-at-quota-blocks-cancels](bugs/clients/withdraw-at-quota-blocks-cancels.md) | At its quota a member could not withdraw, and the Go SDK then blocked its cancels too |
| [withheld-body-outlasts-key-check](bugs/clients/withheld-body-outlasts-key-check.md) | A revoked key completed a read by delaying its body |
| [write-deadline-cuts-large-block](bugs/clients/write-deadline-cuts-large-block.md) | A validator cut off a block that was still being read |

### Consensus and peers

| Entry | Symptom |
|---|---|
| [block-time-ahead](bugs/consensus/block-time-ahead.md) | A block time in the future stopped payments and passed for fresh |
| [crawling-site-starves-at-two-second-blocks](bugs/consensus/crawling-site-starves-at-two-second-blocks.md) | With blocks 2 s apart, a slow site's receipts starved |
| [duplicate-self-not-reported](bugs/consensus/duplicate-self-not-reported.md) | A validator that had seen a duplicate's vote did not report `duplicate_self` |
| [epoch-change-stops-slow-site](bugs/consensus/epoch-change-stops-slow-site.md) | After an epoch change, a slow site got no receipts |
| [future-queue-replays](bugs/consensus/future-queue-replays.md) | Replays from the future queue were charged to no peer's share |
| [handshakes-from-own-address](bugs/consensus/handshakes-from-own-address.md) | A flood of handshakes from a member's own address |
| [invalid-approvals-exceed-their-weight](bugs/consensus/invalid-approvals-exceed-their-weight.md) | Invalid approvals cost more than their weight |
| [marks-renew-each-other](bugs/consensus/marks-renew-each-other.md) | After a flood's onset, honest signers stay marked |
| [own-changes-stall-chain](bugs/consensus/own-changes-stall-chain.md) | One participant's own changes stopped all commits for up to a minute |
| [preconditions-cause-uncounted-lookups](bugs/consensus/preconditions-cause-uncounted-lookups.md) | Refused preconditions caused lookups that no limit counted |
| [rate-limited-site-gets-no-receipts](bugs/consensus/rate-limited-site-gets-no-receipts.md) | A site whose links lost only bandwidth got no receipts |
| [ready-behind-a-stalled-chain](bugs/consensus/ready-behind-a-stalled-chain.md) | A restarted validator became ready one block behind a stalled chain |
| [relayed-batches-block-thread](bugs/consensus/relayed-batches-block-thread.md) | Work of one peer that was not charged to it |
| [replay-buckets-emptied](bugs/consensus/replay-buckets-emptied.md) | One member emptied every proposer's replay bucket |
| [restarted-validator-never-catches-up](bugs/consensus/restarted-validator-never-catches-up.md) | A restarted validator fell ever further behind |
| [site-leader-throttles-catch-up](bugs/consensus/site-leader-throttles-catch-up.md) | A site's leader set the speed of its catch-up |
| [slow-link-catch-up-wastes-bandwidth](bugs/consensus/slow-link-catch-up-wastes-bandwidth.md) | A stream on a slow link discarded most of what it downloaded |
| [slow-processors](bugs/consensus/slow-processors.md) | Slow processors made every proposer overdue |
| [slow-syncs-stall-chain](bugs/consensus/slow-syncs-stall-chain.md) | Slow syncs on every validator failed round after round |
| [substitute-skipped-while-it-yields](bugs/consensus/substitute-skipped-while-it-yields.md) | Two substitutes of a silent proposer failed a round |
| [unpayable-batches-stay-in-pools](bugs/consensus/unpayable-batches-stay-in-pools.md) | Batches that nobody could pay for stayed in every mempool |
| [withdraw-diverges-validators](bugs/consensus/withdraw-diverges-validators.md) | One member's withdraw made validators diverge, and the chain did not restart |
| [wrong-parent-is-not-penalized](bugs/consensus/wrong-parent-is-not-penalized.md) | A proposal with a wrong parent is not penalized |

### Storage and snapshots

| Entry | Symptom |
|---|---|
| [archive-gap-hides-earlier-blocks](bugs/storage/archive-gap-hides-earlier-blocks.md) | An epoch that started in an archive's gap hid every earlier block |
| [archive-gap-not-filled-from-below](bugs/storage/archive-gap-not-filled-from-below.md) | An archive fetched nothing of a gap whose last block was lost |
| [archive-refetches-blocks-forever](bugs/storage/archive-refetches-blocks-forever.md) | A new archive fetched the same blocks forever, and a damaged range needed its last block |
| [blocked-log-prevents-exit](bugs/storage/blocked-log-prevents-exit.md) | A failed validator with a blocked log never exited |
| [btree-lost-headers](bugs/storage/btree-lost-headers.md) | An index or journal lost a commit with both headers |
| [cancels-bypass-volume-quota](bugs/storage/cancels-bypass-volume-quota.md) | One member filled every disk beyond its quotas, with cancels |
| [changes-bypass-disk-budget](bugs/storage/changes-bypass-disk-budget.md) | The disk budget omitted what members stored as changes |
| [clock-jump-prunes-history](bugs/storage/clock-jump-prunes-history.md) | Five seconds of a wrong year pruned the retained blocks |
| [crash-before-the-end-of-a-snapshot-wait](bugs/storage/crash-before-the-end-of-a-snapshot-wait.md) | A crash after a snapshot left the blocks of an unknown branch |
| [damage-keeps-blocks](bugs/storage/damage-keeps-blocks.md) | One damaged frame deleted all later blocks, or all blocks |
| [damaged-block-below-a-gap](bugs/storage/damaged-block-below-a-gap.md) | A damaged block directly below an unfillable gap was never repaired |
| [damaged-epoch-start-hides-earlier-blocks](bugs/storage/damaged-epoch-start-hides-earlier-blocks.md) | A damaged first block of the current epoch hid every earlier block |
| [damaged-extent-index](bugs/storage/damaged-extent-index.md) | One flipped bit in an extent hid all of its intact blocks |
| [damaged-first-frame-lowers-base](bugs/storage/damaged-first-frame-lowers-base.md) | Damage to the first segment's first frame made pruned blocks look damaged |
| [damaged-id-part-never-repaired](bugs/storage/damaged-id-part-never-repaired.md) | A damaged ID segment invalidated every snapshot of its validator |
| [damaged-parts-are-reused](bugs/storage/damaged-parts-are-reused.md) | Each damaged part that a snapshot reused cost one exit |
| [data-verify-false-alarms](bugs/storage/data-verify-false-alarms.md) | `data verify` failed on intact directories |
| [exports-of-damaged-parts-stop-chain](bugs/storage/exports-of-damaged-parts-stop-chain.md) | Exports that found damaged ID segments stopped the chain |
| [flipped-bit-costs-a-frame](bugs/storage/flipped-bit-costs-a-frame.md) | One flipped bit cost every commit of its frame |
| [gap-delays-snapshot-and-failover](bugs/storage/gap-delays-snapshot-and-failover.md) | A peer's gap delayed a snapshot, and the failover after it |
| [groups-postpone-checkpoints](bugs/storage/groups-postpone-checkpoints.md) | After large groups a restart replayed for minutes, and memory grew |
| [holds-exceed-memory-bound](bugs/storage/holds-exceed-memory-bound.md) | One member's holds took three times the documented memory |
| [hung-disk](bugs/storage/hung-disk.md) | A validator with a hung disk stayed ready, and kept every block in memory |
| [id-segment-damaged-on-every-validator](bugs/storage/id-segment-damaged-on-every-validator.md) | An ID segment that was damaged on every validator was not repaired |
| [members-fill-disks](bugs/storage/members-fill-disks.md) | A few members could fill every disk |
| [observer-archive-serves-no-repair](bugs/storage/observer-archive-serves-no-repair.md) | A validator could not repair a block that only an observer held |
| [old-binary-retries-snapshot](bugs/storage/old-binary-retries-snapshot.md) | An old binary that needed a snapshot never exited |
| [planted-ids](bugs/storage/planted-ids.md) | IDs planted under 0.2.0 slowed blocks after the upgrade |
| [pruning-check-reads-every-block](bugs/storage/pruning-check-reads-every-block.md) | Below a long gap, each pruning check read the stored blocks one by one |
| [repair-alert-misses-damage-at-start](bugs/storage/repair-alert-misses-damage-at-start.md) | The repair alert missed damage that was repaired before the first scrape |
| [repair-never-asks-the-only-source](bugs/storage/repair-never-asks-the-only-source.md) | Repair could miss the only peer that has a block |
| [replay-not-resumed-after-repair](bugs/storage/replay-not-resumed-after-repair.md) | A replay did not continue after its damaged block was repaired |
| [rollback-with-snapshot-gap](bugs/storage/rollback-with-snapshot-gap.md) | Earlier releases take a snapshot's gap for damage |
| [slow-disk-reported-healthy](bugs/storage/slow-disk-reported-healthy.md) | A validator with a slow disk counted as healthy |
| [snapshot-file-lacks-last-blocks](bugs/storage/snapshot-file-lacks-last-blocks.md) | A snapshot file lacked the blocks that only its origin may have |
| [snapshot-loses-decided-blocks](bugs/storage/snapshot-loses-decided-blocks.md) | A snapshot passed blocks whose certificates only its origin knew |
| [snapshot-source-delays-failover](bugs/storage/snapshot-source-delays-failover.md) | A faulty source of a large snapshot delayed a failover |
| [snapshot-tools](bugs/storage/snapshot-tools.md) | Smaller faults around snapshots |
| [snapshots-keep-blocks](bugs/storage/snapshots-keep-blocks.md) | Snapshots deleted committed blocks |
| [storage-recovery](bugs/storage/storage-recovery.md) | Damage that a start could not pass, or that no tool reported |
| [temporary-read-errors](bugs/storage/temporary-read-errors.md) | A start deleted files that it had merely failed to read |
| [unreadable-checkpoint-never-retried](bugs/storage/unreadable-checkpoint-never-retried.md) | A brief read error of the checkpoint at start stalled the chain until an operator restarted a validator |
| [unreadable-sector-prevents-salvage](bugs/storage/unreadable-sector-prevents-salvage.md) | One unreadable sector prevented the salvage of its segment |
| [wrong-clocks-prune-retained-blocks](bugs/storage/wrong-clocks-prune-retained-blocks.md) | Clocks that stayed wrong together pruned the retained blocks |

### Forks

| Entry | Symptom |
|---|---|
| [abandoned-snapshot-above-through-height](bugs/forks/abandoned-snapshot-above-through-height.md) | A snapshot of the abandoned branch was installed above the resolved heights |
| [abandoned-validator-stops-kept-observer](bugs/forks/abandoned-validator-stops-kept-observer.md) | A validator of the abandoned branch stopped an observer of the kept branch |
| [abandoned-validator-with-rotated-key-never-stops](bugs/forks/abandoned-validator-with-rotated-key-never-stops.md) | A validator that rotated its key on the abandoned branch reported no fork |
| [archive-fills-gap-from-other-branch](bugs/forks/archive-fills-gap-from-other-branch.md) | An archive filled its gap with the blocks of another branch |
| [archive-revives-abandoned-branch](bugs/forks/archive-revives-abandoned-branch.md) | One validator moved the network back to an abandoned branch |
| [archive-serves-abandoned-blocks-permanently](bugs/forks/archive-serves-abandoned-blocks-permanently.md) | An archive on the kept branch permanently served abandoned blocks |
| [archive-snapshot-before-adoption-halts-chain](bugs/forks/archive-snapshot-before-adoption-halts-chain.md) | An archive that takes a snapshot before it adopts a resolution stops every validator |
| [corrected-restart-record-refused](bugs/forks/corrected-restart-record-refused.md) | The corrected restart record that `fork apply` advised could not be applied |
| [earlier-release-ready-on-abandoned-branch](bugs/forks/earlier-release-ready-on-abandoned-branch.md) | A validator of an earlier release was ready on the abandoned branch |
| [evidence-masks-unknown-branch](bugs/forks/evidence-masks-unknown-branch.md) | A validator on an unknown branch announced the resolution once it had evidence |
| [fork-apply-hides-lost-signing-log](bugs/forks/fork-apply-hides-lost-signing-log.md) | `fork apply` made a lost signing log clean, and the chain forked again |
| [fork-height-above-divergence](bugs/forks/fork-height-above-divergence.md) | The reported height of a fork was above its first block |
| [fork-hidden-by-key-change](bugs/forks/fork-hidden-by-key-change.md) | A fork went unreported if one branch had new keys and the other a new epoch |
| [forked-standby-keeps-signer-after-key-changes](bugs/forks/forked-standby-keeps-signer-after-key-changes.md) | A standby on an abandoned branch kept the signer after key changes |
| [forked-standby-keeps-signer](bugs/forks/forked-standby-keeps-signer.md) | A standby on an abandoned branch kept the signer |
| [forks-across-epochs](bugs/forks/forks-across-epochs.md) | A fork across a change of keys or stake went unreported |
| [gap-before-an-epoch-change-or-fork](bugs/forks/gap-before-an-epoch-change-or-fork.md) | An archive fetched nothing below an epoch change or a fork in its gap |
| [import-accepts-other-branch](bugs/forks/import-accepts-other-branch.md) | `snapshot import` accepted a snapshot of another branch |
| [kept-archive-with-gap-never-rejoins](bugs/forks/kept-archive-with-gap-never-rejoins.md) | An archive with a gap above a resolved fork never rejoined |
| [kept-height-ignored](bugs/forks/kept-height-ignored.md) | After a fork's restart, validators without the kept blocks were ready, or never obtained them |
| [kept-state-above-gap-never-resumes](bugs/forks/kept-state-above-gap-never-resumes.md) | The chain did not resume if every holder of the kept state had a gap |
| [mistyped-fork-height-stays](bugs/forks/mistyped-fork-height-stays.md) | A mistyped kept height could not be corrected |
| [mixed-resolution-blocks-catch-up](bugs/forks/mixed-resolution-blocks-catch-up.md) | A validator distrusted all peers after a fork that was resolved during an upgrade |
| [new-node-follows-abandoned-branch](bugs/forks/new-node-follows-abandoned-branch.md) | A new node followed a branch that release 0.3.0 had abandoned |
| [pruned-peers-confirm-abandoned-block](bugs/forks/pruned-peers-confirm-abandoned-block.md) | Peers without a block confirmed an abandoned one (partly open) |
| [receipt-file-after-a-fork](bugs/forks/receipt-file-after-a-fork.md) | `--receipt` kept the receipt of an abandoned branch |
| [rejoined-archive-halts-chain](bugs/forks/rejoined-archive-halts-chain.md) | An archive that left the abandoned branch halted the chain, or hid the fork |
| [removed-archive-withholds-blocks](bugs/forks/removed-archive-withholds-blocks.md) | A removed firm's archive withheld the blocks below its gap |
| [removed-firm-reports-no-fork](bugs/forks/removed-firm-reports-no-fork.md) | A firm that only the abandoned branch had removed reported no fork |
| [replayed-abandoned-votes](bugs/forks/replayed-abandoned-votes.md) | Replayed votes of an abandoned branch stopped the kept one |
| [resolve-fork-fails-after-pruning](bugs/forks/resolve-fork-fails-after-pruning.md) | Forks below the first stored block |
| [resolved-fork-halts-chain-again](bugs/forks/resolved-fork-halts-chain-again.md) | A resolved fork stopped the chain again |
| [restored-founder-forks](bugs/forks/restored-founder-forks.md) | A restored founder started a second chain |
| [restored-founder-with-signer-forks](bugs/forks/restored-founder-with-signer-forks.md) | A founder with a remote signer still started a second chain |
| [restored-founder-with-used-replica-forks](bugs/forks/restored-founder-with-used-replica-forks.md) | A founder forked if its signer's backup was older than its own |
| [shorter-kept-branch-stalls](bugs/forks/shorter-kept-branch-stalls.md) | The kept branch stayed stalled if it was the shorter one |
| [snapshots-hid-forks](bugs/forks/snapshots-hid-forks.md) | A snapshot hid a fork, and the node served both branches |
| [tools-accept-a-sole-quorum](bugs/forks/tools-accept-a-sole-quorum.md) | The tools gave one of several firms a quorum, whose restore can fork the chain |
| [validator-with-abandoned-epoch-hides-fork](bugs/forks/validator-with-abandoned-epoch-hides-fork.md) | A validator with an abandoned epoch change neither rejoins nor reports the fork |
| [waiver-expires-during-catch-up](bugs/forks/waiver-expires-during-catch-up.md) | A waiver ended during a catch-up, and the chain forked |
| [waiver-lets-other-restored-validators-vote](bugs/forks/waiver-lets-other-restored-validators-vote.md) | `accept-signing-loss` on a quarter of the stake forked the chain |
| [watch-height-resumes-on-other-branch](bugs/forks/watch-height-resumes-on-other-branch.md) | A checkpoint's cursor resumed on another branch |

### Remote signer and standbys

| Entry | Symptom |
|---|---|
| [empty-standby-prolongs-stall](bugs/signer/empty-standby-prolongs-stall.md) | An empty standby prolongs a stall |
| [failover-stalls](bugs/signer/failover-stalls.md) | Stalls after a failover that the simulator excused |
| [hung-disk-keeps-signer](bugs/signer/hung-disk-keeps-signer.md) | A validator with a hung disk kept the signer from its standby |
| [hung-inactive-token-blocks-sessions](bugs/signer/hung-inactive-token-blocks-sessions.md) | The hung token of an inactive key blocked the signer's sessions |
| [hung-token-exceeds-timeout](bugs/signer/hung-token-exceeds-timeout.md) | A hung token held a call for 20 s, whatever its timeout |
| [keyless-handshakes-occupy-token](bugs/signer/keyless-handshakes-occupy-token.md) | Callers without a key occupied a validator's token |
| [needless-takeovers](bugs/signer/needless-takeovers.md) | A standby replaced a healthy validator |
| [old-signer-released-for-background-call](bugs/signer/old-signer-released-for-background-call.md) | A hung background call made a validator release an earlier signer without end |
| [old-signer-stops-all-reads](bugs/signer/old-signer-stops-all-reads.md) | A remote signer of release 0.3.0 stopped every read, and no tool showed it |
| [patch-day-skips-standby](bugs/signer/patch-day-skips-standby.md) | Patch day never restarted a standby |
| [read-error-loses-signing-log](bugs/signer/read-error-loses-signing-log.md) | One start during temporary read errors lost an intact signing log |
| [readmitted-validator-ignores-new-signer-key](bugs/signer/readmitted-validator-ignores-new-signer-key.md) | A readmitted validator did not load its new key from its signer |
| [resumed-validator-exits-for-dead-holder](bugs/signer/resumed-validator-exits-for-dead-holder.md) | A resumed validator exited in favour of a dead process |
| [signer-cannot-return-to-previous-release](bugs/signer/signer-cannot-return-to-previous-release.md) | An upgraded signer could not return to the previous release |
| [signer-floor](bugs/signer/signer-floor.md) | The signer's floor kept a key from voting where the chain needed it |
| [signer-key-runbook-omits-restart](bugs/signer/signer-key-runbook-omits-restart.md) | The runbook for a signer without the key omitted the validator's restart |
| [standby-safe-to-stop-during-hang](bugs/signer/standby-safe-to-stop-during-hang.md) | `safe-to-stop` said yes for a standby that a stalled chain needed |
| [standbys-and-peers](bugs/signer/standbys-and-peers.md) | Peers did not find or accept the process that held the signer |
| [token-failures](bugs/signer/token-failures.md) | Failures of a PKCS#11 token reached too far, and wrong PINs were repeated |
| [wrong-signer-key-restart-loses-peers](bugs/signer/wrong-signer-key-restart-loses-peers.md) | A validator restarted with its signer's wrong key and lost its peers |

### Governance and operators' tools

| Entry | Symptom |
|---|---|
| [admin-host-name-refuses-commands](bugs/operations/admin-host-name-refuses-commands.md) | A host name in the admin address locked out the operator's commands |
| [administrator-id-stays-pending](bugs/operations/administrator-id-stays-pending.md) | An administrator's payout with `--id` was refused on every repeat |
| [applied-change-reported-as-conflict](bugs/operations/applied-change-reported-as-conflict.md) | `governance submit` reports a final failure for a change that has applied |
| [applied-change-reported-rejected](bugs/operations/applied-change-reported-rejected.md) | An applied change was reported as rejected |
| [change-of-previous-release-reported-rejected](bugs/operations/change-of-previous-release-reported-rejected.md) | An earlier release's applied change was reported as rejected |
| [changes-before-an-activation](bugs/operations/changes-before-an-activation.md) | Changes in the last heights before an activation |
| [check-denies-applied-change](bugs/operations/check-denies-applied-change.md) | `governance check` did not confirm an applied change |
| [check-misses-stalling-change](bugs/operations/check-misses-stalling-change.md) | `governance check` did not warn of a key change or a declaration that stalled the chain |
| [check-warns-of-frozen-estate](bugs/operations/check-warns-of-frozen-estate.md) | `governance check` called money frozen in the change that appoints its administrator |
| [compromised-key-runbook-stalls-chain](bugs/operations/compromised-key-runbook-stalls-chain.md) | The runbook for a stolen consensus key overwrote a key that the chain still needed |
| [crash-loop-fires-no-alert](bugs/operations/crash-loop-fires-no-alert.md) | A validator in a crash loop fired no alert |
| [default-volume-below-stated-rate](bugs/operations/default-volume-below-stated-rate.md) | The default volume allowed 29 instant payments a second |
| [devnet-exceeds-its-disk-budget](bugs/operations/devnet-exceeds-its-disk-budget.md) | A devnet with 4,096 participants had an invalid genesis file |
| [diagnose-counts-waiting-process-as-voting](bugs/operations/diagnose-counts-waiting-process-as-voting.md) | `diagnose` counted a process that waits below its signer's height as voting |
| [early-change-applies-after-rejection](bugs/operations/early-change-applies-after-rejection.md) | A change that protocol 4 had rejected could apply under protocol 5 |
| [gateway-under-failures](bugs/operations/gateway-under-failures.md) | The gateway and its index under failures and overload |
| [governance-check-before-sign](bugs/operations/governance-check-before-sign.md) | `governance check` seemed to reject every unsigned change |
| [governance-show-refused-on-stale-observer](bugs/operations/governance-show-refused-on-stale-observer.md) | `governance show` refused the nodes whose runbooks need it |
| [killed-init-cannot-be-repeated](bugs/operations/killed-init-cannot-be-repeated.md) | A killed `init` could not be repeated |
| [margin-ignores-failed-links](bugs/operations/margin-ignores-failed-links.md) | The margin ignored failed links between peers |
| [minimum-parameters](bugs/operations/minimum-parameters.md) | No vote could undo a retention of one second |
| [missed-key-change-needs-restart](bugs/operations/missed-key-change-needs-restart.md) | A validator that missed the change of its own key needed a restart |
| [old-binary-exits-too-soon](bugs/operations/old-binary-exits-too-soon.md) | An old binary exited before its peers had the last block |
| [prometheus-agent-refuses-configuration](bugs/operations/prometheus-agent-refuses-configuration.md) | A Prometheus agent refused the shipped configuration |
| [promotion-lifts-suspension](bugs/operations/promotion-lifts-suspension.md) | Making a participant a firm lifted its suspension |
| [protocol-alert-resolves-early](bugs/operations/protocol-alert-resolves-early.md) | The alert for a scheduled protocol resolved just before the binary exited |
| [read-only-key-locks-out-firm](bugs/operations/read-only-key-locks-out-firm.md) | One key took all connections of its firm |
| [read-only-key-replays-lock-out-firm](bugs/operations/read-only-key-replays-lock-out-firm.md) | A read-only key used up the payment key's reserve |
| [ready-before-catch-up-is-applied](bugs/operations/ready-before-catch-up-is-applied.md) | A validator was ready 28 blocks behind |
| [removal-reads-all-accounts](bugs/operations/removal-reads-all-accounts.md) | A member could delay its own removal by opening accounts |
| [removed-firm-blames-members](bugs/operations/removed-firm-blames-members.md) | The diagnosis of a removed firm blamed the members |
| [repeated-safe-to-stop-cancels-reservation](bugs/operations/repeated-safe-to-stop-cancels-reservation.md) | An interrupted `safe-to-stop` ended the reservation of one that had passed |
| [revoked-key-unlimited](bugs/operations/revoked-key-unlimited.md) | A revoked key had no limits |
| [runbook-leaves-stolen-encryption-key](bugs/operations/runbook-leaves-stolen-encryption-key.md) | Two guides forgot the encryption key |
| [safe-to-stop-before-readmission](bugs/operations/safe-to-stop-before-readmission.md) | `safe-to-stop` said yes for a member that had missed its readmission |
| [safe-to-stop-counts-crashing-peer](bugs/operations/safe-to-stop-counts-crashing-peer.md) | `safe-to-stop` counts a peer between its crashes |
| [safe-to-stop-counts-wrong-clock](bugs/operations/safe-to-stop-counts-wrong-clock.md) | Operators' checks answered from what they did not know |
| [safe-to-stop-ignores-next-epoch](bugs/operations/safe-to-stop-ignores-next-epoch.md) | `safe-to-stop` said yes just before the validator became necessary |
| [safe-to-stop-ignores-rate-limited-link](bugs/operations/safe-to-stop-ignores-rate-limited-link.md) | `safe-to-stop` says yes although the remaining quorum needs a rate-limited link |
| [safe-to-stop-ignores-relayed-peer](bugs/operations/safe-to-stop-ignores-relayed-peer.md) | `safe-to-stop` said yes for the only validator that reached a needed peer |
| [safe-to-stop-ignores-slow-link](bugs/operations/safe-to-stop-ignores-slow-link.md) | `safe-to-stop` said yes although the remaining quorum needed a slow link |
| [safe-to-stop-twice-on-slow-link](bugs/operations/safe-to-stop-twice-on-slow-link.md) | Two calls of `safe-to-stop` both said yes across a slow link |
| [screening-key-blocks-revocation](bugs/operations/screening-key-blocks-revocation.md) | A payment key spent what its revocation costs |
| [sizing-example-below-4000](bugs/operations/sizing-example-below-4000.md) | The sizing example for 4,000 transfers a second allowed about 3,500 |
| [status-replays-earlier-use](bugs/operations/status-replays-earlier-use.md) | A replayed receipt answered for a later use of its ID |
| [stop-reservation-lost-on-reconnect](bugs/operations/stop-reservation-lost-on-reconnect.md) | A reconnection erased a stop reservation |
| [stopped-refusing-peer-still-counts](bugs/operations/stopped-refusing-peer-still-counts.md) | The resolution of a refusing peer counted after that peer had stopped |

### Tests and the simulator

| Entry | Symptom |
|---|---|
| [bench-exhausts-descriptors](bugs/testing/bench-exhausts-descriptors.md) | A benchmark through gateways observed nothing, and reported no violation |
| [excused-faults](bugs/testing/excused-faults.md) | Checks that excused a fault |
| [flaky-tests-under-load](bugs/testing/flaky-tests-under-load.md) | Two tests failed on a loaded machine |
| [forged-epoch-reaches-the-next-test-client](bugs/testing/forged-epoch-reaches-the-next-test-client.md) | A test's forged epoch reached its next client |
| [simulator-storage-checks](bugs/testing/simulator-storage-checks.md) | The simulator excused the loss of blocks |
| [status-page-test-measured-too-early](bugs/testing/status-page-test-measured-too-early.md) | A test of the status page failed on a busy machine |
| [test-network-read-behind-receipt](bugs/testing/test-network-read-behind-receipt.md) | The back office's model test failed once in CI |
| [test-races-a-background-dial](bugs/testing/test-races-a-background-dial.md) | A test raced the dial of its own peer |

### History and files

| Entry | Symptom |
|---|---|
| [backup-replaces-symbolic-link](bugs/history/backup-replaces-symbolic-link.md) | A backup replaced a symbolic link, and left the real backup outdated |
| [blocks-before-protocol-5-stay-unconfirmed](bugs/history/blocks-before-protocol-5-stay-unconfirmed.md) | A pruned block from before protocol 5 cannot be confirmed |
| [damaged-history-goes-unnoticed](bugs/history/damaged-history-goes-unnoticed.md) | A validator with a damaged history segment said "No problem found" |
| [damaged-segment-not-taken-from-old-data](bugs/history/damaged-segment-not-taken-from-old-data.md) | A damaged segment was never replaced from `data.old-TIME` |
| [fork-apply-empties-archive](bugs/history/fork-apply-empties-archive.md) | `fork apply` took an archive's common blocks out of service |
| [fork-apply-loses-history](bugs/history/fork-apply-loses-history.md) | `fork apply` left a gap in the history from before the fork |
| [history-counts-reserved-blocks](bugs/history/history-counts-reserved-blocks.md) | The limits of the history counted a file system's reserved blocks |
| [history-refused-while-signer-is-down](bugs/history/history-refused-while-signer-is-down.md) | A firm could not read its history while its remote signer was down |
| [late-administrator-cannot-rebuild-index](bugs/history/late-administrator-cannot-rebuild-index.md) | An administrator that was appointed after the removal could not rebuild an index |
| [migration-overwrites-complete-index](bugs/history/migration-overwrites-complete-index.md) | The migration replaced the only complete index |
| [moved-validator-loses-history](bugs/history/moved-validator-loses-history.md) | A move with only `data/history/` left a permanent gap |
| [output-replaces-key-file](bugs/history/output-replaces-key-file.md) | Four commands replaced a key file with their output |
| [participant-directory-loses-sponsor-history](bugs/history/participant-directory-loses-sponsor-history.md) | One participant's unreadable directory cost the sponsor its own history |
| [removed-firm-history-unreadable](bugs/history/removed-firm-history-unreadable.md) | An administrator could not read a removed firm's history |
| [removed-participant-loses-history](bugs/history/removed-participant-loses-history.md) | A removed participant lost its last week of history |
| [removed-validator-delays-index](bugs/history/removed-validator-delays-index.md) | An administrator's index waited a minute at the blocks after a removal |
| [restore-drops-newer-history](bugs/history/restore-drops-newer-history.md) | A restore discarded the history since the backup |
| [revoked-key-reads-history](bugs/history/revoked-key-reads-history.md) | A revoked key read the firm's history while its validator rebuilt the ledger |
| [sponsor-change-leaves-history-gap](bugs/history/sponsor-change-leaves-history-gap.md) | The documented change of a sponsor left a gap in the participant's history |
| [sponsor-omits-entry-pays-twice](bugs/history/sponsor-omits-entry-pays-twice.md) | A sponsor omitted a payment from a history, and the payment was made again |
| [standby-takeover-loses-history](bugs/history/standby-takeover-loses-history.md) | After a standby's takeover the validator had no history, and `diagnose` found no problem |
| [unreadable-history-prevents-start](bugs/history/unreadable-history-prevents-start.md) | One unreadable directory of old history kept a validator from starting |
| [upgraded-chain-cannot-rebuild-index](bugs/history/upgraded-chain-cannot-rebuild-index.md) | On an upgraded chain, a lost index could not be rebuilt from the history |
