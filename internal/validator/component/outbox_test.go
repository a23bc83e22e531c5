package component

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

type sentFrame struct {
	peer   string
	isBulk bool
	data   []byte
}

// frameLog is a Network that records the frames.
type frameLog []sentFrame

func (l *frameLog) Send(peer string, isBulk bool, frame []byte) {
	*l = append(*l, sentFrame{peer, isBulk, frame})
}

func TestMessagesForOnePeerShareAFrameAtTheEarliestDeadline(t *testing.T) {
	var sent frameLog
	outbox := NewOutbox(&sent)
	outbox.SenderHeight = 5
	outbox.Enqueue("a", ClassData, []byte{1}, 3*time.Second)
	outbox.Enqueue("b", ClassData, []byte{2}, 4*time.Second)
	outbox.Enqueue("a", ClassConsensus, []byte{3}, 2*time.Second)
	require.Equal(t, 2*time.Second, outbox.Flush(time.Second))
	require.Empty(t, sent)
	require.Equal(t, 4*time.Second, outbox.Flush(2*time.Second))
	outbox.Expedite("b")
	require.Equal(t, Never, outbox.Flush(2*time.Second))
	require.Equal(t, frameLog{
		{"a", false, wire.JoinFrame(5, []byte{1, 3})}, {"b", false, wire.JoinFrame(5, []byte{2})},
	}, sent)
	require.Equal(t, [3]uint64{ClassData: 1, ClassConsensus: 1}, outbox.FrameCounts)
}

func TestOnlyLargeDataThatIsDueTakesTheBulkLane(t *testing.T) {
	var sent frameLog
	outbox := NewOutbox(&sent)
	outbox.Send("data", ClassData, &wire.Batches{Encoded: [][]byte{make([]byte, BulkBytes)}})
	outbox.Enqueue("queued", ClassData, make([]byte, BulkBytes), time.Millisecond)
	outbox.Send("votes", ClassConsensus, &wire.Batches{Encoded: [][]byte{make([]byte, BulkBytes)}})
	outbox.Flush(time.Millisecond)
	require.Len(t, sent, 3)
	for _, frame := range sent {
		require.Equal(t, frame.peer == "data", frame.isBulk)
	}
}

func TestManyMessagesAreSplitIntoFramesThatDecode(t *testing.T) {
	const messageCount = 2*wire.MaxFrameMessages + 1
	var sent frameLog
	outbox := NewOutbox(&sent)
	for nonce := range uint64(messageCount) {
		outbox.Send("a", ClassControl, &wire.RejoinRequest{Nonce: nonce})
	}
	outbox.Flush(0)
	var expectedNonce uint64
	for _, encoded := range sent {
		frame, err := wire.DecodeFrame(encoded.data)
		require.NoError(t, err)
		for _, message := range frame.Messages {
			require.Equal(t, &wire.RejoinRequest{Nonce: expectedNonce}, message)
			expectedNonce++
		}
	}
	require.EqualValues(t, messageCount, expectedNonce)
}

func TestVotesNeverWaitBehindMuchData(t *testing.T) {
	var sent frameLog
	outbox := NewOutbox(&sent)
	data, vote := make([]byte, maxSharedDataBytes), []byte{1}
	outbox.Enqueue("peer", ClassData, data, time.Second)
	outbox.Enqueue("peer", ClassData, data, time.Second)
	outbox.Enqueue("peer", ClassConsensus, vote, 0)
	outbox.Flush(0)
	require.Equal(t, frameLog{{"peer", true, wire.JoinFrame(0, data, data)}, {"peer", false, wire.JoinFrame(0, vote)}}, sent)
}

func TestConsecutivePeersShareAFrameOnlyIfItsBytesAreEqual(t *testing.T) {
	var sent frameLog
	outbox := NewOutbox(&sent)
	for index, step := range []struct {
		height   uint64
		messages [][]byte
		isShared bool
	}{
		{0, [][]byte{{1, 2}, {3}}, false},
		{0, [][]byte{{1}, {2, 3}}, true},
		{1, [][]byte{{1, 2, 3}}, false},
		{1, [][]byte{{1, 2}}, false},
		{1, [][]byte{{1, 2}, {3}}, false},
		{1, [][]byte{{1, 4}, {3}}, false},
		{1, [][]byte{nil}, false},
		{1, [][]byte{nil}, true},
	} {
		outbox.SenderHeight = step.height
		for _, message := range step.messages {
			outbox.Enqueue("peer", ClassControl, message, 0)
		}
		outbox.Flush(0)
		require.Equal(t, wire.JoinFrame(step.height, step.messages...), sent[index].data)
		require.Equal(t, step.isShared, index > 0 && &sent[index].data[0] == &sent[index-1].data[0], "step %d", index)
	}
}
