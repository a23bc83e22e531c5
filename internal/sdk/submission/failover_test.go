package submission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestHealthyEndpointGetsEveryBatchOnce(t *testing.T) {
	n := newFakeNetwork(t, 120, 3, withSingleOperationBatches)
	n.runLoad(20 * time.Second)
	require.LessOrEqual(t, n.finishLoad(), healthyLatency)
	require.Equal(t, n.operationCount, n.validators[0].batchCount)
	require.Zero(t, countBatches(n.validators[1:]...))
	require.Len(t, n.sessions, preferredCount)
	require.LessOrEqual(t, n.validators[1].pingCount, 25, "a standby is pinged about once a second")
}

func TestFailedEndpointCostsLittleAndIsUsedAgain(t *testing.T) {
	for name, fault := range map[string]struct {
		getFlag func(*fakeValidator) *bool
		// maxDelay is the time to notice the fault, rounded up to blocks.
		maxDelay time.Duration
	}{
		"stopped":       {func(v *fakeValidator) *bool { return &v.isStopped }, 0},
		"not ready":     {func(v *fakeValidator) *bool { return &v.isNotReady }, 0},
		"frozen":        {func(v *fakeValidator) *bool { return &v.isFrozen }, 200 * time.Millisecond},
		"cut off":       {func(v *fakeValidator) *bool { return &v.isCutOff }, 500 * time.Millisecond},
		"drops batches": {func(v *fakeValidator) *bool { return &v.dropsBatches }, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 120, 3)
			preferred := n.validators[0]
			n.runLoad(3 * time.Second)
			*fault.getFlag(preferred) = true
			n.runLoad(2 * time.Second)
			batchCount := preferred.batchCount
			n.runLoad(20 * time.Second)
			require.LessOrEqual(t, n.finishLoad(), healthyLatency+fault.maxDelay)
			if !preferred.dropsBatches {
				require.Equal(t, batchCount, preferred.batchCount, "no operation serves as a probe")
			}
			require.Greater(t, n.validators[1].batchCount, countBatches(n.validators[2:]...),
				"endpoints keep their order")
			*fault.getFlag(preferred) = false
			n.runLoad(maxUnreliableDelay + 2*time.Second)
			n.finishLoad()
			batchCount = countBatches(n.validators[1:]...)
			n.runLoad(time.Second)
			require.Equal(t, batchCount, countBatches(n.validators[1:]...))
		})
	}
}

func TestFrozenStandbyIsSkippedWithoutFurtherDelay(t *testing.T) {
	n := newFakeNetwork(t, 120, 3)
	n.runLoad(3 * time.Second)
	n.validators[0].isFrozen, n.validators[1].isFrozen = true, true
	n.runLoad(3 * time.Second)
	require.LessOrEqual(t, n.finishLoad(), healthyLatency+200*time.Millisecond)
}

func TestPublishedEndpointsReplaceAllConfiguredOnesNearestFirst(t *testing.T) {
	const siteCount = 6
	n := newFakeNetwork(t, 120, 8)
	var remote []*fakeValidator
	for index, v := range n.validators {
		if v.roundTrip = time.Duration(index%siteCount) * 40 * time.Millisecond; v.roundTrip > 0 {
			remote = append(remote, v)
		}
	}
	n.publishEndpoints()
	n.runLoad(3 * time.Second)
	for _, v := range n.validators[:39] {
		v.isStopped = true
	}
	n.runLoad(10 * time.Second)
	require.LessOrEqual(t, n.finishLoad(), healthyLatency+blockInterval)
	require.Zero(t, countBatches(remote...))
}

func TestNewClientPassesFrozenEndpoints(t *testing.T) {
	n := newFakeNetwork(t, 120, 3)
	for _, v := range n.validators[:3] {
		v.isFrozen = true
	}
	n.submitOperations(1)
	require.LessOrEqual(t, n.finishLoad(), healthyLatency+200*time.Millisecond)
}

func TestPauseOfTheClientMovesNoBatch(t *testing.T) {
	n := newFakeNetwork(t, 120, 3)
	n.runLoad(3 * time.Second)
	n.isClientPaused = true
	n.runFor(300 * time.Millisecond)
	n.isClientPaused = false
	n.runLoad(time.Second)
	n.finishLoad()
	require.Zero(t, countBatches(n.validators[1:]...))
}

