# Link emulator

## Problem

Six sites must be emulated at packet level on the machine that also runs 120 validators. The kernel has no netem, so
packets pass through user space. A thread wake-up costs tens of microseconds on this virtual machine, far more than
copying a packet. An earlier prototype, with one TUN device per site and a reader and a writer goroutine for each, took
198, 30 and 12 µs of CPU per packet at 3,000, 30,000 and 150,000 packets/s, and added 0.26 ms (p50) and 1.4 ms (p99).

All figures below are from a 32-vCPU AMD EPYC guest that other work kept busy, so they are noisy. `BenchmarkDatagrams`
counts the CPU of the forwarding threads, which includes the receiving site's IP stack and waking the receiver.

## Choice: a packet ring with kernel timestamps

A TUN reader must wake up for each packet, because its own clock is the packet's arrival time. An `AF_PACKET` ring on a
veth pair has the kernel stamp the arrival, so nothing needs to wake up until a packet is due. One thread per destination
site owns all links into it, and drains its ring whenever it wakes to deliver. A virtio header carries the checksum
offload state across, so no checksum is computed. The TUN design was not built again, so the comparison is with the
prototype's figures and not side by side.

| Packets/s | CPU per packet, µs (three runs) | Extra delay p50, ms | p99, ms |
|---|---|---|---|
| 3,000 | 65, 139, 157 | 0.14 | 1.0 to 1.6 |
| 30,000 | 32, 49, 50 | 0.31 | 1.0 to 1.1 |
| 150,000 | 14, 16, 17 | 0.28 | 3.3 to 4.5 |
| 340,000 to 420,000 (all that the senders managed) | 11, 11, 15 | 0.26 | 6 to 14 |

No packet was dropped. An earlier run, with a wake interval of 400 µs, carried 600,000 packets/s at 10 µs each.

**The guess that this would cut CPU severalfold was wrong.** It is level with the prototype, or worse at middle rates.
The delivery wake-ups remain, and under load the prototype's readers must already have read several packets per wake-up.
What the design does give: a late reader adds no delay, since arrival times are the kernel's.

## Least interval between wake-ups

One run each, back to back:

| Interval | CPU per packet at 30,000/s | At 150,000/s | Extra delay p50 / p99 at 30,000/s |
|---|---|---|---|
| None | 36 µs | 21 µs | 0.09 / 0.14 ms |
| 1 ms | 15 µs | 9 µs | 0.54 / 1.06 ms |

The interval trades CPU directly for delay. It is 500 µs, which keeps the typical error below the reference links' own
1 ms of jitter. A packet is never delivered early. The emulator counts its own lateness, and the benchmark reports it.

## Failure: one segment per buffer

To get packets of one MTU from veth, the first version set `gso_max_segs` to 1. The tests passed, but one connection
carried 31 MB/s over a link of 1 Gbit/s and 20 ms, probably because BBR then arms a pacing timer per packet. Turning off
segmentation offload instead lets TCP keep its large buffers, which the kernel splits at the device: 116 MB/s, at 7 µs
per packet.

## Namespaces and processes

Named namespaces outlive a killed run, so the sites are held by descriptors only. Validators get a parent-death signal.
That signal follows the starting *thread*, so each validator's thread stays locked until it exits. After `kill -9` of a
six-site devnet, no validator ran and its first site's namespace was gone.
