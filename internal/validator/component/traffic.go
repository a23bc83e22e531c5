package component

import (
	"math"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Traffic counts the bytes that a validator exchanges with each peer, by kind of message. Sent bytes are those that were
// passed to the Network, which may drop them. It is safe for concurrent use.
type Traffic struct {
	countersByPeer sync.Map // Of *peerCounters.
}

type peerCounters struct{ sent, received ByteCounters }

// ByteCounters holds the bytes of one direction, by wire.GetKind.
type ByteCounters [math.MaxUint8 + 1]atomic.Uint64

// AddMessage counts an encoded message. That of a heartbeat is empty.
func (c *ByteCounters) AddMessage(encoded []byte) {
	if len(encoded) > 0 {
		c[wire.GetKind(encoded)].Add(uint64(len(encoded)))
	}
}

func (t *Traffic) getCounters(peer string) *peerCounters {
	counters, found := t.countersByPeer.Load(peer)
	if !found {
		counters, _ = t.countersByPeer.LoadOrStore(peer, new(peerCounters))
	}
	return counters.(*peerCounters)
}

// AddSentFrame counts a frame of encoded messages.
func (t *Traffic) AddSentFrame(peer string, messages ...[]byte) {
	sent := &t.getCounters(peer).sent
	sent[wire.TypeFrameHeader].Add(wire.HeaderBytes)
	for _, message := range messages {
		sent.AddMessage(message)
	}
}

// DecodeReceivedFrame is wire.DecodeFrame, and counts the frame's valid messages.
func (t *Traffic) DecodeReceivedFrame(peer string, data []byte) (wire.Frame, error) {
	received := &t.getCounters(peer).received
	received[wire.TypeFrameHeader].Add(wire.HeaderBytes)
	return wire.InspectFrame(data, received.AddMessage)
}

// TrafficKey identifies a total of Traffic.
type TrafficKey struct {
	// Site is that of the peers, or "" for those that are not validators.
	Site, Kind string
	IsSent     bool
}

// SumBySite returns the totals that are not 0, with the sites that the peers have in epoch.
func (t *Traffic) SumBySite(epoch *chain.Epoch) map[TrafficKey]uint64 {
	totals := map[TrafficKey]uint64{}
	for peer, value := range t.countersByPeer.Range {
		var site string
		if index, isMember := epoch.FindValidator(peer.(string)); isMember {
			site = epoch.Validators[index].Site
		}
		counters := value.(*peerCounters)
		for isSent, byKind := range map[bool]*ByteCounters{true: &counters.sent, false: &counters.received} {
			for kind := range byKind {
				if byteCount := byKind[kind].Load(); byteCount > 0 {
					totals[TrafficKey{site, wire.Type(kind).GetName(), isSent}] += byteCount
				}
			}
		}
	}
	return totals
}
