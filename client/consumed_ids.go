package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// maxConcurrentPositionLookups bounds the requests of one FindConsumedIDs call to each validator.
const maxConcurrentPositionLookups = 8

// FindConsumedIDs returns, for each of the IDs of signer, the position of the operation that consumed it, or the zero
// Position if the ledger remembers none. It asks two current validators, if two are reachable, and lets a receipt
// decide where they differ. What they agree on has no proof: GetBlock or GetOperationStatus proves a position, and
// only a cancel proves that there is none. Up to 8,000 IDs take two round trips.
func (c *Client) FindConsumedIDs(ctx context.Context, signer string, ids []string) ([]Position, error) {
	positions, _, err := FindConfirmedIDs(ctx, c, signer, ids)
	return positions, err
}

// FindConfirmedIDs is Client.FindConsumedIDs. Unless isConfirmed, a zero Position may be one validator's false denial.
func FindConfirmedIDs(
	ctx context.Context, c *Client, signer string, ids []string,
) (_ []Position, isConfirmed bool, err error) {
	err = chain.ValidateName("signer", signer)
	for _, id := range ids {
		err = cmp.Or(err, chain.ValidateID(id))
	}
	if err != nil || len(ids) == 0 {
		return nil, err == nil, err
	}
	confirmationCtx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if err := c.confirmHeight(confirmationCtx); err != nil {
		return nil, false, err
	}
	var isUnconfirmed atomic.Bool
	positions := make([]Position, len(ids))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentPositionLookups)
	for start := 0; start < len(ids); start += chain.MaxLookupIDs {
		lookup := positionLookup{c, signer, ids[start:min(start+chain.MaxLookupIDs, len(ids))], &isUnconfirmed}
		lookups.Go(func() error {
			found, err := lookup.findPositions(ctx)
			copy(positions[start:], found)
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, false, err
	}
	return positions, !isUnconfirmed.Load(), nil
}

// positionLookup holds the IDs of one request.
type positionLookup struct {
	client *Client
	signer string
	ids    []string
	// isUnconfirmed is set if fewer than two validators have answered.
	isUnconfirmed *atomic.Bool
}

func (l positionLookup) findPositions(ctx context.Context) ([]Position, error) {
	ctx, cancel := context.WithTimeout(ctx, l.client.config.Timeout)
	defer cancel()
	round := readRound[positionResponse]{client: l.client, needsConfirmation: true}
	round.onUnconfirmed = func() { l.isUnconfirmed.Store(true) }
	responses, err := round.repeat(ctx, func(ctx context.Context, e *endpoint) (positionResponse, error) {
		positions, err := l.fetchPositions(ctx, e)
		return positionResponse{e, positions}, err
	})
	if err != nil {
		return nil, err
	}
	return l.mergePositions(ctx, responses)
}

type positionResponse struct {
	endpoint  *endpoint
	positions []Position
}

// mergePositions fetches the receipt of every position that another validator does not confirm. After one that
// current validators refute, the validator's unconfirmed positions do not count. Nor does a position that the ledger
// may have forgotten, but that is no failure: another validator can deny an old ID that a repeat has renewed.
func (l positionLookup) mergePositions(ctx context.Context, responses []positionResponse) ([]Position, error) {
	merged := make([]Position, len(l.ids))
	for _, response := range responses {
		hasFailed := false
		for index, position := range response.positions {
			if !slices.ContainsFunc(responses, func(other positionResponse) bool { return other.positions[index] != position }) {
				merged[index] = position
			} else if position.Height != 0 && !hasFailed {
				proven, err := l.findProvenUse(ctx, response.endpoint, l.ids[index])
				if err != nil {
					return nil, fmt.Errorf("verify that id %q is consumed: %w", l.ids[index], err)
				}
				if hasFailed = proven == nil || proven.position != position; hasFailed {
					response.endpoint.demote()
				}
				if proven != nil && !proven.mayHaveExpired && proven.position.Height > merged[index].Height {
					merged[index] = proven.position // An ID can be used again.
				}
			}
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("verify the consumed IDs on which two validators differ: %w", err)
	}
	return merged, nil
}

func (l positionLookup) fetchPositions(ctx context.Context, e *endpoint) ([]Position, error) {
	request := &apiv1.FindConsumedIdsRequest{Signer: l.signer, Ids: l.ids, MinHeight: l.client.GetVerifiedHeight()}
	response, err := e.getService().FindConsumedIds(ctx, request)
	if err != nil {
		return nil, err
	}
	positions := make([]Position, len(l.ids))
	for _, consumed := range response.GetConsumed() {
		if uint64(consumed.GetIdIndex()) >= uint64(len(l.ids)) {
			return nil, fmt.Errorf("answer names ID %d of %d", consumed.GetIdIndex(), len(l.ids))
		}
		positions[consumed.GetIdIndex()] = Position{Height: consumed.GetHeight(), Index: int(consumed.GetIndex())}
	}
	_, err = l.client.responses.acceptTip(ctx, e, response.GetTip(), request.MinHeight)
	return positions, err
}

// provenUse is the position of a verified receipt that has consumed an ID.
type provenUse struct {
	position       Position
	mayHaveExpired bool
}

// findProvenUse returns the use of id that claimant or another validator proves, or nil if current validators deny it.
// A failed request refutes nothing.
func (l positionLookup) findProvenUse(ctx context.Context, claimant *endpoint, id string) (*provenUse, error) {
	attempt := func(ctx context.Context, e *endpoint) (*provenUse, error) { return l.fetchProvenUse(ctx, e, id) }
	if proven, err := attempt(ctx, claimant); err == nil {
		return proven, nil
	}
	return readAgainstDenial(ctx, l.client, attempt)
}

// fetchProvenUse returns nil if e knows no receipt that has consumed id.
func (l positionLookup) fetchProvenUse(ctx context.Context, e *endpoint, id string) (*provenUse, error) {
	// Without a creation time, an unknown ID counts as pruned once the chain has forgotten any.
	createdAt := time.Now().Add(l.client.config.Verifier.GetClockLag())
	key := LookupKey{Signer: l.signer, ID: id, CreatedAtMs: createdAt.UnixMilli()}
	receipt, err := l.client.fetchStatus(ctx, e, key)
	if err != nil || receipt == nil {
		return nil, err
	}
	err = checkIDExpiry(ctx, l.client, key, receipt, 0)
	if errors.Is(err, ErrPruned) && receipt.Operation.Kind == KindHold { // Its retention starts at its end.
		state, stateErr := l.client.responses.fetchPaymentState(ctx, e, key)
		if stateErr == nil && state != nil && state.Receipt.GetPosition() == receipt.GetPosition() {
			err = checkIDExpiry(ctx, l.client, key, receipt, getHoldEndMs(state))
		}
	}
	if err != nil && !errors.Is(err, ErrPruned) {
		return nil, err
	}
	// A bound identifier has the position of the repeat that bound it, not that of its original.
	position := Position{Height: receipt.Commit.Header.Height, Index: receipt.Index}
	return &provenUse{position: position, mayHaveExpired: err != nil}, nil
}
