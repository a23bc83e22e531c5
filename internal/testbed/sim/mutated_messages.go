package sim

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// sendMutatedMessages sends one peer changed copies of the messages that the adversary has seen, and of rare ones.
func (p *attacker) sendMutatedMessages() {
	const messageCount = 12
	c := p.cluster
	receiver := drawElement(c.random, c.machines...)
	if c.history.getHeight() < 2 || p.connections[receiver.firm] == nil {
		return
	}
	c.recordFeature(featureMutatedMessage)
	candidates := slices.DeleteFunc(append(listSyntheticMessages(c), c.adversary.latestMessages[:]...),
		func(message wire.Message) bool { return message == nil })
	for range messageCount {
		message := mutateMessage(c.random, p.machine, drawElement(c.random, candidates...))
		if c.drawChance(0.3) {
			route := make([]byte, len(c.history.getEpoch(c.history.getHeight()).Sites))
			route[0] = wire.NoSite
			message = mutateMessage(c.random, p.machine, &wire.Relayed{
				Hop: wire.Hop(c.random.IntN(4)), Path: uint8(c.random.IntN(7)), OriginSite: uint8(p.site), Route: route,
				Content: message,
			})
		}
		p.injectMessages(receiver.firm, message)
	}
}

func listMutableFields(value reflect.Value) (fields []reflect.Value) {
	switch value.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !value.IsNil() {
			return listMutableFields(value.Elem())
		}
	case reflect.Struct:
		for index := range value.NumField() {
			if value.Type().Field(index).IsExported() {
				fields = append(fields, listMutableFields(value.Field(index))...)
			}
		}
	case reflect.Slice:
		if value.Len() > 0 {
			fields = listMutableFields(value.Index(0))
		}
		fields = append(fields, value)
	default:
		fields = append(fields, value)
	}
	return slices.DeleteFunc(fields, func(field reflect.Value) bool { return !field.CanSet() })
}

func mutateField(random *rand.Rand, field reflect.Value) {
	offset := random.Int64N(17) - 4
	switch {
	case field.CanInt():
		field.SetInt(drawElement(random, 0, 1, 2, 3, -1, 15, 16, 255, 65535, int64(chain.MaxRound), math.MaxInt32,
			math.MaxInt64, math.MinInt64, field.Int()+1, field.Int()-1, field.Int()+offset))
	case field.CanUint():
		field.SetUint(drawElement(random, 0, 1, 2, 3, 255, math.MaxUint32, math.MaxInt64, math.MaxUint64,
			field.Uint()+1, field.Uint()-1, field.Uint()+uint64(offset), field.Uint()+uint64(offset)))
	case field.Kind() == reflect.Bool:
		field.SetBool(!field.Bool())
	case field.Kind() == reflect.Slice && field.Len() > 0 && random.IntN(3) > 0:
		field.Set(drawElement(random, field.Slice(1, field.Len()), reflect.AppendSlice(field, field)))
	default:
		field.SetZero()
	}
}

// mutateMessage returns a copy of message with up to two changed fields. A proposal, vote or skip request then has
// valid signatures of sender.
func mutateMessage(random *rand.Rand, sender *machine, message wire.Message) wire.Message {
	frame, err := wire.DecodeFrame(wire.EncodeFrame(0, message))
	if err != nil {
		return message
	}
	message = frame.Messages[0]
	for range random.IntN(3) {
		if fields := listMutableFields(reflect.ValueOf(message)); len(fields) > 0 {
			mutateField(random, drawElement(random, fields...))
		}
	}
	switch typed := message.(type) {
	case *wire.Proposal:
		header := typed.CompactBlock.Header
		if random.IntN(2) == 0 {
			header.Height, header.Round = typed.Vote.Height, typed.Vote.Round
			_, header.Proposer = sender.findConsensusKey(header.Height)
		}
		typed.Vote.BlockHash = header.ComputeHash()
		signed := sender.signProposal(*typed)
		if signed.Authorization != nil && signed.Quorum == nil && header.Round < signed.Vote.Round {
			ballot := signed.Vote.Ballot
			ballot.Round = header.Round
			original := sender.signBallot(ballot)
			signed.Authorization.Original = &original
		}
		return signed
	case *wire.Votes:
		if random.IntN(4) > 0 {
			return wire.NewSingleVote(sender.signBallot(typed.Ballot))
		}
	case *wire.Skip:
		if key, index := sender.findConsensusKey(typed.Height); random.IntN(2) == 0 {
			typed.Signers, typed.Signatures = nil, []chain.Signature{key.Sign(typed.BuildMessage(sender.cluster.chainID))}
			typed.Signers.Set(index)
		}
	}
	return message
}

func listSyntheticMessages(c *cluster) []wire.Message {
	height := c.history.getHeight()
	block := c.history.blocks[height-1]
	return []wire.Message{
		&wire.Abstention{Height: height + 1}, &wire.Stalled{Height: height + 1}, &wire.Tip{Height: height},
		&wire.ConflictingCommit{Commit: block.GetCommit()}, &wire.Manifest{Manifest: block.Manifest},
		&wire.Fork{First: c.history.blocks[height-2].GetCommit(), Second: block.GetCommit()},
		&wire.Skip{Height: height + 2, Rank: 1, Signers: chain.Bitmap{1}, Signatures: make([]chain.Signature, 1)},
		&wire.Suspicion{Validators: chain.Bitmap{0xFF}, Sites: chain.Bitmap{0xFF}},
		&wire.Fetch{Height: height, BlockHash: block.Certificate.BlockHash, Indexes: []uint32{0}},
		&wire.BlocksRequest{Height: height, Count: 2}, &wire.SnapshotRequest{MinHeight: 1}, &wire.PartRequest{Length: 1},
		&wire.RejoinRequest{}, &wire.Forward{Batches: *wire.NewBatches(block.Batches)}, buildForwardResults(block),
		&wire.CommitRequest{Height: height}, &wire.CommitResponse{Commit: block.GetCommit()},
		&wire.Ancestors{Headers: []*chain.Header{block.Header}}, &wire.Timing{SentMs: 1, EchoMs: 1},
		&wire.Fragment{TotalBytes: 2, Data: []byte{byte(wire.TypeForward), 0}}, &wire.ForwardAcknowledgement{IsRefused: true},
	}
}
