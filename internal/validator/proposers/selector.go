package proposers

import (
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// lookaheadHeights above those in flight get skip requests, so that a certificate exists before it is needed.
	lookaheadHeights = 3
	// lookaheadInterval is the longest time between two checks of those heights while inputs arrive.
	lookaheadInterval = 20 * time.Millisecond
)

// Selector holds the candidates of the rounds near the tip, and exchanges their skip requests.
type Selector struct {
	env   *component.Environment
	peers *peers.Table
	keys  []chain.SigningKey
	// Penalties holds the validators that are skipped although they are up.
	Penalties *Penalties

	rounds           map[roundID]*Round
	checkedHeight    uint64
	nextLookaheadAt  time.Duration
	expectationCount uint64
	// rejoinedAt is when this validator got its height fence, and told its peers.
	rejoinedAt monotonic.Optional
}

type roundID struct {
	height uint64
	round  int32
}

// Round is the selection of one round's proposer.
type Round struct {
	roundID
	epoch    *chain.Epoch
	schedule consensus.Schedule
	self     int
	// candidates holds the validators of the ranks that have been looked up.
	candidates []int
	// requestedRank is the highest rank for which this validator has signed a request.
	requestedRank int
	// earlyRank is the highest rank that it has requested before epoch began, or of a disconnected candidate.
	earlyRank int
	// slow holds the validators that were slow when the round was still above the heights in flight. A later request
	// would race with the proposal. They propose unless they get a certificate, so a disagreement costs no time.
	slow chain.Bitmap
	// overdue holds the candidates whose proposal this validator has stopped waiting for.
	overdue chain.Bitmap
	// certificate is the verified one of the highest rank, or nil.
	certificate *wire.Skip
	// notified holds the skipped candidates to which this validator has sent its certificate.
	notified []*peers.Peer
	// suspected holds the candidates that seemed unable to propose when this validator requested to skip them.
	suspected chain.Bitmap
	// answeredAt is up to one round trip after the certificate was sent to those, and ends the wait for their proposal.
	answeredAt monotonic.Optional
	// requests holds, for each rank of this validator, the requests that it has received.
	requests map[int]*tally
}

// NewSelector returns a selector that signs with the one of keys that an epoch names.
func NewSelector(env *component.Environment, table *peers.Table, keys []chain.SigningKey) *Selector {
	penalties := &Penalties{env: env, penalized: map[string]bool{}}
	return &Selector{env: env, peers: table, keys: keys, Penalties: penalties, rounds: map[roundID]*Round{}}
}

// FindRound returns nil for a round without further candidates, or at a height that is not near the tip.
func (s *Selector) FindRound(view component.View, height uint64, round int32) *Round {
	if height <= view.Height || height > view.Height+s.env.PipelineDepth+component.FutureHeightRange {
		return nil
	}
	id, epoch := roundID{height, round}, view.Epochs.GetAt(height)
	if known := s.rounds[id]; known != nil && known.epoch == epoch {
		return known
	}
	schedule := consensus.NewSchedule(height, epoch, nil)
	if schedule.GetMaxRank(round) == 0 {
		return nil
	}
	r := &Round{roundID: id, epoch: epoch, schedule: schedule, self: component.FindIndex(epoch, s.env.Name)}
	if round == 0 && height > view.Height+s.env.PipelineDepth {
		r.slow = s.Penalties.selectSlow(epoch, s.peers.Lags.ListSlow(epoch))
	}
	s.rounds[id] = r
	return r
}

// GetCandidate returns the validator with rank.
func (r *Round) GetCandidate(rank int) int {
	for len(r.candidates) <= rank {
		r.candidates = append(r.candidates, r.schedule.GetCandidate(r.round, len(r.candidates)))
	}
	return r.candidates[rank]
}

// GetCertificate returns the skip certificate of the highest known rank, or nil.
func (r *Round) GetCertificate() *wire.Skip { return r.certificate }

func (r *Round) getCertifiedRank() int {
	if r.certificate == nil {
		return 0
	}
	return r.certificate.Rank
}

// isFenced reports whether a validator with the height fence cannot sign in r. Its round fence may allow later rounds.
func (r *Round) isFenced(fence uint64) bool {
	return fence == component.InfiniteFence || r.round == 0 && fence >= r.height
}

