package monitor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/transport"
)

func TestProtocolIsSupportedOnceAQuorumRunsIt(t *testing.T) {
	f := newFixture(t)
	oldCount := 3
	f.sources.GetPeerVersion = func(name string) transport.Version {
		if index, _ := f.status.Epoch.FindValidator(name); index <= oldCount {
			return transport.Version{Release: "0.1.0", Protocol: chain.ProtocolV1}
		}
		return transport.GetLocalVersion()
	}
	_, err := f.buildReport(f.status).CheckProtocolSupport(chain.ProtocolV2)
	require.ErrorContains(t, err, "stake 6 of 9 runs protocol version 2, and a quorum is 7")

	oldCount = 1
	report := f.buildReport(f.status)
	unready, err := report.CheckProtocolSupport(chain.ProtocolV2)
	require.NoError(t, err)
	require.Contains(t, unready, report.Validators[1].Name)
	report.PendingProtocol = governance.Activation{Version: chain.ProtocolV2, Height: 500}
	require.Equal(t, "peers_not_upgraded", report.diagnose()[0].Code)
}

func TestProtocolStaysPendingUntilItsFirstBlock(t *testing.T) {
	f := newFixture(t)
	next := &chain.Epoch{Number: 1, StartHeight: 103, Parameters: f.status.Epoch.Parameters}
	f.status.UpcomingEpochs = []*chain.Epoch{next}
	require.Zero(t, f.buildReport(f.status).PendingProtocol)
	next.Parameters.ProtocolVersion++
	report := f.buildReport(f.status)
	require.Equal(t, governance.Activation{Version: chain.LatestProtocolVersion + 1, Height: 103}, report.PendingProtocol)
	require.Equal(t, "upgrade_required", report.Findings[0].Code)
}
