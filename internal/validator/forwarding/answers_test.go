package forwarding

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

type emptyBlockLog struct{}

func (emptyBlockLog) GetRange() (base, height uint64) { return 1, 0 }

// The tip changes after Throttle.Advance within a turn, so a frame can arrive before the throttle has seen the epoch.
func TestResultsRightAfterTheRemovalOfAnIsolatedValidatorRequestTheirCommit(t *testing.T) {
	const siteCount = 5
	f := componenttest.New(t, siteCount, 1)
	table := peers.NewTable(f.Env, emptyBlockLog{})
	table.Participation.UpdateEpoch(f.View)
	table.UpdateRelays(f.View, nil)
	for site := 1; site < siteCount; site++ {
		table.AddPeer(f.View, ledgertest.GetFirmName(site)).Protocol = wire.ForwardPeerProtocol
		table.Mesh.Links.ListRoundTrips()[site] = time.Minute
	}
	table.Throttle.Advance(f.View)
	require.True(t, table.Throttle.IsIsolated())

	forwarder := NewForwarder(NewPacer(f.Env, table), Config{}, 0)
	batch := &chain.Batch{ID: chain.Hash{1}, DeadlineMs: f.View.TimeMs, Operations: make([]chain.Operation, 1)}
	require.NoError(t, forwarder.Submit(f.View, batch))
	server := table.FindPeer(ledgertest.GetFirmName(2))
	forwarder.pending[batch.ID].receivers = []string{server.Name}

	// A non-member has site index 0, whose only validator is not connected.
	table.RemovePeer(table.FindPeer(ledgertest.GetFirmName(1)))
	f.Genesis.Firms, f.Genesis.Accounts = f.Genesis.Firms[1:], f.Genesis.Accounts[1:]
	epoch, err := f.Genesis.BuildEpoch()
	require.NoError(t, err)
	f.View.Epoch, f.View.Self = epoch, component.NoValidator
	table.Participation.UpdateEpoch(f.View)
	table.UpdateRelays(f.View, nil)

	result := wire.BatchResult{BatchID: batch.ID}
	result.Results = []byte{byte(chain.OutcomeSettled), 0, 0}
	forwarder.HandleResults(f.View, server, &wire.ForwardResults{Height: 1, Results: []wire.BatchResult{result}})
	forwarder.requestOverdueCommits(f.View)
	require.Contains(t, f.TakeSent(), componenttest.SentMessage{Peer: server.Name, Message: &wire.CommitRequest{Height: 1}})
}
