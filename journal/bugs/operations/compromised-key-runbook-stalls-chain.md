# The runbook for a stolen consensus key overwrote a key that the chain still needed

Case: `compromised-key-runbook-stalls-chain`.

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** A firm that the quorum needed followed the runbook within seconds of its change. The chain stalled, permanently if the firm had no copy of the old key.

**Cause.** The old key signs for `pipeline_depth` more heights, about 16 s on an idle chain, and the runbook replaced its file at once.

**Fix.** The firm restarts with both keys, and replaces the file only 8 heights after the change. The wait is in heights, since a stall can last any time.

**Cost.** A second restart.

**Tests.** `TestRunbookForAStolenConsensusKeyStallsNoChainThatNeedsTheFirm` takes its steps from the runbook. `TestRunbookCompromisedConsensusKey` follows them beside a thief.
