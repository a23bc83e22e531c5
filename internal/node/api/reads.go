package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	defaultAccountPageSize = 1000
	maxAccountPageSize     = 10_000
	epochChangePageSize    = 16
)

// buildTip describes a read at height. Its commit lets the client verify the height and demand it
// of the next validator.
func (s *Server) buildTip(height, minHeight uint64) (*apiv1.Tip, error) {
	if height <= minHeight {
		return &apiv1.Tip{Height: height}, nil
	}
	_, commit, refusal := s.readCommit(height, false)
	if refusal != nil { // The state came from a snapshot, and no block has followed yet.
		return nil, newRefusalError(codeNotReady, "validator does not hold the commit of its height %d", height)
	}
	return &apiv1.Tip{Height: height, Commit: commit}, nil
}

// GetOperationStatus implements the RPC.
func (s *Server) GetOperationStatus(
	ctx context.Context,
	request *apiv1.GetOperationStatusRequest,
) (*apiv1.GetOperationStatusResponse, error) {
	if err := s.admitHistoryRead(ctx, request.GetMinHeight()); err != nil {
		return nil, markIfOperationPruned(s, err, request)
	}
	// A receipt does not age, so only its absence needs a barrier.
	response, err := lookUpOperation(ctx, s, request)
	if err != nil || len(response.GetReceipt()) > 0 || !s.needsBarrier(request) {
		return response, err
	}
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	return lookUpOperation(ctx, s, request)
}

// lookUpOperation answers request from the local state.
func lookUpOperation(
	ctx context.Context, s *Server, request *apiv1.GetOperationStatusRequest,
) (*apiv1.GetOperationStatusResponse, error) {
	err := errors.Join(chain.ValidateName("signer", request.GetSigner()), chain.ValidateID(request.GetId()))
	if err != nil {
		return nil, newRefusalError(codeMalformed, "%v", err)
	}
	endRead, err := s.reads.beginCostlyRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	// The height is read first, so that an ID that is not found was not consumed at or below it.
	height := s.backend.Ledger.GetHeight()
	position, found, err := s.backend.Ledger.LookUpID(request.GetSigner(), request.GetId())
	if err != nil {
		return nil, convertRefusal(s.reportInternalError("read the ID index", err))
	}
	response := &apiv1.GetOperationStatusResponse{
		Operation: &apiv1.OperationSummary{
			Signer:      request.GetSigner(),
			Id:          request.GetId(),
			CreatedAtMs: request.GetCreatedAtMs(),
		},
		Tip: &apiv1.Tip{Height: max(height, position.Height)},
	}
	if found {
		return response, s.attachReceipt(ctx, response, position)
	}
	if refusal := s.checkReady(); refusal != nil {
		return nil, markIfOperationPruned(s, convertRefusal(refusal), request)
	}
	horizon := time.UnixMilli(s.backend.Ledger.GetIDHorizonMs()).UTC().Format(time.RFC3339)
	if response.Message = s.backend.describeForgottenID(request.GetCreatedAtMs()); response.Message != "" {
		response.State = apiv1.State_STATE_PRUNED
		return response, nil
	}
	response.State, response.Operation.Outcome = apiv1.State_STATE_PENDING, "pending"
	response.Message = fmt.Sprintf(
		"outcome unknown: no operation created since %s has consumed this ID up to height %d; "+
			"it may still execute, and only a cancel with the same creation time gives a definite answer",
		horizon,
		height,
	)
	response.Tip, err = s.buildTip(height, request.GetMinHeight())
	return response, err
}

func (s *Server) attachReceipt(
	ctx context.Context, response *apiv1.GetOperationStatusResponse, position chain.Position,
) error {
	receipt, refusal := readReceipt(ctx, s, position)
	if refusal.GetCode() == codePruned {
		receipt, refusal = findPrunedHold(ctx, s, response.GetOperation().GetSigner(), position), nil
	}
	if receipt == nil && refusal == nil {
		response.State = apiv1.State_STATE_PRUNED
		response.Operation.Height, response.Operation.Index = position.Height, uint32(position.Index)
		response.Message = fmt.Sprintf(
			"the ID was consumed in block %d, which is pruned; "+
				"submit the operation again, or a cancel, for a receipt of its outcome",
			position.Height,
		)
		return nil
	}
	if refusal != nil {
		return convertRefusal(refusal)
	}
	setReceipt(response, receipt, position)
	if response.GetState() == apiv1.State_STATE_COMMITTED {
		labelEarlierHolds(ctx, s, []*apiv1.OperationSummary{response.Operation}, true)
	}
	return nil
}

// setReceipt completes a response whose Operation names the requested ID.
func setReceipt(response *apiv1.GetOperationStatusResponse, receipt *chain.Receipt, position chain.Position) {
	response.Receipt = codec.Encode(receipt)
	if receipt.IsLinkedIdentifier(response.GetOperation().GetId()) { // Only a client that knows links reads its receipt.
		response.State = apiv1.State_STATE_PRUNED
		response.Message = "an import has linked the ID to a payment that may have paid, and whose own ID has expired"
		return
	}
	response.State = apiv1.State_STATE_COMMITTED
	response.Operation = summarizeOperation(receipt.Signer, &receipt.Operation)
	setSummaryResult(response.Operation, receipt.Result, position)
}

