package peers

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/relay"
)

// RecordMiss takes a delivery that the relays should have made. It means nothing in a validator that is behind or
// has just started, or while blocks are full.
func (t *Table) RecordMiss(view component.View, miss relay.Miss) {
	isSettled := t.networkHeight <= view.Height+1 && t.fencedHeight+chain.DefaultPipelineDepth <= view.Height
	if isSettled && !view.IsFull && t.env.Router.RecordMiss(miss) {
		t.env.Emit(event.RedundancyStarted{Requester: t.env.Name})
	}
}
