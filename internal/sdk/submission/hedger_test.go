package submission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// blockBytes take 16 s at slowRate, which is 1 Mbit/s. Rates are in bytes per second.
	blockBytes         = 2_000_000
	slowRate, fastRate = 125_000, 125_000_000
	readTimeout        = 30 * time.Second
)

// simulateRead returns the duration of a read of blockBytes, or readTimeout. Its downloads share a link of linkRate
// equally, and each is limited to its endpoint's rate.
func simulateRead(linkRate int64, endpointRates ...int64) time.Duration {
	start := time.UnixMilli(1e12)
	hedger := NewHedger(start, start.Add(readTimeout), MinHedgeDelay)
	var running []ReadProgress
	var rates []int64 // By ID.
	startAttempt := func(now time.Time) {
		if len(endpointRates) > 0 {
			running = append(running, ReadProgress{ID: len(rates)})
			rates, endpointRates = append(rates, endpointRates[0]), endpointRates[1:]
			hedger.RecordAttempt(now)
		}
	}
	startAttempt(start)
	for now, next := start, start.Add(MinHedgeDelay); now.Sub(start) < readTimeout; now = now.Add(tick) {
		for index := range running {
			running[index].ByteCount += min(rates[running[index].ID], linkRate/int64(len(running))) / int64(time.Second/tick)
			if running[index].ByteCount >= blockBytes {
				return now.Sub(start)
			}
		}
		if now.Before(next) {
			continue
		}
		cancelledIDs, isHedgeDue, dueAt := hedger.Advance(now, running)
		for _, id := range cancelledIDs {
			running = slices.DeleteFunc(running, func(p ReadProgress) bool { return p.ID == id })
			endpointRates = append(endpointRates, rates[id])
		}
		if next = dueAt; isHedgeDue {
			startAttempt(now)
		}
	}
	return readTimeout
}

func TestReadOnASlowLinkKeepsOneDownload(t *testing.T) {
	duration := simulateRead(slowRate, fastRate, fastRate, fastRate, fastRate)
	require.Less(t, duration, 18*time.Second)
}

func TestSlowOrSilentEndpointsDelayAReadLittle(t *testing.T) {
	for name, test := range map[string]struct {
		faultyRates []int64
		maxDuration time.Duration
	}{
		"one silent":   {[]int64{0}, 250 * time.Millisecond},
		"three silent": {[]int64{0, 0, 0}, time.Second},
		"one slow":     {[]int64{1000}, 250 * time.Millisecond},
		"two slow":     {[]int64{1000, 1000}, 3 * time.Second},
		"rising":       {[]int64{1000, 3000, 9000}, 3 * time.Second},
		"five slow":    {[]int64{1000, 1000, 1000, 1000, 1000}, 22 * time.Second},
	} {
		duration := simulateRead(fastRate, append(test.faultyRates, fastRate)...)
		require.Less(t, duration, test.maxDuration, name)
	}
}

func TestReadWaitsLongerForAnEndpointThatAnswersOtherReads(t *testing.T) {
	start := time.UnixMilli(1e12)
	for deadline, expectedDelay := range map[time.Duration]time.Duration{
		readTimeout: busyHedgeDelay, 900 * time.Millisecond: 600 * time.Millisecond,
	} {
		hedger := NewHedger(start, start.Add(deadline), MinHedgeDelay)
		now := start
		for next, isHedgeDue := start.Add(MinHedgeDelay), false; !isHedgeDue; {
			now = next
			_, isHedgeDue, next = hedger.Advance(now, []ReadProgress{{IsEndpointBusy: true}})
		}
		require.Equal(t, expectedDelay, now.Sub(start))
	}
}

func TestReadsPreferAnUnreadyConfiguredEndpointUntilItFailsOne(t *testing.T) {
	n := newFakeNetwork(t, 3, 3)
	n.validators[0].isNotReady, n.validators[1].isStopped = true, true
	n.runLoad(time.Second)
	require.Equal(t, []string{"0", "2", "1"}, n.machine.ListReadEndpoints(n.now))
	n.machine.DemoteForReads(n.now, "0")
	require.Equal(t, []string{"2", "1", "0"}, n.machine.ListReadEndpoints(n.now))
	require.Equal(t, []string{"0", "2", "1"}, n.machine.ListReadEndpoints(n.now.Add(demotionDuration)))
}

func TestReconnectionsBackOff(t *testing.T) {
	n := newFakeNetwork(t, 2, 1)
	admittedCount := 0
	for range 40 * time.Second / tick {
		if n.now = n.now.Add(tick); n.machine.AdmitReconnection(n.now, "0") {
			admittedCount++
		}
	}
	require.InDelta(t, 17, admittedCount, 2)
	require.False(t, n.machine.AdmitReconnection(n.now, "1"), "a published address is that of one validator")
}
