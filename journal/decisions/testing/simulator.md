# The deterministic simulator, and the bugs that it found

## Problem

Tests with real processes explore a few schedules a minute and cannot replay a failure. The guarantees depend on rare
combinations: a power loss between a sync and a send, a lock that one validator holds, a restored disk during a stall.

## Decisions

The alternatives were weighed by argument; only the chosen ones were built.

- **Check the steps toward a fork, not only the fork.** A real fork needs a bug and an adversary that exploits it at the
  right moment. The checkers instead assume that the Byzantine firms have signed everything, check the locking rule on
  each sent vote, and read a crashed copy of the disk at 2% of votes and commits. All eight known bugs then fail within
  the first 319 seeds, and none of those eight failures is an actual fork.
- **A vote counts when it leaves.** A signature that a power loss erases before it is sent may rightly be contradicted.
  The key reports each signature, and the network searches outgoing frames for its bytes. That needs no decoding and
  works for any message type.
- **Few kinds of fault per run**, one to six, since many at once mostly stop the chain.
- **A hash in place of Ed25519**, and mostly 4 to 7 validators. A seed takes about 80 ms of CPU.

First seed that fails for each known bug, at commit 2ce68c2:

| Bug | Seed | Bug | Seed |
|---|---|---|---|
| Ignore the lock | 19 | Forget the lock on restart | 319 |
| Drop the valid-round check | 220 | Skip the fence | 53 |
| Quorum of exactly two thirds | 1 | Skip the ID check | 1 |
| Send before sync | 1 | Precommit out of height order | 2 |

## Bugs in the validator

All five were liveness bugs. No seed has broken a safety guarantee.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 5662, 7962 | No commit in 30 s, with every signing validator honest and connected | With two sites, two rounds moved the schedule by 1 + 2 × 7919 golden-ratio laps, which is 0.04 of the circle. Round after round went to the same validators, whose logs were lost. | From round 3 the schedule steps by the golden ratio over the whole circle. |
| 3147, 3424, 6498, 7786 | A restarted validator never became ready | A fence needs answers from more than two thirds among the others. A Byzantine firm that voted but gave no usable answer prevented the fence, and also the stall that allows resuming. | A log that is not lost resumes after 10 s without a fence. That firm could as well have stalled the chain, so it gains nothing. |
| 6201, 6752, 7039, 7595, 7599 | A validator failed at every start | After damage the ledger was at genesis and the block log began above height 1. | Joining from a snapshot, which was added soon after. |
| 174497, 514379 | Every honest validator prevoted one block round after round, and none committed | A bare quorum and silent relays. Votes arrived only by retransmission, every 2.1 s. Byzantine votes in later rounds started the 2 s prevote timeout early, so a few validators precommitted nil each time. | From round 3, proposals and votes also go directly to everyone. With only that change, on the commits where they failed, the seeds commit 2.6 s and 5.0 s after the faults end. |
| 299792 | A wiped validator asked for a snapshot once and never again | The request was lost in a silent partition. Its timeout was a multiple of the estimated round trip, which unanswered probes had raised to seconds, times the backoff. | The timeout is at most 20 s. |

The last two each appeared once in 100,000 seeds. The relay bug needs the recovery with a bare quorum. The first version of the
simulator restarted every validator before it checked liveness, which is a weaker condition than the guarantee.

## Mistakes in the simulator

| Seeds | Wrong assumption | Correction |
|---|---|---|
| 11777 | Honest validators publish every block before anyone holds its state. One installed a certified snapshot from a Byzantine peer first. | The history also takes the blocks that Byzantine replicas commit, and checks them for agreement. |
| 2641 | A flipped bit takes effect at the next start. A later start found it and cut the log, and the validator fetched the blocks again while not ready. | The loss is recorded when it shows, and a damaged machine counts as faulty for the whole run. |
| 2375, 5559, 14448, 17819 and others | Delay is normal once the faults end. Up to 121 stacked slow links had queued frames for over a minute. | Queues drop frames at the transport's age limits, and the 30 s start when the delayed frames have arrived. |

