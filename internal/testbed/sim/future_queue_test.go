package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestReplayOfAFutureMessageIsChargedToItsSender(t *testing.T) {
	t.Parallel()
	const messageCount = 1000
	config := newConfig(1, 4, 1)
	config.behaviors[1] = injectsTestMessages
	s := startScenario(t, config)
	s.waitForBlocks(5, time.Minute)
	receiver, sender := s.machines[0], s.machines[1]
	ballot := chain.Ballot{Step: chain.StepPrevote, Height: receiver.getHeight() + uint64(config.pipelineDepth) + 4}
	votes := &wire.Votes{Certificate: &chain.Certificate{Ballot: ballot}}
	deliverMessages(sender, receiver, slices.Repeat([]wire.Message{votes}, messageCount)...)
	s.waitUntil("the height of the votes", time.Minute, func() bool { return receiver.getHeight() >= ballot.Height })
	require.GreaterOrEqual(t, receiver.process.chargeCountByPeer[sender.name], messageCount)
	require.Less(t, receiver.process.chargeCountByPeer[s.machines[2].name], messageCount)
}
