package submission

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

const holdLifetime = 10 * time.Second

// fakeVolume is a member's volume bucket, with the ledger's rule of admission. It refills when a block commits.
type fakeVolume struct {
	bytesPerSecond, level int64
	refusalKind           RefusalKind
}

func (v *fakeVolume) tryCharge(batch *chain.Batch) bool {
	cost, _ := quota.ComputeCost(batch)
	if cost[quota.Cancels] > 0 {
		return true
	} else if v.level <= -v.bytesPerSecond/2 {
		return false
	}
	v.level -= cost[quota.Volume]
	return true
}

// volumeLoad offers operations to a member whose burst is spent.
type volumeLoad struct {
	*fakeNetwork
	refusedCount int
}

func newVolumeLoad(t *testing.T, bytesPerSecond int64) *volumeLoad {
	n := newFakeNetwork(t, 4, 1)
	n.volume = &fakeVolume{bytesPerSecond: bytesPerSecond, refusalKind: RefusalAtVolume}
	return &volumeLoad{fakeNetwork: n}
}

func (l *volumeLoad) buildOperation(kind chain.Kind) chain.Operation {
	l.operationCount++
	operation := chain.Operation{
		Kind: chain.KindTransfer, ID: fmt.Sprintf("%020d", l.operationCount), CreatedAtMs: l.now.UnixMilli(),
		Debit: "firm/EUR", Credit: "other/EUR", Currency: "EUR", Amount: 1,
	}
	if kind == chain.KindTransfer {
		return operation
	}
	operation.Kind = chain.KindHold
	operation.ExpiresAtMs = l.now.Add(holdLifetime).UnixMilli()
	if kind == chain.KindHold {
		return operation
	}
	accept, err := chain.BuildAccept(operation.ID, operation.CreatedAtMs, operation)
	require.NoError(l.t, err)
	return accept
}

// computeAffordableRate returns the operations of kind per second for which the volume pays, in full batches.
func (l *volumeLoad) computeAffordableRate(kind chain.Kind) float64 {
	operations := make([]chain.Operation, 50)
	for index := range operations {
		operations[index] = l.buildOperation(kind)
	}
	batch, err := l.SignBatch(1, operations, false, time.Time{})
	require.NoError(l.t, err)
	cost, _ := quota.ComputeCost(batch)
	return float64(l.volume.bytesPerSecond) * float64(len(operations)) / float64(cost[quota.Volume])
}

func (l *volumeLoad) offerOperations(kind chain.Kind, count int) {
	for range count {
		call := Call[time.Time]{Operation: l.buildOperation(kind), Token: l.now, ReceivedAt: l.now}
		if l.contextTimeout > 0 {
			call.Deadline = l.now.Add(l.contextTimeout)
		}
		if err := l.machine.EnqueueCall(l.now, &call); err != nil {
			require.ErrorContains(l.t, err, "quota volume")
			l.refusedCount++
		}
	}
	l.advanceMachine()
}

// offerLoad offers each kind at its rate per second, for duration.
func (l *volumeLoad) offerLoad(rates map[chain.Kind]float64, duration time.Duration) {
	const interval = 20 * time.Millisecond
	for step := range int(duration / interval) {
		for _, kind := range []chain.Kind{chain.KindTransfer, chain.KindHold, chain.KindAccept} {
			perStep := rates[kind] * interval.Seconds()
			l.offerOperations(kind, int(perStep*float64(step+1))-int(perStep*float64(step)))
		}
		l.runFor(interval)
	}
}

func (l *volumeLoad) resetCounts() {
	l.latencies = nil
	l.failures = nil
	l.refusedCount = 0
}

func (l *volumeLoad) countTimelyReceipts(maxLatency time.Duration) (count int) {
	for _, latency := range l.latencies {
		if latency < maxLatency {
			count++
		}
	}
	return count
}

func (l *volumeLoad) countFailedCalls() (count int) {
	for _, failure := range l.failures {
		count += len(failure.Tokens)
	}
	return count
}

func TestMemberAboveItsVolumeGetsWhatItCanAffordAndPromptRefusals(t *testing.T) {
	for _, c := range []struct {
		kind                       chain.Kind
		contextTimeout, maxLatency time.Duration
	}{
		{chain.KindTransfer, 0, time.Minute},
		{chain.KindTransfer, 10 * time.Second, 10 * time.Second},
		{chain.KindHold, 0, holdLifetime / 2},
		{chain.KindAccept, 0, holdLifetime},
	} {
		for _, bytesPerSecond := range []int64{4 << 10, 16 << 10, 100 << 10} {
			for _, factor := range []float64{2, 5, 20} {
				name := fmt.Sprintf("%s/%s/%d/%v", c.kind, c.contextTimeout, bytesPerSecond, factor)
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					l := newVolumeLoad(t, bytesPerSecond)
					l.contextTimeout = c.contextTimeout
					affordableRate := l.computeAffordableRate(c.kind)
					rates := map[chain.Kind]float64{c.kind: factor * affordableRate}
					const duration = 30 * time.Second
					l.offerLoad(rates, c.maxLatency+10*time.Second)
					l.resetCounts()
					l.offerLoad(rates, duration)
					receiptShare := float64(l.countTimelyReceipts(c.maxLatency)) / (affordableRate * duration.Seconds())
					promptShare := float64(l.refusedCount) / float64(max(1, l.refusedCount+l.countFailedCalls()))
					t.Logf("%s: receipts for %.2f of the volume, %.2f of the refusals at once", name, receiptShare, promptShare)
					require.GreaterOrEqual(t, receiptShare, 0.8)
					require.GreaterOrEqual(t, promptShare, 0.8)
					for _, failure := range l.failures {
						require.Equal(t, &VolumeError{errAtVolume}, failure.Cause)
						require.True(t, failure.IsPending)
					}
				})
			}
		}
	}
}

