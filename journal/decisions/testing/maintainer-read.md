# A maintainer's read before release 0.3.0

A reader who wrote none of it read the change since 2ddda01 in `internal/{validator,storage,server,testbed}`, `cmd/wickerline-sim` and
`scripts`, without the tests: the packages relay, batches, mempool, pipeline, peers, proposers and catchup whole, and elsewhere the added
lines with their context. The release was already being measured, so the validator's behaviour had to stay the same.

## Faults

| Fault | Fix | Test, which failed before |
|---|---|---|
| The admin path `/governance/funded-accounts` gave any local user ten balances of any firm. The monitoring page called `/snapshot`, which has a token, the only path with balances. No release had it. | Both paths share the token. `governance check` reads it from `--home`, and otherwise warns. | `TestVotersSeeTheBalancesThatAnAdmittedNameInherits` |
| Two traces of one seed differed, since four message types printed addresses. The test of determinism discarded the trace. | They print their headers. | `TestSeedDeterminesTheTrace` |

The first showed when the docs were compared with the routes, and the second when all 30 traces differed after the cleanup. Reading found no
wrong answer, lost data, stall or panic.

## Changed

- Ten copies of "append and keep the last N" are `recent.Append`. A search for clones does not find them, since each has one or two lines.
- A link's monitor is chosen by `Mesh.ChoosePreferred`, whose loop it repeated.
- The credits take a block's batches in one call. That replaces `batches.Commit`, whose IDs, size and time repeated its batches and the
  view, and a weighted majority vote that a map does in half the lines.
- Dead: `Peer.HasHeight` and `View.ProposedAt` were never read; only tests used `fork.Log.GetEvidence`. `deadcode` reports nothing here with
  `-test`, and only test helpers without it. It sees no fields, so a pass over `go/types` counted the reads of each.
- Wrappers with one caller are gone, as is an `init` that added three strategies to a table.
- Comments and docs that disagreed with the code: the size of a served message, whom hubs report to, the zero fields of an order, the
  duration of a direct exchange, and when a tip is repeated. Each documented metric, finding and message type exists.

The seven packages went from 8,904 to 8,841 lines, against a budget of 7,788. Splitting long lines added some back. No further repeated
logic was found there, and the rest of the excess is mechanisms, which [the ablation](../consensus/mechanism-ablation.md) weighs.

## Proof

Before and after, both with the fix of the trace, `wickerline-sim --seed N --trace` prints the same 230,645 lines for seeds 1 to 30, apart
from the elapsed time. Seven `latency` runs with 12 to 24 validators print the same timelines: steady, `freeze`, `site-outage` under protocol
1, 30,000 transfers/s without sampling, and the strategies `mixed`, `false-orders` and `flood`. The text of each known bug in
`scripts/check-mutations` still matches; the mutations were not run.

## Left

- *Turn* has three meanings (a pass over the heights, a proposer's wait, a collector's interval), and *candidate* two (a block, a ranked
  proposer). There are still two `Pool`s and two `Syncer`s.
- `relay.Router` has 49 methods of its own, and `api.paymentService` has no state but the server. Both need a split by state.
- About 35 parallel assignments remain in the seven packages, most of them older than 2ddda01.
- `entry.asked` keeps its indexes over an epoch change, unlike the bitmaps beside it. A pull may then pass over one holder, until the entry
  expires or a fetch takes over.
- The simulator's traces still say "lying relay" and "lying sync peer".
- The read calls of the API repeat eight lines of admission and error handling, which a shared function would not shorten.
