# The XML feed did not say who had sent a message

Case `xml-feed-omits-message-sender`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** A recall that named another firm as its assigner looked like that firm's own.

**Cause.** `Event` had only the attributes that a booking's document lacks.

**Fix.** Every `Event` has `counterparty`, `payer` and `id`, and that of a message has its `memo`. It costs about 80 bytes an event.

**Test.** `TestCarriedDocumentArrivesUnchangedOrIsRefused`.
