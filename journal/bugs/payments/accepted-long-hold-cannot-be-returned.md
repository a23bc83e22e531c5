# A hold that had just been accepted could not be returned by file

Case `accepted-long-hold-cannot-be-returned`, found by an independent test of the firms' tools, by a model.

Steps: accept a hold after its opening block is pruned, and import its return. The file was invalid, and advised a new payment, which escapes the cap on returns.

Cause: the importer took every original that no validator could prove for one that is older than the retention.

Fix: the original comes from the index's proof, and its age from the accept or its creation time. An open or released hold is refused as such.

Test: `TestAcceptedHoldIsReturnedAfterItsOpeningIsPruned`.
