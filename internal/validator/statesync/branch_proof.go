package statesync

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/validator/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// After a resolved fork, an offer of the abandoned branch has a valid certificate too. A download that may be of that
// branch starts only after one of two proofs:
//   - The origin's headers form a hash chain from the kept block to the offer. This needs no stake on the kept branch.
//   - Enough peers have the offer's block. This needs no block that they may have pruned. The caller passes no response
//     of a peer that does not follow the resolution.
const (
	// maxProofDuration bounds the delay that a faulty origin causes. It is below leaseIdleTimeout. A longer hash chain
	// continues with that origin's next offer.
	maxProofDuration = 30 * time.Second
	// proofRetryDelay follows the expected time of an answer before a request is repeated.
	proofRetryDelay = time.Second
	// At most maxConfirmationRequests are sent per confirmationInterval, since each answer is a whole block.
	maxConfirmationRequests = 4
	confirmationInterval    = 100 * time.Millisecond
	hashChainRequestBlocks  = 64
)

// BranchPolicy determines which offers need a proof of their branch, and whose confirmations are one.
type BranchPolicy interface {
	// FindResolution returns the resolution whose abandoned branch may have origin's snapshot with header.
	FindResolution(origin string, header *chain.Header, latestEpoch *chain.Epoch) (resolution wire.Resolution, exists bool)
	// HasEnoughConfirmations reports whether one of confirmingPeers is honest, by the stakes of epoch.
	HasEnoughConfirmations(epoch *chain.Epoch, confirmingPeers map[string]bool) bool
}

// hashChain is a sequence of one peer's headers that starts at keptHash.
type hashChain struct {
	keptHash   chain.Hash
	nextHeight uint64
	// lastHash is that of the header below nextHeight, or zero while the sequence is empty.
	lastHash chain.Hash
}

// appendHeader reports whether header continues the sequence.
func (c *hashChain) appendHeader(header *chain.Header) bool {
	hash := header.ComputeHash()
	if c.lastHash.IsZero() && hash != c.keptHash || !c.lastHash.IsZero() && header.ParentHash != c.lastHash {
		return false
	}
	c.lastHash = hash
	c.nextHeight++
	return true
}

// branchProof is the progress of both proofs for one offer.
type branchProof struct {
	offer      *Offer
	origin     string
	resolution wire.Resolution
	startedAt  time.Duration
	progressAt time.Duration

	nextHashChainRequest time.Duration

	confirmingPeers map[string]bool
	// retryAt holds, by peer, the earliest time of the next request for a confirmation.
	retryAt                 map[string]time.Duration
	nextConfirmationRequest time.Duration
}

// findUnprovenResolution returns the resolution whose kept branch offer must yet be proved to be on.
func (s *Syncer) findUnprovenResolution(origin string, offer *Offer) (resolution wire.Resolution, exists bool) {
	if s.config.BranchPolicy != nil {
		resolution, exists = s.config.BranchPolicy.FindResolution(origin, offer.Manifest.GetHeader(), s.GetLatestEpoch())
	}
	return resolution, exists && resolution.BlockHash != offer.provenAncestor
}

// acceptOffer starts the download of a verified offer, or the proof that must precede it.
func (s *Syncer) acceptOffer(origin string, offer *Offer) {
	resolution, needsProof := s.findUnprovenResolution(origin, offer)
	if !needsProof {
		s.beginDownload(origin, offer)
		return
	}
	record := s.getPeer(origin)
	if record.hashChain.keptHash != resolution.BlockHash || record.hashChain.nextHeight > offer.GetHeight()+1 {
		record.hashChain = hashChain{keptHash: resolution.BlockHash, nextHeight: resolution.Height}
	}
	s.proof = &branchProof{
		offer: offer, origin: origin, resolution: resolution, startedAt: s.now, progressAt: s.now,
		confirmingPeers: map[string]bool{}, retryAt: map[string]time.Duration{},
	}
}

// isProofComplete weighs confirmations in the latest epoch. Through ThroughHeight it also uses the epoch of the fork,
// since the abandoned branch may have made the latest. Above that height, the members of the former may all have left.
func (s *Syncer) isProofComplete() bool {
	p, policy := s.proof, s.config.BranchPolicy
	if s.getPeer(p.origin).hashChain.lastHash == p.offer.certificate.BlockHash {
		return true
	}
	if !policy.HasEnoughConfirmations(s.GetLatestEpoch(), p.confirmingPeers) {
		return false
	}
	return p.offer.GetHeight() > p.resolution.ThroughHeight ||
		policy.HasEnoughConfirmations(p.offer.history.GetAt(p.resolution.Height), p.confirmingPeers)
}

