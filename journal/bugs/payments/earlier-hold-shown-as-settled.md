# A released hold from before protocol 5 was shown as settled

Found by a review of the open bugs, by a model.

**Symptom.** The API's summary of a cancel said `settled` for such a hold, and so did `original_outcome`, `block --json` and `scheme volumes`. `watch` reported
on standard error alone that it might omit an expiry.

**Cause.** Those blocks record `settled` for an opened hold, and their ID records have no kind. Only the SDKs read the original.

**Fix.** One function labels a hold's result. The API reads the original of a repeat from protocols 2 to 4, for at most 16 operations of a response. If it cannot, the summary
says `duplicate`, whose remedy is a lookup. `block` says the same of such a cancel. The checkpoints of `watch` have `may_omit_expiries`.

**What stays.** The signed result bytes are frozen. A program that decodes them itself must look at the operation's kind.

**Cost.** Up to 16 receipt reads for a request with such repeats.

**Tests.** `TestCancelOfAReleasedHoldOfProtocolV4IsNotSummarizedAsSettled`, `TestHoldOfProtocolV4IsNotListedAsSettled`, `TestHoldsInAGapOfTheHistoryAreReportedAsUnknown`.
