# Hedged reads time out on a slow link

Case `hedged-reads-time-out-on-slow-link`, from an independent test of the clients, by a model. With 1 Mbit/s shared by four endpoints, `wickerline block`
fails after 30 s for a block of 2 MB that one endpoint delivers in 17 s. Retries of thousands of open holds, which read blocks, stay pending likewise, also in
TypeScript. No answer is wrong.

**Cause.** `readRound.run` asks a further endpoint after each hedge delay, although the first answer's bytes are arriving. The downloads share the link.

**Options.** None was built. An answer can be verified only when it is complete, so its bytes show no progress.

| Option | Objection |
|---|---|
| No hedge while bytes arrive above a minimum rate | One faulty endpoint that sends at that rate holds the read, on a fast link too |
| The same, for a bounded time | The case needs 17 s, and a faulty endpoint would get as long |
| At most two downloads | Two take 32 s in the case, and two faulty endpoints hold the read |
| Cancel all but the fastest download | On a slow link, a faulty endpoint can be the fastest, and fail a read that succeeds today |
| Cancel only downloads that cannot end before the deadline | The most promising. It needs each answer's length and a rate estimate across concurrent reads, which is no small change |

**Workaround.** A longer timeout, or one endpoint: `--endpoint`, or a single entry in `Endpoints` with `DisableFallback`.

**Since then.** The [endpoint pool](../../decisions/clients/endpoint-pool.md) has replaced this, and has the tests.
