package statesync

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A further peer is asked offerHedgeDelay after an offer is due. The delay doubles with each outstanding request,
	// so that parallel transfers of a large manifest do not starve each other.
	offerHedgeDelay = 500 * time.Millisecond
	// maxOfferRequests bounds the memory of unauthenticated manifests.
	maxOfferRequests = 4
)

// offerRequest is a request whose offer has not wholly arrived.
type offerRequest struct {
	peer              string
	timeout, deadline time.Duration
	manifestFetch     *manifestFetch // Set once the peer has offered its manifest by reference.
}

func (s *Syncer) findOfferRequest(peer string) *offerRequest {
	if index := slices.IndexFunc(s.offerRequests, func(r *offerRequest) bool { return r.peer == peer }); index >= 0 {
		return s.offerRequests[index]
	}
	return nil
}

func (s *Syncer) removeOfferRequest(removed *offerRequest) {
	s.offerRequests = slices.DeleteFunc(slices.Clone(s.offerRequests), func(r *offerRequest) bool { return r == removed })
}

func (s *Syncer) failOffer(request *offerRequest, cause error) {
	s.removeOfferRequest(request)
	s.penalizePeer(request.peer, cause)
}

// requestOffer asks a peer if no request is outstanding, or all are late.
func (s *Syncer) requestOffer(sources []blocksync.Source) {
	for _, request := range s.offerRequests {
		if s.now >= request.deadline {
			s.failOffer(request, errors.New("snapshot request timed out"))
			s.recordSlowOrigin(request.peer, sources)
		} else if !isConnected(sources, request.peer) {
			s.removeOfferRequest(request)
		}
	}
	count := len(s.offerRequests)
	if count > 0 && s.now < s.nextOfferAt || count == maxOfferRequests || s.runningJobs > 0 {
		return
	}
	source, found := s.chooseOrigin(sources)
	if !found {
		return
	}
	s.getPeer(source.Peer).offerRequests++
	answerTime := s.estimateAnswerTime(source, ChunkBytes)
	timeout := answerTime + maxLag
	s.offerRequests = append(s.offerRequests, &offerRequest{peer: source.Peer, timeout: timeout, deadline: s.now + timeout})
	s.nextOfferAt = s.now + (answerTime+offerHedgeDelay)<<count
	s.config.Send(source.Peer, &wire.SnapshotRequest{MinHeight: s.minHeight, EpochNumber: s.GetLatestEpoch().Number})
}

// chooseOrigin returns one of the peers that were asked least, so a faulty one cannot hold the validator to old
// snapshots. The first two choices are the nearest. Later ones are random, since all near peers may be faulty.
func (s *Syncer) chooseOrigin(sources []blocksync.Source) (source blocksync.Source, found bool) {
	candidates := slices.DeleteFunc(slices.Clone(sources), func(source blocksync.Source) bool {
		return !s.isAvailable(source) || s.findOfferRequest(source.Peer) != nil
	})
	if len(candidates) == 0 {
		return source, false
	}
	if s.originCount++; s.originCount <= 2 {
		slices.SortStableFunc(candidates, func(a, b blocksync.Source) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	} else {
		// No peer knows the monotonic clock to the nanosecond.
		rand.New(rand.NewPCG(uint64(s.now), s.originCount)).Shuffle(len(candidates), func(a, b int) {
			candidates[a], candidates[b] = candidates[b], candidates[a]
		})
	}
	return slices.MinFunc(candidates, func(a, b blocksync.Source) int {
		return cmp.Compare(s.getPeer(a.Peer).offerRequests, s.getPeer(b.Peer).offerRequests)
	}), true
}

// HandleOffer verifies a requested offer and starts its download.
func (s *Syncer) HandleOffer(now time.Duration, peer string, message *wire.SnapshotOffer) {
	s.now = now
	request := s.findOfferRequest(peer)
	if request == nil || request.manifestFetch != nil {
		return
	}
	if isReference(message.Manifest) {
		s.beginManifestFetch(request, message)
		return
	}
	s.removeOfferRequest(request)
	previousEpoch := s.GetLatestEpoch()
	for _, header := range s.config.Ledger.GetRecentHeaders() {
		s.offerVerifier.history.RecordHeader(header)
	}
	offer, err := s.verifyKeptOffer(message)
	switch {
	case err != nil:
		s.penalizePeer(peer, err)
	case offer != nil && offer.GetHeight() >= s.minHeight:
		s.offerRequests = nil
		s.beginDownload(peer, offer)
	case s.GetLatestEpoch() == previousEpoch:
		s.penalizePeer(peer, errors.New("peer offers no recent snapshot"))
	}
}
