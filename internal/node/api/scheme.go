package api

import (
	"context"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// maxSchemePrefixBytes exceeds the key of every record.
const maxSchemePrefixBytes = 200

// ListSchemeRecords implements the RPC.
func (s paymentService) ListSchemeRecords(
	ctx context.Context, request *apiv1.ListSchemeRecordsRequest,
) (*apiv1.ListSchemeRecordsResponse, error) {
	if byteCount := len(request.GetPrefix()); byteCount > maxSchemePrefixBytes {
		return nil, newRefusalError(codeMalformed, "prefix has %d bytes; the limit is %d", byteCount, maxSchemePrefixBytes)
	}
	if err := s.server.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	endRead, err := s.server.reads.beginCostlyRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	proof, err := s.server.backend.Ledger.ProveSchemeRecords(request.GetPrefix())
	if err != nil {
		return nil, newRefusalError(codeNotReady, "%v", err)
	}
	response := new(apiv1.ListSchemeRecordsResponse)
	if response.Proof, response.Tip, err = s.server.attachTip(proof, nil); err != nil {
		return nil, err
	}
	return response, nil
}
