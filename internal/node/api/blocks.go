package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// readBlock returns a committed block with its results tree, if the caller can verify its certificate.
func (s *Server) readBlock(ctx context.Context, height uint64) (*chain.CommittedBlock, *apiv1.Refusal) {
	block, refusal := readAnyBlock(s, height)
	if refusal == nil && block.Certificate.Ancestry != nil && !getCaller(ctx).acceptsAncestry {
		return nil, newMissingPrecommitsRefusal(height)
	}
	return block, refusal
}

func newMissingPrecommitsRefusal(height uint64) *apiv1.Refusal {
	return newRefusal(codeNotReady, "this validator lacks the precommits of block %d, and the request does not allow "+
		"receipt version 2", height)
}

// readAnyBlock is readBlock for a block that does not reach the caller.
func readAnyBlock(s *Server, height uint64) (*chain.CommittedBlock, *apiv1.Refusal) {
	if block := s.feed.getRecentBlock(height); block != nil {
		return block, nil
	}
	if refusal := s.backend.checkBranchConfirmed(height); refusal != nil {
		return nil, refusal
	}
	block, err := s.backend.Store.ReadBlock(height)
	if err != nil {
		return nil, s.convertStoreError(height, err)
	}
	block.GetTree()
	return block, nil
}

// readCommit returns a header and the encoded commit, without decoding or retaining the block's batches.
func (s *Server) readCommit(height uint64, acceptsAncestry bool) (*chain.Header, []byte, *apiv1.Refusal) {
	if block := s.feed.getRecentBlock(height); block != nil {
		return block.Header, encodeCommit(block), nil
	}
	if refusal := s.backend.checkBranchConfirmed(height); refusal != nil {
		return nil, nil, refusal
	}
	block, certificate, err := s.backend.Store.ReadEncoded(height)
	if err != nil {
		return nil, nil, s.convertStoreError(height, err)
	}
	if !acceptsAncestry && chain.HasAncestryProof(codec.NewReader(certificate)) {
		return nil, nil, newMissingPrecommitsRefusal(height)
	}
	r := codec.NewReader(block)
	header := chain.ReadHeader(r)
	if r.GetError() != nil {
		return nil, nil, s.convertStoreError(height, r.GetError())
	}
	return header, slices.Concat(r.GetBytesFrom(0), certificate), nil
}

// checkBranchConfirmed returns a refusal if the stored block at height may be of an abandoned branch.
func (b *Backend) checkBranchConfirmed(height uint64) *apiv1.Refusal {
	status := b.GetStatus()
	base, _ := b.Store.GetRange()
	if height < base || height > status.UnconfirmedHeight {
		return nil
	}
	return newRefusal(codeNotReady, "peers have not confirmed this validator's blocks through height %d, "+
		"which precede a snapshot", status.UnconfirmedHeight)
}

func (s *Server) convertStoreError(height uint64, err error) *apiv1.Refusal {
	base, last := s.backend.Store.GetRange()
	switch {
	case errors.Is(err, blocklog.ErrSkipped):
		return newRefusal(codePruned, "this validator skipped block %d by a snapshot and still lacks it", height)
	case errors.Is(err, blocklog.ErrPruned):
		return newRefusal(codePruned, "block %d is pruned; this validator holds blocks from height %d", height, base)
	case errors.Is(err, blocklog.ErrNotCommitted):
		return newRefusal(codeBehind, "validator is at height %d, below the requested height %d", last, height)
	}
	return s.reportInternalError("read the block log", err)
}

func (s *Server) buildBlockMessage(ctx context.Context, height uint64, isHeaderOnly bool) (*apiv1.Block, error) {
	if isHeaderOnly {
		return s.buildHeaderMessage(ctx, height)
	}
	endRead, err := s.reads.beginLargeRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	block, refusal := s.readBlock(ctx, height)
	if refusal != nil {
		return nil, convertRefusal(refusal)
	}
	message := summarizeBlock(block.Header, encodeCommit(block))
	message.Block, message.Results = codec.Encode(block.Block), resultrange.EncodeResults(block.Results)
	s.reads.memory.recordResponse(getCaller(ctx), message)
	return message, nil
}

