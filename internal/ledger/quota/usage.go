package quota

import (
	"iter"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// scale is the number of units of a used amount per unit of a limit. A millisecond refills a whole number of them.
const scale = 1000

// usageClock holds the two quantities by which buckets refill.
type usageClock struct {
	timeMs int64
	// networkLoad is the sum of all signers' load since the disk budget was declared.
	networkLoad int64
}

func (c usageClock) encodeTo(w *codec.Writer) {
	w.PutInt64(c.timeMs)
	w.PutInt64(c.networkLoad)
}

func readUsageClock(r *codec.Reader) usageClock { return usageClock{r.ReadInt64(), r.ReadInt64()} }

// signerUsage is what a signer had taken from each bucket at its clock, and had not been refilled, times scale.
type signerUsage struct {
	signer string
	used   [BucketCount]int64
	usageClock
}

func (s *signerUsage) encodeValue(w *codec.Writer, hasClock bool) {
	for _, used := range s.used {
		w.PutInt64(used)
	}
	if hasClock {
		s.encodeTo(w)
	}
}

var usageSchema = &statetree.Schema[*signerUsage]{
	LeafEntries: 8,
	EntryBytes:  96,
	GetKey:      func(s *signerUsage) string { return s.signer },
	PutValue: func(w *codec.Writer, s *signerUsage) {
		w.PutUint16(8 * uint16(BucketCount+2))
		s.encodeValue(w, true)
	},
}

// Usage is the immutable state of all buckets after one block. In the zero value every bucket is full. Under a disk
// budget a block updates only its own payers, and any other signer's refill follows from its clock.
type Usage struct {
	usageClock
	signers *statetree.Node[*signerUsage]
	// replayPayers names the signers that have used Replay, in order.
	replayPayers []string
}

// EncodeTo appends the usage in the form of protocol.
func (u Usage) EncodeTo(w *codec.Writer, protocol *chain.Protocol) {
	w.PutInt64(u.timeMs)
	if protocol.HasDiskBudget {
		w.PutInt64(u.networkLoad)
	}
	w.PutUint32(uint32(u.signers.GetCount()))
	for usage := range u.iterateSigners() {
		w.PutString8(usage.signer)
		usage.encodeValue(w, protocol.HasDiskBudget)
	}
}

// EncodeSummary appends what the state hash covers of the usage.
func (u Usage) EncodeSummary(w *codec.Writer, protocol *chain.Protocol) {
	if !protocol.HasDiskBudget {
		u.EncodeTo(w, protocol)
		return
	}
	u.encodeTo(w)
	u.signers.GetHash().EncodeTo(w)
}

// ReadUsage decodes a Usage in the form of protocol.
func ReadUsage(r *codec.Reader, protocol *chain.Protocol) Usage {
	u := Usage{usageClock: usageClock{timeMs: r.ReadInt64()}}
	if protocol.HasDiskBudget {
		u.networkLoad = r.ReadInt64()
	}
	var previous *signerUsage
	changes := codec.ReadList(r, 8*int(BucketCount), func(r *codec.Reader) *signerUsage {
		usage := &signerUsage{signer: r.ReadString8(), usageClock: u.usageClock}
		for bucket := range usage.used {
			usage.used[bucket] = r.ReadInt64()
		}
		if protocol.HasDiskBudget {
			usage.usageClock = readUsageClock(r)
		}
		if previous != nil && usage.signer <= previous.signer {
			r.Fail("quota usage of %.64q does not follow that of %.64q", usage.signer, previous.signer)
		}
		previous = usage
		return usage
	})
	if r.GetError() != nil {
		return Usage{}
	}
	return u.replaceSigners(changes)
}

func (u Usage) iterateSigners() iter.Seq[*signerUsage] { return u.signers.IterateFrom(0) }

// replaceSigners returns u with entries, which are in order of name. It drops those whose buckets are all full.
func (u Usage) replaceSigners(entries []*signerUsage) Usage {
	changes := make([]statetree.Change[*signerUsage], len(entries))
	for index, entry := range entries {
		changes[index] = statetree.Change[*signerUsage]{Entry: entry, IsDeleted: entry.used == [BucketCount]int64{}}
		switch position, isListed := slices.BinarySearch(u.replayPayers, entry.signer); {
		case !isListed && entry.used[Replay] > 0:
			u.replayPayers = slices.Insert(slices.Clone(u.replayPayers), position, entry.signer)
		case isListed && entry.used[Replay] == 0:
			u.replayPayers = slices.Delete(slices.Clone(u.replayPayers), position, position+1)
		}
	}
	u.signers = usageSchema.Update(u.signers, changes)
	return u
}

// GetTimeMs returns the time of the last block.
func (u Usage) GetTimeMs() int64 { return u.timeMs }

// ClampToLimits returns the usage after a change of the rules from previous to next. A bucket whose rate or burst has
// fallen is at worst empty, since its use was permitted when it occurred.
func (u Usage) ClampToLimits(previous, next Rules) Usage {
	var changed []*signerUsage
	for usage := range u.iterateSigners() {
		before := u.getBuckets(previous, usage.signer, u.timeMs)
		after := signerBuckets{limits: next.GetQuotas(usage.signer), validatorCount: int64(next.CountValidators())}
		if *before.limits == *after.limits && before.validatorCount == after.validatorCount {
			continue
		}
		for bucket := range BucketCount {
			if after.getRate(bucket) < before.getRate(bucket) || after.getBurst(bucket) < before.getBurst(bucket) {
				before.used[bucket] = min(before.used[bucket], after.getBurst(bucket)*scale)
			}
		}
		changed = append(changed, &before.signerUsage)
	}
	return u.replaceSigners(changed)
}

// Status is the use of one bucket or limit.
type Status struct {
	Member, Quota string
	// UsedFraction is 0 for a full bucket, and 1 or more for an empty one.
	UsedFraction float64
}

// ListStatuses returns every bucket that is not full, in order of signer.
func (u Usage) ListStatuses(rules Rules) (statuses []Status) {
	for usage := range u.iterateSigners() {
		b := u.getBuckets(rules, usage.signer, u.timeMs)
		for bucket := range BucketCount {
			if b.used[bucket] > 0 {
				fraction := float64(b.used[bucket]) / float64(b.getBurst(bucket)*scale)
				statuses = append(statuses, Status{usage.signer, bucket.String(), fraction})
			}
		}
	}
	return statuses
}
