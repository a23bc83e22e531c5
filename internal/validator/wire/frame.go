// Package wire encodes the messages between validators. A frame holds the format version, the
// sender's committed height, and any number of messages, so that several can share one packet.
package wire

import (
	"bytes"
	"encoding/binary"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const (
	// Version is the first byte of every frame.
	Version = 1
	// HeaderBytes is the size of a frame without messages.
	HeaderBytes = 9
	// MaxFrameMessages bounds the work that one frame can cause.
	MaxFrameMessages = 1024
)

// Type is the first byte of a message.
type Type uint8

// The message types. Their numbers are part of the peer protocol and never change.
const (
	TypeProposal          Type = 1
	TypeVotes             Type = 2
	TypeBatches           Type = 3
	TypeRelayed           Type = 4
	TypeVoters            Type = 5
	TypeEvidence          Type = 6
	TypeStalled           Type = 7
	TypeFetch             Type = 8
	TypeManifest          Type = 9
	TypeProbe             Type = 10
	TypeBlocksRequest     Type = 11
	TypeBlocksResponse    Type = 12
	TypeRejoinRequest     Type = 13
	TypeRejoinAnswer      Type = 14
	TypeRoundAnswer       Type = 15
	TypeAbstention        Type = 16
	TypeTip               Type = 17
	TypeConflictingCommit Type = 18
	TypeFork              Type = 19
	TypeProposalV2        Type = 24
	TypeSkip              Type = 25
	TypeSnapshotRequest   Type = 32
	TypeSnapshotOffer     Type = 33
	TypePartRequest       Type = 34
	TypePartChunk         Type = 35
)

// Message is one element of a frame.
type Message interface {
	GetType() Type
	codec.Encoder
}

// readers holds the decoder of each Type; every message file registers its own.
var readers = map[Type]func(*codec.Reader) Message{}

func registerReader[M Message](messageType Type, read func(*codec.Reader) M) {
	readers[messageType] = func(r *codec.Reader) Message { return read(r) }
	registerTypeName[M](messageType)
}

// Frame is a decoded frame. Its messages alias the frame's bytes.
type Frame struct {
	SenderHeight uint64
	Messages     []Message
}

// EncodeMessage returns the bytes that message occupies in a frame.
func EncodeMessage(message Message) []byte {
	w := &codec.Writer{Buffer: make([]byte, 0, estimateBytes(message))}
	putMessage(w, message)
	return w.Buffer
}

// estimateBytes is at least the encoded size of batches and of votes, which are most messages.
func estimateBytes(message Message) int {
	const envelopeBytes, otherBytes = 128, 256
	switch message := message.(type) {
	case *Relayed:
		return len(message.Route) + estimateBytes(message.Content)
	case *Batches:
		return envelopeBytes + 4*len(message.Encoded) + message.CountBytes()
	case *Votes:
		return envelopeBytes + len(message.Signatures)*len(chain.Signature{})
	}
	return otherBytes
}

func putMessage(w *codec.Writer, message Message) {
	w.PutUint8(uint8(message.GetType()))
	message.EncodeTo(w)
}

// JoinFrame returns a frame of messages that EncodeMessage has encoded.
func JoinFrame(senderHeight uint64, messages ...[]byte) []byte {
	size := HeaderBytes
	for _, message := range messages {
		size += len(message)
	}
	w := codec.Writer{Buffer: make([]byte, 0, size)}
	w.PutUint8(Version)
	w.PutUint64(senderHeight)
	for _, message := range messages {
		w.PutFixed(message)
	}
	return w.Buffer
}

// ReuseOrJoinFrame is JoinFrame, but returns previous, which is nil or a frame, if that has the same bytes.
func ReuseOrJoinFrame(previous []byte, senderHeight uint64, messages ...[]byte) []byte {
	if previous == nil || binary.BigEndian.Uint64(previous[1:]) != senderHeight {
		return JoinFrame(senderHeight, messages...)
	}
	remaining, isEqual := previous[HeaderBytes:], true
	for index := 0; index < len(messages) && isEqual; index++ {
		remaining, isEqual = bytes.CutPrefix(remaining, messages[index])
	}
	if isEqual && len(remaining) == 0 {
		return previous
	}
	return JoinFrame(senderHeight, messages...)
}

// EncodeFrame returns a frame of messages.
func EncodeFrame(senderHeight uint64, messages ...Message) []byte {
	w := &codec.Writer{Buffer: JoinFrame(senderHeight)}
	for _, message := range messages {
		putMessage(w, message)
	}
	return w.Buffer
}

// DecodeFrame decodes a frame and checks the form of its messages, but no signature.
func DecodeFrame(data []byte) (Frame, error) { return InspectFrame(data, func([]byte) {}) }

// InspectFrame is DecodeFrame, and passes the bytes of each valid message to inspect.
func InspectFrame(data []byte, inspect func(encoded []byte)) (Frame, error) {
	return codec.Decode(data, func(r *codec.Reader) Frame {
		r.ReadVersion("frame", Version)
		frame := Frame{SenderHeight: r.ReadUint64()}
		for r.CountRemainingBytes() > 0 && r.GetError() == nil {
			if len(frame.Messages) == MaxFrameMessages {
				r.Fail("frame has more than %d messages", MaxFrameMessages)
			}
			start := len(data) - r.CountRemainingBytes()
			frame.Messages = append(frame.Messages, readMessage(r, Type(r.ReadUint8())))
			if r.GetError() == nil {
				inspect(data[start : len(data)-r.CountRemainingBytes()])
			}
		}
		return frame
	})
}

func readMessage(r *codec.Reader, messageType Type) Message {
	read := readers[messageType]
	if read == nil {
		r.Fail("message type %d is unknown", messageType)
		return nil
	}
	return read(r)
}