func TestDistantEndpointIsNotSuspected(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	for _, v := range n.validators {
		v.roundTrip = 280 * time.Millisecond
	}
	n.runLoad(20 * time.Second)
	n.finishLoad()
	require.Zero(t, countBatches(n.validators[1:]...))
}

func TestPartitionCausesFewConnectionsAndEndsQuickly(t *testing.T) {
	const partitionSeconds = 40
	n := newFakeNetwork(t, 120, 8)
	n.runLoad(3 * time.Second)
	setPartitioned := func(isPartitioned bool) {
		for _, v := range n.validators {
			n.isStalled, v.isNotReady = isPartitioned, isPartitioned
		}
	}
	setPartitioned(true)
	n.runLoad(partitionSeconds * time.Second)
	sessionCount := 0
	for _, v := range n.validators {
		sessionCount += v.sessionCount
	}
	require.LessOrEqual(t, sessionCount, preferredCount+openBurstCount+2*partitionSeconds)
	setPartitioned(false)
	healedAt := n.now
	n.finishLoad()
	require.Less(t, n.now.Sub(healedAt), 3*time.Second)
}

func TestOnlyTheReplyToAPingRestoresAnEndpoint(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	n.validators[0].refusal = new(RefusalRetryable)
	n.submitOperations(1)
	n.runFor(10 * time.Millisecond)
	preferred := n.machine.pool.ranked[0]
	n.machine.HandleResponse(n.now.Add(time.Hour), preferred.session.id, Response{Height: 1000, IsPingReply: true})
	require.NotNil(t, preferred.failure)
	n.runUntil(func() bool { return preferred.failure == nil })
}

func TestPermanentRefusalNeedsThreeValidators(t *testing.T) {
	n := newFakeNetwork(t, 4, 4)
	n.validators[0].refusal, n.validators[1].refusal = new(RefusalPermanent), new(RefusalPermanent)
	n.submitOperations(1)
	n.finishLoad()
	n.validators[2].refusal, n.validators[3].refusal = new(RefusalPermanent), new(RefusalPermanent)
	n.submitOperations(1)
	n.runUntil(func() bool { return len(n.failures) > 0 })
	require.False(t, n.failures[0].IsPending)
}

func TestIdleClientStopsItsPings(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	n.submitOperations(1)
	n.runFor(idleTimeout + 3*time.Second)
	require.True(t, n.deadline.IsZero())
	n.validators[0].isFrozen = true
	n.submitOperations(1)
	require.LessOrEqual(t, n.finishLoad(), healthyLatency+200*time.Millisecond)
}

func TestFirstEndpointTakesOverTheBatchesThatAFallbackHasDropped(t *testing.T) {
	const outage = 100 * time.Millisecond
	n := newFakeNetwork(t, 120, 3)
	n.runLoad(3 * time.Second)
	n.validators[0].isNotReady, n.validators[1].dropsBatches = true, true
	n.runLoad(outage)
	n.validators[0].isNotReady = false
	n.runLoad(3 * time.Second)
	require.Positive(t, n.validators[1].batchCount)
	require.Zero(t, countBatches(n.validators[2:]...), "expected no result timeout")
	require.LessOrEqual(t, n.finishLoad(), healthyLatency+2*outage)
}

func TestFallbackWithoutResultsEndsTheBackoffOfTheFirstEndpoint(t *testing.T) {
	n := newFakeNetwork(t, 120, 3)
	n.runLoad(3 * time.Second)
	n.validators[0].dropsBatches = true
	n.runLoad(time.Minute) // Its backoff reaches maxUnreliableDelay.
	n.validators[0].dropsBatches = false
	for _, v := range n.validators[1:] {
		v.dropsBatches = true
	}
	n.runLoad(3 * time.Second)
	require.LessOrEqual(t, n.finishLoad(), healthyLatency+3*time.Second)
}

