package client

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/proof"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// FirmBlockQuery selects the blocks from FromHeight through ToHeight for a reader of Firm's operations.
type FirmBlockQuery struct {
	Firm                 string
	FromHeight, ToHeight uint64
	// ParentHash, unless zero, is that of the block before FromHeight. History of another branch gives ErrOtherBranch.
	ParentHash Hash
}

// ReadFirmBlocks is ReadBlocks, except that it takes pruned blocks from the history that the firm's own validator
// keeps. There it may skip blocks that do not concern the firm, and the operations and results that do not are zero
// values. Each operation is verified, but nothing proves that none is missing, so no other server is trusted with
// this. At a gap in that history it fails with ErrPruned.
func (c *Client) ReadFirmBlocks(ctx context.Context, query FirmBlockQuery, onBlock func(*CommittedBlock) error) error {
	query.FromHeight = max(query.FromHeight, 1)
	var deliverErr error
	deliver := func(block *CommittedBlock) error {
		query.FromHeight, query.ParentHash = block.Header.Height+1, block.Certificate.BlockHash
		deliverErr = onBlock(block)
		return deliverErr
	}
	for {
		err := c.ReadBlocks(ctx, query.FromHeight, query.ToHeight, deliver)
		if deliverErr != nil || !errors.Is(err, ErrPruned) {
			return err
		}
		prunedHeight := query.FromHeight
		if historyErr := c.readHistory(ctx, query, deliver); deliverErr != nil || !errors.Is(historyErr, ErrPruned) {
			return historyErr
		} else if query.FromHeight == prunedHeight {
			return errors.Join(err, historyErr)
		}
	}
}

// FindHistoryCommit returns the first commit from height on in the history that firm's own validator keeps, or
// ErrPruned if that history does not cover height.
func (c *Client) FindHistoryCommit(ctx context.Context, firm string, height uint64) (Commit, error) {
	segment, err := c.readHistorySegment(ctx, firm, height)
	if err != nil {
		return Commit{}, err
	}
	isFromHeight := func(excerpt *proof.Excerpt) bool { return excerpt.Commit.Header.Height >= height }
	return segment.Excerpts[slices.IndexFunc(segment.Excerpts, isFromHeight)].Commit, nil
}

// readHistorySegment follows the read of a pruned block, so its failures match ErrPruned.
func (c *Client) readHistorySegment(ctx context.Context, firm string, height uint64) (*proof.Segment, error) {
	segment, err := readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*proof.Segment, error) {
		return c.fetchHistorySegment(ctx, e, firm, height)
	})
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		return nil, fmt.Errorf("%w, and the validator of %s has not supplied its history: %w", ErrPruned, firm, err)
	}
	return segment, nil
}

func (c *Client) readHistory(ctx context.Context, query FirmBlockQuery, onBlock func(*CommittedBlock) error) error {
	for query.FromHeight <= query.ToHeight {
		height := query.FromHeight
		segment, err := c.readHistorySegment(ctx, query.Firm, height)
		if err != nil {
			return err
		}
		if query.ParentHash != (Hash{}) && !segment.HasParent(height, query.ParentHash) {
			return fmt.Errorf("%w: block %d is not a child of %s", ErrOtherBranch, height, query.ParentHash)
		}
		for _, excerpt := range segment.Excerpts {
			query.ParentHash = excerpt.Commit.Certificate.BlockHash
			if excerpt.Commit.Header.Height < height || excerpt.Commit.Header.Height > query.ToHeight {
				continue
			}
			block, err := excerpt.BuildSparseBlock()
			if err != nil {
				return err
			}
			if err := onBlock(block); err != nil {
				return err
			}
		}
		query.FromHeight = segment.GetLastHeight() + 1
	}
	return nil
}

// fetchHistorySegment returns the segment that contains height, with verified commits.
func (c *Client) fetchHistorySegment(
	ctx context.Context, e *endpoint, firm string, height uint64,
) (*proof.Segment, error) {
	// The key of the endpoint's last handshake is not enough: a server can forward another connection to the firm's.
	var isTrusted atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isTLS := info.Conn.(*tls.Conn); isTLS {
			isTrusted.Store(c.isValidatorOfFirm(connection.ConnectionState(), firm))
		} else {
			isTrusted.Store(strings.HasPrefix(e.url, "http://") && slices.Contains(c.endpoints.configuredURLs, e.url))
		}
	}}
	response, err := e.getService().GetHistorySegment(httptrace.WithClientTrace(ctx, trace),
		&apiv1.GetHistorySegmentRequest{Firm: firm, Height: height})
	if err != nil {
		return nil, err
	} else if !isTrusted.Load() {
		return nil, fmt.Errorf("the server is not the validator of %s, so its history may omit operations", firm)
	}
	segment, err := codec.Decode(response.GetSegment(), proof.ReadSegment)
	if err != nil {
		return nil, err
	} else if segment.Firm != firm || height < segment.FirstHeight || height > segment.GetLastHeight() {
		return nil, fmt.Errorf("the history segment is not that of %s at height %d", firm, height)
	}
	for _, excerpt := range segment.Excerpts {
		if err := c.answers.verifyCommit(ctx, e, excerpt.Commit); err != nil {
			return nil, err
		}
	}
	return segment, nil
}

func (c *Client) isValidatorOfFirm(state tls.ConnectionState, firm string) bool {
	if len(state.PeerCertificates) == 0 {
		return false
	}
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return slices.ContainsFunc(c.config.Verifier.GetLatestEpoch().Validators, func(validator chain.Validator) bool {
		return validator.Name == firm && bytes.Equal(validator.ConsensusKey[:], key)
	})
}
