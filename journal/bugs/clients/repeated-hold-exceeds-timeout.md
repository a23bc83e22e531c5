# A hold's repeat exceeded its timeout at a round trip of 1.6 s

Found when the script of `released-hold-exits-zero` was run again, by a model.

## How it showed

The command sent nothing within its 30 s. With a longer timeout it took 51 s.

## Cause

Each read with a maximum staleness first asked two validators for their latest block, although the read before it had returned a recent one.

## Fix

For a minute after such a check, the latest verified block meets the bound if it is recent enough. The same run takes 38 s, of which the timeout does not count the update of the index, and reports the
rejection with the default timeout. That is still over 20 round trips, so the margin is small.

Answering `FetchLatestEpoch` from that block too gave 34 s. It was dropped: a running client then refused payments for up to 10 s after the activation of a protocol.

## Tests

`TestSequenceOfBoundedReadsChecksTheLatestBlockOnlyWhenItsOwnIsTooOld`.
