package quota

import (
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// From protocol 4 on, one bucket bounds what all members together add to the disk and the ID index. While it is empty,
// each member can still add its equal share. Both are the Volume buckets of signers that no member can be.
const (
	// NetworkSigner has the bucket of all members.
	NetworkSigner = "*"
	// SharePrefix and a member's name form the signer of that member's share.
	SharePrefix = "*/"

	// recordWeight is the least that an ID record counts. It makes the smallest operations cost no more memory per byte
	// of the bucket than usual ones.
	recordWeight = 512
	// shareBurstSeconds bounds the debt that the shares cause, during which the other batches wait.
	shareBurstSeconds = 10
)

// IsShare reports whether signer stands for a member's share.
func IsShare(signer string) bool { return strings.HasPrefix(signer, SharePrefix) }

// DeriveNetworkLimits returns the limits of NetworkSigner, and of each share among memberCount members.
func (l *Limits) DeriveNetworkLimits(memberCount int) (network, share *Limits) {
	buildLimits := func(rate, burst int64) *Limits {
		limits := *l
		limits[2*Volume] = rate
		limits[2*Volume+1] = burst
		return &limits
	}
	shareRate := max(1, l[NetworkVolumeRate]/int64(max(1, memberCount)))
	return buildLimits(l[NetworkVolumeRate], l[NetworkVolumeBurst]),
		buildLimits(shareRate, min(shareRate*shareBurstSeconds, maxValue))
}

// CountRecords returns the most ID records that the operations of batch add.
func CountRecords(batch *chain.Batch) (count int) {
	for index := range batch.Operations {
		operation := &batch.Operations[index]
		switch operation.Kind {
		case chain.KindHold, chain.KindAccept, chain.KindReject, chain.KindReturn, chain.KindCancel:
			count += 2
		case chain.KindGroup:
			count += 1 + 2*operation.CountLegs()
		default:
			count++
		}
		if operation.Precondition != "" {
			count += countSecondKeys(operation)
		}
	}
	return count
}

// HasNetworkVolume reports whether the member with name can add a batch that takes from Volume.
func (m *Meter) HasNetworkVolume(name string) bool {
	return m.getPayer(NetworkSigner).getLevel(Volume) > 0 || m.getPayer(SharePrefix+name).getLevel(Volume) > 0
}

// HasNetworkVolume is Meter.HasNetworkVolume for the first batch of a block with timeMs.
func (u Usage) HasNetworkVolume(rules Rules, signer string, timeMs int64) bool {
	return u.CanPay(rules, NetworkSigner, Cost{Volume: 1}, timeMs) ||
		u.CanPay(rules, SharePrefix+signer, Cost{Volume: 1}, timeMs)
}

// ChargeNetwork takes what a batch with cost and recordCount ID records of the member with name adds to the chain.
func (m *Meter) ChargeNetwork(name string, cost Cost, recordCount int) {
	amount := max(cost[Volume], recordWeight*int64(recordCount)) * scale
	network := m.getPayer(NetworkSigner)
	if network.getLevel(Volume) <= 0 {
		m.getPayer(SharePrefix + name).used[Volume] += amount
	}
	network.used[Volume] += amount
}
