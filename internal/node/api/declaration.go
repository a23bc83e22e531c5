package api

import (
	"context"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// GetDeclaration implements the RPC.
func (s paymentService) GetDeclaration(
	ctx context.Context, request *apiv1.GetDeclarationRequest,
) (*apiv1.GetDeclarationResponse, error) {
	if err := chain.ValidateName("firm", request.GetFirm()); err != nil {
		return nil, newRefusalError(codeMalformed, "%v", err)
	}
	if err := s.server.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	endRead, err := s.server.reads.beginCostlyRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	proof, err := s.server.backend.Ledger.ProveRecord(chain.GetDeclarationKey(request.GetFirm()))
	if err != nil {
		return nil, newRefusalError(codeNotReady, "%v", err)
	}
	response, err := buildDeclarationResponse(request, proof.Header, proof.Encoded)
	if err != nil {
		return nil, convertRefusal(s.server.reportInternalError("read the declaration", err))
	}
	response.Tip, err = s.server.buildTip(proof.Header.Height, 0)
	return response, err
}

// buildDeclarationResponse verifies proof, and returns its response without a tip.
func buildDeclarationResponse(
	request *apiv1.GetDeclarationRequest, header *chain.Header, proof []byte,
) (*apiv1.GetDeclarationResponse, error) {
	declaration, err := chain.VerifyDeclaration(header, request.GetFirm(), proof)
	return &apiv1.GetDeclarationResponse{Rules: uint32(declaration.Rules), TimeMs: declaration.TimeMs, Proof: proof}, err
}
