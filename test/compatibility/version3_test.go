package compatibility

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

const (
	changeV3FileName    = "change-v3.json"
	conditionalFileName = "prepared-import.json"
)

var rolesV3 = []chain.KeyRole{
	{Limits: []chain.KeyLimit{{Currency: "USD", DailyAmount: 5000}}}, {IsScreeningOnly: true},
}

// generateV3Operations commits the records that protocol 3 adds to those of generateV2Operations: key controls, a daily
// total and an expired hold. It also prepares an import, which has idempotency keys, or before protocol 5 a
// precondition.
func generateV3Operations(current program, network *devnet.Network, directory string) {
	payer := network.Members[3]
	path := filepath.Join(directory, changeV3FileName)
	screeningKeyPath := filepath.Join(current.t.TempDir(), "screening")
	screeningKey := current.run("keys", "generate", screeningKeyPath)
	paymentKey := payer.PaymentKey.GetPublicKey().String()
	current.proposeChange(network, path,
		"set_payment_keys", payer.Name, paymentKey+","+screeningKey,
		"set_key_role", payer.Name, paymentKey, "USD:daily=5000",
		"set_key_role", payer.Name, screeningKey, "screening-only")
	current.run("governance", "sign", path, "--key", screeningKeyPath)
	current.signChange(path, network.Members...)
	current.runAs(network.Members[0], "governance", "submit", path)
	current.runAs(payer, "hold", "firm-003/USD", "firm-002/USD", "4", "USD", "--id", "expired", "--expires-in", "3s")

	paymentPath := filepath.Join(current.t.TempDir(), "payment.xml")
	payment := strings.NewReplacer("wages", "bonus", "0b9f2d4e", "1b9f2d4e").Replace(paymentFormat)
	require.NoError(current.t,
		os.WriteFile(paymentPath, fmt.Appendf(nil, payment, time.Now().Format(time.RFC3339)), 0o600))
	current.runAs(network.Members[0], "import", paymentPath, "--agents", filepath.Join(directory, "agents.csv"),
		"--prepare", filepath.Join(directory, conditionalFileName))
}

func checkConditionalFile(t *testing.T, genesis *chain.Genesis, directory string) {
	operation := importPrepared(t, genesis, readFile(t, directory, conditionalFileName)).Operation
	if genesis.Parameters.ProtocolVersion >= chain.ProtocolV5 {
		require.NotZero(t, operation.Keys)
		return
	}
	require.Equal(t, []string{chain.ComputeIDKey(firmName, "bonus")}, operation.GetPrecondition().SecondKeys)
}

func checkV3Change(t *testing.T, directory string) {
	change, err := operator.ReadChange(filepath.Join(directory, changeV3FileName))
	require.NoError(t, err)
	require.Equal(t, rolesV3, []chain.KeyRole{*change.Actions[1].Role, *change.Actions[2].Role})
}

func checkV3Ledger(t *testing.T, state *ledger.Ledger) {
	for list, expectedID := range map[chain.HoldList]string{
		{Firm: "firm-001", IsIncoming: true}:                  "open",
		{Firm: "firm-002", IsIncoming: true, IsExpired: true}: "expired",
	} {
		proof, err := state.ProveHolds(list, "", math.MaxInt)
		require.NoError(t, err)
		page, err := chain.VerifyHoldPage(proof.Header, list, "", proof.Encoded)
		require.NoError(t, err)
		require.Len(t, page.Holds, 1)
		require.Equal(t, expectedID, page.Holds[0].ID)
	}
	for prefix, expectedAmount := range map[string]int64{chain.GetReturnedPrefix(firmName): 200, "daily/": 400} {
		records := state.ListRecords(prefix, prefix+"\xff", math.MaxInt)
		require.Len(t, records, 1, prefix)
		require.Equal(t, expectedAmount, chain.DecodeRecordInteger(records[0].Value), prefix)
	}
	proof, err := state.ProveMembers()
	require.NoError(t, err)
	members, err := chain.VerifyMembers(proof.Header, proof.Encoded)
	require.NoError(t, err)
	require.Equal(t, rolesV3, members["firm-003"].Roles)
}
