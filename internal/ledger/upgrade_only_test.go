package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/quota"
)

var upgradeOnlyVersions = []uint32{chain.ProtocolV1, chain.ProtocolV2, chain.ProtocolV3, chain.ProtocolV4}

func (h *harness) prepareBatch(signer string, operations ...chain.Operation) *chain.Batch {
	batch := h.signBatch(signer, len(operations), func(index int) chain.Operation { return operations[index] })
	h.PrepareBatch(batch)
	return batch
}

// requireUnacceptable asserts that batch is neither pooled nor proposed, and that another proposer's block with it is
// valid.
func (h *harness) requireUnacceptable(batch *chain.Batch, expectedMessage string) {
	err := h.CheckPending(batch, quota.Cost{})
	require.ErrorIs(h.t, err, ErrUnacceptableBatch)
	require.ErrorContains(h.t, err, expectedMessage)
	require.False(h.t, h.BuildQuotaTest(nil, h.timeMs)(batch))
	require.Empty(h.t, h.proposeBlock(batch))
	require.NoError(h.t, h.checkProposal(batch))
}

func TestUpgradeOnlyProtocolTakesNoPaymentUntilTheActivation(t *testing.T) {
	for _, version := range upgradeOnlyVersions {
		h := newSmallHarnessAt(t, version)
		transfer := h.buildTransfer("transfer", 1)
		refused := [][]chain.Operation{
			{transfer},
			{{Kind: chain.KindCancel, ID: "cancel", CreatedAtMs: h.timeMs}},
			{h.buildActivation(chain.ProtocolV5, 1000), transfer},
		}
		if version >= chain.ProtocolV2 {
			group, _, _ := h.buildTrade("group", 2)
			refused = append(refused, []chain.Operation{group}, []chain.Operation{h.buildHold("hold", 1, dayMs)})
		}
		for _, operations := range refused {
			h.requireUnacceptable(h.prepareBatch(firmA, operations...), "activate protocol 5 first")
		}
		h.activateProtocol(chain.ProtocolV5)
		require.Len(t, h.proposeBlock(h.prepareBatch(firmA, transfer)), 1)
	}
}

func TestUpgradeOnlyProtocolTakesAnswersToHolds(t *testing.T) {
	for _, version := range upgradeOnlyVersions[1:] {
		h := newSmallHarnessAt(t, version)
		accepted, rejected := h.buildHold("accepted", 1, dayMs), h.buildHold("rejected", 1, dayMs)
		h.requireReason(chain.ReasonNone, firmA, accepted)
		h.requireReason(chain.ReasonNone, firmA, rejected)
		batch := h.prepareBatch(firmB, h.buildAccept(accepted), h.buildReject(rejected))
		require.NoError(t, h.CheckPending(batch, quota.Cost{}))
		require.Len(t, h.proposeBlock(batch), 1)
	}
}

func TestUpgradeOnlyProtocolTakesOnlyAVoteForASupportedProtocol(t *testing.T) {
	for _, version := range upgradeOnlyVersions {
		h := newSmallHarnessAt(t, version)
		h.requireUnacceptable(h.prepareBatch(firmA, h.buildActivation(version, 1000)), "is active or about to start")
		if version < chain.ProtocolV4 {
			h.requireUnacceptable(h.prepareBatch(firmA, h.buildActivation(version+1, 1000)), "only for an upgrade")
		}
		batch := h.prepareBatch(firmA, h.buildActivation(chain.ProtocolV5, 1000))
		require.NoError(t, h.CheckPending(batch, quota.Cost{}))
		require.Len(t, h.proposeBlock(batch), 1)
		require.NoError(t, h.CheckPending(h.prepareBatch(firmA, h.buildActivation(version, 1000)), quota.Cost{}),
			"the vote cancels the schedule")
	}
}

// The results below are wrong, and frozen: a replay must reproduce them. Only another release proposes such a batch.

