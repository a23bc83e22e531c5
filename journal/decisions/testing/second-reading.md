# A second reading of consensus changes and of changed tests

Five consensus changes had one author and no reader. Many tests had also changed, and a fault
test may be replaced only by one as strict. A model that wrote none of this read both.

## Consensus

Reading found no schedule that breaks agreement or stalls permanently. These suspicions were traced through the code, not run:

| Change | Suspicion | Why it does not hold |
|---|---|---|
| An inactive height fails round 0 and prevotes in round 1 | It precommits a block in round 1, or drops a lock early | Only round 0 has the chained precommit, and only an active height releases a lock |
| The same | The round fence assumes that a later round follows a durable parent | It needs only a quorum's durable votes of the previous round, and a nil precommit is one |
| The same | A predicted orphan stays invalid | The list is rebuilt in every turn, and is empty for the active height |
| The step restarts from the signing log | A remote signer's queue holds the old ballot and a different new one | The signer refuses the second. A lock without its precommit only restricts |
| The same | A fence that rises and falls drops a ballot while signing stays on | The validator abstains in that round |
| A precommit of protocol 1 waits for its parent's sync | It blocks the queue permanently | The sync was requested with the decision |
| Reads in a stall need every known epoch | A future epoch's firms are no peers | The latest known epoch is always among the peers |
| Orders | A false order's execution is used for another block | The data hash is checked, and the parent, time and proposer are compared. Execution has no other input |
| Background execution | It starves commits or overlaps an installation | Its completion applies blocks before any new job starts. An installation waits for it, and then suspends the pipeline |

## The fault that a weakened test hid

The block log's power-loss test skipped 0 to 2 heights, and was changed to skip always 2. Only a skip of 1 leaves a gap there.
With that case restored, seed 12 failed: `Open` took a gap for damage whenever it verified from below it.

A validator does that after its ledger's checkpoint is damaged. It then deleted every block above the gap, even a gap that repair had
filled, and marked its signing log lost. An archive can have a gap too. Now `Open` accepts a gap, the replay ends at a block that is
still missing, and the validator takes a snapshot, as it does below a pruned base. `TestDamagedCheckpointCostsNoBlockAboveAGap` fails
on the earlier `Open`. An archive with an unfilled gap takes no snapshot by itself, and needs an imported one.

## Tests that were weaker

| Test | Change | Now |
|---|---|---|
| The block log's power loss | Above | Restored. A skip of 0 is an error of `SkipTo` |
| The importer's model | Accepted errors about pruning in runs that never prune | Accepted only after a pruning |
| Four consensus scripts of inactive heights | Pinned to protocol 1 | Each plays both |
| Latency, the worst of eight seeds | Four limits were raised | All are restored and met. At first `abstain` failed even the raised one (0, 0, 5, 0, 5, 0, 6, 0 rounds), and `race` had 1,095 ms in one seed. After further changes to the pipeline they had 0 rounds and at most 819 ms |
| Latency scenarios as a whole | Left `go test ./...` | Unchanged. Only `make test-latency` runs them |
| Full blocks of 120 validators over slow links | Runs with the earlier peer protocol, since the new one names no batch that others lack | Unchanged. In one run with the new one, all 660 batches were final after 14 s, in blocks of round 0 |
| The simulator's minimal quorum | Keeps a firm that each lagging or joining member knows | Unchanged. The limit is real, and in the guarantees: a validator that knows no running firm never catches up |

## Tests that are as strict

| Test | Reason |
|---|---|
| Votes under a guessed epoch | Withholding the early offers keeps the original schedule |
| Power loss during a snapshot join | Expects a better outcome. It now also forbids a missing ledger |
| A retry after a snapshot | Either receipt is compared exactly, and the conflict that follows needs the snapshot's IDs |
| The download's grace period, the relay's oversized bundle, and the tests of deleted controllers | Their mechanisms are gone. Budgets per batch bound a bundle, and have tests |
| Imports that pruned blocks could hide; atomic files | They expect more refusals, and check the amount credited |
| CSV columns, the invalid UETR, rejoin, the audit's model of protocol 3 | Old expectations remain. A valid UETR has its own test |
| 20,000 holds under protocol 2 | Protocol 3 has other limits, with their own test |
| A range across an epoch change; peers that do not serve blocks | The same assertions, in a setup that still reaches them |
| Slot hints | Replaced by tests of stale and foreign resolutions |
| The simulator's disk audits, liveness check, operator and limit on rejected changes | Their exceptions concern faults that the earlier simulator lacked. Liveness now also requires every operation to end |
| The simulator's precommit order and durability | They follow the early round, which `spec/chained.pml` checks |

The test of a restored validator's schedule requires that its proposals win, which a substitute's need not. It passes, so it is unchanged.
If it fails on a block of the same round by another candidate, exempt that case alone.

## Hashes from a marshaled state

`shorthash` reads digests from the marshaled state of `crypto/sha256`. Go promises only that later releases can read that state. If
one buffered a whole block, all short inputs would share a digest and false proofs would verify. The package's test would show it, but
a firm builds the SDK with its own toolchain. The package now checks one digest when it loads, and panics on a difference.

## Duplicates and dead code

Outside generated files, the pairs of similar lines that were looked at are import lists and field lists. `deadcode` found four functions
that only tests call: three of the public package `chain`, and `governance.SignDescriptor`. No handwritten file exceeds 600 lines.

## The clients, the ledger and the back office

Another model read every changed line outside tests since commit 2ddda01, about 19,500 lines of diff, in `chain`, `client`,
the TypeScript client, the command line, the ledger, the back office, `submission` and `operator`, and compared the firms' and the format pages
with it. It found no fault that gives a wrong answer. This was reading, not a search with new tests.

| Found | Change |
|---|---|
| The format page said that encrypted details XOR and hash the two *Ed25519* keys. Both clients and the vectors use the X25519 forms, so a reader built from the page decrypted nothing. The error came with a rewording, in commit ebf238e | Corrected, and checked against the first 32 bytes of a vector |
| The API page had no step for `daily_limit_exceeded`. One comment cited a journal file that was never written, and one the wrong file | Corrected. The reason for batches of up to 48 KiB is only in commit 9336815: a tenth less CPU time per transfer at 110,000 transfers/s |
| Only tests called `governance.SignDescriptor` | Removed |
| Written twice or more: the cut of a text to a memo, the supplement of camt.053 and pacs.008, the reasons for which a rejected group consumes its legs, and the export of a prepared operation | One function each. `duplicates` reported none of them, since each has under six lines |
| The command that submits had 96 lines. Checks of answers and of prepared files were in files with other jobs | Split or moved |
| The importer had a type `validator`, and names such as "judge", "inquiry" and "lookalike" | `fileValidator`, "evaluate", "query", "ID collision" |

Left as it is:

- `blockRun` has 50 methods, `Ledger` and the importer's `fileValidator` 49 each. `checkPrecondition`, `isIssuer` and `recordReader` are outside them only for the limit.
  A split by state would move the order of consensus-critical checks, which is no change for the day of a release.
- The sum of a payer's legs is computed in the ledger and again in `prepared submit`, and an ID's key in `chain` and again in `idindex`, which avoids an allocation.
  Sharing them needs a new public function.
- `answerHold` rebuilds an open hold's record where it could decode it. Decoding would make the mutation `end-hold-twice` panic on an absent record instead of paying twice.
- `VerifyMember`, `VerifyRecord` and `NewMerkleTree` have no caller outside tests, and are public.
