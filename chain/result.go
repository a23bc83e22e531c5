package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/wickerline/wickerline/internal/crypto/shorthash"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Outcome is the verdict on an operation.
type Outcome uint8

// The outcomes. Settled, rejected and cancelled are final for the ID.
const (
	OutcomeSettled   Outcome = 1
	OutcomeRejected  Outcome = 2
	OutcomeCancelled Outcome = 3
	// OutcomeConflict means that the ID already has an outcome for other content. Nothing moved.
	OutcomeConflict Outcome = 4
	// OutcomeRefused means that this copy did not execute and consumed no ID. It says nothing about
	// other copies of the operation.
	OutcomeRefused Outcome = 5
	// OutcomeHoldOpened means that a hold reserved its amount. A batch of version 1 has OutcomeSettled instead.
	OutcomeHoldOpened Outcome = 7
	// OutcomeDuplicate means that the ID has no outcome of its own, and that it or a key belongs to an operation with
	// another ID. Nothing moved. A batch of version 1 has OutcomeConflict instead.
	OutcomeDuplicate Outcome = 8
)

var outcomeNames = []string{
	"unknown", "settled", "rejected", "cancelled", "conflict", "refused", "unknown", "hold_opened", "duplicate",
}

func (o Outcome) String() string { return lookUpName(outcomeNames, int(o)) }

// IsSuccess reports whether an operation with the outcome took effect: it settled, or opened a hold.
func (o Outcome) IsSuccess() bool { return o == OutcomeSettled || o == OutcomeHoldOpened }

// Reason is the cause of OutcomeRejected or OutcomeRefused.
type Reason uint8

// The reasons. Their numbers are hashed into receipts and never change.
const (
	ReasonNone Reason = iota
	ReasonInsufficientFunds
	ReasonUnknownDebitAccount
	ReasonUnknownCreditAccount
	ReasonCurrencyMismatch
	ReasonNotAuthorized
	ReasonSameAccount
	ReasonOverflow
	ReasonAccountExists
	ReasonAccountNotEmpty
	ReasonUnknownCurrency
	ReasonAccountLimit
	ReasonInvalidChange
	ReasonInsufficientApproval
	ReasonUnknownKey
	ReasonBatchExpired
	ReasonCreatedTooLongAgo
	ReasonCreatedInFuture
	ReasonChangeLimit
)

var reasonNames = []string{
	"", "insufficient_funds", "unknown_debit_account", "unknown_credit_account", "currency_mismatch",
	"not_authorized", "same_account", "overflow", "account_exists", "account_not_empty", "unknown_currency",
	"account_limit", "invalid_change", "insufficient_approval", "unknown_key", "batch_expired",
	"created_too_long_ago", "created_in_future", "change_limit",
}

func (r Reason) String() string {
	if r >= firstPaymentReason {
		return lookUpName(paymentReasonNames, int(r-firstPaymentReason))
	}
	return lookUpName(reasonNames, int(r))
}

func lookUpName(names []string, index int) string {
	if index < len(names) {
		return names[index]
	}
	return "unknown"
}

// Position locates an operation in execution order.
type Position struct {
	Height uint64
	Index  int
}

// MinResultBytes is the size of an encoded first result, for codec.ReadList.
const MinResultBytes = 3

// Result is what executing one operation produced.
//
// If the ID already had an outcome, nothing moves and Original locates the operation that consumed
// the ID. Outcome and Reason then repeat the original's when the content is equal or either
// operation is a cancel; otherwise Outcome is OutcomeConflict.
type Result struct {
	Outcome Outcome
	Reason  Reason
	// The next three fields are set for a repeat in a batch of version 2, unless IsLinkRepeat. OriginalOutcome is settled,
	// hold_opened, rejected or cancelled.
	// OriginalKind is KindGroup for a leg, and may be 0 for an original from before protocol 5.
	OriginalOutcome Outcome
	OriginalKind    Kind
	// MatchIndex says which identifier led to the original: 0 for the ID or its FoldedID, 1 or 2 for a key, or
	// MatchIndexAlias.
	MatchIndex uint8
	// IsRecordedAsSettled is set by a client that has replaced OutcomeSettled with OutcomeHoldOpened, where the block's
	// result does not tell a hold from a payment. The encoding is that of the block.
	IsRecordedAsSettled bool
	// RefusedBatch is set for a refusal in a batch of version 2.
	RefusedBatch BatchReference
	Original     Position
}

// BatchReference is the first 16 bytes of a batch's ID.
type BatchReference [16]byte

// GetReference returns what the refusals of the batch's operations have in Result.RefusedBatch.
func (b *Batch) GetReference() BatchReference {
	if !b.IsVersion2 {
		return BatchReference{}
	}
	return BatchReference(b.ID[:])
}

// The third byte of an encoded result selects the fields that follow it.
const (
	resultFormPlain = iota
	resultFormPosition
	resultFormOriginal
	resultFormBatch
)

// IsRepeat reports whether an earlier operation had consumed the ID.
func (r Result) IsRepeat() bool { return r.Original.Height != 0 }

// IsLinkRepeat reports whether protocol 6 has bound the identifiers of a cancel to a link, which has no true outcome.
func (r Result) IsLinkRepeat() bool { return r.Outcome == OutcomeDuplicate && r.OriginalOutcome == 0 }

