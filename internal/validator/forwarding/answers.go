package forwarding

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// On slow links a commit may follow its results by commitTimeout, and twice the time to send it. The members that lack
	// it then ask in turn, over commitRequestSpread, and one request postpones the others by neighborRequestTimeout.
	commitTimeout          = 800 * time.Millisecond
	commitRequestSpread    = 400 * time.Millisecond
	neighborRequestTimeout = 2 * time.Second
	// maxPathBytes is that of a tree with 2^32 leaves.
	maxPathBytes = 32 * len(chain.Hash{})
)

// answer is one peer's unverified results for one height. It waits for that height's commit.
type answer struct {
	sender  *peers.Peer
	height  uint64
	results []wire.BatchResult
	// requestAt is when the commit is requested, or component.Never once it has been.
	requestAt   time.Duration
	isPostponed bool
	// provenAt is when a descendant's commit has proved results. They still wait for their own, which older clients need.
	provenAt monotonic.Optional
}

// HandleResults takes the results of the pending batches that sender was given.
func (f *Forwarder) HandleResults(view component.View, sender *peers.Peer, message *wire.ForwardResults) {
	if sender.BatchChecks.IsSpent(view.Now) {
		return
	}
	received := &answer{sender: sender, height: message.Height, requestAt: view.Now}
	for _, result := range message.Results {
		batch := f.pending[result.BatchID]
		if batch == nil || !batch.admitAnswer(sender.Name) {
			continue
		}
		copied, err := copyResult(batch, result)
		if err != nil {
			f.rejectResults(view, sender, err)
			return
		}
		received.results = append(received.results, copied)
	}
	if commit, isStored := f.commits.byHeight[message.Height]; isStored {
		f.publishAnswer(view, received, commit)
	} else if len(received.results) > 0 {
		if f.peers.Throttle.IsIsolated() {
			members, ownIndex := f.commits.listSharers(view)
			received.requestAt += commitTimeout + commitRequestSpread*time.Duration(ownIndex)/time.Duration(len(members))
			received.requestAt += 2 * f.sender.pacer.estimateTransferTime(view, sender, estimateCommitBytes(view.Epoch))
		}
		f.answers = append(f.answers, received)
	}
}

func estimateCommitBytes(epoch *chain.Epoch) int {
	return len(epoch.Validators) * len(chain.Signature{}) * 3 / 4
}

// admitAnswer reports whether a request to peer has had no answer for the batch yet, and records one.
func (b *pendingBatch) admitAnswer(peer string) bool {
	index := slices.Index(b.receivers, peer)
	if index >= 0 {
		b.receivers = slices.Delete(b.receivers, index, index+1)
	}
	return index >= 0
}

// copyResult returns a copy of result that does not keep its frame in memory, or an error if batch cannot have it.
func copyResult(batch *pendingBatch, result wire.BatchResult) (wire.BatchResult, error) {
	results, err := resultrange.DecodeResults(result.Results, len(batch.Operations))
	switch pathBytes := max(len(result.FirstPath), len(result.LastPath)); {
	case err != nil:
		return result, err
	case len(results) != len(batch.Operations):
		return result, fmt.Errorf("%d results for %d operations", len(results), len(batch.Operations))
	case pathBytes > maxPathBytes:
		return result, fmt.Errorf("path has %d bytes; the limit is %d", pathBytes, maxPathBytes)
	}
	result.Results = bytes.Clone(result.Results)
	result.FirstPath, result.LastPath = bytes.Clone(result.FirstPath), bytes.Clone(result.LastPath)
	return result, nil
}

func (f *Forwarder) rejectResults(view component.View, sender *peers.Peer, err error) {
	f.sender.rejectAnswer(view, sender, fmt.Errorf("forwarded results: %w", err))
}

// HandleCommit takes a commit from a server or a neighbor, and publishes the answers that have waited for it.
func (f *Forwarder) HandleCommit(view component.View, sender *peers.Peer, commit chain.Commit) {
	isAtHeight := func(a *answer) bool { return a.height == commit.Header.Height }
	if !f.IsNeeded() && len(f.pending) == 0 ||
		!f.commits.addCommit(view, sender, commit, slices.ContainsFunc(f.answers, isAtHeight)) {
		return
	}
	for _, a := range f.answers {
		if isAtHeight(a) {
			f.publishAnswer(view, a, commit)
		}
	}
	f.answers = slices.DeleteFunc(f.answers, isAtHeight)
}

// HandleNeighborRequest takes a wire.CommitRequest from the own site.
func (f *Forwarder) HandleNeighborRequest(height uint64) { f.commits.recordRequest(height) }

// publishAnswer verifies a against commit, and passes it to the clients. A client would blame this validator for an
// invalid result.
func (f *Forwarder) publishAnswer(view component.View, a *answer, commit chain.Commit) {
	if a.provenAt.IsSet() {
		f.config.OnResults(commit, a.results)
		return
	}
	var verified []wire.BatchResult
	for _, result := range a.results {
		batch := f.pending[result.BatchID]
		if batch == nil {
			continue
		}
		if _, err := result.Verify(commit, batch.Batch, 0); err != nil {
			f.rejectResults(view, a.sender, err)
			break
		}
		verified = append(verified, result)
		f.sender.recordAnswer(view.Now, a.sender.Name, batch)
		f.endBatch(batch)
	}
	if a.results = verified; len(verified) > 0 {
		f.waitingSince = view.Now
		f.config.OnResults(commit, verified)
		a.provenAt.Set(view.Now)
	}
}

// requestOverdueCommits drops the answers whose batches have ended, and asks for the commits that the others lack.
func (f *Forwarder) requestOverdueCommits(view component.View) {
	f.answers = slices.DeleteFunc(f.answers, func(a *answer) bool {
		if provenAt, isProven := a.provenAt.Get(); isProven {
			return view.Now >= provenAt+maxRequestTimeout
		}
		return !slices.ContainsFunc(a.results, func(r wire.BatchResult) bool { return f.pending[r.BatchID] != nil })
	})
	for _, a := range f.answers {
		if commit, isFound := f.commits.findCommit(view.Now, a.height); isFound && !a.provenAt.IsSet() {
			f.publishAnswer(view, a, commit)
			if a.requestAt != component.Never {
				a.requestAt += f.sender.getTimeout() // The commit has probably only lost a packet.
			}
		}
		if a.requestAt == component.Never || !f.env.HasReached(view.Now, a.requestAt) {
			continue
		}
		if !a.isPostponed && f.commits.isRequested[a.height] && f.peers.Throttle.IsIsolated() {
			a.requestAt, a.isPostponed = view.Now+neighborRequestTimeout, true
			f.env.WakeAt(a.requestAt)
			continue
		}
		a.requestAt = component.Never
		source := a.sender
		if !f.peers.Mesh.IsRemote(source) || f.sender.getRecord(source.Name).hasFailed(view.Now) {
			source = f.sender.chooseCommitSource(view)
		}
		if source != nil {
			f.commits.requestCommit(view, source, a.height)
		}
	}
}
