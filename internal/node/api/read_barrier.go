package api

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/readbarrier"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// barrierTimeout ends the wait for a consensus thread that does not answer.
const barrierTimeout = readbarrier.Timeout + time.Second

// stateRequest is a request whose answer ages.
type stateRequest interface {
	GetMinHeight() uint64
	GetMaxStalenessMs() uint32
}

// barrierService makes the reads of the present wait for a read barrier.
type barrierService struct {
	server *Server
}

// GetFreshnessProof implements the RPC.
func (b barrierService) GetFreshnessProof(
	ctx context.Context, request *apiv1.GetFreshnessProofRequest,
) (*apiv1.GetFreshnessProofResponse, error) {
	nonce := request.GetNonce()
	if len(nonce) != len(chain.Hash{}) {
		return nil, newRefusalError(codeMalformed, "nonce has %d bytes; expected %d", len(nonce), len(chain.Hash{}))
	}
	if err := b.server.admitRead(ctx, max(request.GetMinHeight(), 1)); err != nil {
		return nil, err
	}
	result, err := b.passBarrier(ctx, chain.Hash(nonce))
	if err != nil {
		return nil, err
	}
	tip, err := b.server.buildTip(result.Height, 0)
	return &apiv1.GetFreshnessProofResponse{Tip: tip, Proof: codec.Encode(result.Proof)}, err
}

// admitStateRead returns nil once the state is as recent as request demands. A bound that the state meets needs no
// quorum, so a stalled or cut-off validator serves that read.
func (b barrierService) admitStateRead(ctx context.Context, request stateRequest) error {
	if !b.needsBarrier(request) {
		return b.server.admitHistoryRead(ctx, request.GetMinHeight())
	}
	if err := b.server.admitRead(ctx, request.GetMinHeight()); err != nil || !b.needsBarrier(request) {
		return err
	}
	var nonce chain.Hash
	_, _ = rand.Read(nonce[:]) // crypto/rand.Read never returns an error.
	_, err := b.passBarrier(ctx, nonce)
	return err
}

// needsBarrier reports whether request names no bound that the local state meets.
func (b barrierService) needsBarrier(request stateRequest) bool {
	maxStalenessMs := int64(request.GetMaxStalenessMs())
	if maxStalenessMs == 0 {
		return request.GetMinHeight() == 0
	}
	ageMs := time.Now().UnixMilli() - b.server.backend.GetStatus().BlockTimeMs
	return ageMs < 0 || ageMs > maxStalenessMs // A time in the future bounds no age.
}

func (b barrierService) passBarrier(ctx context.Context, nonce chain.Hash) (result readbarrier.Result, err error) {
	select {
	case result = <-b.server.backend.StartReadBarrier(getCaller(ctx).signer, nonce):
	case <-time.After(barrierTimeout):
		result.Err = readbarrier.ErrNoQuorum
	case <-b.server.stopping:
		return result, newStoppingError()
	case <-ctx.Done():
		return result, ctx.Err()
	}
	switch {
	case errors.Is(result.Err, readbarrier.ErrOverloaded):
		return result, newRefusalError(codeOverloaded, "%v", result.Err)
	case result.Err != nil:
		return result, newRefusalError(codeNotReady, "the state at height %d may be stale: %v; the chain is stalled or "+
			"this node is cut off; a read that names a minimum height or a maximum staleness needs no quorum",
			b.server.backend.Ledger.GetHeight(), result.Err)
	}
	return result, nil
}
