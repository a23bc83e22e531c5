package submission

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

const (
	tick          = time.Millisecond
	blockInterval = 100 * time.Millisecond
	// commitDelay is the least time from a batch's arrival to its block.
	commitDelay = 400 * time.Millisecond
	// healthyLatency is the longest wait without a fault, in the own site.
	healthyLatency = commitDelay + blockInterval + 30*time.Millisecond
)

// unsignedKey saves the tests the cost of signing, which the machine never checks.
type unsignedKey struct{}

func (unsignedKey) GetPublicKey() chain.PublicKey { return chain.PublicKey{} }
func (unsignedKey) Sign([]byte) chain.Signature   { return chain.Signature{} }

// fakeValidator follows the stream protocol of docs/reference/api.md.
type fakeValidator struct {
	roundTrip time.Duration
	height    uint64
	// isCutOff stops its blocks and batches, while it claims to be ready. dropsBatches stops only the batches.
	isStopped, isFrozen, isCutOff, isNotReady, dropsBatches bool
	isSlow                                                  bool
	refusal                                                 *RefusalKind
	window                                                  SendWindow
	// affectsBatch, if set, limits refusal and dropsBatches to some batches.
	affectsBatch func(*chain.Batch) bool
	// link, if set, queues its requests.
	link *fakeLink

	batchCount, pingCount, sessionCount int
}

func (v *fakeValidator) isAffected(batch *chain.Batch) bool {
	return v.affectsBatch == nil || v.affectsBatch(batch)
}

func (v *fakeValidator) isDropped(batch *chain.Batch) bool {
	return v.dropsBatches && v.isAffected(batch)
}

type fakeSession struct {
	id        SessionID
	validator *fakeValidator
	requests  []timed[Request]
	responses []timed[Response]
	waiting   []*chain.Batch
	writtenAt time.Time
}

type timed[T any] struct {
	dueAt time.Time
	value T
}

// fakeNetwork is the Environment of one Machine, on a clock that the test advances.
type fakeNetwork struct {
	t          *testing.T
	now        time.Time
	machine    *Machine[time.Time]
	deadline   time.Time
	validators []*fakeValidator
	sessions   []*fakeSession

	// isBalanced makes every address that of a round-robin load balancer.
	isBalanced      bool
	connectionCount int
	// contextTimeout, if not 0, gives each call a deadline.
	contextTimeout time.Duration
	// volume, if set, limits the batches that validators admit.
	volume *fakeVolume
	// isKeyExternal leaves each batch in pendingBatch, until the test passes it to the machine.
	isKeyExternal bool
	pendingBatch  *chain.Batch
	// sentIDs has the ID of each operation of each sent batch.
	sentIDs []string

	isStalled, isClientPaused bool
	height, verifiedHeight    uint64
	mempool                   map[chain.Hash]time.Time
	committedAt               map[chain.Hash]uint64

	operationCount int
	latencies      []time.Duration
	failures       []Completion[time.Time]
}

// newFakeNetwork configures the first configuredCount validators, and publishes all.
func newFakeNetwork(t *testing.T, validatorCount, configuredCount int, modify ...func(*Config)) *fakeNetwork {
	n := &fakeNetwork{
		t: t, now: time.UnixMilli(1e12), height: 1,
		mempool: map[chain.Hash]time.Time{}, committedAt: map[chain.Hash]uint64{},
	}
	config := GetDefaultConfig()
	for index := range validatorCount {
		n.validators = append(n.validators, &fakeValidator{height: 1, window: SendWindow{ByteCount: 1 << 20}})
		if index < configuredCount {
			config.Endpoints = append(config.Endpoints, fmt.Sprint(index))
		}
	}
	for _, apply := range modify {
		apply(&config)
	}
	n.machine = New[time.Time](config, n)
	n.publishEndpoints()
	return n
}

func (n *fakeNetwork) publishEndpoints() {
	var published []PublishedEndpoint
	for index, v := range n.validators {
		published = append(published, PublishedEndpoint{fmt.Sprint(index), v.roundTrip})
	}
	n.machine.SetPublishedEndpoints(n.now, published)
}

func (n *fakeNetwork) OpenSession(id SessionID, address string) {
	index, err := strconv.Atoi(strings.TrimSuffix(address, SpareSuffix))
	require.NoError(n.t, err)
	if n.isBalanced {
		index = n.connectionCount % len(n.validators)
	}
	n.connectionCount++
	n.validators[index].sessionCount++
	n.sessions = append(n.sessions, &fakeSession{id: id, validator: n.validators[index]})
}

