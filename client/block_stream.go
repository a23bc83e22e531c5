package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoff"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// A stream waits minBlockTimeout for a block before it tries the next validator, and twice as long after each
	// round without progress. For a block that may not exist yet, it also waits the interval of an idle chain.
	minBlockTimeout   = 1500 * time.Millisecond
	maxBlockTimeout   = 24 * time.Second
	idleBlockInterval = chain.IdleBlockIntervalMs * time.Millisecond
	// maxStreamLag is how far the waits for one endpoint may put a stream further behind the chain.
	maxStreamLag = 3 * time.Second
	// After it has left a slow endpoint, a stream keeps the next one for minSwitchInterval, and each further one for
	// maxSwitchInterval. If the client's own link is the limit, a switch only discards the blocks in flight.
	minSwitchInterval = 12 * time.Second
	maxSwitchInterval = 48 * time.Second
	// noEndHeight is the last height of a stream that follows the chain.
	noEndHeight = math.MaxUint64
)

// ErrBlockTimeout means that ReadBlocks has waited in vain for an endpoint that may still supply the block. The error
// also matches ErrPruned if another endpoint has pruned it.
var ErrBlockTimeout = errors.New("no validator has supplied block")

// StreamBlocks calls onBlock with every verified block from fromHeight (0: the latest) on, in order,
// without gaps or repeats across failover. It returns when ctx ends, onBlock fails, or every endpoint
// refuses permanently, for example with ErrPruned. Config.OnRetry learns why it is waiting.
func (c *Client) StreamBlocks(ctx context.Context, fromHeight uint64, onBlock func(*CommittedBlock) error) error {
	return c.newBlockStream(fromHeight, noEndHeight, onBlock).run(ctx)
}

// ReadBlocks is StreamBlocks for the blocks from fromHeight through toHeight. It fails with ErrBlockTimeout once
// no validator has supplied the next block for Config.Timeout. A block that is arriving on a slow link gets longer.
func (c *Client) ReadBlocks(
	ctx context.Context,
	fromHeight, toHeight uint64,
	onBlock func(*CommittedBlock) error,
) error {
	return c.newBlockStream(max(fromHeight, 1), min(toHeight, noEndHeight-1), onBlock).run(ctx)
}

// StreamCommits is StreamBlocks for headers and certificates only.
func (c *Client) StreamCommits(ctx context.Context, fromHeight uint64, onCommit func(Commit) error) error {
	stream := blockStream[Commit]{
		client: c, nextHeight: fromHeight, endHeight: noEndHeight, isHeaderOnly: true,
		accept: c.responses.acceptBlockCommit, getCommit: func(commit Commit) Commit { return commit }, deliver: onCommit,
	}
	return stream.run(ctx)
}

type blockStream[T any] struct {
	client                *Client
	nextHeight, endHeight uint64
	isHeaderOnly          bool
	accept                blockAcceptor[T]
	getCommit             func(T) Commit
	deliver               func(T) error
	// endsAtPrunedBlock, unless nil, says whether a block that some endpoint has pruned is awaited from no other.
	endsAtPrunedBlock func() bool

	// lastHash is that of the last delivered block, or zero.
	lastHash   Hash
	deliverErr error
	progressAt time.Time
	// idleRoundCount counts the rounds over the endpoints since the last block.
	idleRoundCount int
	transfer       transferLimit
	pace           streamPace
	silence        silenceMonitor
}

func (c *Client) newBlockStream(from, to uint64, onBlock func(*CommittedBlock) error) *blockStream[*CommittedBlock] {
	return &blockStream[*CommittedBlock]{
		client: c, nextHeight: from, endHeight: to,
		accept: c.responses.acceptBlock, getCommit: (*CommittedBlock).GetCommit, deliver: onBlock,
	}
}

// getRemainingTime returns how much longer the stream may wait for its next block.
func (s *blockStream[T]) getRemainingTime() time.Duration {
	if s.endHeight == noEndHeight {
		return math.MaxInt64
	}
	return s.client.config.Timeout - time.Since(s.progressAt)
}

