# Upgrading through 0.2.0 to 0.3.0

## Problem

Release 0.3.0 replaces the data path, and adds peer messages that 0.2.0 would drop with their whole frame. Its simulator
only pretends that peers are old, by a flag on the new code. No test had run the real 0.2.0 beside it: CI built only 0.1.0,
beside which 0.3.0 need not run, and therefore always skipped the test of the upgrade from protocol 2.

## Which releases the tests run

| Option | Verdict |
|---|---|
| Only the previous release, as the rule for binaries suggests | No chain would hold blocks and homes that 0.1.0 wrote, and no test would run its clients |
| One variable with a list of programs | Renames the variable, and a command with the old name would silently skip |
| `WICKERLINE_FIRST_BINARY` beside `WICKERLINE_PREVIOUS_BINARY` | Chosen. Either works alone |

The audit now goes from 0.1.0 to 0.2.0, activates protocol 2, upgrades some validators, kills some, downgrades one, upgrades
all, admits a firm and activates protocol 3. It took 48 to 56 s on a busy machine, instead of 31 s. The two tests of old clients
take 51 to 55 s and 28 to 50 s.

## Method

Twelve validators on one 32-core machine, with the reference delays. The old release's `bench` played the load and audited it. Its
`--binary` was a wrapper that chose the program at each start, and its workload stopped and started one validator every 2 s.
The operator role of `scripts/play-upgrade` passed the votes. Other jobs shared the machine, with load averages from 15 to 277, so
compare only the phases of one run, and those loosely. Each figure is from one run of 10 to 25 s. Times are in ms.

## Mixed networks

A chain of protocol 2. With six sites, both members of a site are its hubs. With three sites of four,
old validators are also among the members that are no hubs. The first six upgrades leave every site mixed.

| Validators on 0.3.0 | 4,000/s, load about 35: p50 / p99 | The same, load about 100 | 16,000/s in three sites, load about 50 |
|---|---|---|---|
| 0 | 382 / 535 | 470 / 708 | 460 / 767 |
| 1 | 409 / 583 | 458 / 629 | 498 / 760 |
| 6 | 442 / 647 | 492 / 734 | 512 / 795 |
| During the next five restarts | 447 / 708 | 510 / 826 | 542 / 1,068 |
| 11 | 393 / 580 | 500 / 732 | 492 / 764 |
| One returns to 0.2.0, and is upgraded again | 388 / 557 | 469 / 717 | |
| 12 | 369 / 486 | 445 / 682 | 508 / 799 |
| Protocol 3, an admission and a removal | 351 / 493 | 531 / 1,362 | |
| Longest commit gap | 236 | 786 | 485 |

A half-upgraded network is slower than either release: by 60 to 70 ms at p50 and 110 to 160 ms at p99 in the quietest run. The cause
was not traced. The two releases choose different relays, and an old proposer takes no order ahead of the proposal. It lasts only as
long as the upgrade, so it was left. The 1,362 ms did not recur on the quieter machine.

Six validators of each release, all with remote signers of 0.2.0, passed 70 s of `random-faults`: no violation, no pending row,
a p99 of 915 for covered rows and a longest commit gap of 872. The promise audit passed on seven mixed validators with wiped and restored
disks, pruning, a partition, an epoch change and a minimal quorum.

`burst` with `--full-blocks` was a poor choice for the same network: the 2 s cadence holds about 4,000/s, so the backlog cannot drain, and
4,663 of 260,169 rows ended pending. It shows only that mixed validators fill the blocks (a mean of 1,965 KB) in one round each, without a violation.

## All three releases

At 4,000 transfers/s from the clients of 0.1.0, for 170 s: 0.1.0, 0.2.0, protocol 2, a change of stake, 0.3.0 site by site,
protocol 3, an admission and a removal. All 681,049 rows settled, with no violation and a longest commit gap of 1,175. The first and the last
program verified and fetched again all 118 receipts that were saved on the way. p99 was 609 to 933 until the machine's load rose to 277,
and then 1,341 to 2,670. A first attempt, which a mistake in its driver ended before protocol 3, had 590 to 823 throughout.

## The audit reported the script

The first two runs ended with three violations: two unknown accounts, and 1,000 EUR more supply. The audit was right. `play-upgrade`
opened and funded two accounts of the issuer, to have receipts to save. That had passed on separate machines, where each part lists only
its own firms' accounts. The script now saves the receipts of cancels, which change no balance.

## Stored data

The fixtures of version 2 are from 2ddda01, but release 0.2.0 added two things to that version: gap files in the block log, and the
headers of locks in the signing log. No test read either from a frozen file. The set `v2-0.2.0` is what that release's code wrote, and
`v3` has them too, with version 2 of the prepared transfer. The importer checked only the journal of `v2`, and now checks every set's.

Each real program (b0af144, 2ddda01, 0.2.0) also ran a network and the client examples of its docs. The new program then verified the four data
directories, continued the chain, and ran the examples again on the old receipts, snapshot, index, backup, import journal, `watch` file,
prepared group and open hold. Every command had the exit status that it had before. No command, flag, JSON key or documented metric is gone.
The only removed settings are those that the changelog of 0.2.0 lists.

## The old releases' own tests against the new program

The SDK tests and examples of b0af144 and 2ddda01 pass. Of their command tests, 9 of 17 and 6 of 38 fail, and of their operator tests
4 each. Most are the deliberate changes that the changelog had, or assume that protocol 3 (or 2) is unknown. These were added to it:

| Difference | Step |
|---|---|
| A new descriptor has an encryption key, so a chain of protocol 1 rejects its admission | `--omit-encryption-keys` |
| `prepared submit` without enough approvals exits with 1, and gets no receipt | None |
| `import` without a profile keeps an index in the working directory, also with `--dry-run` | None |

An escape in an error message is now `\u001b`, not `\x1b`. Two failures came from the method: the old tests find the program by the
name `wickerline`, and the copy had another.