// IsApplied reports whether this operation itself changed balances or other ledger state.
func (r Result) IsApplied() bool { return r.Outcome.IsSuccess() && !r.IsRepeat() }

// EncodeTo appends the result.
func (r Result) EncodeTo(w *codec.Writer) { w.Buffer = r.appendEncoding(w.Buffer) }

// appendEncoding uses no codec.Writer, whose buffer would escape to the heap in ComputeLeaf.
func (r Result) appendEncoding(data []byte) []byte {
	if r.IsRecordedAsSettled && r.Outcome == OutcomeHoldOpened {
		r.Outcome = OutcomeSettled
	}
	data = append(data, uint8(r.Outcome), uint8(r.Reason))
	switch {
	case r.RefusedBatch != BatchReference{}:
		return append(append(data, resultFormBatch), r.RefusedBatch[:]...)
	case !r.IsRepeat():
		return append(data, resultFormPlain)
	case r.OriginalOutcome == 0:
		return r.Original.appendEncoding(append(data, resultFormPosition))
	}
	data = r.Original.appendEncoding(append(data, resultFormOriginal))
	return append(data, uint8(r.OriginalOutcome), uint8(r.OriginalKind), r.MatchIndex)
}

func (p Position) appendEncoding(data []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(data, p.Height), uint32(p.Index))
}

// ReadResult decodes a Result.
func ReadResult(r *codec.Reader) Result {
	result := Result{Outcome: Outcome(r.ReadUint8()), Reason: Reason(r.ReadUint8())}
	if result.Outcome < OutcomeSettled || result.Outcome > OutcomeDuplicate ||
		result.Outcome > OutcomeRefused && result.Outcome < OutcomeHoldOpened {
		r.Fail("outcome %d is unknown", result.Outcome)
	}
	switch form := r.ReadUint8(); form {
	case resultFormPlain:
	case resultFormPosition, resultFormOriginal:
		result.Original = Position{Height: r.ReadUint64(), Index: int(r.ReadUint32())}
		if !result.IsRepeat() {
			r.Fail("repeated result has original height 0")
		}
		if form == resultFormOriginal {
			result.decodeOriginal(r)
		}
	case resultFormBatch:
		r.ReadInto(result.RefusedBatch[:])
		if result.Outcome != OutcomeRefused || result.RefusedBatch == (BatchReference{}) {
			r.Fail("result with outcome %s names batch %x", result.Outcome, result.RefusedBatch)
		}
	default:
		r.Fail("result form %d is unknown", form)
	}
	return result
}

func (r *Result) decodeOriginal(reader *codec.Reader) {
	r.OriginalOutcome = Outcome(reader.ReadUint8())
	r.OriginalKind = Kind(reader.ReadUint8())
	r.MatchIndex = reader.ReadUint8()
	finalOutcomes := []Outcome{OutcomeSettled, OutcomeRejected, OutcomeCancelled, OutcomeHoldOpened}
	if !slices.Contains(finalOutcomes, r.OriginalOutcome) || r.MatchIndex > MatchIndexAlias {
		reader.Fail("repeated result has original outcome %d and match index %d", r.OriginalOutcome, r.MatchIndex)
	}
}

// ComputeLeaf returns the results tree leaf for the operation with operationDigest.
func (r Result) ComputeLeaf(operationDigest Hash) Hash {
	var buffer [48]byte
	return sha256.Sum256(r.appendLeaf(buffer[:0], &operationDigest))
}

func (r Result) appendLeaf(input []byte, operationDigest *Hash) []byte {
	return r.appendEncoding(append(append(input, merkleLeafPrefix), operationDigest[:]...))
}

// BuildResultsTree returns the tree over results, which has one element per operation of batches.
func BuildResultsTree(batches []*Batch, results []Result) *MerkleTree {
	return BuildResultsTreeInParallel(batches, results, nil)
}

// BuildResultsTreeInParallel is BuildResultsTree with the hashing given to runner.
func BuildResultsTreeInParallel(batches []*Batch, results []Result, runner ParallelRunner) *MerkleTree {
	batchEnds := make([]int, len(batches))
	count := 0
	for index, batch := range batches {
		count += len(batch.OperationDigests)
		batchEnds[index] = count
	}
	leaves := make([]Hash, count)
	return buildMerkleTree(leaves, runner, func(start, end int) {
		firstBatch, _ := slices.BinarySearch(batchEnds, start)
		for index, filledEnd := firstBatch, start; filledEnd < end; index++ {
			digests := batches[index].OperationDigests
			filledEnd += copy(leaves[filledEnd:end], digests[len(digests)-(batchEnds[index]-filledEnd):])
		}
		queue := shorthash.AcquireQueue()
		defer queue.Finish()
		for index := start; index < end; index++ {
			queue.Add(leaves[index][:], results[index].appendLeaf(queue.GetBuffer(), &leaves[index]))
		}
	})
}

// LabelOpenedHold returns r with the outcome hold_opened if it says settled of an operation of kind hold, as a batch of
// version 1 does. Its encoding is unchanged.
func (r Result) LabelOpenedHold(kind Kind) Result {
	if kind == KindHold && r.Outcome == OutcomeSettled {
		r.Outcome, r.IsRecordedAsSettled = OutcomeHoldOpened, true
	}
	return r
}
