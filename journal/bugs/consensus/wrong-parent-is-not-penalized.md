# A proposal with a wrong parent is not penalized

A model found this by reading. It is real, breaks no promise, and stays.

**How it shows.** The simulator's strategy `wrong-parent` proposes a child of an unknown block. `recordOutcomes` drops the outcome of every orphan, so the member keeps failing rounds.
With 24 validators on the reference links, for 40 s and with one seed:

| Strategy, members | Heights | Failed rounds | p99, ms | Longest gap, ms |
|---|---|---|---|---|
| `withhold`, which is penalized, 1 | 791 | 0 | 461 | 222 |
| `wrong-parent`, 1 | 697 | 30 | 594 | 284 |
| `withhold`, 7 | 743 | 0 | 788 | 611 |
| `wrong-parent`, 7 | 333 | 128 | 1,147 | 946 |

Over eight seeds of 12 s, the worst p99 was 659 ms with one member and 1,033 ms with seven. No transfer stayed pending and no check failed.
The guarantees say that each faulty proposer can waste a round.

**Why no penalty was built.** An honest proposer extends undecided blocks. By reading, a faulty predecessor can show its block to that proposer alone, whose child then looks the same
to all others. A penalty would so give a coalition a way to have honest proposers skipped.

**Tests.** The strategy has joined `TestOneFaultyFirmKeepsP99BelowOneSecond` and `TestCoalitionBelowAThirdKeepsP99BelowFiveSeconds`, under their bounds.
