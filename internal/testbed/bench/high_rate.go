package bench

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// The values of docs/operators/sizing.md for a peak above maxDefaultRate transfers per second.
const (
	maxDefaultRate = 70_000
	// quotaBytesPerTransfer covers a transfer of 250 bytes, its record, its share of a signature, and failures.
	quotaBytesPerTransfer = 512
	blockBytesPerTransfer = 256
	// minBlocksPerSecond full blocks carry the peak.
	minBlocksPerSecond = 8
)

// sizeForRate raises the block size, unless the plan has one, and the quotas of all members, if the defaults do not
// carry peakRate transfers per second. One member may then send all of them.
func (p *Plan) sizeForRate(peakRate float64) {
	if peakRate <= maxDefaultRate {
		return
	}
	rate := uint64(peakRate)
	blockOperations := rate / minBlocksPerSecond
	if !p.FullBlocks {
		blockBytes := min(blockOperations*blockBytesPerTransfer, chain.MaxBlockBytesLimit)
		p.MaxBlockBytes = cmp.Or(p.MaxBlockBytes, int(blockBytes))
	}
	p.Quotas = map[string]uint64{
		"load_per_second":         rate * quotaBytesPerTransfer,
		"load_burst":              rate * quotaBytesPerTransfer,
		"volume_per_second":       rate * quotaBytesPerTransfer,
		"signer_block_operations": blockOperations,
	}
}

// voteQuotas sets the plan's quotas for all members, since a genesis file has no quotas. Among several load generators,
// the one with the first firm's client submits the votes.
func (s *session) voteQuotas(ctx context.Context) error {
	if !slices.Contains(s.clientIndexes, 0) {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(s.plan.Quotas)) {
		action := governance.Action{Kind: governance.SetQuota, Name: name, Value: s.plan.Quotas[name]}
		if err := s.network.ApplyVote(ctx, action); err != nil {
			return fmt.Errorf("set the quota %s to %d: %w", name, action.Value, err)
		}
	}
	return nil
}
