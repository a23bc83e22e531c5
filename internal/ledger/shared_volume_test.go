package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const (
	// busiestFirmRate is in transfers a second. The other firms follow a Zipf distribution, and the sum is 4,000.
	busiestFirmRate = 745
	// The volumes of one transfer: public, imported from an ordinary pacs.008 file with its private details, and the
	// largest that the busiest firm's own default rate sustains.
	publicTransferVolume   = 400
	importedTransferVolume = 1026
	maxTransferVolume      = 1 << 20 / busiestFirmRate
	// maxDiskVolume is the volume that fits 5 TB, at the 664 GB of disk that one member's 643 GB take at most.
	maxDiskVolume = 5_000_000_000_000 / 664 * 643
)

func newReferenceHarness(t *testing.T, version uint32) *harness {
	genesis := ledgertest.NewGenesis(referenceFirmCount, 2)
	genesis.Parameters.ProtocolVersion = version
	return newHarness(t, disk.NewMemory(), genesis, Options{})
}

// voteDefaultVolumeRate sets the default rate explicitly for each of members.
func (h *harness) voteDefaultVolumeRate(members ...string) {
	var actions []governance.Action
	for _, member := range members {
		actions = append(actions, governance.Action{
			Kind: governance.SetQuota, Member: member, Name: quota.VolumeRate.String(),
			Value: uint64(quota.GetDefaults()[quota.VolumeRate]),
		})
	}
	vote, err := ledgertest.BuildGovernance(h.chainID, "rate", h.timeMs, referenceFirmCount, nil, actions...)
	require.NoError(h.t, err)
	h.requireReason(chain.ReasonNone, firmA, vote)
}

// meterWeek meters the design load for a week, in blocks of a minute, while the last flooderCount firms take all volume
// that they get. It returns the sum of the volume, and by index when each honest firm was first refused.
func (h *harness) meterWeek(
	flooderCount int, transferVolume int64,
) (totalVolume int64, refusalTimes map[int]time.Duration) {
	const blockSeconds, floodBatchVolume = 60, 16 << 20
	refusalTimes = map[int]time.Duration{}
	for elapsed := time.Duration(0); elapsed < 7*24*time.Hour; elapsed += blockSeconds * time.Second {
		h.timeMs += blockSeconds * 1000
		meter := h.state.usage.BeginBlock(h.state.registry.governance, h.timeMs)
		for index, firm := range h.genesis.Firms {
			tryCharge := func(volume int64) bool {
				if meter.Check(firm.Name, quota.Cost{quota.Volume: volume}, 0) != nil {
					return false
				}
				meter.Charge(firm.Name, quota.Cost{quota.Volume: volume}, 0)
				totalVolume += volume
				return true
			}
			if index >= referenceFirmCount-flooderCount {
				for isCharged := true; isCharged; {
					isCharged = tryCharge(floodBatchVolume)
				}
			} else if !tryCharge(blockSeconds*busiestFirmRate*transferVolume/int64(index+1)) && refusalTimes[index] == 0 {
				refusalTimes[index] = elapsed
			}
		}
		h.state.usage = meter.Finish()
	}
	return totalVolume, refusalTimes
}

func TestDesignLoadWithPrivateDetailsIsNeverThrottled(t *testing.T) {
	t.Parallel()
	for _, transferVolume := range []int64{importedTransferVolume, maxTransferVolume} {
		_, refusalTimes := newReferenceHarness(t, chain.ProtocolV4).meterWeek(0, transferVolume)
		require.Empty(t, refusalTimes, "a volume of %d per transfer", transferVolume)
	}
	// The refill alone must suffice, since the bursts can hide a deficit for longer than a week.
	require.Less(t, 4000*maxTransferVolume, quota.SharedVolumePerSecond)
}

func TestCoalitionWithinItsQuotasCannotFillTheDisks(t *testing.T) {
	t.Parallel()
	totalVolume, _ := newReferenceHarness(t, chain.ProtocolV4).meterWeek(coalitionSize, importedTransferVolume)
	require.Less(t, totalVolume, int64(maxDiskVolume))
	h := newReferenceHarness(t, chain.ProtocolV4)
	totalVolume, _ = h.meterWeek(coalitionSize, publicTransferVolume)
	require.Less(t, totalVolume, int64(maxDiskVolume))

	// A mempool admits what the share of half a second pays for, and not what the member's own rate would.
	flooder := ledgertest.GetFirmName(referenceFirmCount - 1)
	rules, cost := h.state.registry.governance, quota.Cost{quota.Volume: 1}
	usage := h.state.usage
	for !usage.CanPay(rules, flooder, cost, h.timeMs) {
		h.timeMs += 100
	}
	usage = usage.BeginBlock(rules, h.timeMs).Finish()
	require.NoError(t, usage.CheckPending(rules, flooder, cost, quota.Cost{quota.Volume: 50_000}))
	require.Error(t, usage.CheckPending(rules, flooder, cost, quota.Cost{quota.Volume: 150_000}))
}

func TestFewFloodersDelayNoFirmAtTheDesignLoad(t *testing.T) {
	t.Parallel()
	transferVolumes := map[int]int64{1: maxTransferVolume, 4: importedTransferVolume, 20: publicTransferVolume}
	for flooderCount, transferVolume := range transferVolumes {
		_, refusalTimes := newReferenceHarness(t, chain.ProtocolV4).meterWeek(flooderCount, transferVolume)
		require.Empty(t, refusalTimes, "%d flooders", flooderCount)
	}
}

func TestCoalitionDelaysNoFirmOnceTheLargestHaveTheirOwnRate(t *testing.T) {
	t.Parallel()
	h := newReferenceHarness(t, chain.ProtocolV4)
	var largest []string
	for index := range 5 {
		largest = append(largest, ledgertest.GetFirmName(index))
	}
	h.voteDefaultVolumeRate(largest...)
	_, refusalTimes := h.meterWeek(coalitionSize, importedTransferVolume)
	require.Empty(t, refusalTimes)
}

func TestVolumeIsNotSharedUnderProtocolV3OrAfterAVoteForAllMembers(t *testing.T) {
	t.Parallel()
	voted := newReferenceHarness(t, chain.ProtocolV4)
	voted.voteDefaultVolumeRate("")
	limits := quota.GetDefaults()
	for _, h := range []*harness{newReferenceHarness(t, chain.ProtocolV3), voted} {
		totalVolume, refusalTimes := h.meterWeek(coalitionSize, publicTransferVolume)
		require.Greater(t, totalVolume, coalitionSize*limits.GetRate(quota.Volume)*7*dayMs/1000)
		require.Empty(t, refusalTimes)
	}
}
