# Catching up

## Design

There is no catch-up mode. Every frame carries its sender's height, and a validator that stays below a peer's for 200 ms
asks for blocks. The number and size of its requests grow with timely answers and halve after a timeout, so a crawling
link carries one small request at a time. A certificate stands in for the batches' signature checks. A late answer is
still accepted, since on a slow link every answer is late.

## A whole site that is behind

After an 18 s crawl, the slow site took 12.5 s to become level (120 validators on one machine). Each of its twenty
validators preferred the nearest source, so all of them downloaded the same blocks over one link. After the scenario's
120 s that is 3.3 GB, or 27 s of a 1 Gbit/s link.

"Prefer a source in the own site" was already the rule, and did nothing: all twenty were equally far behind. Now the first
of them leads and the others ask only their own site, and they tell each other their heights every 150 ms. If that yields
fewer than 30 blocks in 2 s, a validator asks everyone for the next 2 s, so a faulty leader can at most halve the rate.
That was [wrong](../../bugs/consensus/site-leader-throttles-catch-up.md).

With that, the site was level 33.7 s after a 120 s crawl: 0.28 s per second of crawl instead of 0.69. The link was no
longer the limit. Each validator had to execute 640,000 transfers on a core that it shared with three others, so the
launcher now unpins a validator that is not ready. `docs/performance.md` has the present figure.

A snapshot would be cheaper than replay, but leaves a hole in the block log, so it is kept for gaps of 10,000 heights.

## Where a catch-up spends its CPU

In the slow site of 120 validators on one machine: execution 24%, certificates 19%, system calls 12%, decoding 10%,
garbage collection 6%, and 7% in scanning the whole mempool for each block. A block of 750 transfers costs about 13 ms
there, and each of the twenty validators gets 0.3 to 0.5 cores.

| Change | Effect |
|---|---|
| The mempool skips the queues that a block leaves unchanged; blocks are decoded and verified on a second thread; the local site is preferred before the first probe | Measured together, alternately, after a 120 s crawl: level in 33.5, 27.8 and 30.0 s, against 37.1, 33.5 and 32.4 s. The first pair ran on a busy host. |
| The same, with the pacer, after `restarts-together` | First vote after 8.1, 7.5 and 7.2 s, against 14.1 (cold), 8.0 and 7.5 s: no clear gain. The p99 was 1,173 to 1,304 ms against 1,104 and 1,110, since the second thread takes its CPU from the other validators. |

**Thirty restarts at once on one machine** stay above the 5 s target. In the first 6 s the restarted validators together got
9.8 cores, and 6% of the machine was idle. Each had used 2.0 s of CPU by then: 52% for the 170 missed blocks, about 9% for 238 TLS
handshakes, 6% to open its data, and the rest in the kernel, the collector and live traffic. With two cores
of its own a validator votes after 1.8 to 3.0 s, and one of thirty took 4.8 s.

| Not built | Why |
|---|---|
| Verifying only the last certificate of a range, since hashes link the rest | Saves 17%, but stores certificates that nobody has checked, which are later served as receipts. |
| One batch equation for many certificates, with the terms of equal keys added first | By operation count it halves the certificates' 19%. It would be our own signature code. |
| Voting nil before catching up | It would meet the figure and help no block. |

## Reconnecting after a crawl

On separate machines a site was level 20 s after a 60 s crawl, although it had cores to spare, and the others' p99 rose
when its backlog entered.

**A wrong guess** was that surviving connections kept BBR's bandwidth estimate from the crawl. Their pacing rates were 15 Mbit/s
and more. Most had not survived: the 2,000 sessions came back at about 100 a second, from 7 s after the heal. One handshake per
site may run on a slow link, and that one stayed in TCP backoff until its timeouts, so nobody measured that the link had
recovered. The whole site downloaded from the first peers to connect; two of them sent 730 and 618 MB, against 160 MB for most,
and one of the two failed as a proposer. Now a bare TCP handshake measures the link every 2 s.

The gain was smaller than I expected. After a 120 s crawl the site was level 14.8 s after its last link healed, against 19.1 s
(one run each, on different machines), and the others' p99 was 1,956 against 2,129 ms. Several rounds still fail while the
site's backlog enters. I have not found why.
