package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const payerFirm, payeeFirm = "firm-000", "firm-001"

// holdParties is the clients of a payer and a payee.
type holdParties struct {
	t            *testing.T
	network      *apitest.Network
	payer, payee *client.Client
}

func startHoldParties(t *testing.T, protocolVersion uint32) holdParties {
	network := startCommittingNetwork(t, apitest.Options{ProtocolVersion: protocolVersion})
	return holdParties{
		t, network, apitest.NewClient(t, network.GetClientConfig(0)), apitest.NewClient(t, network.GetClientConfig(1)),
	}
}

func (p holdParties) settle(c *client.Client, operation client.Operation) client.Operation {
	if client.CheckProtocol(p.network.Genesis.Parameters.GetProtocol(), &operation) != nil { // As an earlier release.
		operation.Memo = ""
		batch := p.network.SignBatch(map[*client.Client]int{p.payee: 1}[c], operation)
		require.True(p.t, p.network.CommitBlock(batch).Results[0].IsApplied())
		return operation
	}
	receipt, err := c.Submit(p.t.Context(), operation)
	require.NoError(p.t, err)
	require.True(p.t, receipt.Result.IsApplied(), receipt.Result.Reason)
	return receipt.Operation
}

func (p holdParties) openHold(id string, lifetime time.Duration) client.Operation {
	hold := client.NewHold(payerFirm+"/account-0", payeeFirm+"/account-0", 10, "EUR", lifetime)
	hold.ID = id
	hold.Memo = "memo of " + id
	return p.settle(p.payer, hold)
}

func (p holdParties) answer(operation client.Operation, err error) {
	require.NoError(p.t, err)
	p.settle(p.payee, operation)
}

// passTime moves the chain's clock ahead, and returns after a block with that time.
func (p holdParties) passTime(duration time.Duration) {
	p.network.ClockOffsetMs.Add(duration.Milliseconds())
	p.network.CommitBlock()
}

func (p holdParties) requireStatus(expected client.PaymentStatus, id string) *client.PaymentState {
	state, err := p.payer.GetPaymentState(p.t.Context(), client.LookupKey{Signer: payerFirm, ID: id})
	require.NoError(p.t, err)
	require.Equal(p.t, expected.String(), state.Status.String(), id)
	return state
}

func TestPaymentStateShowsEachEndOfAHoldWithItsReasonAndReturns(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.LatestProtocolVersion)
		accepted := p.openHold("accepted", time.Hour)
		rejected := p.openHold("rejected", time.Hour)
		p.openHold("expired", time.Hour)
		p.requireStatus(client.HoldOpen, "accepted")
		p.answer(client.NewAccept(accepted))
		p.answer(client.NewReturn(accepted, 3))
		p.answer(client.NewReturn(accepted, 4))
		reject, err := client.NewReject(rejected)
		reject.Details = new(client.Details)
		reject.Details.SetText("StsRsnInf/Rsn/Cd", "AC04")
		p.answer(reject, err)
		_, err = p.payer.Cancel(t.Context(), "cancelled", time.Now().UnixMilli())
		require.NoError(t, err)
		unfunded := apitest.NewTransfer(0, 1<<40)
		_, err = p.payer.Submit(t.Context(), unfunded)
		require.NoError(t, err)
		p.passTime(time.Hour)

		state := p.requireStatus(client.HoldAccepted, "accepted")
		require.Equal(t, accepted, state.Operation)
		require.Equal(t, int64(7), state.ReturnedAmount)
		require.True(t, state.IsReturnedAmountExact)
		require.Len(t, state.Returns, 2)
		require.Equal(t, reject.Details, p.requireStatus(client.HoldRejected, "rejected").AnswerDetails)
		p.requireStatus(client.HoldExpired, "expired")
		p.requireStatus(client.PaymentCancelled, "cancelled")
		require.Equal(t, client.ReasonInsufficientFunds, p.requireStatus(client.PaymentRejected, unfunded.ID).Reason)
		_, err = p.payer.GetPaymentState(t.Context(), client.LookupKey{Signer: payerFirm, ID: "unknown"})
		require.ErrorAs(t, err, new(*client.PendingError))

		outsider := apitest.NewClient(t, p.network.GetClientConfig(2))
		state, err = outsider.GetPaymentState(t.Context(), client.LookupKey{Signer: payerFirm, ID: "rejected"})
		require.NoError(t, err)
		require.True(t, state.HasUnreadableAnswer)
	})
}

