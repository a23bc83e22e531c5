package api

import (
	"cmp"
	"context"
	"errors"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const maxHoldPageSize = 1000

// paymentService implements the RPCs that prove the ledger's records of payments.
type paymentService struct {
	server *Server
}

// GetPaymentState implements the RPC.
func (s paymentService) GetPaymentState(
	ctx context.Context, request *apiv1.GetPaymentStateRequest,
) (*apiv1.GetPaymentStateResponse, error) {
	if err := s.server.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	status, err := lookUpOperation(ctx, s.server, &apiv1.GetOperationStatusRequest{
		Signer: request.GetSigner(), Id: request.GetId(), CreatedAtMs: request.GetCreatedAtMs(),
		MinHeight: request.GetMinHeight(),
	})
	if err != nil {
		return nil, err
	}
	response := &apiv1.GetPaymentStateResponse{OperationStatus: status}
	if status.GetState() != apiv1.State_STATE_COMMITTED {
		return response, nil
	}
	receipt, err := codec.Decode(status.GetReceipt(), chain.ReadReceipt)
	if err != nil {
		return nil, convertRefusal(s.server.reportInternalError("read the payment's receipt", err))
	}
	state, err := s.buildPaymentState(request, receipt)
	if err != nil {
		return nil, convertRefusal(s.server.reportInternalError("read the payment's state", err))
	}
	if state.HasRecords() {
		if err := s.attachPaymentProof(ctx, response, state); err != nil {
			return nil, err
		}
	}
	setPaymentStatus(response, state)
	return response, nil
}

// operationRequest names an operation.
type operationRequest interface {
	GetSigner() string
	GetId() string
}

// buildPaymentState returns the state at receipt, or an error unless that has consumed the ID of request.
func (s paymentService) buildPaymentState(request operationRequest, receipt *chain.Receipt) (*chain.PaymentState, error) {
	receipt.RestoreAlias(request.GetSigner(), request.GetId())
	protocol := s.getProtocol(receipt.Commit.Header.Height)
	return chain.NewTrustedPaymentState(protocol, request.GetSigner(), request.GetId(), receipt)
}

func setPaymentStatus(response *apiv1.GetPaymentStateResponse, state *chain.PaymentState) {
	response.Status = state.Status.String()
	response.ReturnedAmount = state.ReturnedAmount
	response.IsReturnedAmountExact = state.IsReturnedAmountExact
}

// getProtocol returns the rules of a committed height.
func (s paymentService) getProtocol(height uint64) chain.Protocol {
	parameters := s.server.backend.Genesis.Parameters
	if parameters.ProtocolVersion < chain.LatestProtocolVersion {
		for _, change := range s.server.backend.Store.ListEpochChanges(0) {
			if change.Epoch.StartHeight <= height {
				parameters = change.Epoch.Parameters
			}
		}
	}
	return parameters.GetProtocol()
}

// attachPaymentProof advances state to the committed height, and adds the evidence for that to response.
func (s paymentService) attachPaymentProof(
	ctx context.Context, response *apiv1.GetPaymentStateResponse, state *chain.PaymentState,
) error {
	endRead, err := s.server.reads.beginCostlyRead(ctx)
	if err != nil {
		return err
	}
	defer endRead()
	keys := chain.GetPaymentKeys(&state.Operation)
	height := s.server.backend.Ledger.GetHeight()
	records, err := s.server.backend.Ledger.ProveRecord(keys.List()...)
	if errors.Is(err, ledger.ErrNoProof) { // Protocol 1 has neither holds nor returns.
		response.Tip, err = s.server.buildTip(height, 0)
		return err
	}
	if response.Proof, response.Tip, err = s.server.attachTip(records, err); err != nil {
		return err
	}
	proof := chain.PaymentProof{
		Header: records.Header, Records: records.Encoded, HorizonMs: s.server.backend.Ledger.GetIDHorizonMs(),
	}
	if proof.Events, err = s.listPaymentEvents(ctx, keys.Digest, records.Header.Height); err != nil {
		return err
	}
	for _, event := range proof.Events {
		response.EventReceipts = append(response.EventReceipts, codec.Encode(event))
	}
	if err := state.ApplyProof(proof, s.getProtocol); err != nil {
		return newRefusalError(codePruned, "the state of the payment is no longer known: %v", err)
	}
	return nil
}

// listPaymentEvents returns the receipts of the answer and the returns of the payment with digest, up to maxHeight.
func (s paymentService) listPaymentEvents(
	ctx context.Context, digest chain.Hash, maxHeight uint64,
) (events []*chain.Receipt, err error) {
	positions, err := s.server.backend.Ledger.ListPaymentEvents(digest)
	if err != nil {
		return nil, convertRefusal(s.server.reportInternalError("read the ID index", err))
	}
	for _, position := range positions {
		if position.Height > maxHeight {
			break
		}
		receipt, refusal := readReceipt(ctx, s.server, position)
		if refusal != nil {
			return nil, convertRefusal(refusal)
		}
		events = append(events, receipt)
	}
	return events, nil
}

// ListHolds implements the RPC.
func (s paymentService) ListHolds(
	ctx context.Context, request *apiv1.ListHoldsRequest,
) (*apiv1.ListHoldsResponse, error) {
	if err := chain.ValidateName("firm", request.GetFirm()); err != nil {
		return nil, newRefusalError(codeMalformed, "%v", err)
	}
	if err := s.server.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	endRead, err := s.server.reads.beginLargeRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	limit := min(cmp.Or(request.GetLimit(), maxHoldPageSize), maxHoldPageSize)
	proof, err := s.server.backend.Ledger.ProveHolds(getHoldList(request), string(request.GetAfter()), int(limit))
	if err != nil {
		return nil, newRefusalError(codeNotReady, "%v", err)
	}
	response, err := buildHoldsResponse(request, proof.Header, proof.Encoded)
	if err != nil {
		return nil, convertRefusal(s.server.reportInternalError("read the holds", err))
	}
	response.Tip, err = s.server.buildTip(proof.Header.Height, 0)
	s.server.reads.memory.recordResponse(getCaller(ctx), response)
	return response, err
}

func getHoldList(request *apiv1.ListHoldsRequest) chain.HoldList {
	return chain.HoldList{Firm: request.GetFirm(), IsIncoming: request.GetIsIncoming(), IsExpired: request.GetIsExpired()}
}

// buildHoldsResponse verifies proof, and returns its response without a tip.
func buildHoldsResponse(
	request *apiv1.ListHoldsRequest, header *chain.Header, proof []byte,
) (*apiv1.ListHoldsResponse, error) {
	list := getHoldList(request)
	page, err := chain.VerifyHoldPage(header, list, string(request.GetAfter()), proof)
	response := &apiv1.ListHoldsResponse{IsLast: page.IsLast, MayOmitHolds: page.MayOmitHolds, Proof: proof}
	for _, hold := range page.Holds {
		response.Holds = append(response.Holds, &apiv1.Hold{
			Cursor: []byte(list.GetSuffix(hold)), Id: hold.ID, CreatedAtMs: hold.CreatedAtMs,
			ExpiresAtMs: hold.ExpiresAtMs, Debit: hold.Debit, Credit: hold.Credit, Currency: hold.Currency,
			Amount: hold.Amount, Height: hold.Position.Height, Index: uint32(hold.Position.Index),
		})
	}
	return response, err
}
