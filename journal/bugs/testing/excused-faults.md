# Checks that excused a fault

**Found by** a model's reading of the checkers. The [checks of storage](simulator-storage-checks.md) have their own entry.

| Excuse | Now |
|---|---|
| The simulator allowed 60 s until a commit whenever a machine was faulty or down | 30 s in every run, which is stricter than the promise: it leaves no time for "a few rounds" |
| A scripted operator restarted a standby that lacked a block | Removed, with the [stalls](../signer/failover-stalls.md) that these two hid |
| A restarted validator could answer a pipeline's depth below the chain's height at its start | No height below it |
| The audit allowed 45 s until a receipt | 30 s |
| The audit ignored a final lookup or block read that failed | Each must succeed within 45 s, unless the block is older than the retention and is refused as pruned |
| Those retries lasted until a block that was pruned too early had expired | Its age counts at the first refusal: `TestFinalReadExcusesOnlyABlockThatHadExpiredAtItsFirstRefusal` |
| The audit checked only that a hold with the outcome `released` was released | A hold or cancel with the outcome `settled` must not have been released at the client's height before the call. One run checked 182 |
| A joining validator could be ready 28 blocks behind | 16 again, with a [fix](../operations/ready-before-catch-up-is-applied.md) |
| Two bounds of the latency tests were replaced by other workloads | Restored as [known issues](../consensus/slow-processors.md#restored-bounds) |
| No test had a silent relay under high load | `TestSilentRelayUnderHighLoadKeepsP99BelowTwoSeconds`: p99 1.3 s at 36,000/s |
| Only `make test-latency` had the race of a replaced proposer | `TestReplacedProposerThatRacesWithItsSubstituteKeepsP99BelowOneSecond` |

The audit keeps 45 s, and the simulator 120 s, until every validator votes again and every operation has its outcome. No promise
bounds that time, which depends on the size of the backlog and of the download.

Two more gaps were already closed: `TestTheScanFindsDamageAndNoForgeryRepairsIt` damages the first segment, and validators in tests lack the capability of root to write despite file modes. They keep the one to read.

## Two known bugs that random runs had stopped finding

Two fixes gave the system a second way out of a stall, so that no seed failed under two mutations, and scripted tests took their place.
That lost coverage: the first way is still needed when the second is unavailable. Random runs find both again.

| Mutation | What hid it | Change in the simulator |
|---|---|---|
| `ignore-only-snapshot` | A snapshot now comes with its last blocks | Some come without them, as those of earlier releases do |
| `import-lock-without-header` | The standby passes the signer back | A request for a failover because of a void lock is a violation, and more locks become void |
