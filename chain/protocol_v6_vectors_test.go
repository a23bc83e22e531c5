package chain_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

func TestProtocolV6VectorsAreCurrent(t *testing.T) {
	const firmCount, dayMs = 4, 24 * 3600 * 1000
	submitter, payer, payee := ledgertest.GetFirmName(0), ledgertest.GetFirmName(1), ledgertest.GetFirmName(2)
	genesis := ledgertest.NewGenesis(firmCount, firmCount)
	genesis.Parameters.ProtocolVersion = chain.ProtocolV6
	genesis.Quotas = []chain.QuotaSetting{
		{Name: "disk_budget", Value: 5_000_000_000_000},
		{Member: payee, Name: "volume_per_second", Value: 1024}, {Member: payee, Name: "volume_burst", Value: 1024},
	}
	v := newVectorChain(t, genesis)
	payerKey, secondKey := ledgertest.GetPaymentKey(payer), ledgertest.DeriveKey("second")
	buildID := func() string { return chain.FormatGeneratedID(v.timeMs, [10]byte{}) }
	addChange := func(description, author, expected string, actions ...governance.Action) {
		change := mustGet(governance.NewChange(v.chainID, author, time.UnixMilli(v.timeMs+dayMs), actions...))
		for _, firm := range genesis.Firms {
			change.Sign(ledgertest.GetConsensusKey(firm.Name))
		}
		change.Sign(payerKey)
		change.Sign(secondKey)
		v.addBlock(description, submitter, chain.Operation{
			Kind: chain.KindGovern, ID: buildID(), CreatedAtMs: v.timeMs, Payload: change.EncodePayload(),
		}, expected)
	}
	buildTransfer := func(debitIndex, creditIndex int) chain.Operation {
		return chain.Operation{
			Kind: chain.KindTransfer, ID: buildID(), CreatedAtMs: v.timeMs, Currency: "EUR", Amount: 1,
			Debit:  ledgertest.GetAccountName(debitIndex, firmCount),
			Credit: ledgertest.GetAccountName(creditIndex, firmCount),
		}
	}
	addHold := func(description string) chain.Operation {
		hold := buildTransfer(1, 0)
		hold.Kind, hold.ExpiresAtMs = chain.KindHold, v.timeMs+dayMs
		v.addBlock(description, payer, hold, "hold_opened ")
		return hold
	}
	buildAccept := func(hold chain.Operation) chain.Operation {
		return mustGet(chain.BuildAccept(buildID(), v.timeMs, hold))
	}
	payerKeys := []chain.PublicKey{payerKey.GetPublicKey(), secondKey.GetPublicKey()}

	first, second := addHold("a hold"), addHold("a second hold")
	addChange("its payer's own suspension, which costs volume", payer, "settled ",
		governance.Action{Kind: governance.Suspend, Name: payer, Scope: chain.ScopeDebits, Reason: "maintenance"})
	v.addBlock("the accept of the first", submitter, buildAccept(first), "settled ")
	addChange("a daily limit, which is in one record", payer, "settled ",
		governance.Action{Kind: governance.SetPaymentKeys, Name: payer, PaymentKeys: payerKeys},
		governance.Action{
			Kind: governance.SetKeyRole, Name: payer, Key: payerKeys[1],
			Role: &chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "EUR", DailyAmount: 100}}},
		})
	addChange("an operator, and a member ID", "", "settled ",
		governance.Action{Kind: governance.AppointOperator, Value: 1, PaymentKeys: payerKeys[1:]},
		governance.Action{Kind: governance.AssignAgent, Name: payee, Code: "021000021"})
	addChange("that ID with a system for another member", governance.OperatorAuthor, "rejected invalid_change",
		governance.Action{Kind: governance.AssignAgent, Name: payer, Code: "USABA:021000021"})
	addChange("the payer becomes a participant", "", "settled ",
		governance.Action{Kind: governance.RemoveFirm, Name: payer},
		governance.Action{Kind: governance.AdmitParticipant, Name: payer, Member: submitter, PaymentKeys: payerKeys})
	v.addBlock("it is still suspended", payer, buildTransfer(1, 0), "rejected payer_suspended")
	addChange("its administrator", "", "settled ", governance.Action{Kind: governance.RemoveParticipant, Name: payer},
		governance.Action{Kind: governance.AppointAdministrator, Name: payer, PaymentKeys: payerKeys[:1]})
	payout := addHold("the administrator's hold")
	v.addBlock("its accept", submitter, buildAccept(payout), "settled ")
	v.addBlock("the accept of the second hold", submitter, buildAccept(second), "rejected unknown_debit_account")
	v.addBlock("the administrator's release of that hold", payer,
		mustGet(chain.BuildReject(buildID(), v.timeMs, second)), "settled ")

	large := buildTransfer(2, 0)
	large.EncryptedDetails = strings.Repeat("x", 3000)
	v.addBlock("a transfer that overdraws the volume", payee, large, "settled ")
	legs := []chain.Operation{buildTransfer(0, 2)}
	group := mustGet(chain.BuildGroup(fmt.Sprint(v.timeMs), v.timeMs, v.timeMs+dayMs, legs))
	withdraw, err := chain.BuildWithdraw(v.timeMs, submitter, group)
	require.NoError(t, err)
	v.addBlock("a withdraw that pays from the cancels alone", payee, withdraw, "cancelled ")
	v.requireFile("testdata/protocol_6.json")
}