func (n *fakeNetwork) Send(id SessionID, request Request) {
	s := n.sessions[slices.IndexFunc(n.sessions, func(s *fakeSession) bool { return s.id == id })]
	for index := 0; n.isKeyExternal && request.Batch != nil && index < len(request.Batch.Operations); index++ {
		n.sentIDs = append(n.sentIDs, request.Batch.Operations[index].ID)
	}
	sentAt := n.now
	if link := s.validator.link; link != nil && request.Batch != nil {
		sentAt = link.reserveBatch(n.now)
	} else if link != nil {
		sentAt = getLater(sentAt, link.idleAt)
	}
	s.requests = append(s.requests, timed[Request]{sentAt.Add(s.validator.roundTrip / 2), request})
}

func (n *fakeNetwork) CloseSession(id SessionID) {
	n.sessions = slices.DeleteFunc(n.sessions, func(s *fakeSession) bool { return s.id == id })
}

func (n *fakeNetwork) SignBatch(
	deadlineMs int64, operations []chain.Operation, _ bool, _ time.Time,
) (*chain.Batch, error) {
	batch, err := chain.SignBatch(chain.Hash{}, "firm", unsignedKey{}, deadlineMs, operations)
	if n.isKeyExternal {
		require.Nil(n.t, n.pendingBatch)
		n.pendingBatch = batch
		return nil, ErrSignaturePending
	}
	return batch, err
}

func (n *fakeNetwork) GetVerifiedHeight() uint64  { return n.verifiedHeight }
func (n *fakeNetwork) GetClockLag() time.Duration { return 0 }

func (n *fakeNetwork) GetMinBlockInterval() time.Duration { return 0 }

func (n *fakeNetwork) advanceMachine() {
	n.deadline = n.machine.Advance(n.now)
	require.True(n.t, n.deadline.IsZero() || n.deadline.After(n.now))
	for _, completion := range n.machine.TakeCompletions() {
		if completion.Cause != nil {
			n.failures = append(n.failures, completion)
			continue
		}
		for _, submittedAt := range completion.Tokens {
			n.latencies = append(n.latencies, n.now.Sub(submittedAt))
		}
	}
}

func (n *fakeNetwork) submitOperations(count int) {
	for range count {
		n.operationCount++
		operation := chain.Operation{
			Kind: chain.KindCloseAccount, ID: fmt.Sprint(n.operationCount), CreatedAtMs: 1, Debit: "a/b",
		}
		n.enqueueCall(operation, n.contextTimeout)
	}
}

// enqueueCall submits operation for a caller whose context ends after contextTimeout, or never if that is 0.
func (n *fakeNetwork) enqueueCall(operation chain.Operation, contextTimeout time.Duration) {
	call := Call[time.Time]{Operation: operation, Token: n.now, ReceivedAt: n.now}
	if contextTimeout > 0 {
		call.Deadline = n.now.Add(contextTimeout)
	}
	require.NoError(n.t, n.machine.EnqueueCall(n.now, &call))
	n.advanceMachine()
}

// runLoad submits 50 operations a second for duration.
func (n *fakeNetwork) runLoad(duration time.Duration) {
	const interval = 20 * time.Millisecond
	for range duration / interval {
		n.submitOperations(1)
		n.runFor(interval)
	}
}

func (n *fakeNetwork) runUntil(condition func() bool) {
	n.t.Helper()
	for limit := n.now.Add(10 * time.Minute); !condition(); n.runFor(tick) {
		require.True(n.t, n.now.Before(limit), "the condition has not become true")
	}
}

// finishLoad waits for all receipts, and returns the longest wait since its last call.
func (n *fakeNetwork) finishLoad() time.Duration {
	n.t.Helper()
	n.runUntil(func() bool { return n.machine.countPending() == 0 })
	require.Empty(n.t, n.failures)
	longest := slices.Max(n.latencies)
	n.latencies = nil
	return longest
}

