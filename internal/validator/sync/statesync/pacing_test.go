package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestRateFactorRisesOnlyForValidatorsOfASmallNetworkAtProtocol5(t *testing.T) {
	computeFactor := func(validatorCount int, version uint32, receiver string) int {
		genesis := ledgertest.NewGenesis(validatorCount, 0)
		genesis.Parameters.ProtocolVersion = version
		epoch, err := genesis.BuildEpoch()
		require.NoError(t, err)
		return ComputeRateFactor(epoch, receiver)
	}
	member := ledgertest.GetFirmName(0)
	for validatorCount, expected := range map[int]int{1: 4, 4: 4, 7: 2, 10: 1, 120: 1} {
		require.Equal(t, expected, computeFactor(validatorCount, chain.ProtocolV5, member))
	}
	require.Equal(t, 1, computeFactor(4, chain.ProtocolV4, member))
	require.Equal(t, 1, computeFactor(4, chain.ProtocolV5, "observer"))
}

func TestPacedRequestsReachTheirRateDespiteLateTimersAndStayWithinTheServersBudget(t *testing.T) {
	const timerStep, duration = 4 * time.Millisecond, 20 * time.Second
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10)
	for _, rateFactor := range []int{1, maxRateFactor} {
		for _, length := range []uint32{1, ChunkBytes} {
			s, request := newJoiner(c, disk.NewMemory()).syncer, wire.PartRequest{Length: length}
			var limits peers.RateLimits
			var costBytes int
			s.config.Send = func(string, wire.Message) {
				costBytes += ComputeRequestCost(&request, rateFactor)
				require.True(t, limits.TryServe(s.now, ComputeRequestCost(&request, rateFactor)))
			}
			for s.now = time.Hour; s.now < time.Hour+duration; s.now += timerStep {
				for s.now >= s.getPeer(nearestPeer).availableAt {
					s.sendPartRequest(nearestPeer, request, rateFactor)
				}
			}
			require.InEpsilon(t, peerBytesPerSecond*duration.Seconds(), costBytes, 0.01)
		}
	}
}

func TestPeerSendsItsNextPartWhileItsLastIsStoredUpToTheTransferLimit(t *testing.T) {
	c := newTestChain(t, ledgertest.NewGenesis(testFirmCount, 8), 10)
	c.commitTransfers(60, 10)
	j := newJoiner(c, disk.NewMemory())
	_, err := j.downloadUntil(func() bool {
		return j.syncer.download != nil && j.syncer.download.transferLimit == maxTransfers
	})
	require.NoError(t, err)
	j.syncer.config.RunAsync = func(func() func()) {} // The disk stalls.
	for range 100 {
		_, err := j.runStep()
		require.NoError(t, err)
	}
	require.Len(t, j.syncer.download.transfers, maxTransfers)
}
