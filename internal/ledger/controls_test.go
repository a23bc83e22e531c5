package ledger

import (
	"fmt"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const hourMs = dayMs / 24

var operatorKeys = []*chain.PrivateKey{ledgertest.DeriveKey("1"), ledgertest.DeriveKey("2"), ledgertest.DeriveKey("3")}

// newOperatorHarness returns a chain whose operator needs two of operatorKeys.
func newOperatorHarness(t *testing.T) *harness {
	h := newSmallHarness(t, Options{})
	h.appointOperator()
	return h
}

func (h *harness) appointOperator() {
	appointment := governance.Action{Kind: governance.AppointOperator, Value: 2}
	for _, key := range operatorKeys {
		appointment.PaymentKeys = append(appointment.PaymentKeys, key.GetPublicKey())
	}
	require.Equal(h.t, chain.ReasonInsufficientApproval, h.submitAsOperator(buildSuspension(firmA, chain.ScopeAll)))
	require.Equal(h.t, chain.ReasonNone, h.submitVote(operatorKeys, appointment))
}

func buildSuspension(member, scope string) governance.Action {
	return governance.Action{Kind: governance.Suspend, Name: member, Scope: scope, Reason: "Insolvent"}
}

func buildResumption(member string) governance.Action {
	return governance.Action{Kind: governance.Resume, Name: member}
}

func (h *harness) submitAsOperator(actions ...governance.Action) chain.Reason {
	return h.submitChange(governance.OperatorAuthor, operatorKeys[1:], actions...)
}

func (h *harness) submitAsFirm(firm string, actions ...governance.Action) chain.Reason {
	keys := []*chain.PrivateKey{ledgertest.GetPaymentKey(firm), ledgertest.GetConsensusKey(firm)}
	return h.submitChange(firm, keys, actions...)
}

// payOnce returns the reason of a new transfer from firmA to firmB.
func (h *harness) payOnce() chain.Reason {
	return h.submit(firmA, h.buildTransfer(fmt.Sprint("payment-", h.GetHeight()), 1)).Reason
}

func (h *harness) buildOpenHold(id string) chain.Operation {
	hold := h.buildTransfer(id, 5)
	hold.Kind, hold.ExpiresAtMs = chain.KindHold, h.timeMs+dayMs
	require.True(h.t, h.submit(firmA, hold).IsApplied())
	return hold
}

func TestNoPathMovesTheMoneyOfASuspendedMember(t *testing.T) {
	for scope, expected := range map[string]chain.Reason{
		chain.ScopeDebits: chain.ReasonPayerSuspended, chain.ScopeCredits: chain.ReasonPayeeSuspended,
	} {
		h := newOperatorHarness(t)
		hold := h.buildOpenHold("hold")
		received := h.buildTransfer("received", 1)
		received.Debit, received.Credit = accountB, accountA
		require.True(t, h.submit(firmB, received).IsApplied())
		// The ledger resolves a batch's accounts on its arrival, which precedes the suspension.
		pooled := buildBatch(firmA, h.buildTransfer("pooled", 1))
		h.PrepareBatch(pooled)
		suspended := map[string]string{chain.ScopeDebits: firmA, chain.ScopeCredits: firmB}[scope]
		require.Equal(t, chain.ReasonNone,
			h.submitAsOperator(buildSuspension(suspended, scope), buildSuspension(ledgertest.Issuer, scope)))
		h.writeCheckpoint()
		h.restart()
		balance := h.getBalance(accountA)

		require.Equal(t, expected, h.commitInput(Input{Batches: []*chain.Batch{pooled}}).Results[0].Reason)
		newHold := hold
		newHold.ID = "new hold"
		for _, operation := range []chain.Operation{
			h.buildTransfer("transfer", 1), newHold, mustBuild(chain.BuildReturn("return", h.timeMs, received, 1)),
			mustBuild(chain.BuildGroup("group", h.timeMs, h.timeMs+dayMs, []chain.Operation{h.buildTransfer("leg", 1)})),
		} {
			require.Equal(t, expected, h.submit(firmA, operation).Reason, operation.ID)
		}
		require.Equal(t, expected, h.submit(firmB, mustBuild(chain.BuildAccept("accept", h.timeMs, hold))).Reason)
		issue := chain.Operation{Kind: chain.KindIssue, ID: "issue", Credit: accountB, Currency: "EUR", Amount: 1}
		require.Equal(t, expected, h.submit(ledgertest.Issuer, issue).Reason)
		require.Equal(t, balance, h.getBalance(accountA))

		release := h.submit(firmA, mustBuild(chain.BuildReject("release", h.timeMs, hold)))
		require.Equal(t, scope == chain.ScopeCredits, release.IsApplied(), "a payer revokes only what cannot be accepted")
		received.ID, received.CreatedAtMs = "other direction", h.timeMs
		require.True(t, h.submit(firmB, received).IsApplied())
	}
}

func TestSuspensionStopsTheLaterTransfersOfItsOwnBlock(t *testing.T) {
	h := newSmallHarness(t, Options{})
	vote := h.buildGovernance("vote", nil, buildSuspension(firmA, chain.ScopeDebits))
	results := h.commitInput(Input{Batches: []*chain.Batch{
		buildBatch(firmA, h.buildTransfer("before", 1)), buildBatch(firmC, vote), buildBatch(firmA, h.buildTransfer("after", 1)),
	}}).Results
	require.Equal(t, []chain.Result{settledResult, settledResult, buildRejection(chain.ReasonPayerSuspended)}, results)
}

func TestOperatorSuspendsAMemberForAtMost72HoursWithoutAVote(t *testing.T) {
	h := newOperatorHarness(t)
	suspension := buildSuspension(firmA, chain.ScopeAll)
	require.Equal(t, chain.ReasonInsufficientApproval, h.submitChange(governance.OperatorAuthor, operatorKeys[:1], suspension))
	require.Equal(t, chain.ReasonNone, h.submitAsOperator(suspension))
	h.timeMs += 30 * hourMs
	require.Equal(t, chain.ReasonNone, h.submitAsOperator(suspension), "a renewal does not extend it")
	h.timeMs += 30 * hourMs
	require.Equal(t, chain.ReasonInvalidChange, h.submitAsFirm(firmA, buildResumption(firmA)))
	require.Equal(t, chain.ReasonNone, h.submitAsOperator(buildResumption(firmA)))
	require.Equal(t, chain.ReasonNone, h.payOnce())
	h.timeMs += dayMs
	require.Equal(t, chain.ReasonNone, h.submitAsOperator(suspension))
	h.timeMs += 11 * hourMs
	require.Equal(t, chain.ReasonPayerSuspended, h.payOnce())
	require.Contains(t, h.listSchemeRecords(chain.SuspensionRecords), "suspension/firm-000/operator")
	h.timeMs += hourMs
	require.Equal(t, chain.ReasonNone, h.payOnce())
	require.Empty(t, h.listSchemeRecords(chain.SuspensionRecords))
	h.writeCheckpoint()
	h.restart()
	require.Equal(t, chain.ReasonInvalidChange, h.submitAsOperator(suspension))

	h.timeMs += 7 * dayMs
	require.Equal(t, chain.ReasonNone, h.submitAsOperator(suspension))
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, suspension))
	require.Equal(t, chain.ReasonInvalidChange, h.submitAsOperator(buildResumption(firmA)))
	h.timeMs += 30 * dayMs
	require.Equal(t, chain.ReasonPayerSuspended, h.payOnce())
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, buildResumption(firmA)))
	require.Equal(t, chain.ReasonNone, h.payOnce())
}

