package api

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/validator/ancestry"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// historyService serves the history of the validator's own firm, and of the participants that it sponsors.
type historyService struct{ server *Server }

// GetHistorySegment implements the RPC. It requires a validator that has caught up, since an earlier ledger admits
// revoked keys. A removed one has no peers with which to catch up, and has the only copy of its firm's history.
func (h historyService) GetHistorySegment(
	ctx context.Context, request *apiv1.GetHistorySegmentRequest,
) (*apiv1.GetHistorySegmentResponse, error) {
	s := h.server
	if err := s.admitHistoryRead(ctx, 0); err != nil {
		return nil, err
	}
	endRead, err := s.reads.beginLargeRead(ctx)
	if err != nil {
		return nil, err
	}
	defer endRead()
	segment, err := h.buildSegment(request.GetFirm(), request.GetHeight())
	if errors.Is(err, firmhistory.ErrNotStored) {
		return nil, newRefusalError(codePruned, "this validator has no history of firm %.64q at height %d",
			request.GetFirm(), request.GetHeight())
	} else if errors.Is(err, ancestry.ErrNotCovered) || errors.Is(err, blocklog.ErrMissingAncestry) {
		return nil, newRefusalError(codeNotReady, "validator still lacks hashes that prove block %d", request.GetHeight())
	} else if err != nil {
		return nil, convertRefusal(s.reportInternalError("read a history segment", err))
	}
	response := &apiv1.GetHistorySegmentResponse{Segment: segment}
	s.reads.memory.recordResponse(getCaller(ctx), response)
	return response, nil
}

// buildSegment returns the stored segment of member from height on, with a proof of each block. It ends at the first
// block that the validator still serves, because only a whole block shows that no operation is missing.
func (h historyService) buildSegment(member string, height uint64) ([]byte, error) {
	backend := h.server.backend
	stored, err := backend.History.ReadSegment(member, height)
	if err != nil {
		return nil, err
	}
	excerpts, servedHeight := stored.Excerpts, uint64(math.MaxUint64)
	if served := h.findServedBlock(height, stored.GetLastHeight()); served != nil {
		servedHeight = served.Header.Height
		index := slices.IndexFunc(excerpts, func(e *proof.Excerpt) bool { return e.Commit.Header.Height >= servedHeight })
		if excerpts = excerpts[:index+1]; excerpts[index].Commit.Header.Height > servedHeight {
			excerpts[index] = proof.BuildExcerpt(served, nil, false)
		}
	}
	if servedHeight == height {
		return nil, firmhistory.ErrNotStored
	}
	builder := proof.SegmentBuilder{Firm: member, FirstHeight: height}
	for _, excerpt := range excerpts {
		header := excerpt.Commit.Header
		if header.Height < height {
			continue
		}
		if err := backend.certifyExcerpt(excerpt); err != nil {
			return nil, fmt.Errorf("the history of %s: %w", member, err)
		}
		if builder.AddExcerpt(excerpt); builder.CountBytes(header.Height) >= proof.TargetSegmentBytes {
			break
		}
	}
	return builder.AppendSegment(nil, stored.ParentPrefixes[height-stored.FirstHeight:]), nil
}

// certifyExcerpt gives an ancestry proof to an excerpt that was stored without its signatures.
func (b *Backend) certifyExcerpt(excerpt *proof.Excerpt) (err error) {
	if !excerpt.LacksSignatures() {
		return nil
	}
	commit, certifier := &excerpt.Commit, ancestry.Certifier{State: b.Ledger.GetAncestry(), BlockLog: b.Store}
	commit.Certificate, err = certifier.CertifyBlock(commit.Header.Height)
	if err == nil && commit.Certificate.BlockHash != commit.Header.ComputeHash() {
		err = fmt.Errorf("block %d is of another branch", commit.Header.Height)
	}
	return err
}

// findServedBlock returns the block at which the block log continues from firstHeight, unless that is unreadable,
// unconfirmed or above lastHeight.
func (h historyService) findServedBlock(firstHeight, lastHeight uint64) *chain.CommittedBlock {
	backend := h.server.backend
	lowestHeight := max(firstHeight, backend.GetStatus().UnconfirmedHeight+1)
	for _, stored := range blocklog.ListRanges(backend.Store) {
		if height := max(stored.First, lowestHeight); height <= min(stored.Last, lastHeight) {
			block, _ := backend.Store.ReadBlock(height) // The history stands in for a damaged block.
			return block
		}
	}
	return nil
}
