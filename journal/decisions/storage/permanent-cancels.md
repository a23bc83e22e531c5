# One outcome per ID, although IDs are forgotten

## Problem

A transfer dated a day ahead is refused and consumes nothing. A cancel then consumed its ID, the record expired after
seven days, and the transfer, by then six days old, settled. Release 0.1.0 kept a record for the operations that could
have *consumed* it. The same gap had neighbours: any operation that a record *answered* (a conflict, a late cancel, a
regenerated transfer after a cancel) may have a later creation time, outlive the record, and get a second result.

## Options

| Option | Verdict |
|---|---|
| Remember every ID forever | 150 GB a week at the design load |
| Keep a cancel until the creation time that it names | A signed transfer can be dated years ahead, and the caller may name the wrong time |
| Bind batches to a recent block, so that nothing can be dated ahead | Batches of version 1 must stay valid |
| Keep cancels forever, and renew other records when they answer a later operation | Chosen |

Cancels go to a second log with the same index code and no expiry. That is permanent state, so it has its own quota:
62 bytes each, a million at once and then two a second.

A renewal is a copy of the record in the active segment. Copying at every conflict would let one signer put 65,536 equal
keys into one hash table, so a record that is already in the active segment only moves that segment's expiry. A segment's
digest had one link per block, found by the records' heights; a copy carries an old height, so it is flagged and forms
its own link.

Accepting a cancel that is dated in the future was planned and dropped: the receipt verifier uses "created no later than
the block" to refuse receipts from ended epochs, and an exemption would have weakened that. The SDK dates such a cancel now.

## Cancels of protocol 1

A review of the open bugs, by a model, noted that such a cancel expired even after the activation unless it was repeated. Reading every retained
record at the activation height would stop the chain for minutes, and so would reading each segment as it expires, since all expire at once after a
long halt. So from the activation of protocol 4 on, each block searches 16,384 inherited records and copies the cancels, and a segment
waits for its search before it expires. That costs each block a read of 850 KB until the search ends: 150,000 blocks for a week at the design load. The state
does not show when protocol 2 started, so chains without such cancels search too. `TestCancelsOfProtocolV1BecomePermanentUnderProtocolV4` shows it.

## What remains

An operation with a forgotten ID and a new creation time is new. A cancel from protocol 1 that expires before protocol 4 starts is lost
(`TestKnownIssueCancelOfProtocolV1ExpiresBeforeProtocolV4`). The ledger has no fix, since the results of protocols 1 to 3 are frozen. The firm's index [has one](../../bugs/payments/expired-cancel-of-protocol-1.md).

`TestOperationKeepsItsFirstFinalResult` sends five operations with one ID while the retention changes.
