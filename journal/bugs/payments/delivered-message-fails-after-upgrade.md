# The repeat of a delivered message failed after the upgrade

An independent test of the fixes of the importer and the gateway, by a model, found it before any release
(`delivered-message-fails-after-upgrade`).
Release 0.4.0 had sent a recall with padded text or an extension, and its unchanged repeat was a final `conflict`.

**Cause.** A document now keeps its exact text, namespaces and attributes, so the same bytes give other details.

**Fix.** The gateway and `message` compare a conflict's original with the form that release 0.4.0 gives the document, if that original precedes
protocol 6. Sending the old form until then would keep the old loss of content.

**Cost.** One more read for a conflict. Before protocol 6, a document that only adds padding, namespaces or attributes to the one under its ID
counts as a repeat, as in release 0.4.0. An instance of that release still reports a conflict for such a document that a new one has sent.

**Test.** `TestRepeatOfAMessageOfAnEarlierReleaseGetsItsOutcome`.