func TestAcceptsPassTheTransfersThatWaitForVolume(t *testing.T) {
	l := newVolumeLoad(t, 16<<10)
	rates := map[chain.Kind]float64{chain.KindTransfer: 5 * l.computeAffordableRate(chain.KindTransfer)}
	l.offerLoad(rates, 30*time.Second)
	rates[chain.KindAccept] = 10
	l.resetCounts()
	l.offerLoad(rates, 20*time.Second)
	l.runFor(holdLifetime)
	require.Equal(t, 200, l.countTimelyReceipts(holdLifetime))
}

func TestBurstThatCanWaitForItsVolumeCompletes(t *testing.T) {
	for _, duration := range []time.Duration{20 * time.Millisecond, 10 * time.Second, 30 * time.Second} {
		l := newVolumeLoad(t, 16<<10)
		const secondsOfVolume = 50
		rate := l.computeAffordableRate(chain.KindTransfer) * secondsOfVolume / duration.Seconds()
		l.offerLoad(map[chain.Kind]float64{chain.KindTransfer: rate}, duration)
		l.finishLoad()
		require.Zero(t, l.refusedCount, duration)
	}
}

// In a stall no bucket refills, so validators refuse a member that is within its volume.
func TestBacklogOfAStallCompletesWithoutABurst(t *testing.T) {
	l := newVolumeLoad(t, 16<<10)
	rates := map[chain.Kind]float64{chain.KindTransfer: 0.9 * l.computeAffordableRate(chain.KindTransfer)}
	l.contextTimeout = 10 * time.Second
	l.offerLoad(rates, 2*time.Second)
	l.isStalled = true
	l.offerLoad(rates, 40*time.Second)
	l.volume.level += 34 * l.volume.bytesPerSecond // The bucket is too small for the refill of the whole stall.
	l.isStalled = false
	l.offerLoad(rates, 10*time.Second)
	l.finishLoad()
	require.Zero(t, l.refusedCount)
}

func TestCancelIsNotRefusedAtTheVolume(t *testing.T) {
	l := newVolumeLoad(t, 16<<10)
	l.offerLoad(map[chain.Kind]float64{chain.KindTransfer: 2000}, 20*time.Second)
	require.Positive(t, l.refusedCount)
	l.resetCounts()
	l.enqueueCall(chain.Operation{Kind: chain.KindCancel, ID: "a", CreatedAtMs: 1}, 0)
	l.runFor(3 * time.Second)
	require.Equal(t, 1, l.countTimelyReceipts(3*time.Second))
}

func TestFalseClaimOfAnExhaustedVolumeRefusesNothing(t *testing.T) {
	l := newVolumeLoad(t, 1<<30)
	l.contextTimeout = 10 * time.Second
	l.validators[0].refusal = new(RefusalAtVolume)
	for range 10 {
		l.offerLoad(map[chain.Kind]float64{chain.KindTransfer: 10, chain.KindHold: 10}, 3*time.Second)
		l.offerOperations(chain.KindTransfer, 5000)
	}
	l.finishLoad()
	require.Zero(t, l.refusedCount)
}

// Expected: the calls for which the volume cannot pay in time are refused at once, as they are later in the overload.
func TestKnownIssueFirstCallsAboveTheVolumeAreDroppedLate(t *testing.T) {
	l := newVolumeLoad(t, 16<<10)
	l.contextTimeout = 10 * time.Second
	rate := 20 * l.computeAffordableRate(chain.KindTransfer)
	l.offerLoad(map[chain.Kind]float64{chain.KindTransfer: rate}, 2*time.Second)
	require.Zero(t, l.refusedCount)
	l.runFor(2 * l.contextTimeout)
	require.Greater(t, l.countFailedCalls(), int(rate))
}

// The load quota causes RefusalOverloaded. Expected: most calls are refused at once, as at the volume.
func TestKnownIssueCallsAboveTheLoadQuotaAreNotRefused(t *testing.T) {
	l := newVolumeLoad(t, 16<<10)
	l.volume.refusalKind = RefusalOverloaded
	l.contextTimeout = 10 * time.Second
	rate := 5 * l.computeAffordableRate(chain.KindTransfer)
	l.offerLoad(map[chain.Kind]float64{chain.KindTransfer: rate}, 3*l.contextTimeout)
	l.runFor(l.contextTimeout)
	require.Zero(t, l.refusedCount)
	require.Less(t, l.countTimelyReceipts(l.contextTimeout), l.operationCount/4)
}

var errAtVolume = errors.New("firm is at its quota volume")
