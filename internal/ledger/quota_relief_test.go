package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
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

// After a stall, an honest firm sends these operations in bulk.
func TestRetriesAndFailuresPayForDiskReadsOnlyIfTheyFindOldRecords(t *testing.T) {
	h := newSmallHarness(t, Options{})
	measureLoad := func(signer string, operation chain.Operation) float64 {
		h.timeMs += 2000 // The bucket refills.
		batch, err := chain.SignBatchV2(h.chainID, signer, ledgertest.GetPaymentKey(signer), h.timeMs+30_000,
			chain.BatchNonce{}, []chain.Operation{operation})
		require.NoError(t, err)
		require.Len(t, h.proposeBlock(batch), 1)
		usedFraction := h.getUsedFraction(signer, quota.Load)
		require.Positive(t, usedFraction)
		return usedFraction * float64(quota.GetDefaults()[quota.LoadBurst])
	}
	const diskReadLoad = 8 << 10
	payment := h.buildAliasedTransfer("first")
	require.Equal(t, chain.OutcomeSettled, h.submitV2(firmA, payment).Outcome)
	excessiveReturn := mustBuild(chain.BuildReturn(testUUID, h.timeMs, payment, 1))
	excessiveReturn.CheckedThroughMs = h.timeMs
	require.Equal(t, chain.OutcomeSettled, h.submitV2(firmB, excessiveReturn).Outcome)
	excessiveReturn.ID = chain.FormatGeneratedID(excessiveReturn.CreatedAtMs, [10]byte{})
	require.Less(t, measureLoad(firmA, payment), float64(diskReadLoad), "a retry")
	require.Less(t, measureLoad(firmB, excessiveReturn), float64(diskReadLoad), "a rejected return")
	refused := h.buildAliasedTransfer("refused")
	refused.CreatedAtMs += 3600_000
	require.Less(t, measureLoad(firmA, refused), float64(diskReadLoad), "a refusal")

	for range quota.CachedHeights {
		h.commitInput(Input{})
	}
	require.Greater(t, measureLoad(firmA, payment), float64(2*diskReadLoad), "an old ID with its alias")
	recent := h.buildAliasedTransfer("second")
	require.Equal(t, chain.OutcomeSettled, h.submitV2(firmA, recent).Outcome)
	recent.Alias = payment.Alias
	require.Greater(t, measureLoad(firmA, recent), float64(diskReadLoad), "a recent ID with an old alias")
	h.writeCheckpoint()
	measureLoad(firmA, payment)
	h.restart() // The replay reads the records from disk, and must reach the same hash.
}