// advanceProof starts the download once the proof is complete, and otherwise sends the requests that are due.
func (s *Syncer) advanceProof(sources []blocksync.Source) {
	p := s.proof
	origin, isOriginConnected := findSource(sources, p.origin)
	answerTime := s.estimateAnswerTime(origin, blocksync.ResponseBytes)
	switch {
	case !isOriginConnected || p.offer.GetHeight() < s.minHeight:
		s.proof = nil
	case s.isProofComplete():
		s.proof = nil
		p.offer.provenAncestor = p.resolution.BlockHash
		s.beginDownload(p.origin, p.offer)
	case s.now >= min(p.progressAt+answerTime+maxLag, p.startedAt+maxProofDuration):
		s.proof = nil
		if record := s.getPeer(p.origin); record.hashChain.nextHeight > p.offer.GetHeight() {
			record.hashChain = hashChain{} // It has ended at another block.
		}
		s.recordSlowOrigin(p.origin, sources)
		s.penalizePeer(p.origin, fmt.Errorf("no proof that the snapshot of height %d descends from the kept block %d",
			p.offer.GetHeight(), p.resolution.Height))
	default:
		s.requestHashChain(answerTime)
		s.requestConfirmations(sources)
	}
}

func (s *Syncer) requestHashChain(answerTime time.Duration) {
	p := s.proof
	record := s.getPeer(p.origin)
	height := record.hashChain.nextHeight
	if height > p.offer.GetHeight() || s.now < max(p.nextHashChainRequest, record.availableAt) {
		return
	}
	p.nextHashChainRequest = s.now + answerTime + proofRetryDelay
	blockCount := min(p.offer.GetHeight()+1-height, hashChainRequestBlocks)
	s.config.Send(p.origin, &wire.BlocksRequest{Height: height, Count: int(blockCount)})
}

// requestConfirmations asks the peers that have waited longest for the offer's block.
func (s *Syncer) requestConfirmations(sources []blocksync.Source) {
	p := s.proof
	if s.now < p.nextConfirmationRequest {
		return
	}
	p.nextConfirmationRequest = s.now + confirmationInterval
	due := slices.DeleteFunc(slices.Clone(sources), func(source blocksync.Source) bool {
		return source.Height < p.offer.GetHeight() || p.confirmingPeers[source.Peer] || s.now < p.retryAt[source.Peer]
	})
	slices.SortStableFunc(due, func(a, b blocksync.Source) int { return cmp.Compare(p.retryAt[a.Peer], p.retryAt[b.Peer]) })
	for _, source := range due[:min(len(due), maxConfirmationRequests)] {
		p.retryAt[source.Peer] = s.now + s.estimateAnswerTime(source, blocksync.ResponseBytes) + proofRetryDelay
		s.config.Send(source.Peer, &wire.BlocksRequest{Height: p.offer.GetHeight(), Count: 1})
	}
}

// HandleBlocks adds a peer's blocks to the proof in progress, if there is one. Only their headers are read.
func (s *Syncer) HandleBlocks(now time.Duration, peer string, response *wire.BlocksResponse) {
	p := s.proof
	if p == nil || len(response.Blocks) == 0 {
		return
	}
	s.now = now
	if response.Height == p.offer.GetHeight() && !p.confirmingPeers[peer] {
		header := chain.ReadHeader(codec.NewReader(response.Blocks[0].Block))
		if header.ComputeHash() == p.offer.certificate.BlockHash {
			p.confirmingPeers[peer] = true
			p.progressAt = now
		}
	}
	if record := s.getPeer(p.origin); peer == p.origin && response.Height == record.hashChain.nextHeight {
		s.extendHashChain(record, response.Blocks)
	}
}

// extendHashChain appends the origin's blocks through the offer's height. After a mismatch the origin's next offer
// starts a new hash chain, since it may have replaced its data directory.
func (s *Syncer) extendHashChain(record *peerRecord, blocks []wire.EncodedBlock) {
	p, byteCount := s.proof, 0
	for _, block := range blocks {
		if record.hashChain.nextHeight > p.offer.GetHeight() {
			break
		}
		if !record.hashChain.appendHeader(chain.ReadHeader(codec.NewReader(block.Block))) {
			record.hashChain = hashChain{nextHeight: p.offer.GetHeight() + 1}
			return
		}
		byteCount += len(block.Block) + len(block.Certificate)
		p.progressAt = s.now
	}
	p.nextHashChainRequest = s.now
	record.availableAt = s.now + time.Duration(max(byteCount, ChunkBytes))*time.Second/peerBytesPerSecond
}
