# Leaving a failed validator within a second

## Problem and method

Both SDKs and `watch` are to leave a frozen or unready validator within a second, also behind a TCP load balancer. The [endpoint pool](endpoint-pool.md) had
been measured with one Go client, which had one call at a time. Concurrent calls, the TypeScript SDK and a killed validator showed six faults.

Seven validator processes ran on loopback with TLS. Each probe was a new process that started on the first validator: ten submissions a second, ten balance reads a
second, or a stream. It knew either four validators, or only HAProxy before those four, without health checks. Published addresses were disabled.
A figure is the longest wait of one trial, in ms; for a stream, the longest lag behind a stream from a healthy validator.

| Fault | How |
|---|---|
| Frozen | `SIGSTOP` for 6 s |
| Unready | Killed, and restarted without a route to its peers |
| Cut off | It loses that route while it runs. It still claims to be ready, for about 7 s in most trials. |

Other work kept the machine's load average at 90 to 360, so each trial had control probes on a healthy validator.

## Faults found

Each row has the range of three to eight trials. The changes were measured in groups, and each row names the probe that its change affects.

| Cause | Change | Before | After |
|---|---|---|---|
| Go: a read counted as silent only if its connection had carried no byte since the read began. One that was in flight at the freeze never opened a spare. | Silence is 200 ms without a byte. A connection that was replaced as unready counts too. | 6,321-6,785, until the thaw | 535-570 |
| Go: a lost connection to the only endpoint failed the read. | Three further rounds | An error in every trial | 98-165 |
| Go: a cut-off validator states an ever longer latency, and only a standby can contradict it. | An overdue result opens the spare. It is replaced if it states no lower latency, and its own statement counts only after a new block. | 6,699-7,302 | 334-1,173 |
| Go: a stream that reached the frozen validator again waited its whole timeout twice. | 600 ms instead of 700, and then four times the last handshake, from 200 ms | Over 1,300 on a virtual clock | Under 1,000 |
| TypeScript: a cut-off validator answers pings, so no spare opened. | An overdue call to the only endpoint opens it. | Submissions 5,550-11,282 | 380-427 |
| TypeScript: a stream waited 800 ms for a validator that had already missed a ping. | A quarter of that | 1,303-1,471 without HAProxy | 473-658 |

Three attempts failed first:

- The spare for an overdue result alone left three of four trials at 7 s. The likely cause: the spare had reached the same validator, become the current session, and could not be contradicted in turn.
- The TypeScript stream took bytes from its own buffer for a sign of life, so the shorter timeout seldom applied.
- Handing the TypeScript spare's connection to the endpoint raised reads from 2.2 to 5.1 s. Every other waiting call then needed a new spare, and met the backoff. The two now share it.

## Result

Median and worst of eight trials, at a load average of about 160. HAProxy chose at random, so a quarter of the new connections reached the failed validator again.

| Probe | Control, frozen | Frozen | Frozen, HAProxy | Unready | Unready, HAProxy |
|---|---|---|---|---|---|
| Go submission | 244, 326 | 255, 371 | 307, 580 | 206, 312 | 239, 512 |
| Go read | 164, 251 | 598, 687 | 616, 777 | 211, 363 | 225, 484 |
| Go stream | | 597, 684 | 621, 983 | 173, 223 | 134, 921 |
| `watch` | | 622, 687 | 623, 663 | 119, 228 | 198, **1,276** |
| TypeScript submission | 239, 357 | 340, 618 | 295, 993 | 342, 561 | 461, 683 |
| TypeScript read | 269, 359 | 391, 587 | 446, **1,165** | 334, 792 | 391, 813 |
| TypeScript stream | 430, 820 | 743, **1,593** | **1,150, 3,172** | 491, 803 | 769, **1,284** |

The TypeScript stream polls every 200 ms and then proves the height, which its control includes. Without HAProxy it exceeded its control by 773 ms at most.

## Limits

- A client cannot choose its validator behind a load balancer. Each further connection to the failed one costs 0.2 to 0.8 s, and a TypeScript stream needs two connections. Health checks
  in the load balancer should remove that; they were not measured. Opening several connections at once was not built, since it multiplies the handshakes of every client at each fault.
- A validator that is cut off and still claims to be ready looks like an idle chain to a stream. Go streams and `watch` leave it after 3.5 s, and TypeScript streams after 2 to 3 s; behind HAProxy after up to 8 s.
  Submissions leave within 0.5 s (1.2 s behind HAProxy), and reads within 0.6 s in Go and 1.2 s in TypeScript (2.1 and 3.2 s).

`client/load_balancer_test.go` asserts the second on a virtual clock, with a first reconnection that always reaches the failed validator.
