package api_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/validator/forwarding"
	"github.com/wickerline/wickerline/internal/validator/wire"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const forwardingFirm, forwardingAccount = "firm-000", "firm-000/account-0"

// runForwardingTest passes test a settled transfer whose block the first validator lacks.
func runForwardingTest(t *testing.T, test func(*testing.T, *apitest.Network, *client.Client, *client.Receipt)) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network, sdk := startForwardingNetwork(t)
		receipt, err := sdk.Submit(t.Context(), apitest.NewTransfer(0, 1))
		require.NoError(t, err)
		test(t, network, sdk, receipt)
	})
}

func setReadResponse(t *testing.T, server *apitest.Validator, response proto.Message) {
	body, err := proto.MarshalOptions{}.MarshalAppend([]byte{1}, response)
	require.NoError(t, err)
	server.ChangeReadResponse.Store(new(func([]byte) []byte { return body }))
}

func TestPrivatePaymentsContinueAtAForwardingValidator(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, _ *apitest.Network, sdk *client.Client, _ *client.Receipt) {
		time.Sleep(3 * time.Minute)
		_, err := sdk.Submit(t.Context(), newPrivateTransfer())
		require.NoError(t, err)
	})
}

func TestForwardingValidatorAnswersTheReadsOfPaymentsFromThePresent(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, network *apitest.Network, sdk *client.Client, receipt *client.Receipt) {
		ctx := t.Context()
		hold := client.NewHold(forwardingAccount, "firm-001/account-0", 5, "EUR", time.Hour)
		hold.CreatedAtMs = time.Now().UnixMilli()
		hold.ID = client.GenerateID(hold.CreatedAtMs)
		height := network.CommitBlock(network.SignBatch(0, hold)).Header.Height

		account, readHeight, err := sdk.GetAccount(ctx, forwardingAccount)
		require.NoError(t, err)
		require.Equal(t, height, readHeight)
		require.Equal(t, hold.Amount, account.Held)
		state, err := sdk.GetPaymentState(ctx, client.LookupKey{Signer: forwardingFirm, ID: hold.ID})
		require.NoError(t, err)
		require.Equal(t, client.HoldOpen, state.Status)
		page, err := sdk.ListHolds(ctx, client.HoldQuery{Firm: forwardingFirm})
		require.NoError(t, err)
		require.Len(t, page.Holds, 1)
		positions, err := sdk.FindConsumedIDs(ctx, forwardingFirm, []string{"unused", receipt.Operation.ID})
		require.NoError(t, err)
		require.Equal(t, []client.Position{{}, receipt.GetPosition()}, positions)
		_, _, err = sdk.GetDeclaration(ctx, forwardingFirm)
		require.NoError(t, err)
		_, err = sdk.FetchLatestEpoch(ctx)
		require.NoError(t, err)

		request := &apiv1.GetPaymentStateRequest{Signer: forwardingFirm, Id: "unused", MinHeight: height}
		absent, err := newService(t, network.Validators[0], "", nil).GetPaymentState(ctx, request)
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_PENDING, absent.GetOperationStatus().GetState())
	})
}

func TestDenialByUnderAThirdOfStakeReachesNoClient(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, network *apitest.Network, _ *client.Client, receipt *client.Receipt) {
		service, id := newService(t, network.Validators[0], "", nil), receipt.Operation.ID
		setReadResponse(t, network.Validators[1], new(apiv1.FindConsumedIdsResponse))
		_, err := service.FindConsumedIds(t.Context(), &apiv1.FindConsumedIdsRequest{Signer: forwardingFirm, Ids: []string{id}})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)

		request := &apiv1.GetOperationStatusRequest{Signer: forwardingFirm, Id: id}
		for _, server := range slices.Repeat(network.Validators[1:], 2) { // Either may be asked first.
			setReadResponse(t, server, &apiv1.GetOperationStatusResponse{State: apiv1.State_STATE_PENDING})
			status, err := service.GetOperationStatus(t.Context(), request)
			server.ChangeReadResponse.Store(nil)
			require.True(t, err != nil || status.GetState() == apiv1.State_STATE_COMMITTED)
		}
	})
}

