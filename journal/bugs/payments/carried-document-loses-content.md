# A recall arrived with parts of its content removed

Case `carried-document-loses-content`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** An extension lost its namespace, its attributes and its empty elements, and the sender got `settled`. The case `recall-in-envelope-refused`
had the same root: a recall got 422 in the envelope and encoding in which its payment had settled.

**Cause.** Documents had a reader of their own, and shared the writer of statements, which drops and renames what another firm could abuse.

**Fix.** The reader of payment files finds the document. Details keep each attribute, the exact text, and `@xmlns` where the namespace changes.
`CheckCarriedElement` says what the recipient can write unchanged. The sender refuses anything else, and the recipient writes it defensively, since the SDK sends any details.

**Options that lost.** Carrying the bytes would let a sender break or forge the recipient's feed, and release 0.4.0 could not show them.
Refusing every extension refuses valid recalls.

**Cost.** A document with such content that 0.4.0 has sent is a `conflict` under its ID after the upgrade. A recipient on 0.4.0 still loses that content.

**Test.** `TestCarriedDocumentArrivesUnchangedOrIsRefused`.
