package component

import (
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Never is the deadline of a component that has nothing scheduled.
const Never = time.Duration(math.MaxInt64)

// StripedBytes is the size from which the bytes of a batch or a bundle cost more than its frames. It crosses into
// each site once, at changing validators, and is decoded off the validator's thread.
const StripedBytes = 8 << 10

// BulkBytes is just below the initial congestion window. Data of this size takes the bulk
// connection, and may need several round trips to cross a link.
const BulkBytes = 13 << 10

// maxQueueBytes is the size at which a peer's queue leaves before its deadline.
const maxQueueBytes = 128 << 10

// maxSharedDataBytes of data share a frame with votes. More takes the bulk connection, so that no vote waits behind it.
const maxSharedDataBytes = 32 << 10

// Class is the kind of a message. A frame counts as the highest class that it holds.
type Class uint8

// The classes.
const (
	ClassControl Class = iota
	ClassData
	ClassConsensus
)

// throttledTypes are the messages outside ClassConsensus that a throttled peer does not get. The answers to
// requests from before the throttle would fill its links for seconds.
var throttledTypes = []wire.Type{
	wire.TypeRelayed, wire.TypeInventory, wire.TypePull, wire.TypeFetch, wire.TypeSkip, wire.TypeBatches, wire.TypeManifest,
	wire.TypeStalled,
}

// Network sends frames to peers. Send never blocks, may drop the frame, and is safe for concurrent use. It must not
// change the frame, which other peers may get too.
type Network interface {
	Send(peer string, isBulk bool, frame []byte)
}

type peerQueue struct {
	peer string
	// data holds the messages of ClassData, and others the rest, whose highest class is class.
	data, others     [][]byte
	dataBytes, bytes int
	class            Class
	deadline         time.Duration
}

// Outbox joins the messages for each peer into frames, because a packet costs more than its bytes.
// A message waits until its own deadline or an earlier one for the same peer.
type Outbox struct {
	network Network
	queues  map[string]*peerQueue
	pending []*peerQueue // The nonempty queues.
	// spareQueues are empty, and keep the arrays of their lists.
	spareQueues []*peerQueue
	// lastFrame and lastBulkFrame are sent again if the next peer gets the same bytes, as the peers of a relay do.
	lastFrame, lastBulkFrame []byte
	// IsMuted drops the messages by which this validator helps others to commit, as in a rehearsed stop.
	IsMuted bool
	// ThrottledPeers get only control messages, blocks and the messages of forwarding.
	ThrottledPeers map[string]bool
	// TakePaced, if not nil, gets each message first, and reports whether it sends that itself.
	TakePaced func(peer string, class Class, message []byte) bool
	// SenderHeight goes into each frame's header.
	SenderHeight uint64
	// FrameCounts counts the sent frames by Class.
	FrameCounts [ClassConsensus + 1]uint64
	// CrossSiteBatchBytes counts the batch bytes that their senders say go to other sites.
	CrossSiteBatchBytes uint64
	Traffic             Traffic
}

// NewOutbox returns an empty outbox.
func NewOutbox(network Network) *Outbox {
	return &Outbox{network: network, queues: map[string]*peerQueue{}}
}

// Send queues message for the next Flush. Data of BulkBytes leaves at once.
func (o *Outbox) Send(peer string, class Class, message wire.Message) {
	o.SendEncoded(peer, class, wire.EncodeMessage(message))
}

// SendEncoded is Send for a result of wire.EncodeMessage, which other peers may get too.
func (o *Outbox) SendEncoded(peer string, class Class, encoded []byte) {
	if class == ClassData && len(encoded) >= BulkBytes {
		o.SendBulk(peer, encoded)
	} else {
		o.Enqueue(peer, class, encoded, 0)
	}
}

// SendHeartbeat makes a frame leave for peer at the next Flush, with no message unless one is queued.
func (o *Outbox) SendHeartbeat(peer string) { o.Enqueue(peer, ClassControl, nil, 0) }

// Enqueue queues an encoded message for the first Flush at or after deadline.
func (o *Outbox) Enqueue(peer string, class Class, message []byte, deadline time.Duration) {
	if len(message) > 0 && o.isWithheld(peer, class, message) {
		return
	}
	queue := o.queues[peer]
	if queue == nil {
		queue = o.addQueue(peer)
	}
	if class == ClassData {
		queue.data = append(queue.data, message)
		queue.dataBytes += len(message)
	} else {
		queue.others = append(queue.others, message)
		queue.class = max(queue.class, class)
	}
	queue.bytes += len(message)
	queue.deadline = min(queue.deadline, deadline)
	if queue.bytes >= maxQueueBytes || len(queue.data)+len(queue.others) == wire.MaxFrameMessages {
		o.sendQueue(queue)
	}
}

func (o *Outbox) addQueue(peer string) (queue *peerQueue) {
	if last := len(o.spareQueues) - 1; last >= 0 {
		queue = o.spareQueues[last]
		o.spareQueues = o.spareQueues[:last]
	} else {
		queue = new(peerQueue)
	}
	queue.peer = peer
	queue.deadline = Never
	o.queues[peer] = queue
	o.pending = append(o.pending, queue)
	return queue
}

// helpsToCommit is false for batches, which a muted validator sends only for its own clients.
func helpsToCommit(class Class, messageType wire.Type) bool {
	return class == ClassConsensus && messageType != wire.TypeStalled || messageType == wire.TypeInventory
}

// isThrottled reports whether peer is throttled and message pushes, or asks for, a part of the heights in flight.
func (o *Outbox) isThrottled(peer string, class Class, message []byte) bool {
	return o.ThrottledPeers[peer] && (class == ClassConsensus || slices.Contains(throttledTypes, wire.Type(message[0])))
}

// SendBulk sends an encoded message of ClassData at once, on the bulk connection.
func (o *Outbox) SendBulk(peer string, message []byte) {
	if o.isWithheld(peer, ClassData, message) {
		return
	}
	o.SendBulkFrame(peer, message)
}

// SendSeparately sends a message of ClassConsensus at once, on the bulk connection.
func (o *Outbox) SendSeparately(peer string, message wire.Message) {
	if encoded := wire.EncodeMessage(message); !o.isWithheld(peer, ClassConsensus, encoded) {
		o.SendBulkFrame(peer, encoded)
	}
}

// isWithheld reports whether message is dropped, or TakePaced has taken it.
func (o *Outbox) isWithheld(peer string, class Class, message []byte) bool {
	return o.IsMuted && helpsToCommit(class, wire.Type(message[0])) || o.isThrottled(peer, class, message) ||
		o.TakePaced != nil && o.TakePaced(peer, class, message)
}

// SendBulkFrame sends encoded messages at once, in one frame on the bulk connection, even to a throttled peer.
func (o *Outbox) SendBulkFrame(peer string, messages ...[]byte) {
	o.FrameCounts[ClassData]++
	o.Traffic.AddSentFrame(peer, messages...)
	o.lastBulkFrame = wire.ReuseOrJoinFrame(o.lastBulkFrame, o.SenderHeight, messages...)
	o.network.Send(peer, true, o.lastBulkFrame)
}

func (o *Outbox) sendQueue(queue *peerQueue) {
	messages, class := queue.others, queue.class
	if queue.dataBytes > maxSharedDataBytes {
		o.SendBulkFrame(queue.peer, queue.data...)
	} else if len(queue.data) > 0 { // A proposal follows its batches.
		queue.data = append(queue.data, messages...)
		messages = queue.data
		class = max(class, ClassData)
	}
	if len(messages) > 0 {
		o.FrameCounts[class]++
		o.Traffic.AddSentFrame(queue.peer, messages...)
		o.lastFrame = wire.ReuseOrJoinFrame(o.lastFrame, o.SenderHeight, messages...)
		o.network.Send(queue.peer, false, o.lastFrame)
	}
	clear(queue.data)
	clear(queue.others)
	*queue = peerQueue{peer: queue.peer, data: queue.data[:0], others: queue.others[:0]}
}

// Expedite makes everything queued for peer leave at the next Flush.
func (o *Outbox) Expedite(peer string) {
	if queue := o.queues[peer]; queue != nil {
		queue.deadline = 0
	}
}

// ExpediteAll makes everything queued leave at the next Flush.
func (o *Outbox) ExpediteAll() {
	for _, queue := range o.pending {
		queue.deadline = 0
	}
}

// Flush sends the queues whose deadline is at or before now, and returns the next deadline.
func (o *Outbox) Flush(now time.Duration) time.Duration {
	next := Never
	o.pending = slices.DeleteFunc(o.pending, func(queue *peerQueue) bool {
		if queue.deadline > now {
			next = min(next, queue.deadline)
			return false
		}
		o.sendQueue(queue)
		delete(o.queues, queue.peer)
		o.spareQueues = append(o.spareQueues, queue)
		return true
	})
	return next
}