func TestReplayOfProtocolV3SettlesAGroupAfterTheCancelOfAUsedID(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	for _, party := range []string{firmB, firmC} {
		group, _, _ := h.buildTrade(party, 2)
		h.submit(party, h.buildOwnTransfer(party, group.ID, math.MaxInt64))
		require.Equal(t, chain.OutcomeRejected, h.submitCancel(party, group.ID, group.CreatedAtMs).Outcome)
		h.requireReason(chain.ReasonNone, firmA, group)
	}
}

func TestReplayOfProtocolV2OrV3SettlesALatePostponementWithoutEffect(t *testing.T) {
	const activationHeight = 20
	for _, version := range []uint32{chain.ProtocolV2, chain.ProtocolV3} {
		h := newSmallHarnessAt(t, version-1)
		h.requireReason(chain.ReasonNone, firmA, h.buildActivation(version, activationHeight))
		h.commitUntil(activationHeight - 1)
		epoch := h.GetNextEpoch()
		require.EqualValues(t, activationHeight, epoch.StartHeight)
		postponement := governance.Action{Kind: governance.ActivateProtocol, Value: uint64(version), Height: 1000}
		require.Equal(t, settledResult, h.submit(firmA, h.buildGovernance("postpone", nil, postponement)))
		require.Equal(t, epoch, h.GetNextEpoch())
		require.Equal(t, version, epoch.Parameters.ProtocolVersion)
	}
}

func TestReplayOfProtocolV3PaysAnyAmountInTheBatchThatRevokesALimitedKey(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	h.registerTestKeys()
	role := chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: 10}}}
	h.requireReason(chain.ReasonNone, firmA, h.buildRoleChange(firmA, 1, role))
	batch := h.signWithKey(1, h.buildRevocation(), h.buildTransfer("above the limit", 1000))
	require.NoError(t, h.checkProposal(batch))
	require.Equal(t, chain.OutcomeSettled, h.commitInput(Input{Batches: []*chain.Batch{batch}}).Results[1].Outcome)
}

func TestCancelUnderProtocolV3RenewsThePayersIDForTheLifetimeOfTheGroup(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	stepMs := h.genesis.Parameters.IDRetentionMs * 9 / 10
	h.requireReason(chain.ReasonInsufficientFunds, firmB, h.buildOwnTransfer(firmB, "17", math.MaxInt64))
	h.advanceTime(stepMs)
	group, _, _ := h.buildTrade("17", 2)
	require.Equal(t, chain.OutcomeRejected, h.submitCancel(firmB, group.ID, group.CreatedAtMs).Outcome)
	h.activateProtocol(chain.ProtocolV4)
	h.advanceTime(stepMs)
	h.submit(firmC, h.buildOwnTransfer(firmC, "unrelated", 1))
	h.requireReason(chain.ReasonWithdrawn, firmA, group)
}

// Protocol 3 records nothing for a group's payee, so under protocol 4 its cancel cannot find the group.
func TestWithdrawFindsAGroupOfProtocolV3ThatAPayeesCancelOfProtocolV4Denies(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	group, _, _ := h.buildTrade("17", 2)
	h.requireReason(chain.ReasonNone, firmA, group)
	h.activateProtocol(chain.ProtocolV4)
	require.Equal(t, chain.OutcomeCancelled, h.submitCancel(firmC, "17", group.CreatedAtMs).Outcome)
	height := h.GetHeight() + 10
	activation := h.buildActivation(chain.ProtocolV5, height)
	activation.ID = "second activation"
	h.requireReason(chain.ReasonNone, firmA, activation)
	h.commitUntil(height)
	require.Equal(t, chain.OutcomeSettled, h.withdrawGroup(firmC, group).Outcome)
}

func TestChangeOfALaterProtocolWaitsForItsActivation(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	change := h.buildChange("", nil,
		governance.Action{Kind: governance.Suspend, Name: firmB, Scope: chain.ScopeAll, Reason: "test"})
	h.requireUnacceptable(h.prepareBatch(firmA, change), "requires protocol 5")
	h.activateProtocol(chain.ProtocolV5)
	require.Len(t, h.proposeBlock(h.prepareBatch(firmA, change)), 1)
}
