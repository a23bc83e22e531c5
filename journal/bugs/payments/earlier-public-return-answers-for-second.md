# An earlier release's public return answered for a second one

An independent test of the importer, by a model, found it: `earlier-public-return-answers-for-second`. It was a regression of [this fix](public-partial-return-repeat-is-duplicate.md).

**How it showed.** An earlier release sent a public partial return without `RtrId`. A second one with another `MsgId` and the same `CreDtTm` was reported as settled, and not paid.

**Cause.** A creation time equal to the `CreDtTm` counted as proof of the same file, although it does not depend on the `MsgId`.

**Fix.** For such a return, only the creation time with its offset is proof.

**Cost.** The file of a return without an offset is a `possible_duplicate` of itself, as before that fix. That concerns earlier releases, and a return sent in the last two minutes of its retention period. The
block is the same for either message, and no journal has a `MsgId`. See `TestKnownIssuePublicPartialReturnOfAnEarlierReleaseIsAPossibleDuplicateOfItself`.

**Test.** `TestPublicPartialReturnOfAnEarlierReleaseDoesNotAnswerForAnotherMessage` in `internal/backoffice/importer`.
