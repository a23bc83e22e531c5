package api

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	"github.com/wickerline/wickerline/internal/validator/wire"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// forwardedResult proves the results of a batch whose block this validator lacks.
type forwardedResult struct {
	resultrange.Range
	// commit is shared by the results that arrived together.
	commit *[]byte
	// hasAncestry means that a descendant proves the block. The result follows again with the block's own commit.
	hasAncestry bool
}

// ForwardedResults passes the answers to forwarded batches to the calls that wait for them. Its methods do no I/O.
type ForwardedResults struct {
	feed  *commitFeed
	reads *ReadForwarder
}

// PublishResults takes results that the replica has verified.
func (f ForwardedResults) PublishResults(verified chain.Commit, results []wire.BatchResult) {
	commit, height := new(codec.Encode(verified)), verified.Header.Height
	f.reads.recordCommit(verified.Header, *commit)
	f.feed.mutex.Lock()
	defer f.feed.mutex.Unlock()
	f.feed.forwardedHeight.Store(max(f.feed.forwardedHeight.Load(), height))
	for _, result := range results {
		f.feed.notifyWaiters(batchEvent{
			batchID: result.BatchID, location: batchLocation{height: height},
			forwarded: &forwardedResult{result.Range, commit, verified.Certificate.Ancestry != nil},
		})
	}
}

// PublishExpiry ends the waits for a batch whose outcome is unknown.
func (f ForwardedResults) PublishExpiry(batchID chain.Hash) {
	f.feed.mutex.Lock()
	defer f.feed.mutex.Unlock()
	f.feed.notifyWaiters(batchEvent{batchID: batchID})
}

// isForwarding reports whether batches go to another site, so that this validator's height does not matter for them.
func (b *Backend) isForwarding() bool {
	if b.GetCredits == nil {
		return false
	}
	credits := b.GetCredits()
	return credits != nil && credits.IsForwarding && b.GetStatus().Fork == nil
}

// listEpochChanges returns the stored changes after the epoch with afterNumber, and then those that were forwarded.
func (b *Backend) listEpochChanges(afterNumber uint64) []chain.EpochChange {
	changes := b.Store.ListEpochChanges(afterNumber)
	if b.Peers == nil {
		return changes
	}
	for _, change := range b.Peers.ListEpochChanges() {
		if change.Epoch.Number == afterNumber+uint64(len(changes))+1 {
			changes = append(changes, change)
		}
	}
	return changes
}

// findActiveKey returns this validator's consensus key, or the zero key. The forwarded epochs count, since its clients
// learn those too, and then refuse a retired key.
func (b *Backend) findActiveKey() (key chain.PublicKey) {
	status := b.GetStatus()
	if status.Epoch == nil {
		return key
	}
	epochs := []*chain.Epoch{status.Epoch}
	if b.Peers != nil {
		for _, change := range b.Peers.ListEpochChanges() {
			epochs = append(epochs, change.Epoch)
		}
	}
	for _, epoch := range epochs {
		if index, isMember := epoch.FindValidator(status.Name); isMember && epoch.Number >= status.Epoch.Number {
			key = epoch.Validators[index].ConsensusKey
		}
	}
	return key
}

// buildForwardedResult is buildBatchResult for an event with a forwardedResult.
func (b *resultBuilder) buildForwardedResult(event batchEvent, summaries []*apiv1.OperationSummary) *apiv1.BatchResult {
	forwarded := event.forwarded
	if len(summaries) > 0 {
		results, _ := resultrange.DecodeResults(forwarded.Results, len(summaries)) // They are verified.
		for offset, result := range results {
			position := chain.Position{Height: event.location.height, Index: int(forwarded.FirstIndex) + offset}
			setSummaryResult(summaries[offset], result, position)
		}
	}
	if b.forwardedCommit != forwarded.commit {
		b.forwardedCommit, b.forwardedIndex = forwarded.commit, len(b.commits)
		b.commits = append(b.commits, *forwarded.commit)
	}
	resultRange := proof.ConvertRange(forwarded.Range)
	resultRange.CommitIndex = uint32(b.forwardedIndex)
	return &apiv1.BatchResult{BatchId: event.batchID[:], Ranges: []*apiv1.ResultRange{resultRange}}
}
