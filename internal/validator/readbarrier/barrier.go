// Package readbarrier proves that a node's applied height includes every block that had a certificate when a read
// began. See chain.FreshnessProof and journal/decisions/protocol-5/read-barrier.md.
//
// A request passes three stages. Each joins the nonces that wait for it into a tree and passes on only the root, so
// its work does not grow with the number of reads:
//
//	collector  on the node that serves the read: asks one relay in each site, and verifies the statements
//	relay      on the hub of a site: asks the site's validators, and bundles their statements
//	responder  on every validator: signs the height above which its key has precommitted nothing
//
// Relays affect only speed. A collector that lacks statements after a timeout asks their validators directly.
package readbarrier

import (
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Timeout is how long a collector waits for the statements of a quorum, and for the blocks that they name.
const Timeout = 5 * time.Second

var (
	// ErrOverloaded means that too many requests wait for a round.
	ErrOverloaded = errors.New("too many reads wait for a read barrier")
	// ErrNoQuorum means that the chain is stalled, or that the node is cut off or behind.
	ErrNoQuorum = fmt.Errorf("no quorum of validators has confirmed its height within %s", Timeout)
)

// Result is a proof that no block above Height, which is applied, had a certificate at the request; or else Err.
type Result struct {
	Height uint64
	Proof  chain.FreshnessProof
	Err    error
}

// Signer is the voter's part in a barrier.
type Signer interface {
	SignReadStatement(view component.View, root chain.Hash, onResult func(component.View, *chain.ReadStatement))
}

// Barrier holds the three stages of one node. An observer uses only the collector.
type Barrier struct {
	env        *component.Environment
	peers      *peers.Table
	isObserver bool

	collector collector
	relay     relay
	responder responder
}

// New returns a Barrier without requests.
func New(env *component.Environment, table *peers.Table, signer Signer, isObserver bool) *Barrier {
	b := &Barrier{env: env, peers: table, isObserver: isObserver}
	b.collector.barrier = b
	b.relay.barrier = b
	b.responder = responder{env: env, signer: signer}
	return b
}

// RequestProof calls onResult once, on the validator's thread. The caller must then advance the validator. signer is the
// member that reads, or "" for a local client. Each has its own limit, since a cancelled call's request stays queued.
func (b *Barrier) RequestProof(signer string, nonce chain.Hash, onResult func(Result)) {
	queue := &b.collector.queue
	if len(queue.requests) >= maxClientRequests ||
		!queue.addRequest("client "+signer, maxSignerRequests, request{nonce: nonce, onResult: onResult}) {
		onResult(Result{Err: ErrOverloaded})
	}
}

// HandleRequest queues the request of a validator or an observer. It drops one that exceeds the sender's limits.
func (b *Barrier) HandleRequest(view component.View, sender *peers.Peer, message *wire.BarrierRequest) {
	isFromObserver := b.peers.FindPeer(sender.Name) == nil
	if isFromObserver != (message.Scope == wire.ScopeNetwork) {
		sender.RejectMessage(view.Now, fmt.Errorf("barrier scope %d is not allowed for this peer", message.Scope))
		return
	}
	if !sender.TryServe(view.Now, chain.ReadStatementBytes) {
		return
	}
	sendResponse := func(result Result) {
		if result.Err == nil {
			encoded := wire.EncodeMessage(&wire.BarrierResponse{Request: *message, Proof: result.Proof})
			sender.ChargeServedBytes(b.env.Clock.GetMonotonic(), len(encoded))
			b.env.Outbox.Enqueue(sender.Name, component.ClassControl, encoded, 0)
		}
	}
	b.getQueue(message.Scope).addRequest(sender.Name, maxPeerRequests,
		request{nonce: message.Nonce, onResult: sendResponse})
}

func (b *Barrier) getQueue(scope wire.BarrierScope) *requestQueue {
	switch scope {
	case wire.ScopeValidator:
		return &b.responder.queue
	case wire.ScopeSite:
		return &b.relay.queue
	default:
		return &b.collector.queue
	}
}

// HandleResponse takes statements from the node with senderName. It ignores those that no round has requested from it.
func (b *Barrier) HandleResponse(senderName string, response *wire.BarrierResponse) {
	for _, group := range response.Proof {
		if len(group.Path) > maxTreeDepth*(int(response.Request.Scope)+1) {
			return // The later stages could not extend the path.
		}
	}
	b.relay.handleResponse(senderName, response)
	b.collector.handleResponse(senderName, response)
}

// sendRequest sends message to the validator with name, which may be this one, and reports whether it could.
func (b *Barrier) sendRequest(now time.Duration, name string, message wire.BarrierRequest) bool {
	if name == b.env.Name {
		b.env.RequestAdvance(now)
		deliverResponse := func(result Result) {
			b.HandleResponse(name, &wire.BarrierResponse{Request: message, Proof: result.Proof})
		}
		return b.getQueue(message.Scope).addRequest(name, maxPeerRequests,
			request{nonce: message.Nonce, onResult: deliverResponse})
	}
	if peer := b.peers.FindPeer(name); peer == nil || peer.Protocol < wire.BarrierPeerProtocol {
		return false
	}
	b.env.SendControl(name, &message)
	return true
}

// Advance starts the rounds that are due, and delivers the results.
func (b *Barrier) Advance(view component.View) {
	b.collector.startRound(view)
	b.relay.startRound(view)
	b.responder.signRequests(view)
	b.relay.sendBundles(view)
	b.collector.advanceRounds(view)
}
