# The least age of a proposed batch: tried and removed

**Problem.** On 120 two-core machines, offered 140,000 transfers a second, five full blocks committed per second. From a block's arrival to the end of its execution took 123 ms at the median validator,
although executing took 24 ms of CPU.

**Wrong guess: execution waits for a core.** A validator's lag is the sum of its scheduling delay, its latest execution and its signing delay. On healthy machines that was about 60 ms, which leaves
30 to 40 for the execution. At 100,000/s it leaves about 11 ms of a stage of 42. So most of the stage is a wait, for batches or for the parent.

**Evidence for batches, all indirect.** Half or more of the signers were marked, which a late or omitted batch causes. A block takes a batch that four of six sites hold, and every block has fresh batches of
small firms, from every carrier of every site. The next proposer therefore waits for the slowest of twenty carriers, and an order's missing batches are not fetched.

**Attempt (d95c874e).** At saturation the pool holds more than a second of batches, so older ones fill a block as well. Under high load, each full block that has waited over 10 ms raises the least age of a proposed batch, by up to 50 ms and to at most 400.
Other blocks lower it. `batch_wait_micros` now counts that wait.

| Option | Verdict |
|---|---|
| A fixed margin | 130 ms [gained nothing](full-blocks.md) on 24 machines, and every transfer would pay for it |
| A margin whenever blocks are full | Two flooding firms could delay all others by it |
| Pausing verification while a proposer executes | Not built: execution is the smaller part |

Faulty carriers can raise the age only while blocks are full under high load. They could already make each block wait for a fetch.

**Measured.** The simulator charges no decoding and has no slow carriers in these runs, so it shows only that little is lost. With 24 validators, 60,000/s and three times the processor cost, one seed:

| | p50 / p99 before, s | After | Heights before, after |
|---|---|---|---|
| Healthy | 1.1 / 4.3 | 1.2 / 3.6 | 51, 51 |
| Four members drop what they relay | 2.5 / 10.3 | 2.4 / 10.1 | 35, 36 |

On 120 two-core machines, a quieter set, one run each:

| Offered | Without | With |
|---|---|---|
| 140,000/s, p50 / p99 in ms; blocks were not full | 599 / 925 | 600 / 951 |
| 210,000/s, committed per second | 182,000 | 157,000 |

**Removed.** The age rose to 390 ms, and the median validator still waited 96 ms per block for batches, of which it fetched few. So the wait is real, but fresh batches are not its cause:
validators are that far behind with batches that are already on their way or queued. `batch_wait_micros` stays.
