# Membership changes, rolling upgrades and monitoring under load

## Problem

A join, a leave, stake changes, key rotations and a restart of every validator must cause no violation and no commit gap
over 2 s. Metrics and the status page must cost under 3% of p99.

    go test ./internal/operator -v -run MembershipChangesAnd -validators 120 -topology reference -rate 4000 \
        -steady-duration 5s -max-commit-gap 2s
    go test ./internal/operator -v -run none -bench MonitoringCost -benchtime 6x -validators 120 -topology reference \
        -rate 4000 -steady-duration 5s

Unless stated, a run shared its 32 cores with other work, at load averages from 50 to 470.
The "upgrade" restarts each validator on the same binary, since there is no earlier release; `-previous-binary` takes one.

## Membership and upgrade

Reference topology. The audit (every transfer settled once, equal chains and balances, no conflicting votes) passed in
every run that reached its end.

| Validators | Rate | Restarts at once | p99 before, during (ms) | Longest gap (ms) | Heights after round 0 |
|---|---|---|---|---|---|
| 24 | 1,000 | 1 | 609, 1,031 | 669 | 1 of 581 |
| 29 | 3,000 | 3 | 540, 753 | 435 | 0 of 262 |
| 29 | 4,000 | 1 | 999, 2,157 | 1,796 | 3 of 545 |
| 120 | 1,000 | 6 | 1,192, 2,178 | 1,871 | 3 of 431 |
| 120 | 4,000 | 6 | not recorded, 4,170 | **3,118** | not recorded |
| 120 | 4,000 | 6 | 2,088, 12,764 | **5,191** | 10 of 345 |

The limit of 2 s between commits is missed at 120 validators and 4,000/s. A third such run hit its three-minute limit during the audit. In its logs,
each of the nine failed rounds examined had a running proposer whose proposal came late or was not accepted in time; none
had a proposer that had left. That points at the overloaded machine, but does not prove it.

On a nearly quiet machine, 24 validators at 4,000/s were upgraded from the binary of commit `41f6156`, one at a time, after
the join, leave, stake change and key rotations: no violation, no failed round in 675 heights, and a longest gap of 540 ms.

Two causes of failed rounds were found on the way:

- After a quick restart a validator was scheduled at the first height above its fence. It had not voted for three heights,
  so its peers took it for down and prevoted nil before its proposal arrived: 10 of 12 runs of
  `TestGracefulRestartsFailNoRound` failed. A validator just past its fence is now exempt, and 20 of 20 passed.
- Exclusions from the proposer schedule end with an epoch. A newly admitted firm that was still catching up was scheduled
  as a proposer in both joins whose logs were read, which cost one round and 0.4 to 0.9 s each.

## Cost of monitoring

Metrics are computed from one status snapshot per request, so the consensus thread pays three histogram updates per block
and one snapshot per request. With 120 validators in the report, `/metrics` takes 2.9 to 3.1 ms and `/status.json` 0.2 ms
(`BenchmarkRequest`, three runs). A scrape every 5 s and an open page therefore use 0.08% of one core.

The direct comparison could not resolve 3%. p99 in ms of alternating 10 s phases at 4,000/s:

| Validators | Unobserved | Observed |
|---|---|---|
| 6 | 1,199; 939; 1,728; 731; 1,215; 752 | 1,116; 782; 1,139; 1,282; 979; 1,555 |
| 29 | 2,242; 2,140; 2,871; 4,160; 3,781; 5,877; 7,044; 5,390 | 2,597; 2,126; 3,929; 1,838; 5,552; 8,262; 3,966; 9,130 |

With six validators the p50 was 514 ms unobserved and 511 ms observed.

A later run on a nearly quiet machine did resolve it. With 18 validators at 4,000/s and eight alternating 10 s phases each,
p99 was 569 ms unobserved (532 to 604 by phase) and 566 ms observed (530 to 594); p50 was 418 and 419 ms.

## Endurance

Twelve validators ran 14.4 million transfers in one hour with `--id-retention 60s --min-block-interval 100ms` (commit
`e51efd0`). One was restarted every two minutes: 29 in all, of which 9 were wiped. Their data was on tmpfs, so the run
says nothing about sync latency, and other work shared the machine.

| | Result |
|---|---|
| Audit | Every transfer settled; no violation |
| Largest RSS | 147 to 173 MiB in samples from minute 6 to the end |
| Data of all twelve | 1.1 to 1.3 GiB throughout |
| Receipt p99 | 131 ms; the median of the timeline's p99 was 120 to 132 ms in each ten minutes |
| Slowest return to voting | 2.7 s |