Three scenarios depended on one order of events and broke when the random sequence changed. A proposer whose round has
failed is passed over for 20 s, so "its block commits within 150 heights" was luck; the scenario now waits that out.

### Second reading of these changes

A separate review compared each changed test with the guarantees. No validator failed a restored check.

| Change | Old test wrong? | As strict? | Now |
|---|---|---|---|
| Byzantine commits in the history (11777) | Yes | Yes. Liveness still counts honest commits only. | |
| Damage found by a later start (2641) | Yes | No. Any drop in height was excused on a machine that had ever been damaged, and its votes could be exempt from the conflict check although its signing log was intact. | Only a start that reports a damaged block log may lower the height, no vote becomes exempt, and such a report without damage is a violation. |
| The 30 s start after delayed frames arrive | Yes | Yes. The guarantee counts from normal delay, and the age limits equal the transport's. | |
| Snapshot scenario: waits 25 s, and spares the restored proposer | Yes | No. It ignored the first 25 s, and the deletion of a similar scenario dropped the check for rejected proposals and the 1,000 heights at the epoch's start. | Every offset runs 1,000 heights with no rejected message, and each proposal since the restore must commit unless its parent may have lost. |
| Fork by twins replaced by equivocation (89953ae) | Yes. It forked in 3 of 8 seeds. | No. Nothing showed that twins can fork, and neither version reached the comparison of committed blocks. | The twins' partition is fixed, so every seed forks; another test feeds the checker a conflicting block. |
| Large batches left out of scenarios (89953ae) | Yes | Yes. That restored their original workload. | |
| A separate timeout for the end of the invalid-message test (264de34) | Yes | Yes. The timeout bounds no guarantee, and each assertion is unchanged. | |

Reading the decoders found two bugs that no seed could, since the adversary only alters well-formed messages. A list of
empty batches decoded only while other bytes followed it, so the peers of a relay that forwarded it discarded the whole
frame. And a shard's Merkle path had no limit. Both passed the relays' byte budget almost free.

## Runs

32-core EPYC guest, 12 workers at the lowest priority, other work running. The run of 706f28e had 28 workers at normal priority,
and that of 465cdde 11 virtual machines with 8 cores.

| Commit | Seeds | Blocks | Simulated | Wall time | Slowest recovery | Violations |
|---|---|---|---|---|---|---|
| 89953ae | 100,001 to 200,000 | 2,600,397 | 438 h | 17 min | 42.5 s | 1 (seed 174497) |
| 2ce68c2 | 200,001 to 300,000 | 2,723,224 | 435 h | 19 min | 33.8 s | 1 (seed 299792) |
| 41f6156 | 300,001 to 400,000 | 2,733,515 | 434 h | 13 min | 24.6 s | 0 |
| 32499b1 | 1,000,001 to 1,100,000 | 2,730,285 | 434 h | 15 min | 42.1 s | 0 |
| 706f28e | 3,000,001 to 3,100,000 | 2,742,168 | 435 h | 7 min | 59.0 s | 0 |
| 465cdde | 81,000,001 to 81,100,000 | 4,379,316 | 422 h | Not recorded | 49.3 s | 0 |

The first run had 293,227 heights with several rounds, 41,158 power cuts inside a step, 10,255 snapshots installed,
32,899 epoch changes, and 50 networks of 120 validators. Only 933 prevotes released a lock, so that rule has the
thinnest random coverage; the formal model covers it exhaustively for four validators.

The slowest recovery at 706f28e, seed 3045013, is 1 s below the checker's limit of 60 s. Three Byzantine firms were silent,
so the quorum needed a validator that was downloading a snapshot. Its requests to two of those firms timed out one after
the other, which took 47 s. A third such timeout would have exceeded the limit.
