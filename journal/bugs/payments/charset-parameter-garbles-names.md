# The gateway ignored `charset`, and paid with garbled names

Case `charset-parameter-garbles-names`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** UTF-8 with `charset=UTF-8` and a declaration of ISO-8859-1 reached the payee as `MÃ¼ller`.

**Cause.** The parameters of the media type were dropped. Decoders also replaced invalid bytes silently, and read US-ASCII as windows-1252.

**Fix.** The order is that of RFC 7303: byte order mark, `charset`, declaration. Invalid bytes are an error. So is UTF-8 text under another `charset`,
which some HTTP libraries add by default: following the RFC there would garble requests that worked before.

Two more answers to a body were wrong. XML 1.1 got 503 for ever (`unsupported-xml-version-gets-503`), since `encoding/xml` has no type for that error, and now gets 422.
A body that took over 15 s got 400 (`slow-upload-gets-400`), and now gets 503, which hubs repeat.

**Test.** `TestNameArrivesUnchangedOrIsRefusedInEachEncoding`, `TestBodyThatArrivesTooSlowlyMayBeSentAgain`.
