package ledger

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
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