func (s *blockStream[T]) run(ctx context.Context) error {
	c := s.client
	c.directory.start()
	for s.progressAt = time.Now(); s.nextHeight <= s.endHeight; {
		startHeight := s.nextHeight
		failures, isPermanent := s.runRound(ctx)
		switch {
		case s.deliverErr != nil || s.nextHeight > s.endHeight:
			return s.deliverErr
		case c.ctx.Err() != nil:
			return ErrClosed
		case ctx.Err() != nil:
			return ctx.Err()
		case s.nextHeight != startHeight:
			s.idleRoundCount = 0
			continue
		case isPermanent, s.endsAtPrunedBlock != nil && errors.Is(joinFailures(failures), ErrPruned) && s.endsAtPrunedBlock():
			return joinFailures(failures)
		}
		s.idleRoundCount++
		c.directory.reportOutage()
		delay := computeRetryDelay(s.idleRoundCount)
		if delay >= s.getRemainingTime() {
			return fmt.Errorf("%w %d within %s: %w",
				ErrBlockTimeout, s.nextHeight, c.config.Timeout, joinFailures(failures))
		}
		if c.config.OnRetry != nil {
			c.config.OnRetry(joinFailures(failures))
		}
		waitForDelay(ctx, delay)
	}
	return nil
}

// runRound reads from one endpoint after another, until one has delivered a block and then failed. isPermanent means
// that every configured endpoint has refused permanently, and that no published one has promised more.
func (s *blockStream[T]) runRound(ctx context.Context) (failures []error, isPermanent bool) {
	c, startHeight := s.client, s.nextHeight
	if startHeight == 0 {
		if err := c.confirmHeight(ctx); err != nil {
			refusal, isRefusal := errors.AsType[*RefusalError](err)
			return []error{err}, isRefusal && refusal.Code == apiv1.RefusalCode_REFUSAL_CODE_NOT_AUTHORIZED
		}
	}
	round, refusalCount := readRound[T]{client: c}, 0
	for s.nextHeight == startHeight && s.deliverErr == nil && ctx.Err() == nil && s.getRemainingTime() > 0 {
		directoryChange := c.directory.getChangeSignal()
		e := round.takeEndpoint()
		if e == nil && directoryChange == nil {
			break
		} else if e == nil {
			select {
			case <-directoryChange:
			case <-time.After(s.getRemainingTime()):
			case <-ctx.Done():
			}
			continue
		}
		own := e.takeStreamEndpoint()
		err := s.readFrom(ctx, own)
		isFailed := err != nil && ctx.Err() == nil
		if e.releaseStreamEndpoint(own, isFailed); isFailed {
			failures = append(failures, convertError(e.url, err))
			e.recordFailure(failures[len(failures)-1])
			refusal, isRefusal := errors.AsType[*RefusalError](failures[len(failures)-1])
			if isRefusal && !refusal.Retryable && slices.Contains(c.endpoints.configuredURLs, e.url) {
				refusalCount++
			}
		}
	}
	return failures, refusalCount == len(c.endpoints.configuredURLs) && !isRetryUseful(failures)
}

// computeBlockTimeout also doubles with each attempt that has ended in the middle of a block, since the next needs a
// handshake on a link that may be slow.
func (s *blockStream[T]) computeBlockTimeout() time.Duration {
	timeout := backoff.ComputeDelay(minBlockTimeout, maxBlockTimeout, s.idleRoundCount+s.transfer.level)
	if s.nextHeight > s.client.GetVerifiedHeight() {
		timeout += idleBlockInterval
	}
	return min(timeout, s.getRemainingTime())
}

// endAttempt counts a partly received block as progress, so that the next attempt gets all of Config.Timeout to start.
func (s *blockStream[T]) endAttempt() {
	if s.transfer.endAttempt() && !s.transfer.isExhausted() {
		s.progressAt = time.Now()
	}
}

