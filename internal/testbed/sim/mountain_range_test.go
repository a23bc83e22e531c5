package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/ancestry"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// requireAllProofs requires that after a minute m proves every block below its tip. Pruning by hand is a violation.
func (s scenario) requireAllProofs(m *machine) {
	s.runDespiteViolations(time.Minute)
	state := m.process.replica.GetLedger().GetAncestry()
	require.NotZero(s.t, state.Range.LeafCount)
	for height := uint64(1); height < state.GetTip().Height; height++ {
		certificate, err := ancestry.CertifyBlock(state, m.process.replica.GetStore(), height)
		require.NoError(s.t, err)
		require.NoError(s.t, certificate.VerifyAncestry())
		require.Equal(s.t, s.history.hashes[height-1], certificate.BlockHash)
	}
}

func TestHashesOfPrunedBlocksAreBackfilledDespiteFaultyPeersAndRepairedAfterDamage(t *testing.T) {
	t.Parallel()
	for name, index := range map[string]int{"validator": 3, "observer": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, _ := startPrunableScenarioWithObserver(t)
			m := s.machines[index]
			height := m.getHeight()
			m.kill()
			s.clients.stopLoad()
			s.runFor(3 * time.Minute)
			for _, peer := range s.machines[:3] {
				s.pruneAboveFork(peer, height+2*chain.MountainRangeLag)
			}
			s.rewriteTo(m, func(sender *machine, message wire.Message) wire.Message {
				if response, isTile := message.(*wire.TileResponse); isTile && sender != s.machines[0] {
					for index := range response.Nodes {
						response.Nodes[index][0]++
					}
				}
				return message
			})
			m.start()
			s.requireAllProofs(m)
			require.NotZero(t, countSnapshots(m))

			m.flipBit("blocks/mountain-range")
			m.start()
			s.requireAllProofs(m)
		})
	}
}

func TestBlocksBelowAGapAreServedIfNoPeerHasItsHashes(t *testing.T) {
	t.Parallel()
	s, _ := startPrunableScenarioWithObserver(t)
	m := s.machines[3]
	height := m.getHeight()
	m.kill()
	s.clients.stopLoad()
	s.runFor(3 * time.Minute)
	for _, peer := range s.machines[:3] {
		s.pruneAboveFork(peer, height+2*chain.MountainRangeLag)
	}
	s.rewriteTo(m, func(_ *machine, message wire.Message) wire.Message {
		if response, isTile := message.(*wire.TileResponse); isTile {
			clear(response.Nodes)
		}
		return message
	})
	m.start()
	s.runDespiteViolations(time.Minute)
	require.NotEmpty(t, m.process.replica.GetStore().ListGaps())
	require.Zero(t, m.process.replica.GetStatus().UnconfirmedHeight)
}
