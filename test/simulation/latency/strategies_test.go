package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/workload"
)

func TestOneFaultyFirmKeepsP99BelowOneSecond(t *testing.T) {
	for _, name := range []string{
		"forge", "drop", "race", "equivocate", "withhold", "false-height", "false-routes", "slow-probes", "untimely",
		"wrong-parent",
	} {
		t.Run(name, func(t *testing.T) { p99.assertAtMost(runStrategy(t, name, 1), time.Second, time.Second) })
	}
}

func TestCoalitionBelowAThirdKeepsP99BelowFiveSeconds(t *testing.T) {
	for _, name := range []string{"censor", "abstain", "mute", "false-height", "wrong-parent"} {
		t.Run(name, func(t *testing.T) { p99.assertAtMost(runStrategy(t, name, 7), 5*time.Second, 5*time.Second) })
	}
}

func TestCoalitionThatSteersGetsOnlyItsShareOfBlocks(t *testing.T) {
	s := runStrategy(t, "steer", 6)
	faultyPercent.assertAtMost(s, 35, 35)
	p99.assertAtMost(s, 5*time.Second, 5*time.Second)
}

func TestAlteredShortIDsCostNothingAndBlameNoProposer(t *testing.T) {
	s := runStrategy(t, "tamper", 6)
	p99.assertAtMost(s, 700*time.Millisecond, 700*time.Millisecond)
	penalties.assertAtMost(s, 0, 0)
}

func TestPersistentlyLateProposerIsSkippedInAdvance(t *testing.T) {
	s := runStrategy(t, "late", 1)
	p99.assertAtMost(s, time.Second, time.Second)
	failedRounds.assertAtMost(s, 0, 0)
	secondHalfMax.assertAtMost(s, 700*time.Millisecond, 700*time.Millisecond)
}

func TestBatchesSentOnlyToProposersLeaveTheMedianAlone(t *testing.T) {
	p50.assertAtMost(runStrategy(t, "hide-batches", 1), 480*time.Millisecond, 480*time.Millisecond)
}

func TestProposerThatAbstainsIsSkippedAndFailsNoRound(t *testing.T) {
	failedRounds.assertAtMost(runStrategy(t, "abstain", 1), 0, 0)
}

// With this seed two substitutes share a run of heights, and the second first waits for a proposal of the first.
func TestSubstituteThatWaitsForTheProposerOfItsParentIsNotSkipped(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 5*time.Second)
	options.Scenario.Seed = 123
	options.Strategy = "abstain"
	options.FaultyCount = 1
	require.Zero(t, runOneSeed(t, options).FailedRoundCount)
}

func TestProposalForHalfOfTheValidatorsReachesTheOthers(t *testing.T) {
	p99.assertAtMost(runStrategy(t, "split", 1), 800*time.Millisecond, 800*time.Millisecond)
}

func TestLargeHiddenBatchesDelayOnlyTheFirstBlocks(t *testing.T) {
	secondHalfMax.assertAtMost(runStrategy(t, "hide-blocks", 1), time.Second, time.Second)
}

func TestReplayedProposalsAreNotMultiplied(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 2*time.Second)
	healthy := frames.getMedian(runSweep(t, options))
	options.Strategy = "replay-proposals"
	options.FaultyCount = 1
	frames.assertAtMost(runSweep(t, options), 2*healthy, 2*healthy)
}

// One seed, so that every run of the tests covers a replaced proposer whose block arrives with its substitute's.
func TestReplacedProposerThatRacesWithItsSubstituteKeepsP99BelowOneSecond(t *testing.T) {
	options := newOptions(t, workload.ScenarioSteady, 12*time.Second)
	options.Strategy = "race"
	options.FaultyCount = 1
	result := runOneSeed(t, options)
	require.Positive(t, skips.getValue(result))
	require.LessOrEqual(t, result.Covered.P99, time.Second)
}
