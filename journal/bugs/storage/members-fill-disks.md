# A few members can fill every disk, and a common bound let them stop payments

Cases: `shared-volume-throttles-design-load` (see the last section), and `flood-starves-network-volume`, found by an independent test of faulty members, by a model. A review of the documents, by a model, had listed the
first fault. The first bound for it was undone; the second holds, at a cost that stays a known issue.

**How the first showed.** Quotas bound each member, at 664 GB of disk and 7.6 GB of memory in a week, and nothing bounds their sum. With the volume quota at an
eighth, six of seven members flooded real validators for 20 s. They added 16.5 MB, six times the quota of one.

**The first attempt.** Protocol 4 got one bucket for all members, `network_volume`, of 3 MiB/s and 64 GiB. While it was empty, each member kept an equal share of
the refill, 51 transfers a second among 120. From 2 million open holds, or records of expiries and returns, each payer had an equal share of those too.

**How it failed.** One member emptied the bucket within its own quotas, in about 2.5 hours, and 70 to 75% of three other firms' transfers then timed out.
A leg cost its sender 182 and the network 1,024, and each of the flooder's turns overdrew the bucket by 2 MB. By reading, ten members could likewise
reach the limit on holds, and another firm's payroll of holds then got the final rejection `hold_limit`.

**Why no common bound is free.** Equal weights and max-min fair turns would stop one member, but not a coalition. At the design load the busiest firm sends
745 transfers a second. Each of 39 faulty members can send exactly what it sends, and a rule cannot tell which of the 40 is honest. It must so admit all of them,
33,000 transfers a second or 10 TB a week, or refuse the honest firm. A bound that fits 2.5 TB is reached by about three such members.

- Shares by earlier use fail on a new chain, for a firm that grows, and for a monthly payroll. A coalition can also build up its use slowly.
- Lower defaults for each member refuse the busiest firm, which needs 1 MB/s with private details.

Only the consortium knows which firms are large. It can state that with the quotas for single members, whose sum is then a bound that takes nothing from anyone.

**The removal.** The bucket and the common limits on holds and lists are removed, as in protocols 2 and 3. One member could stop payments with them, while filling
a disk takes several members and between hours and days, during which an alert fires and a vote works.

The removal also ends `cancel-waits-for-network-volume`, from a later independent test: the mempools ignored the common bucket, so they filled with a firm's transfers
that it would not pay for, and the firm's cancel and key replacement waited behind them. With the firm's own `volume` empty instead, at 128 KiB/s and at 1 KiB/s, both commit.

## The second attempt

The argument above leaves a choice of harm. Without a bound, 39 members add 335 GB at once and 147 GB an hour, so a disk of 2.5 TB that holds the design load is full
in about six hours, and every validator exits. A bound is better if it slows only the largest firms, and later than that.

**Fix.** There is no common bucket. Each member keeps its own, and protocol 4 bounds the sum of their *refills* at 3 MiB/s, divided max-min fairly in each block. That
avoids each cause of the first failure:

| First attempt | Now |
|---|---|
| The network and the sender paid different weights | There is one weight, so one member takes at most its own 1 MiB/s |
| An empty bucket slowed everyone at once, to an equal share | A firm first uses its own burst of 8 GiB, and unused shares go to the others |
| Each turn overdrew the common bucket | An overdraft is the member's own debt |
| Mempools ignored the bucket | They check the member's bucket, and expect its share as the refill |

A member whose `volume_per_second` a vote has set, singly or for all, is outside the sharing. So existing votes keep their meaning, and no new quota or state is needed.

A week at the design load of 120 firms, metered with the ledger's rules:

| Flooders | Volume | Honest firms that are slowed |
|---|---|---|
| 1 or 5 | | None |
| 6 | 1.96 TB | The largest, after 74 h |
| 10 | 2.00 TB | The largest, after 19 h |
| 39 | 2.28 TB, against over 24 TB | The four largest, after 10, 25, 52 and 112 h |
| 39, and the five largest have their own rate | | None |
| All 120 | 2.93 TB | |

On real validators with bursts of 1 MiB, six of seven members flooded for 20 s. They added a volume of 70 MB instead of 134 MB. The seventh's slowest transfer took 163 ms
instead of 135 ms, and a flooder's slowest cancel 41 ms instead of 37 ms, in one run each on a shared machine.

**Cost.** Six or more members can slow the largest firms after hours, until a vote gives those their own rate; `quota_exhausted` warns first. By the argument above, no bound
avoids that. A network whose honest mean exceeds 3 MiB/s, about 7,800 public transfers a second or 2,300 with large private details, needs such a vote too, and larger disks. While a member is slowed, an overdraft
takes longer to repay. The sum of the holds and of the permanent cancels is still bounded only per member, and a flood of small operations can need 27 GB of memory.

## The bound of 3 MiB/s was below the design load

An independent test of the ledger, by a model, imported ordinary pacs.008 files for six firms with drained bursts. Protocol 4 settled 3,065 payments a second, and protocol 3 over 6,000.
The bound was sized for public transfers, with a volume of 400. The importer sends private details by default, which make it 1,026, or about 1,220 with two postal addresses.

**Fix.** The bound is 7 MiB/s, and the figures here replace those above. The busiest firm's own 1 MiB/s sustains a volume of 1,407 per transfer, under protocol 3 too. The design load of such transfers is 5.4 MiB/s.
6 MiB/s would carry it, but one flooder could then slow the largest firm. No bound that fits 2.5 TB carries it: the honest imports alone have a volume of 2.48 TB a week.

| Volume per transfer | Most flooders that slow nobody within a week | Volume with 39 flooders | Firms that 39 slow |
|---|---|---|---|
| 400 | 20 | 4.78 TB | The largest, after 16 h |
| 1,026 | 4 | 4.82 TB | The five largest, after 3.7 to 73 h; none once they have their own rate |
| 1,407 | 1 | 4.85 TB | The eight largest, after 2.5 to 95 h; likewise |

**Cost.** 39 flooders need 5.0 TB of disk instead of 2.4 TB, and up to 57 GB of memory for IDs instead of 27 GB. All 120 have a volume of 5.47 TB. They fill a disk of 2.5 TB in about three days,
against six hours without a bound. Details can have 16,000 bytes; a firm whose mean volume exceeds its own 1 MiB/s still needs a vote, as under protocol 3.

**Tests.** `TestDesignLoadWithPrivateDetailsIsNeverThrottled` fails at 3 MiB/s. The limit of `TestCoalitionWithinItsQuotasCannotFillTheDisks` rose from 2.5 to 5 TB with the sizing, 0.4% above its result. Its two mempool probes, either side of the share, moved with the rate from 10,000 and 100,000 to 50,000 and 150,000.
`shared_volume_test.go` of `internal/ledger` also has the last table's second column, with `TestKnownIssueCoalitionSlowsTheLargestFirmsWithoutTheirOwnRateAfterHours` for the cost.
`TestCoalitionWithinItsQuotasTakesNoQuotaFromOtherMembers` meters a flood of 39 members beside four times the design load.
`TestKnownIssueMembersWithinTheirQuotasExceedTheDiskOfTheDesignLoad` and `TestKnownIssueSmallestCoalitionsThatSlowTheLargestFirm` show the remaining volume, and how few members suffice.