func TestAlteredOrOldAnswerToAForwardedReadReachesNoClient(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, network *apitest.Network, _ *client.Client, receipt *client.Receipt) {
		service, height := newService(t, network.Validators[0], "", nil), receipt.Commit.Header.Height
		request := &apiv1.ListMembersRequest{MinHeight: height}
		expected, err := service.ListMembers(t.Context(), request)
		require.NoError(t, err)
		setResponses := func(response proto.Message) {
			for _, server := range network.Validators[1:] {
				setReadResponse(t, server, response)
			}
		}
		altered := proto.CloneOf(expected)
		altered.Members[0].EncryptionKey = altered.GetMembers()[1].GetEncryptionKey()
		setResponses(altered)
		actual, err := service.ListMembers(t.Context(), request)
		require.NoError(t, err)
		require.True(t, proto.Equal(expected, actual), "only the proof counts")

		_, err = service.ListMembers(t.Context(), &apiv1.ListMembersRequest{MinHeight: height + 1})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
		for _, field := range [][]byte{altered.GetProof(), altered.GetTip().GetCommit()} {
			field[len(field)-1]++
			setResponses(altered)
			_, err = service.ListMembers(t.Context(), request)
			requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
			field[len(field)-1]--
		}
	})
}

func TestReplayedFreshnessProofReachesNoClient(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, network *apitest.Network, _ *client.Client, _ *client.Receipt) {
		service := newService(t, network.Validators[0], "", nil)
		request := &apiv1.GetFreshnessProofRequest{Nonce: make([]byte, len(chain.Hash{}))}
		earlier, err := service.GetFreshnessProof(t.Context(), request)
		require.NoError(t, err)
		for _, server := range network.Validators[1:] {
			setReadResponse(t, server, earlier)
		}
		request.Nonce[0]++
		_, err = service.GetFreshnessProof(t.Context(), request)
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
	})
}

func TestForwardedReadFailsWithAKeyThatOnlyOtherSitesKnowToBeRevoked(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		network := startTLSNetwork(t, api.Limits{})
		validator := network.Validators[0]
		validator.IsCutOff.Store(true)
		validator.IsNotReady.Store(true)
		validator.Credits.Store(forwarding.Credits)
		validService, revokedService := newFirmService(t, network, 2), newFirmService(t, network, 1)
		replacePaymentKey(t, network, "firm-001")

		provenRequest := &apiv1.ListMembersRequest{MinHeight: network.CommitBlock().Header.Height}
		_, err := validService.ListMembers(t.Context(), provenRequest)
		require.NoError(t, err)
		_, err = revokedService.ListMembers(t.Context(), provenRequest)
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)

		headerRequest := &apiv1.GetBlockRequest{HeaderOnly: true, MinHeight: provenRequest.GetMinHeight()}
		_, err = validService.GetBlock(t.Context(), headerRequest)
		require.NoError(t, err)
		_, err = revokedService.GetBlock(t.Context(), headerRequest)
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)

		confirmedRequest := &apiv1.FindConsumedIdsRequest{Signer: "firm-001", Ids: []string{"unused"}}
		_, err = validService.FindConsumedIds(t.Context(), confirmedRequest)
		require.NoError(t, err)
		_, err = revokedService.FindConsumedIds(t.Context(), confirmedRequest)
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
	})
}

func TestMalformedForwardedReadIsRefused(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, network *apitest.Network, _ *client.Client, _ *client.Receipt) {
		server, responses := network.Validators[1], make(chan []byte)
		server.ChangeReadResponse.Store(new(func(body []byte) []byte {
			responses <- body
			return body
		}))
		const emptyStream = "\x03\x00" // Of DEFLATE.
		bodies := [][]byte{nil, {3}, {0, 0}, {3, 0}, bytes.Repeat([]byte{3}, 100)}
		for code := range byte(12) {
			header := slices.Concat([]byte{code, 0, 0}, make([]byte, len(chain.PublicKey{})+1))
			bodies = append(bodies, append([]byte{code, 0}, emptyStream...), append(header, emptyStream...))
		}
		for _, body := range bodies {
			server.GetForwardedReads().HandleReadRequest(forwardingFirm, wire.ReadCall{Body: body})
			require.Empty(t, <-responses, "body %x", body)
		}
	})
}

// Expected: the firm's entries of that block, with which its index and its gateway stay current.
func TestKnownIssueForwardingValidatorSuppliesNoBlocksForAnIndex(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, _ *apitest.Network, sdk *client.Client, receipt *client.Receipt) {
		_, err := sdk.GetBlock(t.Context(), receipt.Commit.Header.Height)
		require.ErrorContains(t, err, "not ready")
	})
}

