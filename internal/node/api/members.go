package api

import (
	"context"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// ListMembers implements the RPC.
func (s *Server) ListMembers(
	ctx context.Context, request *apiv1.ListMembersRequest,
) (*apiv1.ListMembersResponse, error) {
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	endRead, err := s.reads.beginCostlyRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	proof, err := s.backend.Ledger.ProveMembers()
	if err != nil {
		return nil, newRefusalError(codeNotReady, "%v", err)
	}
	response, err := buildMembersResponse(proof.Header, proof.Encoded)
	if err != nil {
		return nil, convertRefusal(s.reportInternalError("read the members", err))
	}
	response.Tip, err = s.buildTip(proof.Header.Height, 0)
	return response, err
}

// buildMembersResponse verifies proof, and returns its response without a tip.
func buildMembersResponse(header *chain.Header, proof []byte) (*apiv1.ListMembersResponse, error) {
	members, err := chain.VerifyMembers(header, proof)
	response := &apiv1.ListMembersResponse{Proof: proof}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		response.Members = append(response.Members,
			&apiv1.Member{Name: name, EncryptionKey: members[name].EncryptionKey.String()})
	}
	return response, err
}

// GetChangeStatus implements the RPC.
func (s *Server) GetChangeStatus(
	ctx context.Context, request *apiv1.GetChangeStatusRequest,
) (*apiv1.GetChangeStatusResponse, error) {
	if err := s.admitStateRead(ctx, request); err != nil {
		return nil, err
	}
	digest := request.GetDigest()
	if len(digest) != len(chain.Hash{}) {
		return nil, newRefusalError(codeMalformed, "digest has %d bytes; expected %d", len(digest), len(chain.Hash{}))
	}
	state, _ := s.backend.Ledger.GetGovernance()
	return &apiv1.GetChangeStatusResponse{Applied: state.HasAppliedChange(chain.Hash(digest))}, nil
}
