# A burst of TypeScript calls settled nothing on a slow link

Case: `typescript-burst-collapses-on-slow-link`. Found by an independent test of the clients, by a model.

**How it showed.** At 2 Mbit/s, 4,000 concurrent transfers with a memo of 400 bytes all threw `PendingError`. The Go SDK settled them in 11 s.

**Cause.** The client limited outstanding batches by count only. They shared the link, so none arrived within `attemptTimeoutMs`, and each retry began at byte 0.
Pings waited behind the uploads, so the endpoint seemed silent, and each batch also went to the others.

**Fix.** `SendWindow` limits the outstanding bytes to about a second of the link. It starts at 32 KiB and follows the delay of pings, which a slow chain does not raise.
Silence and hedging count only after a time for the upload. An endpoint whose ping was 300 ms late is demoted, since the window would otherwise adapt to one slow link beside fast ones.

**Failed attempt.** The first version grew up to tenfold on one ping's delay. Some pings missed the upload, and the oversized batch that followed never arrived: three of four rates still failed.
Growth is now at most fourfold, and on a saturated link it follows the time until a batch's upload is confirmed.
Using the whole latency there caused [a regression](typescript-window-collapses-on-delay-spikes.md).

| Link, on real processes | Transfers | Before | After |
|---|---|---|---|
| 128 kbit/s | 300 | not run | 16 s |
| 500 kbit/s | 1,000 | all time out | 14 to 15 s |
| 2 Mbit/s | 4,000 | all time out | 15 to 16 s |
| 4 Mbit/s | 10,000 | all time out | 21 to 22 s |
| 10 Mbit/s | 15,000 | 10,074 time out | 14 to 16 s |
| 1 Gbit/s, no memo | 20,000 | 5.0 and 5.4 s | 5.1 and 5.9 s |
| 1 Mbit/s to the first endpoint only | 10,000 | 10 s | 16 s |

**Cost.** The last row. A batch leaves a frozen validator up to 3 s later if the window is full, and a single payment some tens of milliseconds later.

**Open.** One `submitBatch` is never split, so 256 KiB need about 600 kbit/s. By reading, batches that were sized before a link suddenly became much slower can also still time out.

**Tests.** `send_window.test.ts`, and in `client.test.ts` "a burst sends one window before its first answer" and the two after it.
"known issue: one call whose upload exceeds attemptTimeoutMs never arrives" shows what is open.
