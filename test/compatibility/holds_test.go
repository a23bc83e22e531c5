package compatibility

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

func TestHoldsAndClientsOfProtocolV2OutlastTheUpgrade(t *testing.T) {
	t.Parallel()
	u := startUpgrade(t, "0.2.0")
	openHold := func(p program, id string) {
		p.runAs(u.payer, "hold", "firm-000/USD", "firm-001/USD", "7", "USD", "--memo", settledMemo,
			"--id", id, "--created-at", time.Now().Format(time.RFC3339Nano))
	}
	for _, id := range []string{"returned", "upgraded", "activated", "rejected", "open"} {
		openHold(u.previous, id)
	}
	u.previous.runAs(u.payee, "accept", firmName, "returned")
	u.previous.runAs(u.payee, "return", firmName, "returned", "2")
	u.replaceBinaries(findRelease(t, "0.3.0"))
	u.replaceBinaries(u.current)
	u.previous.runAs(u.payee, "accept", firmName, "upgraded")

	u.activateLatestProtocol(idleActivationDelay)
	u.setDailyLimit()
	u.previous.runAs(u.payee, "accept", firmName, "activated")
	u.previous.runAs(u.payee, "reject", firmName, "rejected")
	u.current.runAs(u.payee, "return", firmName, "returned", "3")
	openHold(u.current, "listed")
	require.Contains(t, u.current.runAs(u.payer, "statement", "firm-000/USD"), "999984.00")

	c := devnettest.NewClient(t, u.Network, 1)
	for id, expected := range map[string]string{
		"returned": "hold_accepted 500", "upgraded": "hold_accepted 0", "activated": "hold_accepted 0",
		"rejected": "hold_rejected 0", "open": "hold_open 0", "listed": "hold_open 0",
	} {
		state, err := c.GetPaymentState(t.Context(), client.LookupKey{Signer: firmName, ID: id})
		require.NoError(t, err)
		require.Equal(t, expected, fmt.Sprint(state.Status, state.ReturnedAmount), id)
	}
	page, err := c.ListHolds(t.Context(), client.HoldQuery{Firm: u.payee.Name, IsIncoming: true})
	require.NoError(t, err)
	require.Len(t, page.Holds, 1)
	require.True(t, page.MayOmitHolds)
}

// setDailyLimit gives the payer's key a role that the previous release cannot decode.
func (u *upgrade) setDailyLimit() {
	role := chain.KeyRole{Limits: []chain.KeyLimit{{Currency: "USD", DailyAmount: 1000}}}
	change, err := governance.NewChange(u.ChainID, "", time.Now().Add(time.Hour), governance.Action{
		Kind: governance.SetKeyRole, Name: firmName, Key: u.payer.PaymentKey.GetPublicKey(), Role: &role,
	})
	require.NoError(u.t, err)
	path := filepath.Join(u.directory, "role.json")
	require.NoError(u.t, operator.WriteJSON(path, change))
	u.submitChange(u.current, path, u.Members...)
}
