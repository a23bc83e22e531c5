// Package submission is the SDK's submit, failover and hedging logic, as a deterministic state machine. It has no
// goroutine, clock, network or global randomness, so the SDK, its tests and the simulator run the same code.
//
// The driver passes each input with the current time, then calls Machine.Advance, answers the callers of
// Machine.TakeCompletions, and calls Advance again at the deadline that it returned. It also verifies every
// receipt before the machine sees it. The machine has six parts:
//
//   - Machine batches operations, resends them and completes them.
//   - batchSigner signs one batch at a time, and lets a key that is held elsewhere answer later.
//   - retryTable gives a retry the batch or the late receipt of the call that it repeats.
//   - pool detects failed endpoints, keeps standby sessions open, and ranks the endpoints for batches and reads.
//   - flowControl keeps what is outstanding, and how often a batch leaves, to the validator's send window.
//   - volumeLimit measures the rate of a member at its volume, so that Machine can refuse what would be too late.
//
// Each read has a Hedger of its own.
package submission

import (
	"errors"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// HeartbeatInterval is the longest silence of a validator that owes a session a result.
const HeartbeatInterval = 80 * time.Millisecond

// Errors of Machine.EnqueueCall.
var (
	ErrQueueFull = errors.New("the client has MaxPending operations without a result; retry later")
	ErrClosed    = errors.New("the client is closed")
)

// ErrLastBlockTime ends a call whose Call.LastBlockTimeMs has passed.
var ErrLastBlockTime = errors.New("the last block time at which the operation may execute has passed")

// Config configures a Machine. The fields are those of client.Config, and GetDefaultConfig has their defaults.
type Config struct {
	// Endpoints lists addresses in order of preference. The machine treats an address as an opaque name.
	Endpoints          []string
	Timeout            time.Duration
	MaxPending         int
	MaxBatchOperations int
	MinBatchGap        time.Duration
	BatchLifetime      time.Duration
	// Seed determines the jitter, and the order of published endpoints at equal distance.
	Seed uint64
}

// GetDefaultConfig returns the SDK's defaults, without endpoints.
func GetDefaultConfig() Config {
	return Config{
		Timeout: time.Minute, MaxPending: 200_000, MaxBatchOperations: chain.MaxBatchOperations,
		MinBatchGap: 5 * time.Millisecond, BatchLifetime: 30 * time.Second,
	}
}

// SessionID names one stream to a validator. It is never zero and never reused.
type SessionID uint64

// Environment is what a Machine needs from its driver. No method may call the Machine.
type Environment interface {
	// OpenSession starts to connect; see SpareSuffix.
	// A failure, then or later, arrives through Machine.HandleSessionEnd.
	OpenSession(session SessionID, address string)
	// Send queues request, also while the session connects. Requests arrive in order.
	Send(session SessionID, request Request)
	CloseSession(session SessionID)
	// SignBatch does not block. After ErrSignaturePending the result is due by expiresAt, when the operations time out.
	SignBatch(deadlineMs int64, operations []chain.Operation, isVersion2 bool, expiresAt time.Time) (*chain.Batch, error)
	// GetVerifiedHeight returns the highest height whose commit the driver has verified.
	GetVerifiedHeight() uint64
	// GetClockLag returns how far the local clock is behind the time of that commit, or 0 if the difference is usual.
	GetClockLag() time.Duration
	// GetMinBlockInterval returns that parameter of the latest verified epoch.
	GetMinBlockInterval() time.Duration
}

// Request is a batch or, if Batch is nil, a ping, which the validator answers at once.
type Request struct {
	Batch     *chain.Batch
	MinHeight uint64
	// CommitFromHeight, if not zero, asks for the latest commit with the ping's reply if it is at least this high.
	CommitFromHeight uint64
}

// Response is one message of a validator. Without results, refusals or IsPingReply it is a heartbeat.
type Response struct {
	// Height is the validator's own claim.
	Height      uint64
	IsNotReady  bool
	IsPingReply bool
	// IsSlow means that the validator has declared that it lags its site.
	IsSlow     bool
	SendWindow SendWindow
	Results    []BatchResult
	Refusals   []Refusal
}

// SendWindow is the load that a validator asks a client to keep to. The API calls it a credit.
type SendWindow struct {
	// ByteCount bounds the batches that are sent and unanswered.
	ByteCount uint64
	// BatchGap is the least time between two batches, unless they are full.
	BatchGap time.Duration
	// ExpectedLatency, if not 0, is how long the validator expects a batch to wait for its result.
	ExpectedLatency time.Duration
}

// BatchResult holds one verified receipt for each operation of a batch.
type BatchResult struct {
	BatchID  chain.Hash
	Receipts []chain.Receipt
}

// RefusalKind selects the reaction to a refusal.
type RefusalKind uint8

// The kinds of refusal.
const (
	// RefusalRetryable means that another validator may accept the batch.
	RefusalRetryable RefusalKind = iota
	// RefusalOverloaded means that the same validator may accept it later.
	RefusalOverloaded
	// RefusalAtVolume is RefusalOverloaded because the member's volume is exhausted.
	RefusalAtVolume
	// RefusalExpired means that the batch may have executed, and that only a newly signed one can get a result.
	RefusalExpired
	// RefusalPermanent means that no honest validator accepts it.
	RefusalPermanent
	// RefusalMalformed is RefusalPermanent for a cause that may lie in only some of the batch's operations.
	RefusalMalformed
)

// Refusal is a validator's unproven statement that it gives no result for a batch.
type Refusal struct {
	BatchID chain.Hash
	Kind    RefusalKind
	Cause   error
}

// PublishedEndpoint is an endpoint that a firm has published.
type PublishedEndpoint struct {
	Address string
	// RoundTrip is an estimate from the validators' sites, which measurements replace.
	RoundTrip time.Duration
}

// Completion ends the operations of one batch. Tokens, Operations and Receipts have equal indexes.
type Completion[Token any] struct {
	Tokens     []Token
	Operations []chain.Operation
	// Receipts is nil if Cause is set.
	Receipts []chain.Receipt
	Cause    error
	// IsPending means that the operations may execute in spite of Cause.
	IsPending bool
}
