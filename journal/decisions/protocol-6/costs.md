# What the fixes since release 0.4.0 cost

Release 0.4.0 (4f48e560, protocol 5) and 7a590ecb (protocol 6) ran alternately on one otherwise idle 32-core machine, three times each. No run had a violation.

    wickerline bench --validators 24 --topology reference --scenario steady --rate 4000 --duration 20s
    wickerline bench --validators 4 --topology none --gateway --scenario steady --rate 8000 --duration 8s --warm-up 2s

| Run | Figure | 0.4.0 | 7a590ecb |
|---|---|---|---|
| 24 validators | p50, ms | 377, 378, 379 | 379, 380, 379 |
| | p99, ms | 496, 495, 513 | 518, 503, 505 |
| | Cores per validator | 0.30, 0.30, 0.31 | 0.31, 0.32, 0.30 |
| Gateway | p50, ms | 21.7, 21.8, 22.7 | 21.3, 21.8, 21.1 |
| | p99, ms | 67, 67, 71 | 65, 66, 63 |

The same with `--validators 120 --duration 15s` and 9785fc61 gave a p99 of 661, 677 and 646 ms, against 742, 711 and 643 for 0.4.0. All 60,037 rows had a verified receipt in each run.

The medians of the 24 validators' p99 and CPU lie within the range of 0.4.0's own runs. These runs are too short to include a pass of the history, which comes every two hours.
The [costs of imports](../clients/spellings-of-a-reference.md) were measured on a busy machine only.

## The fixes at the limits

Commits 05595bf4 and c66c8383 ran alternately on an otherwise idle 32-core machine, four times each.

| Run | Before | After |
|---|---|---|
| `bench --validators 24 --topology reference --rate 4000 --duration 20s`: p99, ms | 503, 497, 512, 507 | 502, 502, 497, 509 |
| `BenchmarkImportPacs008` with the raised quota: payments/s | 21,995, 20,312, 22,223, 21,246 | 20,907, 20,082, 19,953, 20,283 |

The import is about 7% slower between medians, which was not traced.
