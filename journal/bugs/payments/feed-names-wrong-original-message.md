# The feed's pacs.002 named pacs.008.001.08 for every version

Case `feed-names-wrong-original-message`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** A hub that had sent version 13 could not match the status by its `OrgnlMsgNmId`.

**Cause.** The details do not keep the message's name, and the feed wrote a constant.

**Fix.** It writes `pacs.008`. Adding the version to the details lost, since release 0.4.0 would then take a retry for another payment.

**Test.** `TestFeedNamesTheOriginalMessageWithoutAVersion`.
