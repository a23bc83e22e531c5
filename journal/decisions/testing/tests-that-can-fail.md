# Tests that can fail

**Problem.** A review of release 0.4.0 listed twelve places where a test failed, was flaky or had been loosened. A model that wrote none of those
tests went through the list, and through the tests that later fixes had changed.

## The twelve findings

| Finding | State |
|---|---|
| K53: `make test-latency` fails | The [race of two substitutes](../../bugs/consensus/substitute-skipped-while-it-yields.md) is fixed, and CI runs its seed. 19 of the 19 tests that need `-seeds` were run to their end with eight seeds, among them the one that failed. They and the package's other tests pass. CI still skips the tests of distributions, which take an hour of processor time. |
| K54, K55: the audit's large profiles failed, or ran only on earlier code | Not run for this entry. They need more than four cores. |
| K56: the limit for a needed slow site rose by 5 s | Already back at 20 and 25 s. |
| K57: the gateways' operations escape "no client submitted" | Closed as described below. **Open:** once an ID's retention has ended, the model still learns from the result whether the ledger has forgotten it. The manual allows either, and another check still forbids a second payment. |
| K58: large records skip the forgeries | They get six, which the seed selects. Run with the censor's record, not with a large one. |
| K59: no test of refused relayed batches; a zero in an ancestry window passes | Both have a check. The first bounds a peer to a quarter of a core, which is **weaker** than the deleted test: that stopped after one group of signatures, but the quota is now known only after the verification. A zero needs a snapshot at or above its height in that validator's log, or injected damage. |
| K60: race runs of the virtual clock use one thread | **Open.** The crash is Go 1.26's. The detector needs no second thread for unordered accesses, but misses what only another interleaving executes. |
| K61: earlier reproductions no longer run | Ten of the present cases were ported, as below. The older set was not. |
| K62: the audit's coverage | CI runs the gateways and TypeScript under random faults, and through an upgrade from 0.4.0 under faults. **Open:** power loss, full disks, forks, floods by laggards, access control and the operators' commands. |
| K63: flaky tests wait longer | Read, not repeated on a slow machine. The retries repeat only after a timeout or an expiry, and the other changes concern the set-up. No assertion was lost. |
| K64: excused results, and missing inputs | The exemptions for `data verify` and for an old record's kind are gone. The age of a block stays unlimited behind a read barrier, which has its own check. A test fails without its earlier release, or without a schema in a named directory. **Open:** CI has no schema of camt.053.001.02, camt.054 or pacs.004. |

## What a gateway may build

| Option | For | Against |
|---|---|---|
| Record the batches in a proxy (not built) | It is how the other clients are checked | It shows only that a gateway sent what it signed. It also adds a hop, and turns a refused connection into a reset, in every profile. |
| Derive the permitted operations from the hubs' requests (chosen) | It reports an accept, a cancel or a kind of payment that nobody requested | It does not recompute derived keys, so any cancel under a `key-` or `ref-` ID passes |

The SDK's new `VolumeError` failed the audit with a flood, as a permanent refusal. It is now admitted only for a signer that has flooded, and the ID still needs a definite answer.

## Ported reproductions

Ten cases needed protocol 4, batch version 1, an old signer, no reported gap, or the old exit status of `status`. Release 0.4.0 now does the set-up that the
current program refuses. Under protocol 4 it runs one validator, so that each quorum needs two current ones. All ten and their controls show no bug.
They were not run on a build with the bug, so that they can still fail is known only by reading.

## Tests that later fixes changed

| Test | As strict as before? |
|---|---|
| The table of waivers in `rejoin`, and the simulated late validator | Yes. "Decided height" moved to the signing log's test and the end of the simulation. |
| The voter's tests of a lost log | Yes, with one more refusal. |
| `TestSnapshotOfABranchThatAnEarlierReleaseAbandonedIsNotInstalled` | No: any higher height passed. It now allows one block, and compares the hash. |
| The messages that cross a slow link | No: a fragment could hold a block. The type inside it is now checked. |
| The p50 of a slow site with 2 s blocks | No: 4 s, where the known issue had expected 3 s. It measures 2.6 s, and the limit is 3 s. |
| The recovery at 5 Mbit/s | No: 10 s and eight declarations, for 5 s and four. The recovery takes 2 s, and has its limit again. The second bypass is a known issue. |
| `TestProposalThatIsSkippedDuringItsSyncRarelyFailsARound` | Equivalent: one failure at any number of heights, for two failed heights. It counts five without its fix. |
| The damaged segment in the runbook's test | No: nothing covered damage in a running validator. `TestRunSavesAheadOfPruningInFewFilesAndRebuildsADamagedOne` now does. |
| `TestOversizedBlocksCauseNoStallWhenProcessorTimeIsShort` | It passes only with its seed: seeds 2 to 8 have gaps of 11 to 15 s. It is unchanged, and seed 2 is a known issue. |
