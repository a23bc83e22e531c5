package ledger

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// requireReason commits a block with one operation, which must settle or be rejected for expected.
func (h *harness) requireReason(expected chain.Reason, signer string, operation chain.Operation) {
	result := h.submit(signer, operation)
	require.Equal(h.t, expected.String(), result.Reason.String(), "%s %s", operation.Kind, operation.ID)
	require.Equal(h.t, expected == chain.ReasonNone, result.IsApplied(), "%s %s", operation.Kind, operation.ID)
}

func (h *harness) getHeldAmount(name string) int64 {
	account, _, _ := h.GetAccount(name)
	return account.Held
}

func (h *harness) buildHold(id string, amount, lifetimeMs int64) chain.Operation {
	hold := h.buildTransfer(id, amount)
	hold.Kind, hold.ExpiresAtMs = chain.KindHold, h.timeMs+lifetimeMs
	return hold
}

func TestHoldEndsAtItsExpiryWithoutAnOperation(t *testing.T) {
	h := newSmallHarness(t, Options{})
	hold := h.buildHold("hold", ledgertest.OpeningBalance, 1000)
	h.requireReason(chain.ReasonNone, firmA, hold)
	h.requireReason(chain.ReasonInsufficientFunds, firmA, h.buildTransfer("spend", 1))
	h.writeCheckpoint()
	h.restart()
	h.timeMs = hold.ExpiresAtMs - 1
	h.commitInput(Input{})
	require.Equal(t, hold.Amount, h.getHeldAmount(accountA))
	h.timeMs = hold.ExpiresAtMs
	h.commitInput(Input{})
	require.Zero(t, h.getHeldAmount(accountA))
	require.Empty(t, h.ListRecords("hold", "hole", 1))
	h.requireReason(chain.ReasonExpired, firmB, mustBuild(chain.BuildAccept("accept", h.timeMs, hold)))
	require.Equal(t, hold.Amount, h.getBalance(accountA))
}

func TestOpenHoldsAndReleasesPerBlockAreBounded(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV2)
	holds := make([]chain.Operation, maxOpenHoldsV2+1)
	for index := range holds {
		holds[index] = h.buildHold(fmt.Sprint(index), 1, 1000)
	}
	results := h.commitInput(Input{Batches: []*chain.Batch{buildBatch(firmA, holds...)}}).Results
	require.True(t, results[maxOpenHoldsV2-1].IsApplied())
	require.Equal(t, chain.ReasonHoldLimit, results[maxOpenHoldsV2].Reason)
	h.timeMs += 1000
	for heldAmount := int64(maxOpenHoldsV2); heldAmount > 0; heldAmount = max(0, heldAmount-maxReleasesPerBlockV2) {
		require.Equal(t, heldAmount, h.getHeldAmount(accountA))
		h.requireReason(chain.ReasonExpired, firmB,
			mustBuild(chain.BuildAccept(fmt.Sprint(heldAmount), h.timeMs, holds[0])))
	}
	h.requireReason(chain.ReasonNone, firmA, h.buildHold("again", 1, 1000))
}

func TestReturnsAreLimitedInSumAndNumber(t *testing.T) {
	h := newSmallHarness(t, Options{SegmentRecords: 2})
	transfer := h.buildTransfer("pay", 100)
	h.requireReason(chain.ReasonNone, firmA, transfer)
	buildReturn := func(amount int64) chain.Operation {
		return mustBuild(chain.BuildReturn(fmt.Sprint(h.timeMs), h.timeMs, transfer, amount))
	}
	for count := range int64(MaxReturns) {
		h.requireReason(chain.ReasonReturnExceedsOriginal, firmB, buildReturn(101-10*count))
		h.requireReason(chain.ReasonNone, firmB, buildReturn(10))
		h.writeCheckpoint()
		h.restart() // The earlier returns are now on disk only.
	}
	h.requireReason(chain.ReasonReturnLimit, firmB, buildReturn(10))
	require.Equal(t, int64(ledgertest.OpeningBalance-20), h.getBalance(accountA))
}

