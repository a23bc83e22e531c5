# Client failover

## Problem

A firm should hardly notice its validator's restart. A dead process closes its connection, but a paused or
cut-off one looks the same as a stalled network, and 120 clients that resend everything on every timeout
would add load just when the network is recovering.

## Design

- A resend repeats the batch's bytes, and every validator remembers where the last 80,000 or more batches
  executed. A batch that committed just before its validator died is then answered at once. Signing again
  would need no such index, but would cost a second commit.
- The timeout measures silence of the endpoint, not the age of a batch: under overload batches are old
  while results keep arriving.
- The first timeout moves everything. The second suggests a stall, and only one batch stays outstanding.
  The cost is one extra receipt latency for the queued batches when the stall ends.
- The return to the preferred validator is by a probe on the stream, answered at its next commit. A status
  poll would call a cut-off validator ready, and using a transfer as the probe would put the timeout into p99.

## Mistakes

**Latency sampled per batch.** A block answers its batches oldest first, so an average with gain 1/8
followed the newest ones, which had waited least. With `bench --validators 4 --rate 2000 --duration 16s
--full-blocks` the timeout fell to 1.5 s between blocks that were 2 s apart, and healthy validators were
abandoned 28 times. Latency did not show it (p99 2,172 ms before, 2,175 ms after); only counting the
failovers did. Now each block gives one sample, from its oldest batch, and `min_block_interval` is added to
the timeout: 0 failovers. The two changes were not measured separately.

**Trusting a retryable refusal.** A validator that answered every batch with "overloaded" or "expired" held
the client until its timeout, since it was never silent. A test with such a server found it. Three pauses
with nothing accepted now count as a failure of the endpoint.

## Observed

One run each, with failovers counted by a temporary log line.

| Run | Failovers | Result |
|---|---|---|
| 18 validators, reference topology, 2,000/s, 4 killed and restarted | 61, all from closed or refused connections, probes included | p99 579 ms, max 655 ms, none pending |
| 4 validators, 60,000/s | 0 | p99 33 ms |
| 4 validators, 8,000/s offered for 12 s to 512 KB blocks every 500 ms | 1, for a batch that waited 15 s | Every transfer got a receipt; the slowest took 25.5 s |

A paused validator is covered by a test with real processes, but its effect on latency was not measured.
