package replica

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// outline is a proposal's list of short batch IDs while it is matched to batches. Nothing authenticates
// the list until it is complete, so a wrong one never makes a block invalid: the candidate drops it
// and fetches the manifest.
type outline struct {
	*wire.Outline
	// batches has a key for each short ID; the value is nil until the batch arrives.
	batches      map[chain.ShortID]*chain.Batch
	missingCount int
	batchBytes   int
}

func (r *Replica) setOutline(c *candidate, received *wire.Outline) {
	if c.manifest != nil || c.outline != nil {
		return
	}
	r.recordArrival(c, received.Header)
	o := &outline{Outline: received, batches: make(map[chain.ShortID]*chain.Batch, len(received.ShortIDs))}
	for _, id := range received.ShortIDs {
		o.batches[id] = nil
	}
	c.outline, o.missingCount = o, len(o.batches)
	for _, id := range received.ShortIDs {
		if batch := r.mempool.GetByShortID(id); batch != nil {
			o.addBatch(batch)
		}
	}
}

func (o *outline) isMissing(id chain.ShortID) bool {
	batch, isNamed := o.batches[id]
	return isNamed && batch == nil
}

func (o *outline) addBatch(batch *chain.Batch) {
	if id := batch.GetShortID(); o.missingCount > 0 && o.batchBytes <= chain.MaxBlockBytesLimit && o.isMissing(id) {
		o.batches[id] = batch
		o.missingCount--
		o.batchBytes += len(batch.Encoded)
	}
}

// resolveOutline turns a complete outline into the candidate's block if it matches the header.
func (r *Replica) resolveOutline(c *candidate) {
	o := c.outline
	if o == nil || o.missingCount > 0 && o.batchBytes <= chain.MaxBlockBytesLimit && c.fetch.attemptCount <= maxOutlineFetches {
		return
	}
	if c.outline = nil; o.missingCount > 0 {
		return
	}
	batches := make([]*chain.Batch, len(o.ShortIDs))
	for index, id := range o.ShortIDs {
		batches[index] = o.batches[id]
	}
	if ids := chain.ListBatchIDs(batches); chain.ComputeDataHash(ids, o.Evidence) == o.Header.DataHash {
		r.setBlock(c, &chain.Block{Manifest: &chain.Manifest{Header: o.Header, Evidence: o.Evidence, BatchIDs: ids}, Batches: batches})
	}
}
