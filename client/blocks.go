package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// GetBlock returns the verified block at height, with its results. Height 0 selects the latest,
// which must be current; see ErrStale.
func (c *Client) GetBlock(ctx context.Context, height uint64) (*CommittedBlock, error) {
	return readBlock(ctx, c, blockQuery{height: height}, c.responses.acceptBlock)
}

// GetCommit returns the verified header and certificate at height. Height 0 selects the latest,
// which must be current; see ErrStale.
func (c *Client) GetCommit(ctx context.Context, height uint64) (Commit, error) {
	return readBlock(ctx, c, blockQuery{height: height, isHeaderOnly: true}, c.responses.acceptBlockCommit)
}

// blockAcceptor verifies a block message, including its Height field.
type blockAcceptor[T any] func(context.Context, *endpoint, *apiv1.Block) (T, error)

// blockQuery names the block at height, or for height 0 a validator's latest, which must be at minHeight or above.
type blockQuery struct {
	height, minHeight uint64
	isHeaderOnly      bool
}

func readBlock[T any](ctx context.Context, c *Client, query blockQuery, accept blockAcceptor[T]) (T, error) {
	if query.height != 0 {
		return readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (T, error) {
			return fetchBlock(ctx, e, query, accept)
		})
	}
	return readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (T, error) {
		return fetchBlock(ctx, e, blockQuery{minHeight: c.GetVerifiedHeight(), isHeaderOnly: query.isHeaderOnly},
			accept)
	})
}

func fetchBlock[T any](
	ctx context.Context,
	e *endpoint,
	query blockQuery,
	accept blockAcceptor[T],
) (value T, err error) {
	request := &apiv1.GetBlockRequest{Height: query.height, MinHeight: query.minHeight, HeaderOnly: query.isHeaderOnly}
	response, err := e.getService().GetBlock(ctx, request)
	if err != nil {
		return value, err
	}
	if err := checkBlockHeight(response.GetBlock(), query.height, query.minHeight); err != nil {
		return value, err
	}
	return accept(ctx, e, response.GetBlock())
}

func checkBlockHeight(message *apiv1.Block, height, minHeight uint64) error {
	if actual := message.GetHeight(); height != 0 && actual != height || height == 0 && actual < minHeight {
		return fmt.Errorf("received block %d; expected block %d", actual, cmp.Or(height, minHeight))
	}
	return nil
}

// ErrOtherBranch means that a stored position is on a branch that was abandoned after a fork.
var ErrOtherBranch = errors.New("the position is on another branch of the chain; follow the runbook for a fork")

// CheckBranch returns the hash of the block at height, or ErrOtherBranch if expected is neither that nor zero. Store
// a block's hash with its cursor, and call this before a stream resumes.
func (c *Client) CheckBranch(ctx context.Context, height uint64, expected Hash) (actual Hash, err error) {
	commit, err := c.GetCommit(ctx, height)
	if err == nil {
		actual = commit.Certificate.BlockHash
	} else if errors.Is(err, ErrPruned) {
		if commit, err = c.GetCommit(ctx, height+1); err == nil {
			actual = commit.Header.ParentHash
		}
	}
	if err == nil && expected != (Hash{}) && actual != expected {
		err = fmt.Errorf("%w: block %d has the hash %s, not %s", ErrOtherBranch, height, actual, expected)
	}
	return actual, err
}
