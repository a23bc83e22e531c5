package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
)

// submitPreparedFile submits the operation in path without any search, like a sender whose check has passed earlier.
func submitPreparedFile(t *testing.T, payer *client.Client, path string) client.Outcome {
	t.Helper()
	line, err := os.ReadFile(path)
	require.NoError(t, err)
	prepared, err := payer.ImportPrepared(line)
	require.NoError(t, err)
	prepared.Operation.CheckedThroughMs = time.Now().UnixMilli()
	receipt, err := payer.Submit(t.Context(), prepared.Operation)
	require.NoError(t, err)
	return receipt.Result.Outcome
}

func TestChosenIDStopsAnImportedPaymentThatHasPassedItsCheck(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	path := filepath.Join(t.TempDir(), "prepared.json")
	runClientCommand(t, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR, "--prepare", path)...)
	requireOutcome(t, "settled", 0, profile, buildInvoicePayment("T1")...)
	require.Equal(t, client.OutcomeDuplicate, submitPreparedFile(t, devnettest.NewClient(t, network, 0), path))
	requireBalance(t, "999990.00", profile, "firm-000/EUR")
}

func TestImportStopsAPaymentThatWasPreparedWithItsTransactionID(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	path := filepath.Join(t.TempDir(), "prepared.json")
	requireCommandSuccess(t, profile, buildInvoicePayment("T1", "--prepare", path)...)
	requireOutcomeCounts(t, oneSettledPayment, 0, profile, buildImportArguments(t, "a", "<TxId>T1</TxId>"+testUETR)...)
	require.Equal(t, client.OutcomeDuplicate, submitPreparedFile(t, devnettest.NewClient(t, network, 0), path))
	requireBalance(t, "999900.00", profile, "firm-000/EUR")
}

func TestRetryWithOrWithoutTheReferenceKeyGetsTheOriginalResult(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	profile := network.Members[0].GetProfilePath()
	keylessProfile := writeProfileWithOnlyKey(t, network, addPaymentKeys(t, network.Members[0], "EUR:max=100000")[0])
	for id, profiles := range map[string][]string{"T1": {profile, keylessProfile}, "T2": {keylessProfile, profile}} {
		transfer := buildInvoicePayment(id)
		for _, sender := range profiles {
			requireOutcome(t, "settled", 0, sender, transfer...)
		}
	}
	requireBalance(t, "999980.00", profile, "firm-000/EUR")
}

func TestGroupWithAChosenLegIDSettlesAfterADeclaration(t *testing.T) {
	profile := startMemberPair(t, chain.LatestProtocolVersion, 0).Members[0].GetProfilePath()
	requireOutcome(t, "settled", 0, profile, "identifiers", "declare", "--txid", "may-repeat")
	path := filepath.Join(t.TempDir(), "leg.json")
	requireCommandSuccess(t, profile, buildInvoicePayment("T1", "--prepare", path)...)
	requireOutcome(t, "settled", 0, profile, "group", path)
}
