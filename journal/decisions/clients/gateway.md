# The gateway

## Problem

The validators' API takes signed bytes and returns encrypted details. A hub without the SDK started one process per payment, at 15 to 48 a second.

## Requests

1. **A request is an import.** A JSON payment is a CSV row and an answer in JSON is a pacs.002 transaction, so the gateway and `import` exclude each other, and the gateway has no rule of its own.
2. **An error means that this request submitted nothing.** Later there are only results: 200 if all are final, else 202. A rejection is no HTTP
   error, since generic clients treat every 4xx alike. `status` has four values, and `failed` needs `Status.IsFinal`.
3. **No `repeat` field.** `Result.IsRepeat` compares heights, so two concurrent requests could both claim to be the first.
4. **Bearer tokens in a file**, not client certificates, which a load balancer terminates. TLS is required beyond loopback.
5. **An index per instance.** An open index is locked, so the firm's default one would block every command.
6. **One memory budget** bounds requests, bodies, pages and receipts, and refuses with 503. The first version reserved 16 KB a receipt, but the receipt of a leg has its whole group, so
   1,000 atomic payments could have taken a gigabyte. Receipts are now charged by their size.
7. **A creation time up to 2 s ahead is waited out.** A test by a model found that a hub whose clock was 50 ms ahead got 422 for every payment. Accepting such a time instead
   would have weakened the rule by which an answer's time bounds the holds that it can name.

## Deadlines

An import refuses a payment whose deadline is less than its timeout plus 35 s away, because a batch stays valid that long.

| Option | Result |
|---|---|
| The deadline bounds the batch's lifetime (the first design) | A late payment gets no result at all, so a final `RJCT` needs a cancel too. The SDK would have to batch by deadline |
| An expiry in the transfer's signed bytes | The cleanest receipt, but a new rule in the ledger, its model and both SDKs |
| **A group of one leg** | The ledger already rejects an expired group finally, and consumes its leg's identifiers. A hold has its own expiry |

Two details. An expiry must follow the creation time, and raising it to that time could settle a payment after its deadline, so the creation time is lowered instead. And a rejected group does
not say which leg failed, so the index records that a leg was the only one, and its reason is then the payment's.

## The feed

- **Ordered by time, not height.** `watch` numbers an expiry within the first block at or after it. An index built from history segments lacks the blocks without entries, so two instances would
  have had different cursors. A key of time and entry orders expiries and entries alike, and makes `after=TIME` free.
- **An expiry is written when its hold opens**, and skipped by the reader if the hold has an answer. Deleting it at the answer needs the hold's cursor, which is a read per answer on the write path.
- **After a fork** a cursor carries its incarnation. A block hash would not do: an expiry names the block of its hold, which both branches may share.
- **ISO 20022** is one message per event in a small envelope: camt.054 has the same entry as camt.053, so no writer is new. The test of the feed validates it against the published schema of camt.054.001.08.

## Lookups

A `TxId` that restarts daily also matches yesterday's payment, and an import that meets a paid `TxId` binds its new `UETR` to that payment. Either would give a false `ACSC`. So a pacs.028 gets a
final answer only if one payment has every identifier that an import of the stated references would have, and nothing stated differs. It covers only the firm's own payments, since another
firm can send one with any `UETR`. A search shows a payment that only a binding leads to as `possible_duplicate`.

## The directory of agents

A cache of 5 s paid a code's previous owner for that long after the change's receipt. The gateway follows only its firm's entries, and no header marks a governance operation, so it cannot
invalidate on one. The cache now ends with every verified block, at one shared read per block. A proof of one record with the directory's version would make that read small.
Each use now also follows a read barrier; see [the lagging instance](../../bugs/payments/lagging-instance-pays-previous-agent.md).

## Speed

