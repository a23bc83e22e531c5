package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

// signTransfers returns firmA's batch of count new transfers.
func (h *harness) signTransfers(count int) *chain.Batch {
	return h.signBatch(firmA, count, func(index int) chain.Operation {
		return h.buildTransfer(fmt.Sprint(h.timeMs, "-", index), 1)
	})
}

func TestMemberAtItsQuotaCanCancelWithinItsCancelQuota(t *testing.T) {
	for _, bucket := range []string{"load", "volume"} {
		h := newSmallHarness(t, Options{})
		h.setQuota(firmA, bucket+"_per_second", 1024)
		h.setQuota(firmA, bucket+"_burst", 1024)
		h.setQuota(firmA, "cancels_burst", 100)
		require.Len(t, h.proposeBlock(h.signTransfers(1000)), 1)
		waiting := h.signTransfers(1)
		require.Error(t, h.CheckPending(waiting, quota.Cost{}))
		signCancel := func(id string) *chain.Batch {
			return h.signBatch(firmA, 1, func(int) chain.Operation {
				return chain.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: h.timeMs}
			})
		}
		cancel := signCancel(waiting.Operations[0].ID)
		pending, _ := quota.ComputeCost(waiting)
		require.NoError(t, h.CheckPending(cancel, pending))
		require.Equal(t, []*chain.Batch{cancel}, h.proposeBlock(waiting, cancel))
		h.requireStatus(chain.PaymentCancelled, waiting.Operations[0].ID)
		require.Len(t, h.proposeBlock(signCancel("second"), signCancel("third")), 1)
	}
}

func TestLoweredQuotaLeavesNoDebt(t *testing.T) {
	for _, member := range []string{firmA, ""} {
		h := newSmallHarness(t, Options{})
		h.setQuota(member, "volume_per_second", 1024)
		require.Len(t, h.proposeBlock(h.signTransfers(2000)), 1)
		h.setQuota(member, "volume_burst", 4096)
		require.Len(t, h.proposeBlock(h.signTransfers(1), h.signTransfers(2)), 1)
	}
}

func TestListedHoldsCostMoreLoadThanThoseOfProtocolV2(t *testing.T) {
	for protocolVersion, expectedCount := range map[uint32]int{chain.ProtocolV2: 3, chain.ProtocolV3: 1} {
		h := newSmallHarnessAt(t, protocolVersion)
		h.Ledger.options.AdmitsEarlierPayments = true
		h.setQuota(firmA, "load_burst", 300<<10)
		var batches []*chain.Batch
		for batchIndex := range 4 {
			batches = append(batches, h.signBatch(firmA, 100, func(index int) chain.Operation {
				return h.buildHold(fmt.Sprint(batchIndex, "-", index), 1, 1000)
			}))
		}
		require.Len(t, h.proposeBlock(batches...), expectedCount)
	}
}
