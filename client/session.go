package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof"
	"github.com/wickerline/wickerline/internal/sdk/submission"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// maxSessionQueue bounds the unwritten requests of a session whose validator does not read.
const maxSessionQueue = 1 << 16

// writeGatherDelay follows a write during which a further request was queued, so that a busy session fills its packets.
const writeGatherDelay = time.Millisecond

// volumeRefusalText is in the message with which validators of every release refuse a member without volume.
const volumeRefusalText = " is at its quota volume"

// session is one SubmitStream call, with a goroutine for each direction.
type session struct {
	id        submission.SessionID
	submitter *submitter
	endpoint  *endpoint
	cancel    context.CancelCauseFunc
	signal    chan struct{}
	writes    writeGroup

	mutex sync.Mutex
	queue []*apiv1.SubmitStreamRequest
}

func startSession(s *submitter, id submission.SessionID, e *endpoint) *session {
	ctx, cancel := context.WithCancelCause(s.client.ctx)
	ss := &session{id: id, submitter: s, endpoint: e, cancel: cancel, signal: make(chan struct{}, 1)}
	go func() {
		cancel(ss.run(ctx))
		cause := convertError(e.url, context.Cause(ctx))
		s.applyInput(func(now time.Time) { s.machine.HandleSessionEnd(now, id, cause) })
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
		ss.writes.announceRequests(requests)
		for _, request := range requests {
			if err := send(request); errors.Is(err, io.EOF) {
				return // The stream has ended, and Receive reports why.
			} else if err != nil {
				ss.cancel(err)
				return
			}
		}
		if len(ss.signal) > 0 {
			time.Sleep(writeGatherDelay)
		}
	}
}

func (ss *session) run(ctx context.Context) error {
	service := ss.endpoint.getService()
	stream, err := service.SubmitStream(withWriteGroup(ctx, &ss.writes))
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
			err = ss.handleResponse(ctx, response)
		}
		if err == nil && ss.endpoint.getService() != service {
			err = errors.New("the server's key has retired since the handshake")
		}
	}
	ss.cancel(err)
	_ = stream.CloseResponse()
	return err
}

// handleResponse verifies a response outside the submitter's mutex. An error ends the session.
func (ss *session) handleResponse(ctx context.Context, message *apiv1.SubmitStreamResponse) (err error) {
	s := ss.submitter
	response := submission.Response{
		Height: message.GetHeight(), IsPingReply: message.GetIsProbeReply(), IsSlow: message.GetIsSlow(),
		IsNotReady: message.GetReadiness() == apiv1.Readiness_READINESS_NOT_READY,
		SendWindow: submission.SendWindow{
			ByteCount: message.GetCreditBytes(), BatchGap: time.Duration(message.GetBatchGapMs()) * time.Millisecond,
			ExpectedLatency: time.Duration(message.GetExpectedLatencyMs()) * time.Millisecond,
		},
	}
	if len(message.GetCommits()) > 0 || len(message.GetResults()) > 0 {
		if response.Results, err = ss.verifyResults(ctx, message); err != nil {
			return err
		}
	}
	for _, refusal := range message.GetRefusals() {
		if batchID := refusal.GetBatchId(); len(batchID) == len(Hash{}) {
			cause := newRefusalError(ss.endpoint.url, refusal.GetRefusal())
			converted := submission.Refusal{BatchID: Hash(batchID), Kind: classifyRefusal(cause), Cause: cause}
			response.Refusals = append(response.Refusals, converted)
		}
	}
	s.runCallbacks(s.advanceMachine(func(now time.Time) { s.machine.HandleResponse(now, ss.id, response) }))
	return nil
}

func classifyRefusal(refusal *RefusalError) submission.RefusalKind {
	switch refusal.Code {
	// These three are also sent for a batch that the validator had accepted, so it may have executed.
	case apiv1.RefusalCode_REFUSAL_CODE_EXPIRED, apiv1.RefusalCode_REFUSAL_CODE_PRUNED,
		apiv1.RefusalCode_REFUSAL_CODE_INTERNAL:
		return submission.RefusalExpired
	case apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED:
		if strings.Contains(refusal.Message, volumeRefusalText) {
			return submission.RefusalAtVolume
		}
		return submission.RefusalOverloaded
	case apiv1.RefusalCode_REFUSAL_CODE_MALFORMED:
		return submission.RefusalMalformed
	}
	if refusal.Retryable {
		return submission.RefusalRetryable
	}
	return submission.RefusalPermanent
}

func (ss *session) verifyResults(
	ctx context.Context, message *apiv1.SubmitStreamResponse,
) (results []submission.BatchResult, err error) {
	c, batches := ss.submitter.client, ss.submitter.beginVerification(ss.id, message.GetResults())
	commits := make([]Commit, len(message.GetCommits()))
	for index, encoded := range message.GetCommits() {
		if commits[index], err = c.responses.acceptEncodedCommit(ctx, ss.endpoint, encoded); err != nil {
			return nil, err
		}
	}
	// A ping's reply has a commit that proves only a height.
	if slices.ContainsFunc(batches, func(batch *Batch) bool { return batch != nil }) {
		for _, commit := range commits {
			if err := c.responses.confirmCommit(ctx, commit); err != nil {
				return nil, err
			}
		}
	}
	operationCount := 0
	for _, batch := range batches {
		if batch != nil { // Otherwise another validator has answered first.
			operationCount += len(batch.Operations)
		}
	}
	results, errs := make([]submission.BatchResult, len(batches)), make([]error, len(batches))
	runJobs(len(batches), operationCount, func(index int) {
		if batch := batches[index]; batch != nil {
			results[index].BatchID = batch.ID
			results[index].Receipts, errs[index] = verifyBatchResult(message.GetResults()[index], commits, batch)
		}
	})
	results = slices.DeleteFunc(results, func(result submission.BatchResult) bool { return result.Receipts == nil })
	return results, cmp.Or(errs...)
}

// verifyBatchResult returns one receipt per operation of batch. commits are already verified.
func verifyBatchResult(result *apiv1.BatchResult, commits []Commit, batch *Batch) (receipts []Receipt, err error) {
	for _, resultRange := range result.GetRanges() {
		if resultRange.GetCommitIndex() >= uint32(len(commits)) {
			return nil, fmt.Errorf("result names commit %d of %d", resultRange.GetCommitIndex(), len(commits))
		}
		rangeReceipts, err := proof.VerifyRange(
			resultRange,
			commits[resultRange.GetCommitIndex()],
			batch,
			len(receipts),
		)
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
	if batch.IsVersion2 {
		err = checkRefusedBatch(receipts, chain.BatchReference(result.GetBatchId()))
	}
	return receipts, err
}

// checkRefusedBatch fails if one of receipts is the refusal of a batch other than expected. A result's proof covers its
// operation but not its batch, so a faulty validator could execute the batch and answer with another copy's refusal.
func checkRefusedBatch(receipts []Receipt, expected chain.BatchReference) error {
	for index := range receipts {
		receipt := &receipts[index]
		if receipt.Result.Outcome == OutcomeRefused && receipt.Result.RefusedBatch != expected {
			return fmt.Errorf("result %d of block %d is the refusal of another copy of operation %q",
				receipt.Index, receipt.Commit.Header.Height, receipt.Operation.ID)
		}
	}
	return nil
}
