package readbarrier

import (
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// minSigningInterval bounds the thread time that all requesters together can spend on signatures.
const minSigningInterval = 2 * time.Millisecond

// responder signs this validator's read statements, one at a time.
type responder struct {
	env       *component.Environment
	signer    Signer
	queue     requestQueue
	isSigning bool
}

func (r *responder) signRequests(view component.View) {
	if r.isSigning {
		return
	}
	batch := r.queue.takeBatch(r.env, view.Now, minSigningInterval)
	if batch == nil {
		return
	}
	r.isSigning = true
	startedAt := view.Now
	r.signer.SignReadStatement(view, batch.root, func(view component.View, statement *chain.ReadStatement) {
		r.isSigning = false
		// The pause leaves a remote signer at least half of its time for ballots.
		r.queue.nextRoundAt = max(r.queue.nextRoundAt, view.Now+min(view.Now-startedAt, component.TickInterval))
		if statement != nil {
			batch.deliverResult(Result{Proof: chain.FreshnessProof{{Statements: []chain.ReadStatement{*statement}}}})
		}
	})
}