func TestPayerCannotReopenAReturnedPaymentByRenewingItsID(t *testing.T) {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.IDRetentionMs = 8000
	h := newHarness(t, disk.NewMemory(), genesis, Options{SegmentRecords: 1})
	transfer := h.buildTransfer("pay", 100)
	h.requireReason(chain.ReasonNone, firmA, transfer)
	h.requireReason(chain.ReasonNone, firmB, mustBuild(chain.BuildReturn("first", h.timeMs, transfer, 100)))
	for attempt := range 30 {
		h.timeMs += 1000
		require.Equal(t, chain.OutcomeConflict, h.submit(firmA, h.buildTransfer("pay", 1)).Outcome)
		result := h.submit(firmB, mustBuild(chain.BuildReturn(fmt.Sprint(attempt), h.timeMs, transfer, 100)))
		require.Equal(t, chain.OutcomeRejected, result.Outcome)
	}
}

func TestOffsettingLegsNeedNoLiquidityAndConsumeTheirIDs(t *testing.T) {
	h := newSmallHarness(t, Options{})
	buildGroup := func(id string) (chain.Operation, []chain.Operation) {
		legs := []chain.Operation{
			h.buildTransfer(id+"-1", math.MaxInt64), h.buildTransfer(id+"-2", math.MaxInt64),
			h.buildTransfer(id+"-3", math.MaxInt64), h.buildTransfer(id+"-4", math.MaxInt64-5),
		}
		legs[2].Debit, legs[2].Credit, legs[3].Debit, legs[3].Credit = accountB, accountA, accountB, accountA
		return mustBuild(chain.BuildGroup(id, h.timeMs, h.timeMs+9000, legs)), legs
	}
	group, _ := buildGroup("unapproved")
	h.requireReason(chain.ReasonApprovalRequired, firmA, group)

	group, legs := buildGroup("withdrawn")
	h.submit(firmB, chain.Operation{Kind: chain.KindCancel, ID: legs[3].ID})
	h.requireReason(chain.ReasonLegIDUsed, firmA, addApproval(h.chainID, firmA, group, firmB, 0))
	require.Equal(t, int64(ledgertest.OpeningBalance), h.getBalance(accountA))

	group, legs = buildGroup("trade")
	group = addApproval(h.chainID, firmA, group, firmB, 0)
	h.requireReason(chain.ReasonNone, firmA, group)
	position := chain.Position{Height: h.GetHeight()}
	require.Equal(t, buildRepeat(chain.KindGroup, chain.OutcomeSettled, position), h.submit(firmB, legs[3]))
	replay, _ := buildGroup("replay")
	replay.Approvals = group.Approvals
	h.requireReason(chain.ReasonInvalidApproval, firmA, replay)
	require.Equal(t, int64(ledgertest.OpeningBalance-5), h.getBalance(accountA))
}

func TestKeySettingsAreProvenAndSurviveARestart(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	encryptionKey := ledgertest.DeriveKey("encryption")
	publish := governance.Action{Kind: governance.SetEncryptionKey, Name: firmA, Key: encryptionKey.GetPublicKey()}
	h.requireReason(chain.ReasonInsufficientApproval, firmA, h.buildGovernance("unproven", nil, publish))
	h.requireReason(chain.ReasonNone, firmA, h.buildGovernance("publish", []*chain.PrivateKey{encryptionKey}, publish))
	h.writeCheckpoint()
	h.restart()
	limitedKey, readOnlyKey := testKeys[firmA][1].GetPublicKey(), testKeys[firmA][3].GetPublicKey()
	require.True(t, h.CheckReader(firmA, readOnlyKey) && !h.CheckSigner(firmA, readOnlyKey))

	rotate := governance.Action{
		Kind:        governance.SetPaymentKeys,
		Name:        firmA,
		PaymentKeys: []chain.PublicKey{readOnlyKey},
	}
	h.requireReason(chain.ReasonInvalidChange, firmA, h.buildGovernance("lock-out", nil, rotate))
	rotate.PaymentKeys = append(rotate.PaymentKeys, limitedKey)
	h.requireReason(chain.ReasonNone, firmA, h.buildGovernance("rotate", nil, rotate))
	proof, err := h.ProveMembers()
	require.NoError(t, err)
	members, err := chain.VerifyMembers(proof.Header, proof.Encoded)
	require.NoError(t, err)
	require.Len(t, members, testFirmCount+1)
	require.Equal(t, chain.Member{
		PaymentKeys: rotate.PaymentKeys, Roles: []chain.KeyRole{testRoles[2], testRoles[0]}, EncryptionKey: publish.Key,
	}, members[firmA])
	require.Equal(t, testKeys[firmB][0].GetPublicKey(), members[firmB].EncryptionKey)
}

