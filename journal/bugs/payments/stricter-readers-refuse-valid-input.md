# Stricter readers refused three valid inputs

An independent test of the fixes of the importer and the gateway, by a model, found them before any release. Release 0.4.0 takes each.

| Input | Cause | Fix | Test |
|---|---|---|---|
| `SplmtryData/Envlp/Document` in a message | Every nested `Document` counted as a forged part of the feed | One with its own namespace, which is no message's, is carried | `TestCarriedDocumentArrivesUnchangedOrIsRefused` |
| The local instrument `CERT-CHQ` | `cert` counted as a test word | There, `cert`, `sit` and `tng` mark a test only as the last word | `TestProductionMarksAndCustomersWordsMarkNoTest` |
| A pacs.002 by `TxId` whose `InstdAgt` is a clearing system | An agent without an account had to be in the hold's details | Refused again: ignoring such an agent [settled another payer's hold](../../decisions/testing/finds-since-0.4.0.md) | `TestKnownIssueAnswerToAClearingSystemNeedsAUniqueReference` |

Preferring the payment whose details have that agent lost: a payer could state it in a later hold, which a repeated accept would then select.
