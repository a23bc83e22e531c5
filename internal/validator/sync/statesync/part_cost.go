package statesync

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// maxRateFactor gives 96 MiB/s. Above that, the time that a peer takes for each chunk is the limit.
	maxRateFactor = 4
	// minRequestCostBytes stands for the job and the read of a short chunk.
	minRequestCostBytes = 13 << 10
)

// ComputeRateFactor returns by how much a validator raises the rate at which it sends parts to receiver, given the next
// epoch of its ledger. The few peers of a small network so approach the total of maxTransfers peers. Before protocol 5,
// a peer may run a release without this factor.
func ComputeRateFactor(epoch *chain.Epoch, receiver string) int {
	if _, isMember := epoch.FindValidator(receiver); !isMember || !epoch.Parameters.GetProtocol().HasMountainRange {
		return 1
	}
	return min(max(1, maxTransfers/max(1, len(epoch.Validators)-1)), maxRateFactor)
}

// ComputeRequestCost returns the least bytes that request counts in the budget of its sender.
func ComputeRequestCost(request *wire.PartRequest, rateFactor int) int {
	return max(int(min(request.Length, ChunkBytes))/rateFactor, minRequestCostBytes)
}

// CountEncodedBytes returns how many bytes the job of AnswerPartRequest encodes if peer asks for the part with digest.
func (s *Server) CountEncodedBytes(peer string, digest chain.Hash) int {
	for _, held := range s.leases {
		if slices.Contains(held.peers, peer) {
			return held.snapshot.CountEncodedBytes(digest)
		}
	}
	return 0
}