func (s *Server) buildHeaderMessage(ctx context.Context, height uint64) (*apiv1.Block, error) {
	if s.feed.getRecentBlock(height) == nil {
		endRead, err := s.reads.beginCostlyRead(ctx)
		if err != nil {
			return nil, err
		}
		defer endRead()
	}
	header, commit, refusal := s.readCommit(height, getCaller(ctx).acceptsAncestry)
	if refusal != nil {
		return nil, convertRefusal(refusal)
	}
	return summarizeBlock(header, commit), nil
}

func summarizeBlock(header *chain.Header, commit []byte) *apiv1.Block {
	return &apiv1.Block{
		Height: header.Height, Hash: header.ComputeHash().String(), TimeMs: header.TimeMs,
		OperationCount: uint32(header.OperationCount), Commit: commit,
	}
}

// findLatestBlockHeight returns ledgerHeight, or 1 at genesis. After a snapshot that block may still be missing,
// which ends with the next block at the latest.
func findLatestBlockHeight(ledgerHeight uint64, blockLog *blocklog.Store) (uint64, error) {
	height := max(ledgerHeight, 1)
	base, _ := blockLog.GetRange()
	isSkipped := slices.ContainsFunc(blockLog.ListGaps(), func(gap blocklog.Gap) bool { return gap.Contains(height) })
	if height < base || isSkipped {
		return 0, newRefusalError(codeNotReady, "validator does not hold the block of its height %d", height)
	}
	return height, nil
}

// findCurrentBlockHeight returns the height of the latest block, once that is as recent as request demands.
func findCurrentBlockHeight(ctx context.Context, s *Server, request stateRequest) (uint64, error) {
	if err := s.admitStateRead(ctx, request); err != nil {
		return 0, err
	}
	return findLatestBlockHeight(s.backend.Ledger.GetHeight(), s.backend.Store)
}

// GetBlock implements the RPC.
func (s *Server) GetBlock(ctx context.Context, request *apiv1.GetBlockRequest) (*apiv1.GetBlockResponse, error) {
	height := request.GetHeight()
	if err := s.admitHistoryRead(ctx, max(request.GetMinHeight(), height, 1)); err != nil {
		return nil, markIfBlockPruned(s, err, height)
	}
	if height == 0 {
		var err error
		if height, err = findCurrentBlockHeight(ctx, s, request); err != nil {
			return nil, err
		}
	}
	block, err := s.buildBlockMessage(ctx, height, request.GetHeaderOnly())
	return &apiv1.GetBlockResponse{Block: block}, err
}

// StreamBlocks implements the RPC. Each subscriber reads the block log at its own pace, so it holds
// one block at a time and has no queue.
func (s *Server) StreamBlocks(
	ctx context.Context,
	request *apiv1.StreamBlocksRequest,
	stream *connect.ServerStream[apiv1.StreamBlocksResponse],
) error {
	c, height, admit := getCaller(ctx), request.GetFromHeight(), s.admitHistoryRead
	if height == 0 {
		admit = s.admitRead
	}
	if err := admit(ctx, request.GetMinHeight()); err != nil {
		return markIfBlockPruned(s, err, height)
	}
	if height == 0 {
		var err error
		if height, err = findCurrentBlockHeight(ctx, s, request); err != nil {
			return err
		}
	}
	for ; ; height++ {
		_ = c.response.SetWriteDeadline(time.Time{})
		if err := waitForStreamedHeight(ctx, s, height); err != nil {
			return err
		}
		if err := s.checkCredential(c); err != nil {
			return err
		}
		block, err := s.buildBlockMessage(ctx, height, request.GetHeaderOnly())
		if err != nil {
			return err
		}
		if err := stream.Send(&apiv1.StreamBlocksResponse{Block: block}); err != nil {
			return err
		}
		s.reads.memory.release(c)
	}
}

// waitForStreamedHeight waits for as long as the validator stays ready, so that a cut-off one ends the stream.
func waitForStreamedHeight(ctx context.Context, s *Server, height uint64) error {
	for {
		if err := s.admitHistoryRead(ctx, height); err == nil || s.checkReady() != nil || ctx.Err() != nil {
			return err
		}
	}
}
