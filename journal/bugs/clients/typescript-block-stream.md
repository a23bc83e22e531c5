# The TypeScript entry stream fell behind, stopped, or missed an archive

An independent test of the clients, by a model, found three cases in [the reading of whole blocks](typescript-entry-pages.md). Each block was a call of its own, with failover.

| Case | Cause | Before | After |
|---|---|---|---|
| `typescript-stream-falls-behind` | At most 8 blocks per round trip | At 200 ms and about 50 blocks/s: 22 s behind after 40 s | 0.3 s behind throughout |
| `typescript-stream-stuck-on-slow-link` | Concurrent and hedged downloads shared the link, each with a fixed timeout | 19,200 transfers in three blocks at 1.5 Mbit/s: a `PendingError` | All in 51 s. At 400 kbit/s, in 188 s. |
| `typescript-stream-abandons-archive` | Three `PrunedError`s ended a call, and a block that took 500 ms moved the archive to the end of the list | `PrunedError` | Every entry |

The first two were measured on four real validators behind a proxy on a busy machine, one run each.

**Fix.** The client reads `StreamBlocks` from one endpoint at a time, and keeps the stream for the next page. The stream has its own connection, so that its
backlog delays no other call, and is discarded when the client leaves it.

- It leaves an endpoint that is silent for 1.5 s and four round trips, or whose waits have cost 3 s more than half of the chain time covered. Its own link may be the
  limit, so the next endpoint gets four times that lag.
- A page whose first block is still arriving at `timeoutMs` is empty, and the download continues for the next page.
- Only a page that ends the backlog confirms the chain's height, and otherwise one in 10 s. A distant witness would else limit the stream to 1,000 entries per round trip.
- A block is pruned only once every configured endpoint has refused it. Lookups and the check of `afterBlockHash` had the same mistake, and now ask each too.

**Rejected.** More concurrent `GetBlock` calls: a validator admits 16 per signer, which at 200 ms is 80 blocks/s. A new stream for each page: on a slow link it
would download the same buffered blocks again and again.

**Cost.** A stream takes a connection and one of the signer's 16 subscriptions, until 2 s after its last page; a client keeps at most four such idle streams. A single
`listEntries` takes one more handshake. On a slow link the first full block is abandoned once or twice: at 1.5 Mbit/s the first entry came after 30 s. Faulty endpoints that
send slowly hold a stream for 3 s, 12 s, 48 s and so on.

**Not a bug.** A validator at a round trip of 1.6 s or 3 s behind an observer: reads were current, transfers settled, and the stream stayed within about 5 s. An observer's
old height is not taken while a validator answers within `attemptTimeoutMs`. The Go stream was under 0.2 s behind at 200 ms, and finds an archive in any position.

**Tests.** `clients/typescript/test/stream.test.ts`; in `proxy.test.ts`, the cases on archives, on silent or slow endpoints and on a slow validator behind an observer;
`TestPrunedBlocksComeFromASlowArchiveThatIsTheLastEndpoint` in `client`.
