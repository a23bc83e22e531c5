package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// fetchCurrentHeight returns a verified height of e, above which a quorum has proven that no block existed at the call.
func fetchCurrentHeight(ctx context.Context, c *Client, e *endpoint) (uint64, error) {
	var nonce Hash
	_, _ = rand.Read(nonce[:]) // crypto/rand.Read never returns an error.
	request := &apiv1.GetFreshnessProofRequest{Nonce: nonce[:], MinHeight: c.GetVerifiedHeight()}
	response, err := e.getService().GetFreshnessProof(ctx, request)
	if err != nil {
		refusal, isRefusal := errors.AsType[*RefusalError](convertError(e.url, err))
		if isRefusal && refusal.Code == apiv1.RefusalCode_REFUSAL_CODE_NOT_READY {
			err = fmt.Errorf("%w: %w", ErrStale, refusal)
		}
		return 0, err
	}
	err = c.responses.acceptFreshnessProof(ctx, e, request, response)
	return response.GetTip().GetHeight(), err
}

// acceptFreshnessProof verifies e's response to request.
func (r *responseChecker) acceptFreshnessProof(
	ctx context.Context, e *endpoint, request *apiv1.GetFreshnessProofRequest, response *apiv1.GetFreshnessProofResponse,
) error {
	proof, err := codec.Decode(response.GetProof(), chain.ReadFreshnessProof)
	if err != nil {
		return fmt.Errorf("decode freshness proof: %w", err)
	}
	header, err := r.acceptCertifiedTip(ctx, e, response.GetTip(), request.GetMinHeight())
	if err != nil {
		return err
	}
	if err := r.fetchAnnouncedEpoch(ctx, e, header); err != nil {
		return err
	}
	v := r.verifier
	v.mutex.Lock()
	nextEpoch := v.history.GetAt(header.Height + 1)
	v.mutex.Unlock()
	return proof.Verify(v.incarnation.GetID(), Hash(request.GetNonce()), header.Height, nextEpoch, &v.signatures)
}
