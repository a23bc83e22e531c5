package proposers

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// signRequestRemotely sends request once the remote signer has signed it. A failure loses it, as the network may.
func (s *Selector) signRequestRemotely(r *Round, request *wire.Skip) {
	if r.self == component.NoValidator {
		return
	}
	key, message := r.epoch.Validators[r.self].ConsensusKey, request.BuildMessage(s.env.GetIncarnation().GetID())
	if !slices.Contains(s.env.RemoteSigner.ListKeys(), key) {
		return
	}
	s.env.RunAsync(func() func(component.View) {
		signature, err := s.env.RemoteSigner.SignStatement(key, message)
		return func(view component.View) {
			if err == nil && !view.IsSuspended && s.rounds[r.roundID] == r {
				s.deliverRequest(view, r, request, signature)
			}
		}
	})
}

// deliverRequest passes this validator's request to the candidate of its rank.
func (s *Selector) deliverRequest(view component.View, r *Round, request *wire.Skip, signature chain.Signature) {
	request.Signers.Set(r.self)
	request.Signatures = []chain.Signature{signature}
	if receiver := r.GetCandidate(request.Rank); receiver == r.self {
		s.addRequest(view, r, r.self, request)
	} else {
		s.sendSkip(view, r, receiver, request)
	}
}
