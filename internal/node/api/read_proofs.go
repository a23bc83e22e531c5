package api

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// The functions of this file are readProcedure.verifyResponse. Each copies only verified fields.

// errNoProof means that an answer denies a record, which no proof can show.
var errNoProof = errors.New("the answer has no proof")

// verifiedTip is a commit whose certificate is valid.
type verifiedTip struct {
	*apiv1.Tip
	header *chain.Header
	// nextEpoch is that of the following height.
	nextEpoch *chain.Epoch
}

func (f *ReadForwarder) getIncarnation() chain.Incarnation {
	return f.server.backend.Genesis.GetIncarnation(f.server.backend.ChainID)
}

func (f *ReadForwarder) verifyCommit(commit chain.Commit) (nextEpoch *chain.Epoch, err error) {
	epoch, nextEpoch, err := f.server.backend.Peers.FindEpochs(commit.Header)
	if err != nil {
		return nil, err
	}
	if commit.Certificate.Ancestry != nil || !epoch.Parameters.GetProtocol().HasPaymentIdentity {
		return nil, fmt.Errorf("commit %d has no precommits of protocol 5 or later", commit.Header.Height)
	}
	return nextEpoch, commit.Verify(f.getIncarnation(), epoch, f.server.backend.Verifier)
}

func (f *ReadForwarder) verifyTip(encodedCommit []byte, minHeight uint64) (tip verifiedTip, err error) {
	commit, err := codec.Decode(encodedCommit, chain.ReadCommit)
	if err != nil {
		return tip, err
	}
	if commit.Header.Height < minHeight {
		return tip, fmt.Errorf("answer is from height %d, below min_height %d", commit.Header.Height, minHeight)
	}
	if tip.nextEpoch, err = f.verifyCommit(commit); err != nil {
		return tip, err
	}
	tip.header = commit.Header
	tip.Tip = &apiv1.Tip{Height: commit.Header.Height, Commit: encodedCommit}
	f.recordCommit(commit.Header, encodedCommit)
	return tip, nil
}

// stateResponse holds a proof against the state of its tip.
type stateResponse interface {
	GetTip() *apiv1.Tip
	GetProof() []byte
}

// verifyState returns the result of build for the verified tip of response.
func verifyState[Response stateResponse](
	f *ReadForwarder, request interface{ GetMinHeight() uint64 }, response Response,
	build func(tip verifiedTip, proof []byte) (Response, error),
) (Response, error) {
	tip, err := f.verifyTip(response.GetTip().GetCommit(), request.GetMinHeight())
	if err != nil {
		return response, err
	}
	return build(tip, response.GetProof())
}

func verifyFreshness(
	_ context.Context, f *ReadForwarder, request *apiv1.GetFreshnessProofRequest,
	response *apiv1.GetFreshnessProofResponse,
) (*apiv1.GetFreshnessProofResponse, error) {
	return verifyState(f, request, response, func(tip verifiedTip, encoded []byte) (*apiv1.GetFreshnessProofResponse, error) {
		proof, err := codec.Decode(encoded, chain.ReadFreshnessProof)
		if err == nil {
			nonce := chain.Hash(request.GetNonce())
			err = proof.Verify(f.getIncarnation().GetID(), nonce, tip.Height, tip.nextEpoch, f.server.backend.Verifier)
		}
		return &apiv1.GetFreshnessProofResponse{Tip: tip.Tip, Proof: encoded}, err
	})
}

func verifyHeader(
	_ context.Context, f *ReadForwarder, request *apiv1.GetBlockRequest, response *apiv1.GetBlockResponse,
) (*apiv1.GetBlockResponse, error) {
	height, minHeight := request.GetHeight(), request.GetMinHeight()
	if height != 0 {
		minHeight = height
	}
	tip, err := f.verifyTip(response.GetBlock().GetCommit(), minHeight)
	if err != nil {
		return nil, err
	}
	if height != 0 && tip.Height != height {
		return nil, fmt.Errorf("received block %d; expected block %d", tip.Height, height)
	}
	return &apiv1.GetBlockResponse{Block: summarizeBlock(tip.header, tip.Commit)}, nil
}

func verifyMembers(
	_ context.Context, f *ReadForwarder, request *apiv1.ListMembersRequest, response *apiv1.ListMembersResponse,
) (*apiv1.ListMembersResponse, error) {
	return verifyState(f, request, response, func(tip verifiedTip, proof []byte) (*apiv1.ListMembersResponse, error) {
		verified, err := buildMembersResponse(tip.header, proof)
		verified.Tip = tip.Tip
		return verified, err
	})
}

func verifyDeclaration(
	_ context.Context, f *ReadForwarder, request *apiv1.GetDeclarationRequest, response *apiv1.GetDeclarationResponse,
) (*apiv1.GetDeclarationResponse, error) {
	return verifyState(f, request, response, func(tip verifiedTip, proof []byte) (*apiv1.GetDeclarationResponse, error) {
		verified, err := buildDeclarationResponse(request, tip.header, proof)
		verified.Tip = tip.Tip
		return verified, err
	})
}

func verifyHolds(
	_ context.Context, f *ReadForwarder, request *apiv1.ListHoldsRequest, response *apiv1.ListHoldsResponse,
) (*apiv1.ListHoldsResponse, error) {
	return verifyState(f, request, response, func(tip verifiedTip, proof []byte) (*apiv1.ListHoldsResponse, error) {
		verified, err := buildHoldsResponse(request, tip.header, proof)
		verified.Tip = tip.Tip
		return verified, err
	})
}

