package client_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func TestFindConsumedIDsSkipsAStaleValidator(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		network.Validators[0].IsCutOff.Store(true)
		first, second := apitest.NewTransfer(0, 1), apitest.NewTransfer(0, 1<<40)
		height := network.CommitBlock(network.SignBatch(0, first, second)).Header.Height
		reader := apitest.NewClient(t, network.GetClientConfig(0))
		positions, err := reader.FindConsumedIDs(t.Context(), "firm-000", []string{second.ID, "unused", first.ID})
		require.NoError(t, err)
		require.Equal(t, []client.Position{{Height: height, Index: 1}, {}, {Height: height}}, positions)

		_, err = reader.FindConsumedIDs(t.Context(), "firm-000", []string{""})
		require.ErrorContains(t, err, "printable ASCII")

		ids, expected := slices.Repeat([]string{"unused"}, 9001), make([]client.Position, 9001)
		for _, index := range []int{999, 1000, 9000} { // At the boundaries of the requests.
			ids[index], expected[index] = first.ID, client.Position{Height: height}
		}
		positions, err = reader.FindConsumedIDs(t.Context(), "firm-000", ids)
		require.NoError(t, err)
		require.Equal(t, expected, positions)
	})
}

// falseLookupServer says that only the last ID is consumed, and forwards the other calls of a lookup.
type falseLookupServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	honest apiv1.SettlementServiceClient
}

func (s *falseLookupServer) FindConsumedIds(
	ctx context.Context, request *apiv1.FindConsumedIdsRequest,
) (*apiv1.FindConsumedIdsResponse, error) {
	response, err := s.honest.FindConsumedIds(ctx, request)
	consumed := []*apiv1.ConsumedId{{IdIndex: uint32(len(request.GetIds()) - 1), Height: 1}}
	return &apiv1.FindConsumedIdsResponse{Tip: response.GetTip(), Consumed: consumed}, err
}

func (s *falseLookupServer) GetBlock(
	ctx context.Context, request *apiv1.GetBlockRequest,
) (*apiv1.GetBlockResponse, error) {
	return s.honest.GetBlock(ctx, request)
}

// The import pays a payment that has a new ID if no earlier ID of it is consumed.
func TestOneValidatorCannotHideOrInventAConsumedID(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, paid := apitest.Start(t, apitest.Options{}), apitest.NewTransfer(0, 1)
		block := network.CommitBlock(network.SignBatch(0, paid))
		honest := newServiceClient(t, network.Validators[0].GetAddress())
		reader := newClientOfFaultyValidator(t, network, &falseLookupServer{honest: honest})
		positions, err := reader.FindConsumedIDs(t.Context(), "firm-000", []string{paid.ID, "unused"})
		require.NoError(t, err)
		require.Equal(t, []client.Position{{Height: block.Header.Height}, {}}, positions)
	})
}

// One validator denies two IDs, and the other's link fails the first request for a receipt.
func TestFailedRequestForAReceiptDoesNotConfirmADenial(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := apitest.Start(t, apitest.Options{})
		first, second := apitest.NewTransfer(0, 1), apitest.NewTransfer(0, 2)
		height := network.CommitBlock(network.SignBatch(0, first, second)).Header.Height
		honest := newValidatorProxy(t, network.Validators[0])
		faulty := newValidatorProxy(t, network.Validators[1])
		var hasReset atomic.Bool
		honest.ModifyResponse = func(response *http.Response) error {
			if response.Request.URL.Path == apiv1.SettlementServiceGetOperationStatusProcedure && !hasReset.Swap(true) {
				return syscall.ECONNRESET
			}
			return nil
		}
		denyIDs := func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			for _, id := range []string{first.ID, second.ID} {
				body = bytes.ReplaceAll(body, []byte(id), bytes.Repeat([]byte("x"), len(id)))
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			faulty.ServeHTTP(w, r)
		}
		config := getConfigWithEndpoints(network, startMockServer(t, honest), startMockServer(t, http.HandlerFunc(denyIDs)))
		positions, err := apitest.NewClient(t, config).FindConsumedIDs(t.Context(), "firm-000", []string{first.ID, second.ID})
		require.NoError(t, err)
		require.True(t, hasReset.Load())
		require.Equal(t, []client.Position{{Height: height}, {Height: height, Index: 1}}, positions)
	})
}

// A validator can publish a second address, which a client would take for the nearest other validator.
func TestTwoAddressesOfOneValidatorCountAsOneAnswer(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, paid := apitest.Start(t, apitest.Options{Config: api.Config{RequireTLS: true}}), apitest.NewTransfer(0, 1)
		network.Validators[0].IsCutOff.Store(true)
		block := network.CommitBlock(network.SignBatch(0, paid))
		config, staleAddress := network.GetClientConfig(0), network.Validators[0].GetAddress()
		config.DialContext, config.Endpoints = apitest.DialContext, []string{
			"https://" + staleAddress, "https://" + strings.Replace(staleAddress, "127.0.0.1", "localhost", 1),
			"https://" + network.Validators[1].GetAddress(),
		}
		positions, err := apitest.NewClient(t, config).FindConsumedIDs(t.Context(), "firm-000", []string{paid.ID})
		require.NoError(t, err)
		require.Equal(t, []client.Position{{Height: block.Header.Height}}, positions)
	})
}

