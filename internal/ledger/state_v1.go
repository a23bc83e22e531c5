package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
)

const tagStateV1 = "wickerline/1/state\x00"

// Under protocol 1, an owner with reservedAccountsV1 accounts opens none beyond SharedAccountLimit.
const reservedAccountsV1 = 4096

// computeHashV1 returns the state hash of protocol 1. Protocol 2 includes it in its own.
func (s *state) computeHashV1() chain.Hash {
	w := &codec.Writer{Buffer: make([]byte, 0, 128+len(s.groups)*encodedGroupBytes)}
	s.encodeSummary(w)
	idsHash := s.logs[idLog].ComputeHash()
	return chain.ComputeHash(tagStateV1, s.registry.digest[:], idsHash[:], w.Buffer)
}

// startsProtocolV2 reports whether input, a child of s, is the first block of protocol 2. The state of
// protocol 1 holds only the latest epoch, which hides the activation height if another epoch follows
// within the pipeline depth; Input.Epoch settles that case.
func (s *state) startsProtocolV2(input Input) bool {
	epoch := input.Epoch
	if epoch == nil {
		epoch = s.registry.nextEpoch
	}
	return !s.usesProtocolV2() && epoch.Parameters.UsesProtocolV2() && input.Height >= epoch.StartHeight
}

func checkBatchV1(batch *chain.Batch) error {
	if batch.RequiresProtocolV2 {
		return ErrRequiresProtocolV2
	}
	return nil
}
