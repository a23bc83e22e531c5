# Upgrading a running 0.1.0 chain

## Problem

The parts of protocol 2 were written separately, and each tested protocol 1 against the new code's own idea of it. One
test ran the real 0.1.0 validator, but on homes that the new code had written, and with new clients. Nothing showed that
the release's own files and clients outlast the upgrade.

## How a test gets the old program

| Option | Verdict |
|---|---|
| The test builds b0af144 from the git history | Built first. In a clone without a network it fails, since the release needs other module versions, and a cold build took a minute of each first run |
| Commit the binary, or a copy of the source | 32 MB for one platform, or a second tree |
| Replay recorded frames | Shows that they decode, not that the old program accepts the answers |
| An environment variable names it, and CI builds it | Chosen. Without it, the audit runs the current program on protocol 1, and the fixtures cover stored data |

On separate machines, the release's own `bench` prepares the homes, plays the load and audits it, so the clients and the
judge are both from before the change. `scripts/play-upgrade` adds only the operators' documented commands.

## On separate machines

Twelve two-core virtual machines in the six reference sites, with six more for the clients; their processors differ by up
to a factor of 2. One run of 150 s at 4,000 transfers/s, on 8672792. Percentiles are those of 10 s windows.

| Time | Phase | p50 | p99 | Slowest |
|---|---|---|---|---|
| 0 to 10 s | Release 0.1.0 | 427 ms | 562 ms | 595 ms |
| 10 to 70 s | One binary is replaced every 5 s | 424 to 427 ms | 561 to 572 ms | 648 ms |
| 70 to 90 s | The vote; protocol 2 from 87 s | 417 to 426 ms | 559 to 570 ms | 653 ms |
| 90 to 100 s | A firm is admitted, and its removal and a change of stake are submitted | 383 ms | 565 ms | 1,078 ms |
| 104 s and 122 s | Power loss on all validators, restarted 1.2 and 0.7 s later | 561 to 606 ms | 3,944 to 4,321 ms | 5,129 ms |
| 140 to 150 s | Protocol 2, still with the old clients | 340 ms | 446 ms | 488 ms |

All 600,183 rows had a receipt, with no violation, and both programs verified and fetched again 76 receipts that were saved
in all phases before the power loss. The first receipt came 2.0 and 2.1 s after a quorum was restarted. Apart from the two
outages, no two heights' first receipts were over 0.8 s apart. As the removal's epoch began, a validator of the removed firm's
site missed a delivery and asked everyone for redundant paths, which last two minutes. That costs frames, and was left.

## The release's own tests against the new program

Its `devnettest` was pointed at the new binary, on chains of each protocol. Its SDK tests, promise audit, TypeScript devnet
tests, examples and runbook tests pass. A script also ran the commands of its docs with both programs, and compared flags,
JSON keys, metric names and exit statuses. No flag or metric is gone. The differences:

| Difference | Kind |
|---|---|
| Exit status 4 for 2; memos and `cancel` under protocol 1; statement times in the chosen zone | Deliberate, and in the changelog already |
| `receipt verify` without a key shows no memo | Deliberate; added to the changelog |
| The old program refuses a snapshot of protocol 2, and a profile with a new key | Added to the changelog |
| The old `watch` and `statement` wait for good at a block with an encrypted memo, without an error | Cannot be changed; the changelog now names the symptom |
| The new key `repeat`, the wording of four errors, and the cache file among traced writes | Harmless |
| The test of an unknown protocol version votes for version 2 | No longer unknown |

## Orders of events that the docs do not recommend

Four validators under load, with the real release.

| Case | Result |
|---|---|
| A wiped new validator among old ones, and a wiped old one among new ones, after pruning | Each joins by snapshot |
| One of four is still old at the activation height | It exits; the chain continues; upgraded, it catches up |
| Two of four are | The chain stalls one height below, and resumes with the third upgrade |
| Back to 0.1.0 under protocol 1, after SIGTERM, SIGKILL or a join by snapshot | It votes again |
| The same after a start from a restored backup | 0.1.0 refuses the signing log's record of kind 6. The guess that it goes once the validator votes was wrong: the next start removes it |
| A pacs.008 that 0.1.0 paid, imported again under protocol 2 | `settled earlier` |

Two runs with one key seed have one chain ID. The second run's commands then trusted the first one's cache, and refused the
chain as behind. The script now has its own cache, and the fork runbook, where a history really is abandoned, names that file.

## 120 validators

One run at bf3585b on separate machines, at 4,000 transfers/s for 220 s: binaries replaced by 130 s, protocol 2 active at 152 s, a firm admitted
at 160 s and removed at 200 s, and a power loss on all validators at 206 s. The release's audit found no violation in 880,246 rows, and none was
pending. The longest commit gap outside the power loss was 617 ms. Single transfers took up to 3.3 s in the 20 s after the activation, which was
not traced. The step that verifies the saved receipts with both binaries did not end within 50 s and was stopped, so that is shown only with
12 validators. Redundant paths started during the run, as they did in a healthy run of 180 s on the same machines: one late batch is too
little evidence where hosts are noisy.
