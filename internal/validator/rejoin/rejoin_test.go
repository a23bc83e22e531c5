package rejoin

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const (
	pipelineDepth = 3
	localHeight   = 10
	startTime     = time.Second
)

func buildEpoch(t *testing.T, protocolVersion uint32, stakes ...uint64) *chain.Epoch {
	genesis := ledgertest.NewGenesis(len(stakes), 0)
	genesis.Parameters.ProtocolVersion = protocolVersion
	for index, stake := range stakes {
		genesis.Firms[index].Stake = stake
	}
	epoch, err := genesis.BuildEpoch()
	require.NoError(t, err)
	return epoch
}

func buildView(epoch *chain.Epoch, log LogState) Chain {
	epochs := slices.Repeat([]*chain.Epoch{epoch}, pipelineDepth)
	return Chain{
		Now: startTime, Height: localHeight, Epochs: epochs, FollowingEpoch: epoch, ProgressAt: startTime, Log: log,
	}
}

// buildAnswer returns an answer of protocol 2 at localHeight.
func buildAnswer(passedRounds ...int32) Answer {
	answer := Answer{Height: localHeight, PassedRounds: make([]int32, pipelineDepth)}
	copy(answer.PassedRounds, passedRounds)
	return answer
}

// buildAttempt returns the attempt of firm 0, with answers from firms 1 and up.
func buildAttempt(view Chain, answers ...Answer) *Attempt {
	attempt := NewAttempt(ledgertest.GetFirmName(0), 1)
	for index, answer := range answers {
		attempt.AddAnswer(view, ledgertest.GetFirmName(index+1), answer)
	}
	return attempt
}

// findFences returns both fences after answerTimeout; 0 means none.
func findFences(attempt *Attempt, view Chain) (fence uint64, firstRound int32) {
	attempt.FindFence(view)
	view.Now += answerTimeout
	fence, _ = attempt.FindFence(view)
	firstRound, _ = attempt.findFirstRound(view, view.Epochs[0], view.Height+1)
	return fence, firstRound
}

func TestFencesFollowFromAQuorumOfAnswers(t *testing.T) {
	idle, restored, ahead, behind := buildAnswer(), buildAnswer(), buildAnswer(), buildAnswer(7)
	restored.IsRestored, ahead.Height, behind.Height = true, localHeight+1, localHeight-1
	inflated := buildAnswer(math.MaxInt32, 1, 1)
	const lowestFence = localHeight + pipelineDepth
	for name, test := range map[string]struct {
		log           LogState
		answers       []Answer
		expectedFence uint64
		expectedRound int32
	}{
		"no precommits":                 {LogIntact, []Answer{idle, idle}, lowestFence, 1},
		"highest answer of the quorum":  {LogIntact, []Answer{idle, buildAnswer(5, 1)}, lowestFence + 2, 6},
		"precommits at every height":    {LogIntact, []Answer{idle, buildAnswer(1, 1, 1)}, 0, 2},
		"false claim outside it":        {LogIntact, []Answer{inflated, idle, idle}, lowestFence, 1},
		"rounds of a decided height":    {LogIntact, []Answer{idle, behind}, lowestFence, 1},
		"no quorum":                     {LogIntact, []Answer{idle}, 0, 0},
		"not caught up":                 {LogIntact, []Answer{idle, ahead}, 0, 0},
		"a restored peer":               {LogIntact, []Answer{idle, restored}, lowestFence, 1},
		"two restored peers":            {LogIntact, []Answer{idle, restored, restored}, 0, 0},
		"restored":                      {LogRestored, []Answer{idle, idle}, lowestFence, 1},
		"restored, and so is a peer":    {LogRestored, []Answer{idle, idle, restored}, 0, 0},
		"lost, with a quorum of others": {LogLost, []Answer{idle, idle, idle}, lowestFence, 0},
		"lost, and needed for a quorum": {LogLost, []Answer{idle, idle}, 0, 0},
		"lost, and a peer is restored":  {LogLost, []Answer{idle, idle, restored}, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			view := buildView(buildEpoch(t, 2, 1, 1, 1, 1), test.log)
			fence, firstRound := findFences(buildAttempt(view, test.answers...), view)
			require.Equal(t, test.expectedFence, fence)
			require.Equal(t, test.expectedRound, firstRound)
		})
	}
}

