# A public partial return was a possible duplicate of itself

An independent test of the importer, by a model, found it: `public-partial-return-repeat-is-duplicate`.

**How it showed.** A partial return without `RtrId` settled with `--public-memo`. Every repeat of its file was a `possible_duplicate`, so after a timeout the
file never got a final result.

**Cause.** Only the `MsgId` tells two such returns apart. A public operation has none, and the hash of the empty text counted as another `MsgId`.

**Fix.** A missing `MsgId` is unknown, so the creation time decides, as for a public payment.

**Not sufficient.** With only that change, a second return of the same amount would pass for the first, and be reported as settled without a payment:

| Case | Further change |
|---|---|
| Both messages have one `CreDtTm`, or one later settlement date | The offset of the public creation time covers the `MsgId`, and such a return is backdated like a payment |
| One machine imports both. The journal has no `MsgId`, so it gave the second the creation time of the first. | Such a return never takes its creation time from the journal |

**Cost.** The creation time of such a return is up to a minute before its `CreDtTm`. One that an earlier release sent has no offset, so it
[stays a possible duplicate](earlier-public-return-answers-for-second.md).

**Test.** In `internal/backoffice/importer`: `TestPublicPartialReturnIsRepeatedOnlyByItsOwnMessage`.
