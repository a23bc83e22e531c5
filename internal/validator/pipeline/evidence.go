package pipeline

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/proposers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// evidencePool holds the verified equivocations that are not on chain yet, one per key.
type evidencePool struct {
	mesh    *peers.Mesh
	env     *component.Environment
	ledger  *ledger.Ledger
	pending []chain.Evidence
}

// reportEvidence sends an equivocation that this validator has found to everyone, so that any proposer
// records it. It reports whether evidence is new.
func (e *evidencePool) reportEvidence(evidence chain.Evidence) bool {
	if !e.isNew(evidence.Key) {
		return false
	}
	e.addEvidence(evidence)
	e.mesh.SendToAll(&wire.Evidence{Evidence: evidence})
	return true
}

// HandleEvidence keeps a valid equivocation for this validator's next proposal. ownVotes is as in Step.
func (p *Pipeline) HandleEvidence(
	view component.View, sender peers.Source, evidence chain.Evidence,
) (ownVotes []chain.Vote, err error) {
	hasKey := func(validator chain.Validator) bool { return validator.ConsensusKey == evidence.Key }
	signer := slices.IndexFunc(view.Epoch.Validators, hasKey)
	if signer < 0 || !p.evidence.isNew(evidence.Key) {
		return nil, nil
	}
	if err := evidence.Verify(p.env.GetIncarnation(), p.env.Verifier); err != nil {
		sender.ChargeFailedChecks(view.Now, 2)
		return nil, err
	}
	p.evidence.addEvidence(evidence)
	// A skip needs a quorum, and few validators receive both messages themselves.
	p.selector.Penalties.RecordOutcome(view, view.Epoch.Validators[signer].Name, proposers.OutcomeFaulty)
	return []chain.Vote{evidence.First, evidence.Second}, nil
}

func (e *evidencePool) addEvidence(evidence chain.Evidence) {
	e.env.Emit(event.Equivocation{Evidence: evidence})
	e.pending = append(e.pending, evidence)
}

func (e *evidencePool) isNew(key chain.PublicKey) bool {
	return !e.ledger.HasEvidence(key) && !hasEvidenceFor(e.pending, key)
}

// selectEvidence returns the evidence for a block that extends the undecided ancestors.
func (e *evidencePool) selectEvidence(ancestors []*candidate) []chain.Evidence {
	selected := slices.DeleteFunc(slices.Clone(e.pending), func(evidence chain.Evidence) bool {
		return slices.ContainsFunc(ancestors, func(c *candidate) bool {
			return hasEvidenceFor(c.Manifest.Evidence, evidence.Key)
		})
	})
	return selected[:min(len(selected), chain.MaxBlockEvidence)]
}

func (e *evidencePool) removeCommitted(committed []chain.Evidence) {
	e.pending = slices.DeleteFunc(e.pending, func(evidence chain.Evidence) bool {
		return hasEvidenceFor(committed, evidence.Key)
	})
}

func hasEvidenceFor(list []chain.Evidence, key chain.PublicKey) bool {
	return slices.ContainsFunc(list, func(evidence chain.Evidence) bool { return evidence.Key == key })
}
