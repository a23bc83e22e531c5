package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// cancelTarget is an operation that a party's cancel can mean: its own transfer, or another member's group.
type cancelTarget struct {
	submitter string
	operation chain.Operation
	isPaid    bool
	// isDenied means that a cancel has answered that the operation never pays.
	isDenied bool
}

// cancelScenario runs the operations of one ID in a random order, and checks the answers against the payments alone.
type cancelScenario struct {
	*harness
	random  *rand.Rand
	party   string
	id      string
	targets []*cancelTarget
	// coveredUntilMs is the latest creation time of a group that the party's cancels may stop without naming it.
	coveredUntilMs int64
}

func (s *cancelScenario) pickDurationMs() int64 {
	durations := []int64{0, 0, MaxClockSkewMs - 100, MaxClockSkewMs + 100, shortRetentionMs / 3, 2 * shortRetentionMs}
	return durations[s.random.IntN(len(durations))]
}

// addTargets creates the party's transfer and the groups of two submitters, each dated now or ahead.
func (s *cancelScenario) addTargets() {
	own := s.buildOwnTransfer(s.party, s.id, []int64{1, math.MaxInt64}[s.random.IntN(2)])
	own.CreatedAtMs += s.pickDurationMs()
	s.targets = append(s.targets, &cancelTarget{submitter: s.party, operation: own})
	for _, submitter := range []string{firmA, ledgertest.GetFirmName(3)} {
		leg := s.buildOwnTransfer(firmB, s.id+submitter, 1)
		leg.Credit = accountC
		leg.CreatedAtMs += s.pickDurationMs()
		group := mustBuild(chain.BuildGroup(s.id, leg.CreatedAtMs, leg.CreatedAtMs+dayMs, []chain.Operation{leg}))
		group = addApproval(s.chainID, submitter, group, firmB, 0)
		s.targets = append(s.targets, &cancelTarget{submitter: submitter, operation: group})
	}
}

func (s *cancelScenario) submitTarget(target *cancelTarget) {
	result := s.submit(target.submitter, target.operation)
	target.isPaid = target.isPaid || result.IsApplied()
	require.False(s.t, target.isPaid && target.isDenied, "%s pays after its cancel", target.submitter)
	if result.Reason == chain.ReasonWithdrawn && !result.IsRepeat() {
		isNamed := slices.ContainsFunc(s.targets, func(other *cancelTarget) bool {
			return other.isDenied && other.operation.CreatedAtMs == target.operation.CreatedAtMs
		})
		require.True(s.t, isNamed || target.operation.CreatedAtMs <= s.coveredUntilMs, "an unrelated group is withdrawn")
	}
}

// cancelTarget sends the cancels of the SDKs, each after a delay in which other operations execute.
func (s *cancelScenario) cancelTarget(target *cancelTarget) {
	createdAtMs := target.operation.CreatedAtMs
	sendCancel := func(id string, timeMs int64) chain.Result {
		if s.random.IntN(2) == 0 {
			s.advanceTime(s.pickDurationMs())
			s.submitTarget(s.targets[s.random.IntN(len(s.targets))])
		}
		s.coveredUntilMs = s.timeMs + MaxClockSkewMs
		if s.party == firmB {
			s.coveredUntilMs += shortRetentionMs
		}
		return s.submitCancel(s.party, id, timeMs)
	}
	sentAtMs := min(createdAtMs, s.timeMs)
	result := sendCancel(s.id, sentAtMs)
	if sentAtMs < createdAtMs && result.Outcome != chain.OutcomeRefused {
		if stop := sendCancel(chain.ComputeDatedID(s.id, createdAtMs), sentAtMs); stop.Outcome == chain.OutcomeRefused {
			return
		}
		if blockTimeMs := s.blocks[len(s.blocks)-1].input.TimeMs; createdAtMs <= blockTimeMs+MaxClockSkewMs {
			sentAtMs = createdAtMs
			result = sendCancel(s.id, sentAtMs)
		}
	}
	s.checkAnswer(target, sentAtMs, result)
}

func (s *cancelScenario) checkAnswer(target *cancelTarget, sentAtMs int64, result chain.Result) {
	own := s.targets[0]
	hasPaidGroup := func(isMatch func(*cancelTarget) bool) bool {
		return slices.ContainsFunc(s.targets[1:], func(group *cancelTarget) bool { return group.isPaid && isMatch(group) })
	}
	switch result.Outcome {
	case chain.OutcomeRefused:
		return
	case chain.OutcomeCancelled, chain.OutcomeRejected:
		require.False(s.t, target.isPaid, "the cancel of a paid operation says %s", result.Outcome)
	case chain.OutcomeConflict:
		require.True(s.t, hasPaidGroup(func(*cancelTarget) bool { return true }), "a conflict without a settled group")
		require.False(s.t, target == own && own.isPaid, "the cancel of a paid transfer is a conflict")
	case chain.OutcomeSettled:
		// The cancel's bytes also name the own ID, and every group with its time that the party has approved.
		hasSameTime := func(group *cancelTarget) bool { return group.operation.CreatedAtMs == sentAtMs }
		require.True(s.t, own.isPaid || s.party == firmB && hasPaidGroup(hasSameTime), "settled without a payment")
	}
	isOwnUndecided := target == own && result.Outcome == chain.OutcomeSettled
	target.isDenied = !target.isPaid && !isOwnUndecided
}

func TestCancelAnswersAgreeWithThePaymentsInEveryOrder(t *testing.T) {
	const seedCount, stepCount = 1500, 7
	h := newShortRetentionHarness(t, chain.ProtocolV4)
	for seed := range uint64(seedCount) {
		s := &cancelScenario{
			harness: h, random: rand.New(rand.NewPCG(seed, 0)), party: []string{firmB, firmC}[seed%2], id: fmt.Sprint(seed),
		}
		t.Run(s.id, func(t *testing.T) {
			h.t = t
			s.addTargets()
			for range stepCount {
				target := s.targets[s.random.IntN(len(s.targets))]
				switch s.random.IntN(3) {
				case 0:
					s.advanceTime(s.pickDurationMs())
				case 1:
					s.submitTarget(target)
				default:
					s.cancelTarget(target)
				}
			}
		})
		h.runJobs()
	}
}