Three runs each on a 32-core AMD EPYC, of 7d23d43b and 4250e178. [The section below](#release-040) has the commands.

| | Before | After |
|---|---|---|
| JSON requests a second | 15,637 to 18,542 | 23,822 to 25,995 |
| pacs.008 | 8,013 to 9,173 | 12,775 to 13,395 |
| Instant pacs.008 | 7,811 to 8,389 | 10,709 to 11,693 |
| Peak memory with JSON | About 250 MiB | 468 to 616 MiB |
| p99 from a commit to its events | 37 to 48 ms | 13 to 18 ms |
| p99 latency of the SDK | 472, 485 and 554 ms | 552, 472 and 496 ms |
| p99 latency through the gateway | 578, 727 and 1,021 ms | 574, 554 and 497 ms |

Those runs of 8 s could not show the goal of at most 15 ms more at p99. The first guess was the bench's warm-up, which bypassed the gateway; it now sends unfunded transfers through it.
With that and runs of 60 s, one pair still differed by 95 ms, but the SDK's own p99 varied by more. Without the links' random loss, the variation was gone. Each pair ran at the same time, on 16 cores each:

| Links | p99 of the SDK, ms | Through the gateway | p99 from a commit to its events |
|---|---|---|---|
| 0.01% loss, at 199a63c0 | 612, 726, 701 | 707, 724, 705 | 44, 35, 36 |
| No loss, on main 15 minutes later | 474, 473, 472 | 478, 476, 475 | 21, 14, 11 |

So the gateway adds 3 to 4 ms. The events miss their goal of 20 ms under loss. The index's commits were suspected, but both rows have those. More likely a retransmission delivers several blocks at once,
which the index reads one after another; that is untested.

The changes were measured only together. In the profiles, on a busy machine:

- The index's mutex was held for 4.6 of 8 s at 6,000 requests a second. Lookups now share it, and a block is visible from memory while a background commit writes it.
- Each new view emptied the cache of accounts, and each miss cost a read barrier. The cache now outlives the view.
- The rest was allocation: a receipt is encoded once, a short message gets no goroutine and no 64 KB buffer, and the collector runs at `GOGC=400` below 850 MiB.

The B-tree rewrites a 4 KB leaf for each hashed key, so expect lower rates on a large index.

### Release 0.4.0

One instance with 4 threads and an empty index, two validators and 1,000 callers on one 32-core AMD EPYC, with
`--agents` and one payment in each request (`go test ./test/e2e/gateways -run xxx -bench Single -benchtime 150000x`, or
`60000x` for pacs.008; range of three runs):

| Request | Requests a second | CPU per request | Peak memory |
|---|---|---|---|
| JSON | 23,800 to 26,000 | 143 to 157 µs | 468 to 616 MiB |
| pacs.008 | 12,800 to 13,400 | 286 to 299 µs | 565 to 615 MiB |
| Instant pacs.008 | 10,700 to 11,700 | 328 to 354 µs | 554 to 667 MiB |

What `--gateway` adds to `wickerline bench --validators 6 --rate 4000 --duration 60s`, in three pairs of runs on 16 cores
each, in ms:

| Topology | Added to p50 | Added to p99 | From a commit to its events: p50, p99 |
|---|---|---|---|
| `reference` with [`loss_percent,0`](../../../docs/firms/devnet.md#topologies) | 2 to 3 | 3 to 4 | 5 to 6, 11 to 21 |
| `reference`, where the SDK's own p99 varies by 113 | -1 to 13 | -1, 4 and 95 | 6, 35 to 44 |

Not measured are a large index, the receipts of many validators, and the rates above at the latency of a wide-area
network. A receipt has every epoch change, so `receipts=false` saves more as the chain ages. Without `--agents`,
a pacs.008 request waits for a [read barrier](../../../docs/internals/read-barrier.md), and for one read of the directory per block.

## Overload

Two failures sustained themselves. Thousands of concurrent reads of accounts timed out together, so at most 16 run, and the firm's accounts are preloaded. And callers that repeated a 503 at once left the
index too little CPU to become ready again (683 payments a second, 80,000 waiting). So new payments wait while the last refresh is older than 5 s, and a 503 is delayed by 500 ms. The same
overload, 12,000 a second on a busy machine, then finished at 4,176 a second in 871 MiB, with events up to 12 s late.

## Faults

`test/e2e/gateways` runs two instances of the payer and two of the payee behind HAProxy. Each payment is sent twice at once, while instances are killed, paused, stopped and restarted without
their index, and validators are killed and paused. It compares every result and both feeds with the verified blocks.

`FuzzRequest` sends any path value, query and body to a running gateway, and fails on a panic, a malformed response, or a 503 that the input has caused. Ten minutes with one worker, 855,000 requests, found
nothing. Neither did two minutes each for the cursors and the token file.

A gateway whose firm had replaced its encryption key answered 422 and stayed ready, so a hub took its valid payments for invalid ones. It now answers 503, names the cause and is not ready.
Reloading the key files was not built: the new key has a file that the running process was never given.
