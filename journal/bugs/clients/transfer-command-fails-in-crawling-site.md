# `transfer` sent nothing through a slow site's validators

Case: `transfer-command-fails-in-crawling-site`. Found by an independent test of slow links, by a model.

## How it showed

The command tried for its whole timeout, and ended with "nothing was sent: validator is not ready". SDK clients of the same validators got every receipt.

## Cause

It reads the latest block, the members and the earlier uses of its ID first. A forwarding validator refused every read.

## Fix

It forwards those [reads](../../decisions/consensus/forwarded-reads.md), and the command keeps all its checks. The read of a whole block, which only marks a repeat, now gets a quarter of the timeout.

## Tests

`TestForwardingValidatorAnswersTheReadsOfPaymentsFromThePresent`, and the tests of false answers beside it.