func TestOperatorLiftsNoOwnSuspensionOfAFirmAndTakesNoOtherAction(t *testing.T) {
	h := newOperatorHarness(t)
	require.Equal(t, chain.ReasonNone, h.submitAsFirm(firmA, buildSuspension(firmA, chain.ScopeDebits)))
	require.Equal(t, chain.ReasonInvalidChange, h.submitAsOperator(buildResumption(firmA)))
	require.Equal(t, chain.ReasonPayerSuspended, h.payOnce())
	require.Equal(t, chain.ReasonNone, h.submitAsFirm(firmA, buildResumption(firmA)))
	require.Equal(t, chain.ReasonNone, h.payOnce())

	for author, action := range map[string]governance.Action{
		firmB:                     buildSuspension(firmA, chain.ScopeAll),
		governance.OperatorAuthor: {Kind: governance.RemoveFirm, Name: firmA},
	} {
		change := governance.Change{Version: governance.FormatVersion, Author: author, Actions: []governance.Action{action}}
		require.ErrorContains(t, change.Validate(), "needs a vote")
	}
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, governance.Action{Kind: governance.RemoveOperator}))
	require.Equal(t, chain.ReasonInsufficientApproval, h.submitAsOperator(buildSuspension(firmA, chain.ScopeAll)))
}

