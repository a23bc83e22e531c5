package cli

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/operator"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestAppliedChangeIsARepeatWithMoreSignaturesAndForAnotherMember(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	path := filepath.Join(t.TempDir(), "change.json")
	_, err := devnettest.RunCommand(t, "governance", "propose", "--genesis", network.GetGenesisPath(), "--output", path,
		"add_currency", "KWD", "3")
	require.NoError(t, err)
	var position any
	for index, expected := range []string{"", "rejected", "settled", "settled"} {
		_, err := devnettest.RunCommand(t, "governance", "sign", path,
			"--key", filepath.Join(network.Members[index].Directory, home.ConsensusKeyPath))
		require.NoError(t, err)
		if expected == "" {
			continue
		}
		output, _ := runClientCommand(t, network.Members[0].GetProfilePath(), "governance", "submit", path)
		require.Equal(t, expected, output["outcome"])
		position = output["position"]
	}
	output := requireOutcome(t, "settled", 0, network.Members[1].GetProfilePath(), "governance", "submit", path)
	require.NotNil(t, position)
	require.Equal(t, position, output["position"])
}

func TestChangeThatAnOverlappingRunSubmitsWithOtherSignaturesIsNoConflict(t *testing.T) {
	t.Parallel()
	network := devnettest.Start(t, devnet.Options{})
	profile := network.Members[0].GetProfilePath()
	for currency, signerCount := range map[string]int{"KWD": 3, "BHD": 2} { // Two signatures are too few.
		var keyPaths []string
		for _, member := range network.Members {
			keyPaths = append(keyPaths, filepath.Join(member.Directory, home.ConsensusKeyPath))
		}
		path := writeSignedChange(t, network, keyPaths[:signerCount], "add_currency", currency, "3")
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		fullPath := filepath.Join(t.TempDir(), "change.json")
		require.NoError(t, os.WriteFile(fullPath, text, 0o600))
		for _, keyPath := range keyPaths[signerCount:] {
			requireCommand(t, "governance", "sign", fullPath, "--key", keyPath)
		}
		proxy := startMethodProxy(t, network, "SubmitStream", sync.OnceValue(func() bool {
			_, _ = devnettest.RunCommand(t, "governance", "submit", path, "--profile", profile) // It may be rejected.
			return true
		}))
		output := requireOutcome(t, "settled", 0, profile, "governance", "submit", fullPath, "--endpoint", proxy)
		require.Equal(t, signerCount == 3, output["repeat"] == true, output)
	}
}

func startWithSignedChange(t *testing.T, options devnet.Options, action ...string) (*devnet.Network, string) {
	network := devnettest.Start(t, options)
	path := filepath.Join(t.TempDir(), "change.json")
	signArguments := []string{"sign", path}
	for _, member := range network.Members {
		signArguments = append(signArguments, "--key", filepath.Join(member.Directory, home.ConsensusKeyPath))
	}
	for _, arguments := range [][]string{
		append([]string{"propose", "--genesis", network.GetGenesisPath(), "--output", path}, action...),
		signArguments,
	} {
		_, err := devnettest.RunCommand(t, append([]string{"governance"}, arguments...)...)
		require.NoError(t, err)
	}
	return network, path
}

// applyChangeWithSDK applies a change under idFormat, which takes a hash of its payload.
func applyChangeWithSDK(t *testing.T, options devnet.Options, idFormat string) (network *devnet.Network, path string) {
	network, path = startWithSignedChange(t, options, "add_currency", "KWD", "3")
	change, err := operator.ReadChange(path)
	require.NoError(t, err)
	operation := client.NewOperation(client.KindGovern)
	operation.Payload = change.EncodePayload()
	payloadHash := sha256.Sum256([]byte(operation.Payload))
	operation.ID = fmt.Sprintf(idFormat, payloadHash[:10])
	submitter, err := client.New(network.GetClientConfig(0))
	require.NoError(t, err)
	defer submitter.Close()
	receipt, err := submitter.Submit(devnettest.NewContext(t), operation)
	require.NoError(t, err)
	require.True(t, receipt.Result.IsApplied())
	return network, path
}

