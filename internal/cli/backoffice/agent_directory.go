package backoffice

import (
	"context"
	"sync"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/cli/connection"
)

// AgentDirectory caches the chain's directory of agents until the client verifies a later block, since a gateway reads
// many files. No header says whether its block changes the directory, and a stale entry would pay a previous owner.
type AgentDirectory struct {
	Client *client.Client
	mutex  sync.Mutex
	// agents is the directory at height or later.
	agents paymentfile.AgentMap
	height uint64
	// readErr ended a read at failedAt. The calls that waited for that read return it, so their timeouts do not add up.
	readErr  error
	failedAt time.Time
}

// FindAgents returns the directory at the client's verified height or later. It is bounded by the client's timeout.
func (d *AgentDirectory) FindAgents() (paymentfile.AgentMap, error) {
	calledAt, minHeight := time.Now(), d.Client.GetVerifiedHeight()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.agents != nil && d.height >= minHeight {
		return d.agents, nil
	} else if d.failedAt.After(calledAt) {
		return nil, d.readErr
	}
	height := d.Client.GetVerifiedHeight()
	agents, err := client.SchemeReader{Client: d.Client}.ListAgents(connection.AllowRecentState(context.Background()))
	if err != nil {
		d.readErr, d.failedAt = err, time.Now()
		return nil, err
	}
	d.agents, d.height = paymentfile.NewAgentMap(agents), height
	return d.agents, nil
}
