# The TypeScript client's connections and failover

## Problem

Over TLS, 150 concurrent transfers settled and every later one ended pending. The client checked the server's key on each
request, and Node.js returns a socket's certificate only once. Each concurrent call also kept a connection, of the 256 that
a firm may have. The tests had missed both, because their live network was plaintext.

Against the shared faulty-validator cases, the client of 0.1.0 returned five forged rejections from an ended epoch, and
one `refused` receipt for a transfer that settled. A frozen validator cost it the whole attempt timeout of 5 s.

## Transport

| Option | Result |
|---|---|
| HTTP/1.1 with a bounded pool | A waiting submission holds a connection, so the bound is either large or adds latency |
| `SubmitStream` with heartbeats, as in Go | Needs envelopes and a table of batches, and covers neither reads nor validators of 0.1.0 |
| **Unary calls on one HTTP/2 connection, with HTTP/2 pings** | Chosen. The key is read once per connection. A frozen process answers no ping, whatever the call and the release. |

Concurrent submissions share a batch, and at most 32 batches are outstanding, so load makes batches larger instead of more
numerous. An overdue attempt continues beside the next one; a wrong suspicion costs one duplicate request.

The Go SDK fetches a whole block to check that a `refused` result belongs to its own batch. This client sends the batch to
the next validator instead, and reports pending after three. That needs no block decoder, and costs two more copies of a
batch that really is refused.

## Entries

`ListEntries` proves each entry but not their completeness. Checking whole blocks, as Go does, would cost this client about
a core at the network's full rate, and catch-up would be no faster than the chain. It takes the union of two validators'
pages, as far as the shorter reaches. A validator could then stall the reader with tiny pages, so the one with the shorter
page loses its rank.

## Measurements

Twelve validators over mutual TLS on one 32-core machine under other load (load average 40 to 50), open loop, in ms. Old and
new alternated three times.

| | 0.1.0 | Now |
|---|---|---|
| 20 transfers/s, p50 | 120, 99, 96 | 23, 24, 22 |
| The same, slowest transfer when the first endpoint freezes | 5,175, 5,148, 5,133 | 190, 425, 184 |
| 4,000/s, p50 / p99, twice | | 64 / 182, 51 / 114 |
| 4,000/s with an encrypted memo of 150 bytes | | 174 / 378, 158 / 363 |

The first row is probably signatures, though I did not time that change alone: `node:crypto` now goes first, and the ZIP-215
library sees only what it refuses. At 4,000/s the client uses a whole core. Before the one-shot hash and unzeroed
buffers, the last two rows were 266 / 586 and 1,326 / 2,073; 10,000/s was then far beyond it (p50 4.9 s).

With seven validators, one configured endpoint and 200 transfers/s for 45 s, nine rounds killed or froze up to two
validators. All 9,000 transfers settled once (p99 386, slowest 525), and the payee's stream had each exactly once.
