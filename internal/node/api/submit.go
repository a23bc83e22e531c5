package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	ledgerquota "github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/replica"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	defaultWait = 10 * time.Second
	maxWait     = time.Minute
	// minReadTimeout is how long a call that has no time left waits for its turn to read a resubmitted batch's block.
	minReadTimeout = 50 * time.Millisecond
	// maxSubmitLag is how far below min_height a validator still accepts a batch. A batch executes
	// above every committed height, so waiting for min_height would only add latency.
	maxSubmitLag = 16
	// refusedBytesPerSecond of a signer's batches reach a block although nothing in them can execute, since
	// only a receipt proves that to the client. Further ones are refused at once.
	refusedBytesPerSecond = 1 << 10
	pendingMessage        = "outcome unknown: the operations may still execute; " +
		"look them up by signer and id, submit them again unchanged, or cancel them"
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

// submission is a batch on its way to the mempool.
type submission struct {
	batch     *chain.Batch
	minHeight uint64
	refusal   *apiv1.Refusal
	// chargedBytes is the share of a streamed batch in callMemory.
	chargedBytes int
}

// submitBatches hands the batches to the mempool in order, with one signature verification for all. It
// sets the refusal of each submission that fails; b receives the event of every other one.
func (s *Server) submitBatches(ctx context.Context, b *inbox, submissions []*submission) {
	c := getCaller(ctx)
	var checked, admitted []*submission
	var checks []chain.SignatureCheck
	for _, sub := range submissions {
		if sub.refusal == nil {
			sub.refusal = s.checkBatch(c, sub.batch, sub.minHeight)
		}
		if sub.refusal == nil {
			checked, checks = append(checked, sub), append(checks, sub.batch.GetSignatureCheck())
		}
	}
	var batches []*chain.Batch
	for index, isValid := range s.backend.Verifier.VerifyEach(checks) {
		sub := checked[index]
		if !isValid {
			sub.refusal = newRefusal(codeBadSignature, "batch signature is not valid for key %s", sub.batch.Key)
			continue
		}
		q := c.quota // Any key of the signer can read and resend a batch, so the key that signed it is not charged.
		if c.signer == "" {
			q = s.getQuota(sub.batch.Signer, keyHolder{sub.batch.Key, true})
		}
		if sub.refusal = s.chargeBatch(q, sub.batch); sub.refusal == nil &&
			s.feed.addWaiter(b, sub.batch, q.waitingBatches) {
			admitted, batches = append(admitted, sub), append(batches, sub.batch)
		}
	}
	if len(batches) == 0 {
		return
	}
	for index, err := range s.backend.Submit(batches) {
		if batch := batches[index]; err == nil {
			searchEarlierBlocks(ctx, s, batch)
		} else if s.feed.removeWaiter(b, batch.ID) {
			admitted[index].refusal = s.convertSubmitError(batch, err)
		}
	}
}

// checkReadyToSubmit is checkReady for submissions. An observer's refusal makes a client go on to a validator.
func (s *Server) checkReadyToSubmit() *apiv1.Refusal {
	switch status := s.backend.GetStatus(); {
	case status.IsObserver:
		return newRefusal(codeNotReady, "%v", replica.ErrObserver)
	case status.AcceptsBatches && status.Fork == nil, s.backend.isForwarding():
		return checkRunning(s)
	}
	return s.checkReady()
}

// checkBatch checks everything but the signature.
func (s *Server) checkBatch(c *caller, batch *chain.Batch, minHeight uint64) *apiv1.Refusal {
	if !batch.BindChain(s.backend.ChainID) {
		return newRefusal(
			codeWrongChain,
			"batch is for chain %x; this validator belongs to chain %s",
			bytes.TrimRight(batch.ChainID[:], "\x00"),
			s.backend.ChainID,
		)
	}
	if refusal := s.checkReadyToSubmit(); refusal != nil {
		return refusal
	}
	height := s.backend.Ledger.GetHeight()
	isKnownKey := s.backend.Ledger.CheckSigner(batch.Signer, batch.Key)
	switch {
	case c.signer != "" && c.signer != batch.Signer:
		return newRefusal(
			codeNotAuthorized,
			"batch of signer %s arrived under the credential of %s",
			batch.Signer,
			c.signer,
		)
	case height+maxSubmitLag < minHeight && !s.backend.isForwarding() || !isKnownKey && height < minHeight:
		return newRefusal(codeBehind, "validator is at height %d, below min_height %d", height, minHeight)
	case !isKnownKey && s.backend.Ledger.CheckReader(batch.Signer, batch.Key):
		return newRefusal(codeNotAuthorized, "key %s of %s is read-only", batch.Key, batch.Signer)
	case !isKnownKey:
		return s.convertSubmitError(batch, mempool.ErrUnknownKey)
	}
	// The ledger refuses the other operations of a mixed batch singly.
	isAnswer := func(operation chain.Operation) bool { return operation.Kind.IsHoldAnswer() }
	rules, _ := s.backend.Ledger.GetGovernance()
	if rules.GetKeyRole(batch.Signer, batch.Key).IsScreeningOnly && !slices.ContainsFunc(batch.Operations, isAnswer) {
		return newRefusal(codeNotAuthorized, "key %s of %s is screening-only", batch.Key, batch.Signer)
	}
	return nil
}