func TestQuorumIsMoreThanTwoThirdsOfTheStakeOfTheHeightWithoutPrecommits(t *testing.T) {
	answers := []Answer{buildAnswer(1), buildAnswer(1), buildAnswer(1)}
	for _, test := range []struct {
		laterStakes   []uint64
		expectedFence uint64
	}{
		{[]uint64{1, 1, 1, 1, 1}, localHeight + pipelineDepth + 1},
		{[]uint64{1, 1, 1, 1, 2}, 0},
		{[]uint64{1, 1, 1, 1, 9}, 0},
	} {
		view := buildView(buildEpoch(t, 2, test.laterStakes...), LogIntact)
		view.Epochs[0] = buildEpoch(t, 2, 1, 1, 1, 1)
		fence, _ := findFences(buildAttempt(view, answers...), view)
		require.Equal(t, test.expectedFence, fence, "stakes %v", test.laterStakes)
	}
}

func TestValidatorCountsItselfOnlyAfterAllAnswersOrATimeout(t *testing.T) {
	view := buildView(buildEpoch(t, 2, 1, 1, 1, 1), LogIntact)
	attempt := buildAttempt(view, buildAnswer(), buildAnswer())
	_, found := attempt.findFirstRound(view, view.Epochs[0], view.Height+1)
	require.False(t, found)
	attempt.AddAnswer(view, ledgertest.GetFirmName(3), buildAnswer(4))
	firstRound, _ := attempt.findFirstRound(view, view.Epochs[0], view.Height+1)
	require.EqualValues(t, 1, firstRound)
}

func TestFirstAnswerStandsUnlessItIsProvisional(t *testing.T) {
	view, peer := buildView(buildEpoch(t, 2, 1, 1, 1, 1), LogLost), ledgertest.GetFirmName(3)
	restored, ahead := buildAnswer(), buildAnswer()
	restored.IsRestored, ahead.Height = true, localHeight+1
	for _, test := range []struct {
		first      Answer
		isReplaced bool
	}{{ahead, false}, {restored, true}, {Answer{Height: localHeight}, true}} {
		attempt := buildAttempt(view, buildAnswer(), buildAnswer(), test.first)
		attempt.AddAnswer(view, ledgertest.GetFirmName(0), buildAnswer())
		require.Equal(t, test.isReplaced, attempt.ShouldRequest(view, peer, test.first.Height))
		_, found := attempt.FindFence(view)
		require.False(t, found)
		attempt.AddAnswer(view, peer, buildAnswer())
		_, found = attempt.FindFence(view)
		require.Equal(t, test.isReplaced, found, "first answer %+v", test.first)
	}
}

func TestAnswersOfProtocol1CoverChainedPrecommitsFromTheActivationHeight(t *testing.T) {
	version1, version2 := buildEpoch(t, 1, 1, 1, 1, 1), buildEpoch(t, 2, 1, 1, 1, 1)
	view, answer := buildView(version1, LogIntact), Answer{Height: localHeight}
	attempt := buildAttempt(view, answer, answer, answer)
	fence, _ := findFences(attempt, view)
	require.EqualValues(t, localHeight+pipelineDepth+1, fence)

	view.Epochs = []*chain.Epoch{version1, version2, version2}
	fence, _ = findFences(attempt, view)
	require.Zero(t, fence)
	view.Height, view.Epochs[0] = localHeight+1, version2
	fence, firstRound := findFences(attempt, view)
	require.EqualValues(t, localHeight+2*pipelineDepth, fence)
	require.Zero(t, firstRound)
}

