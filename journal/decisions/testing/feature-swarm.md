# Random seeds that draw features

## The problem

100,000 seeds had passed on code with one fork and several permanent stalls. Each of those needed two or three features at
once (a snapshot across a membership change; a standby and a chained lock), or code that no seed ran: remote signers,
observers, repair. Seeds drew kinds of fault, and every run ended with all faults undone. Half of the runs then kept a
bare quorum, but only until a few blocks had committed, and clients kept waking every validator.

## What a seed does now

- It draws from 15 features. The seed's number selects one ordered pair, so 210 consecutive seeds force every pair twice.
  The other features are added with probabilities from 0.05 to 0.35. One run in six has no forced pair.
- Coverage counts the features that *occurred*, not those drawn. The two differ widely: see the first measurements below.
- The faults end at the instant at which the firms outside a minimal quorum lose power, so the quorum inherits whatever
  state they left. The rest returns only after the quorum has committed and settled every pending operation.
- Two invariants are checked after every step that creates, renames, truncates or removes a file of a block log, on a copy
  of the disk that has lost power: each lock has its block, and a validator started on that copy can export a snapshot of
  its height. The second is checked whenever the tip's block is missing, and at 4% of the other such steps once a log
  is pruned, since it costs a whole start. Whether a peer that is behind *asks* for that snapshot is left to the liveness check.

## Options

| Option | Result |
|---|---|
| Independent faults only, with more kinds | Not tried beyond the 100,000 seeds that had passed. The stalls need one validator alone to decide or lock at one height, and a second event within the next second |
| Three episodes (an absence, a confined decision, an orphan lock) with random participants and follow-ups, often at an epoch's start, among the random faults | Chosen. They were written with the known faults in view, so catching those shows less than the new findings do |
| Adapt the draw to the coverage so far | Rejected: a seed would no longer determine its run |
| A second copy of the remote signer's rules in the simulator | Removed. `remotesigner.LocalSession` runs the production rules; only the session is modelled |
| A standby as a second disk of one machine | Rejected: a paused process could not resume beside its replacement |
| Run `internal/node/repair` | It has goroutines and timers. The simulator makes its calls to the block log instead |

## Coverage

The first draw gave 500 seeds in which a confined decision occurred 80 times, and an activation 43 times. Episodes timed out,
because the load was one transfer a second, the block interval was 2 s, or other faults had stopped the chain. Such runs now
have a faster load, and end the other faults if no block commits. Data loss occurred in 8% of runs, since a Byzantine firm
of four uses up the fault limit; its probability went from 0.15 to 0.35, and those of the adversary's features went down.

Runs in which both features occurred, in seeds 40,001 to 45,000, all of which passed. The columns are in the order of the
rows, so the diagonal is the feature alone. The rarest pair has 63 runs.

```text
failover                  1333
observer                   195   702
snapshot                   626   299  1756
interrupted installation   191    89   408   549
membership change          273   152   420   157   963
key rotation               354   175   466   143   189  1177
activation                 219    77   332   102   201   224   789
repair                     191   109   398   123   141   142   123   630
data loss                  256   174   384   117   206   180   168   168  1041
confined decision          350   212   492   166   241   279   189   160   206  1120
orphan lock                340   162   412   151   244   293   192   139   188   296  1065
false pruning claim        213   115   332    99   159   182   102    92    73   208   187   726
retired key                173    83   240    77    96   604   133    82    63   130   163   104   609
mutated message            202    94   241    78   135   159   119    86    73   162   167    99    87   696
Byzantine voter            471   230   509   161   304   350   238   187   155   317   342   228   172   227  1756
```

## Known bugs put back

On the code with only the vote cache repaired, 112 of the first 500 seeds failed: the panic in a rejoin answer, the signing
log marked lost by a retired key, the false fork evidence, the deleted locked block, the interrupted installation, and stalls.

`scripts/check-mutations` puts five of the faults back. Seeds until the first catch, from three different first seeds:

| Mutation | Fault | Seeds from 40,001, 41,501 and 43,001 | Caught by |
|---|---|---|---|
| `cache-votes-by-index` | A vote verified under a guessed epoch counts after a snapshot | 104, 217, 601 | Evidence with an invalid signature; an honest peer rate-limited |
| `keep-stale-answer` | A rejoin answer names a tip that a crash takes back | 90, 116, 200 | Liveness |
| `snapshot-drops-locked-blocks` | A snapshot deletes a locked block | 2, 36, 29 | Retention |
| `ignore-only-snapshot` | Only a snapshot holds the last decided height | 42, 19, 29 | Liveness |
| `import-lock-without-header` | A standby cannot see that its lock is void | 35, 5, 339 | Liveness |

