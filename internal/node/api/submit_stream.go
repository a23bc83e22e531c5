package api

import (
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// Bounds on one stream's batches that are read but not submitted, and on its unwritten refusals.
// Beyond any of them the stream is not read.
const (
	maxGroupBatches   = 256
	maxQueuedBytes    = 2 * chain.MaxBatchBytes
	maxQueuedRefusals = 256
)

// A stream that has queued fewer than minGroupBatches during the last group is given gatherDelay to add more. A lone
// signature costs ten times as much as one in a group.
const (
	minGroupBatches = 32
	gatherDelay     = 2 * time.Millisecond
)

// submitStream is one SubmitStream call. One goroutine reads batches, one submits them, and the
// handler's own writes. A further one writes the results of resubmissions, so that their reads delay no other result.
type submitStream struct {
	server *Server
	caller *caller
	stream *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]
	writer *streamWriter
	inbox  *inbox
	// submissions holds what was read while the previous group was being submitted.
	submissions chan *submission
	queuedBytes *semaphore.Weighted
	refusals    chan *apiv1.BatchRefusal
	probes      chan *apiv1.SubmitStreamRequest
	// queuedCount counts the batches that are read but neither in inbox nor in refusals.
	queuedCount atomic.Int64
	// inputEnded is closed once the client has closed its side and all its batches are submitted.
	inputEnded chan struct{}
}

// SubmitStream implements the RPC. After the client has closed its side, it ends once every batch is answered.
func (s *Server) SubmitStream(
	ctx context.Context,
	stream *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse],
) error {
	ss := &submitStream{
		server: s, caller: getCaller(ctx), stream: stream, inbox: newInbox(getCaller(ctx).acceptsAncestry),
		submissions: make(chan *submission, maxGroupBatches), queuedBytes: semaphore.NewWeighted(maxQueuedBytes),
		refusals: make(chan *apiv1.BatchRefusal, maxQueuedRefusals), probes: make(chan *apiv1.SubmitStreamRequest, 1),
		inputEnded: make(chan struct{}),
	}
	ss.writer = newStreamWriter(s, stream.Send, ss.hasUnansweredBatches)
	ss.writer.signer.Store(new(ss.caller.signer))
	defer ss.writer.close()
	defer ss.caller.beginResponse() // The last write may block, while nothing reads the request.
	defer s.feed.closeInbox(ss.inbox)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var readErr error
	go func() {
		readErr = ss.readRequests(ctx)
		close(ss.submissions)
	}()
	go func() {
		if ss.submitQueued(ctx); errors.Is(readErr, io.EOF) {
			close(ss.inputEnded)
		} else {
			cancel(readErr)
		}
	}()
	return ss.writeResponses(ctx)
}

func (ss *submitStream) hasUnansweredBatches() bool {
	return ss.queuedCount.Load() > 0 || len(ss.refusals) > 0 || ss.server.feed.hasWaiters(ss.inbox)
}

