package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func TestOneIncidentRequestsNoRedundancy(t *testing.T) {
	m := newMesh(t)
	m.now += settleTime
	for range 20 {
		require.False(t, m.routers[0].RecordMiss(MissResend))
	}
}

func TestRepeatedMissesRequestRedundancyForALimitedTime(t *testing.T) {
	m := newMesh(t)
	m.now += settleTime
	require.False(t, m.routers[0].RecordMiss(MissResend))
	m.runFor(500 * time.Millisecond)
	require.True(t, m.routers[0].RecordMiss(MissResend))
	m.runFor(100 * time.Millisecond)
	m.requireDeliveryToAll(0, new(wire.RedundancyRequest))
	require.True(t, m.routers[0].IsRedundant())
	m.now += firstRedundancy
	require.False(t, m.routers[0].IsRedundant())
}

func TestValidatorThatIsShortOfCPUIgnoresARedundancyRequest(t *testing.T) {
	router := newMesh(t).routers[0]
	router.SetLoad(10*time.Millisecond, true)
	router.StartRedundancy()
	require.False(t, router.IsRedundant())
	router.SetLoad(saturatedSchedulingDelay+time.Microsecond, false)
	require.False(t, router.IsRedundant(), "between the peaks of a saturated machine")
}

func TestRedundantBatchPassesAnyTwoSilentRelaysOfASite(t *testing.T) {
	for first := siteSize; first < 2*siteSize; first++ {
		for second := first + 1; second < 2*siteSize; second++ {
			m := newMesh(t)
			for _, router := range m.routers {
				router.StartRedundancy()
			}
			m.isDown[first], m.isDown[second] = true, true
			expected := m.sendBatch(0, 200)
			m.runFor(time.Second)
			m.requireDeliveryToAll(0, expected)
		}
	}
}

func TestPeerThatKeepsFailingAndRecoveringDoesNotDelayRedundancy(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	for end := m.now + maxUnsettledTime; m.now <= end; m.now += time.Second {
		router.SetConnected(m.epoch.Validators[1].Name, true)
	}
	require.True(t, router.RecordMiss(MissBatch))
}

func TestOneSiteBehindASlowLinkDoesNotPreventRedundancy(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	router.SetRoundTrip(0, 1, SlowRoundTrip)
	for range 10 {
		m.now += missSpacing
		router.RecordMiss(MissBatch)
	}
	require.True(t, router.IsRedundant())
}

func TestMissesDespiteRedundancyBypassTheRelaysForALimitedTime(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	for _, isDirect := range []bool{false, true} {
		m.now += settleTime
		require.True(t, router.RecordMiss(MissBatch))
		require.Equal(t, isDirect, router.IsSendingDirectly())
	}
	for validator := 1; validator < validatorCount-1; validator++ {
		m.isDown[validator] = true
	}
	expectedBatch, vote := m.sendBatch(0, 200), chain.Vote{Ballot: chain.Ballot{
		Step: chain.StepPrevote, Height: 1,
	}}
	router.SendVote(vote)
	m.runFor(100 * time.Millisecond)
	m.requireDeliveryToAll(0, expectedBatch)
	require.True(t, slices.ContainsFunc(m.received[validatorCount-1], func(message wire.Message) bool {
		return message.GetType() == wire.TypeVotes
	}))
	m.now += firstDirectTime
	require.False(t, router.IsSendingDirectly())
}

func TestFetchesNeverStartDirectSending(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	for range 100 {
		m.now += missSpacing
		router.RecordMiss(MissFetch)
	}
	require.True(t, router.IsRedundant())
	require.False(t, router.IsSendingDirectly())
}

func TestOnlyMoreThanAThirdOfStakeCanRequestDirectSending(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	for requesterCount := 1; requesterCount <= validatorCount/3+1; requesterCount++ {
		router.HandleRedundancyRequest(m.epoch.Validators[requesterCount].Name, &wire.RedundancyRequest{IsDirect: true})
		require.Equal(t, requesterCount > validatorCount/3, router.IsSendingDirectly())
	}
}

func TestFurtherPathsReachASiteWhoseHonestMembersAreAllAvoided(t *testing.T) {
	m := newMesh(t)
	router, members := m.routers[0], m.epoch.GetSiteMembers(1)
	var avoided chain.Bitmap
	for _, validator := range members[2:] {
		avoided.Set(validator)
	}
	router.SetView(0, m.epoch, avoided)
	for height := range uint64(len(members)) {
		require.True(t, slices.ContainsFunc(widePaths, func(path uint8) bool {
			return avoided.Has(router.Mesh.chooseVoteRelay(1, height, path))
		}), "height %d has only the first two members as relays", height)
	}
}

func TestRecentlyBusyValidatorRequestsRedundancyOnlyAfterSeveralMissedBatches(t *testing.T) {
	m := newMesh(t)
	m.now += time.Minute
	router := m.routers[0]
	router.SetLoad(2*longIntervalSchedulingDelay, false)
	router.SetLoad(0, false)
	for range 3 {
		require.False(t, router.RecordMiss(MissBatch))
		m.now += missSpacing
	}
	require.True(t, router.RecordMiss(MissBatch))
}

func TestRecentlyBusyValidatorFollowsOnlySeveralRedundancyRequests(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	router.SetLoad(2*longIntervalSchedulingDelay, false)
	for _, requester := range m.epoch.Validators[1:4] {
		require.False(t, router.HandleRedundancyRequest(requester.Name, new(wire.RedundancyRequest)))
	}
	require.True(t, router.HandleRedundancyRequest(m.epoch.Validators[4].Name, new(wire.RedundancyRequest)))
}

func TestBusyCPUShortensRedundancyAndPreventsDirectSending(t *testing.T) {
	m := newMesh(t)
	router := m.routers[0]
	router.SetLoad(2*longIntervalSchedulingDelay, false)
	require.True(t, router.StartRedundancy())
	for end := m.now + firstRedundancy/busyExpiryFactor; m.now < end; {
		require.True(t, router.IsRedundant())
		require.False(t, router.RecordMiss(MissBatch))
		for _, validator := range m.epoch.Validators[1:] {
			require.False(t, router.HandleRedundancyRequest(validator.Name, &wire.RedundancyRequest{IsDirect: true}))
		}
		m.now += time.Second
		router.SetLoad(2*longIntervalSchedulingDelay, false)
	}
	require.False(t, router.IsRedundant())
}

func TestPeerThatBypassesTheRelaysGetsDirectCopies(t *testing.T) {
	m := newMesh(t)
	router, requester := m.routers[0], validatorCount-1
	router.HandleRedundancyRequest(m.epoch.Validators[requester].Name, &wire.RedundancyRequest{IsDirect: true})
	require.False(t, router.IsSendingDirectly())
	for validator := 1; validator < requester; validator++ {
		m.isDown[validator] = true
	}
	router.SendVote(chain.Vote{Ballot: chain.Ballot{Step: chain.StepPrevote, Height: 1}})
	m.runFor(100 * time.Millisecond)
	require.True(t, slices.ContainsFunc(m.received[requester], func(message wire.Message) bool {
		return message.GetType() == wire.TypeVotes
	}))
}