// readFrom delivers blocks from e. It returns nil at the end height or after a failure of deliver.
func (s *blockStream[T]) readFrom(ctx context.Context, e *endpoint) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(
		s.computeBlockTimeout(),
		func() { cancel(errors.New("it has sent no further block in time")) },
	)
	defer timer.Stop()
	go s.silence.watchConnection(ctx, e, s.idleRoundCount+s.transfer.level, cancel)
	s.transfer.startBlock()
	defer s.endAttempt()
	streamCtx := observeResponseBytes(ctx, func(byteCount int) {
		if ctx.Err() == nil && s.transfer.addBytes(byteCount) {
			if !s.transfer.isExhausted() {
				s.progressAt = time.Now()
			}
			timer.Reset(s.computeBlockTimeout())
		}
	})
	request := &apiv1.StreamBlocksRequest{FromHeight: s.nextHeight, HeaderOnly: s.isHeaderOnly}
	if s.nextHeight == 0 {
		request.MinHeight = s.client.GetVerifiedHeight()
	}
	stream, err := e.getService().StreamBlocks(streamCtx, request)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	defer func() {
		cancel(nil) // Close would otherwise wait for the stream's end.
		stream.Close()
	}()
	s.pace.startAttempt(time.Now())
	for requestedAt := time.Now(); stream.Receive(); requestedAt = time.Now() {
		message, waitDuration := stream.Msg().GetBlock(), time.Since(requestedAt)
		if err := checkBlockHeight(message, s.nextHeight, request.MinHeight); err != nil {
			return err
		}
		value, err := s.accept(ctx, e, message)
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
		commit := s.getCommit(value)
		if s.lastHash != (Hash{}) && commit.Header.ParentHash != s.lastHash {
			return fmt.Errorf("block %d is not a child of the block that was delivered before it", message.GetHeight())
		}
		timer.Stop()
		s.transfer.endBlock()
		s.lastHash, s.deliverErr = commit.Certificate.BlockHash, s.deliver(value)
		s.nextHeight, s.progressAt = message.GetHeight()+1, time.Now()
		if s.deliverErr != nil || s.nextHeight > s.endHeight {
			return nil
		}
		isOld := s.client.checkBlockAge(commit.Header.Height, commit.Header.TimeMs) != nil
		if err := s.pace.checkBlock(time.Now(), commit.Header, waitDuration, isOld); err != nil {
			return err
		}
		s.transfer.startBlock()
		timer.Reset(s.computeBlockTimeout())
	}
	return cmp.Or(context.Cause(ctx), stream.Err(), io.EOF)
}

// streamPace compares the waits for one endpoint's blocks with the chain time that those blocks cover.
type streamPace struct {
	lastTimeMs int64
	lag        time.Duration
	startedAt  time.Time
	// switchInterval is the time from startedAt for which checkBlock accepts any pace. It outlasts the attempt.
	switchInterval time.Duration
}

func (p *streamPace) startAttempt(now time.Time) {
	*p = streamPace{startedAt: now, switchInterval: p.switchInterval}
}

// checkBlock fails if the endpoint is itself behind, or delivers blocks more slowly than the chain commits them. Old
// blocks must come twice as fast, so that the stream catches up.
func (p *streamPace) checkBlock(now time.Time, header *Header, waitDuration time.Duration, isOld bool) (err error) {
	covered := time.Duration(header.TimeMs-p.lastTimeMs) * time.Millisecond
	if isOld {
		covered /= 2
	}
	if p.lastTimeMs != 0 {
		p.lag = max(p.lag+waitDuration-covered, 0)
	}
	p.lastTimeMs = header.TimeMs
	switch {
	case now.Sub(p.startedAt) < p.switchInterval:
	case isOld && waitDuration > minBlockTimeout/2:
		err = fmt.Errorf("%w: it has sent the old block %d late", ErrStale, header.Height)
	case p.lag > maxStreamLag:
		err = fmt.Errorf("%w: it has fallen behind the chain by block %d", ErrStale, header.Height)
	case !isOld && p.lag == 0:
		p.switchInterval = 0
	}
	if err != nil {
		p.switchInterval = min(max(4*p.switchInterval, minSwitchInterval), maxSwitchInterval)
	}
	return err
}