func TestChangeThatAppliedUnderTheIDOfAnEarlierReleaseIsARepeat(t *testing.T) {
	t.Parallel()
	network, path := applyChangeWithSDK(t, devnet.Options{ValidatorCount: 1}, "change-%x-1")
	requireOutcome(t, "settled", 0, network.Members[0].GetProfilePath(), "governance", "submit", path)
}

// buildProtocolV4Options selects the last protocol that rejects a repeated change like an invalid one.
func buildProtocolV4Options(validatorCount int, configOverrides ...string) devnet.Options {
	parameters := chain.GetDefaultParameters()
	parameters.ProtocolVersion = chain.ProtocolV4
	return devnet.Options{ValidatorCount: validatorCount, Parameters: parameters, ConfigOverrides: configOverrides}
}

func TestChangeThatAnotherProgramHasAppliedIsReportedAsSettled(t *testing.T) {
	t.Parallel()
	network, path := applyChangeWithSDK(t, devnet.Options{ValidatorCount: 1}, "other-%x")
	output := requireOutcome(t, "settled", 0, network.Members[0].GetProfilePath(), "governance", "submit", path)
	require.Equal(t, "change_applied", output["reason"])
}

func TestCheckConfirmsAnAppliedChangeWhoseActionsAreNoLongerValid(t *testing.T) {
	t.Parallel()
	network, path := applyChangeWithSDK(t, devnet.Options{ValidatorCount: 1}, "other-%x")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		_, err := devnettest.RunCommand(t, "governance", "check", path, "--admin", network.Validators[0].AdminAddress)
		assert.ErrorContains(collector, err, "is already applied")
	}, devnettest.Timeout, 100*time.Millisecond)
}

func TestAppliedChangeIsNotReportedAsRejectedThroughAFaultyOrEarlierValidator(t *testing.T) {
	t.Parallel()
	network, path := applyChangeWithSDK(t, buildProtocolV4Options(3), "other-%x")
	member := network.Members[0]
	// An earlier release lacks the procedure. An empty message with status 200 means applied = false.
	for name, statusCode := range map[string]int{"earlier release": http.StatusNotFound, "faulty": http.StatusOK} {
		arguments := []string{"governance", "submit", path}
		for range 2 { // Two addresses of one validator count once.
			endpoint := startInterceptingProxy(t, member.APIAddress, "GetChangeStatus",
				func(w http.ResponseWriter) bool {
					w.Header().Set("Content-Type", "application/proto")
					w.WriteHeader(statusCode)
					return true
				})
			arguments = append(arguments, "--endpoint", endpoint)
		}
		output, exitCode := runClientCommand(t, member.GetProfilePath(), arguments...)
		require.Equal(t, "pending", output["outcome"], name)
		require.Equal(t, exit.Pending, exitCode, name)
	}
	requireOutcome(t, "pending", exit.Pending, member.GetProfilePath(), "governance", "submit", path)
}

// The ledger gives the same answers for an expired change whose record it has deleted as for one that never applied.
func TestExpiredChangeWithoutARecordIsNotReportedAsRejected(t *testing.T) {
	t.Parallel()
	for _, options := range []devnet.Options{buildProtocolV4Options(1), {ValidatorCount: 1}} {
		network, path := startWithSignedChange(t, options, "add_currency", "KWD", "3")
		change, err := operator.ReadChange(path)
		require.NoError(t, err)
		change.ExpiresAt = change.ExpiresAt.AddDate(0, -1, 0)
		change.Signatures = nil // The ledger checks the expiry first.
		require.NoError(t, operator.WriteJSON(path, change))
		requireOutcome(t, "pending", exit.Pending, network.Members[0].GetProfilePath(), "governance", "submit", path)
	}
}

