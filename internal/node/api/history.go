package api

import (
	"context"
	"errors"

	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// historyService serves the history of the validator's own firm, and of the participants that it sponsors.
type historyService struct{ server *Server }

// GetHistorySegment implements the RPC. Segments are immutable, so a validator that is not ready also serves them.
func (h historyService) GetHistorySegment(
	ctx context.Context, request *apiv1.GetHistorySegmentRequest,
) (*apiv1.GetHistorySegmentResponse, error) {
	s := h.server
	endRead, err := s.reads.beginLargeRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	segment, err := s.backend.History.ReadSegment(request.GetFirm(), request.GetHeight())
	if errors.Is(err, firmhistory.ErrNotStored) {
		return nil, newRefusalError(codePruned, "this validator has no history of firm %.64q at height %d",
			request.GetFirm(), request.GetHeight())
	} else if err != nil {
		return nil, convertRefusal(s.reportInternalError("read a history segment", err))
	}
	response := &apiv1.GetHistorySegmentResponse{Segment: segment}
	s.reads.memory.recordResponse(getCaller(ctx), response)
	return response, nil
}
