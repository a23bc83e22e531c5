package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const terabyte = 1_000_000_000_000

func buildQuotaAction(member string, limit quota.Limit, value uint64) governance.Action {
	return governance.Action{Kind: governance.SetQuota, Member: member, Name: limit.String(), Value: value}
}

func newBudgetHarness(t *testing.T, genesis *chain.Genesis, budget uint64) *harness {
	genesis.Quotas = append(genesis.Quotas, chain.QuotaSetting{Name: "disk_budget", Value: budget})
	require.NoError(t, genesis.Validate())
	return newHarness(t, disk.NewMemory(), genesis, Options{})
}

func (h *harness) submitVote(extraKeys []*chain.PrivateKey, actions ...governance.Action) chain.Reason {
	return h.submit(firmC, h.buildGovernance(fmt.Sprint("vote-", h.GetHeight()), extraKeys, actions...)).Reason
}

func TestNoCoalitionSlowsAFirmWithinItsVolumeOrExceedsTheDiskBudget(t *testing.T) {
	t.Parallel()
	const budget = 3 * terabyte
	for _, flooderCount := range []int{0, 2, 5, coalitionSize, referenceFirmCount - 1} {
		genesis := ledgertest.NewGenesis(referenceFirmCount, 2)
		genesis.Quotas = []chain.QuotaSetting{{Name: "volume_per_second", Value: 1 << 10}}
		for index, firm := range genesis.Firms {
			genesis.Quotas = append(genesis.Quotas, chain.QuotaSetting{
				Member: firm.Name, Name: "volume_per_second", Value: uint64(1 + busiestFirmRate*importedTransferVolume/(index+1)),
			})
		}
		totalVolume, refusalTimes := newBudgetHarness(t, genesis, budget).meterWeek(flooderCount, importedTransferVolume)
		require.Empty(t, refusalTimes, "%d flooders", flooderCount)
		require.Less(t, totalVolume, int64(budget), "%d flooders", flooderCount)
	}
}

func TestVoteBeyondTheDiskBudgetIsRejected(t *testing.T) {
	h := newBudgetHarness(t, ledgertest.NewGenesis(testFirmCount, 8), 4*terabyte) // Five members take 3.64 TB.
	key := ledgertest.GetPaymentKey(testParticipant)
	for _, action := range []governance.Action{
		buildQuotaAction(firmA, quota.VolumeRate, 2<<20), buildQuotaAction("", quota.VolumeBurst, terabyte),
		buildQuotaAction("", quota.VolumeRate, quota.MaxValue), buildQuotaAction("", quota.DiskBudget, 3*terabyte),
		buildQuotaAction("", quota.DiskBudget, 0), buildQuotaAction(firmA, quota.DiskBudget, 5*terabyte),
		{Kind: governance.SetParameter, Name: governance.ParameterIDRetentionMs, Value: 9 * dayMs},
		buildParticipantAdmission(),
	} {
		require.Equal(t, chain.ReasonInvalidChange, h.submitVote([]*chain.PrivateKey{key}, action), action)
	}
	require.Equal(t, chain.ReasonNone, h.submitVote([]*chain.PrivateKey{key}, buildParticipantAdmission(),
		buildQuotaAction(testParticipant, quota.VolumeRate, 64<<10)))
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, buildQuotaAction(firmA, quota.VolumeRate, 2<<20),
		buildQuotaAction("", quota.DiskBudget, 5*terabyte)))
}

func TestGenesisWithInvalidQuotasIsRefused(t *testing.T) {
	for expected, setting := range map[string]chain.QuotaSetting{
		"the quota disk_budget is 1000": {Name: "disk_budget", Value: 1000},
		`quota "volume" is unknown`:     {Name: "volume", Value: 1000},
		"applies to the whole network":  {Member: firmA, Name: "block_operations", Value: 1000},
	} {
		genesis := ledgertest.NewGenesis(testFirmCount, 8)
		genesis.Quotas = []chain.QuotaSetting{setting}
		_, err := Open(disk.NewMemory(), genesis, genesis.ComputeChainID(), Options{})
		require.ErrorContains(t, err, expected)
	}
}

func TestActivationKeepsTheQuotasUntilAVoteDeclaresTheBudget(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	budget := buildQuotaAction("", quota.DiskBudget, 4*terabyte)
	require.Equal(t, chain.ReasonInvalidChange, h.submitVote(nil, budget))
	h.setQuota(firmA, "volume_per_second", 1024)
	h.setQuota(firmA, "volume_burst", 100_000)
	h.Ledger.options.AdmitsEarlierPayments = true
	h.proposeBlock(h.signBatch(firmA, 400, func(index int) chain.Operation { return h.buildTransfer(fmt.Sprint(index), 1) }))
	requireUse := func(sharesVolume bool) {
		h.writeCheckpoint()
		h.restart()
		h.commitInput(Input{})
		require.InDelta(t, 0.75, h.getUsedFraction(firmA, quota.Volume), 0.1)
		require.Equal(t, sharesVolume, h.state.registry.governance.SharesVolume(firmB))
	}
	h.activateProtocol(chain.ProtocolV5)
	requireUse(true)
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, budget))
	requireUse(false)
}

func TestKeysAndReturnsCountTowardASignersOperationsInABlock(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.setQuota(firmA, "signer_block_operations", 12)
	first := buildBatchV2(firmA, h.buildKeyedTransfer("a", "b", "c"))
	require.NoError(t, h.checkProposal(first, buildBatchV2(firmA, h.buildKeyedTransfer("d", "e", "f"))))
	refund := mustBuild(chain.BuildReturn("return", h.timeMs, h.buildTransfer("original", 1), 1))
	require.ErrorContains(t, h.checkProposal(first, buildBatchV2(firmA, refund)), "signer_block_operations")
}
