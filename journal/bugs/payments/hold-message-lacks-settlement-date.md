# The pacs.008 of a hold could lack its settlement date

Case `hold-message-lacks-settlement-date`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** A hold whose payer stated no date broke a message rule of ISO 20022 that the XSD cannot express.

**Cause.** The writer had defaults only for what the XSD requires.

**Fix.** The default is the date of the hold's block, in UTC.

**Test.** `TestFeedInISO20022HasOneMessageForEachEvent`.
