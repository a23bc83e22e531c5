# Delay spikes on a fast link shrank the TypeScript send window to its minimum

Case: `typescript-window-collapses-on-delay-spikes`, a regression of [the send window](typescript-burst-collapses-on-slow-link.md). Found by an independent test of that fix, by a model.

**How it showed.** With 2 s blocks and a link that stalled for 1.2 s every 9 s, the client settled about 95 transfers a second, and thousands of 40,000 threw `PendingError`.

**Cause.** `SendWindow` attributed every late ping to a batch's upload, even one during the wait for its block. For the next 10 s it also took the whole latency as the upload time,
so with a latency over 1 s the window could only shrink.

**Fix.** `Connection` reports the reply to the first ping that follows a request's last byte. TCP keeps their order, so this bounds the upload time without the chain's latency.
The window uses that bound instead of the latency, and limits the ping delay to it. If the answer comes first, it is the bound, as before.

**Not tried.** Subtracting the chain's latency: it varies by a block interval, which can exceed the upload time.

| On real processes, with 2 s blocks | Before | After, one run each |
|---|---|---|
| 400/s for 100 s; 1.2 s stall every 9 s | 6,596 and 9,192 time out (the finder's runs) | at most 4.9 s |
| 20,000 at once; 0.5 s every 5 s | 7,872 time out (the finder's run); 30 s in a rerun | 19 s |
| 300/s for 100 s; 0.5 s every 5 s | 1,259 time out (the finder's run) | at most 5.1 s |
| 300/s; the first validator paused for 1 s every 5 s | at most 46 s (the finder's run) | at most 6.5 s |
| 300/s for 60 s; 1.2 s every 3.3 s | not run | at most 6.0 s |
| 2,000 at once at 2 Mbit/s | 24 s | 20 s |

The bursts on slow links take as long as before: 17, 14, 15, 22 and 14 s from 128 kbit/s to 10 Mbit/s.

**Cost.** The window still starts at 32 KiB and grows once per answer, and a stall during an upload still shrinks it until a later answer.
The finder measured at most 3.7 to 4.2 s for the steady loads without any window.

**Tests.** In `client.test.ts`, "the upload time of a batch excludes the wait for its block" and "a ping confirms no upload that flow control still blocks".
In `send_window.test.ts`, "a ping delay after the upload does not shrink the send window".
