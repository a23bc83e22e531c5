package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/proof"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// streamSilenceTimeout is how long a block stream waits for one block before it tries the next
// validator. Even an idle chain commits every chain.IdleBlockIntervalMs.
const streamSilenceTimeout = 3 * chain.IdleBlockIntervalMs * time.Millisecond

// GetBlock returns the verified block at height, with its results. Height 0 selects the latest.
func (c *Client) GetBlock(ctx context.Context, height uint64) (*CommittedBlock, error) {
	return readBlock(ctx, c, height, false, c.acceptBlock)
}

// GetCommit returns the verified header and certificate at height. Height 0 selects the latest.
func (c *Client) GetCommit(ctx context.Context, height uint64) (Commit, error) {
	return readBlock(ctx, c, height, true, c.acceptBlockCommit)
}

// StreamBlocks calls onBlock with every verified block from fromHeight (0: the latest) on, in order,
// without gaps or repeats across failover. It returns when ctx ends, onBlock fails, or every endpoint
// refuses permanently, for example with ErrPruned.
func (c *Client) StreamBlocks(ctx context.Context, fromHeight uint64, onBlock func(*CommittedBlock) error) error {
	return (&blockStream[*CommittedBlock]{client: c, nextHeight: fromHeight, accept: c.acceptBlock, deliver: onBlock}).run(ctx)
}

// StreamCommits is StreamBlocks for headers and certificates only.
func (c *Client) StreamCommits(ctx context.Context, fromHeight uint64, onCommit func(Commit) error) error {
	return (&blockStream[Commit]{client: c, nextHeight: fromHeight, isHeaderOnly: true, accept: c.acceptBlockCommit, deliver: onCommit}).run(ctx)
}

// blockAcceptor verifies a block message, including its Height field.
type blockAcceptor[T any] func(context.Context, *endpoint, *apiv1.Block) (T, error)

func readBlock[T any](ctx context.Context, c *Client, height uint64, isHeaderOnly bool, accept blockAcceptor[T]) (T, error) {
	return readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (value T, err error) {
		request := &apiv1.GetBlockRequest{Height: height, HeaderOnly: isHeaderOnly}
		if height == 0 {
			request.MinHeight = c.height.Load()
		}
		response, err := e.service.GetBlock(ctx, request)
		if err != nil {
			return value, err
		}
		if err := checkBlockHeight(response.GetBlock(), height, request.MinHeight); err != nil {
			return value, err
		}
		return accept(ctx, e, response.GetBlock())
	})
}

func checkBlockHeight(message *apiv1.Block, height, minHeight uint64) error {
	if actual := message.GetHeight(); height != 0 && actual != height || height == 0 && actual < minHeight {
		return fmt.Errorf("received block %d; expected block %d", actual, cmp.Or(height, minHeight))
	}
	return nil
}

func (c *Client) acceptBlockCommit(ctx context.Context, e *endpoint, message *apiv1.Block) (Commit, error) {
	commit, err := c.acceptEncodedCommit(ctx, e, message.GetCommit())
	if err == nil && commit.Header.Height != message.GetHeight() {
		err = fmt.Errorf("block %d carries the commit of height %d", message.GetHeight(), commit.Header.Height)
	}
	return commit, err
}

func (c *Client) acceptBlock(ctx context.Context, e *endpoint, message *apiv1.Block) (*CommittedBlock, error) {
	commit, err := c.acceptBlockCommit(ctx, e, message)
	if err != nil {
		return nil, err
	}
	header, block := commit.Header, &CommittedBlock{Certificate: commit.Certificate}
	if block.Block, err = codec.Decode(message.GetBlock(), chain.ReadBlock); err != nil {
		return nil, fmt.Errorf("decode block %d: %w", header.Height, err)
	}
	if block.Results, err = proof.DecodeResults(message.GetResults(), header.OperationCount); err != nil {
		return nil, fmt.Errorf("decode results of block %d: %w", header.Height, err)
	}
	operationCount := 0
	for _, batch := range block.Batches {
		operationCount += len(batch.Operations)
	}
	if block.Header.ComputeHash() != commit.Certificate.BlockHash || len(block.Results) != operationCount || block.GetTree().GetRoot() != header.ResultsRoot {
		return nil, fmt.Errorf("data or results of block %d do not match its commit", header.Height)
	}
	return block, nil
}

type blockStream[T any] struct {
	client       *Client
	nextHeight   uint64
	isHeaderOnly bool
	accept       blockAcceptor[T]
	deliver      func(T) error
	deliverErr   error
}

func (s *blockStream[T]) run(ctx context.Context) error {
	// permanentRefusals holds each endpoint's latest refusal since the last block, if that is permanent.
	permanentRefusals := map[*endpoint]error{}
	for idleRoundCount := 0; ; idleRoundCount++ {
		for _, e := range s.client.submitter.listEndpoints() {
			startHeight := s.nextHeight
			err := convertError(e.url, s.readFrom(ctx, e))
			if s.client.ctx.Err() != nil {
				return ErrClosed
			}
			if err := cmp.Or(s.deliverErr, ctx.Err()); err != nil {
				return err
			}
			if s.nextHeight != startHeight {
				idleRoundCount = 0
				clear(permanentRefusals)
			}
			if refusal, isRefusal := errors.AsType[*RefusalError](err); isRefusal && refusal.Retryable {
				delete(permanentRefusals, e)
			} else if isRefusal {
				permanentRefusals[e] = err
			}
		}
		if len(permanentRefusals) == len(s.client.endpoints.configuredURLs) {
			return errors.Join(slices.Collect(maps.Values(permanentRefusals))...)
		}
		if !waitForDelay(ctx, computeRetryDelay(idleRoundCount)) {
			return ctx.Err()
		}
	}
}

// readFrom delivers blocks from e until an error.
func (s *blockStream[T]) readFrom(ctx context.Context, e *endpoint) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silenceTimer := time.AfterFunc(streamSilenceTimeout, cancel)
	defer silenceTimer.Stop()
	request := &apiv1.StreamBlocksRequest{FromHeight: s.nextHeight, HeaderOnly: s.isHeaderOnly}
	if s.nextHeight == 0 {
		request.MinHeight = s.client.height.Load()
	}
	stream, err := e.service.StreamBlocks(ctx, request)
	if err != nil {
		return err
	}
	defer func() {
		cancel() // Close would otherwise wait for the stream's end.
		stream.Close()
	}()
	for stream.Receive() {
		silenceTimer.Stop()
		message := stream.Msg().GetBlock()
		if err := checkBlockHeight(message, s.nextHeight, request.MinHeight); err != nil {
			return err
		}
		value, err := s.accept(ctx, e, message)
		if err != nil {
			return err
		}
		if s.deliverErr = s.deliver(value); s.deliverErr != nil {
			return s.deliverErr
		}
		s.nextHeight = message.GetHeight() + 1
		silenceTimer.Reset(streamSilenceTimeout)
	}
	return cmp.Or(stream.Err(), io.EOF)
}
