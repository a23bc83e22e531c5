package api

import (
	"context"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// FindConsumedIds implements the RPC.
func (s *Server) FindConsumedIds(
	ctx context.Context, request *apiv1.FindConsumedIdsRequest,
) (*apiv1.FindConsumedIdsResponse, error) {
	if err := chain.ValidateName("signer", request.GetSigner()); err != nil {
		return nil, newRefusalError(codeMalformed, "%v", err)
	}
	if count := len(request.GetIds()); count > chain.MaxLookupIDs {
		return nil, newRefusalError(codeMalformed, "ids has %d elements; the limit is %d", count, chain.MaxLookupIDs)
	}
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	endRead, err := s.reads.beginCostlyRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	// The height is read first, so that an ID that is not found was not consumed at or below it.
	height, response := s.backend.Ledger.GetHeight(), new(apiv1.FindConsumedIdsResponse)
	for index, id := range request.GetIds() {
		if err := chain.ValidateID(id); err != nil {
			return nil, newRefusalError(codeMalformed, "%v", err)
		}
		position, found, err := s.backend.Ledger.LookUpID(request.GetSigner(), id)
		if err != nil {
			return nil, convertRefusal(s.reportInternalError("read the ID index", err))
		}
		if found {
			consumed := &apiv1.ConsumedId{
				IdIndex: uint32(index),
				Height:  position.Height,
				Index:   uint32(position.Index),
			}
			response.Consumed = append(response.Consumed, consumed)
		}
	}
	response.Tip, err = s.buildTip(height, request.GetMinHeight())
	return response, err
}
