package submission

import (
	"errors"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// ErrSignaturePending from Environment.SignBatch means that the result follows through Machine.HandleSignature.
var ErrSignaturePending = errors.New("the signature of the batch is pending")

// batchSigner gives submissions their batches, one at a time.
type batchSigner[Token any] struct {
	environment Environment
	lifetime    time.Duration
	// byBatchID is the map of the queue.
	byBatchID map[chain.Hash]*submission[Token]
	// current, if not nil, waits for a signature. Its operations must not change.
	current *submission[Token]
}

// hasUsableBatch reports whether sub has a batch whose deadline is far, or the latest that it may have.
func (s *batchSigner[Token]) hasUsableBatch(now time.Time, sub *submission[Token]) bool {
	farMs := now.Add(s.environment.GetClockLag() + s.lifetime/3).UnixMilli()
	return sub.batches != nil && !sub.isExpired && sub.getBatch().DeadlineMs >= sub.limitDeadline(farMs)
}

// signIfNeeded keeps the bytes of a usable batch, so that validators drop a resent duplicate. After
// ErrSignaturePending, sub must keep its position in its queue, so that no later batch passes it.
func (s *batchSigner[Token]) signIfNeeded(now time.Time, sub *submission[Token]) error {
	if sub != s.current && s.hasUsableBatch(now, sub) {
		return nil
	}
	if s.current != nil {
		return ErrSignaturePending
	}
	chainTime := now.Add(s.environment.GetClockLag())
	if sub.limitDeadline(chainTime.UnixMilli()) < chainTime.UnixMilli() {
		return ErrLastBlockTime
	}
	sub.signedAt = now
	return s.requestSignature(sub, sub.limitDeadline(chainTime.Add(s.lifetime).UnixMilli()))
}

func (s *batchSigner[Token]) requestSignature(sub *submission[Token], deadlineMs int64) error {
	batch, err := s.environment.SignBatch(deadlineMs, sub.operations, sub.isVersion2, sub.expiresAt)
	if errors.Is(err, ErrSignaturePending) {
		s.current = sub
	}
	if err != nil {
		return err
	}
	return s.addBatch(sub, batch)
}

// completeSignature ends the pending signature. It returns the error, if any, with which sub must finish.
func (s *batchSigner[Token]) completeSignature(batch *chain.Batch, err error) (sub *submission[Token], _ error) {
	sub, s.current = s.current, nil
	if sub.element == nil { // The machine is closed, or an earlier batch has its result.
		return sub, nil
	}
	if err == nil {
		err = s.addBatch(sub, batch)
	}
	if errors.Is(err, ErrSignaturePending) {
		return sub, nil
	}
	return sub, err
}

// addBatch moves the deadline until the ID is unused: version 1 has no nonce, and two submissions may be equal.
func (s *batchSigner[Token]) addBatch(sub *submission[Token], batch *chain.Batch) error {
	if s.byBatchID[batch.ID] != nil {
		if sub.lastBlockTimeMs != 0 {
			return s.requestSignature(sub, batch.DeadlineMs-1)
		}
		return s.requestSignature(sub, batch.DeadlineMs+1)
	}
	sub.operations = batch.Operations
	sub.batches = append(sub.batches, batch)
	sub.receivers = nil
	sub.isExpired = false
	sub.byteCount = min(sub.byteCount, len(batch.Encoded)) // Version 2 is more compact than its operations.
	s.byBatchID[batch.ID] = sub
	return nil
}