The vote cache is the least reliable catch. On later commits it needed 100, 881 and 4,687 seeds, and three attempts of 1,000 to
1,200 seeds missed it, so about one seed in 1,000 finds it.

Two were missed at first, in 600 seeds each:

- **The vote cache.** The victim must be within six heights of the vote when it verifies it, and the snapshot must land
  below that vote. Absences overshot. They now often hold the chain near an epoch's start. The adversary also had to send
  its votes again after the snapshot, and a checker now reports evidence with an invalid signature, which is far more
  frequent than the fork.
- **The imported lock.** A fifth of the runs had one height in flight, and so no chained lock, and the episode waited only
  1 s for it.

A wrong guess: a seed that failed with one mutation counted as a catch, although it failed through an unrelated open bug
that the unmutated run happened to avoid. The table is valid only on code whose own seeds pass.

## What the seeds found

| Finding | Rate | Resolution |
|---|---|---|
| A standby served reads in a stall although its signer's floor was above its height | 3 in 500 | Fixed |
| Another validator counted such a standby as caught up, and served stale reads | 1 in 5,000 | Fixed: a standby announces that it is behind |
| A power loss during a second snapshot left a validator without the certificate of the first, so it could serve nothing | 1 in 500 | Fixed: the certificate is kept |
| A validator that started behind its own key rotation took a retired key's vote for a far height as its own | 1 in 200 | Fixed: the vote waits until its epoch is known |
| Pruning dropped a repaired block while its damaged segment stayed | 1 in 44,400 | Known from reading; fixed |
| With a damaged checkpoint and a damaged backfilled block, every start failed | 1 in 44,400 | Fixed: the start removes that extent |
| Under protocol 1 a remote signer logged a precommit before the parent's certificate was synced. After a crash the validator could not express that round, answered no rejoin request, and a minimal quorum stalled | 1 in 100,000 | Fixed after release 0.2.0: the request waits for that sync |
| A round fence was withdrawn for a moment while a prevote waited for its block's sync. The voter dropped it, the consensus machine never asked again, and a minimal quorum stalled | Once, after the 100,000 | Fixed after release 0.2.0: when signing resumes, the step comes from the signing log |
| A validator served reads in a stall on the word of its epoch's quorum, while a newly admitted firm with most of the next epoch's stake had continued alone | Once, after the 100,000 | Fixed after release 0.2.0: every known epoch must confirm the height |
| A standby imports a valid lock whose block only the replaced machine has | By reading | Fixed: prevoters keep the block |
| Every holder of a block fails over at once; or a standby knows no validator that has its blocks | 2% of runs | A documented limit, since a signer holds no blocks. The simulated operator starts the replaced machine |
| A validator is behind the admission of every firm that still runs, and can connect to none | Seen once, after admissions got large stakes | Fixed after release 0.2.0: [any dialer may prove the epochs](../consensus/unknown-peers.md) |

That operator could hide a stall, so it acts only if the stopped machine has the block and no honest peer of its partner does.
An archive that is more than the heights in flight behind gets an operator too, who allows a snapshot.

The simulator itself was wrong seven times, the last four at a few seeds in 100,000:

- It audited a disk that it had damaged under a running process.
- It expected restored blocks in a gap to outlast pruning.
- It gave the only honest firm of a run two remote signers.
- It audited a remote signer's disk that a fault had wiped since the signature.
- One Byzantine firm replayed another's evidence, made with retired keys, to a validator that was still in their epoch. The
  guarantees exclude that.
- Its operator switched a firm between two machines every 5 s, each time for a lock that was not yet needed, so that the
  firm never rejoined.
- That operator did not know of a lock whose precommit was signed but never sent.

Of 100,000 fresh seeds on release 0.2.0, six failed: five through those errors, and the stall under protocol 1.

## Sweeps after the release

Each row is 100,000 fresh seeds unless it says otherwise. None found a fork, a double signature, or a wrong outcome of a transfer.

