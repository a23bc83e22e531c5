package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// startFaultyProxy returns the URL of a proxy for the validator at address. It answers every GetOperationStatus with
// "pending" and a current tip, and each of prunedProcedures with "pruned".
func startFaultyProxy(t *testing.T, address string, prunedProcedures ...string) string {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(true)
	transport := &http.Transport{Protocols: protocols}
	t.Cleanup(transport.CloseIdleConnections)
	target := &url.URL{Scheme: "http", Host: address}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = transport
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	mux := http.NewServeMux()
	mux.Handle("/", proxy)

	validator := apiv1.NewSettlementServiceClient(&http.Client{Transport: transport}, target.String())
	const statusProcedure = apiv1.SettlementServiceGetOperationStatusProcedure
	mux.Handle(statusProcedure, connect.NewUnaryHandlerSimple(statusProcedure,
		func(ctx context.Context, request *apiv1.GetOperationStatusRequest) (*apiv1.GetOperationStatusResponse, error) {
			request.Id = "unused-id"
			return validator.GetOperationStatus(ctx, request)
		}))
	detail, err := connect.NewErrorDetail(&apiv1.Refusal{Code: apiv1.RefusalCode_REFUSAL_CODE_PRUNED})
	require.NoError(t, err)
	prunedError := connect.NewError(connect.CodeOutOfRange, errors.New("pruned"))
	prunedError.AddDetail(detail)
	for _, procedure := range prunedProcedures {
		mux.HandleFunc(procedure, func(w http.ResponseWriter, request *http.Request) {
			_ = connect.NewErrorWriter().Write(w, request, prunedError)
		})
	}
	server := httptest.NewUnstartedServer(mux)
	server.Config.Protocols = protocols
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestPayeeWithdrawalDoesNotTrustAPendingStatus(t *testing.T) {
	network := startMemberPair(t, chain.LatestProtocolVersion, 0)
	payee := network.Members[1].GetProfilePath()
	payerClient := devnettest.NewClient(t, network, 0)
	address := network.Validators[0].APIAddress
	faultyEndpoint := startFaultyProxy(t, address)
	prunedEndpoint := startFaultyProxy(t, address, apiv1.SettlementServiceStreamBlocksProcedure)
	buildGroup := func() client.Operation {
		group, err := client.NewGroup(time.Hour, client.NewTransfer("firm-000/EUR", "firm-001/EUR", 100, "EUR"),
			client.NewTransfer("firm-000/USD", "firm-001/USD", 100, "USD"))
		require.NoError(t, err)
		return group
	}
	submitGroup := func(group client.Operation) chain.Result {
		receipt, err := payerClient.Submit(t.Context(), group)
		require.NoError(t, err)
		return receipt.Result
	}
	writeGroups := func(groups ...client.Operation) (path string) {
		var content []byte
		for _, group := range groups {
			prepared := client.PreparedOperation{Submitter: "firm-000", Operation: group}
			document, err := payerClient.ExportPrepared(prepared)
			require.NoError(t, err)
			content = append(content, document...)
		}
		path = filepath.Join(t.TempDir(), "groups.json")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	requireWithdrawal := func(t *testing.T, expected map[string]any, expectedExitCode int, endpoint, path string) {
		output, exitCode := runClientCommand(t, payee, "prepared", "withdraw", path, "--endpoint", endpoint)
		require.Equal(t, expected, output["outcomes"])
		require.Equal(t, expectedExitCode, exitCode)
	}
	settled := buildGroup()
	require.Equal(t, client.OutcomeSettled, submitGroup(settled).Outcome)
	settledPath := writeGroups(settled)

	t.Run("a block proves the settlement", func(t *testing.T) {
		requireWithdrawal(t, map[string]any{"settled": 1.0}, exitNotSettled, faultyEndpoint, settledPath)
	})
	t.Run("without blocks the outcome is unknown", func(t *testing.T) {
		requireWithdrawal(t, map[string]any{"pending": 1.0}, exitPending, prunedEndpoint, settledPath)
		cancel, err := devnettest.NewClient(t, network, 1).Cancel(t.Context(), settled.ComputeWithdrawalID("firm-000"),
			settled.CreatedAtMs)
		require.NoError(t, err)
		requireCommandError(t, fmt.Sprintf("cannot settle after height %d,", cancel.GetPosition().Height), payee,
			"prepared", "withdraw", settledPath, "--endpoint", prunedEndpoint)
	})
	t.Run("an unsettled group is cancelled", func(t *testing.T) {
		group := buildGroup()
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, faultyEndpoint, writeGroups(group))
		require.Equal(t, client.ReasonWithdrawn, submitGroup(group).Reason)
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, address, writeGroups(group))
	})
	t.Run("each group of a file is counted", func(t *testing.T) {
		second := buildGroup()
		require.Equal(t, client.OutcomeSettled, submitGroup(second).Outcome)
		requireWithdrawal(t, map[string]any{"settled": 2.0, "cancelled": 1.0}, exitNotSettled, address,
			writeGroups(settled, buildGroup(), second))
	})
	t.Run("a cancel of the group's own ID does not say cancelled", func(t *testing.T) {
		requireOutcome(t, "conflict", exitNotSettled, payee, "cancel", settled.ID)
		requireCommandError(t, "another firm's group with that id", payee, "cancel", settled.ID,
			"--created-at", formatTimeMs(settled.CreatedAtMs))
	})
	t.Run("a withdrawal leaves the payee's own ID unused", func(t *testing.T) {
		group := buildGroup()
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, address, writeGroups(group))
		transfer := client.NewTransfer("firm-001/EUR", "firm-000/EUR", 1, "EUR")
		transfer.ID = group.ID
		receipt, err := devnettest.NewClient(t, network, 1).Submit(t.Context(), transfer)
		require.NoError(t, err)
		require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
	})
	t.Run("another firm's group does not hide the cancel of an own ID", func(t *testing.T) {
		group := buildGroup()
		require.Equal(t, client.OutcomeSettled, submitGroup(group).Outcome)
		path := filepath.Join(t.TempDir(), "transfer.json")
		_, exitCode := runClientCommand(t, payee, "transfer", "firm-001/EUR", "firm-000/EUR", "1", "EUR",
			"--id", group.ID, "--prepare", path)
		require.Zero(t, exitCode)
		requireWithdrawal(t, map[string]any{"cancelled": 1.0}, 0, address, path)
		status, _ := runClientCommand(t, payee, "status", group.ID)
		require.Equal(t, "cancelled", status["outcome"])
	})
	t.Run("show gives the payee no ID to cancel", func(t *testing.T) {
		shown, _ := runClientCommand(t, payee, "prepared", "show", settledPath)
		require.Empty(t, shown["id"])
		shown, _ = runClientCommand(t, network.Members[0].GetProfilePath(), "prepared", "show", settledPath)
		require.Equal(t, settled.ID, shown["id"])
	})
}

