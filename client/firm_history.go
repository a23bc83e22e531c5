package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/wickerline/wickerline/internal/crypto/credential"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// FirmReader reads the operations that concern Firm, also after their blocks are pruned.
type FirmReader struct {
	Client *Client
	Firm   string
	// OnHistory, if not nil, is called before each block that comes from a history, and so may omit operations.
	OnHistory func()
}

// BlockRange selects the blocks from FromHeight through ToHeight.
type BlockRange struct {
	FromHeight, ToHeight uint64
	// ParentHash, unless zero, is that of the block before FromHeight. History of another branch gives ErrOtherBranch.
	ParentHash Hash
}

// ReadBlocks is Client.ReadBlocks, except that it takes pruned blocks from the history that the firm's own validator,
// or a participant's sponsor, keeps. There it may skip blocks that do not concern the firm, and the operations and
// results that do not are zero values. Each operation is verified, but nothing proves that none is missing, so no other
// server is trusted with this. At a gap in that history it fails with ErrPruned, and also with ErrBlockTimeout if the
// validator may still supply it.
func (r FirmReader) ReadBlocks(ctx context.Context, query BlockRange, onBlock func(*CommittedBlock) error) error {
	query.FromHeight = max(query.FromHeight, 1)
	var deliverErr error
	deliver := func(block *CommittedBlock) error {
		query.FromHeight, query.ParentHash = block.Header.Height+1, block.Certificate.BlockHash
		deliverErr = onBlock(block)
		return deliverErr
	}
	var uncoveredHeight uint64 // The history lacks that block.
	for {
		stream, hasEndedEarly := r.Client.newBlockStream(query.FromHeight, min(query.ToHeight, noEndHeight-1), deliver), false
		// The validator of a removed firm never gets a later block, and still asks for a retry.
		stream.endsAtPrunedBlock = func() bool {
			keeper, err := r.findHistoryKeeper(ctx)
			hasEndedEarly = keeper == "" && err == nil && query.FromHeight != uncoveredHeight
			return hasEndedEarly
		}
		err := stream.run(ctx)
		if deliverErr != nil || !errors.Is(err, ErrPruned) {
			return err
		}
		prunedHeight := query.FromHeight
		if historyErr := r.readHistory(ctx, query, deliver); deliverErr != nil || !errors.Is(historyErr, ErrPruned) {
			return historyErr
		} else if query.FromHeight == prunedHeight && !hasEndedEarly {
			return errors.Join(err, historyErr)
		}
		uncoveredHeight = query.FromHeight
	}
}

// FindHistoryCommit returns the first commit from height on in the history that firm's own validator keeps, or
// ErrPruned if that history does not cover height.
func (r FirmReader) FindHistoryCommit(ctx context.Context, height uint64) (Commit, error) {
	segment, err := r.readHistorySegment(ctx, height)
	if err != nil {
		return Commit{}, err
	}
	isFromHeight := func(excerpt *proof.Excerpt) bool { return excerpt.Commit.Header.Height >= height }
	return segment.Excerpts[slices.IndexFunc(segment.Excerpts, isFromHeight)].Commit, nil
}

// findHistoryKeeper returns the firm whose validator keeps the history of r.Firm: the sponsor, if that is a
// participant. It returns "" for a member that has neither, such as a removed one.
func (r FirmReader) findHistoryKeeper(ctx context.Context) (string, error) {
	verifier := r.Client.config.Verifier
	_, isFirm := verifier.GetLatestEpoch().FindValidator(r.Firm)
	if isFirm || !verifier.GetActiveProtocol().HasSchemeControls {
		return r.Firm, nil
	}
	return SchemeReader{r.Client}.GetSponsor(WithMaxStaleness(ctx, r.Client.config.MaxBlockAge), r.Firm)
}

// readHistorySegment follows the read of a pruned block, so its failures match ErrPruned.
func (r FirmReader) readHistorySegment(ctx context.Context, height uint64) (*proof.Segment, error) {
	keeper, err := r.findHistoryKeeper(ctx)
	if err != nil {
		return nil, err
	}
	// Whether the last attempt at each URL has left open that the keeper has the segment.
	var undecidedURLs sync.Map
	segment, err := readWithFailover(ctx, r.Client, func(ctx context.Context, e *endpoint) (*proof.Segment, error) {
		return r.fetchHistorySegment(ctx, e, keeper, height, func(isUndecided bool) {
			undecidedURLs.Store(e.url, isUndecided)
		})
	})
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		for _, isUndecided := range undecidedURLs.Range {
			if isUndecided.(bool) {
				err = fmt.Errorf("%w %d: %w", ErrBlockTimeout, height, err)
				break
			}
		}
		return nil, fmt.Errorf("%w, and the validator of %s has not supplied the history: %w", ErrPruned,
			cmp.Or(keeper, r.Firm), err)
	}
	return segment, nil
}