| Commit, first seed | Failures | Cause |
|---|---|---|
| fdd03bb, 3,000,000 (one part of 6,250 ended early) | 5 | Two: the reference model lacked the limit on rejected changes. Three: a joiner that knew no running firm. |
| ff5bb50, 4,000,000 (four parts of 7,150 were not read to their end) | 1 | The checker expected a lock below a remote signer's floor. It now exempts every process there, not only a superseded one. |
| a5f52e8, 5,000,000 | 1 | **A stale first read.** A round fence made a validator ready below the last height in flight, while the next epoch had continued alone. |
| ed2267a, 6,000,000 (two parts of 5,000 ended early) | 1 | A simulated client drew the only honest one of 42 machines too rarely. |
| dde583c, 7,000,000 | 2 | **The stale read again**, where the fence's quorum included the validator, whose own precommit had completed a certificate. **A node that never asked for a snapshot**: the least height that it needed was 0, which also means that none is. |
| Two short sweeps, 8,000,000 and 9,000,000 | 2 | A joiner that knew no running firm. |
| The fixes of those, 10,000,000 (four parts of 5,000 ended early) | 2 | See below. |

**Wrong guess:** that a height fence bounds the chain. It does so only above the heights that the key itself has passed, so readiness now
has its own test: a quorum of some height's own epoch has passed no round there, and neither has the key.

**A chained precommit without its parent's** (seed 10,000,853) was an error of the checker. **Wrong guess:** that a decision had dropped the
parent's precommit from the voter's queue. A trace of the releases showed both leave in order, 16 ms apart, while every peer was restarting, so
neither was in a frame. The child's was first sent 2.3 s later, when the signing log had pruned the parent's height. Below the log's floor
the checker now uses the recorded release; above it, still only the synced log.

**A stall with nobody Byzantine** (seed 10,035,720) had nothing to do with its snapshots. A machine copied "the signer's log is lost" into its own
log and was replaced. Its partner brought the signer past the fence. Fifty seconds later the first machine returned, still marked lost, and
withheld the rejoin answers and votes that the chain needed. A session with a clean signer now ends a loss that was only copied, unless the
signer's floor is below the local one, as that of a copy from before the loss would be.

**The joiner** (seeds 8,090,861 and 9,047,459) is in [its own entry](../consensus/unknown-peers.md). The minimal quorum no longer keeps a firm for it.

Two earlier changes to checks had a second reading. The exemption below a remote signer's floor now covers only a process whose session another
has held since. The block log's power-loss test allowed a base one height too high after a skip of one height, and no longer does.

After those fixes, while consensus timing and the data path kept changing:

| Code, first seed | Seeds | Failures |
|---|---|---|
| The changes of c736597, 11,000,000 | 64,000 | 0 |
| 55e650c, 11,200,000 | 51,000 | 0 |
| Soon after 48caf94, 11,400,000 | 87,000 | 2: a panic that this commit had introduced |
| 5d72514, 11,600,000 | 122,000 | 0 |
| 57724aa, 11,800,000 | 51,000, when it was last read | 0 |
| 8629df8, 19,000,000 | 100,000 | 1: a validator that could not start again |
| 10a9108, 19,200,000 | 102,000 | 0 |

The panic needed a duplicate instance to be found in the turn that decided the height: the driver stopped signing at a height that the
pipeline had just dropped. 5d72514 has the fix and a script. Each sweep ran in twelve parts of consecutive seeds, 16,000 apart, and was
stopped when newer code was ready, after the current thousand seeds. Seed 11,762,556, with 120 validators of which many equivocate, passes but takes
five minutes and over 5 GB.

In seed 19,057,118 a snapshot left a gap, the backfill filled it, and then both the ledger's checkpoint and a fetched block were damaged. A start
verified the segments and the fetched blocks below them, but not those in a gap, so every replay ended the process. The chain went on without
that validator. A replay now stops there as it does at an empty gap (10a9108). The last sweep had 25 parts, 5,000 seeds apart, and was stopped
once 102 of its 125 thousands had ended.

One seed of the first sweep ran for minutes. Faulty firms held exactly a third of stake and abstained far ahead, so an honest validator passed
thousands of rounds at network speed. Progress is not promised there.

## Cost

On a 32-core machine that other work kept saturated, a seed took 0.29 CPU seconds before and about 0.35 now, so 100,000 take
ten core-hours. In the first profile the retention checks were 6% of the time, and the clients' retries 9%; the rest was the
replicas' own work, without a peak. Most runs now suspend the load at 20 pending operations, whose gain was not measured alone.
