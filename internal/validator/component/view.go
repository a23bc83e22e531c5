// Package component is what the components of a validator have in common: the view that each call
// takes, the environment through which each reaches the outside, and the values that the driver
// carries from one to another. docs/internals/architecture.md describes the components.
package component

import (
	"math"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

const (
	// NoValidator is the index of a firm that is not in an epoch.
	NoValidator = -1
	// InfiniteFence is the fence of a validator that may not sign at any height.
	InfiniteFence = math.MaxUint64
	// StandbyFence replaces it while an earlier process with the validator's remote signer may have applied more.
	StandbyFence = InfiniteFence - 1
	// FutureHeightRange is how far above the heights in flight a validator accepts proposals and votes.
	FutureHeightRange = 6
	// TickInterval is the period of probes and of other work that is not urgent.
	TickInterval = 300 * time.Millisecond
)

// View is the state of the whole validator at the start of a call. Components only read it.
type View struct {
	Now time.Duration // On the monotonic clock.

	// Height, TimeMs and IsFull describe the tip, which is the last decided block.
	Height uint64
	TimeMs int64
	IsFull bool
	// ProgressAt is when that block became the tip.
	ProgressAt time.Duration
	// TipSequence covers the tip's certificate in the block log, which is durable through SyncedSequence.
	TipSequence, SyncedSequence blocklog.Sequence
	// AppliedHeight is the last block that is synced and visible to clients.
	AppliedHeight uint64

	// Epoch is the epoch of the height after the tip, and Self this firm's index in it, or NoValidator.
	Epoch *chain.Epoch
	Self  int
	// Epochs is exact through the last height in flight, and a guess above it.
	Epochs interface {
		GetAt(height uint64) *chain.Epoch
	}

	// Fence is the height through which this validator signs nothing in round 0.
	Fence      uint64
	IsStopping bool
	// IsSuspended means that the ledger is unusable or the chain has forked, so the validator takes no part in
	// consensus.
	IsSuspended bool
}

// FindIndex returns the index of the firm with name in epoch, or NoValidator.
func FindIndex(epoch *chain.Epoch, name string) int {
	if index, isMember := epoch.FindValidator(name); isMember {
		return index
	}
	return NoValidator
}
