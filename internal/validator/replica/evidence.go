package replica

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// reportEvidence sends newly found equivocations to everyone, so that any proposer records them.
func (r *Replica) reportEvidence(state *heightState) {
	for _, evidence := range state.machine.TakeEvidence() {
		if r.isEvidenceNew(evidence.Key) {
			r.addEvidence(evidence)
			r.router.SendToAll(&wire.Evidence{Evidence: evidence})
		}
	}
}

func (r *Replica) handleEvidence(sender source, evidence chain.Evidence) error {
	isMember := slices.ContainsFunc(r.getActive().epoch.Validators, func(validator chain.Validator) bool { return validator.ConsensusKey == evidence.Key })
	if !isMember || !r.isEvidenceNew(evidence.Key) {
		return nil
	}
	if err := evidence.Verify(r.config.ChainID, r.env.Verifier); err != nil {
		r.chargeFailedChecks(sender, 2)
		return err
	}
	r.addEvidence(evidence)
	return nil
}

func (r *Replica) addEvidence(evidence chain.Evidence) {
	r.log.Error("equivocation", "key", evidence.Key, "height", evidence.First.Height, "round", evidence.First.Round, "step", evidence.First.Step.String())
	r.evidence = append(r.evidence, evidence)
	r.rejoin.ownVotes = append(r.rejoin.ownVotes, evidence.First, evidence.Second)
}

func (r *Replica) isEvidenceNew(key chain.PublicKey) bool {
	return !r.ledger.HasEvidence(key) && !hasEvidenceFor(r.evidence, key)
}

func hasEvidenceFor(list []chain.Evidence, key chain.PublicKey) bool {
	return slices.ContainsFunc(list, func(evidence chain.Evidence) bool { return evidence.Key == key })
}
