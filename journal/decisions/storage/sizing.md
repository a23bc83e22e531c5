# Measurements behind the sizing rules

The [sizing rules](../../../docs/operators/sizing.md) give memory and disk per account and per remembered ID. These runs produced them, on a
32-vCPU AMD EPYC guest that ran other work at the same time, with files in the page cache. Each is one run unless a range is given;
repeats differ by about 10%. The ledger's table and the whole validators were measured under protocol 1, for release 0.1.0, whose memory and
disk use stayed constant through [an hour of restarts](../clients/operating-under-load.md#endurance). The flood and the proofs were measured under
protocol 2, before release 0.2.0. Execution has since become [faster](block-execution.md).

## A flood, measured

    sudo go test ./test/e2e/flood -run none -bench Flood/settled -benchtime 1x -timeout 20m -healthy 20s -validators 6

Six processes on the reference links carry 4,000 transfers/s of five firms. The sixth submits as fast as its own validator
takes it, for five minutes and without local limits. Each row is one run on a virtual machine with 8 cores, which also
runs the clients and the link emulator.

| Flood | Operations/s | Disk growth per validator; the bound is 8.9 GB | The others' p99 before, during and after, in ms | CPU time stolen by the host |
|---|---|---|---|---|
| `settled` | 39,000 | 3.2 GB | 536; 2,309; 784 | 0 to 4% |
| `rejected` | 6,200 | 0.5 GB | 662; 912; 690 | Up to 15% |
| `repeated` | 11,000 | 0.5 GB | 588; 1,752; 798 | Up to 15% |

A flood therefore raises the other firms' p99 by 1.4 to 4.3 times on such a machine. It is usually near 700 ms, but the first and
the last run each had one stall of about 4 s, whose cause is unknown. The simulator, in which each validator has its own cores
and disk, gives about 1.1 times. With twelve validators the run needs 40 GB of free disk. [Separate machines](quotas.md#five-minutes) later gave 1.1 to 1.2 times.

## The ledger

    GOMAXPROCS=2 go test ./internal/ledger -run '^$' -bench Transfers -benchtime 50x -timeout 0 -ids 100000000 -accounts 100000

After `-ids` transfers, this measures 2 million more in blocks of 400, with Zipf accounts, two uncommitted
ancestors, and 1% repeats of any earlier ID. Execution is on the consensus thread and includes the results
tree and the state hash. Background is the elapsed time of checkpoints and merges, disk waits included.

| Accounts | IDs | Execution, µs per transfer | p99 per block, ms | Background, µs per transfer | Live memory, MB | Open, s |
|---|---|---|---|---|---|---|
| 100,000 | 0 | 2.8 | 2.0 | 0.6 | 21 | 0.05 |
| 100,000 | 1 million | 3.0 to 3.1 | 2.1 | 0.6 to 0.8 | 23 | 0.04 |
| 100,000 | 10 million | 3.2 | 2.2 to 3.6 | 0.9 to 1.0 | 41 | 0.07 |
| 100,000 | 100 million | 2.9 | 2.0 | 1.0 | 225 | 0.19 |
| 1 million | 1 million | 4.1 | 2.5 | 1.6 | 75 | 0.5 |
| 10 million | 1 million | 5.1 | 3.1 | 3.1 | 591 | 6.0 |
| 10 million | 100 million | 6.0 | 4.0 | 3.3 | 797 | 6.2 |

The largest ledger adds 2 ms to a block's p99, against receipt latencies of hundreds of milliseconds.

With protocol 2, each batch adds about 2 µs for its quota and its record, and the name index adds 16 B per account. The
table was measured without either.

### Proofs and listings

    GOMAXPROCS=3 go test ./internal/ledger -run '^$' -bench Proofs -benchtime 300x -accounts 10000000

With 10 million accounts and a block of 400 transfers before each call, on a machine that was oversubscribed by other work:

| | Time | Size |
|---|---|---|
| Prove one account, or verify it | 0.8 ms; 0.04 ms | 3.3 KB |
| Prove a page of 1,000 accounts | 12 ms | 376 KB |
| List 1,000 accounts without a proof | 0.9 ms | |
| Open 100 accounts in one block | 3.5 ms | |
| The first block of protocol 2 | 0.3 ms | |
| Build the name index after a start, in the background, on one core | 11 s | |

## Whole validators

Four processes on loopback under `wickerline bench --workload`, with one validator killed or wiped.

| Measurement | Load | Result |
|---|---|---|
| Receipt p99 with 1,000 and with 10 million accounts | 4,000/s, 100 ms blocks | 122 and 125 ms |
| Receipt p99, empty and with 10 million accounts and 100 million IDs (two validators, tmpfs; command below) | 4,000/s, 100 ms blocks | 115 and 124 ms |
| Start to first vote, 1 million accounts (four restarts) | 4,000/s | 1.1 to 1.5 s |
| Start to first vote, 10 million accounts | 4,000/s | 7.8 s |
| Catch-up after 60 s down | 4,000/s | 3.6 s, 18 times the chain's growth |
| Snapshot of 1 million accounts and 3.5 million IDs, from three peers | 25,000/s | 192 MB in 3.5 s, then 1.5 s to install |

    go test ./test/e2e/largestate -run none -bench . -benchtime 5x -timeout 30m -accounts 10000000 -ids 100000000

A start without a checkpoint parses the genesis accounts. That adds about 3 s per million accounts, and
peaked at 4.4 GB of memory for 10 million.

## Seven days at 4,000 transfers/s

| | Derivation | Result |
|---|---|---|
| Live memory | 2.1 B per ID | 5 GB, and 0.6 GB more for 10 million accounts |
| Machine memory | Twice that, and page cache for part of the 19 GB of runs | 16 GB; 32 GB caches all runs |
| Ledger on disk | 62 B per ID, and up to 0.9 GB during a merge | 150 GB |
| Blocks on disk | 420 B per transfer, and 18 blocks a second with 5 to 8 KB of certificate each | 1.1 TB |
| Execution | About 45 runs at 40 ns each; 6% of new IDs read a run page | 2 µs more per transfer, and 6 µs more if each such read takes 100 µs |
| Restart | 5 GB of filters | 4 to 7 s more, which exceeds the 5 s that holds for smaller indexes |
| Snapshot download | 125 GB at the measured 55 MB/s, or at 110 MB/s on 1 Gbit/s from five or more peers | 38 or 19 minutes |
| Snapshot installation | 0.25 µs per ID to build the runs | 10 minutes |

A second, small snapshot then covers the time that the first one took, so a wiped validator votes again
after 30 to 50 minutes. A shorter `id_retention` reduces every row in proportion.

## Bounds for one member

They follow from the default quotas, since a weighted byte is at least a stored one. Disk grows by at most `volume_burst` + T ×
`volume_per_second` in T seconds; over 7 days, with 21 GB from `replay` and `governance`, that is 664 GB. It holds 3.6 billion of the smallest
transfers, whose IDs take 7.6 GB of memory. Two million accounts take 0.25 GB. The 219,000 open holds that a payer can have among 120
members, 65,536 expired ones and as many returned amounts take 0.3 GB. Operations that fail or repeat use up the burst after about 0.4 GB.