func TestReceiptOfAnotherIDAnswersNoForwardedLookup(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, network *apitest.Network, _ *client.Client, _ *client.Receipt) {
		transfer := client.NewTransfer(forwardingAccount, "firm-001/account-0", 5, "EUR")
		transfer.ID = "invoice-paid"
		transfer.CreatedAtMs = time.Now().UnixMilli()
		network.CommitBlock(network.SignBatch(0, transfer))
		service := newService(t, network.Validators[0], "", nil)
		paid, err := service.GetOperationStatus(t.Context(),
			&apiv1.GetOperationStatusRequest{Signer: forwardingFirm, Id: transfer.ID})
		require.NoError(t, err)
		require.Equal(t, apiv1.State_STATE_COMMITTED, paid.GetState())

		for _, server := range network.Validators[1:] {
			setReadResponse(t, server, paid)
		}
		_, err = service.GetOperationStatus(t.Context(),
			&apiv1.GetOperationStatusRequest{Signer: forwardingFirm, Id: "invoice-unpaid"})
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
	})
}

func TestMembersCrossASlowLinkAsTheirChangesOnly(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		genesis := ledgertest.NewGenesis(4, 4)
		genesis.Time = time.Now().Add(-time.Second)
		genesis.Quotas = []chain.QuotaSetting{{Name: "disk_budget", Value: 1 << 50}, {Name: "volume_per_second", Value: 1 << 10}}
		for index := range 4000 {
			name := fmt.Sprintf("participant-%04d", index)
			genesis.Participants = append(genesis.Participants, chain.Participant{
				Name: name, Sponsor: forwardingFirm, PaymentKeys: []chain.PublicKey{ledgertest.GetPaymentKey(name).GetPublicKey()},
			})
		}
		network := apitest.Start(t, apitest.Options{Genesis: genesis})
		var largestBodyBytes atomic.Int64
		for _, server := range network.Validators[1:] {
			server.ChangeReadResponse.Store(new(func(body []byte) []byte {
				largestBodyBytes.Store(max(largestBodyBytes.Load(), int64(len(body))))
				return body
			}))
		}
		forwarder := network.Validators[0]
		forwarder.IsCutOff.Store(true)
		forwarder.IsNotReady.Store(true)
		forwarder.Credits.Store(forwarding.Credits)
		replacePaymentKey(t, network, "firm-001")

		request := &apiv1.ListMembersRequest{MinHeight: network.CommitBlock().Header.Height}
		expected, err := newService(t, network.Validators[1], "", nil).ListMembers(t.Context(), request)
		require.NoError(t, err)
		actual, err := newService(t, forwarder, "", nil).ListMembers(t.Context(), request)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected.GetProof(), actual.GetProof()))
		t.Logf("proof of %d bytes, answer of %d", len(expected.GetProof()), largestBodyBytes.Load())
		require.Less(t, largestBodyBytes.Load(), int64(10<<10))
	})
}

func TestForwardingValidatorAnswersTheLookupOfAnAliasOnlyWithItsOwnReceipt(t *testing.T) {
	runForwardingTest(t, func(t *testing.T, network *apitest.Network, sdk *client.Client, _ *client.Receipt) {
		service := newService(t, network.Validators[0], "", nil)
		var requests []*apiv1.GetOperationStatusRequest
		var responses []*apiv1.GetOperationStatusResponse
		for _, id := range []string{"invoice-1", "invoice-2"} {
			transfer := client.NewTransfer(forwardingAccount, "firm-001/account-0", 5, "EUR")
			transfer.ID = id
			transfer.CreatedAtMs = time.Now().UnixMilli()
			transfer, err := sdk.EncryptDetails(t.Context(), transfer)
			require.NoError(t, err)
			height := network.CommitBlock(network.SignBatch(0, transfer)).Header.Height
			request := &apiv1.GetOperationStatusRequest{Signer: forwardingFirm, Id: transfer.Alias.Key}
			response, err := service.GetOperationStatus(t.Context(), request)
			require.NoError(t, err)
			require.Equal(t, height, response.GetOperation().GetHeight())
			requests = append(requests, request)
			responses = append(responses, response)
		}

		otherBody, err := proto.MarshalOptions{}.MarshalAppend([]byte{1}, responses[0])
		require.NoError(t, err)
		for _, server := range network.Validators[1:] {
			server.ChangeReadResponse.Store(new(func(body []byte) []byte {
				if len(body) > len(responses[1].GetReceipt()) { // The positions stay correct.
					return otherBody
				}
				return body
			}))
		}
		_, err = service.GetOperationStatus(t.Context(), requests[1])
		requireRefusal(t, err, apiv1.RefusalCode_REFUSAL_CODE_NOT_READY, true)
	})
}