// GetEntitled returns the validator that may propose, as far as this one knows.
func (r *Round) GetEntitled() int { return r.GetCandidate(r.getCertifiedRank()) }

// GetExpected returns the validator that will propose if the others share this one's view.
func (r *Round) GetExpected() int { return r.GetCandidate(max(r.requestedRank, r.getCertifiedRank())) }

// CountExpectations returns a number that grows whenever GetExpected may have changed in some round.
func (s *Selector) CountExpectations() uint64 { return s.expectationCount }

// Advance sends the requests for round 0 of the coming heights.
func (s *Selector) Advance(view component.View) {
	s.recordFence(view)
	if view.Height != s.checkedHeight {
		maps.DeleteFunc(s.rounds, func(id roundID, _ *Round) bool { return id.height <= view.Height })
		s.Penalties.updatePenalized(view)
	} else if view.Now < s.nextLookaheadAt {
		return
	}
	s.checkedHeight, s.nextLookaheadAt = view.Height, view.Now+lookaheadInterval
	for offset := range s.env.PipelineDepth + lookaheadHeights {
		if r := s.FindRound(view, view.Height+1+offset, 0); r != nil {
			s.RequestSkips(view, r)
			s.notifySkipped(view, r)
		}
	}
}

func (s *Selector) recordFence(view component.View) {
	if view.Fence >= component.StandbyFence {
		s.rejoinedAt.Clear()
	} else {
		s.rejoinedAt.SetIfAbsent(view.Now)
	}
}

// IsAwaitingCertificate reports whether this validator has rejoined so recently that the certificate which skips it in r
// may be on its way. A substitute sends that only once it knows the fence, and two proposals would split the prevotes.
func (s *Selector) IsAwaitingCertificate(view component.View, r *Round) bool {
	s.recordFence(view)
	deadline := s.rejoinedAt.GetOr(view.Now) + s.peers.GetNetworkRoundTrip() + lookaheadInterval
	return r.round == 0 && r.certificate == nil && !s.env.HasReached(view.Now, deadline)
}

// SkipOverdue stops waiting for the expected proposer of r, also at the later heights of its run.
func (s *Selector) SkipOverdue(view component.View, r *Round) {
	skipped := r.GetExpected()
	for height := r.height; height <= consensus.GetRunEnd(r.height); height++ {
		if later := s.FindRound(view, height, r.round); later != nil && later.epoch == r.epoch &&
			(later == r || r.round == 0) {
			later.overdue.Set(skipped)
			later.requestedRank = max(later.requestedRank, later.getCertifiedRank())
			s.RequestSkips(view, later)
		}
	}
}

// SkipAbstainer follows the abstention of validator from r, in which it will therefore not propose.
func (s *Selector) SkipAbstainer(view component.View, r *Round, validator int) {
	r.overdue.Set(validator)
	s.RequestSkips(view, r)
}

// IsPenalized reports whether this validator has requested to skip validator in r for a penalty. That one may still
// propose, to race with its substitute.
func (s *Selector) IsPenalized(r *Round, validator int) bool {
	return r.GetExpected() != validator && s.Penalties.isPenalized(r.epoch, validator)
}

// RequestSkips requests every rank of r up to the first candidate that is worth waiting for. The lower ranks are
// requested too, since other validators may stop at one of them.
func (s *Selector) RequestSkips(view component.View, r *Round) {
	for r.requestedRank < consensus.MaxRank && s.shouldSkip(view, r, r.GetCandidate(r.requestedRank)) {
		if s.peers.IsFarBehind(view) || r.isFenced(view.Fence) && !s.peers.CanPeersCommit(view) {
			return // The round is over, or it has too few voters whoever proposes.
		}
		if skipped := r.GetCandidate(r.requestedRank); skipped != r.self &&
			(r.slow.Has(skipped) || s.cannotPropose(view, r, skipped)) {
			r.suspected.Set(skipped)
		}
		r.requestedRank++
		receiver := r.epoch.Validators[r.GetCandidate(r.requestedRank)].Name
		if r.epoch != view.Epoch || s.peers.FindPeer(receiver) == nil && receiver != s.env.Name {
			r.earlyRank = r.requestedRank
		}
		s.expectationCount++
		s.sendRequest(view, r, r.requestedRank)
	}
}

