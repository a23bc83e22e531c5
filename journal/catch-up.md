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

With that, the site was level 33.7 s after a 120 s crawl: 0.28 s per second of crawl instead of 0.69. The link was no
longer the limit. Each validator had to execute 640,000 transfers on a core that it shared with three others, so the
launcher now unpins a validator that is not ready. `docs/performance.md` has the present figure.

A snapshot would be cheaper than replay, but leaves a hole in the block log, so it is kept for gaps of 10,000 heights.
