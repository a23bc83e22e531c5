package client

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/wickerline/wickerline/internal/sdk/submission"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

type resultCallback = func(*Receipt, error)

// caller waits for the result of one operation.
type caller struct {
	// Config.Timeout starts at receivedAt. deadline is that of the call's context, or zero.
	receivedAt, deadline time.Time
	onResult             resultCallback
	// lastBlockTimeMs is that of SubmitAsyncUntil, or 0.
	lastBlockTimeMs int64
}

// submitter runs a submission.Machine on the real clock and on sessions. It decides nothing itself.
type submitter struct {
	client *Client

	mutex    sync.Mutex
	machine  *submission.Machine[resultCallback]
	sessions map[submission.SessionID]*session
	timer    *time.Timer
	timerAt  time.Time // Zero unless timer runs.
	// capacitySignal is not nil while a caller waits for capacity.
	capacitySignal chan struct{}
}

func newSubmitter(c *Client) *submitter {
	s := &submitter{client: c, sessions: map[submission.SessionID]*session{}}
	s.machine = submission.New[resultCallback](submission.Config{
		Endpoints: c.endpoints.configuredURLs, Timeout: c.config.Timeout, MaxPending: c.config.MaxPending,
		MaxBatchOperations: c.config.MaxBatchOperations, MinBatchGap: c.config.MinBatchGap,
		BatchLifetime: c.config.BatchLifetime, Seed: rand.Uint64(),
	}, s)
	s.timer = time.AfterFunc(time.Hour, func() { s.applyInput(func(time.Time) { s.timerAt = time.Time{} }) })
	s.timer.Stop()
	return s
}

type completion = submission.Completion[resultCallback]

// applyInput is advanceMachine whose callbacks run on another goroutine. Callbacks that submit again would otherwise
// run further callbacks, and in an overload never return.
func (s *submitter) applyInput(input func(now time.Time)) {
	if completions := s.advanceMachine(input); len(completions) > 0 {
		go s.runCallbacks(completions)
	}
}

// advanceMachine passes one input to the machine and advances it. The caller passes the result to runCallbacks.
func (s *submitter) advanceMachine(input func(now time.Time)) []completion {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	input(now)
	if deadline := s.machine.Advance(now); !deadline.IsZero() && (s.timerAt.IsZero() || deadline.Before(s.timerAt)) {
		s.timerAt = deadline
		s.timer.Reset(time.Until(deadline))
	}
	if s.capacitySignal != nil && !s.machine.IsFull() {
		close(s.capacitySignal)
		s.capacitySignal = nil
	}
	if s.machine.IsInOutage() {
		s.client.directory.reportOutage()
	}
	return s.machine.TakeCompletions()
}

func (s *submitter) runCallbacks(completions []completion) {
	operationCount := 0
	for index := range completions {
		operationCount += len(completions[index].Tokens)
	}
	runJobs(len(completions), operationCount, func(completionIndex int) {
		for index, callback := range completions[completionIndex].Tokens {
			callback(s.getResult(&completions[completionIndex], index))
		}
	})
}

func (s *submitter) getResult(completion *completion, index int) (*Receipt, error) {
	switch {
	case completion.IsPending:
		return nil, s.client.newPendingError(&completion.Operations[index], convertMachineError(completion.Cause))
	case completion.Cause != nil:
		return nil, completion.Cause
	}
	receipt := &completion.Receipts[index]
	if receipt.Result.Outcome == OutcomeRefused {
		return nil, s.client.newPendingError(&receipt.Operation, &RefusedCopyError{receipt})
	}
	labelOpenedHold(receipt, receipt.Operation.Kind)
	return receipt, nil
}

func convertMachineError(err error) error {
	switch {
	case errors.Is(err, submission.ErrQueueFull):
		return ErrQueueFull
	case errors.Is(err, submission.ErrClosed):
		return ErrClosed
	}
	return err
}

func (s *submitter) enqueue(operation Operation, waiter caller) (err error) {
	s.client.directory.start()
	isVersion2 := s.client.protocol.usesBatchVersion2()
	if isVersion2 {
		s.client.config.setCheckedThrough(&operation, waiter.receivedAt)
	}
	call := submission.Call[resultCallback]{
		Operation: operation, Token: waiter.onResult, IsVersion2: isVersion2,
		ReceivedAt: waiter.receivedAt, Deadline: waiter.deadline, LastBlockTimeMs: waiter.lastBlockTimeMs,
	}
	s.applyInput(func(now time.Time) { err = s.machine.EnqueueCall(now, &call) })
	return convertMachineError(err)
}

