# One failed decision stopped an example hub

Found by reading the hubs after the fix for a suspended payer, by a model.

**Cause.** The loop over the feed retried each decision until it was final, and ended at any 4xx. Each fix had only added a reason to a list.

**Fix.** A decision gets one attempt in its page. The hub then stores it beside the cursor, and retries one with each later page. It logs a refused one.

**Test.** `TestHubsKeepReceivingWhileDecisionsFail`.

The same reading found advice to repeat where no repeat helps: for a linked identifier in both SDKs, and for a possible duplicate, an ended hold or an
expired creation time in the summary of `prepared submit`. `TestSummaryAdvisesARepeatOnlyIfThatCanGiveAnOutcome` has those cases.
