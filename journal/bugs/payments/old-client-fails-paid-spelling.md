# Release 0.4.0 reported another spelling of a paid ID as failed

An independent test of [folded IDs](../../decisions/protocol-6/folded-ids.md), by a model, found it before any release. Under protocol 6 the 32 digits
of a UUID had paid, and the `import` of release 0.4.0 then gave a final `conflict` for the UUID. Its gateway said `failed`, and its lookups refused
every validator's receipt. A system that resends a failed payment under a new ID would pay twice.

**Cause.** The ledger answers `duplicate` of a settled payment. The index of 0.4.0 cannot relate the two spellings, so it gives that original the
outcome `unknown`, which 0.4.0 counts as a final failure. The current release does neither.

| Option | Verdict |
|---|---|
| Undo the folding | Both spellings would pay, which is worse |
| Mark each binding that comes from a fold, and refuse what matches only such bindings | The mark must survive renewals and the records of open holds, and programs would lose the `duplicate` that names the original |
| **Refuse an import's payment whose ID or folded ID a paid operation has itself consumed** | Chosen |

**Fix.** An import sends a payment only if its index shows no use. So a duplicate is a race or a spelling that the index cannot relate, and a refusal loses nothing: 0.4.0
exits with 3, and the current release reads its index at the refusal's height. The rule needs no new record, since a binding already names the operation that carried it.
An SDK's payment with an alias, or without a reference key, keeps its `duplicate`. One whose ID is a UUID beside a reference key gets `ErrLinkedIdentifier`.

The lookups of 0.4.0 still fail for the other spelling, which is no final answer.

**Tests.** `TestImportOfRelease040GivesNoFinalResultForAnotherSpellingOfAPaidID`, `TestImportOfAnotherSpellingOfAPaidIDIsRefused`, and the ledger's model.
