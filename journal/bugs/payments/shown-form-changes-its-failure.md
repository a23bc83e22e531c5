# The shown form of a long ID was given a failure, and then paid

A lead of an independent test of folded IDs, by a model, before any release. It was reproduced in the ledger.

**How it showed.** A long ID was rejected or cancelled. A payment or a cancel with that ID without its hyphens was a `duplicate` of that failure. A second long ID with the
same shown form then paid, and the retry became a `duplicate` of a settled payment. After two cancels it kept saying `cancelled`.

**Cause.** The shown form had met a [shared binding](../../decisions/protocol-6/folded-ids.md#long-ids), which counted as used, so it was not bound itself. A shared
binding excludes no long ID.

**Fix.** An operation that is given the failure of a shared binding replaces it by an ordinary one. The second long ID is then excluded, as it is if the shown form comes first.

**Test.** `TestShownFormKeepsAFailureThatItHasBeenGiven`, and the ledger's model.
