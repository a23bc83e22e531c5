package pipeline

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// maxFutureBytes bounds the future messages of each peer.
	maxFutureBytes = 1 << 20
	// A message counts as at least minMessageBytes, which its entry in the queue takes.
	minMessageBytes = 96
)

// FutureMessage is a proposal, votes or an abstention for a height whose epoch and schedule were not known on arrival.
type FutureMessage struct {
	Sender    peers.Source
	ArrivalMs int64

	height  uint64
	voters  chain.Bitmap // Empty unless the message holds votes.
	encoded []byte       // A frame of its own, so that it retains no other message.
}

// DecodeMessage returns the message.
func (m FutureMessage) DecodeMessage() wire.Message {
	frame, err := wire.DecodeFrame(m.encoded)
	if err != nil {
		panic("pipeline: future message does not decode: " + err.Error())
	}
	return frame.Messages[0]
}

// futureQueue keeps the messages for the heights just above those in flight.
type futureQueue struct {
	messages    []FutureMessage
	bytesByPeer map[*peers.Peer]int
}

func (q *futureQueue) addMessage(
	sender peers.Source, message wire.Message, height uint64, voters chain.Bitmap, arrivalMs int64,
) {
	encoded, queuedBytes := wire.EncodeFrame(0, message), q.bytesByPeer[sender.Peer]
	if byteCount := max(len(encoded), minMessageBytes); queuedBytes == 0 || queuedBytes+byteCount <= maxFutureBytes {
		q.bytesByPeer[sender.Peer] += byteCount
		q.messages = append(q.messages, FutureMessage{sender, arrivalMs, height, slices.Clone(voters), encoded})
	}
}

// takeMessages removes and returns the messages through maxHeight.
func (q *futureQueue) takeMessages(maxHeight uint64) (ready []FutureMessage) {
	q.messages = slices.DeleteFunc(q.messages, func(message FutureMessage) bool {
		if message.height <= maxHeight {
			ready = append(ready, message)
			q.bytesByPeer[message.Sender.Peer] -= max(len(message.encoded), minMessageBytes)
		}
		return message.height <= maxHeight
	})
	return ready
}

// forgetPeer drops the peer's messages, or reconnecting would renew its share of the queue.
func (q *futureQueue) forgetPeer(p *peers.Peer) {
	q.messages = slices.DeleteFunc(q.messages, func(message FutureMessage) bool { return message.Sender.Peer == p })
	delete(q.bytesByPeer, p)
}

// appendVotesOf appends the unverified votes of validator while votes has fewer than maxCount.
func (q *futureQueue) appendVotesOf(votes []chain.Vote, validator, maxCount int) []chain.Vote {
	for _, message := range q.messages {
		if !message.voters.Has(validator) || len(votes) >= maxCount {
			continue
		}
		for _, vote := range message.DecodeMessage().(*wire.Votes).ListVotes() {
			if vote.Validator == validator {
				votes = append(votes, vote)
			}
		}
	}
	return votes
}
