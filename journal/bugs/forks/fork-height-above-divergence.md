# The reported height of a fork was above its first block

Cases: `fork-height-above-divergence` and `resolve-fork-accepts-abandoned-branch`. Found by an independent test of the operator's
tools, by a model.

## How it showed

The branches differed from height 40 or below, and every validator reported 66. Firms that followed the runbook kept abandoned credits
and missed kept ones: 65.00 booked for 173.00 received. Nine of 40 confirmed transfers were never sent again. `resolve-fork` accepted
a validator that had stopped between both heights, which then gave abandoned blocks to an emptied one.

## Cause

The evidence was the pair of commits at the lower tip of the first two validators that met. Nothing looked further down, yet the
runbook and `resolve-fork` took that height for the first differing one.

## Fix

A validator bisects with each peer that has shown another block (`fork/search.go`). A probe is a `Tip` for a lower height, and the
answer a `ConflictingCommit`, so earlier releases answer it too. Lower evidence replaces higher and is passed on.

A peer does not answer a probe that agrees, so a lost message looks like agreement. The result does not rest on that: two certified
headers with one parent prove it, and until then the search starts again. `diagnose` says which of the two states it is in, and
`resolve-fork` refuses a height above the validator's own evidence. The runbook now resubmits from that height, not from "around the
time of the fork".

An offline command that compares two data directories would have needed one firm's disk on another firm's machine.

## Cost

After a fork, the final height takes one probe per bit of the height, of 200 ms plus two round trips each. A chain without a fork sends
no further message. Where a whole branch has pruned its first blocks, no proof exists, and `diagnose` keeps saying so.

## Tests

`TestForkStopsEveryValidatorAndSurvivesRestarts` and `TestForkUnderProtocol1StopsTheValidatorThatFindsIt` in `internal/testbed/sim`
compare the reported height with both block logs. `TestRunbookFork` in `internal/operator` uses real processes.