func TestRestrictedKeyCannotEndScreeningByReopeningTheAccount(t *testing.T) {
	h := newSmallHarness(t, Options{})
	h.registerTestKeys()
	screened, unscreened := firmA+"/screened", firmA+"/unscreened"
	h.requireReason(chain.ReasonNone, firmA, buildOpening(screened))
	h.requireReason(chain.ReasonNone, firmA, buildOpening(unscreened))
	h.requireReason(chain.ReasonNone, firmA, chain.Operation{Kind: chain.KindRequireHolds, ID: "r", Credit: screened})
	closeWithLimitedKey := func(name string) chain.Reason {
		closing := chain.Operation{Kind: chain.KindCloseAccount, ID: name, CreatedAtMs: h.timeMs, Debit: name}
		batch := ledgertest.BuildUnsignedBatch(firmA, testKeys[firmA][1].GetPublicKey(), h.timeMs, closing)
		return h.commitInput(Input{Batches: []*chain.Batch{batch}}).Results[0].Reason
	}
	require.Equal(t, chain.ReasonApprovalRequired, closeWithLimitedKey(screened))
	require.Equal(t, chain.ReasonNone, closeWithLimitedKey(unscreened))
}

func TestReadmittedFirmDoesNotInheritTheEncryptionKey(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	oldKey, newKey := ledgertest.DeriveKey("old"), ledgertest.DeriveKey("new")
	publish := governance.Action{Kind: governance.SetEncryptionKey, Name: firmB, Key: oldKey.GetPublicKey()}
	h.requireReason(chain.ReasonNone, firmA, h.buildGovernance("publish", []*chain.PrivateKey{oldKey}, publish))
	rules, _ := h.GetGovernance()
	firm := *rules.FindFirm(firmB)
	firm.PaymentKeys = []chain.PublicKey{newKey.GetPublicKey()}
	h.requireReason(chain.ReasonNone, firmA, h.buildGovernance("replace", []*chain.PrivateKey{newKey},
		governance.Action{Kind: governance.RemoveFirm, Name: firmB}, governance.NewAdmission(firm)))
	proof, err := h.ProveMembers()
	require.NoError(t, err)
	members, err := chain.VerifyMembers(proof.Header, proof.Encoded)
	require.NoError(t, err)
	require.Equal(t, newKey.GetPublicKey(), members[firmB].EncryptionKey)
}

func TestIssuersRestrictedKeyCannotLiftItsOwnLimit(t *testing.T) {
	h := newSmallHarness(t, Options{})
	mainKey, limitedKey := ledgertest.GetPaymentKey(ledgertest.Issuer), ledgertest.DeriveKey("limited")
	buildChange := func(id string, role chain.KeyRole, keys ...*chain.PrivateKey) chain.Operation {
		paymentKeys := []chain.PublicKey{mainKey.GetPublicKey(), limitedKey.GetPublicKey()}
		change, err := governance.NewChange(h.chainID, ledgertest.Issuer, time.UnixMilli(h.timeMs).Add(time.Hour),
			governance.Action{Kind: governance.SetPaymentKeys, Name: ledgertest.Issuer, PaymentKeys: paymentKeys},
			governance.Action{Kind: governance.SetKeyRole, Name: ledgertest.Issuer, Key: paymentKeys[1], Role: &role})
		require.NoError(t, err)
		for _, key := range keys {
			change.Sign(key)
		}
		return chain.Operation{Kind: chain.KindGovern, ID: id, Payload: change.EncodePayload()}
	}
	h.requireReason(chain.ReasonNone, firmA, buildChange("limit", testRoles[0], mainKey, limitedKey))
	h.requireReason(chain.ReasonInsufficientApproval, firmA, buildChange("lift", chain.KeyRole{}, limitedKey))
}

// Release 0.1.0 cannot decode such a change, so the signatures must not decide the reason.
func TestProtocolV1RejectsKeySettingsAsInvalid(t *testing.T) {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.ProtocolVersion = chain.ProtocolV1
	h := newHarness(t, disk.NewMemory(), genesis, Options{})
	publish := governance.Action{
		Kind: governance.SetEncryptionKey,
		Name: firmA,
		Key:  ledgertest.DeriveKey("new").GetPublicKey(),
	}
	h.requireReason(chain.ReasonInvalidChange, firmA, h.buildGovernance("unproven", nil, publish))
}
