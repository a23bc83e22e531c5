package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func newBoundsMachine(t *testing.T) *Machine {
	var validators []chain.Validator
	for _, name := range []string{"a", "b", "c", "d"} {
		validators = append(validators, chain.Validator{
			Name: name, Site: "site", Stake: 1, ConsensusKey: chain.PublicKey(chain.ComputeHash(name)),
			PeerAddress: "localhost:1",
		})
	}
	epoch, err := chain.NewEpoch(0, 1, chain.GetDefaultParameters(), nil, validators)
	require.NoError(t, err)
	machine := NewMachine(1, epoch, func(chain.Hash) Validity { return Unknown })
	machine.Activate()
	return machine
}

func buildDistinctVote(validator int, round int32, step chain.Step) chain.Vote {
	hash := chain.Hash{1, byte(round), byte(round >> 8), byte(round >> 16)}
	return chain.Vote{Ballot: chain.Ballot{Step: step, Height: 1, Round: round, BlockHash: hash}, Validator: validator}
}

func TestMillionFutureVotesOfOneValidatorTakeConstantSpaceAndSkipNoRound(t *testing.T) {
	machine := newBoundsMachine(t)
	for round := range int32(500_000) {
		machine.AddVote(buildDistinctVote(3, round, chain.StepPrevote))
		machine.AddVote(buildDistinctVote(3, round, chain.StepPrecommit))
		machine.Advance()
	}
	require.Zero(t, machine.GetRound())
	require.Len(t, machine.rounds, 2)
	require.Len(t, machine.ListVotesOf(3), 6, "two votes each for rounds 0 and 1 and for the highest round")
}

func TestTenThousandFailedRoundsTakeConstantSpace(t *testing.T) {
	const roundCount = 10_000
	machine := newBoundsMachine(t)
	for round := range int32(roundCount) {
		for validator := 1; validator < 4; validator++ {
			machine.AddVote(buildDistinctVote(validator, round, chain.StepPrevote))
		}
		machine.Advance()
		machine.HandleTimeout(round, chain.StepPrecommit)
	}
	require.EqualValues(t, roundCount, machine.GetRound())
	require.LessOrEqual(t, len(machine.rounds), retainedPastRounds+2)
	require.Len(t, machine.blockQuorums, maxBlockQuorums)
}
