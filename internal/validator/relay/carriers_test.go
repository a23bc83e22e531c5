package relay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// countSiteCopies returns how many batches the validators of site have received in all.
func (m *mesh) countSiteCopies(site int) (copyCount int) {
	for _, messages := range m.received[site*siteSize : (site+1)*siteSize] {
		for _, message := range messages {
			copyCount += len(message.(*wire.Batches).Encoded)
		}
	}
	return copyCount
}

// requestEverywhere asks every validator of site 1, on every path, to pass batch to its site and to site 2.
func (m *mesh) requestEverywhere(batch *chain.Batch) {
	for receiver := siteSize; receiver < 2*siteSize; receiver++ {
		for path := range uint8(pathThreeQuarters + 1) {
			m.handleRequest(0, receiver, wire.Relayed{
				Hop: wire.HopCross, Path: path, Route: []byte{wire.NoSite, 0, 1}, Content: wire.NewBatches([]*chain.Batch{batch}),
			})
		}
	}
	m.runFor(200 * time.Millisecond)
}

func TestOnlyTheCarrierMultipliesABatchAndOnlyOnce(t *testing.T) {
	// A small batch has one carrier in bundles and one in its lane.
	for byteCount, carrierCount := range map[int]int{300: 2, component.StripedBytes: 1} {
		m := newMesh(t)
		batch := m.buildBatch(0, byteCount)
		m.requestEverywhere(batch)
		require.Positive(t, m.crossingCounts[2])
		require.LessOrEqual(t, m.crossingCounts[2], carrierCount)
		require.LessOrEqual(t, m.countSiteCopies(2), carrierCount*(siteSize+1))

		clear(m.received)
		m.requestEverywhere(batch)
		require.Zero(t, m.countReceived(), "a replay causes no message")

		m.setHeight(termHeights)
		m.requestEverywhere(batch)
		require.Positive(t, m.countSiteCopies(2), "a later term serves the validators whose pools were full")
	}
}

func TestNeighborCannotMakeEveryMemberMultiplyItsBatches(t *testing.T) {
	const faulty, batchCount = 0, 200
	m := newMesh(t)
	for range batchCount {
		content := wire.NewBatches([]*chain.Batch{m.buildBatch(faulty, 12_000)})
		for receiver := 1; receiver < siteSize; receiver++ {
			m.handleRequest(faulty, receiver, wire.Relayed{Hop: wire.HopDistribute, Path: pathStriped, Content: content})
		}
	}
	m.runFor(200 * time.Millisecond)
	require.Less(t, m.countSiteCopies(0), 3*batchCount*(siteSize-1)/2)
}

func TestCarrierKeepsAShareForEachSignerAndAdmitsThePeakLoad(t *testing.T) {
	const faulty, honest, byteCount, copyCount = 1, 2, 12_000, 20
	m := newMesh(t)
	isCarried := func(signer int) bool {
		return len(m.routers[0].claimTask(taskDistribute, []*chain.Batch{m.buildBatch(signer, byteCount)}, copyCount)) == 1
	}
	// At 200,000 transfers a second, one of twenty carriers gets a batch every 4.6 ms.
	for range 500 {
		m.now += 4600 * time.Microsecond
		require.True(t, isCarried(honest))
	}
	m.now += time.Second
	carriedCount := 0
	for isCarried(faulty) {
		carriedCount++
	}
	require.Less(t, carriedCount*byteCount*copyCount, carrierBytesPerSecond/2)
	require.True(t, isCarried(honest))
}

func TestCarrierSendsFewFramesUnderHighLoadWhateverTheSizeOfTheBatches(t *testing.T) {
	const messageInterval, duration, proposer = 10 * time.Millisecond, 600 * time.Millisecond, 1
	for _, byteCount := range []int{300, component.BulkBytes} {
		m := newMesh(t)
		m.setHighLoad(true)
		carrier := m.routers[0]
		carrier.HandleTurn(component.Turn{UpcomingProposers: []int{proposer}})
		for range duration / messageInterval {
			carrier.distributeBatches(pathStriped, []*chain.Batch{m.buildBatch(0, byteCount)})
			m.runFor(messageInterval)
		}
		maxFrameCount := (siteSize-2)*(duration/highLoadDelay) + duration/stripedDelay
		require.LessOrEqual(t, carrier.env.Outbox.FrameCounts[component.ClassData], uint64(maxFrameCount))
		m.runFor(highLoadDelay)
		require.Equal(t, (siteSize-1)*int(duration/messageInterval), m.countSiteCopies(0))
	}
}

func TestEncoderReusesBytesOnlyForTheSameHeaderAndBatches(t *testing.T) {
	m := newMesh(t)
	first, second := m.buildBatch(0, 300), m.buildBatch(1, 300)
	var encoder requestEncoder
	encode := func(hop wire.Hop, batches ...*chain.Batch) []byte {
		request := &wire.Relayed{Hop: hop, Content: wire.NewBatches(batches)}
		encoded := encoder.encodeRequest(recentSend{request: request, batches: batches})
		require.Equal(t, wire.EncodeMessage(request), encoded)
		return encoded
	}
	require.Same(t, &encode(wire.HopCross, first)[0], &encode(wire.HopCross, first)[0])
	encode(wire.HopCross, second)
	encode(wire.HopCross, second, first)
	encode(wire.HopDistribute, second, first)
}
