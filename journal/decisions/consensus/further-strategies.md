# Further strategies of faulty members

## Problem

The [first sweep](proposer-schedule.md#results) missed its p99 targets (1 s with one faulty firm, 1.5 s with six, 5 s with 39) in six cells, and its strategies were written together
with the defences. A second search added eleven (`pulse` to `replay-batches` in [the simulator's list](../../../internal/testbed/sim/strategies.go)).
Each miss was traced by listing, per height, when it was executed, skipped, fetched and retransmitted, and by whom.

## Causes and fixes

Figures are the p99 of one seed before and after, with 120 validators unless noted. Rows that share a figure were measured together.

| Cause | Fix | Effect |
|---|---|---|
| A silent proposer cost one timeout for each height of its run, and raced with its substitute at the second | A skip covers the rest of the run, and the replaced proposer's block gets no prompt prevote | `steer`, 6 firms: 2.4 to 1.2 s |
| A site's honest members fell behind, stopped voting and were avoided as relays, which left all four paths to the faulty ones for good | The further paths avoid nobody | `drop`, 2 of 36: 2.9 to 1.05 s |
| Only relays see single votes, so the faulty proposer was the only known holder of a missing batch | Small fetches also go to arbitrary peers, which answer once they can | `mute`, 11 of 36: 6.3 to 2.7 s, with the row above |
| In a stall a client blamed its own validator, and then waited up to 8 s at each faulty fallback | A fallback without results ends the first endpoint's backoff, and that takes the batches back | `drop`, 11 of 36: 7.2 to 2.1 s |
| The propose timeout ended before distant validators had skipped the substitute | It waits for the substitute's deadline | `slow-probes`, 6 firms: longest gap 2.0 to 1.3 s |
| The wait for a fetch assumed the longest round trip | The round trip to the proposer | `withhold`, 6 firms: longest gap 1.3 to 1.1 s |
| The faulty relays of a site were also its nearest sources of blocks, at 500 ms each | After 100 ms other sites are asked too | `mute`, 6 firms, first 4 s: 2.3 to 1.2 s |
| With 39 abstainers, one lost probe made an honest validator abandon rounds 0 to 2 | A failed probe counts only in a stall | `abstain`, 39 firms: 7.0 s; six other seeds then had at most 0.8 s |
| **The chain stopped.** 39 false heights and a few honest ones were a third of stake, so the rest left the height to catch-up, which asked the highest claims first | Retransmit all the same, answer with certificates, ignore claims above the network height, ask random sources | `false-height`, 39 firms: no commit in 40 s, then 2.0 s |
| The only honest member of a site got nothing through its relays, and every quorum needed it | It sends directly, and the others send directly to it | `false-height`, 39 firms in two sites: 8.0 to 1.9 s |
| Stalls raised the estimates that set the next timeouts | One lateness sample per height, none for a fetched block, and a cap on the usual decision time under redundancy | Within the noise of 4 seeds |
| One probe overwrote its site's row of round trips | The median of the members, and at least the opposite direction. A report of a failed link still counts at once. | Not measured alone |

These came first and were not measured alone: direct sending when four paths fail, skipping a proposer that abstains,
asking voters for a proposal that half of a site lacks, and passing on a replayed proposal only once.

## What failed

- Any miss under redundancy started direct sending, so six withholding proposers raised the frames per height from 3,500 to
  17,000 and more. Now only lost votes in round 0, a batch's second resend or a silent site do.
- Keeping a marked signer's batches out of blocks unless the proposer had broadcast them would have limited every marked
  signer together to 128 KB a block, and any fault marks honest signers. The simulator hides that, since one of its batches
  stands for forty. The rule now needs two blocks that each lacked 128 KB of one signer.
- A limit on how long failures excuse misses turned redundancy on after each partition. A partition now restarts that limit.
- A suspected slowdown after a crawling site heals was noise: over 14 seeds with 30 validators the mean p99 is 727 ms before
  all these changes and 680 ms after.

## Results

Simulator at 465cdde, 120 validators, the first 12 s of each attack (6 s for floods), so the p99 is about the worst incident. A cell
has the p99 in seconds of the median and of the worst of 20 seeds, and the lowest share of honest blocks. Where it names fewer seeds,
fewer were planned or the others did not end within 600 s and their memory; those are probably the worse ones.

| Strategy | 1 firm: under 1 s | 6 firms: under 1.5 s, 90% | 39 firms: under 5 s, 55% |
|---|---|---|---|
| `abstain` | 0.65 / 1.00 (**1 misses**) | 0.64 / 1.04, 99% | 0.73 / 3.28, 98% |
| `censor` | 0.49 / 0.55 | 0.50 / 0.54, 93% | 0.65 / 0.98, 63% |
| `drop` | 0.51 / 1.11 (**2 miss**) | 0.66 / 1.11, 94% | 2.29 / 3.24, 70% |
| `equivocate` | 0.88 / 1.28 (**3 miss**) | 1.12 / 1.35, 94% | 1.66 / 2.21, 73% |
| `false-height` | 0.50 / 1.10 (**2 miss**) | 0.86 / 1.64, 94% (**1 misses**) | 2.07 / 3.79, 70% |
| `false-routes` | 0.51 / 1.11 (**2 miss**) | 0.68 / 1.13, 94% | 1.97 / 4.50, 70% |
| `flood` | 0.53 / 0.57, 14 seeds | No seed ended | Not run |
| `forge` | 0.51 / 0.58 | 0.54 / 0.70, 93% | 0.49 / 0.57, 64% |
| `hide-batches` | 0.73 / 0.76 | 0.75 / 0.81, 93% | 0.81 / 0.87, 63% |
| `hide-blocks` | 1.97 / 2.58 (**20 miss**) | 2.43 / 3.65, 89%, 15 seeds (**15 miss**) | 2.97 / 3.00, 36%, 3 seeds (**2 miss**) |
| `late` | 0.64 / 0.76 | 0.77 / 1.36, 98% | 1.45 / 1.73, 67% |
| `mixed` | 0.66 / 1.11 (**1 misses**) | 0.96 / 1.69, 95% (**1 misses**) | 2.31 / 4.71, 69% |
| `mute` | 0.50 / 0.98 | 0.74 / 1.30, 94% | 2.18 / 7.38, 71% (**2 miss**) |
| `pulse` | 0.55 / 0.58, 13 seeds | No seed ended | Not run |
| `race` | 0.64 / 0.77 | 0.75 / 1.00, 95% | 1.13 / 1.29, 66% |
| `replay-batches` | 0.57 / 0.63 | 6.10 / 11.13, 78%, 10 seeds (**10 miss**) | Transfers stay pending, 60%, 1 seed (**1 misses**) |
| `replay-proposals` | 0.49 / 0.51 | 0.49 / 0.52, 93% | 0.49 / 0.50, 64%, 3 seeds |
| `slow-probes` | 0.66 / 1.19 (**4 miss**) | 0.89 / 1.29, 94% | 2.38 / 4.82, 71% |
| `split` | 0.51 / 0.70 | 0.61 / 0.72, 93% | 0.87 / 1.87, 62% |
| `steer` | 0.69 / 0.91 | 1.02 / 1.67, 97% (**1 misses**) | 2.84 / 4.28, 61% |
| `tamper` | 0.49 / 0.53 | 0.49 / 0.52, 93% | 0.49 / 0.52, 64% |
| `untimely` | 0.61 / 0.65 | 0.72 / 0.78, 96% | 0.91 / 1.36, 76% |
| `withhold` | 0.74 / 0.97 | 0.94 / 1.36, 99% | 1.66 / 4.85, 94% |

## What remains

- **`replay-batches` breaks the promise of inclusion.** With one firm it had looked harmless, so it got no defence. A relay passes on
  any pending batch as often as a peer asks, up to 48 MB/s for each pair of them, and six firms fill the links between sites that way.
  A smaller budget per pair does not help, since there are 39 times 119 pairs, and neither does a limit per batch at each relay, since
  there are 120 relays. A relay must be able to tell that it is the one meant to carry a batch, or a site must limit repeats as a whole.
- One firm that drops what it relays, equivocates or abstains exceeds 1 s by up to 0.3 s in 1 to 4 of 20 seeds.
- `steer` and `mixed` with 6 firms reach 1.7 s in seed 3. Each miss has a faulty proposer's
  failed round, which costs about 600 ms on top of any skips. A failed round does not skip the rest of its proposer's run.
- `mute` with 39 firms in two sites misses 5 s in some seeds. Every honest vote is needed, one of them from a validator
  without an honest neighbour, and in a trace the large block after each stall took that one 1 to 2 s to fetch.
- `hide-blocks` misses the target of 1 s for one firm. A proposer cannot know that nobody else has a batch, so each signer gets two
  stalls of over a second before it is restricted, and two more when that ends, at growing intervals. Preventing the
  first would take availability certificates, and a round trip for every batch.
- A faulty firm can still cost frames: it can ask for redundancy, and make its site's members send directly. Both end when the
  CPU is busy.
- `flood` and `pulse` with 39 of 120 firms are too costly to simulate. With 11 of 36 their p99 is 0.68 and 0.82 s.
