# A burst of the TypeScript client times out on a slow downlink

Case `typescript-window-ignores-slow-downlink`, found by an independent test of the TypeScript client, by a model.

Steps: 4,000 concurrent transfers with default options, 2 s blocks, an uplink of 1 Gbit/s and a downlink of 512 kbit/s. In 5 of 7 runs, 1,741 to 2,860 calls ended with `PendingError`, although a successful run needs as little as 26 s of the 60 s timeout.

Cause, by reading and not traced: `SendWindow` sizes batches by their upload only, so a batch's receipts can take longer than `attemptTimeoutMs` to download. Retries never split that batch, and hedged responses share the downlink.

The timeout of an attempt now doubles after each one that expires, and so does that of a silent connection. That also lets one large `submitBatch` finish its upload.
Splitting the batch was not built, since it would sign the operations again. Mock validators test the doubling; the rate-limited link was not run again.
