package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// hasReadBarrier reports whether the highest verified block has a protocol with freshness proofs.
func (v *Verifier) hasReadBarrier() bool { return v.getProtocol(v.getLatestHeight()).HasReadBarrier }

// fetchCurrentHeight returns a verified height of e, and whether a quorum has proven that no higher block existed at
// the call. Before protocol 5 there is no such proof, and the block's time must be recent instead.
func fetchCurrentHeight(ctx context.Context, c *Client, e *endpoint) (height uint64, isProven bool, err error) {
	if verifier := c.config.Verifier; !verifier.hasReadBarrier() {
		askedAt := time.Now()
		commit, err := fetchLocalCommit(ctx, c, e)
		if err != nil {
			return 0, false, err
		}
		if !verifier.hasReadBarrier() {
			return commit.Header.Height, false, c.freshness.futureTips.checkRecency(c, e, commit.Header, askedAt)
		}
	}
	var nonce Hash
	_, _ = rand.Read(nonce[:]) // crypto/rand.Read never returns an error.
	request := &apiv1.GetFreshnessProofRequest{Nonce: nonce[:], MinHeight: c.GetVerifiedHeight()}
	response, err := e.getService().GetFreshnessProof(ctx, request)
	if err != nil {
		refusal, isRefusal := errors.AsType[*RefusalError](convertError(e.url, err))
		if isRefusal && refusal.Code == apiv1.RefusalCode_REFUSAL_CODE_NOT_READY {
			err = fmt.Errorf("%w: %w", ErrStale, refusal)
		}
		return 0, false, err
	}
	err = c.responses.acceptFreshnessProof(ctx, e, request, response)
	return response.GetTip().GetHeight(), true, err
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