func (ss *submitStream) readRequests(ctx context.Context) error {
	s := ss.server
	for ctx.Err() == nil {
		request, err := ss.stream.Receive()
		if err != nil {
			return err
		}
		chargedBytes := ss.caller.body.takeCharge()
		ss.writer.minHeight.Store(request.GetMinHeight())
		ss.writer.setHeartbeatInterval(request.GetHeartbeatIntervalMs())
		if len(request.GetBatch()) == 0 {
			if refusal := ss.queueProbe(ctx, request); refusal != nil {
				return convertRefusal(refusal) // There is no batch ID to attach it to.
			}
			s.calls.releaseBytes(ss.caller, chargedBytes)
			continue
		}
		batch, refusal := decodeBatch(request.GetBatch())
		if refusal != nil {
			return convertRefusal(refusal) // There is no batch ID to attach it to.
		}
		if err := s.checkCredential(ss.caller); err != nil {
			return err
		}
		if refusal := s.calls.chargeBytes(ss.caller, computeDecodedBytes(batch)); refusal != nil {
			return convertRefusal(refusal)
		}
		ss.queuedCount.Add(1)
		ss.writer.signer.Store(new(batch.Signer))
		ss.writer.startHeartbeats()
		sub := &submission{
			batch: batch, minHeight: request.GetMinHeight(), refusal: s.chargeRequest(ss.caller.quota),
			chargedBytes: chargedBytes + computeDecodedBytes(batch),
		}
		if err := ss.queueSubmission(ctx, sub); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// queueSubmission waits until the queue has space. The connection buffers the following requests meanwhile, which
// only the charge for large queued batches covers.
func (ss *submitStream) queueSubmission(ctx context.Context, sub *submission) error {
	if err := ss.queuedBytes.Acquire(ctx, int64(len(sub.batch.Encoded))); err != nil {
		return err
	}
	if len(ss.submissions) == cap(ss.submissions) {
		if refusal := ss.server.calls.chargeBytes(ss.caller, receiveWindowBytes); refusal != nil {
			return convertRefusal(refusal)
		}
		defer ss.server.calls.releaseBytes(ss.caller, receiveWindowBytes)
	}
	ss.submissions <- sub
	return nil
}

// queueProbe waits until the previous probe is handled. The connection buffers the following requests meanwhile.
func (ss *submitStream) queueProbe(ctx context.Context, probe *apiv1.SubmitStreamRequest) *apiv1.Refusal {
	if refusal := ss.server.chargeRequest(ss.caller.quota); refusal != nil {
		return refusal
	}
	if len(ss.probes) == cap(ss.probes) {
		if refusal := ss.server.calls.chargeBytes(ss.caller, receiveWindowBytes); refusal != nil {
			return refusal
		}
		defer ss.server.calls.releaseBytes(ss.caller, receiveWindowBytes)
	}
	select {
	case ss.probes <- probe:
	case <-ctx.Done():
	}
	return nil
}

// submitQueued submits everything that is queued as one group, until the reader has ended. A lone
// batch goes at once; under load, a group shares its signature verification.
func (ss *submitStream) submitQueued(ctx context.Context) {
	for first := range ss.submissions {
		group := []*submission{first}
		for range len(ss.submissions) {
			group = append(group, <-ss.submissions)
		}
		ss.server.submitBatches(ctx, ss.inbox, group)
		for _, sub := range group {
			if sub.refusal != nil {
				batchID := sub.batch.ID // A slice of the field would retain the whole batch.
				select {
				case ss.refusals <- &apiv1.BatchRefusal{BatchId: batchID[:], Refusal: sub.refusal}:
				case <-ctx.Done():
				}
			}
			ss.queuedBytes.Release(int64(len(sub.batch.Encoded)))
			ss.server.calls.releaseBytes(ss.caller, sub.chargedBytes)
			ss.queuedCount.Add(-1)
		}
		if queuedCount := len(ss.submissions); queuedCount > 0 && queuedCount < minGroupBatches {
			time.Sleep(gatherDelay)
		}
	}
}

func (ss *submitStream) writeResponses(ctx context.Context) (err error) {
	s := ss.server
	var probeHeight uint64
	var probeCommitSignal <-chan struct{} // nil unless a probe is unanswered.
	inputEnded := ss.inputEnded           // nil once it is closed.
	var resubmissionsWritten chan error   // nil unless their goroutine runs.
	for err == nil && (inputEnded != nil || probeCommitSignal != nil ||
		len(ss.probes) > 0 || ss.hasUnansweredBatches() || resubmissionsWritten != nil) {
		if resubmissionsWritten == nil && s.feed.hasResubmissions(ss.inbox) {
			resubmissionsWritten = make(chan error, 1)
			go func(written chan<- error) { written <- ss.writeResults(ctx, &ss.inbox.resubmissions) }(resubmissionsWritten)
		}
		select {
		case err = <-resubmissionsWritten:
			resubmissionsWritten = nil
		case <-inputEnded:
			inputEnded = nil
		case <-ss.inbox.signal:
			err = ss.writeResults(ctx, &ss.inbox.events)
		case refusal := <-ss.refusals:
			response := &apiv1.SubmitStreamResponse{Refusals: []*apiv1.BatchRefusal{refusal}}
			for range len(ss.refusals) {
				response.Refusals = append(response.Refusals, <-ss.refusals)
			}
			err = ss.writer.writeResponse(response)
		case probe := <-ss.probes:
			if probe.GetHeartbeatIntervalMs() > 0 {
				err = ss.writeProbeReply(probe.GetCommitFromHeight())
			} else {
				probeHeight, probeCommitSignal = probe.GetMinHeight(), s.feed.getCommitSignal()
			}
		case <-probeCommitSignal:
			if probeCommitSignal = s.feed.getCommitSignal(); s.checkReadyToSubmit() == nil &&
				s.backend.Ledger.GetHeight() >= probeHeight {
				probeCommitSignal, err = nil, ss.writer.writeResponse(&apiv1.SubmitStreamResponse{IsProbeReply: true})
			}
		case <-s.stopping:
			err = newStoppingError()
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

// writeResults writes one response per height for the events of queue.
func (ss *submitStream) writeResults(ctx context.Context, queue *[]batchEvent) error {
	feed := ss.server.feed
	ss.queuedCount.Add(1) // Heartbeats continue while an event that has left the inbox waits for its block.
	defer ss.queuedCount.Add(-1)
	for events := feed.takeEvents(ss.inbox, queue); len(events) > 0; events = feed.takeEvents(ss.inbox, queue) {
		response, builder := new(apiv1.SubmitStreamResponse), ss.server.newResultBuilder()
		for index := range events {
			if result, refusal := builder.buildBatchResult(ctx, events[index], nil); refusal != nil {
				response.Refusals = append(
					response.Refusals,
					&apiv1.BatchRefusal{BatchId: events[index].batchID[:], Refusal: refusal},
				)
			} else {
				response.Results = append(response.Results, result)
			}
		}
		response.Commits = builder.commits
		if err := ss.writer.writeResponse(response); err != nil {
			return err
		}
	}
	return nil
}

func (ss *submitStream) writeProbeReply(commitFromHeight uint64) error {
	response := &apiv1.SubmitStreamResponse{IsProbeReply: true}
	if block := ss.server.feed.getLatestBlock(); commitFromHeight > 0 && block != nil &&
		block.Header.Height >= commitFromHeight {
		response.Commits = [][]byte{encodeCommit(block)}
	}
	return ss.writer.writeResponse(response)
}
