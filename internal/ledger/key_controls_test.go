package ledger

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

func (h *harness) buildRoleChange(firm string, keyIndex int, role chain.KeyRole) chain.Operation {
	action := governance.Action{
		Kind: governance.SetKeyRole, Name: firm, Key: testKeys[firm][keyIndex].GetPublicKey(), Role: &role,
	}
	return h.buildGovernance(string(rune('a'+h.GetHeight())), nil, action)
}

// submitWithKey is submit with signer's key at keyIndex in testKeys.
func (h *harness) submitWithKey(signer string, keyIndex int, operation chain.Operation) chain.Result {
	key := testKeys[signer][keyIndex].GetPublicKey()
	batch := ledgertest.BuildUnsignedBatch(signer, key, math.MaxInt64, operation)
	return h.commitInput(Input{Batches: []*chain.Batch{batch}}).Results[0]
}

func TestDailyLimitBoundsTheSumOfTransfersGroupsHoldsAndReturns(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	role := chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "EUR", DailyAmount: 100}}}
	h.requireReason(chain.ReasonNone, firmA, h.buildRoleChange(firmA, 1, role))
	incoming := h.buildTransfer("incoming", 1000)
	incoming.Debit = accountB
	incoming.Credit = accountA
	h.requireReason(chain.ReasonNone, firmB, incoming)
	payInEachForm := func(id string, amount int64, expected chain.Reason) {
		for _, operation := range []chain.Operation{
			h.buildTransfer(id+" transfer", amount), h.buildHold(id+" hold", amount, 1000),
			h.buildGroup(id+" group", h.buildTransfer(id+" leg", amount)), h.buildReturn(incoming, amount),
		} {
			require.Equal(t, expected, h.submitWithKey(firmA, 1, operation).Reason, operation.ID)
		}
		foreign := addApproval(h.chainID, firmB, h.buildGroup(id, h.buildTransfer(id+" approved", amount)), firmA, 1)
		h.requireReason(expected, firmB, foreign)
	}
	unsettled := h.buildTransfer("unsettled", 100)
	unsettled.Credit = firmB + "/absent"
	require.Equal(t, chain.ReasonUnknownCreditAccount, h.submitWithKey(firmA, 1, unsettled).Reason)
	payInEachForm("first", 20, chain.ReasonNone)
	h.advanceTime(1000) // The expiry of the hold restores nothing.
	h.writeCheckpoint()
	h.restart()
	h.requireReason(chain.ReasonNone, firmA, h.buildRoleChange(firmA, 1, role))
	payInEachForm("beyond", 1, chain.ReasonDailyLimitExceeded)
	h.requireReason(chain.ReasonNone, firmA, h.buildTransfer("other key", 1000))

	h.timeMs = (h.timeMs/dayMs+1)*dayMs - 1
	require.Equal(t, chain.ReasonDailyLimitExceeded, h.submitWithKey(firmA, 1, h.buildTransfer("late", 1)).Reason)
	split := h.buildGroup("split", h.buildTransfer("split 1", 60), h.buildTransfer("split 2", 60))
	require.Equal(t, chain.ReasonDailyLimitExceeded, h.submitWithKey(firmA, 1, split).Reason)
	payInEachForm("next day", 20, chain.ReasonNone)
	require.Len(t, h.ListRecords(dailyTotalPrefix, dailyTotalPrefix+"\xff", 2), 1)
}

func TestPaymentAboveTheDailyLimitKeepsItsIDsAndSettlesOnTheNextDay(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	role := chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "EUR", DailyAmount: 100}}}
	h.requireReason(chain.ReasonNone, firmA, h.buildRoleChange(firmA, 1, role))
	h.timeMs = (h.timeMs/dayMs+1)*dayMs - 900
	require.True(t, h.submitWithKey(firmA, 1, h.buildTransfer("first", 100)).IsApplied())
	leg := h.buildTransfer("leg of a group that is not repeated", 1)
	operations := []chain.Operation{
		h.buildTransfer("transfer", 1), h.buildHold("hold", 1, 60_000),
		h.buildGroup("group", h.buildTransfer("leg", 1)),
	}
	for _, operation := range append(operations, h.buildGroup("other group", leg)) {
		requireRefusal(t, chain.ReasonDailyLimitExceeded, h.submitWithKey(firmA, 1, operation))
	}
	h.advanceTime(900)
	for _, operation := range append(operations, leg) {
		require.True(t, h.submitWithKey(firmA, 1, operation).IsApplied(), operation.ID)
	}
}

