package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"

	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/mempool"
	"github.com/wickerline/wickerline/internal/replica"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	defaultWait = 10 * time.Second
	maxWait     = time.Minute
	// maxSubmitLag is how far below min_height a validator still accepts a batch. A batch executes
	// above every committed height, so waiting for min_height would only add latency.
	maxSubmitLag = 16
	// maxQueuedRefusals bounds the unwritten refusals of a stream; beyond it the stream is not read.
	maxQueuedRefusals = 256
	pendingMessage    = "outcome unknown: the operations may still execute; look them up by signer and id, submit them again unchanged, or cancel them"
)

func decodeBatch(encoded []byte) (*chain.Batch, *apiv1.Refusal) {
	if len(encoded) > chain.MaxBatchBytes {
		return nil, newRefusal(codeTooLarge, "batch has %d bytes; the limit is %d", len(encoded), chain.MaxBatchBytes)
	}
	batch, err := chain.DecodeBatch(encoded)
	if err != nil {
		return nil, newRefusal(codeMalformed, "batch: %v", err)
	}
	return batch, nil
}

// authenticateBatch returns the quota of the batch's signer.
func (s *Server) authenticateBatch(c *caller, batch *chain.Batch, minHeight uint64) (*quota, *apiv1.Refusal) {
	if batch.ChainID != s.backend.ChainID {
		return nil, newRefusal(codeWrongChain, "batch is for chain %s; this validator belongs to chain %s", batch.ChainID, s.backend.ChainID)
	}
	if refusal := s.checkReady(); refusal != nil {
		return nil, refusal
	}
	height := s.backend.Ledger.GetHeight()
	isKnownKey := s.backend.Ledger.CheckSigner(batch.Signer, batch.Key)
	switch {
	case c.signer != "" && c.signer != batch.Signer:
		return nil, newRefusal(codeNotAuthorized, "batch of signer %s arrived under the credential of %s", batch.Signer, c.signer)
	case height+maxSubmitLag < minHeight || !isKnownKey && height < minHeight:
		return nil, newRefusal(codeBehind, "validator is at height %d, below min_height %d", height, minHeight)
	case !isKnownKey:
		return nil, newUnknownKeyRefusal(batch)
	case !chain.VerifyAll(s.backend.Verifier, batch.GetSignatureCheck()):
		return nil, newRefusal(codeBadSignature, "batch signature is not valid for key %s", batch.Key)
	}
	return s.getQuota(batch.Signer), nil
}

func newUnknownKeyRefusal(batch *chain.Batch) *apiv1.Refusal {
	return newRefusal(codeNotAuthorized, "key %s is not a payment key of signer %s", batch.Key, batch.Signer)
}

// submitBatch hands batch to the mempool. Unless it returns a refusal, b receives the batch's event.
func (s *Server) submitBatch(c *caller, b *inbox, batch *chain.Batch, minHeight uint64) *apiv1.Refusal {
	q, refusal := s.authenticateBatch(c, batch, minHeight)
	switch {
	case refusal != nil:
		return refusal
	case !q.operations.AllowN(time.Now(), len(batch.Operations)):
		return newRefusal(codeOverloaded, "the limit of %d operations per second for %s is reached", s.config.Limits.OperationsPerSecond, q.name)
	case !q.waitingBatches.tryAcquire():
		return newRefusal(codeOverloaded, "the limit of %d waiting batches for %s is reached", q.waitingBatches.limit, q.name)
	case !s.feed.addWaiter(b, batch, &q.waitingBatches):
		return nil
	}
	err := s.backend.Submit(batch)
	switch {
	case err == nil || !s.feed.removeWaiter(b, batch.ID):
		return nil
	case errors.Is(err, mempool.ErrFull):
		return newRefusal(codeOverloaded, "mempool has no space for signer %s", batch.Signer)
	case errors.Is(err, mempool.ErrExpired):
		return newRefusal(codeExpired, "batch deadline %s has passed", time.UnixMilli(batch.DeadlineMs).UTC().Format(time.RFC3339))
	case errors.Is(err, mempool.ErrUnknownKey):
		return newUnknownKeyRefusal(batch)
	case errors.Is(err, replica.ErrNotReady):
		return newRefusal(codeNotReady, "%v", err)
	}
	return s.reportInternalError("submit the batch", err)
}

