# Remote signer

## Problem

The round fence covers a validator that restarts from an old disk. Two cases start no rejoin or defeat it: a snapshot with
memory, and a standby beside the original. A restored validator also forgets its lock. Only state on another machine
covers these, and regulated firms want the key off the validator anyway.

## Uses of the consensus key

| Use | When | Through the signer |
|---|---|---|
| Proposals and votes | Three times a height | Logged, in the session |
| Compact block | With a proposal | In the proposal's request, so it adds no round trip |
| Abstention | Below a round fence | Not signed, but a promise that must survive a restore, so it is logged there |
| Skip request | For an absent proposer | Unlogged, on its own connection, so it waits for no sync |
| Peer identity, API address, the secret behind the API's CA | At start | Unlogged |
| The API's TLS handshake | For every client connection | Unlogged, on a third connection |
| Governance changes, descriptors | By an operator | No request exists. The operator signs on the signer's machine. |

Unlogged requests carry the message, and the signer checks its tag against a list. Typed requests were the alternative,
but would repeat five encodings in the signer for the same result: Ed25519 signs the whole message, tags end in their only
zero byte, and so no accepted message is also a ballot. The test builds real ballots, changes, descriptors and batches.

## Options for the lock

1. **Refuse conflicts only**, with a high-water mark. Two processes could then vote alternately, and one could prevote
   against a lock that the other took. Each vote would be unique, and agreement still lost.
2. **Enforce the lock in the signer.** With chained precommits a lock is void when its parent loses, so the signer would
   have to verify certificates and follow epochs. That is a second consensus implementation.
3. **One session at a time, which starts with the signer's records** (chosen). The validator adds them to its own log, and
   the consensus machine takes them as it does after a restart. TLS's sequence numbers tie a session to one history: a
   restored memory image cannot continue a connection that has moved on. Two clones can send the same record number, so
   each answer names the digest of its request.

Option 3 does not stop a compromised validator from ignoring its lock. That one counts as faulty, as before.

## What the design had to add

- **A ballot outlasts its session.** The machine asks for each vote once. Dropping the ones in flight when the signer dies
  would stall a round that needs them, since no timeout starts without a quorum of votes. So they are sent again. One that
  was chosen without a lock that the new session brings becomes nil.
- **The standby waits before it opens the mesh.** Peers keep the process that connected last, so a standby that only lacked
  the session would cut off the original, and neither would vote. For the same reason a process that finds the session taken
  exits, and a restarted signer keeps the session for its previous holder for 1 s.
- **Heartbeats come from the client's own goroutine.** From the event loop they would stop during a long replay, and two
  processes would take the session from each other for ever.
- **An unknown vote of the own key** used to mean a duplicate instance. A resumed process sees the standby's votes before it
  notices that its session has ended, so it now compares with the signer's records first.
- **Without a session, or below the signer's floor, the validator answers no rejoin request**, since it could understate
  its height or rounds.
- **A dead signer broke the API.** The SDKs pin the consensus key in the handshake, so killing the signer would have cost
  new connections and not only votes. The key now also endorses the API's P-256 key at start, and that is presented while
  the signer is down. Using it always would save a round trip per handshake, but release 0.1.0's clients would fail.
- **One sync, not two.** The validator's log is a copy that no vote waits for, synced every 512 records.

A validator whose own log is missing still waits for its height fence, although the signer knows every ballot. It has also
lost the blocks behind its locks, and may understate its height. So an empty standby cannot end a stall by itself.

A lock that comes from the signer may name a block that this machine lacks. The validator fetches it from the voters; until
then it cannot see that a chained lock is void. That costs at most its votes at one height.

## Measurements

`bench --validators 12 --rate 2000 --seed N`, with and without `--remote-signers`, seeds 1 to 5 in rotating order, on 32 cores
that other work kept at a load average of 31 to 108. Each signer ran on its validator's machine and disk, with a key file.

| Network | Keys | p50 by seed, ms | Median | p99 by seed, ms |
|---|---|---|---|---|
| `--topology reference --duration 20s` | Local | 372, 369, 389, 374, 367 | 372 | 501, 527, 542, 512, 491 |
| | Signer | 371, 359, 403, 361, 367 | 367 | 500, 497, 929, 495, 487 |
| No topology, `--duration 10s` | Local | 21.3, 20.6, 20.3, 21.9, 19.7 | 20.6 | 40, 33, 34, 39, 37 |
| | Signer | 22.7, 24.0, 21.0, 23.3, 25.7 | 23.3 | 43, 64, 36, 78, 51 |

