package inbox

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithInbox runs test on a simulated clock, with a consumer for which a frame costs one microsecond a byte.
func runWithInbox(t *testing.T, onInput func(Input), test func(b *Inbox)) {
	synctest.Test(t, func(*testing.T) {
		start, done := time.Now(), make(chan struct{})
		b := New(func() time.Duration { return time.Since(start) })
		go func() {
			for {
				select {
				case <-done:
					return
				case <-b.GetReadySignal():
				}
				b.Serve(2*time.Millisecond, func(input Input) {
					onInput(input)
					time.Sleep(time.Duration(len(input.Frame)) * time.Microsecond)
					if input.Run != nil {
						input.Run()
					}
				})
			}
		}()
		test(b)
		b.Close()
		time.Sleep(time.Hour)
		close(done)
	})
}

func floodUntil(b *Inbox, peer string, cost time.Duration, end time.Time) {
	for frame := make([]byte, cost.Microseconds()); time.Now().Before(end); {
		b.PushFromPeer(Input{Peer: peer, Frame: frame})
	}
}

func measureDelay(push func(run func())) time.Duration {
	start, delay := time.Now(), make(chan time.Duration)
	push(func() { delay <- time.Since(start) })
	return <-delay
}

func TestFloodingPeersDelayAnotherSourceByOneInput(t *testing.T) {
	const floodCost = time.Millisecond
	runWithInbox(t, func(Input) {}, func(b *Inbox) {
		for index := range 39 {
			go floodUntil(b, fmt.Sprint("faulty-", index), floodCost, time.Now().Add(3*time.Second))
		}
		pushFromPeer := func(run func()) { b.PushFromPeer(Input{Peer: "honest", Run: run}) }
		for range 20 {
			time.Sleep(137 * time.Millisecond)
			require.LessOrEqual(t, measureDelay(b.PushCompletion), floodCost)
			require.LessOrEqual(t, measureDelay(b.PushFromClient), floodCost)
			require.LessOrEqual(t, measureDelay(pushFromPeer), floodCost)
		}
		time.Sleep(time.Minute) // The floods end.
	})
}

func TestOnePeerUsesAtMostItsShareOfTheThread(t *testing.T) {
	const duration = 20 * time.Second
	for _, cost := range []time.Duration{10 * time.Microsecond, time.Millisecond, 200 * time.Millisecond} {
		var usedTime atomic.Int64
		runWithInbox(t, func(Input) { usedTime.Add(int64(cost + inputOverhead)) }, func(b *Inbox) {
			b.PushFromPeer(Input{Peer: "honest"})
			floodUntil(b, "faulty", cost, time.Now().Add(duration))
			require.InDelta(t, duration/peerShareDivisor+peerBurst, usedTime.Load(), float64(2*time.Second), cost)
			require.Equal(t, []string{"faulty"}, b.ListRateLimitedPeers(time.Minute))
			time.Sleep(2 * time.Minute)
			require.Empty(t, b.ListRateLimitedPeers(time.Minute))
		})
	}
}

func TestDeferredWorkCountsTowardThePeersShare(t *testing.T) {
	runWithInbox(t, func(Input) {}, func(b *Inbox) {
		b.PushFromPeer(Input{Peer: "honest"})
		b.PushFromPeer(Input{Peer: "faulty"})
		time.Sleep(time.Second)             // Simulated time, in which both inputs are served.
		b.ChargePeer("honest", time.Minute) // One pause of the process.
		for range 1000 {
			b.ChargePeer("faulty", time.Millisecond)
		}
		require.Equal(t, []string{"faulty"}, b.ListRateLimitedPeers(time.Minute))
		delay := measureDelay(func(run func()) { b.PushFromPeer(Input{Peer: "faulty", Run: run}) })
		require.GreaterOrEqual(t, delay, (time.Second-peerBurst)*peerShareDivisor)
	})
}

func TestAPauseDuringOneInputDoesNotRateLimitItsSender(t *testing.T) {
	runWithInbox(t, func(Input) {}, func(b *Inbox) {
		b.PushFromPeer(Input{Peer: "honest", Run: func() { time.Sleep(time.Minute) }})
		time.Sleep(time.Minute + time.Millisecond)
		require.Empty(t, b.ListRateLimitedPeers(time.Hour))
	})
}

func TestInputsOfOnePeerKeepTheirOrderAndAreNeverDropped(t *testing.T) {
	var received, expected []int
	runWithInbox(t, func(input Input) { received = append(received, len(input.Frame)) }, func(b *Inbox) {
		for index := range 10 * maxQueuedInputs {
			expected = append(expected, index)
			b.PushFromPeer(Input{Peer: "peer", Frame: make([]byte, index)})
		}
		measureDelay(func(run func()) { b.PushFromPeer(Input{Peer: "peer", Run: run}) })
		require.True(t, slices.Equal(append(expected, 0), received))
	})
}

func TestAFullQueueBlocksOnlyItsOwnPeerUntilClose(t *testing.T) {
	for frameBytes, expectedCount := range map[int]int64{1: maxQueuedInputs, maxQueuedBytes / 2: 2, 10 << 20: 1} {
		synctest.Test(t, func(t *testing.T) {
			b := New(func() time.Duration { return 0 })
			var queuedCount atomic.Int64
			go func() {
				for frame := make([]byte, frameBytes); queuedCount.Load() <= expectedCount; queuedCount.Add(1) {
					b.PushFromPeer(Input{Peer: "faulty", Frame: frame})
				}
			}()
			synctest.Wait()
			require.Equal(t, expectedCount, queuedCount.Load())
			b.PushFromPeer(Input{Peer: "honest", Frame: []byte{1}})
			b.Close()
		})
	}
}

func BenchmarkPushAndServe(b *testing.B) {
	var now time.Duration
	start, frame := time.Now(), make([]byte, 150)
	inputs := New(func() time.Duration { return now + time.Since(start) })
	b.ReportAllocs()
	for b.Loop() {
		now += time.Millisecond
		inputs.PushFromPeer(Input{Peer: "peer", Frame: frame})
		<-inputs.GetReadySignal()
		inputs.Serve(time.Millisecond, func(Input) {})
	}
}