func TestReturnedAmountIsExactOnlyWithinTheReturnPeriod(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.LatestProtocolVersion)
		transfer := p.settle(p.payer, apitest.NewTransfer(0, 1))
		require.True(t, p.requireStatus(client.PaymentSettled, transfer.ID).IsReturnedAmountExact)
		// The ledger keeps an ID for a few seconds beyond the retention.
		p.passTime(time.Duration(p.network.Genesis.Parameters.IDRetentionMs+1) * time.Millisecond)
		require.False(t, p.requireStatus(client.PaymentSettled, transfer.ID).IsReturnedAmountExact)
	})
}

func TestPaymentStateUnderProtocolV2ClaimsOnlyWhatIsProven(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.ProtocolV2)
		accepted := p.openHold("accepted", time.Hour)
		p.answer(client.NewAccept(accepted))
		p.answer(client.NewReturn(accepted, 3))
		p.answer(client.NewReject(p.openHold("rejected", time.Hour)))
		p.openHold("open", time.Hour)
		p.requireStatus(client.HoldOpen, "open")
		p.requireStatus(client.HoldEnded, "rejected")
		state := p.requireStatus(client.HoldAccepted, "accepted")
		require.Equal(t, int64(3), state.ReturnedAmount)
		require.False(t, state.IsReturnedAmountExact)
		_, err := p.payee.ListHolds(t.Context(), client.HoldQuery{Firm: payeeFirm, IsIncoming: true})
		require.ErrorIs(t, err, client.ErrProtocolTooOld)
	})
}

func TestPaymentStateUnderProtocolV1IsTheOutcome(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.ProtocolV1)
		require.True(t, p.requireStatus(client.PaymentSettled, p.settle(p.payer, apitest.NewTransfer(0, 1)).ID).
			IsReturnedAmountExact)
	})
}

func TestPayeeListsAndAnswersItsHoldsAndReceivesEachExpiry(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.LatestProtocolVersion)
		expected := []client.Operation{
			p.openHold("a", time.Hour), p.openHold("b", 3*time.Hour), p.openHold("c", 2*time.Hour),
		}
		query := client.HoldQuery{Firm: payeeFirm, IsIncoming: true, Limit: 2}
		var holds []client.Hold
		for page := (client.HoldPage{}); !page.IsLast; query.After = page.Next {
			var err error
			page, err = p.payee.ListHolds(t.Context(), query)
			require.NoError(t, err)
			holds = append(holds, page.Holds...)
		}
		operations, err := p.payee.FetchHoldOperations(t.Context(), holds)
		require.NoError(t, err)
		require.Equal(t, expected, operations)
		p.answer(client.NewAccept(operations[0]))

		query.After = ""
		for _, expectedID := range []string{"c", "b"} {
			p.passTime(2 * time.Hour)
			for hold, err := range p.payee.StreamExpiredHolds(t.Context(), query) {
				require.NoError(t, err)
				require.Equal(t, expectedID, hold.ID)
				query.After = hold.Cursor
				break
			}
		}
	})
}

// stateEditingServer passes on the reads of a payment's state, and edits the answer.
type stateEditingServer struct {
	apiv1.UnimplementedSettlementServiceHandler
	upstream apiv1.SettlementServiceClient
	edit     func(*apiv1.GetPaymentStateResponse)
}

