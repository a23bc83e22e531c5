# The peer transport

## Problem

120 validators make 7,140 pairs, and 400 of them share each link between two sites. Votes are small and sparse, so
wake-ups and round trips cost more than bytes. A link may fall to 1 Mbit/s or be cut for minutes, and keys and addresses
change while the chain runs.

All figures are from one 32-core machine that ran other work at the same time, with the link emulator.

## Design, chosen by argument

| Question | Chosen | Instead of |
|---|---|---|
| Who writes a frame | The caller, with one non-blocking write; a goroutine exists only while the socket is full | A writer goroutine per peer: one more wake-up per frame |
| Identity | A TLS key per process, signed by every consensus key on the machine | The consensus key as the TLS key: during a rotation some peers know only the old key and some only the new |
| Simultaneous dials | The lower name arbitrates before either side reports the peer | A tie-break afterwards, which reports the peer up, down and up |
| A new boot nonce | Replaces the session at once; a displaced nonce that returns is the duplicate | Probing the old session first, which delays every restart after a power loss |
| The bulk lane | Dialed right after the consensus lane, and failing with it | Dialing on first use: three round trips before the first large frame, and its own keepalives |

A 150-byte round trip on loopback takes 39 µs and 8 allocations (`BenchmarkRoundTrip`, one run).

## Congestion control on the consensus lane

Later changes to the algorithms and to recovery are in [silent-links](silent-links.md).

The guess was that BBR's pacing would hurt and cubic would win. That holds only for the median without loss.

Raw TCP at a 200 ms round trip, 150 connections per row for 60 s, mixed sizes with a mean gap of 200 ms. Cells are one-way
milliseconds, p50 / p90 / p99; the floor is 100. "Adaptive" starts as cubic and moves to BBR at its first retransmission.

| Link | Control | 150 B | 2 KB | 8 KB | 13 KB |
|---|---|---|---|---|---|
| 0.01% loss | cubic | 101 / 102 / 175 | 101 / 102 / 215 | 101 / 105 / 278 | 102 / 193 / 289 |
| | BBR | 101 / 102 / 125 | 101 / 102 / 134 | 115 / 122 / 195 | 134 / 150 / 245 |
| | adaptive | 101 / 102 / 171 | 101 / 102 / 212 | 101 / 115 / 274 | 102 / 176 / 287 |
| 1% loss, 2% reordering | cubic | 101 / 153 / 465 | 101 / 210 / 481 | 102 / 306 / 609 | 143 / 386 / 639 |
| | BBR | 101 / 108 / 411 | 101 / 112 / 411 | 117 / 229 / 427 | 138 / 319 / 464 |
| | adaptive | 101 / 108 / 410 | 101 / 114 / 414 | 115 / 236 / 485 | 133 / 328 / 506 |

With a mean gap of 1 s and 0.01% loss, BBR's median for 8 and 13 KB was 122 and 150 ms, against 101 for the other two. In
an earlier run, 15 KB took 302 ms with cubic or reno and 164 with BBR: the window of an idle connection is ten segments,
14.4 KB, and the rest waits a round trip. Reno matched cubic without loss and was worse with it.

Whole system, 30 validators at 4,000 transfers/s, both variants running at the same time, p99 in ms:

| Scenario | cubic | BBR |
|---|---|---|
| `lossy` | 1,599; 5,088; 1,529 | 979; 4,361; 1,246 |
| `steady` | 2,186; 1,868; 1,400 | 1,569; 1,960; 1,793 |

The machine was overloaded (load average 60 to 130), so the `steady` row decides nothing; BBR's longest commit gap was the
worse one in all three of its pairs. Three earlier alternating pairs of `lossy` also favoured BBR (853 to 982 against 1,162
to 12,811).

Adaptive is the default. It keeps cubic's median on clean links and inside a site, and has most of BBR's gain under loss.
It gives up BBR's better p99 on a clean, busy connection. It was not compared with the other two in the whole system.

## Slow and cut links

40 meshes in two sites, 400 pairs, 280 ms round trip, cubic throughout; one run each. "Crawl" is 1 Mbit/s (125 KB/s) with
500 ms more each way. Recovery ends when all 800 directions deliver a frame within 500 ms.

| Case | Result |
|---|---|
| Connect all pairs | 1.2 s |
| Idle, healthy or crawling | 6 to 7 KB/s of keepalives each way, no disconnection |
| 80 s with 1% loss, half of it idle | No disconnection |
| Crawl, 150 B per pair every 2 s | 70 KB/s, no disconnection, worst delay 3.4 s |
| Crawl, 2 KB per pair every second (six times the link) | 82% of pairs are down after 45 s; frames in the kernel get up to 37 s old |
| Heal after that | Recovered in 6.5 s |
| Cut for 4, 9 and 25 s | Recovered 3.3, 5.0 and 2.3 s after the heal; only the longest cut ended the sessions |
| All pairs redial into a crawling link | 42 KB/s for 10 s, then 16 to 19; no queue drops; 87% connected after 60 s |

A short cut recovers more slowly than a long one, because surviving connections wait for a retransmission timer, capped
at 4 s. A lower cap would let 400 stalled connections fill a crawling link with retransmissions. The last row is the price
of one handshake at a time per site; unrestricted redials were not measured.