func TestScreeningKeyOnlyAnswersHoldsAndConsumesNoOtherID(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	h.requireReason(chain.ReasonNone, firmA, h.buildRoleChange(firmB, 2, chain.KeyRole{IsScreeningOnly: true}))
	accepted := h.buildHold("accepted", 5, 9000)
	rejected := h.buildHold("rejected", 5, 9000)
	h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmA, accepted, rejected)}})
	require.True(t, h.submitWithKey(firmB, 2, h.buildAccept(accepted)).IsApplied())
	require.True(t, h.submitWithKey(firmB, 2, h.buildReject(rejected)).IsApplied())

	transfer := h.buildTransfer("pay", 2)
	transfer.Debit = accountB
	transfer.Credit = accountA
	for _, operation := range []chain.Operation{
		transfer, h.buildReturn(accepted, 1), h.buildGroup("group", transfer),
		{Kind: chain.KindCancel, ID: transfer.ID, CreatedAtMs: h.timeMs},
		{Kind: chain.KindAllowTransfers, ID: "allow", CreatedAtMs: h.timeMs, Credit: accountB},
	} {
		requireRefusal(t, chain.ReasonNotAuthorized, h.submitWithKey(firmB, 2, operation))
	}
	allow := chain.Operation{Kind: chain.KindAllowTransfers, ID: "allow", CreatedAtMs: h.timeMs, Credit: accountB}
	require.Equal(t, chain.ReasonInvalidApproval,
		h.submitWithKey(firmB, 1, addApproval(h.chainID, firmB, allow, firmB, 2)).Reason)
	h.requireReason(chain.ReasonNone, firmB, transfer)
}

func TestKeyControlsNeedProtocolV3AndLeaveTheMemberRecordReadable(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV2)
	h.registerTestKeys()
	roles := []chain.KeyRole{
		{}, {Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: 5, DailyAmount: 100}}}, {IsScreeningOnly: true},
	}
	for index := 1; index < len(roles); index++ {
		h.requireReason(chain.ReasonInvalidChange, firmA, h.buildRoleChange(firmA, index, roles[index]))
	}
	h.activateProtocolV3()
	for index := 1; index < len(roles); index++ {
		h.requireReason(chain.ReasonNone, firmA, h.buildRoleChange(firmA, index, roles[index]))
	}
	h.writeCheckpoint()
	h.restart()
	proof, err := h.ProveMembers()
	require.NoError(t, err)
	members, err := chain.VerifyMembers(proof.Header, proof.Encoded)
	require.NoError(t, err)
	require.Equal(t, roles, members[firmA].Roles[:len(roles)])

	value, _ := h.GetRecord(chain.GetMemberRecordKey(firmA))
	member, err := codec.Decode([]byte(value), chain.ReadMember)
	require.NoError(t, err)
	require.Equal(t,
		[]chain.KeyRole{{}, {Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: 5}}}, {IsReadOnly: true}},
		member.Roles[:len(roles)])
}

// buildRevocation returns a vote that leaves firmA only its first key.
func (h *harness) buildRevocation() chain.Operation {
	return h.buildGovernance("revocation", nil, governance.Action{
		Kind: governance.SetPaymentKeys, Name: firmA, PaymentKeys: []chain.PublicKey{testKeys[firmA][0].GetPublicKey()},
	})
}

func TestChangeAppliesToTheKeyOfItsOwnBatch(t *testing.T) {
	for _, test := range []struct {
		name        string
		version     uint32
		buildChange func(*harness) chain.Operation
		expected    chain.Reason
	}{
		{"revoked", chain.ProtocolV4, (*harness).buildRevocation, chain.ReasonUnknownKey},
		{"replay of protocol 3", chain.ProtocolV3, (*harness).buildRevocation, chain.ReasonNone},
		{"read-only", chain.ProtocolV4, func(h *harness) chain.Operation {
			return h.buildRoleChange(firmA, 1, chain.KeyRole{IsReadOnly: true})
		}, chain.ReasonUnknownKey},
		{"screening-only", chain.ProtocolV4, func(h *harness) chain.Operation {
			return h.buildRoleChange(firmA, 1, chain.KeyRole{IsScreeningOnly: true})
		}, chain.ReasonNotAuthorized},
		{"firm removed", chain.ProtocolV4, func(h *harness) chain.Operation {
			return h.buildGovernance("removal", nil, governance.Action{Kind: governance.RemoveFirm, Name: firmA})
		}, chain.ReasonUnknownKey},
	} {
		t.Run(test.name, func(t *testing.T) {
			h := newSmallHarnessAt(t, test.version)
			h.registerTestKeys()
			role := chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: 10}}}
			h.requireReason(chain.ReasonNone, firmA, h.buildRoleChange(firmA, 1, role))
			batch := ledgertest.BuildUnsignedBatch(firmA, testKeys[firmA][1].GetPublicKey(), math.MaxInt64,
				test.buildChange(h), h.buildTransfer("above the limit", 1000))
			results := h.commitInput(Input{Batches: []*chain.Batch{batch}}).Results
			require.True(t, results[0].IsApplied())
			require.Equal(t, test.expected, results[1].Reason)
		})
	}
}