func TestClientBehindALoadBalancerLeavesFailedValidators(t *testing.T) {
	for name, setFault := range map[string]func(*fakeValidator, bool){
		"not ready": func(v *fakeValidator, isSet bool) { v.isNotReady = isSet },
		"frozen":    func(v *fakeValidator, isSet bool) { v.isFrozen = isSet },
	} {
		t.Run(name, func(t *testing.T) {
			n := newFakeNetwork(t, 4, 1)
			n.machine.SetPublishedEndpoints(n.now, nil)
			n.isBalanced = true
			n.runLoad(3 * time.Second)
			require.Equal(t, 1, n.connectionCount)
			setFault(n.validators[0], true)
			setFault(n.validators[1], true)
			n.runLoad(3 * time.Second)
			require.Less(t, n.finishLoad(), healthyLatency+700*time.Millisecond)

			setFault(n.validators[2], true) // The spare's own validator.
			n.runLoad(time.Second)
			require.Less(t, n.finishLoad(), healthyLatency+700*time.Millisecond)

			setFault(n.validators[0], false)
			n.runLoad(10 * time.Second)
			require.Len(t, n.sessions, 1)
		})
	}
}

func TestUnreadyValidatorWithoutALoadBalancerGetsFewConnections(t *testing.T) {
	n := newFakeNetwork(t, 1, 1)
	n.validators[0].isNotReady = true
	n.runLoad(40 * time.Second)
	require.LessOrEqual(t, n.connectionCount, 20)
	n.validators[0].isNotReady = false
	readyAt := n.now
	n.finishLoad()
	require.Less(t, n.now.Sub(readyAt), 2*time.Second)
}

func TestEndpointThatFalselyRefusesIsLeft(t *testing.T) {
	n := newFakeNetwork(t, 4, 4)
	n.validators[0].refusal = new(RefusalPermanent)
	n.runLoad(20 * time.Second)
	require.LessOrEqual(t, n.finishLoad(), healthyLatency)
	require.Less(t, n.validators[0].batchCount, n.operationCount/5)
}

func TestEndpointThatDropsOneBatchIsLeft(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	refuseAffectedBatches(nil, n.validators[0])
	n.enqueueAffected(chain.Operation{Kind: chain.KindCloseAccount, Debit: "a/b"}, 1)
	n.advanceMachine()
	n.runLoad(20 * time.Second)
	require.Less(t, n.finishLoad(), n.machine.config.BatchLifetime/2+time.Second)
}

func TestValidatorThatIsUnreadyAfterAPauseIsLeftBehindALoadBalancer(t *testing.T) {
	n := newFakeNetwork(t, 3, 1)
	n.machine.SetPublishedEndpoints(n.now, nil)
	n.isBalanced = true
	n.runLoad(time.Second)
	n.validators[0].isFrozen = true
	n.runLoad(time.Second)
	n.validators[0].isFrozen, n.validators[0].isNotReady = false, true
	n.runLoad(blockInterval)
	n.validators[1].isNotReady = true // The spare's.
	n.runLoad(time.Second)
	require.Less(t, n.finishLoad(), healthyLatency+700*time.Millisecond)
}

// A validator that is cut off claims to be ready for some seconds, and states an ever longer latency.
func TestCutOffValidatorIsLeftBehindALoadBalancer(t *testing.T) {
	for _, statedLatencies := range [][]time.Duration{
		{maxResultTimeout}, {maxResultTimeout, maxResultTimeout}, {0, maxResultTimeout},
	} {
		n := newFakeNetwork(t, 3, 1)
		n.machine.SetPublishedEndpoints(n.now, nil)
		n.isBalanced = true
		n.runLoad(3 * time.Second)
		for index, latency := range statedLatencies { // The first spare reaches the second validator.
			n.validators[index].isCutOff = true
			n.validators[index].window.ExpectedLatency = latency
		}
		n.runLoad(3 * time.Second)
		require.Less(t, n.finishLoad(), 3*time.Second, statedLatencies)
	}
}

func TestStalledChainWithoutALoadBalancerGetsFewConnections(t *testing.T) {
	n := newFakeNetwork(t, 1, 1)
	n.runLoad(3 * time.Second)
	n.isStalled = true
	n.validators[0].window.ExpectedLatency = maxResultTimeout
	n.runLoad(40 * time.Second)
	require.LessOrEqual(t, n.connectionCount, 20)
	n.isStalled = false
	n.runLoad(10 * time.Second)
	n.finishLoad()
	require.Len(t, n.sessions, 1)
}