func TestFindFirstHeightAtIsProvenByThePrecedingCommit(t *testing.T) {
	t.Parallel()
	network := apitest.Start(t, apitest.Options{Age: time.Hour})
	var headers []*client.Header
	for range 6 {
		network.ClockOffsetMs.Add(time.Minute.Milliseconds())
		headers = append(headers, network.CommitBlock().Header)
	}
	lastHeight := headers[len(headers)-1].Height
	config := network.GetClientConfig(0)
	c := apitest.NewClient(t, config)
	for _, header := range headers {
		heightsByTimeMs := map[int64]uint64{0: 1, header.TimeMs: header.Height, header.TimeMs + 1: header.Height + 1}
		for timeMs, expected := range heightsByTimeMs {
			height, err := findFirstHeightAt(t.Context(), c, timeMs, lastHeight)
			require.NoError(t, err)
			require.Equal(t, expected, height)
		}
	}
	config.DialContext = nil
	config.DisableFallback = true
	config.Endpoints = []string{
		startFaultyProxy(t, network.Validators[0].GetAddress(), apiv1.SettlementServiceGetBlockProcedure),
	}
	_, err := findFirstHeightAt(t.Context(), apitest.NewClient(t, config), headers[0].TimeMs, lastHeight)
	require.ErrorIs(t, err, client.ErrPruned)
}
