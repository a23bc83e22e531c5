package forwarding

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// servedPeriod is how long after its links have recovered a site may forward, while it catches up.
	servedPeriod = time.Minute
	// A peer may forward servedBytesPerSecond, with at least minBatchCostBytes for each batch. That is four slow links,
	// and 256 signature checks.
	servedBytesPerSecond = 512 << 10
	minBatchCostBytes    = 2 << 10
	// The read of an earlier block counts blockReadCostBytes in a peer's budget of answers, and then the block's size.
	blockReadCostBytes = 256 << 10
	// waiterLifetime exceeds maxRequestTimeout. With servedBytesPerSecond it bounds the waiters of one peer.
	waiterLifetime = 15 * time.Second
	// A request for a commit waits only if it is at most maxAwaitedHeights above the tip.
	maxAwaitedHeights = 2 * prefetchHeights
)

var errInvalidBatch = errors.New("a forwarded batch has an invalid signature, or belongs to another chain")

// waiter is a peer that awaits the results of a batch.
type waiter struct {
	peer      string
	expiresAt time.Duration
}

// Server takes the batches that peers forward, and returns their results.
type Server struct {
	env      *component.Environment
	peers    *peers.Table
	pacer    *Pacer
	ledger   *ledger.Ledger
	blockLog *blocklog.Store

	budgets map[string]*component.Budget
	waiters map[chain.Hash][]waiter
	// commitWaiters holds the peers that have asked for each future commit.
	commitWaiters map[uint64][]string
	// headers are those of the latest applied blocks, oldest first.
	headers []*chain.Header
	// verified holds the result of the next TakeBatches.
	verified []*chain.Batch
	// delegated holds the batches of neighbors, for TakeDelegated.
	delegated []DelegatedBatch
}

// NewServer returns a server without waiters.
func NewServer(pacer *Pacer, state *ledger.Ledger, blockLog *blocklog.Store) *Server {
	return &Server{
		env: pacer.env, peers: pacer.peers, pacer: pacer, ledger: state, blockLog: blockLog,
		budgets: map[string]*component.Budget{}, waiters: map[chain.Hash][]waiter{},
		commitWaiters: map[uint64][]string{},
	}
}

// admitRequest serves only a site whose links have failed, which may be the own. No refusal crosses a link: the
// sender's timeout covers a faulty server anyway.
func (s *Server) admitRequest(view component.View, sender *peers.Peer, costBytes int) bool {
	if s.budgets[sender.Name] == nil {
		s.budgets[sender.Name] = new(component.Budget)
	}
	hasFailed := s.peers.Throttle.HasFailedWithin(view, sender, servedPeriod) ||
		s.peers.Throttle.IsIsolated() && !s.peers.Mesh.IsRemote(sender)
	return hasFailed && !sender.BatchChecks.IsSpent(view.Now) &&
		costBytes <= chain.MaxBatchBytes && s.budgets[sender.Name].TryCharge(view.Now, costBytes, servedBytesPerSecond)
}

// HandleCommitRequest sends the commit at height once its block is applied.
func (s *Server) HandleCommitRequest(view component.View, sender *peers.Peer, height uint64) {
	switch {
	case !s.admitRequest(view, sender, minBatchCostBytes):
	case height <= view.AppliedHeight:
		s.readBlocks(view.Now, sender, []uint64{height}, func(view component.View, block *chain.CommittedBlock) {
			s.sendCommit(view, block, sender.Name)
		})
	case height <= view.AppliedHeight+maxAwaitedHeights && !slices.Contains(s.commitWaiters[height], sender.Name):
		s.commitWaiters[height] = append(s.commitWaiters[height], sender.Name)
	}
}

func (s *Server) sendCommit(view component.View, block *chain.CommittedBlock, receivers ...string) {
	for _, name := range receivers {
		if receiver := s.peers.FindPeer(name); receiver != nil {
			s.pacer.sendMessage(view, receiver, &wire.CommitResponse{Commit: block.GetCommit()})
			s.sendAncestors(view, receiver, block.Header.Height)
		}
	}
}

// HandleRequest verifies the batches of request off the validator's thread, for TakeBatches.
func (s *Server) HandleRequest(view component.View, sender *peers.Peer, request *wire.Forward) {
	if !s.admitRequest(view, sender, max(request.CountBytes(), len(request.Encoded)*minBatchCostBytes)) {
		s.pacer.acknowledgeRequest(sender, true)
		return
	}
	s.env.RunAsync(func() func(component.View) {
		batches, err := s.verifyBatches(request)
		return func(view component.View) {
			if err != nil {
				sender.BatchChecks.ChargeChecks(view.Now, 2*wire.MaxForwardedBatches)
				sender.RejectMessage(view.Now, err)
			} else if !view.IsSuspended {
				s.acceptBatches(view.Now, sender, batches)
			}
		}
	})
}

