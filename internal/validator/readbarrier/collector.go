package readbarrier

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// retryMargin is added to the round trip of a quorum before the first retry. Each further delay doubles.
	retryMargin = 100 * time.Millisecond
	// observerRetryDelay replaces both on an observer, which measures no round trips.
	observerRetryDelay = 500 * time.Millisecond
)

// collector gathers and verifies the statements of a quorum.
type collector struct {
	barrier *Barrier
	queue   requestQueue
	rounds  []*quorumRound
	// sourceIndex selects the validator through which an observer asks.
	sourceIndex int
}

type quorumRound struct {
	*requestBatch
	expiresAt, retryAt, retryDelay time.Duration
	retryCount                     int
	// allowances holds the number of statements that each asked node may still have verified.
	allowances map[askedNode]int
	statements map[chain.PublicKey]verifiedStatement
	// checkedHeight is the applied height at which statements last held no quorum, or 0 if they have changed since.
	checkedHeight uint64
}

// askedNode includes the scope, since a hub's relay can send the collector's own nonce to the same node.
type askedNode struct {
	name  string
	scope wire.BarrierScope
}

type verifiedStatement struct {
	chain.ReadStatement
	path []chain.Hash
}

func (c *collector) startRound(view component.View) {
	b := c.barrier
	if len(c.rounds) == maxRounds {
		return
	}
	batch := c.queue.takeBatch(b.env, view.Now, time.Duration(len(view.Epoch.Validators))*intervalPerValidator)
	if batch == nil {
		return
	}
	round := &quorumRound{
		requestBatch: batch, expiresAt: view.Now + Timeout,
		allowances: map[askedNode]int{}, statements: map[chain.PublicKey]verifiedStatement{},
	}
	c.rounds = append(c.rounds, round)
	if b.isObserver {
		round.retryDelay = observerRetryDelay
		c.askSource(view, round)
	} else {
		round.retryDelay = min(b.peers.Mesh.GetQuorumRoundTrip(), peers.MaxRoundTrip) + retryMargin
		c.askRelays(view, round)
	}
	round.retryAt = view.Now + round.retryDelay
}

func (c *collector) askNode(now time.Duration, round *quorumRound, name string, scope wire.BarrierScope, limit int) {
	if c.barrier.sendRequest(now, name, wire.BarrierRequest{Scope: scope, Nonce: round.root}) {
		round.allowances[askedNode{name, scope}] += limit
	}
}

// askRelays asks the hubs. All collectors choose the same ones, so a site signs once for all of them.
func (c *collector) askRelays(view component.View, round *quorumRound) {
	for site := range view.Epoch.Sites {
		if hub := c.barrier.peers.Mesh.ListHubs(site)[0]; hub != component.NoValidator {
			memberCount := len(view.Epoch.GetSiteMembers(site))
			c.askNode(view.Now, round, view.Epoch.Validators[hub].Name, wire.ScopeSite, memberCount)
		}
	}
}

// askSource asks one of an observer's validators for a whole proof.
func (c *collector) askSource(view component.View, round *quorumRound) {
	sources := slices.DeleteFunc(slices.Clone(c.barrier.peers.ListPeers()), func(p *peers.Peer) bool {
		return p.IsStopping
	})
	if len(sources) > 0 {
		latestEpoch := view.Epochs.GetAt(view.Height + chain.MaxPipelineDepth)
		limit := max(len(view.Epoch.Validators), len(latestEpoch.Validators))
		c.askNode(view.Now, round, sources[c.sourceIndex%len(sources)].Name, wire.ScopeNetwork, limit)
	}
}

// repeatRequests asks for the missing statements. If a quorum has answered and only blocks are missing, it waits for
// one more period first: the blocks usually arrive, but a faulty validator may have named a false height.
func (c *collector) repeatRequests(view component.View, round *quorumRound) {
	epoch := view.Epochs.GetAt(view.AppliedHeight + 1)
	if round.retryCount == 0 && round.hasQuorum(epoch, view.Height+c.barrier.env.PipelineDepth) {
		return
	}
	if c.barrier.isObserver {
		c.sourceIndex++
		c.askSource(view, round)
		return
	}
	for _, validator := range epoch.Validators {
		if _, hasAnswered := round.statements[validator.ConsensusKey]; !hasAnswered {
			c.askNode(view.Now, round, validator.Name, wire.ScopeValidator, 1)
		}
	}
}

func (c *collector) handleResponse(senderName string, response *wire.BarrierResponse) {
	env := c.barrier.env
	statementCount := response.Proof.CountStatements()
	sender := askedNode{senderName, response.Request.Scope}
	for _, round := range c.rounds {
		if round.root != response.Request.Nonce || statementCount == 0 || statementCount > round.allowances[sender] {
			continue
		}
		round.allowances[sender] -= statementCount
		env.RunAsync(func() func(component.View) {
			checks := response.Proof.ListSignatureChecks(env.GetIncarnation().GetID(), round.root)
			validity := env.Verifier.VerifyEach(checks)
			return func(component.View) { round.addStatements(response.Proof, validity) }
		})
	}
}

// addStatements keeps the lowest valid statement of each key.
func (r *quorumRound) addStatements(proof chain.FreshnessProof, validity []bool) {
	r.checkedHeight = 0
	for _, group := range proof {
		for _, statement := range group.Statements {
			if known, isKnown := r.statements[statement.Key]; validity[0] && (!isKnown || statement.Height < known.Height) {
				r.statements[statement.Key] = verifiedStatement{statement, group.Path}
			}
			validity = validity[1:]
		}
	}
}

// selectStatements returns the statements of epoch up to maxHeight, and their stake. It stops at a quorum.
func (r *quorumRound) selectStatements(epoch *chain.Epoch, maxHeight uint64) (list []verifiedStatement, stake uint64) {
	for _, validator := range epoch.Validators {
		if statement, isKnown := r.statements[validator.ConsensusKey]; isKnown && statement.Height <= maxHeight {
			list = append(list, statement)
			if stake += validator.Stake; epoch.IsQuorum(stake) {
				break
			}
		}
	}
	return list, stake
}

func (r *quorumRound) hasQuorum(epoch *chain.Epoch, maxHeight uint64) bool {
	_, stake := r.selectStatements(epoch, maxHeight)
	return epoch.IsQuorum(stake)
}

// buildProof returns the proof for the applied height, or nil if the round lacks statements or blocks.
func (r *quorumRound) buildProof(view component.View) (proof chain.FreshnessProof) {
	if r.checkedHeight == view.AppliedHeight {
		return nil
	}
	r.checkedHeight = view.AppliedHeight
	epoch := view.Epochs.GetAt(view.AppliedHeight + 1)
	if statements, stake := r.selectStatements(epoch, view.AppliedHeight); epoch.IsQuorum(stake) {
		for _, statement := range statements {
			proof.AddStatement(statement.path, statement.ReadStatement)
		}
	}
	return proof
}

func (c *collector) advanceRounds(view component.View) {
	env := c.barrier.env
	c.rounds = slices.DeleteFunc(c.rounds, func(round *quorumRound) bool {
		if proof := round.buildProof(view); proof != nil {
			round.deliverResult(Result{Height: view.AppliedHeight, Proof: proof})
			return true
		}
		if env.HasReached(view.Now, round.expiresAt) {
			round.deliverResult(Result{Err: ErrNoQuorum})
			return true
		}
		if view.Now >= round.retryAt {
			c.repeatRequests(view, round)
			round.retryAt = view.Now + round.retryDelay<<round.retryCount
			round.retryCount++
		}
		env.WakeAt(round.retryAt)
		return false
	})
}
