package cli

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestHoldOfProtocolV4IsNotListedAsSettled(t *testing.T) {
	t.Parallel()
	devnettest.BuildBinary(t)
	network := apitest.Start(t, apitest.Options{ProtocolVersion: chain.ProtocolV4})
	transfer := apitest.NewTransfer(0, 1)
	hold := client.NewHold(transfer.Debit, transfer.Credit, 1, transfer.Currency, time.Hour)
	cancel := client.Operation{Kind: chain.KindCancel, ID: hold.ID, CreatedAtMs: hold.CreatedAtMs}
	height := network.CommitBlock(network.SignBatch(0, hold, cancel)).Header.Height
	network.CommitContinuously(20 * time.Millisecond)
	flags := buildReaderFlags(t, network, 2)
	for _, arguments := range [][]string{
		{"block", fmt.Sprint(height), "--json"}, {"scheme", "volumes", "--from-height", "1"},
	} {
		output := requireCommand(t, append(arguments, flags...)...)
		require.Contains(t, output, "hold_opened")
		require.NotContains(t, output, "settled")
	}
}

// requireDeniedPaymentOutcome pays a UUID, and then sends it without its hyphens while each of validatorCount validators
// denies every ID.
func requireDeniedPaymentOutcome(t *testing.T, validatorCount int, expectedOutcome string, expectedExitCode int) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{ValidatorCount: validatorCount})
	profile := network.Members[0].GetProfilePath()
	const id = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"
	requireCommandSuccess(t, profile, "account", "open", "firm-000/second", "EUR")
	buildPayment := func(id string) []string {
		return appendPresentTime("transfer", "firm-000/EUR", "firm-000/second", "10", "EUR", "--id", id)
	}
	requireOutcome(t, "settled", 0, profile, buildPayment(id)...)
	reader := devnettest.NewClient(t, network, 0)
	writeDenial := func(w http.ResponseWriter) bool {
		commit, err := reader.GetCommit(t.Context(), 0)
		if err != nil {
			return false
		}
		tip := &apiv1.Tip{Height: commit.Header.Height, Commit: codec.Encode(&commit)}
		denial, _ := proto.Marshal(&apiv1.FindConsumedIdsResponse{Tip: tip})
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(denial)
		return true
	}
	arguments := buildPayment(strings.ReplaceAll(id, "-", ""))
	for _, validator := range network.Validators {
		proxyURL := startInterceptingProxy(t, validator.APIAddress, "FindConsumedIds", writeDenial)
		arguments = append(arguments, "--endpoint", proxyURL)
	}
	requireOutcome(t, expectedOutcome, expectedExitCode, profile, arguments...)
}

func TestDenialOfTheOnlyReachableValidatorPaysNoOtherSpelling(t *testing.T) {
	requireDeniedPaymentOutcome(t, 1, "possible_duplicate", exit.Pending)
}

func TestDenialOfTwoValidatorsPaysNoOtherSpelling(t *testing.T) {
	requireDeniedPaymentOutcome(t, 2, "possible_duplicate", exit.Pending)
}

func TestCommandOnAYoungChainSearchesTheIndexAndPaysWithoutOne(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 2})
	member := network.Members[0]
	requireTransfer := func(id, expectedOutcome string, expectedExitCode int) {
		requireOutcome(t, expectedOutcome, expectedExitCode, member.GetProfilePath(),
			appendPresentTime("transfer", "firm-000/EUR", "firm-001/EUR", "10", "EUR", "--id", id)...)
	}
	indexPath := filepath.Join(filepath.Dir(member.GetProfilePath()), member.Name+".index")
	require.NoError(t, os.Mkdir(indexPath, 0o700))
	requireTransfer("invoice-2027-01-10-acme-corp-0000017", "settled", 0)
	require.NoError(t, os.Remove(indexPath))
	requireTransfer("invoice20270110acmecorp0000017", "possible_duplicate", exit.Pending)
	requireTransfer("invoice-2027-01-10-acme-corp0-000017", "settled", 0)
}

func TestAdministratorPaysWithAChosenIDAfterTheAdvisedDeclaration(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	member := network.Members[3]
	encryptionKeyPath, encryptionKey := generateKeyFile(t)
	changeOwnKeys(t, member, []string{encryptionKeyPath}, "set_encryption_key", member.Name, encryptionKey)
	requireCommandSuccess(t, member.GetProfilePath(), "identifiers", "declare", "--encryption-key", encryptionKeyPath)
	keyPath, key := generateKeyFile(t)
	applyVote(t, network, []string{keyPath}, "remove_firm", member.Name, "appoint_administrator", member.Name, key)
	profile, flags := network.Members[0].GetProfilePath(), []string{"--signer", member.Name, "--key", keyPath}
	payout := appendPresentTime(
		append([]string{"transfer", "firm-003/EUR", "firm-001/EUR", "10", "EUR", "--id", "dividend-1"}, flags...)...)
	requireCommandError(t, "identifiers declare", profile, payout...)
	requireCommandSuccess(t, profile, append([]string{"identifiers", "declare"}, flags...)...)
	requireOutcome(t, "settled", 0, profile, payout...)
}
