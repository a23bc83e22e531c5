# A restarted validator fell ever further behind

Case `restarted-validator-never-catches-up`. An independent test at the limits, by a model, found it in release 0.4.0.

## How it showed

Four validators carried 20 MB/s. One stopped for 10 s. Its lag then grew from 1,080 to 2,400 blocks in 50 s, at 0.2 cores.

## Cause

A server answers each peer with up to 32 MiB/s and a burst of 300 ms, and silently dropped a request beyond that. On a fast link the downloader spent the burst at once. It then
waited 500 ms for the dropped answer, and excluded that peer for 2 s. So each peer idled 90% of the time.

## Fix

The server keeps each peer's latest request, and answers it when the budget allows. That delay paces the downloader, which has one request per peer outstanding.

- Blocks use only half of the burst, so that a download never displaces the votes, batches and read statements that share the budget.
- A request's advance charge of 256 KiB now counts toward its bytes. Before, it cost a fifth of the rate.
- In a network of up to nine validators, blocks get the same higher rate as snapshots: up to 128 MiB/s from each peer.

| Option | Why it lost |
|---|---|
| Pace the downloader, as snapshots do | It must guess the server's charges, which include other answers. A wrong guess costs 2.5 s again, and a validator of release 0.4.0 would not gain. |
| A larger budget | It moves the ceiling, keeps the idle time, and lets a faulty peer take more. |

## Measurements

The script's validator now catches up 2 s after its start. On one 32-core machine without link emulation, a quarter of the validators were killed for 5 s, and the load then went on for 12 s.
It was 90% of what the same build had committed in an overload of 5 s. Three alternating runs, with no violation:

| Validators | Offered per second | Until level, 0.4.0 | Until level, with the fix |
|---|---|---|---|
| 4 | 220,000 to 238,000 | 31.1, 35.6 and 34.0 s, long after the load had ended | 4.0, 3.6 and 4.2 s |
| 24 | 108,000 to 172,000 | 8.1, 16.3 and 12.9 s | 6.7, 8.0 and 6.0 s |

The second row gives the slowest of three returning validators that were printed, of six. Its probe overrated the machine: those runs committed only 81,000 to 102,000 a second, so the chain was at its limit throughout.

## Tests

`TestRequestBeyondThePeersBudgetIsAnsweredOnceTheBudgetAllows` and `TestPeerHasAtMostOneWaitingRequest` in `internal/validator/sync/catchup`.
