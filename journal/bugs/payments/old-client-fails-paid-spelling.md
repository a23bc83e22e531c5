# Release 0.4.0 reports another spelling of a paid ID as failed (open)

An independent test of [folded IDs](../../decisions/protocol-6/folded-ids.md), by a model, found it before any release. Under protocol 6 the 32 digits
of a UUID had paid, and the `import` of release 0.4.0 then gave a final `conflict` for the UUID. Its gateway said `failed`, and its lookups refused
every validator's receipt. A system that resends a failed payment under a new ID would pay twice.

**Cause.** The ledger answers `duplicate` of a settled payment. The index of 0.4.0 cannot relate the two spellings, so it gives that original the
outcome `unknown`, which 0.4.0 counts as a final failure. The current release does neither.

| Option | Verdict |
|---|---|
| Undo the folding | Both spellings would pay, which is worse |
| Refuse an operation that matches only by a fold, as for a [link](receipt-of-a-linked-identifier.md) | Not built. 0.4.0 would report no final result, but a binding would have to record that it came from a fold. Current programs would lose the `duplicate` that names the original |

The changelog tells firms to upgrade these programs before the activation.

**Test.** `TestKnownIssueImportOfRelease040FailsAnotherSpellingOfAPaidID` asserts the fault.