func TestResumingUnderProtocol1WaitsForAnswersAndForAStall(t *testing.T) {
	const never = time.Minute
	for name, test := range map[string]struct {
		answeredHeights    []uint64
		log                LogState
		isNeeded, isMoving bool
		expectedDelay      time.Duration
	}{
		"needed, and all answered": {answeredHeights: []uint64{10, 10, 10}, isNeeded: true},
		"needed, and one is silent": {
			answeredHeights: []uint64{10, 10}, isNeeded: true, expectedDelay: answerTimeout,
		},
		"needed, without a quorum": {answeredHeights: []uint64{10}, isNeeded: true, expectedDelay: never},
		"needed, but behind":       {answeredHeights: []uint64{10, 11, 11}, isNeeded: true, expectedDelay: never},
		"needed, but restored": {
			answeredHeights: []uint64{10, 10, 10}, log: LogRestored, isNeeded: true, expectedDelay: never,
		},
		"not needed, on a stalled chain": {answeredHeights: []uint64{10, 10, 10}, expectedDelay: stallTimeout},
		"moving chain":                   {answeredHeights: []uint64{10, 10, 10}, isMoving: true, expectedDelay: never},
	} {
		t.Run(name, func(t *testing.T) {
			view := buildView(buildEpoch(t, 1, 1, 1, 1, 1), test.log)
			var answers []Answer
			for _, height := range test.answeredHeights {
				answers = append(answers, Answer{Height: height})
			}
			attempt := buildAttempt(view, answers...)
			for view.Now < startTime+never && !attempt.CanResumeV1(view, test.isNeeded) {
				if test.isMoving {
					view.ProgressAt = view.Now
				}
				view.Now += 100 * time.Millisecond
			}
			require.Equal(t, test.expectedDelay, view.Now-startTime)
		})
	}
}

func TestFenceCoversOnlyTheSigningDepthOfTheEpochsThatAreKnown(t *testing.T) {
	buildSlowEpoch := func(protocolVersion uint32, intervalMs int64) *chain.Epoch {
		epoch := buildEpoch(t, protocolVersion, 1, 1, 1, 1)
		epoch.Parameters.MinBlockIntervalMs = intervalMs
		return epoch
	}
	fast, slow := buildSlowEpoch(2, 0), buildSlowEpoch(2, 2000)
	const fence = localHeight + pipelineDepth
	require.EqualValues(t, localHeight+1, LowerFence(buildView(slow, LogIntact), fence))
	require.EqualValues(t, localHeight+2, LowerFence(buildView(buildSlowEpoch(2, 1500), LogIntact), fence))
	require.EqualValues(t, fence, LowerFence(buildView(buildSlowEpoch(1, 2000), LogIntact), fence))
	require.EqualValues(t, fence+1, LowerFence(buildView(slow, LogIntact), fence+1), "the last epoch is unknown")
	require.EqualValues(
		t,
		fence,
		LowerFence(Chain{Height: localHeight, Epochs: []*chain.Epoch{slow, slow, fast}}, fence),
	)
}

func TestAnswerAboveTheLocalHeightIsRequestedAgainUntilItsSenderHasAppliedThatHeight(t *testing.T) {
	view := Chain{Height: 10, Epochs: []*chain.Epoch{{Parameters: chain.Parameters{ProtocolVersion: 2}}}}
	buildAnswerAt := func(height uint64) Answer { return Answer{Height: height, PassedRounds: []int32{0}} }
	attempt := NewAttempt("self", 1)
	require.True(t, attempt.AddAnswer(view, "peer", buildAnswerAt(12)))
	require.False(t, attempt.ShouldRequest(view, "peer", 12))
	require.True(t, attempt.ShouldRequest(view, "peer", 11))

	require.False(t, attempt.AddAnswer(view, "peer", buildAnswerAt(11)), "it was not requested")
	attempt.RecordRequest("peer")
	require.False(t, attempt.AddAnswer(view, "peer", buildAnswerAt(13)), "the fence must not follow the chain")
	require.True(t, attempt.AddAnswer(view, "peer", buildAnswerAt(11)))
	require.False(t, attempt.AddAnswer(view, "peer", buildAnswerAt(10)), "a request allows one answer")
	attempt.RecordRequest("peer")
	require.True(t, attempt.AddAnswer(view, "peer", buildAnswerAt(10)))

	require.False(t, attempt.ShouldRequest(view, "peer", 0))
	attempt.RecordRequest("peer")
	require.False(t, attempt.AddAnswer(view, "peer", buildAnswerAt(9)), "an answer that counts stands")
}

