# Payments with a memo stopped after two minutes in a slow site

Case: `private-payments-stop-in-crawling-site`. Found by an independent test of slow links, by a model.

## How it showed

Two clients used one validator of a crawling site. After two minutes, the one with memos got no further receipt.

## Cause

The members' encryption keys expire after two minutes, and a forwarding validator refused the read that renews them.

## Fix

It forwards the [reads](../../decisions/consensus/forwarded-reads.md) that payments need, and verifies their proofs. The age of the keys is unchanged.

## Tests

`TestPrivatePaymentsContinueAtAForwardingValidator`.
