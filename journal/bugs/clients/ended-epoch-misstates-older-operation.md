# Keys of an ended epoch misstated an older operation

A reading of the clients, by a model, left this open in [stale-answers](../../decisions/clients/stale-answers.md). With the disclosed keys of an ended epoch, one faulty validator could
certify a rejection of an operation from that epoch's time, and give it as the answer to a lookup or a retry. The time rule stops only newer operations.

Both SDKs now compare such a receipt's block with the one that two validators have at its height, and refuse the receipt if they differ. TypeScript does so
also for an entry that only one page has.

It stays open for an offline verifier, and for a block that the honest validators have pruned. Only parent hashes link an old header to the present, so a proof would need every
later header, and those are pruned too. An accumulator in the header would need a new protocol, and could not cover the history of running chains. Refusing
unconfirmed receipts would refuse every one that only an archive or the firm's own files keep.

That refusal was tried: with `VerifyReceipt` failing for every epoch that it has seen end, the forged receipt was refused, and so were the genuine proofs
in the indexes of the fixtures v2 to v4. No rule can separate the two offline. Both have a quorum of the same keys and a time inside the epoch, and the
verifier holds nothing else that depends on that block.

The docs gave both one third and two thirds as the limit. Over two thirds can certify anything. Over one third can complete the certificate of a block that
honest validators precommitted but never decided. `guarantees.md` now states both.

Cost: a receipt of an ended epoch takes one more round trip.

Tests: the shared cases "ended epoch misstates an older operation", and `TestKnownIssueEndedEpochMisstatesAnOlderOperationOffline` for what remains.