func (r FirmReader) readHistory(ctx context.Context, query BlockRange, onBlock func(*CommittedBlock) error) error {
	for query.FromHeight <= query.ToHeight {
		height := query.FromHeight
		segment, err := r.readHistorySegment(ctx, height)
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
			if r.OnHistory != nil {
				r.OnHistory()
			}
			if err := onBlock(block); err != nil {
				return err
			}
		}
		query.FromHeight = segment.GetLastHeight() + 1
	}
	return nil
}

// fetchHistorySegment returns the segment that contains height, with verified commits. It reports through setUndecided
// whether e may be the keeper's validator, and has not denied having the segment.
func (r FirmReader) fetchHistorySegment(
	ctx context.Context, e *endpoint, keeper string, height uint64, setUndecided func(bool),
) (*proof.Segment, error) {
	// The key of the endpoint's last handshake is not enough: a server can forward another connection to the firm's.
	var isTrusted atomic.Bool
	setUndecided(slices.Contains(r.Client.endpoints.configuredURLs, e.url))
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if connection, isTLS := info.Conn.(*tls.Conn); isTLS && keeper == "" {
			// The chain no longer names the keeper, which a profile lists first. Every validator keeps the blocks after a
			// firm's removal. Its accounts then receive nothing, so no omission of a payment leaves their balances equal.
			index := slices.Index(r.Client.endpoints.configuredURLs, e.url)
			isTrusted.Store(index == 0 || index > 0 && r.Client.config.Verifier.isFormerValidator(r.Firm, height))
		} else if isTLS {
			isTrusted.Store(r.isValidatorOf(keeper, connection.ConnectionState()))
		} else {
			isTrusted.Store(strings.HasPrefix(e.url, "http://") && slices.Contains(r.Client.endpoints.configuredURLs, e.url))
		}
		setUndecided(isTrusted.Load())
	}}
	response, err := e.getService().GetHistorySegment(httptrace.WithClientTrace(ctx, trace),
		&apiv1.GetHistorySegmentRequest{Firm: r.Firm, Height: height})
	if err == nil || connect.CodeOf(err) == connect.CodeUnimplemented || errors.Is(convertError(e.url, err), ErrPruned) {
		setUndecided(false)
	}
	if err != nil {
		return nil, err
	} else if !isTrusted.Load() {
		return nil, fmt.Errorf("the server is not the validator of %s, so its history may omit operations",
			cmp.Or(keeper, "the first endpoint"))
	}
	segment, err := codec.Decode(response.GetSegment(), proof.ReadSegment)
	if err != nil {
		return nil, err
	} else if segment.Firm != r.Firm || height < segment.FirstHeight || height > segment.GetLastHeight() {
		return nil, fmt.Errorf("the history segment is not that of %s at height %d", r.Firm, height)
	}
	for _, excerpt := range segment.Excerpts {
		if err := r.Client.responses.verifyCommit(ctx, e, excerpt.Commit); err != nil {
			return nil, err
		}
	}
	return segment, nil
}

func (r FirmReader) isValidatorOf(firm string, state tls.ConnectionState) bool {
	key, err := credential.ReadServerKey(state)
	epoch := r.Client.config.Verifier.GetLatestEpoch()
	index, isValidator := epoch.FindValidator(firm)
	return err == nil && isValidator && epoch.Validators[index].ConsensusKey == key
}

// isFormerValidator reports whether firm has no validator at height, and has had one in an earlier epoch.
func (v *Verifier) isFormerValidator(firm string, height uint64) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for epoch := v.history.GetAt(height); epoch != nil; epoch = v.history.GetAt(epoch.StartHeight - 1) {
		if _, isValidator := epoch.FindValidator(firm); isValidator {
			return epoch != v.history.GetAt(height)
		} else if epoch.StartHeight <= 1 {
			break
		}
	}
	return false
}
