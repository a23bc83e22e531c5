# The round fence

## Problem

Release 0.1.0 (b0af144) resumed from its signing log when the chain could not pass its height fence. A rollback of the whole
home passes every local check, so in a stall whose votes no running peer holds, the validator signed again. With real
processes: stop two of four, copy a third's home, let it prevote, kill it and the proposer, overwrite the home in place, start
all but the proposer. Its log then had a prevote for the block and one for nil in one round.

The first design was a fence by rounds: with a quorum at rounds up to R, vote from R + 2, abstain below, and adopt the locks that the
answers show. The models came first (`spec/round_fence.pml`, `spec/rejoin.pml`). They found no counterexample to its
idea, and allowed a simpler form.

## What changed from the first design

| First design | Built | Why |
|---|---|---|
| Peers report their round R; vote from R + 2 | They report the rounds that they have *passed*, P; vote from P + 1 | Entering a round takes a quorum that passed the previous one. Where nobody has precommitted, which is most heights in flight, this saves a round. |
| The validator must have reached R | The fence is the minimum over all quorums among the answers so far | A false high claim then only delays the validator until the honest answers arrive, and no state is needed. |
| A height fence of H + 2W | C + W - 1, for the first height C at which a quorum has passed nothing | The same answers give it. It is H + W on an idle chain and H + 2W at worst, and it is still known in a stall, where the epoch of H + W + 1 is not. Answers of protocol 1 give H + 2W. |
| The height fence needs a quorum of others | The validator counts itself, unless its log is missing | Either its log is complete or it is in the faulty third. This removed the 10 s timeout for a peer that votes but never answers. |
| Adopt the locks that answers show | No adoption; an abstaining validator sends its lock to the next proposers | See below. |
| (Open) | Abstentions are unsigned and never relayed | Every honest validator passes each round itself, so nobody needs to show another's abstention. |

**Adoption does not raise the fault limit.** A precommits X and forgets it. C answers before its own prevote quorum arrives, so
it shows no lock, and precommits X afterwards. With a Byzantine precommit X has a certificate, and A, D and the Byzantine
validator can still decide another block two rounds later. So A counts as faulty with or without adoption, and within the limit
a faulty validator's lock does not matter. This is an argument, not a model run. Closing the case needs a second query after
the responders have passed the fence, as in a PBFT view change. It was not built.

The mutation that needed two rollbacks was `BUG_ENTER_ROUND_BY_FENCE` (737,285 states). `BUG_ABSTENTION_NOT_SYNCED` was the
hardest to find (2.6 million).

## What to do with a restore that is detected

| Option | One of four restored, one down | All four restored from last night's files |
|---|---|---|
| Remove the inode check and the watermark, as now unnecessary | Resumes | Silently loses a day of receipts |
| Keep them as they were: a detected restore never votes in a stall | Needs an operator, although an *undetected* restore would not | Stalls |
| Chosen: a detected restore uses the round fence and says so in its answers; such stake counts while it is at most one third | Resumes | Stalls |

A missing or damaged log still never votes below its height fence, so a wiped disk beside a Byzantine third stays safe. The wait
of 1.5 s for further answers also stayed. Within the limit it is useless, but without it two rolled-back validators and a
lagging one would fork before they had heard of the fourth, which 0.1.0 did not.

## Cost

After a start of all validators, about W heights decide in round 1 or 2, one after another ([later together](recovery-after-an-outage.md)). That includes genesis, since an unused
log can be a backup too. In the simulator, with 120 validators on the reference network at 4,000 transfers/s, all killed for 1 s:

| Started again | First commit after the start | Full block rate after |
|---|---|---|
| All | 1.1 s | 4 s |
| 90 | 2.0 s | 6.5 s |

A validator that restarts beside a moving chain abstains nowhere. An abstention starts the others' timeouts, and 30 of them would
start those at 51 votes instead of 81, so round 0 gets one only when the others lack a quorum or the height is overdue.

The worst case is a chain that needs a few restarted validators: 35 of 120 down, and 10 more killed for 1 s. The other 75 have no
fence, so at first they waited out every timeout of the rounds that could not succeed, raised their propose timeout, and penalized
those rounds' proposers. Anyone may abstain, so now they do as soon as abstentions leave no quorum among the validators that are up:

| | Time per height below the fence | p99 of the run |
|---|---|---|
| Waiting for timeouts | 4 s | 16.7 s |
| Abstaining too | 0.5 to 1.5 s | 6.2 s |
| Protocol 1, which resumes from the log | | 6.4 s |

At a fixed cadence of 2 s, a fence of W = 6 heights kept a restarted validator out for 12 to 14 s by arithmetic (0.1.0: 10 s),
although heights hardly overlap there. Block times cannot bound the fence, since a validator prevotes nil on a block from the future.
So it now signs only as far above its tip as 2 s of minimum intervals reach, and the fence shrinks to match. The price is that at
that cadence a height slower than 2 s delays the next.

## What the simulator found

- Its own bookkeeping was wrong first. It ended a machine's time in the faulty third at its second precommit, which under a round
  fence comes while the log is still lost. It then wiped a second machine and reported a stall. Only precommits of round 0 count now.
- Its Byzantine machines reset their signing logs whenever they were ready but not signing. That is now true at every start, so
  they kept restarting and never attacked; the test that twins can fork the chain noticed.
- Two scenarios and the lying peer watched only the old answer type, and passed without testing anything.
- Seed 1001267 at c11fcc5 stalled for a reason that 0.1.0 shares. Two honest validators had installed a snapshot of a height whose
  block only Byzantine ones had committed. Without that block they could offer neither it nor a snapshot, and the chain needed
  those that were still below. A validator now keeps its snapshot's certificate.

That was the only failure in 20,000 fresh seeds at c11fcc5. There, random runs catch `skip-round-fence` at seed 351.