func (s stateEditingServer) GetBlock(ctx context.Context, r *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
	return s.upstream.GetBlock(ctx, r)
}

func (s stateEditingServer) GetPaymentState(
	ctx context.Context, request *apiv1.GetPaymentStateRequest,
) (*apiv1.GetPaymentStateResponse, error) {
	response, err := s.upstream.GetPaymentState(ctx, request)
	if err == nil {
		s.edit(response)
	}
	return response, err
}

func TestFaultyValidatorCannotChangeAPaymentState(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.LatestProtocolVersion)
		accepted := p.openHold("accepted", time.Hour)
		p.answer(client.NewAccept(accepted))
		p.answer(client.NewReturn(accepted, 3))
		p.answer(client.NewReject(p.openHold("rejected", time.Hour)))
		p.openHold("open", time.Hour)
		upstream := newServiceClient(t, p.network.Validators[0].GetAddress())
		readResponse := func(id string) *apiv1.GetPaymentStateResponse {
			request := &apiv1.GetPaymentStateRequest{Signer: payerFirm, Id: id, MinHeight: p.payer.GetVerifiedHeight()}
			response, err := upstream.GetPaymentState(t.Context(), request)
			require.NoError(t, err)
			return response
		}
		rejected, open := readResponse("rejected"), readResponse("open")
		require.Equal(t, "hold_rejected", rejected.GetStatus())
		type response = apiv1.GetPaymentStateResponse
		for name, edit := range map[string]func(*response){
			"no events":           func(r *response) { r.EventReceipts = nil },
			"no return":           func(r *response) { r.EventReceipts = r.EventReceipts[:1] },
			"repeated return":     func(r *response) { r.EventReceipts = append(r.EventReceipts, r.EventReceipts[1]) },
			"another answer":      func(r *response) { r.EventReceipts = rejected.GetEventReceipts() },
			"another receipt":     func(r *response) { r.OperationStatus = open.GetOperationStatus() },
			"another state proof": func(r *response) { r.Proof = open.GetProof() },
			"no tip":              func(r *response) { r.Tip = nil },
		} {
			c := newClientOfFaultyValidator(t, p.network, stateEditingServer{upstream: upstream, edit: edit})
			state, err := c.GetPaymentState(t.Context(), client.LookupKey{Signer: payerFirm, ID: "accepted"})
			require.NoError(t, err, name)
			require.Equal(t, client.HoldAccepted, state.Status, name)
			require.Equal(t, int64(3), state.ReturnedAmount, name)
		}
	})
}

func TestHoldWhoseIDOutlivesTheRecordOfItsAnswerHasEnded(t *testing.T) {
	t.Parallel()
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		p := startHoldParties(t, chain.LatestProtocolVersion)
		hold := p.openHold("renewed", time.Hour)
		p.answer(client.NewAccept(hold))
		retention := time.Duration(p.network.Genesis.Parameters.IDRetentionMs) * time.Millisecond
		for range 4 {
			p.passTime(retention / 2)
			conflict := apitest.NewTransfer(0, 1)
			conflict.ID, conflict.CreatedAtMs = hold.ID, p.network.GetTime().UnixMilli()
			conflict.CheckedThroughMs = conflict.CreatedAtMs
			batch, err := ledgertest.SignLatestBatch(p.network.ChainID, payerFirm, ledgertest.GetPaymentKey(payerFirm),
				conflict.CreatedAtMs+time.Minute.Milliseconds(), []chain.Operation{conflict})
			require.NoError(t, err)
			require.Equal(t, client.OutcomeConflict, p.network.CommitBlock(batch).Results[0].Outcome)
		}
		state, err := p.payer.GetPaymentState(t.Context(),
			client.LookupKey{Signer: payerFirm, ID: hold.ID, CreatedAtMs: hold.CreatedAtMs})
		require.NoError(t, err)
		require.Equal(t, client.HoldEnded, state.Status)
	})
}
