package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

var ownScheme = identity.Scheme{Firm: ownFirm}

// commitVersion2 commits the firm's operations in a batch of version 2, with the present as their checked-through time.
func (f *fixture) commitVersion2(operations ...client.Operation) {
	checkedThroughMs := f.CommitBlock().Header.TimeMs
	for index := range operations {
		operations[index].CheckedThroughMs = checkedThroughMs
	}
	batch, err := chain.SignBatchV2(f.ChainID, ownFirm, ledgertest.GetPaymentKey(ownFirm),
		time.Now().Add(time.Minute).UnixMilli(), chain.BatchNonce{1}, operations)
	require.NoError(f.t, err)
	f.CommitBlock(batch)
}

func newKeyedPayment(id string, amount int64, keys ...string) client.Operation {
	payment := client.NewTransfer(mainAccount, otherAccount, amount, "EUR")
	payment.ID = id
	copy(payment.Keys[:], keys)
	return payment
}

// addTransactionID returns payment with transactionID in its encrypted details.
func (f *fixture) addTransactionID(payment client.Operation, transactionID string) client.Operation {
	payment.Details = new(chain.Details)
	payment.Details.SetText("PmtId/TxId", transactionID)
	encrypted, err := f.reader.EncryptDetails(f.t.Context(), payment)
	require.NoError(f.t, err)
	return encrypted
}

func describeUses(t *testing.T, index *Index, identifier string) (descriptions []string) {
	uses, err := index.FindUses(ownScheme.DeriveLookupKey(identifier))
	require.NoError(t, err)
	for _, use := range uses {
		descriptions = append(descriptions,
			fmt.Sprint(use.Kind, " ", use.ID, " ", use.Amount+use.HeldAmount, " ", use.Result.Outcome))
	}
	return descriptions
}

func TestUsesAreListedByIDKeyAndPlaintextReference(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		paid := f.addTransactionID(newKeyedPayment("paid", 5, "shared"), "TX-1")
		hold := client.NewHold(mainAccount, otherAccount, 7, "EUR", time.Hour)
		hold.ID = "held"
		cancel := client.Operation{Kind: chain.KindCancel, ID: "cancelled", CreatedAtMs: paid.CreatedAtMs}
		cancel.Keys[0] = "cancelled-key"
		tooOld := newKeyedPayment("refused", 1)
		tooOld.CreatedAtMs += time.Hour.Milliseconds()
		buildGroup := func(legs ...client.Operation) client.Operation {
			group, err := client.NewGroup(time.Hour, legs...)
			require.NoError(t, err)
			return group
		}
		f.commitVersion2(paid, paid, newKeyedPayment("paid", 6), newKeyedPayment("second", 5, "shared", "bound"), hold,
			cancel, newKeyedPayment("late", 2, "cancelled-key"), tooOld,
			f.addTransactionID(newKeyedPayment("rejected", 1<<40), "TX-2"),
			buildGroup(newKeyedPayment("leg", 3, "leg-key")), buildGroup(newKeyedPayment("rejected-leg", 1<<40)),
			buildGroup(newKeyedPayment("unconsumed-leg", 3, "shared")))
		index := f.openIndex()
		f.catchUp(index)

		const rejectedAmount = " -1099511627776 rejected"
		for identifier, expected := range map[string][]string{
			"paid":           {"transfer paid -5 settled", "transfer paid -6 conflict"},
			"shared":         {"transfer paid -5 settled", "transfer second -5 duplicate"},
			"TX-1":           {"transfer paid -5 settled"},
			"bound":          {"transfer second -5 duplicate"},
			"held":           {"hold held -7 hold_opened"},
			"cancelled-key":  {"cancel cancelled 0 cancelled", "transfer late -2 duplicate"},
			"TX-2":           {"transfer rejected" + rejectedAmount},
			"leg-key":        {"transfer leg -3 settled"},
			"rejected-leg":   {"transfer rejected-leg" + rejectedAmount},
			"unconsumed-leg": nil,
			"refused":        nil,
			"PAID":           nil,
		} {
			require.Equal(t, expected, describeUses(t, index, identifier), identifier)
		}
	})
}

func TestUnreadableUsesAreFoundByTheirTermsUntilAKeyDecryptsThem(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		payments := []client.Operation{newKeyedPayment("paid", 5), newKeyedPayment("rejected", 1<<40)}
		keyed := newKeyedPayment("keyed", 6, "key")
		f.commitVersion2(f.addTransactionID(payments[0], "TX-paid"), f.addTransactionID(payments[1], "TX-rejected"),
			f.addTransactionID(keyed, "TX-keyed"))
		keyring := f.reader.GetKeyring()
		f.useOtherFirmsKeys()
		index := f.openIndex()
		f.catchUp(index)
		findUnreadable := func(payment client.Operation, declaredAtMs int64) *Use {
			hidden, err := index.FindHiddenUses(identity.References{ID: "new"}, &payment, declaredAtMs)
			require.NoError(t, err)
			return hidden.Unreadable
		}
		for _, payment := range payments {
			require.Empty(t, describeUses(t, index, "TX-"+payment.ID))
			require.Equal(t, payment.ID, findUnreadable(payment, 0).ID)
		}
		require.Nil(t, findUnreadable(keyed, 0), "its keys are its identifiers")
		require.NotNil(t, findUnreadable(keyed, index.GetState().TimeMs), "a later declaration selects other keys")

		index.UseKeyring(keyring)
		require.NoError(t, index.PrepareLookups())
		for _, payment := range payments {
			require.Len(t, describeUses(t, index, "TX-"+payment.ID), 1)
			require.Nil(t, findUnreadable(payment, 0))
		}
	})
}