// GetAccount implements the RPC.
func (s *Server) GetAccount(
	ctx context.Context,
	request *apiv1.GetAccountRequest,
) (response *apiv1.GetAccountResponse, err error) {
	if err := chain.ValidateAccount("name", request.GetName()); err != nil {
		return nil, newRefusalError(codeMalformed, "%v", err)
	}
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	response = new(apiv1.GetAccountResponse)
	if request.GetWithProof() {
		prove := func() (ledger.Proof, error) { return s.backend.Ledger.ProveAccount(request.GetName()) }
		if response.Proof, response.Tip, err = s.buildStateProof(ctx, prove); response.Proof != nil || err != nil {
			return response, err
		}
	}
	account, height, found := s.backend.Ledger.GetAccount(request.GetName())
	if found {
		response.Account = convertAccount(account)
	}
	response.Tip, err = s.buildTip(height, request.GetMinHeight())
	return response, err
}

// ListAccounts implements the RPC.
func (s *Server) ListAccounts(
	ctx context.Context,
	request *apiv1.ListAccountsRequest,
) (response *apiv1.ListAccountsResponse, err error) {
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	endRead, err := s.reads.beginLargeRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	limit := min(cmp.Or(request.GetLimit(), defaultAccountPageSize), maxAccountPageSize)
	response = new(apiv1.ListAccountsResponse)
	defer func() { s.reads.memory.recordResponse(getCaller(ctx), response) }()
	if request.GetWithProof() {
		response.Proof, response.Tip, err = s.attachTip(
			s.backend.Ledger.ProveAccounts(request.GetPrefix(), request.GetAfter(), int(limit)),
		)
		if response.Proof != nil || err != nil {
			return response, err
		}
	}
	accounts, height := s.backend.Ledger.ListAccounts(request.GetPrefix(), request.GetAfter(), int(limit))
	for _, account := range accounts {
		response.Accounts = append(response.Accounts, convertAccount(account))
	}
	response.Tip, err = s.buildTip(height, request.GetMinHeight())
	return response, err
}

// buildStateProof calls prove as a costly read, and returns as attachTip does.
func (s *Server) buildStateProof(ctx context.Context, prove func() (ledger.Proof, error)) ([]byte, *apiv1.Tip, error) {
	endRead, err := s.reads.beginCostlyRead(ctx)
	if err != nil {
		return nil, nil, err
	}
	defer endRead()
	return s.attachTip(prove())
}

// attachTip returns a proof of the ledger with the commit that certifies it. All results are nil under protocol 1.
func (s *Server) attachTip(proof ledger.Proof, err error) ([]byte, *apiv1.Tip, error) {
	if errors.Is(err, ledger.ErrNoProof) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, convertRefusal(s.reportInternalError("prove the state", err))
	}
	tip, err := s.buildTip(proof.Header.Height, 0)
	return proof.Encoded, tip, err
}

func convertAccount(account ledger.Account) *apiv1.Account {
	return &apiv1.Account{
		Name: account.Name, Currency: account.Currency, Balance: account.Balance,
		Held: account.Held, RequiresHolds: account.RequiresHolds,
	}
}

// ListCurrencies implements the RPC.
func (s *Server) ListCurrencies(
	ctx context.Context,
	request *apiv1.ListCurrenciesRequest,
) (*apiv1.ListCurrenciesResponse, error) {
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	response := new(apiv1.ListCurrenciesResponse)
	for _, currency := range s.backend.Ledger.ListCurrencies() {
		response.Currencies = append(
			response.Currencies,
			&apiv1.Currency{Code: currency.Code, Decimals: uint32(currency.Decimals)},
		)
	}
	return response, nil
}

// ListEpochChanges implements the RPC. It answers while the validator is not ready too: a client needs
// it to accept a rotated TLS key, and the changes prove themselves.
func (s *Server) ListEpochChanges(
	ctx context.Context,
	request *apiv1.ListEpochChangesRequest,
) (*apiv1.ListEpochChangesResponse, error) {
	response := new(apiv1.ListEpochChangesResponse)
	changes := s.backend.listEpochChanges(request.GetAfterNumber())
	// A client that keeps up asks for one change before it accepts a receipt, and must not wait for that.
	if len(changes) > 1 {
		endRead, err := s.reads.beginLargeRead(ctx)
		if err != nil {
			return nil, err
		}
		defer endRead()
	}
	for _, change := range changes[:min(len(changes), epochChangePageSize)] {
		response.Changes = append(response.Changes, codec.Encode(change))
	}
	s.reads.memory.recordResponse(getCaller(ctx), response)
	return response, nil
}

// ListEvidence implements the RPC.
func (s *Server) ListEvidence(
	ctx context.Context,
	request *apiv1.ListEvidenceRequest,
) (*apiv1.ListEvidenceResponse, error) {
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	endRead, err := s.reads.beginLargeRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	response := new(apiv1.ListEvidenceResponse)
	for _, record := range s.backend.Ledger.ListEvidence() {
		response.Records = append(
			response.Records,
			&apiv1.EvidenceRecord{Firm: record.Firm, Height: record.Height, Evidence: codec.Encode(record.Evidence)},
		)
	}
	s.reads.memory.recordResponse(getCaller(ctx), response)
	return response, nil
}