On the reference network the spread is larger than the target of 5 ms, so it shows only that there is no large cost. The run
with 929 ms coincided with the load rising from 72 to 108; it was not analysed. Without link delays the signer adds 2.7 ms to
the median p50, and 0.7 to 6.0 ms by seed. Its p99 is worse there too, probably because each vote needs two more wake-ups on a
busy machine. A signer on another machine adds its round trip three times per block, and an HSM its signing time.

The next attempt was the same `bench` at 4,000 transfers/s for 40 s on five otherwise idle 8-core machines, a seed each. It kept
them 75 to 80% busy, and the block interval follows the CPU, so it was no better: p50 went from 432, 381, 386, 395 and 397 ms to
427, 404, 381, 389 and 425 ms with signers.

What settled it was a machine per validator: 12 two-core virtual machines with the reference round trips, each with its firm's
client and signer, `steady` at 4,000 transfers/s for 30 s, in rotating order, on the code of f9d753b. Processors may differ
between the machines. A fourth run with signers was lost, since its files were collected before it had ended.

| Keys | p50 by seed 3, 4, 5, ms | p99, ms |
|---|---|---|
| Local | 391.3, 381.2, 381.9 | 499.2, 507.4, 477.5 |
| Signer | 394.8, 381.6, 385.8 | 511.0, 501.8, 491.5 |

So it adds 0.4 to 3.9 ms to p50. That leaves little of the 5 ms for a network round trip or a slow HSM; neither was measured.

## What a second reading found

A compromised validator could ask for a ballot in each of 2^30 rounds, until the log's export exceeded a response and no session
could open. The log now holds at most 200,000 votes. It can still report any applied height, after which the signer refuses
every lower one. Only a signer that verifies certificates could tell, so the runbook replaces the log instead.

## A bug that the tests found

Creating many signers in one process failed with "directory is in use". `flock` belongs to the open file description, which
a child shares between fork and exec, so closing did not release it. `Directory.Close` now unlocks explicitly.

## A standby that could not vote

With four firms, one of them stopped, and a standby set up without `data/`, a pause of the signer for 5 s stalled the chain
permanently. Two mistakes met.

**The pause handed over the session.** The validator closes its connection after 2 s, and the resumed signer served whoever asked
first. Only a restart of the signer reserved the session.

| Option | Against it |
|---|---|
| The signer detects its own pause | It misses a cut link, which silences both processes alike. |
| Reserve the session for 1 s after it ends | With a longer cut, the reservation ends before anyone can reach the signer. |
| A new process must find the session free for 1.5 s, counted from its own first request (chosen) | Every failover and every restart of such a validator takes 1.5 s longer. |

A process that can reach the signer for 1.5 s shows that the previous holder could too. The check of the keys now follows
the refusal: before, a standby made the token sign five times a second.

**The standby counted its empty log as lost.** That alone stalls a real failover, so a better handover was not enough. The
section above gave two reasons for it, and neither holds. The standby cannot understate its height, because it answers only above
the signer's floor, and then with the signer's rounds. And a standby with an old copy of `data/` lacks the blocks behind its locks too.
Marking the empty log *restored* was the cautious option, but restored stake counts only up to a third and not at all under
protocol 1, so two of four firms that fail over in one site outage would still stall. Now only the signer's log can be lost. The
validator's copy is completed at each session, whether it was missing, damaged, copied or rolled back, and the fences apply as at any
start. In return the validator derives no fence, and so answers no client, before it has the signer's records and has reached its floor.
What is given up: if both machines are rolled back and only the validator's rollback is detectable, that is no longer detected.

## A signer that is connected and useless

The status said "votes" whenever a session was open. A signer restarted with a wrong key opened sessions, failed every ballot,
and was asked again without delay, so the report alternated and mostly read "4 of 4 validators vote". Comparing the key lists at
each session would have fixed that case, but not a broken token beside a working key file, or a signer that refuses ballots. So the
status follows the outcome: from a failed or refused ballot until the next signature the validator reports that it does not sign,
tells its peers so through its fence, and retries every 200 ms.

A token that takes 130 ms per signature costs nothing until a quorum needs it; then p50 rose from 94 to 1,063 ms. The validator now
reports the shortest wait of its last five ballots, for the signer or else for its own disk, and warns from 50 ms. The minimum, not
the median, so that a busy moment is no finding. Other firms still see this validator as voting: they get votes in bundles, through
relays, so a lateness measured there could name the wrong firm.
