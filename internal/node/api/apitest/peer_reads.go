package apitest

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// peerReads implements api.PeerReads by direct calls between the servers.
type peerReads struct{ own *Validator }

func (p peerReads) findValidator(name string) *Validator {
	validators := p.own.network.Validators
	if index := slices.IndexFunc(validators, func(v *Validator) bool { return v.Name == name }); index >= 0 {
		return validators[index]
	}
	return nil
}

func (p peerReads) SendRequest(peer string, call wire.ReadCall) bool {
	server := p.findValidator(peer)
	if server == nil || server == p.own {
		return false
	}
	server.GetForwardedReads().HandleReadRequest(p.own.Name, call)
	return true
}

func (p peerReads) SendResponse(peer string, call wire.ReadCall) {
	if changeBody := p.own.ChangeReadResponse.Load(); changeBody != nil {
		call.Body = (*changeBody)(call.Body)
	}
	p.findValidator(peer).GetForwardedReads().HandleReadResponse(p.own.Name, call)
}

func (p peerReads) FindEpochs(*chain.Header) (epoch, next *chain.Epoch, err error) {
	epoch = p.own.epoch.Load()
	for _, change := range p.ListEpochChanges() {
		epoch = change.Epoch
	}
	return epoch, epoch, nil
}

func (p peerReads) ListEpochChanges() []chain.EpochChange {
	if changes := p.own.ForwardedEpochs.Load(); changes != nil {
		return *changes
	}
	return nil
}

// GetForwardedReads returns that part of the running server.
func (v *Validator) GetForwardedReads() *api.ReadForwarder { return v.server.Load().ForwardedReads }