// Submit implements the RPC.
func (s *Server) Submit(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	c, b := getCaller(ctx), newInbox()
	defer s.feed.closeInbox(b)
	batch, refusal := decodeBatch(request.GetBatch())
	if refusal == nil {
		refusal = s.submitBatch(c, b, batch, request.GetMinHeight())
	}
	if refusal != nil {
		return nil, convertRefusal(refusal)
	}
	if !request.GetNoWait() {
		select {
		case <-b.signal:
		case <-time.After(min(cmp.Or(time.Duration(request.GetWaitMs())*time.Millisecond, defaultWait), maxWait)):
		case <-s.stopping:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	response := &apiv1.SubmitResponse{State: apiv1.State_STATE_PENDING, Message: pendingMessage}
	for index := range batch.Operations {
		response.Operations = append(response.Operations, summarizeOperation(batch.Signer, &batch.Operations[index]))
	}
	if events := s.feed.takeEvents(b); len(events) > 0 {
		builder := s.newResultBuilder(c.quota)
		if response.Result, refusal = builder.buildBatchResult(events[0], response.Operations); refusal != nil {
			return nil, convertRefusal(refusal)
		}
		response.State, response.Message, response.Commits = apiv1.State_STATE_COMMITTED, "", builder.commits
	}
	response.Height = s.backend.Ledger.GetHeight()
	return response, nil
}

// submitStream is one SubmitStream call. One goroutine reads batches, and the handler's own writes.
type submitStream struct {
	server   *Server
	caller   *caller
	stream   *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]
	inbox    *inbox
	refusals chan *apiv1.BatchRefusal
	probes   chan uint64
}

// SubmitStream implements the RPC. It ends when the client closes its side, without further results.
func (s *Server) SubmitStream(ctx context.Context, stream *connect.BidiStream[apiv1.SubmitStreamRequest, apiv1.SubmitStreamResponse]) error {
	ss := &submitStream{
		server: s, caller: getCaller(ctx), stream: stream, inbox: newInbox(),
		refusals: make(chan *apiv1.BatchRefusal, maxQueuedRefusals), probes: make(chan uint64, 1),
	}
	defer s.feed.closeInbox(ss.inbox)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() { cancel(ss.readRequests(ctx)) }()
	if err := ss.writeResponses(ctx); !errors.Is(err, io.EOF) {
		return err
	}
	return nil
}

func (ss *submitStream) readRequests(ctx context.Context) error {
	s := ss.server
	for ctx.Err() == nil {
		request, err := ss.stream.Receive()
		if err != nil {
			return err
		}
		if len(request.GetBatch()) == 0 {
			select {
			case ss.probes <- request.GetMinHeight():
			case <-ctx.Done():
			}
			continue
		}
		batch, refusal := decodeBatch(request.GetBatch())
		if refusal != nil {
			return convertRefusal(refusal) // There is no batch ID to attach it to.
		}
		if err := s.checkCredential(ss.caller); err != nil {
			return err
		}
		if refusal = s.chargeRequest(ss.caller.quota); refusal == nil {
			refusal = s.submitBatch(ss.caller, ss.inbox, batch, request.GetMinHeight())
		}
		if refusal != nil {
			batchID := batch.ID // A slice of the field would retain the whole batch.
			select {
			case ss.refusals <- &apiv1.BatchRefusal{BatchId: batchID[:], Refusal: refusal}:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err()
}

func (ss *submitStream) writeResponses(ctx context.Context) (err error) {
	s := ss.server
	var probeHeight uint64
	var probeCommitSignal <-chan struct{} // nil unless a probe is unanswered.
	for err == nil {
		select {
		case <-ss.inbox.signal:
			err = ss.writeResults()
		case refusal := <-ss.refusals:
			response := &apiv1.SubmitStreamResponse{Refusals: []*apiv1.BatchRefusal{refusal}}
			for range len(ss.refusals) {
				response.Refusals = append(response.Refusals, <-ss.refusals)
			}
			err = ss.writeResponse(response)
		case probeHeight = <-ss.probes:
			probeCommitSignal = s.feed.getCommitSignal()
		case <-probeCommitSignal:
			if probeCommitSignal = s.feed.getCommitSignal(); s.checkReady() == nil && s.backend.Ledger.GetHeight() >= probeHeight {
				probeCommitSignal, err = nil, ss.writeResponse(&apiv1.SubmitStreamResponse{IsProbeReply: true})
			}
		case <-s.stopping:
			err = newStoppingError()
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

// writeResults writes one response per height.
func (ss *submitStream) writeResults() error {
	for events := ss.server.feed.takeEvents(ss.inbox); len(events) > 0; events = ss.server.feed.takeEvents(ss.inbox) {
		response, builder := new(apiv1.SubmitStreamResponse), ss.server.newResultBuilder(ss.caller.quota)
		for index := range events {
			if result, refusal := builder.buildBatchResult(events[index], nil); refusal != nil {
				response.Refusals = append(response.Refusals, &apiv1.BatchRefusal{BatchId: events[index].batchID[:], Refusal: refusal})
			} else {
				response.Results = append(response.Results, result)
			}
		}
		response.Commits = builder.commits
		if err := ss.writeResponse(response); err != nil {
			return err
		}
	}
	return nil
}

func (ss *submitStream) writeResponse(response *apiv1.SubmitStreamResponse) error {
	response.Height = ss.server.backend.Ledger.GetHeight()
	return ss.stream.Send(response)
}
