// Package quota bounds what one signer adds to the chain under protocol 2. Its token buckets refill by
// block time and are part of the ledger state, so every validator finds the same blocks valid.
// journal/decisions/storage/quotas.md derives the defaults and weights.
package quota

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// Bucket is a resource that a batch uses.
type Bucket int

// The buckets. Cancels counts operations, and the others count weighted bytes.
const (
	// Load stands for CPU time and bandwidth, over seconds.
	Load Bucket = iota
	// Volume stands for disk space, over hours.
	Volume
	// Cancels stands for the records that never expire.
	Cancels
	// Governance pays for changes, so that a member can vote or replace a key whatever else it has used.
	Governance
	// Replay pays for batches that no signer pays for. The validators share its limits equally, and the
	// proposer's share is charged.
	Replay
	// BucketCount is the number of buckets.
	BucketCount
)

var bucketNames = [BucketCount]string{"load", "volume", "cancels", "governance", "replay"}

func (b Bucket) String() string { return bucketNames[b] }

// Limit identifies one governed value. Each bucket has two, its refill per second and its burst.
type Limit int

// The limits of the buckets that a genesis file usually sets.
const (
	LoadRate    = Limit(2 * Load)
	LoadBurst   = LoadRate + 1
	VolumeRate  = Limit(2 * Volume)
	VolumeBurst = VolumeRate + 1
)

// The limits that are not buckets.
const (
	// Accounts bounds an owner's accounts, closed ones included.
	Accounts = Limit(2*BucketCount) + iota
	// SignerOperations bounds the operations, legs, keys and aliases of one signer in a block.
	SignerOperations
	// BlockOperations bounds the operations of a block. It cannot be set for one member.
	BlockOperations
	// DiskBudget bounds the sum of what all members may add within the ID retention. It is 0 until it is declared, and
	// cannot be set for one member.
	DiskBudget
	// LimitCount is the number of limits.
	LimitCount
)

// MaxValue keeps a limit, in thousandths, far from overflow.
const MaxValue = 1 << 50

var definitions = [LimitCount]struct {
	name                   string
	defaultValue, minValue int64
}{
	{"load_per_second", 12 << 20, 1 << 10}, {"load_burst", 16 << 20, 1 << 10},
	{"volume_per_second", 1 << 20, 1 << 10}, {"volume_burst", 8 << 30, 1 << 10},
	{"cancels_per_second", 2, 1}, {"cancels_burst", 1_000_000, 1},
	{"governance_per_second", 2 << 10, 1 << 10}, {"governance_burst", 4 << 20, 1 << 10},
	{"replay_per_second", 32 << 10, chain.MaxValidators}, {"replay_burst", 256 << 20, chain.MaxValidators},
	{"accounts", 2_000_000, 1},
	{"signer_block_operations", 8192, 1},
	{"block_operations", 32768, 1},
	{"disk_budget", 0, 1},
}

func (l Limit) String() string { return definitions[l].name }

// GetMinValue returns the lowest value of the limit.
func (l Limit) GetMinValue() int64 { return definitions[l].minValue }

// IsPerMember reports whether the limit can be set for one member.
func (l Limit) IsPerMember() bool { return l < BlockOperations }

// ParseLimit returns the limit with name.
func ParseLimit(name string) (Limit, error) {
	var names [LimitCount]string
	for index := range definitions {
		names[index] = definitions[index].name
	}
	if index := slices.Index(names[:], name); index >= 0 {
		return Limit(index), nil
	}
	return 0, fmt.Errorf("quota %q is unknown; expected one of %s", name, strings.Join(names[:], ", "))
}

// ValidateValue checks the range of a value for the limit.
func (l Limit) ValidateValue(value uint64) error {
	if minValue := definitions[l].minValue; value < uint64(minValue) || value > MaxValue {
		return fmt.Errorf("quota %s is %d; expected %d to %d", l, value, minValue, int64(MaxValue))
	}
	return nil
}

// Limits holds the values for one signer, indexed by Limit.
type Limits [LimitCount]int64

// GetDefaults returns the limits that apply where governance has set none.
func GetDefaults() (limits Limits) {
	for index, definition := range definitions {
		limits[index] = definition.defaultValue
	}
	return limits
}

// GetRate returns the refill of bucket per second.
func (l *Limits) GetRate(bucket Bucket) int64 { return l[2*bucket] }

// GetBurst returns the capacity of bucket.
func (l *Limits) GetBurst(bucket Bucket) int64 { return l[2*bucket+1] }

// Rules is the governed state that a Meter reads.
type Rules interface {
	// GetQuotas returns the limits of a signer, or those for all signers if signer is empty.
	GetQuotas(signer string) *Limits
	CountValidators() int
	// SharesVolume reports whether the Volume of signer refills from SharedVolumePerSecond.
	SharesVolume(signer string) bool
}