func verifyScheme(
	_ context.Context, f *ReadForwarder, request *apiv1.ListSchemeRecordsRequest,
	response *apiv1.ListSchemeRecordsResponse,
) (*apiv1.ListSchemeRecordsResponse, error) {
	return verifyState(f, request, response, func(tip verifiedTip, proof []byte) (*apiv1.ListSchemeRecordsResponse, error) {
		_, err := chain.VerifySchemeRecords(tip.header, request.GetPrefix(), proof)
		return &apiv1.ListSchemeRecordsResponse{Tip: tip.Tip, Proof: proof}, err
	})
}

func verifyAccount(
	_ context.Context, f *ReadForwarder, request *apiv1.GetAccountRequest, response *apiv1.GetAccountResponse,
) (*apiv1.GetAccountResponse, error) {
	return verifyState(f, request, response, func(tip verifiedTip, proof []byte) (*apiv1.GetAccountResponse, error) {
		_, _, err := chain.VerifyAccount(tip.header, request.GetName(), proof)
		return &apiv1.GetAccountResponse{Tip: tip.Tip, Proof: proof}, err
	})
}

func (f *ReadForwarder) verifyReceipt(encoded []byte) (*chain.Receipt, error) {
	receipt, err := codec.Decode(encoded, chain.ReadReceipt)
	if err == nil {
		err = receipt.VerifyInclusion()
	}
	if err == nil {
		_, err = f.verifyCommit(receipt.Commit)
	}
	return receipt, err
}

// verifyOperation returns the status of the operation that request names, and its state at its receipt.
func (f *ReadForwarder) verifyOperation(
	ctx context.Context, request operationRequest, response *apiv1.GetOperationStatusResponse,
) (*apiv1.GetOperationStatusResponse, *chain.PaymentState, error) {
	if len(response.GetReceipt()) == 0 {
		return nil, nil, errNoProof
	}
	receipt, err := f.verifyReceipt(response.GetReceipt())
	if err != nil {
		return nil, nil, err
	}
	position := chain.Position{Height: receipt.Commit.Header.Height, Index: receipt.Index}
	verified := &apiv1.GetOperationStatusResponse{
		Operation: &apiv1.OperationSummary{Signer: request.GetSigner(), Id: request.GetId()},
		Tip:       &apiv1.Tip{Height: position.Height},
	}
	setReceipt(verified, receipt, position)
	state, err := chain.NewPaymentState(f.server.getProtocol(position.Height), request.GetSigner(), request.GetId(), receipt)
	if err == nil {
		return verified, state, nil
	}
	// No receipt shows an alias, so a server could pass off any chosen ID's receipt as that of one.
	if err := f.confirmPosition(ctx, request, position); err != nil {
		return nil, nil, err
	}
	state, err = f.server.buildPaymentState(request, receipt)
	return verified, state, err
}

// confirmPosition fails unless more than a third of stake names position as the use of the ID of request.
func (f *ReadForwarder) confirmPosition(ctx context.Context, request operationRequest, position chain.Position) error {
	lookup := &apiv1.FindConsumedIdsRequest{Signer: request.GetSigner(), Ids: []string{request.GetId()}, MinHeight: position.Height}
	response, err := f.fetchConfirmed(ctx, consumedIDsProcedure, lookup)
	if err != nil {
		return err
	}
	expected := &apiv1.FindConsumedIdsResponse{
		Consumed: []*apiv1.ConsumedId{{Height: position.Height, Index: uint32(position.Index)}},
		Tip:      &apiv1.Tip{Height: position.Height},
	}
	if !proto.Equal(expected, response) {
		return fmt.Errorf("the operation at %v has not consumed id %q", position, request.GetId())
	}
	return nil
}

func verifyStatus(
	ctx context.Context, f *ReadForwarder, request *apiv1.GetOperationStatusRequest,
	response *apiv1.GetOperationStatusResponse,
) (*apiv1.GetOperationStatusResponse, error) {
	verified, _, err := f.verifyOperation(ctx, request, response)
	return verified, err
}

func verifyPaymentState(
	ctx context.Context, f *ReadForwarder, request *apiv1.GetPaymentStateRequest,
	response *apiv1.GetPaymentStateResponse,
) (*apiv1.GetPaymentStateResponse, error) {
	status, state, err := f.verifyOperation(ctx, request, response.GetOperationStatus())
	if err != nil {
		return nil, err
	}
	verified := &apiv1.GetPaymentStateResponse{OperationStatus: status}
	if status.GetState() != apiv1.State_STATE_COMMITTED {
		return verified, nil
	}
	if state.HasRecords() {
		tip, err := f.verifyTip(response.GetTip().GetCommit(), request.GetMinHeight())
		if err != nil {
			return nil, err
		}
		proof := chain.PaymentProof{Header: tip.header, Records: response.GetProof()}
		proof.HorizonMs = max(f.server.backend.Ledger.GetIDHorizonMs(), tip.header.TimeMs-tip.nextEpoch.Parameters.IDRetentionMs)
		for _, encoded := range response.GetEventReceipts() {
			event, err := f.verifyReceipt(encoded)
			if err != nil {
				return nil, err
			}
			proof.Events = append(proof.Events, event)
		}
		if err := state.ApplyProof(proof, f.server.getProtocol); err != nil {
			return nil, err
		}
		verified.Tip = tip.Tip
		verified.Proof = response.GetProof()
		verified.EventReceipts = response.GetEventReceipts()
	}
	setPaymentStatus(verified, state)
	return verified, nil
}
