# Relays that alter or drop content

## Problem

In release 0.1.0 a relay forwarded before it verified, and a proposal's short batch IDs were unsigned. One firm could raise p99
above 7 s by forwarding altered proposals or forgeries, and an honest proposer or relay got the blame. A relay that votes and
answers probes but forwards nothing passes every failure detector.

## Altered content

| Option | Result |
|---|---|
| An origin signature on each relayed envelope | One more check per hop. A faulty origin's forgeries still travel everywhere before they are blamed. |
| Sign the compact block, and verify everything before forwarding | Chosen. A relay is also a receiver, so it made most of these checks anyway. One more signature per height. |

## Dropped content

| Option | Result |
|---|---|
| Audit relays by acknowledgements | Nobody can prove which hop lost a message. A faulty receiver can blame honest relays until only its own remain. |
| Always four paths | Twice the frames in a healthy network |
| Four paths on request | Chosen. A false request costs frames, and no time. |

Simulated p99 with 36 validators, one seed, 15 s including the time to notice:

| Strategy | Faulty firms | Before | After |
|---|---|---|---|
| `drop` | 1 | 1.8 s | 0.7 s |
| `drop` | 11 | 15.6 s | 6.2 s |
| `forge` | 11 | 1.1 s | 0.55 s |
| `hide-batches`, p50 | 1 | 650 ms | 384 ms |

For hidden batches, a proposer cannot tell that a batch reached nobody else. So validators count whose batches they had to
fetch, and as proposers spread those themselves.

## What failed

- Counting every miss turned redundancy on at each start of 120 validators, where one stall shows at six heights.
- Counting a resent batch like a resent vote never turned it on for one faulty firm: each origin sees too few losses.

## What remains

The first second of an attack costs up to 2 s of latency. With nearly a third of the relays dropping, about one site in eighty
loses all four paths, and a bundle of 8 KB or more still takes one; retransmission covers those.

## Fetches after chained precommits

A site that a relay starved stalled for a second: by its second fetch attempt the holder had dropped the block, since four decided
blocks last only 220 ms. Validators now keep ten, and repeat a fetch after the round trip to the holder. With one dropping firm of 24,
six seeds had a p99 of 0.6 to 1.3 s before and 0.6 to 1.5 s after, so the gain is not shown; three were under 1 s, against one.
