# Journal

One entry per design decision: the problem, the options with their numbers, and what failed. Figures are as measured at
the time; [docs/performance.md](../docs/performance.md) has the current ones.

| Entry | Question |
|---|---|
| **Consensus and latency** | |
| [baseline](baseline.md) | Where did the time go in the first working version? |
| [consensus-core](consensus-core.md) | How are the rules structured, and how many heights are in flight? |
| [pacing](pacing.md) | When should the next block be proposed? |
| [vote-relays](vote-relays.md) | Relayed or direct votes? |
| [dissemination](dissemination.md) | How do batches reach every validator? |
| [block-routing](block-routing.md) | Batches ahead of the proposal, or erasure-coded blocks? |
| [partition-backlog](partition-backlog.md) | How does the backlog of a long stall drain without flooding the network? |
| [credit](credit.md) | How do clients and validators share the capacity of the chain? |
| [late-signers](late-signers.md) | How does the backlog of a site that returns enter without delaying the others? |
| [catch-up](catch-up.md) | How does a validator that is behind get its blocks? |
| [throughput](throughput.md) | What limits the transfer rate, and what raised it? |
| [orders](orders.md) | How does a proposer stop waiting for its predecessor's execution, and what limits the rate then? |
| [full-blocks](full-blocks.md) | Which levers raise the rate of full blocks, and where is the rest of the gap to the roofline? |
| [batch-size](batch-size.md) | How large should a client's batch be? |
| [separate-machines](separate-machines.md) | Where does the time go with one validator per machine? |
| [scale](scale.md) | How do larger networks and unequal sites and stakes behave? |
| [peer-transport](peer-transport.md) | Which connections and TCP settings suit long links? |
| [silent-links](silent-links.md) | How soon does traffic flow after a link heals, and what does a process without root get? |
| [inbound-limits](inbound-limits.md) | How are the consensus thread and the descriptors shared among callers? |
| [peer-budgets](peer-budgets.md) | How much work may one faulty member cause? |
| [proposer-schedule](proposer-schedule.md) | How is a dead proposer skipped at once, without letting a few firms steer? |
| [dropping-relays](dropping-relays.md) | What helps against relays that alter or drop content? |
| [data-path](data-path.md) | How do batches and votes survive faulty relays without a global mode? |
| [backup-carriers](backup-carriers.md) | How does a site get its batches past a slow, frozen or dropping carrier, and what does that cost? |
| [further-strategies](further-strategies.md) | What did a second search for strategies of faulty members find? |
| [chained-precommits](chained-precommits.md) | May a height precommit before its parent is decided, and how fast should blocks follow? |
| [failed-rounds](failed-rounds.md) | What does a lost block cost the heights built on it? |
| [faulty-rounds](faulty-rounds.md) | Why did a faulty third, a slow link or a large block make rounds slow? |
| [remaining-tails](remaining-tails.md) | Why do three simulator seeds miss their latency limits, and which fixes were tried? |
| [round-fence](round-fence.md) | How does a rolled-back validator vote in a stall without signing twice? |
| [forks](forks.md) | What should a validator do beyond the fault limit? |
| [verified-certificates](verified-certificates.md) | How did a cache fork the chain, and what makes that impossible? |
| [permanent-stalls](permanent-stalls.md) | Which lost answers, missing blocks and retired keys stopped the chain? |
| [failure-detector](failure-detector.md) | How is a silent failure found, and survived, within half a second? |
| [heuristics](heuristics.md) | Which heuristics measurably help, and which ideas were merged? |
| [latency-distributions](latency-distributions.md) | How is latency tested so that a change of timing is no regression? |
| [fewer-controllers](fewer-controllers.md) | What did the deletion of each controller cost? |
| [mechanism-ablation](mechanism-ablation.md) | What is each remaining mechanism worth, and why did the code not get shorter? |
| [own-signature-code](own-signature-code.md) | Do raw system calls and our own signature assembly gain over 10% on separate machines? |
| [replica-split](replica-split.md) | How was the validator split into components with its behaviour unchanged? |
| **Storage and ledger** | |
| [sizing](sizing.md) | What do large ledgers and a flooding member cost in memory, disk and time? |
| [log-format](log-format.md) | How does recovery tell a torn tail from damage? |
| [restored-signing-log](restored-signing-log.md) | How is a signing log from a backup recognized? |
| [state-proofs](state-proofs.md) | How is a balance proven without slowing execution? |
| [quotas](quotas.md) | How is a flood bounded when it looks like a payroll? |
| [permanent-cancels](permanent-cancels.md) | How does an ID keep one outcome although IDs are forgotten? |
| [ledger-state](ledger-state.md) | How are millions of accounts hashed and executed speculatively? |
| [block-execution](block-execution.md) | Where does the time of a full block's execution go? |
| [id-index](id-index.md) | How are billions of IDs remembered? |
| [self-repair](self-repair.md) | Where do blocks go that replace damaged ones, and how are they verified? |
| [snapshots](snapshots.md) | How does a validator get the state from untrusted peers? |
| [snapshots-near-the-tip](snapshots-near-the-tip.md) | How does a snapshot keep the blocks that a stalled chain needs? |
| **Clients and operations** | |
| [api-access](api-access.md) | How are members authenticated without an authority? |
| [stock-tls](stock-tls.md) | How do TLS libraries without Ed25519 authenticate a validator, and themselves? |
| [api-cost](api-cost.md) | What do the API and the SDK cost per transfer? |
| [client-failover](client-failover.md) | When does a client try another validator? |
| [silent-endpoints](silent-endpoints.md) | How does a client leave a frozen validator in 150 ms, and find others? |
| [stale-answers](stale-answers.md) | How does a client know that an answer is current, and not from an ended epoch? |
| [verified-answers](verified-answers.md) | How does a client verify decimals and opening balances? |
| [typescript-client](typescript-client.md) | How does the TypeScript client connect, fail over and read entries? |
| [exit-status](exit-status.md) | How is a crash or a repeat told from a final outcome? |
| [strict-input](strict-input.md) | How are mistakes in files and flags caught, and which old files still open? |
| [caveats](caveats.md) | Which warnings in the docs described a fault, and which remain? |
| [back-office](back-office.md) | How does an import never pay twice, and where does history live? |
| [private-details](private-details.md) | How do only payer and payee read a payment, at a microsecond each? |
| [client-answers](client-answers.md) | How do clients avoid a wrong answer about a leg, a hold, a forgotten ID or a fork? |
| [padded-details](padded-details.md) | How do details hide their length and commit to their key? |
| [api-memory](api-memory.md) | How is the memory of all API calls bounded? |
| [holds-returns-groups](holds-returns-groups.md) | How do holds, returns, groups and key roles leave plain transfers alone? |
| [payment-state](payment-state.md) | How is the end of a hold, or the absence of a further return, proven in bounded memory? |
| [protocol-3-controls](protocol-3-controls.md) | How do withdrawals, daily limits and cancels at a quota work without a new operation? |
| [history-index](history-index.md) | Which storage makes damage an error, and what do proofs cost? |
| [payment-identity](payment-identity.md) | When are two payments in two files the same one? |
| [payment-preconditions](payment-preconditions.md) | How do two machines pay a payment once, when it has two IDs and both are in flight? |
| [iso20022-elements](iso20022-elements.md) | Which elements does an import honour, and how do details reach a statement? |
| [governance](governance.md) | How is a change authorized exactly once? |
| [operating-under-load](operating-under-load.md) | What do membership changes, upgrades and monitoring cost? |
| [protocol-activation](protocol-activation.md) | How does a chain know that enough stake runs a new version? |
| [live-upgrade](live-upgrade.md) | Do the files and clients of release 0.1.0 outlast the upgrade? |
| [upgrade-through-releases](upgrade-through-releases.md) | Do releases 0.2.0 and 0.3.0 run side by side, and does all older data open? |
| [remote-signer](remote-signer.md) | How does a key leave the validator, and how does a lock survive its restore? |
| [pkcs11](pkcs11.md) | How does a static, portable build use an HSM? |
| [diagnosis-attribution](diagnosis-attribution.md) | Which firm may a diagnosis name, and how does a stale observer find its validators? |
| [observers](observers.md) | How does a node without stake follow the chain, and know that it is current? |
| **Testing and measuring** | |
| [simulator](simulator.md) | What does the simulator model, and what did it find? |
| [feature-swarm](feature-swarm.md) | How do random seeds reach faults that need several features at once? |
| [strategy-sweep](strategy-sweep.md) | Which strategies of faulty members still exceed their limits? |
| [figures-before-0.3.0](figures-before-0.3.0.md) | What do separate machines show of the new data path, an upgrade, power loss and a long run? |
| [unknown-peers](unknown-peers.md) | How does a validator that knows no running firm find one? |
| [latency-simulator](latency-simulator.md) | How well does simulated latency match real processes, and at what cost? |
| [event-loop-timer](event-loop-timer.md) | Why did a restarted quorum sleep, and how is the real event loop tested? |
| [formal-model](formal-model.md) | What can be checked exhaustively? |
| [promise-audit](promise-audit.md) | What did the black-box audit of the guarantees find? |
| [release-faults](release-faults.md) | Do the regression tests fail on the release that had the fault? |
| [review](review.md) | What did two reads of the changes since release 0.1.0 find? |
| [second-reading](second-reading.md) | Are the unread consensus changes safe, and are the changed tests as strict? |
| [maintainer-read](maintainer-read.md) | What did a read of the validator, storage, server and simulator before 0.3.0 find? |
| [library-assumptions](library-assumptions.md) | Do the kernel and the libraries promise what safety needs? |
| [separate-machine-faults](separate-machine-faults.md) | Do receipts survive real power loss and replaced machines? |
| [benchmark-design](benchmark-design.md) | How does the benchmark load, observe and audit a network? |
| [link-emulator](link-emulator.md) | How are six sites emulated on one machine? |
| [figures-before-0.2.0](figures-before-0.2.0.md) | What did faults, high rates and an upgrade cost before the present data path? |
| [shared-machine](shared-machine.md) | How do 120 validators share 32 cores? |
| [catch-up-on-one-machine](catch-up-on-one-machine.md) | How do resumed validators catch up without taking the others' cores? |
| [catch-up-without-modes](catch-up-without-modes.md) | Which of the mechanisms of block and snapshot downloads earn their constants? |
| [cpu](cpu.md) | Where does a validator's CPU go at a low rate, and what keeps an overload from growing? |
| [one-machine-scenarios](one-machine-scenarios.md) | What did it take for every scenario to pass with 120 validators on one machine? |
| [launcher-settings](launcher-settings.md) | What does the launcher set for validators that share cores, and what does it gain? |
