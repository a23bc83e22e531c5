package node

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/replica"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// peerReads implements api.PeerReads on the replica's thread.
type peerReads struct{ loop *loop }

func (p peerReads) SendRequest(peer string, call wire.ReadCall) bool {
	return callOnLoop(p.loop, false, func() bool { return p.loop.replica.ForwardedReads.SendRequest(peer, call) })
}

func (p peerReads) SendResponse(peer string, call wire.ReadCall) {
	p.loop.inputs.PushFromClient(func() { p.loop.replica.ForwardedReads.SendResponse(peer, call) })
}

func (p peerReads) FindEpochs(header *chain.Header) (epoch, next *chain.Epoch, err error) {
	type result struct {
		epoch, next *chain.Epoch
		err         error
	}
	found := callOnLoop(p.loop, result{err: replica.ErrNotReady}, func() (found result) {
		found.epoch, found.next, found.err = p.loop.replica.ForwardedReads.FindEpochs(header)
		return found
	})
	return found.epoch, found.next, found.err
}

func (p peerReads) ListEpochChanges() []chain.EpochChange {
	return p.loop.replica.ForwardedReads.ListEpochChanges()
}