func TestInvalidChangeIsRejectedIfOverAThirdOfStakeDeniesThatItHasApplied(t *testing.T) {
	t.Parallel()
	for scheme, setting := range map[string]string{"http://": "false", "https://": "true"} {
		options := buildProtocolV4Options(3, "api.require_tls = "+setting)
		network, path := startWithSignedChange(t, options, "set_stake", "unknown", "1")
		requireOutcome(t, "rejected", exit.NotSettled, network.Members[0].GetProfilePath(), "governance", "submit",
			path,
			"--endpoint", scheme+network.Members[0].APIAddress, "--endpoint", scheme+network.Members[1].APIAddress)
	}
}

func TestChangeWithInvalidActionsIsRejectedOnEachSubmission(t *testing.T) {
	t.Parallel()
	network, path := startWithSignedChange(t, devnet.Options{ValidatorCount: 1}, "remove_firm", "unknown")
	for range 2 {
		output, _ := runClientCommand(t, network.Members[0].GetProfilePath(), "governance", "submit", path)
		require.Equal(t, "invalid_change", output["reason"])
	}
}

func TestVoteUndoesARetentionThatIsShorterThanTheBlockInterval(t *testing.T) {
	t.Parallel()
	parameters := chain.GetDefaultParameters()
	parameters.IDRetentionMs = 1000
	parameters.MinBlockIntervalMs = chain.IdleBlockIntervalMs
	network := devnettest.Start(t, devnet.Options{ValidatorCount: 1, Parameters: parameters})
	member := network.Members[0]
	path := filepath.Join(t.TempDir(), "change.json")
	for _, arguments := range [][]string{
		{"propose", "--genesis", network.GetGenesisPath(), "--output", path, "set_parameter", "id_retention_ms",
			"60000"},
		{"sign", path, "--key", filepath.Join(member.Directory, home.ConsensusKeyPath)},
	} {
		_, err := devnettest.RunCommand(t, append([]string{"governance"}, arguments...)...)
		require.NoError(t, err)
	}
	requireOutcome(t, "settled", 0, member.GetProfilePath(), "governance", "submit", path)
}

// startUnreadyEndpoint returns the URL of a server that refuses every request as a validator that is not ready does.
func startUnreadyEndpoint(t *testing.T) string {
	detail, err := connect.NewErrorDetail(&apiv1.Refusal{Code: apiv1.RefusalCode_REFUSAL_CODE_NOT_READY,
		Retryable: true})
	require.NoError(t, err)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		refusal := connect.NewError(connect.CodeUnavailable, errors.New("validator is not ready"))
		refusal.AddDetail(detail)
		_ = connect.NewErrorWriter().Write(w, request, refusal) // The client may have cancelled the request.
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestChangeAppliesOnAnOldChainWithAnUnreadyEndpoint(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, time.Second)
	member := network.Members[0]
	require.Eventually(t, func() bool {
		output, _ := runClientCommand(t, member.GetProfilePath(), "status", "unused")
		return output["outcome"] == "pruned"
	}, time.Minute, 100*time.Millisecond)
	path := filepath.Join(t.TempDir(), "change.json")
	for _, arguments := range [][]string{
		{"propose", "--genesis", network.GetGenesisPath(), "--output", path, "set_parameter", "id_retention_ms",
			"3600000"},
		{"sign", path, "--key", filepath.Join(member.Directory, home.ConsensusKeyPath)},
		{"sign", path, "--key", filepath.Join(network.Members[1].Directory, home.ConsensusKeyPath)},
	} {
		_, err := devnettest.RunCommand(t, append([]string{"governance"}, arguments...)...)
		require.NoError(t, err)
	}
	requireOutcome(t, "settled", 0, member.GetProfilePath(), "governance", "submit", path,
		"--endpoint", "http://"+member.APIAddress, "--endpoint", "http://"+network.Members[1].APIAddress,
		"--endpoint", startUnreadyEndpoint(t))
}
