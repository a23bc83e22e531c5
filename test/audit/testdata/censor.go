package node

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// censor is the network of a faulty validator. It neither broadcasts, relays nor serves a batch of victim, and helps to
// skip no proposer.
type censor struct {
	meshNetwork
	victim string
}

func (c censor) Send(peer string, isBulk bool, data []byte) {
	frame, err := wire.DecodeFrame(data)
	if err != nil {
		panic(err)
	}
	kept := slices.DeleteFunc(frame.Messages, c.removeCensored)
	c.meshNetwork.Send(peer, isBulk, wire.EncodeFrame(frame.SenderHeight, kept...))
}

// removeCensored reports whether nothing remains of message.
func (c censor) removeCensored(message wire.Message) bool {
	switch message := message.(type) {
	case *wire.Relayed:
		return c.removeCensored(message.Content)
	case *wire.Batches:
		message.Encoded = slices.DeleteFunc(message.Encoded, func(encoded []byte) bool {
			batch, err := chain.DecodeBatch(encoded)
			return err == nil && batch.Signer == c.victim
		})
		return len(message.Encoded) == 0
	case *wire.Skip:
		return true
	}
	return false
}