func TestNobodyClaimsTheAgentCodeOfAnotherMember(t *testing.T) {
	h := newOperatorHarness(t)
	buildAction := func(kind, member, code string) governance.Action {
		return governance.Action{Kind: kind, Name: member, Code: code}
	}
	buildChoice := func(member, account string) governance.Action {
		choice := buildAction(governance.SetAgentAccount, member, "PAYRDEFF")
		choice.Currencies, choice.Accounts = []string{"EUR"}, []string{account}
		return choice
	}
	require.Equal(t, chain.ReasonNone, h.submitAsOperator(buildAction(governance.AssignAgent, firmA, "PAYRDEFF")))
	for _, code := range []string{"PAYRDEFF", "PAYRDEFFXXX", "payrdeff", "PAYRDEFF500"} {
		require.Equal(t, chain.ReasonInvalidChange, h.submitAsOperator(buildAction(governance.AssignAgent, firmB, code)), code)
	}
	require.Equal(t, chain.ReasonInvalidChange, h.submitAsFirm(firmB, buildChoice(firmB, accountB)))
	require.Equal(t, chain.ReasonInvalidChange, h.submitAsFirm(firmB, buildAction(governance.RemoveAgent, firmB, "PAYRDEFF")))
	require.Equal(t, chain.ReasonInvalidChange, h.submitAsFirm(firmA, buildChoice(firmA, accountB)))
	require.Equal(t, chain.ReasonNone, h.submitAsFirm(firmA, buildChoice(firmA, accountA)))
	h.writeCheckpoint()
	h.restart()
	require.Contains(t, h.listSchemeRecords(chain.AgentRecords)["agent/PAYRDEFF"], accountA)
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, governance.Action{Kind: governance.RemoveFirm, Name: firmA}))
	require.Empty(t, h.listSchemeRecords(chain.AgentRecords))
}

func TestKeyThatIsLimitedToAnAccountSpendsNoOtherAndCannotLiftItsLimit(t *testing.T) {
	h := newParticipantHarness(t)
	const reserve = testParticipant + "/reserve"
	require.Equal(t, settledResult, h.submit(testParticipant, buildOpening(reserve)))
	limited, other := ledgertest.GetPaymentKey(testParticipant), ledgertest.DeriveKey("other")
	limit := governance.Action{
		Kind: governance.SetKeyAccounts, Name: testParticipant, Key: limited.GetPublicKey(), Accounts: []string{reserve},
	}
	keys := []*chain.PrivateKey{limited, other}
	require.Equal(t, chain.ReasonInvalidChange, h.submitChange(testParticipant, keys, limit), "no free key would remain")
	require.Equal(t, chain.ReasonNone, h.submitChange(testParticipant, keys, governance.Action{
		Kind: governance.SetPaymentKeys, Name: testParticipant,
		PaymentKeys: []chain.PublicKey{limited.GetPublicKey(), other.GetPublicKey()},
	}, limit))
	h.writeCheckpoint()
	h.restart()
	require.Equal(t, chain.ReasonAccountNotPermitted, h.payFromParticipant(testParticipant, "main").Reason)
	fromReserve := h.buildTransfer("reserve", 1)
	fromReserve.Debit = reserve
	require.Equal(t, chain.ReasonInsufficientFunds, h.submit(testParticipant, fromReserve).Reason)

	limit.Accounts = nil
	require.Equal(t, chain.ReasonInsufficientApproval, h.submitChange(testParticipant, keys[:1], limit))
	require.Equal(t, chain.ReasonNone, h.submitChange(testParticipant, keys[1:], limit))
	require.Equal(t, settledResult, h.payFromParticipant(testParticipant, "free"))
}

func TestSupplyAndIssuanceAreProvenFromTheActivationOn(t *testing.T) {
	h := newSmallHarnessAt(t, chain.ProtocolV4)
	const account = ledgertest.Issuer + "/own"
	require.Equal(t, settledResult, h.submit(ledgertest.Issuer, buildOpening(account)))
	issue := chain.Operation{Kind: chain.KindIssue, ID: "earlier", Credit: account, Currency: "EUR", Amount: 70}
	require.Equal(t, settledResult, h.submit(ledgertest.Issuer, issue))
	h.activateProtocol(chain.ProtocolV5)
	h.commitInput(Input{})
	const openingSupply = 8 * ledgertest.OpeningBalance
	require.Equal(t, map[string]string{"supply/EUR": chain.EncodeSums(big.NewInt(openingSupply + 70))}, h.listSchemeRecords(""))

	issue.ID = "later"
	redeem := chain.Operation{Kind: chain.KindRedeem, ID: "redeem", Debit: account, Currency: "EUR", Amount: 100}
	require.Equal(t, settledResult, h.submit(ledgertest.Issuer, issue))
	require.Equal(t, settledResult, h.submit(ledgertest.Issuer, redeem))
	require.Equal(t, chain.ReasonNone, h.submitVote(nil, buildSuspension(ledgertest.Issuer, chain.ScopeDebits)))
	redeem.ID, redeem.Amount = "suspended", 1
	require.Equal(t, chain.ReasonPayerSuspended, h.submit(ledgertest.Issuer, redeem).Reason)
	require.Subset(t, h.listSchemeRecords(""), map[string]string{
		"supply/EUR":                chain.EncodeSums(big.NewInt(openingSupply + 40)),
		"issuance/EUR/central-bank": chain.EncodeSums(big.NewInt(70), big.NewInt(100)),
	})
}