// Firm 4 is a quorum of the next epoch by itself, so it may have continued the chain while the others stand still.
func TestReadsInAStallNeedAQuorumOfEveryKnownEpoch(t *testing.T) {
	view := buildView(buildEpoch(t, chain.ProtocolV2, 1, 1, 1, 1), LogIntact)
	view.Now += stallTimeout
	isCaughtUpWith := func(string) bool { return false }
	attempt := buildAttempt(view, buildAnswer(), buildAnswer())
	require.True(t, attempt.CanServeReads(view, isCaughtUpWith))

	view.FollowingEpoch = buildEpoch(t, chain.ProtocolV2, 1, 1, 1, 1, 20)
	require.False(t, attempt.CanServeReads(view, isCaughtUpWith))
	attempt.AddAnswer(view, ledgertest.GetFirmName(4), buildAnswer())
	require.True(t, attempt.CanServeReads(view, isCaughtUpWith))
}

func TestHeightAboveTheOwnPassedOnesNeedsAQuorumOfItsOwnEpoch(t *testing.T) {
	epoch := buildEpoch(t, 2, 1, 1, 1, 1)
	view := buildView(epoch, LogIntact)
	attempt := NewAttempt(epoch.Validators[0].Name, 1)
	for _, validator := range epoch.Validators[1:] {
		attempt.AddAnswer(view, validator.Name, buildAnswer())
	}
	height, found := attempt.FindUnpassedHeight(view, localHeight+1)
	require.True(t, found)
	require.EqualValues(t, localHeight+2, height)

	for offset := range view.Epochs[1:] {
		view.Epochs[1+offset] = buildEpoch(t, 2, 1, 1, 1, 1, 20)
	}
	_, found = attempt.FindUnpassedHeight(view, localHeight+1)
	require.False(t, found, "the firm with most of the next epoch's stake has not answered")
}

func TestRestoredStakeCountsOnlyIfItFitsBesideWaivedStake(t *testing.T) {
	intact, waived, restored := buildAnswer(), buildAnswer(), buildAnswer()
	waived.IsWaived = true
	restored.IsRestored = true
	for name, test := range map[string]struct {
		log               LogState
		isWaived, mayVote bool
		answers           []Answer
	}{
		"restored, with a waived peer":            {LogRestored, false, false, []Answer{intact, waived}},
		"waived, with a restored peer":            {LogIntact, true, false, []Answer{intact, restored}},
		"intact, with a waived and restored peer": {LogIntact, false, false, []Answer{waived, restored}},
		"restored, with intact peers":             {LogRestored, false, true, []Answer{intact, intact}},
		"waived, with a waived peer":              {LogIntact, true, true, []Answer{intact, waived}},
		"intact, with waived peers":               {LogIntact, false, true, []Answer{waived, waived}},
	} {
		view := buildView(buildEpoch(t, 5, 1, 1, 1, 1), test.log)
		view.IsWaived = test.isWaived
		_, firstRound := findFences(buildAttempt(view, test.answers...), view)
		require.Equal(t, test.mayVote, firstRound != 0, name)
	}
}

func TestWaivedAnswerYieldsOnlyToAnIntactOne(t *testing.T) {
	view := buildView(buildEpoch(t, 5, 1, 1, 1, 1), LogRestored)
	intact, waived, restored := buildAnswer(), buildAnswer(), buildAnswer()
	waived.IsWaived = true
	restored.IsRestored = true
	attempt, peer := buildAttempt(view, restored), ledgertest.GetFirmName(1)
	require.True(t, attempt.AddAnswer(view, peer, waived))
	require.True(t, attempt.ShouldRequest(view, peer, localHeight))
	require.False(t, attempt.AddAnswer(view, peer, waived) || attempt.AddAnswer(view, peer, restored))
	require.True(t, attempt.AddAnswer(view, peer, intact))
}
