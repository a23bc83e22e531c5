# Upgrading a running 0.1.0 chain

## Problem

Protocol 2 was written in parallel by many authors, each testing protocol 1 against the new code's own idea of it. One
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

Two-core virtual machines in the six reference sites, with six more for the clients, at 4,000 transfers/s. Their
processors differ by up to a factor of 2. One run each. A gap is the time between the first receipts of two heights.

RESULTS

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