func (s *Server) verifyBatches(request *wire.Forward) (batches []*chain.Batch, err error) {
	var checks []chain.SignatureCheck
	for _, encoded := range request.Encoded {
		batch, err := s.env.DecodeBatch(encoded)
		if err != nil {
			return nil, err
		} else if !batch.BindChain(s.env.ChainID) {
			return nil, errInvalidBatch
		}
		batches, checks = append(batches, batch), append(checks, batch.GetSignatureCheck())
	}
	if slices.Contains(s.env.Verifier.VerifyEach(checks), false) {
		return nil, errInvalidBatch
	}
	return batches, nil
}

// acceptBatches adds the waiters before it searches the ledger, so that no block passes between the two.
func (s *Server) acceptBatches(now time.Duration, sender *peers.Peer, batches []*chain.Batch) {
	for _, batch := range batches {
		waiters := slices.DeleteFunc(s.waiters[batch.ID], func(w waiter) bool { return w.peer == sender.Name })
		s.waiters[batch.ID] = append(waiters, waiter{sender.Name, now + waiterLifetime})
	}
	if s.peers.Mesh.IsRemote(sender) {
		s.verified = append(s.verified, batches...)
	} else {
		for _, batch := range batches {
			s.delegated = append(s.delegated, DelegatedBatch{batch, sender.Name})
		}
	}
	s.env.RunAsync(func() func(component.View) {
		var heights []uint64
		for _, batch := range batches {
			if height := s.ledger.FindBatchHeight(batch); height > 0 && !slices.Contains(heights, height) {
				heights = append(heights, height)
			}
		}
		return func(view component.View) { s.readBlocks(view.Now, sender, heights, s.sendResults) }
	})
}

// TakeBatches returns the batches that the local pool must admit. Their waiters stay after a refusal, since another
// validator's copy may still commit.
func (s *Server) TakeBatches() []*chain.Batch {
	batches := s.verified
	s.verified = nil
	return batches
}

// TakeDelegated returns the batches that neighbors have asked this validator to forward.
func (s *Server) TakeDelegated() []DelegatedBatch {
	batches := s.delegated
	s.delegated = nil
	return batches
}

// readBlocks passes the blocks at heights to answer one at a time, while the budget of sender lasts. The batches of a
// site's first request have usually committed already, in many blocks.
func (s *Server) readBlocks(
	now time.Duration, sender *peers.Peer, heights []uint64, answer func(component.View, *chain.CommittedBlock),
) {
	if len(heights) == 0 || !sender.TryServe(now, blockReadCostBytes) {
		return
	}
	s.env.RunAsync(func() func(component.View) {
		block, err := s.blockLog.ReadBlock(heights[0])
		if err != nil {
			return nil
		}
		block.GetTree()
		return func(view component.View) {
			for _, batch := range block.Batches {
				sender.ChargeServedBytes(view.Now, len(batch.Encoded))
			}
			if block.Certificate.Ancestry == nil {
				answer(view, block)
			}
			s.readBlocks(view.Now, sender, heights[1:], answer)
		}
	})
}

// AnswerWaiters sends the results and the commit of the new tip to the peers that await them.
func (s *Server) AnswerWaiters(view component.View, block *chain.CommittedBlock) {
	height := block.Header.Height
	s.recordHeader(block.Header)
	s.sendResults(view, block)
	s.sendCommit(view, block, s.commitWaiters[height]...)
	maps.DeleteFunc(s.commitWaiters, func(awaited uint64, _ []string) bool { return awaited <= height })
}

func (s *Server) sendResults(view component.View, block *chain.CommittedBlock) {
	if len(s.waiters) == 0 {
		return
	}
	var results []wire.BatchResult
	var firstIndex int
	for _, batch := range block.Batches {
		if len(s.waiters[batch.ID]) > 0 {
			resultRange := resultrange.Build(block, firstIndex, len(batch.Operations))
			results = append(results, wire.BatchResult{BatchID: batch.ID, Range: resultRange})
		}
		firstIndex += len(batch.Operations)
	}
	s.SendResults(view, block.Header.Height, results)
}

// SendResults sends verified results of the block at height to the peers that await them.
func (s *Server) SendResults(view component.View, height uint64, results []wire.BatchResult) {
	resultsByPeer := map[string][]wire.BatchResult{}
	for _, result := range results {
		for _, w := range s.waiters[result.BatchID] {
			resultsByPeer[w.peer] = append(resultsByPeer[w.peer], result)
		}
		delete(s.waiters, result.BatchID)
	}
	for _, peer := range slices.Sorted(maps.Keys(resultsByPeer)) {
		if receiver := s.peers.FindPeer(peer); receiver != nil {
			s.pacer.sendMessage(view, receiver, &wire.ForwardResults{Height: height, Results: resultsByPeer[peer]})
		}
	}
}

// RunTick forgets the waiters that have expired.
func (s *Server) RunTick(now time.Duration) {
	maps.DeleteFunc(s.waiters, func(_ chain.Hash, waiters []waiter) bool {
		return waiters[len(waiters)-1].expiresAt <= now
	})
}
