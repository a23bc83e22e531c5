# A few members can fill every disk, and a common bound let them stop payments

Case: `flood-starves-network-volume`, found by an independent test of faulty members, by a model. A review of the documents, by a model, had listed the
first fault. It is open: the bound that was tried for it is undone.

**How the first showed.** Quotas bound each member, at 664 GB of disk and 7.6 GB of memory in a week, and nothing bounds their sum. With the volume quota at an
eighth, six of seven members flooded real validators for 20 s. They added 16.5 MB, six times the quota of one.

**The attempt.** Protocol 4 got one bucket for all members, `network_volume`, of 3 MiB/s and 64 GiB. While it was empty, each member kept an equal share of
the refill, 51 transfers a second among 120. From 2 million open holds, or records of expiries and returns, each payer had an equal share of those too.

**How it failed.** One member emptied the bucket within its own quotas, in about 2.5 hours, and 70 to 75% of three other firms' transfers then timed out.
A leg cost its sender 182 and the network 1,024, and each of the flooder's turns overdrew the bucket by 2 MB. By reading, ten members could likewise
reach the limit on holds, and another firm's payroll of holds then got the final rejection `hold_limit`.

**Why no common bound holds.** Equal weights and max-min fair turns would stop one member, but not a coalition. At the design load the busiest firm sends
745 transfers a second. Each of 39 faulty members can send exactly what it sends, and a rule cannot tell which of the 40 is honest. It must so admit all of them,
33,000 transfers a second or 10 TB a week, or refuse the honest firm. A bound that fits 2.5 TB is reached by about three such members.

- Shares by earlier use fail on a new chain, for a firm that grows, and for a monthly payroll. A coalition can also build up its use slowly.
- Lower defaults for each member refuse the busiest firm, which needs 1 MB/s with private details.

Only the consortium knows which firms are large. It can state that with the quotas for single members, whose sum is then a bound that takes nothing from anyone.

**Fix.** The bucket and the common limits on holds and lists are removed, as in protocols 2 and 3. One member could stop payments with them, while filling
a disk takes several members and between hours and days, during which an alert fires and a vote works.

The removal also ends `cancel-waits-for-network-volume`, from a later independent test: the mempools ignored the common bucket, so they filled with a firm's transfers
that it would not pay for, and the firm's cancel and key replacement waited behind them. With the firm's own `volume` empty instead, at 128 KiB/s and at 1 KiB/s, both commit.

**Cost.** With the default quotas, 39 members add 335 GB at once and 147 GB an hour, until a vote lowers their quotas.

**Tests.** `TestCoalitionWithinItsQuotasTakesNoQuotaFromOtherMembers` meters a flood of 39 members beside four times the design load, with the defaults.
`TestKnownIssueCoalitionWithinItsQuotasCanFillEveryDisk` shows what is open.
