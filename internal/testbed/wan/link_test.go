package wan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// sendPackets offers count packets of 1250 bytes at the given interval, and returns the delivery
// times and delays of those that arrive, in sending order.
func sendPackets(tested *link, count int, interval time.Duration) (deliveries, delays []time.Duration) {
	tested.random = rand.New(rand.NewPCG(1, 2))
	for index := range count {
		arrival := time.Duration(index) * interval
		tested.offerPacket(arrival, 0, &packet{byteCount: 1250}, func(sent *packet) {
			deliveries, delays = append(deliveries, sent.delivery), append(delays, sent.delivery-arrival)
		})
	}
	return deliveries, delays
}

func TestJitterKeepsOrder(t *testing.T) {
	tested := &link{conditions: Conditions{RateMbit: 1000, Delay: 40 * time.Millisecond, Jitter: time.Millisecond}}
	deliveries, delays := sendPackets(tested, 10_000, 200*time.Microsecond)
	require.Len(t, deliveries, 10_000)
	require.True(t, slices.IsSorted(deliveries))
	require.GreaterOrEqual(t, slices.Min(delays), 40*time.Millisecond)
	require.LessOrEqual(t, slices.Max(delays), 41010*time.Microsecond)
	require.Greater(t, slices.Max(delays)-slices.Min(delays), 800*time.Microsecond)
}

func TestRateLimitHasBoundedQueue(t *testing.T) {
	for conditions, queueDelay := range map[Conditions]time.Duration{
		{RateMbit: 1}:  524 * time.Millisecond,
		{RateMbit: 30}: minQueueDuration,
		{RateMbit: 1, QueueDuration: 30 * time.Second}: 30 * time.Second,
	} {
		tested, rateMbit := &link{conditions: conditions}, conditions.RateMbit
		deliveries, delays := sendPackets(tested, 100_000, 100*time.Microsecond) // 100 Mbit/s for 10 s.
		require.InEpsilon(t, rateMbit, float64(tested.counters.Bytes)*8/1e6/deliveries[len(deliveries)-1].Seconds(),
			0.001)
		require.InEpsilon(t, queueDelay, slices.Max(delays), 0.03)
		require.EqualValues(t, 100_000, tested.counters.Packets+tested.counters.QueueDrops)
	}
}

func TestHigherRateDropsNothingForTheEarlierBacklog(t *testing.T) {
	tested := &link{conditions: Conditions{RateMbit: 1}}
	deliveries, _ := sendPackets(tested, 1000, 0)
	tested.setConditions(Conditions{RateMbit: 1000})
	later, _ := sendPackets(tested, 1000, 0)
	require.Len(t, later, 1000)
	require.True(t, slices.IsSorted(append(deliveries, later...)))
}

func TestLossAndReorderingMatchTheirProbabilities(t *testing.T) {
	tested := &link{conditions: Conditions{RateMbit: 1000, LossProbability: 0.01, ReorderProbability: 0.02}}
	deliveries, _ := sendPackets(tested, 200_000, time.Millisecond)
	overtakenCount := 0
	for index := range len(deliveries) - 1 {
		if deliveries[index] > deliveries[index+1] {
			overtakenCount++
		}
	}
	require.InEpsilon(t, 2000, tested.counters.LostPackets, 0.1)
	require.InEpsilon(t, 4000, overtakenCount, 0.1)
}

func TestBusyMachinesGetEqualSharesOfLink(t *testing.T) {
	tested := &link{conditions: Conditions{RateMbit: 1, MachineQueuePackets: 4}, random: rand.New(rand.NewPCG(1, 2))}
	// Machines 0 and 1 offer 10 and 1 Mbit/s for 10 s, and machine 2 offers 0.1.
	intervalsMs, sentCounts := []int{1, 10, 100}, make([]int, 3)
	for nowMs := range 10_000 {
		for machine, intervalMs := range intervalsMs {
			if nowMs%intervalMs == 0 {
				offered := &packet{frame: []byte{byte(machine)}, byteCount: 1250}
				tested.offerPacket(time.Duration(nowMs)*time.Millisecond, machine, offered,
					func(sent *packet) { sentCounts[sent.frame[0]]++ })
			}
		}
	}
	require.InDeltaSlice(t, []int{450, 450, 100}, sentCounts, 2)
	require.Equal(t, 4*linkMTU, tested.conditions.GetMachineQueueBytes(20))
	require.Equal(t, 6250, tested.conditions.GetMachineQueueBytes(1))
}
