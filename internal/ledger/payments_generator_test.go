package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// testRoles are the roles of the further keys of firmA and firmB, whose first key is unrestricted.
var testRoles = []chain.KeyRole{
	{Limits: []chain.KeyLimit{{Currency: "EUR", MaxAmount: 8, ApprovalThreshold: 1}}},
	{Limits: []chain.KeyLimit{{Currency: "JPY"}, {Currency: "EUR", ApprovalThreshold: 7}}},
	{IsReadOnly: true},
	{Limits: []chain.KeyLimit{{Currency: "EUR", ApprovalThreshold: 7, DailyAmount: 30}}},
	{IsScreeningOnly: true},
	{Accounts: []string{firmA + "/account-0", firmB + "/account-0"}}, // Each firm registers its own.
}

// listTestRoles returns those of testRoles that protocol allows.
func listTestRoles(protocol chain.Protocol) []chain.KeyRole {
	if protocol.HasSchemeControls {
		return testRoles
	} else if protocol.HasKeyControls {
		return testRoles[:len(testRoles)-1]
	}
	return testRoles[:slices.IndexFunc(testRoles, chain.KeyRole.HasKeyControls)]
}

// testKeys holds each model signer's first key, and then a firm's keys with testRoles.
var testKeys = func() map[string][]*chain.PrivateKey {
	keys := map[string][]*chain.PrivateKey{ledgertest.Issuer: {ledgertest.GetPaymentKey(ledgertest.Issuer)}}
	for _, firm := range []string{firmA, firmB} {
		keys[firm] = []*chain.PrivateKey{ledgertest.GetPaymentKey(firm)}
		for index := range testRoles {
			keys[firm] = append(keys[firm], ledgertest.DeriveKey(fmt.Sprint(firm, index)))
		}
	}
	return keys
}()

// registerTestKeys commits a block that registers testKeys with their roles.
func (h *harness) registerTestKeys() {
	var actions []governance.Action
	roles := listTestRoles(h.genesis.Parameters.GetProtocol())
	for _, firm := range []string{firmA, firmB} {
		setKeys := governance.Action{Kind: governance.SetPaymentKeys, Name: firm}
		for _, key := range testKeys[firm][:1+len(roles)] {
			setKeys.PaymentKeys = append(setKeys.PaymentKeys, key.GetPublicKey())
		}
		actions = append(actions, setKeys)
		for index, role := range roles {
			if len(role.Accounts) > 0 {
				actions = append(actions, governance.Action{
					Kind: governance.SetKeyAccounts, Name: firm, Key: setKeys.PaymentKeys[index+1],
					Accounts: []string{firm + "/account-0"},
				})
				continue
			}
			actions = append(
				actions,
				governance.Action{
					Kind: governance.SetKeyRole,
					Name: firm,
					Key:  setKeys.PaymentKeys[index+1],
					Role: &role,
				},
			)
		}
	}
	change := h.buildGovernance("keys", slices.Concat(testKeys[firmA], testKeys[firmB]), actions...)
	require.Equal(h.t, chain.Result{Outcome: chain.OutcomeSettled}, h.submit(firmA, change))
}

func mustBuild(operation chain.Operation, err error) chain.Operation {
	if err != nil {
		panic(err)
	}
	return operation
}

// addApproval returns submitter's operation with the approval of approver's key at keyIndex in testKeys.
func addApproval(
	chainID chain.Hash, submitter string, operation chain.Operation, approver string, keyIndex int,
) chain.Operation {
	key := testKeys[approver][keyIndex]
	signature := key.Sign(chain.BuildApprovalMessage(chainID, operation.ComputeDigest(submitter), approver))
	err := operation.AddApproval(chain.Approval{Approver: approver, Key: key.GetPublicKey(), Signature: signature})
	return mustBuild(operation, err)
}

func (g *generator) pickKeyIndex(signer string) int {
	return pickElement(g.random, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2, 2, 3, 4, 4, 5, 6, 6) % len(testKeys[signer])
}

