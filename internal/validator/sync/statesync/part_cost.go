package statesync

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// CountEncodedBytes returns how many bytes the job of AnswerPartRequest encodes if peer asks for the part with digest.
func (s *Server) CountEncodedBytes(peer string, digest chain.Hash) int {
	for _, held := range s.leases {
		if slices.Contains(held.peers, peer) {
			return held.snapshot.CountEncodedBytes(digest)
		}
	}
	return 0
}