// chargeBatch charges the operations and acquires a slot of q.waitingBatches, or returns a refusal.
func (s *Server) chargeBatch(q *quota, batch *chain.Batch) *apiv1.Refusal {
	if !q.operations.tryCharge(len(batch.Operations)) {
		return newRefusal(
			codeOverloaded,
			"the limit of %d operations per second for %s is reached",
			s.config.Limits.OperationsPerSecond,
			q.name,
		)
	}
	if err := s.backend.Ledger.CheckBatch(batch); err != nil && !q.refusedBytes.AllowN(time.Now(), len(batch.Encoded)) {
		return newRefusal(codeMalformed, "%v", err)
	}
	if !q.waitingBatches.tryAcquire() {
		return newRefusal(
			codeOverloaded,
			"the limit of %d waiting batches for %s is reached",
			q.waitingBatches.limit,
			q.name,
		)
	}
	return nil
}

func (s *Server) convertSubmitError(batch *chain.Batch, err error) *apiv1.Refusal {
	switch _, isAtQuota := errors.AsType[*ledgerquota.ExceededError](err); {
	case isAtQuota:
		return newRefusal(codeOverloaded, "%v; the batch can be sent again once the quota has refilled", err)
	case errors.Is(err, ledger.ErrUnacceptableBatch), errors.As(err, new(*ledger.RefusalError)):
		return newRefusal(codeMalformed, "%v", err)
	case errors.Is(err, ledger.ErrRequiresLaterProtocol) &&
		ledger.CheckBatchProtocol(batch, s.backend.Ledger.GetNextEpoch().Parameters.GetProtocol()) == nil:
		return newRefusal(codeBehind, "%v, which starts within a few heights", err)
	case errors.Is(err, ledger.ErrRequiresLaterProtocol):
		return newRefusal(codeMalformed, "%v, and this chain runs protocol %d", err,
			s.backend.Ledger.GetNextEpoch().Parameters.ProtocolVersion)
	case errors.Is(err, mempool.ErrFull):
		return newRefusal(codeOverloaded, "mempool has no space for signer %s", batch.Signer)
	case errors.Is(err, mempool.ErrExpired):
		return newRefusal(
			codeExpired,
			"batch deadline %s has passed",
			time.UnixMilli(batch.DeadlineMs).UTC().Format(time.RFC3339),
		)
	case errors.Is(err, mempool.ErrUnknownKey):
		return newRefusal(codeNotAuthorized, "key %s is not a payment key of signer %s", batch.Key, batch.Signer)
	case errors.Is(err, replica.ErrNotReady):
		return newRefusal(codeNotReady, "%v", err)
	}
	return s.reportInternalError("submit the batch", err)
}

// Submit implements the RPC.
func (s *Server) Submit(ctx context.Context, request *apiv1.SubmitRequest) (*apiv1.SubmitResponse, error) {
	c := getCaller(ctx)
	b := newInbox(c.acceptsAncestry)
	timeout := min(cmp.Or(time.Duration(request.GetWaitMs())*time.Millisecond, defaultWait), maxWait)
	if request.GetNoWait() {
		timeout = 0
	}
	deadline := time.Now().Add(timeout)
	defer s.feed.closeInbox(b)
	batch, refusal := decodeBatch(request.GetBatch())
	if refusal == nil {
		refusal = s.calls.chargeBytes(c, computeDecodedBytes(batch))
	}
	sub := &submission{batch: batch, minHeight: request.GetMinHeight(), refusal: refusal}
	if s.submitBatches(ctx, b, []*submission{sub}); sub.refusal != nil {
		return nil, convertRefusal(sub.refusal)
	}
	if !request.GetNoWait() {
		select {
		case <-b.signal:
		case <-time.After(time.Until(deadline)):
		case <-s.stopping:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	response := &apiv1.SubmitResponse{State: apiv1.State_STATE_PENDING, Message: pendingMessage}
	for index := range batch.Operations {
		response.Operations = append(response.Operations, summarizeOperation(batch.Signer, &batch.Operations[index]))
	}
	if events := append(s.feed.takeEvents(b, &b.events), s.feed.takeEvents(b, &b.resubmissions)...); len(events) > 0 {
		ctx, cancel := context.WithTimeout(ctx, max(time.Until(deadline), minReadTimeout))
		defer cancel()
		builder := s.newResultBuilder()
		if response.Result, refusal = builder.buildBatchResult(ctx, events[0], response.Operations); refusal != nil {
			response.Message = refusal.GetMessage()
		} else {
			response.State, response.Message, response.Commits = apiv1.State_STATE_COMMITTED, "", builder.commits
			labelSubmittedHolds(ctx, s, response.Operations)
		}
	}
	response.Height = s.backend.Ledger.GetHeight()
	return response, nil
}