// pickPayment returns a recent transfer or hold, which is usually to payee and may not have settled.
func (g *generator) pickPayment(payee string, kinds ...chain.Kind) (payment chain.Operation, found bool) {
	for range 20 {
		if len(g.payments) > 0 {
			payment = pickElement(g.random, g.payments[max(0, len(g.payments)-24):]...)
		}
		if slices.Contains(kinds, payment.Kind) &&
			(chain.GetAccountFirm(payment.Credit) == payee || g.random.IntN(20) == 0) {
			payment.Amount += int64(g.random.IntN(20) / 19) // Sometimes a forged copy.
			return payment, true
		}
	}
	return payment, false
}

// buildLikelyTransfer returns a transfer between genesis accounts, which usually can settle.
func (g *generator) buildLikelyTransfer(payer string, base chain.Operation) chain.Operation {
	pickAccount := func(owner string) string { return fmt.Sprintf("%s/account-%d", owner, g.random.IntN(2)) }
	return chain.Operation{
		Kind: chain.KindTransfer, ID: base.ID, Keys: base.Keys, CreatedAtMs: base.CreatedAtMs, Currency: "EUR",
		Debit: pickAccount(payer), Credit: pickAccount(pickElement(g.random, firmA, firmB)),
		Amount: pickElement[int64](g.random, 1, 7, 20, ledgertest.OpeningBalance/2),
	}
}

// buildPaymentOperation returns an operation of protocol 2 with the ID and the creation time of base, or base.
func (g *generator) buildPaymentOperation(signer string, base chain.Operation) chain.Operation {
	transfer := g.buildLikelyTransfer(signer, base)
	expiresAtMs := base.CreatedAtMs + pickElement[int64](g.random, 1, 400, 1000, 3000, 3*modelRetentionMs)
	hold, hasHold := g.pickPayment(signer, chain.KindHold)
	original, hasOriginal := g.pickPayment(signer, chain.KindHold, chain.KindTransfer)
	switch choice := g.random.IntN(16); {
	case choice < 3:
		transfer.Kind, transfer.ExpiresAtMs = chain.KindHold, expiresAtMs
	case choice < 6 && hasHold:
		return mustBuild(
			pickElement(g.random, chain.BuildAccept, chain.BuildAccept, chain.BuildReject)(
				base.ID,
				base.CreatedAtMs,
				hold,
			),
		)
	case choice < 10 && hasOriginal:
		return mustBuild(
			chain.BuildReturn(base.ID, base.CreatedAtMs, original, pickElement(g.random, 1, 4, original.Amount)),
		)
	case choice < 13:
		return g.replaceGroup(signer, g.buildGroup(base, expiresAtMs))
	case choice < 14:
		kind := pickElement(g.random, chain.KindRequireHolds, chain.KindAllowTransfers, chain.KindAllowTransfers)
		return chain.Operation{Kind: kind, ID: base.ID, CreatedAtMs: base.CreatedAtMs, Credit: transfer.Credit}
	case choice < 15 && g.hasIdentifiers && g.random.IntN(2) == 0:
		return chain.Operation{
			Kind: chain.KindMessage, ID: base.ID, CreatedAtMs: base.CreatedAtMs, Memo: "recall",
			Debit: cmp.Or(base.Debit, transfer.Debit), Credit: cmp.Or(base.Credit, transfer.Credit),
		}
	}
	g.payments = append(g.payments, transfer)
	return transfer
}

// buildHoldBurst returns holds that together reserve the opening balance of one account, and expire at one time.
func (g *generator) buildHoldBurst(timeMs int64) *chain.Batch {
	const holdCount = 8
	payer := pickElement(g.random, firmA, firmB)
	hold := g.buildLikelyTransfer(payer, chain.Operation{CreatedAtMs: timeMs})
	hold.Kind, hold.Amount, hold.ExpiresAtMs = chain.KindHold, ledgertest.OpeningBalance/holdCount, timeMs+100
	holds := make([]chain.Operation, holdCount)
	for index := range holds {
		var entropy [10]byte
		binary.BigEndian.PutUint64(entropy[:], g.random.Uint64())
		hold.ID = chain.FormatGeneratedID(timeMs, entropy)
		holds[index] = hold
	}
	return buildBatchV2(payer, holds...)
}