func (s *submitter) connect() { s.applyInput(s.machine.Connect) }

func (s *submitter) setPublishedEndpoints(published []submission.PublishedEndpoint) {
	s.applyInput(func(now time.Time) { s.machine.SetPublishedEndpoints(now, published) })
}

func (s *submitter) close() {
	s.runCallbacks(s.advanceMachine(func(now time.Time) {
		s.machine.Close(now)
		s.timer.Stop()
	}))
}

// beginVerification returns, for each result, a batch with its operations, or nil if they need no result.
func (s *submitter) beginVerification(id submission.SessionID, results []*apiv1.BatchResult) []*Batch {
	batches := make([]*Batch, len(results))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.BeginVerification(time.Now(), id)
	for index, result := range results {
		if batchID := result.GetBatchId(); len(batchID) == len(Hash{}) {
			batches[index] = s.machine.FindBatch(Hash(batchID))
		}
	}
	return batches
}

// getCapacitySignal returns a channel that is closed once the machine has capacity.
func (s *submitter) getCapacitySignal() (signal <-chan struct{}) {
	s.applyInput(func(time.Time) {
		if s.capacitySignal == nil {
			s.capacitySignal = make(chan struct{})
		}
		signal = s.capacitySignal
	})
	return signal
}

func (s *submitter) getLastFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.GetLastFailure()
}

// listReadEndpoints returns the endpoints in order of preference for a read.
func (s *submitter) listReadEndpoints() []*endpoint {
	s.mutex.Lock()
	urls := s.machine.ListReadEndpoints(time.Now())
	s.mutex.Unlock()
	endpoints := make([]*endpoint, len(urls))
	for index, url := range urls {
		endpoints[index] = s.client.endpoints.getEndpoint(url)
	}
	return endpoints
}

func (s *submitter) getHedgeDelay() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.GetHedgeDelay()
}

func (s *submitter) demoteForReads(url string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.machine.DemoteForReads(time.Now(), url)
}

func (s *submitter) admitReconnection(url string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.AdmitReconnection(time.Now(), url)
}

// The remaining methods implement submission.Environment, and so run under the mutex.

func (s *submitter) OpenSession(id submission.SessionID, address string) {
	if url, isSpare := strings.CutSuffix(address, submission.SpareSuffix); isSpare {
		e := s.client.endpoints.newEndpoint(url, keepaliveTimeout)
		e.connections.retire() // Its connection ends with the session.
		s.sessions[id] = startSession(s, id, e)
	} else {
		s.sessions[id] = startSession(s, id, s.client.endpoints.getEndpoint(url))
	}
}

func (s *submitter) Send(id submission.SessionID, request submission.Request) {
	message := &apiv1.SubmitStreamRequest{MinHeight: request.MinHeight, CommitFromHeight: request.CommitFromHeight}
	if request.Batch != nil {
		message.Batch = request.Batch.Encoded
	} else {
		message.HeartbeatIntervalMs = uint32(submission.HeartbeatInterval.Milliseconds())
	}
	s.sessions[id].sendRequest(message)
}

func (s *submitter) CloseSession(id submission.SessionID) {
	s.sessions[id].cancel(nil)
	delete(s.sessions, id)
}

func (s *submitter) SignBatch(
	deadlineMs int64, operations []Operation, isVersion2 bool, expiresAt time.Time,
) (*Batch, error) {
	key, config := s.client.key, &s.client.config
	signBatch := func() (*Batch, error) { return key.signBatch(config, deadlineMs, operations, isVersion2) }
	reportBatch := func(batch *Batch, err error) (*Batch, error) {
		if err == nil && config.OnBatchSigned != nil {
			config.OnBatchSigned(batch.ID)
		}
		return batch, err
	}
	if key.local != nil {
		return reportBatch(signBatch())
	}
	// Config.KeySigner can hang, so it must not hold the mutex.
	err := key.startSignature(signBatch, expiresAt, func(batch *Batch, err error) {
		batch, err = reportBatch(batch, err)
		s.applyInput(func(now time.Time) { s.machine.HandleSignature(now, batch, err) })
	})
	return nil, cmp.Or(err, submission.ErrSignaturePending)
}

func (s *submitter) GetVerifiedHeight() uint64 { return s.client.GetVerifiedHeight() }

func (s *submitter) GetMinBlockInterval() time.Duration {
	return time.Duration(s.client.config.Verifier.GetLatestEpoch().Parameters.MinBlockIntervalMs) * time.Millisecond
}
