package backoffice

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// AgentDirectory caches the chain's directory of agents until there is a later block, since a gateway reads many files.
// No header says whether its block changes the directory, and a stale entry would pay a previous owner.
type AgentDirectory struct {
	Client *client.Client
	reads  singleflight.Group
	latest atomic.Pointer[directoryVersion]
}

// directoryVersion is the directory at height or later.
type directoryVersion struct {
	agents paymentfile.AgentMap
	height uint64
}

// FindAgents returns the directory with every change that had a receipt before the call.
func (d *AgentDirectory) FindAgents(ctx context.Context) (paymentfile.AgentMap, error) {
	minHeight, err := client.ConfirmHeight(ctx, d.Client)
	for err == nil {
		if latest := d.latest.Load(); latest != nil && latest.height >= minHeight {
			return latest.agents, nil
		}
		select {
		case read := <-d.reads.DoChan("", func() (any, error) { return nil, d.readAgents(context.WithoutCancel(ctx)) }):
			err = read.Err
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return nil, err
}

// readAgents is bounded by the client's timeout.
func (d *AgentDirectory) readAgents(ctx context.Context) error {
	height := d.Client.GetVerifiedHeight()
	agents, err := client.SchemeReader{Client: d.Client}.ListAgents(client.WithMinHeight(ctx, height))
	if err == nil {
		d.latest.Store(&directoryVersion{paymentfile.NewAgentMap(agents), height})
	}
	return err
}
