package cli

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// appointOperator returns a function that applies actions with two of the new operator's three keys.
func appointOperator(t *testing.T, network *devnet.Network) (applyAsOperator func(actions ...string)) {
	firstPath, first := generateKeyFile(t)
	secondPath, second := generateKeyFile(t)
	thirdPath, third := generateKeyFile(t)
	applyVote(t, network, []string{firstPath, secondPath, thirdPath}, "appoint_operator", "2",
		first+","+second+","+third)
	return func(actions ...string) {
		path := writeSignedChange(t, network, []string{firstPath, thirdPath},
			append([]string{"--author", "@operator"}, actions...)...)
		requireOutcome(t, "settled", 0, network.GetIssuerProfilePath(), "governance", "submit", path)
	}
}

// It follows the runbook for a member's default in docs/operators/scheme.md.
func TestMemberInDefaultIsSuspendedRemovedAndPaidOut(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 2, ParticipantCount: 1})
	creditor, defaulter := network.Members[0].GetProfilePath(), network.Participants[0].GetProfilePath()
	applyAsOperator := appointOperator(t, network)
	requireOutcome(t, "hold_opened", 0, creditor, "hold", "firm-000/EUR", "firm-002/EUR", "10", "EUR", "--id",
		"order-1")
	requireOutcome(t, "hold_opened", 0, creditor, "hold", "firm-000/EUR", "firm-002/EUR", "10", "EUR", "--id",
		"order-2")
	requireCommandError(t, "only that account's owner", creditor, "reject", "firm-000", "order-1")

	applyAsOperator("suspend", "firm-002", "all", "Insolvency notice 17")
	require.Contains(t, requireCommand(t, "scheme", "show", "--profile", creditor), "Insolvency notice 17")
	output, _ := runClientCommand(t, defaulter, "transfer", "firm-002/EUR", "firm-000/EUR", "1", "EUR")
	require.Equal(t, "payer_suspended", output["reason"])
	output, _ = runClientCommand(t, creditor, "transfer", "firm-000/EUR", "firm-002/EUR", "1", "EUR")
	require.Equal(t, "payee_suspended", output["reason"])
	requireOutcome(t, "settled", 0, creditor, "reject", "firm-000", "order-1", "--memo", "Payee suspended")
	requireOutcome(t, "hold_rejected", exit.NotSettled, creditor, "status", "order-1")
	require.NotContains(t, requireCommand(t, "holds", "--profile", defaulter), "order-1")

	applyVote(t, network, nil, "suspend", "firm-002", "all", "Confirmed")
	keyPath, key := generateKeyFile(t)
	applyVote(t, network, []string{keyPath}, "remove_participant", "firm-002", "appoint_administrator", "firm-002", key)
	requireOutcome(t, "settled", 0, defaulter, "transfer", "firm-002/EUR", "firm-000/EUR", "1000000", "EUR", "--key",
		keyPath)
	requireOutcome(t, "settled", 0, creditor, "reject", "firm-000", "order-2")
	requireBalance(t, "2000000.00", creditor, "firm-000/EUR")
}

func TestImportWithoutAnAgentsFileUsesTheDirectory(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	arguments := buildImportArguments(t, "a", testUETR)
	arguments = arguments[:slices.Index(arguments, "--agents")]
	requireCommandError(t, "needs --agents", profile, arguments...)

	appointOperator(t, network)("assign_agent", "firm-000", "PAYRDEFFXXX", "assign_agent", "firm-001", "PAYEFRPP")
	changeOwnKeys(t, network.Members[0], nil, "set_agent_account", "firm-000", "PAYRDEFF", "EUR", "firm-000/EUR")
	changeOwnKeys(t, network.Members[1], nil, "set_agent_account", "firm-001", "PAYEFRPP", "EUR", "firm-001/EUR")
	require.Equal(t, "agent,currency,account\nPAYEFRPP,EUR,firm-001/EUR\nPAYRDEFF,EUR,firm-000/EUR\n",
		requireCommand(t, "scheme", "agents", "--profile", profile))
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, arguments...)
	requireBalance(t, "1000100.00", profile, "firm-001/EUR")
}

func TestSponsoredKeyPaysOnlyFromItsAccountAndWithinItsDecimalLimit(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	member := network.Members[0]
	profile := member.GetProfilePath()
	requireOutcome(t, "settled", 0, profile, "account", "open", "firm-000/sponsored", "EUR")
	requireOutcome(t, "settled", 0, profile, "transfer", "firm-000/EUR", "firm-000/sponsored", "500", "EUR")
	keyPath, key := generateKeyFile(t)
	changeOwnKeys(t, member, []string{keyPath}, "set_payment_keys", member.Name,
		member.PaymentKey.GetPublicKey().String()+","+key,
		"set_key_accounts", member.Name, key, "firm-000/sponsored", "set_key_role", member.Name, key, "EUR:max=100.00")
	require.Contains(t, requireCommand(t, "keys", "list", "--profile", profile),
		"EUR up to 100.00, only for firm-000/sponsored")
	for payment, expected := range map[[2]string]any{
		{"firm-000/EUR", "1"}: "account_not_permitted", {"firm-000/sponsored", "100.01"}: "key_limit_exceeded",
		{"firm-000/sponsored", "100"}: nil,
	} {
		output, _ := runClientCommand(t, profile, "transfer", payment[0], "firm-001/EUR", payment[1], "EUR", "--key",
			keyPath)
		require.Equal(t, expected, output["reason"], payment)
	}
	requireCommandError(t, "is outside the accounts of this payment key", profile,
		buildImportArguments(t, "a", testUETR, "--key", keyPath)...)
	_, err := devnettest.RunCommand(t, "governance", "propose", "--genesis", network.GetGenesisPath(), "--output",
		filepath.Join(t.TempDir(), "change.json"), "set_key_role", member.Name, key, "EUR:max=100.0")
	require.ErrorContains(t, err, "all the decimals")
}

func TestSupplyAndVolumesShowWhatWasIssuedAndPaid(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	requireOutcome(t, "settled", 0, network.GetIssuerProfilePath(), "account", "issue", "firm-000/EUR", "50", "EUR")
	transfer := buildInvoicePayment("T1")
	for range 2 {
		requireOutcome(t, "settled", 0, profile, transfer...)
	}
	requireOutcome(t, "rejected", exit.NotSettled, profile, "transfer", "firm-000/EUR", "firm-001/EUR", "9000000",
		"EUR")
	output, _ := runClientCommand(t, profile, "scheme", "supply", "EUR")
	require.Equal(t, map[string]any{
		"currency": "EUR", "supply": "2000050.00",
		"issuers": map[string]any{"issuer": map[string]any{"issued": "50.00", "redeemed": "0.00"}},
	}, output)
	requireCommandError(t, "is above the last block", profile, "scheme", "volumes", "--from-height", "99999")
	require.Contains(t, requireCommand(t, "scheme", "volumes", "--profile", profile),
		`payer,currency,kind,outcome,reason,count,value
firm-000,EUR,transfer,rejected,insufficient_funds,1,9000000.00
firm-000,EUR,transfer,settled,,1,10.00
issuer,EUR,issue,settled,,1,50.00
`)
}
