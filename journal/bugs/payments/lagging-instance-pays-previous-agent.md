# A lagging instance paid a BIC's previous owner

Case `lagging-instance-pays-previous-agent`. Found by an independent test of the gateway, by a model, in release 0.4.0.

**Symptom.** A pacs.008 that was written a second after the receipt of a BIC's move paid the old owner, on an instance whose blocks arrived 5 s late.

**Cause.** The cached directory counted as current until this client verified a later block. The earlier fix, and its test, assumed no lag.

**Fix.** `FindAgents` first passes a read barrier (`client.ConfirmHeight`), which concurrent requests share, and reads the directory again if the height has grown.
The request's context bounds both.

**Options that lost.** A shorter age only narrows the window. Waiting for a block that is later than the request takes longer than a barrier.
A precondition in the ledger would also close the time between signing and execution, but needs a new signed form.

**Cost.** Without `--agents`, each pacs.008 and pacs.028 waits for one barrier, about a round trip to a quorum, and gets 503 while none can be passed.

**Test.** `TestCachedDirectoryHasAChangeThatItsClientHasNotSeen`.
