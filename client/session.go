package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/wickerline/wickerline/internal/proof"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// maxSessionQueue bounds the unwritten requests of a session whose validator does not read.
const maxSessionQueue = 1 << 16

// session is one SubmitStream call, with a goroutine for each direction.
type session struct {
	route  *route
	cancel context.CancelCauseFunc
	signal chan struct{}
	// isProbePending is guarded by the submitter's mutex.
	isProbePending bool

	mutex sync.Mutex
	queue []*apiv1.SubmitStreamRequest
}

func (s *submitter) startSession(r *route) *session {
	ctx, cancel := context.WithCancelCause(s.client.ctx)
	ss := &session{route: r, cancel: cancel, signal: make(chan struct{}, 1)}
	go func() {
		err := s.runSession(ctx, ss)
		cancel(err)
		s.handleSessionEnd(ss, convertError(r.url, context.Cause(ctx)))
	}()
	return ss
}

// sendRequest queues request and never blocks.
func (ss *session) sendRequest(request *apiv1.SubmitStreamRequest) {
	ss.mutex.Lock()
	defer ss.mutex.Unlock()
	if ss.queue = append(ss.queue, request); len(ss.queue) > maxSessionQueue {
		ss.cancel(fmt.Errorf("validator has not read %d requests", len(ss.queue)))
	}
	select {
	case ss.signal <- struct{}{}:
	default:
	}
}

func (ss *session) writeRequests(ctx context.Context, send func(*apiv1.SubmitStreamRequest) error) {
	for {
		select {
		case <-ss.signal:
		case <-ctx.Done():
			return
		}
		ss.mutex.Lock()
		requests := ss.queue
		ss.queue = nil
		ss.mutex.Unlock()
		for _, request := range requests {
			if err := send(request); errors.Is(err, io.EOF) {
				return // The stream has ended, and Receive reports why.
			} else if err != nil {
				ss.cancel(err)
				return
			}
		}
	}
}

func (s *submitter) runSession(ctx context.Context, ss *session) error {
	stream, err := ss.route.service.SubmitStream(ctx)
	if err != nil {
		return err
	}
	go func() {
		ss.writeRequests(ctx, stream.Send)
		_ = stream.CloseRequest()
	}()
	for err == nil {
		var response *apiv1.SubmitStreamResponse
		if response, err = stream.Receive(); err == nil {
			err = s.handleResponse(ctx, ss, response)
		}
	}
	ss.cancel(err)
	_ = stream.CloseResponse()
	return err
}

// handleResponse verifies a response outside the submitter's mutex. An error ends the session.
func (s *submitter) handleResponse(ctx context.Context, ss *session, response *apiv1.SubmitStreamResponse) (err error) {
	commits := make([]Commit, len(response.GetCommits()))
	for index, encoded := range response.GetCommits() {
		if commits[index], err = s.client.acceptEncodedCommit(ctx, ss.route.endpoint, encoded); err != nil {
			return err
		}
	}
	origins := resultOriginChecker{client: s.client, endpoint: ss.route.endpoint}
	for _, result := range response.GetResults() {
		batch := s.findBatch(result.GetBatchId())
		if batch == nil {
			continue // Another validator answered first, or the submission timed out.
		}
		receipts, err := verifyBatchResult(result, commits, batch)
		if err != nil {
			return err
		}
		if err := origins.checkReceipts(ctx, Hash(result.GetBatchId()), receipts); err != nil {
			return err
		}
		s.handleReceipts(ss, batch, receipts)
	}
	for _, refusal := range response.GetRefusals() {
		s.handleRefusal(ss, refusal.GetBatchId(), newRefusalError(ss.route.url, refusal.GetRefusal()))
	}
	if response.GetIsProbeReply() {
		s.handleProbeReply(ss, response.GetHeight())
	}
	return nil
}

// verifyBatchResult returns one receipt per operation of batch. commits are already verified.
func verifyBatchResult(result *apiv1.BatchResult, commits []Commit, batch *Batch) (receipts []Receipt, err error) {
	for _, resultRange := range result.GetRanges() {
		if int(resultRange.GetCommitIndex()) >= len(commits) {
			return nil, fmt.Errorf("result names commit %d of %d", resultRange.GetCommitIndex(), len(commits))
		}
		rangeReceipts, err := proof.VerifyRange(resultRange, commits[resultRange.GetCommitIndex()], batch, len(receipts))
		if err != nil {
			return nil, err
		}
		if receipts == nil {
			receipts = rangeReceipts
		} else {
			receipts = append(receipts, rangeReceipts...)
		}
	}
	if len(receipts) != len(batch.Operations) {
		return nil, fmt.Errorf("response has %d results for %d operations", len(receipts), len(batch.Operations))
	}
	return receipts, nil
}