func (n *fakeNetwork) runFor(duration time.Duration) {
	for range duration / tick {
		if n.now = n.now.Add(tick); n.now.UnixMilli()%blockInterval.Milliseconds() == 0 && !n.isStalled {
			n.commitBlock()
		}
		for _, s := range n.sessions {
			n.serveSession(s)
		}
		if n.isClientPaused {
			continue
		}
		// The timer goes first, which after a pause is the worse order.
		if !n.deadline.IsZero() && !n.now.Before(n.deadline) {
			n.advanceMachine()
		}
		for _, s := range slices.Clone(n.sessions) {
			n.deliverResponses(s)
		}
	}
}

func (n *fakeNetwork) commitBlock() {
	n.height++
	if n.volume != nil {
		n.volume.level += n.volume.bytesPerSecond / int64(time.Second/blockInterval)
	}
	for id, arrivedAt := range n.mempool {
		if n.now.Sub(arrivedAt) >= commitDelay {
			n.committedAt[id] = n.height
			delete(n.mempool, id)
		}
	}
}

func (n *fakeNetwork) deliverResponses(s *fakeSession) {
	if s.validator.isStopped {
		n.machine.HandleSessionEnd(n.now, s.id, errors.New("connection refused"))
		n.advanceMachine()
		return
	}
	for ; len(s.responses) > 0 && !n.now.Before(s.responses[0].dueAt); s.responses = s.responses[1:] {
		response := s.responses[0].value
		if len(response.Results) > 0 {
			n.verifiedHeight = max(n.verifiedHeight, response.Height)
		}
		n.machine.HandleResponse(n.now, s.id, response)
		n.advanceMachine()
	}
}

func (n *fakeNetwork) writeResponse(s *fakeSession, response Response) {
	v := s.validator
	response.Height = v.height
	response.IsNotReady = v.isNotReady
	response.IsSlow = v.isSlow
	response.SendWindow = v.window
	s.responses, s.writtenAt = append(s.responses, timed[Response]{n.now.Add(v.roundTrip / 2), response}), n.now
}

func (n *fakeNetwork) serveSession(s *fakeSession) {
	v := s.validator
	if v.isFrozen || v.isStopped {
		return
	}
	if !v.isCutOff {
		v.height = n.height
	}
	for ; len(s.requests) > 0 && !n.now.Before(s.requests[0].dueAt); s.requests = s.requests[1:] {
		n.serveRequest(s, s.requests[0].value)
	}
	var response Response
	s.waiting = slices.DeleteFunc(s.waiting, func(batch *chain.Batch) bool {
		height, isCommitted := n.committedAt[batch.ID]
		if isCommitted = isCommitted && height <= v.height && !v.isDropped(batch); isCommitted {
			result := BatchResult{BatchID: batch.ID}
			for _, operation := range batch.Operations {
				result.Receipts = append(result.Receipts, chain.Receipt{Operation: operation})
			}
			response.Results = append(response.Results, result)
		}
		return isCommitted
	})
	isHeartbeatDue := len(s.waiting) > 0 && n.now.Sub(s.writtenAt) >= HeartbeatInterval
	if response.Results != nil || isHeartbeatDue {
		n.writeResponse(s, response)
	}
}

func (n *fakeNetwork) serveRequest(s *fakeSession, request Request) {
	v := s.validator
	if request.Batch == nil {
		v.pingCount++
		if request.CommitFromHeight > 0 && v.height >= request.CommitFromHeight {
			n.verifiedHeight = max(n.verifiedHeight, v.height)
		}
		n.writeResponse(s, Response{IsPingReply: true})
		return
	}
	id := request.Batch.ID
	if v.batchCount++; v.refusal != nil && v.isAffected(request.Batch) {
		n.writeResponse(s, Response{Refusals: []Refusal{{id, *v.refusal, errors.New("refused")}}})
		return
	}
	_, isCommitted := n.committedAt[id]
	if _, isPending := n.mempool[id]; !isPending && !isCommitted && !v.isCutOff && !v.isDropped(request.Batch) {
		if n.volume != nil && !n.volume.tryCharge(request.Batch) {
			n.writeResponse(s, Response{Refusals: []Refusal{{id, n.volume.refusalKind, errAtVolume}}})
			return
		}
		n.mempool[id] = n.now
	}
	if len(s.waiting) == 0 {
		s.writtenAt = n.now
	}
	s.waiting = append(s.waiting, request.Batch)
}

func countBatches(validators ...*fakeValidator) (count int) {
	for _, v := range validators {
		count += v.batchCount
	}
	return count
}

func withSingleOperationBatches(config *Config) { config.MaxBatchOperations = 1 }
