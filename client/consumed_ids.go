package client

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// FindConsumedIDs returns, for each of up to 1,000 IDs of signer, the position of the operation that consumed it, or
// the zero Position if the ledger remembers none. It is a current validator's statement without a proof: GetBlock or
// GetOperationStatus proves a position, and only a cancel proves that there is none.
func (c *Client) FindConsumedIDs(ctx context.Context, signer string, ids []string) ([]Position, error) {
	if len(ids) > chain.MaxLookupIDs {
		return nil, fmt.Errorf("ids has %d elements; the limit is %d", len(ids), chain.MaxLookupIDs)
	}
	err := chain.ValidateName("signer", signer)
	for _, id := range ids {
		err = cmp.Or(err, chain.ValidateID(id))
	}
	if err != nil {
		return nil, err
	}
	return readCurrent(ctx, c, func(ctx context.Context, e *endpoint) ([]Position, error) {
		request := &apiv1.FindConsumedIdsRequest{Signer: signer, Ids: ids, MinHeight: c.GetVerifiedHeight()}
		response, err := e.getService().FindConsumedIds(ctx, request)
		if connect.CodeOf(err) == connect.CodeUnimplemented { // A validator of release 0.1.0.
			return c.fetchEachPosition(ctx, e, signer, ids)
		} else if err != nil {
			return nil, err
		}
		positions := make([]Position, len(ids))
		for _, consumed := range response.GetConsumed() {
			if uint64(consumed.GetIdIndex()) >= uint64(len(ids)) {
				return nil, fmt.Errorf("answer names ID %d of %d", consumed.GetIdIndex(), len(ids))
			}
			positions[consumed.GetIdIndex()] = Position{Height: consumed.GetHeight(), Index: int(consumed.GetIndex())}
		}
		_, err = c.answers.acceptTip(ctx, e, response.GetTip(), request.MinHeight)
		return positions, err
	})
}

func (c *Client) fetchEachPosition(ctx context.Context, e *endpoint, signer string, ids []string) ([]Position, error) {
	const maxConcurrentLookups = 4
	positions := make([]Position, len(ids))
	lookups, ctx := errgroup.WithContext(ctx)
	lookups.SetLimit(maxConcurrentLookups)
	for index, id := range ids {
		lookups.Go(func() error {
			// Without a creation time, an unknown ID counts as pruned once the chain has forgotten any.
			status, err := c.fetchStatus(ctx, e, LookupKey{Signer: signer, ID: id, CreatedAtMs: time.Now().UnixMilli()})
			if err == nil && status.receipt != nil {
				positions[index] = status.receipt.GetPosition()
			}
			return err
		})
	}
	return positions, lookups.Wait()
}
