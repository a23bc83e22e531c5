# A change that protocol 4 had rejected could apply under protocol 5

Found by an independent test, by a model, in release 0.4.0.

**Cause.** An action of a later protocol is rejected before the signatures are checked, as a release that cannot decode it does. So the rejection has no record.

**Fix.** Under protocols 1 to 4, validators neither pool nor propose such a change. Its submitter gets a refusal, which is not final, and the advice to wait for the activation.

**What stays.** Those results are frozen. A change that an earlier release or a faulty proposer has had rejected can apply until it expires, after 30 days at most, with all its signatures
(`TestKnownIssueChangeRejectedForALaterProtocolAppliesAfterItsActivation`). No state shows that rejection.

**Test.** `TestChangeOfALaterProtocolWaitsForItsActivation`.
