# An abandoned Go stream occupied a slow link

The [TypeScript slow-link case](typescript-block-stream.md) was repeated with `watch`, by a model. Separately, `TestBlockThatIsArrivingOutlastsEveryTimeout` failed once
under the race detector at a load of 150, with three attempts that had "sent no further block in time".

**Causes.** A stream that left an endpoint kept the connection, and the megabytes buffered on it shared the link with the next attempt. That attempt had 1.5 s for its
first bytes, however slow the link had proven to be. And the bytes of a first attempt, or of an attempt's last 1.5 s, did not restart `Timeout`, so `ReadBlocks` could
fail although a block was arriving. The test's failure was not reproduced; the last two causes fit its message and its duration.

**Fix.** An attempt that ends in the middle of a block restarts `Timeout`, and doubles the next one's time for its first bytes. Streams have a connection of their own
to each endpoint, which they close when they leave it as slow. Closing the shared connection would have failed concurrent reads.

| Three blocks of 5 MB in all, at 1.5 Mbit/s behind a buffering proxy | First entry | Last entry | Downloaded |
|---|---|---|---|
| Before, one run | 69 s | 107 s | 20 MB |
| The longer timeouts alone, two runs | 85 s | 145 s | 27 MB |
| With the connection closed, two runs | 21 s | 36 s | 6 MB |

**Cost.** A client's first stream at each endpoint takes a handshake and a connection.

**Tests.** `TestPartlyReceivedBlockGivesTheNextAttemptMoreTimeToStart` and `TestStreamClosesTheConnectionOfABlockThatItAbandons` in `client`.
