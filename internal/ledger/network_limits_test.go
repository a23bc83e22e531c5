package ledger

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestMembersTogetherAddNoMoreThanTheNetworkQuota(t *testing.T) {
	const burst, rate, blockCount, floodCount, recordWeight = 1_000_000, 50_000, 600, 20, 512
	h := newSmallHarness(t, Options{})
	h.setQuota("", "network_volume_burst", burst)
	h.setQuota("", "network_volume_per_second", rate)
	signTransfers := func(signer string, count int) *chain.Batch {
		return h.signBatch(signer, count, func(index int) chain.Operation {
			return h.buildOwnTransfer(signer, fmt.Sprint(h.timeMs, "-", index), 1)
		})
	}
	countsBySigner := map[string]int{}
	operationCount := 0
	for block := range blockCount {
		floods := []*chain.Batch{signTransfers(firmA, floodCount), signTransfers(firmB, floodCount)}
		withinShare := signTransfers(firmC, 1)
		selected := h.proposeBlock(floods[block%2], floods[1-block%2], withinShare)
		require.Contains(t, selected, withinShare)
		for _, batch := range selected {
			countsBySigner[batch.Signer] += len(batch.Operations)
			operationCount += len(batch.Operations)
		}
		if block == blockCount/2 {
			h.writeCheckpoint()
			h.restart()
		}
	}
	const seconds, shareBurstSeconds = blockCount / 10, 10
	require.Less(t, operationCount*recordWeight, burst+(seconds+shareBurstSeconds)*rate)
	require.Greater(t, operationCount*recordWeight, burst+(seconds-1)*rate)
	require.InEpsilon(t, countsBySigner[firmA], countsBySigner[firmB], 0.25)
	require.Greater(t, h.getUsedFraction(quota.NetworkSigner, quota.Volume), 0.9)

	h.advanceTime(2000)
	require.Len(t, h.proposeBlock(signTransfers(firmA, 1000), signTransfers(firmA, 999), signTransfers(firmA, 998)), 2)
	waiting := signTransfers(firmA, 1)
	require.EqualError(t, h.checkProposal(waiting), "invalid block: firm-000 is at its quota network_volume")
	require.False(t, h.BuildQuotaTest(nil, h.timeMs)(waiting))
	require.Len(t, h.proposeBlock(h.signWithKey(0, chain.Operation{
		Kind: chain.KindCancel, ID: waiting.Operations[0].ID, CreatedAtMs: h.timeMs,
	})), 1)
}

func TestNetworkQuotaNeedsProtocolV4AndAppliesToNoSingleMember(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	for _, value := range []uint64{0, 1 << 30} {
		h.requireReason(chain.ReasonInvalidChange, firmA, h.buildGovernance(fmt.Sprint(value), nil,
			governance.Action{Kind: governance.SetQuota, Name: "network_volume_burst", Value: value}))
	}
	h.activateProtocol(chain.ProtocolV4)
	h.requireReason(chain.ReasonInvalidChange, firmA, h.buildGovernance("member", nil,
		governance.Action{Kind: governance.SetQuota, Member: firmA, Name: "network_volume_burst", Value: 1 << 30}))
	h.setQuota("", "network_volume_burst", 1<<30)
}

func TestBeyondTheSharedLimitEachPayerHasAnEqualShareOfHoldsAndLists(t *testing.T) {
	const sharedLimit, share = 20, 4 // Four firms and one issuer.
	h := newHarness(t, disk.NewMemory(), ledgertest.NewGenesis(testFirmCount, 8), Options{SharedRecordLimit: sharedLimit})
	openHold := func(payer string) chain.Reason {
		hold := h.buildOwnTransfer(payer, fmt.Sprint(h.timeMs), 1)
		hold.Kind = chain.KindHold
		hold.ExpiresAtMs = h.timeMs + 60_000
		return h.submit(payer, hold).Reason
	}
	for payer, count := range []int{sharedLimit, share} {
		for range count {
			require.Equal(t, chain.ReasonNone, openHold(ledgertest.GetFirmName(payer)))
		}
		require.Equal(t, chain.ReasonHoldLimit, openHold(ledgertest.GetFirmName(payer)))
	}
	h.advanceTime(60_000)
	require.Equal(t, chain.ReasonNone, openHold(firmA))
	h.advanceTime(60_000)
	expired := h.listHolds(chain.HoldList{Firm: firmA, IsExpired: true}, "", math.MaxInt)
	require.Len(t, expired.Holds, share/2)
	require.Len(t, h.listHolds(chain.HoldList{Firm: firmB, IsExpired: true}, "", math.MaxInt).Holds, share)
}
