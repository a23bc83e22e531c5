package forwarding

import (
	"bytes"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// readCostBytes is the least charge for a read, whose answer usually has a commit.
const readCostBytes = 8 << 10

// ReadHandler is the API, which forwards its clients' reads and serves those of a slow site. No method may block.
type ReadHandler interface {
	HandleReadRequest(peer string, call wire.ReadCall)
	HandleReadResponse(peer string, call wire.ReadCall)
}

// Reads carries reads between the APIs of a slow site and those of the others. It keeps no state of a read.
type Reads struct {
	forwarder *Forwarder
	server    *Server
	getView   func() component.View
	// Handler, if nil, leaves all reads unanswered.
	Handler ReadHandler
}

// NewReads returns a Reads without a Handler.
func NewReads(forwarder *Forwarder, server *Server, getView func() component.View) *Reads {
	return &Reads{forwarder: forwarder, server: server, getView: getView}
}

// SendRequest reports false unless the validator with name is a connected server of reads.
func (r *Reads) SendRequest(name string, call wire.ReadCall) bool {
	p := r.forwarder.peers.FindPeer(name)
	if !r.forwarder.sender.canServe(p) || p.Protocol < wire.ReadPeerProtocol {
		return false
	}
	r.server.pacer.sendMessage(r.getView(), p, &wire.ReadRequest{ReadCall: call})
	return true
}

// SendResponse answers a request that Handler has got.
func (r *Reads) SendResponse(name string, call wire.ReadCall) {
	view := r.getView()
	if p := r.server.peers.FindPeer(name); p != nil && p.TryServe(view.Now, len(call.Body)) {
		r.server.pacer.sendMessage(view, p, &wire.ReadResponse{ReadCall: call})
	}
}

// HandleRequest passes the read of a slow site to Handler.
func (r *Reads) HandleRequest(view component.View, sender *peers.Peer, call wire.ReadCall) {
	if r.Handler != nil && r.server.peers.Mesh.IsRemote(sender) &&
		r.server.admitRequest(view, sender, max(len(call.Body), readCostBytes)) {
		r.Handler.HandleReadRequest(sender.Name, wire.ReadCall{ID: call.ID, Body: bytes.Clone(call.Body)})
	}
}

// HandleResponse passes an unverified answer to Handler.
func (r *Reads) HandleResponse(sender *peers.Peer, call wire.ReadCall) {
	if r.Handler != nil {
		r.Handler.HandleReadResponse(sender.Name, call)
	}
}

// FindEpochs returns the epoch that must have certified header, and that of the next height. It refuses an epoch that
// had ended before the local tip, whose keys may be retired. An unknown one is requested, so a later call may succeed.
func (r *Reads) FindEpochs(header *chain.Header) (epoch, next *chain.Epoch, err error) {
	view, tracker := r.getView(), r.forwarder.commits.epochs
	epoch = tracker.findEpoch(view, header)
	announced := tracker.getEpoch(view, header.Height+r.forwarder.env.PipelineDepth)
	if epoch == nil || header.Height > view.Height && header.NextEpochHash != announced.GetHash() {
		return nil, nil, fmt.Errorf("block %d: %w", header.Height, chain.ErrUnknownEpoch)
	}
	return epoch, tracker.getEpoch(view, header.Height+1), nil
}

// ListEpochChanges returns the verified changes whose blocks this validator may lack. It is safe from any goroutine.
func (r *Reads) ListEpochChanges() []chain.EpochChange {
	return r.forwarder.commits.epochs.listChanges()
}