// buildSuspension returns a vote or a firm's own change that suspends a member or, more often, tries to resume one.
func (g *generator) buildSuspension(timeMs int64) chain.Operation {
	action := governance.Action{Kind: governance.Resume, Name: pickElement(g.random, modelSigners...)}
	if g.random.IntN(5) == 0 {
		action.Kind, action.Reason = governance.Suspend, "test"
		action.Scope = pickElement(g.random, chain.ScopeDebits, chain.ScopeCredits, chain.ScopeAll)
	}
	operation := mustBuild(
		ledgertest.BuildGovernance(g.chainID, fmt.Sprint("vote-", g.random.Uint64()), timeMs, 3, nil, action))
	if action.Name != ledgertest.Issuer && g.random.IntN(2) == 0 {
		change, err := governance.NewChange(g.chainID, action.Name, time.UnixMilli(timeMs).Add(time.Hour), action)
		change.Sign(ledgertest.GetPaymentKey(action.Name))
		change.Sign(ledgertest.GetConsensusKey(action.Name))
		operation.Payload = change.EncodePayload()
		return mustBuild(operation, err)
	}
	return operation
}

// buildGroup registers each new leg as sent, so that retries and cancels race with the group.
func (g *generator) buildGroup(base chain.Operation, expiresAtMs int64) chain.Operation {
	var legs []chain.Operation
	g.groupCount++
	g.groupCreatedAtMs = base.CreatedAtMs
	base.ID = fmt.Sprint("group-", g.groupCount)
	for range 1 + g.random.IntN(4) {
		payer := pickElement(g.random, firmA, firmB)
		leg := g.buildLikelyTransfer(payer,
			chain.Operation{ID: fmt.Sprint("leg-", len(g.sent[payer])), CreatedAtMs: base.CreatedAtMs})
		if len(legs) == 0 { // The legs of one group must not share a key.
			leg = g.addRandomIdentifiers(payer, leg)
			leg.Amount = pickElement(g.random, leg.Amount, leg.Amount, leg.Amount, 4*ledgertest.OpeningBalance)
		}
		g.sent[payer], g.payments = append(g.sent[payer], leg), append(g.payments, leg)
		legs = append(legs, g.addRandomAlias(payer, leg))
		if _, err := chain.BuildGroup(base.ID, base.CreatedAtMs, expiresAtMs, legs); err != nil { // A repeated alias.
			legs[len(legs)-1] = leg
		}
	}
	if used, found := g.pickPayment(firmA, chain.KindTransfer); found && g.random.IntN(4) == 0 {
		if group, err := chain.BuildGroup(base.ID, base.CreatedAtMs, expiresAtMs, append(legs, used)); err == nil {
			return group
		}
	}
	return mustBuild(chain.BuildGroup(base.ID, base.CreatedAtMs, expiresAtMs, legs))
}

// addRandomApprovals usually gives a group what it needs, and sometimes adds a second or an invalid signature.
func (g *generator) addRandomApprovals(signer string, operation chain.Operation) chain.Operation {
	for _, approver := range []string{firmA, firmB} {
		if operation.Kind == chain.KindGroup && g.random.IntN(8) > 0 || approver == signer && g.random.IntN(12) == 0 {
			submitter := pickElement(g.random, append(slices.Repeat([]string{signer}, 20), firmA)...)
			operation = addApproval(g.chainID, submitter, operation, approver, g.pickKeyIndex(approver))
		}
	}
	return operation
}

// addRandomPrecondition draws second IDs among the signer's latest and next IDs. It covers only the block at height, in
// which the ledger cannot have forgotten a record that the model keeps.
func (g *generator) addRandomPrecondition(signer string, operation *chain.Operation, height uint64) {
	precondition := chain.Precondition{Height: height - uint64(g.random.IntN(2))}
	for range operation.ListPayments() {
		key := chain.ComputeIDKey(signer, fmt.Sprint(len(g.sent[signer])+g.random.IntN(6)-3))
		precondition.SecondKeys = append(precondition.SecondKeys, pickElement(g.random, "", key))
	}
	if len(precondition.SecondKeys) > 0 {
		err := operation.SetPrecondition(precondition)
		*operation = mustBuild(*operation, err)
	}
}
