package readbarrier

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// bundleDelay is how long a statement waits for the rest of its site.
const bundleDelay = 10 * time.Millisecond

// relay gathers the statements of the local site for the collectors of all sites. It verifies none, but takes only one
// from each validator.
type relay struct {
	barrier *Barrier
	queue   requestQueue
	rounds  []*siteRound
}

type siteRound struct {
	*requestBatch
	expiresAt time.Duration
	// pendingNames holds the validators that have yet to answer.
	pendingNames []string
	bundle       chain.FreshnessProof
	sendAt       monotonic.Optional
}

func (r *relay) startRound(view component.View) {
	if len(r.queue.requests) == 0 {
		return
	}
	var members []int
	if view.Self != component.NoValidator {
		members = view.Epoch.GetSiteMembers(view.Epoch.GetSiteIndex(view.Self))
	}
	batch := r.queue.takeBatch(r.barrier.env, view.Now, time.Duration(len(members))*intervalPerValidator)
	if batch == nil {
		return
	}
	round := &siteRound{requestBatch: batch, expiresAt: view.Now + Timeout}
	for _, index := range members {
		name := view.Epoch.Validators[index].Name
		if r.barrier.sendRequest(view.Now, name, wire.BarrierRequest{Scope: wire.ScopeValidator, Nonce: batch.root}) {
			round.pendingNames = append(round.pendingNames, name)
		}
	}
	if len(r.rounds) == maxRounds { // A silent validator keeps every round open, and must not delay the next.
		r.rounds = r.rounds[1:]
	}
	r.rounds = append(r.rounds, round)
}

func (r *relay) handleResponse(senderName string, response *wire.BarrierResponse) {
	if response.Request.Scope != wire.ScopeValidator || response.Proof.CountStatements() != 1 {
		return
	}
	for _, round := range r.rounds {
		if round.root != response.Request.Nonce {
			continue
		}
		if index := slices.Index(round.pendingNames, senderName); index >= 0 {
			round.pendingNames = slices.Delete(round.pendingNames, index, index+1)
			round.bundle.AddStatement(response.Proof[0].Path, response.Proof[0].Statements[0])
		}
	}
}

func (r *relay) sendBundles(view component.View) {
	r.rounds = slices.DeleteFunc(r.rounds, func(round *siteRound) bool {
		isComplete := len(round.pendingNames) == 0
		if len(round.bundle) > 0 &&
			(isComplete || r.barrier.env.HasReached(view.Now, round.sendAt.SetIfAbsent(view.Now+bundleDelay))) {
			round.deliverResult(Result{Proof: round.bundle})
			round.bundle = nil
			round.sendAt.Clear()
		}
		return isComplete || view.Now >= round.expiresAt
	})
}
