# Recovery after a silent failure, and TCP without root

All figures are from one 32-core machine with the link emulator, at a load average of 70 to 185 from other work. They
show factors, not milliseconds.

## Problem

A cut link sends no reset, so TCP backs off, and after the heal each connection waits for its own timer. That was capped at
4 s only on Linux 6.15 and later. Then it sends what is stale first, from a window of one segment. After a crawl it also
keeps the timeouts and the pacing rate that it learned.

## Options

| Option | Why not, or why |
|---|---|
| A lower cap on the retransmission timeout | Needs a recent kernel, and 400 stalled connections at one segment a second are five times a 1 Mbit/s link |
| A user timeout of 2 s | Also fires for a slow reader, and on a link whose round trip exceeds it no session could exist |
| Redial every peer twice a second | 400 pairs of SYNs take over a third of a crawling link |
| **Probe each affected site four times a second, and reset only after a prompt answer** | Replaces a connection only when a new one is known to be faster, and discards the stale data with it |

The price is four round trips: the probe, TCP, TLS and the greeting. At 280 ms that is 1.1 s, so "about a second" is
reached only on the shorter links.

## Results

`BenchmarkRecovery`: 100 pairs across one link, 1 KB each way every 200 ms. Seconds from the heal until the **last** of 200
directions has delivered a frame sent after it; about 0.25 s at 80 ms and 0.5 s at 280 ms of that is the method's floor.
"Before" is the same code without the monitor, on a kernel with the 4 s cap. Two runs each.

| Fault | 80 ms, before | 80 ms, after | 280 ms, before | 280 ms, after |
|---|---|---|---|---|
| Cut for 2 s | 1.1; 1.0 | 1.0; 0.8 | 1.6; 1.6 | 1.9; 1.7 |
| Cut for 4 s | 3.1; 3.0 | 1.1; 0.8 | 3.8; 3.4 | 2.2; 1.8 |
| Cut for 9 s | 4.5; 4.5 | 1.9; 1.0 | 5.0; 4.4 | 2.0; 1.6 |
| Cut for 20 s | 1.8; 1.5 | 1.0; 0.8 | 2.2; 3.0 | 1.9; 1.8 |
| 1 Mbit/s and 500 ms more each way, for 20 s | 4.3; 5.5 | 1.8; 1.8 | 7.4; 6.9 | 2.5; 2.6 |

No session was reset before a heal, or during 20 s of 1% loss. A 2 s cut on the longest link is slightly worse than
waiting for the timer.

Two things went wrong on the way:

- The first version called a connection stalled after a second without progress, timed from the start of the check. On the
  overloaded machine the check itself was that late, and up to 16 healthy sessions were reset in a run, one of them 94 ms
  old. A stall now also needs an expired retransmission timer.
- After a crawl, the connections that happened to be making progress at the heal were left alone, and then waited for
  timers that the crawl had inflated: 2.7 to 3.0 s at 80 ms, and 2.7 to 4.9 s at 280 ms. A smoothed round trip above
  600 ms now counts as lagging too.

## Without root

The kernel lets any process select an algorithm that is loaded and either the default or marked unrestricted. Reno and BBR
are so marked, and cubic is not. Only a privileged process can make it load a module.

| Host | Release 0.1.0 as root | The same in its unit |
|---|---|---|
| Stock: cubic by default, BBR not loaded | cubic and BBR | cubic only, silently |
| BBR by default | cubic and BBR | reno and BBR, silently |

So the unit now wants `modprobe@tcp_bbr.service`, which needs no capability in the validator; granting `CAP_NET_ADMIN`
would have let it reconfigure the host's network. The consensus lane always starts on reno, which every host allows. It
leaves that algorithm at its first loss, and until then both are in slow start.

Twelve validators on the reference network at 4,000 transfers/s, the three variants at the same time, three seeds. The
p99 of the worst firm, in seconds:

| Scenario | Reno and BBR, no capability | Cubic and BBR, as root | Reno and cubic: no BBR |
|---|---|---|---|
| `lossy` | 1.7; 3.9; 1.1 | 1.7; 3.2; 1.1 | 25.2; 20.7; 29.1 |
| `steady` | 2.0; 1.3; 0.9 | 1.6; 0.9; 15.5 | 2.5; 1.6; 10.1 |

The `steady` row decides nothing on that machine. Under loss, BBR is what matters. No socket option replaces it: at 1% loss
and 280 ms a loss-based connection carries about 60 KB/s. Striping bulk data over many connections, or a transport over
UDP, could; neither was built. With twelve validators each connection carries more than with 120, so the factor is
probably smaller there. The unit's dependency was not run, since the machine has no systemd.

A later check of `lossy` on twelve real validators, with one seed and a build that cannot select BBR, gave a p99 of 28.5 s against 1.2 s. It breaks no
guarantee: the longest gap between blocks was 3.6 s, all 159,679 transfers got an outcome, and the audit found no violation. The
network carried about 2,500 of the 4,000 transfers a second, so the wait is a backlog. The README names BBR as a requirement for such links.
