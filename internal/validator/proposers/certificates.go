package proposers

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// tally holds the requests for one rank. They are verified together, once they amount to a quorum.
type tally struct {
	// senders also holds those whose signature was invalid, so that each causes one check.
	senders, verified chain.Bitmap
	signatures        map[int]chain.Signature
	stake             uint64
}

// HandleSkip takes a request for a rank of this validator, or the certificate of a later candidate.
func (s *Selector) HandleSkip(view component.View, sender peers.Source, message *wire.Skip) error {
	r := s.FindRound(view, message.Height, message.Round)
	if r == nil || r.epoch.Number != message.EpochNumber || message.Rank <= r.getCertifiedRank() {
		return nil
	}
	index := component.FindIndex(r.epoch, sender.Name)
	switch {
	case message.Rank > consensus.MaxRank:
		return fmt.Errorf("skip at height %d has rank %d; the limit is %d", r.height, message.Rank, consensus.MaxRank)
	case r.GetCandidate(message.Rank) == r.self && len(message.Signatures) == 1 && message.Signers.Has(index):
		s.addRequest(view, r, index, message)
	case r.GetCandidate(message.Rank) == index:
		if err := VerifyCertificate(s.env, r.epoch, message); err != nil {
			sender.ChargeUselessChecks(view.Now, 2*len(message.Signatures))
			return err
		}
		s.AddCertificate(r, message)
	}
	return nil
}

func (s *Selector) addRequest(view component.View, r *Round, signer int, request *wire.Skip) {
	if r.requests == nil {
		r.requests = map[int]*tally{}
	}
	t := r.requests[request.Rank]
	if t == nil {
		t = &tally{signatures: map[int]chain.Signature{}}
		r.requests[request.Rank] = t
	}
	if t.senders.Has(signer) {
		return
	}
	t.senders.Set(signer)
	t.signatures[signer], t.stake = request.Signatures[0], t.stake+r.epoch.Validators[signer].Stake
	if !r.epoch.IsQuorum(t.stake) || request.Rank <= r.getCertifiedRank() {
		return
	}
	if s.removeInvalidRequests(view, r, t, request.BuildMessage(s.env.GetIncarnation().GetID())); !r.epoch.IsQuorum(t.stake) {
		return
	}
	certificate := *request
	certificate.Signers, certificate.Signatures = slices.Clone(t.verified), nil
	for validator := range t.verified.IterateIndexes() {
		certificate.Signatures = append(certificate.Signatures, t.signatures[validator])
	}
	s.AddCertificate(r, &certificate)
	s.notifySkipped(view, r)
	s.env.WakeAt(view.Now)
}

// notifySkipped sends this validator's certificate to the candidates that it replaces, or one that has recovered would
// propose too. It waits until each can use it, and repeats it on a new connection.
func (s *Selector) notifySkipped(view component.View, r *Round) {
	if r.certificate == nil || r.GetEntitled() != r.self {
		return
	}
	for _, validator := range r.candidates[:r.certificate.Rank] {
		peer := s.peers.FindPeer(r.epoch.Validators[validator].Name)
		if peer == nil || slices.Contains(r.notified, peer) || s.isInNeededSite(view, r, validator) {
			continue
		}
		isNear := peer.Height+s.env.PipelineDepth+component.FutureHeightRange >= r.height
		if isNear && peer.FenceHeight != component.InfiniteFence || !s.cannotPropose(view, r, validator) {
			r.notified = append(r.notified, peer)
			s.sendSkip(view, r, validator, r.certificate)
			roundTrip := s.peers.GetRoundTrip(view, peer)
			if r.suspected.Has(validator) && !r.overdue.Has(validator) && r.epoch == view.Epoch &&
				s.peers.GetVerdict(view, validator) != peers.VerdictFailed && roundTrip < peers.LateRoundTrip {
				// The others allow a substitute no more, and would skip each in turn while it waits.
				wait := min(roundTrip, s.peers.GetLongestRoundTrip()/2)
				r.answeredAt.Set(max(r.answeredAt.GetOr(view.Now), view.Now+wait))
			}
		}
	}
}

// IsAwaitingSuspected reports whether a falsely suspected candidate's proposal for r may be on its way to this
// substitute, whose own would split the prevotes.
func (s *Selector) IsAwaitingSuspected(view component.View, r *Round) bool {
	deadline, isSet := r.answeredAt.Get()
	return isSet && !s.env.HasReached(view.Now, deadline)
}

func (s *Selector) removeInvalidRequests(view component.View, r *Round, t *tally, signed []byte) {
	signers := slices.DeleteFunc(slices.Sorted(maps.Keys(t.signatures)), t.verified.Has)
	checks := make([]chain.SignatureCheck, len(signers))
	for index, signer := range signers {
		key := r.epoch.Validators[signer].ConsensusKey
		checks[index] = chain.SignatureCheck{Key: key, Message: signed, Signature: t.signatures[signer]}
	}
	for index, isValid := range s.env.Verifier.VerifyEach(checks) {
		validator := &r.epoch.Validators[signers[index]]
		if isValid {
			t.verified.Set(signers[index])
			continue
		}
		delete(t.signatures, signers[index])
		t.stake -= validator.Stake
		if peer := s.peers.FindPeer(validator.Name); peer != nil {
			peers.Source{Peer: peer, IsFirstHand: true}.ChargeFailedChecks(view.Now, 1)
		}
	}
}

// VerifyCertificate checks that validators with more than two thirds of epoch's stake signed certificate.
func VerifyCertificate(env *component.Environment, epoch *chain.Epoch, certificate *wire.Skip) error {
	stake, isInRange := epoch.SumStake(certificate.Signers)
	if !isInRange || !epoch.IsQuorum(stake) || certificate.EpochNumber != epoch.Number {
		return fmt.Errorf("skip certificate at height %d lacks a quorum of epoch %d", certificate.Height, epoch.Number)
	}
	signed := certificate.BuildMessage(env.GetIncarnation().GetID())
	checks := make([]chain.SignatureCheck, 0, len(certificate.Signatures))
	for signer := range certificate.Signers.IterateIndexes() {
		key, signature := epoch.Validators[signer].ConsensusKey, certificate.Signatures[len(checks)]
		checks = append(checks, chain.SignatureCheck{Key: key, Message: signed, Signature: signature})
	}
	if !chain.VerifyAll(env.Verifier, checks...) {
		return fmt.Errorf("skip certificate at height %d has an invalid signature", certificate.Height)
	}
	return nil
}