// replayedLookupServer answers a lookup with consumed, and a request for a receipt with status.
type replayedLookupServer struct {
	falseLookupServer
	consumed []*apiv1.ConsumedId
	status   *apiv1.GetOperationStatusResponse
}

func (s *replayedLookupServer) FindConsumedIds(
	ctx context.Context, request *apiv1.FindConsumedIdsRequest,
) (*apiv1.FindConsumedIdsResponse, error) {
	response, err := s.honest.FindConsumedIds(ctx, request)
	return &apiv1.FindConsumedIdsResponse{Tip: response.GetTip(), Consumed: s.consumed}, err
}

func (s *replayedLookupServer) GetOperationStatus(
	context.Context, *apiv1.GetOperationStatusRequest,
) (*apiv1.GetOperationStatusResponse, error) {
	return s.status, nil
}

func TestOneValidatorCannotReviveAForgottenIDOrHideAnOldHold(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const age = 10 * 24 * time.Hour
		network, paid := apitest.Start(t, apitest.Options{Age: age}), apitest.NewTransfer(0, 1)
		paid.CreatedAtMs -= age.Milliseconds()
		hold := paid
		hold.Kind = client.KindHold
		hold.ID = "hold"
		hold.ExpiresAtMs = hold.CreatedAtMs + 2*age.Milliseconds()
		batch, err := ledgertest.SignBatch(chain.GetProtocol(chain.ProtocolV5), network.ChainID, "firm-000",
			network.GetClientConfig(0).Key,
			paid.CreatedAtMs+time.Minute.Milliseconds(), []client.Operation{paid, hold})
		require.NoError(t, err)
		height := network.CommitBlock(batch).Header.Height
		honest := newServiceClient(t, network.Validators[0].GetAddress())
		status, err := honest.GetOperationStatus(t.Context(),
			&apiv1.GetOperationStatusRequest{Signer: "firm-000", Id: paid.ID})
		require.NoError(t, err)
		network.ClockOffsetMs.Store(0)
		network.CommitBlock()
		network.CommitBlock()
		reader := newClientOfFaultyValidator(t, network, &replayedLookupServer{
			falseLookupServer{honest: honest}, []*apiv1.ConsumedId{{Height: height}}, status,
		})
		positions, err := reader.FindConsumedIDs(t.Context(), "firm-000", []string{paid.ID, hold.ID})
		require.NoError(t, err)
		require.Equal(t, []client.Position{{}, {Height: height, Index: 1}}, positions)
	})
}

func TestOldReceiptOfAReusedIDAnswersOnlyForItsOwnUse(t *testing.T) {
	t.Parallel()
	for _, amount := range []int64{1, 1 << 60} {
		apitest.RunInVirtualTime(t, func(t *testing.T) {
			const age = 10 * 24 * time.Hour
			network, old := apitest.Start(t, apitest.Options{Age: age}), buildChosenTransfer("invoice")
			old.Amount = amount
			old.CreatedAtMs -= age.Milliseconds()
			batch, err := ledgertest.SignBatch(chain.GetProtocol(chain.ProtocolV6), network.ChainID, payerFirm,
				network.GetClientConfig(0).Key, old.CreatedAtMs+time.Minute.Milliseconds(), []client.Operation{old})
			require.NoError(t, err)
			isPaid := network.CommitBlock(batch).Results[0].IsApplied()
			honest := newServiceClient(t, network.Validators[0].GetAddress())
			status, err := honest.GetOperationStatus(t.Context(), &apiv1.GetOperationStatusRequest{Signer: payerFirm, Id: old.ID})
			require.NoError(t, err)
			network.ClockOffsetMs.Store(0)
			network.CommitBlock()
			network.CommitBlock()
			reused := buildChosenTransfer(old.ID)
			require.True(t, network.CommitBlock(network.SignBatch(0, reused)).Results[0].IsApplied())

			for _, createdAtMs := range []int64{0, reused.CreatedAtMs} {
				reader := newClientOfFaultyValidator(t, network, &replayedLookupServer{falseLookupServer{honest: honest}, nil, status})
				receipt, err := reader.GetOperationStatus(t.Context(),
					client.LookupKey{Signer: payerFirm, ID: old.ID, CreatedAtMs: createdAtMs})
				require.NoError(t, err)
				require.Equal(t, client.OutcomeSettled, receipt.Result.Outcome)
				require.Equal(t, isPaid && createdAtMs == 0, receipt.Operation.CreatedAtMs == old.CreatedAtMs)
			}
		})
	}
}