// RepeatEarlyRequests follows when the block of r is due. It repeats the requests that left when their receivers may
// not have known r's epoch yet, or were not connected.
func (s *Selector) RepeatEarlyRequests(view component.View, r *Round) {
	for rank := r.getCertifiedRank() + 1; rank <= r.earlyRank; rank++ {
		s.sendRequest(view, r, rank)
	}
	r.earlyRank = 0
}

// RepeatRequests sends every request of r again, since its height has stalled.
func (s *Selector) RepeatRequests(view component.View, r *Round) {
	r.earlyRank = r.requestedRank
	s.RepeatEarlyRequests(view, r)
}

func (s *Selector) shouldSkip(view component.View, r *Round, validator int) bool {
	switch {
	case r.overdue.Has(validator) || r.slow.Has(validator) || s.isInNeededSite(view, r, validator):
		return true
	case validator == r.self:
		return view.IsStopping || r.isFenced(view.Fence)
	}
	return s.cannotPropose(view, r, validator) || s.Penalties.isPenalized(r.epoch, validator)
}

// isInNeededSite reports whether a candidate of r is in a slow site that the quorum needs. Its block would wait for its
// parent to cross the link, and the next block for it to cross back.
func (s *Selector) isInNeededSite(view component.View, r *Round, validator int) bool {
	site := slices.Index(view.Epoch.Sites, r.epoch.Validators[validator].Site)
	return site >= 0 && s.peers.Mesh.GetSiteState(site) == peers.SiteNeeded
}

// cannotPropose reports whether another validator seems unable to propose in r.
func (s *Selector) cannotPropose(view component.View, r *Round, validator int) bool {
	name := r.epoch.Validators[validator].Name
	peer, index := s.peers.FindPeer(name), validator
	if r.epoch != view.Epoch {
		index = component.FindIndex(view.Epoch, name)
	}
	switch {
	case peer == nil || peer.IsStopping || r.isFenced(peer.FenceHeight):
		return true
	case index == component.NoValidator:
		return false
	case s.peers.Mesh.IsAcrossNeededLink(peer): // Every verdict across that link is a suspicion.
		return s.peers.Participation.HasStoppedVoting(view, index)
	}
	return s.peers.GetVerdict(view, index) != peers.VerdictHealthy
}

func (s *Selector) sendRequest(view component.View, r *Round, rank int) {
	if s.isInNeededSite(view, r, r.GetCandidate(rank)) {
		return // It is skipped itself.
	}
	request := &wire.Skip{EpochNumber: r.epoch.Number, Height: r.height, Round: r.round, Rank: rank}
	if s.env.RemoteSigner != nil {
		s.signRequestRemotely(r, request)
	} else if signature, hasKey := s.SignMessage(r.epoch, r.self, request.BuildMessage(s.env.GetIncarnation().GetID())); hasKey {
		s.deliverRequest(view, r, request, signature)
	}
}

func (s *Selector) sendSkip(view component.View, r *Round, receiver int, message *wire.Skip) {
	if name := r.epoch.Validators[receiver].Name; s.peers.FindPeer(name) != nil {
		s.env.Outbox.Send(name, component.ClassConsensus, message)
		s.env.WakeAt(view.Now)
	}
}

// SignMessage signs with the consensus key of validator self in epoch, if this process has it. With a remote
// signer it has none, and the voter has the compact block signed with its proposal.
func (s *Selector) SignMessage(epoch *chain.Epoch, self int, message []byte) (_ chain.Signature, hasKey bool) {
	index := slices.IndexFunc(s.keys, func(key chain.SigningKey) bool {
		return self != component.NoValidator && key.GetPublicKey() == epoch.Validators[self].ConsensusKey
	})
	if index < 0 {
		return chain.Signature{}, false
	}
	return s.keys[index].Sign(message), true
}

// AddCertificate takes a verified certificate of r.
func (s *Selector) AddCertificate(r *Round, certificate *wire.Skip) {
	if certificate.Rank <= r.getCertifiedRank() {
		return
	}
	if r.certificate == nil {
		skipped := r.epoch.Validators[r.GetCandidate(0)].Name
		s.env.Emit(event.ProposerSkipped{Height: r.height, Round: r.round, Name: skipped})
	}
	r.certificate = certificate
	s.expectationCount++
}
