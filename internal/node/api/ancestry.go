package api

import (
	"context"
	"errors"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/ancestry"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// GetAncestryProof implements the RPC. It needs no stored block.
func (h historyService) GetAncestryProof(
	ctx context.Context, request *apiv1.GetAncestryProofRequest,
) (*apiv1.GetAncestryProofResponse, error) {
	s, height := h.server, request.GetHeight()
	if err := s.admitHistoryRead(ctx, max(request.GetMinHeight(), height, height+1)); err != nil {
		return nil, err
	}
	endRead, err := s.reads.beginCostlyRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	state := s.backend.Ledger.GetAncestry()
	certificate, err := ancestry.CertifyBlock(state, s.backend.Store, height)
	switch {
	case errors.Is(err, ancestry.ErrNotCovered):
		return nil, newRefusalError(codeMalformed, "block %d precedes protocol 5, so it has no ancestry proof", height)
	case errors.Is(err, blocklog.ErrMissingAncestry):
		return nil, newRefusalError(codeNotReady, "validator still lacks hashes that prove block %d", height)
	case err != nil:
		return nil, convertRefusal(s.reportInternalError("read the mountain range", err))
	}
	response := &apiv1.GetAncestryProofResponse{Certificate: codec.Encode(certificate)}
	if request.GetWithWindow() && state.Range.ContainsHeight(height) {
		window := state.Range.FindWindow(height)
		leaves, err := s.backend.Store.MountainRange.ReadLeaves(state.Range, window)
		if err != nil {
			return nil, convertRefusal(s.reportInternalError("read the mountain range", err))
		}
		response.Window = make([]byte, 0, len(leaves)*len(chain.Hash{}))
		for _, leaf := range leaves {
			response.Window = append(response.Window, leaf[:]...)
		}
	}
	return response, nil
}
