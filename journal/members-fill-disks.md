# A few members could fill every disk

The sizing page stated this limit, and a review of the documents against the promises, by a model, listed it as a bug.

**How it showed.** Quotas bounded each member, at 664 GB of disk and 7.6 GB of memory in a week, and nothing bounded their sum. With the volume quota at an
eighth, six of seven members flooded real validators for 20 s. They added 16.5 MB, six times the quota of one. With the fix, at an eighth too, they added 3.6 MB,
and the seventh firm's slowest transfer took 93 ms.

**Fix.** Protocol 4 has one bucket for all members, `network_volume`.

- An ID record counts at least 512 bytes, about what a usual transfer does, so one bucket bounds both disk and memory.
- While it is empty, a member can use its equal share of the refill. That is charged to the common bucket too, so the total rate stays at the refill.
- A share's burst is 10 s. With an equal share of the common burst, 39 faulty members could have run up a debt of hours, during which a busy honest firm would have had only its share.
- Open holds and the lists of expiries and returns are in memory, 0.3 GB per payer. From 2 million of either, each payer has an equal share.

Lower quotas per member were no option: the busiest firm needs 1 MB/s, and an equal share is 26 KB/s.

**What remains.**

- A bound must admit the design load, so it is above the sizing for that load: 2.15 TB and about 20 GB of live memory. The sizing page says so.
- A flood cannot be told from a payroll. While the bucket is empty, a firm above its share competes with the flooding members until a vote lowers their quotas.
- Cancels are bounded only per member, at 7.8 GB a year.
- Before the activation, nothing bounds the sum.

**Cost.** A chain whose mean exceeds 6,000 transfers a second needs a vote. A payer with over its share of 2 million open holds gets `hold_limit` while that many are open.

**Tests.** `internal/ledger/network_limits_test.go`.
