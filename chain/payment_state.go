package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// PaymentStatus says what has become of a payment. Every status but HoldOpen is permanent.
type PaymentStatus uint8

// The statuses. An operation that is no payment has one of the first three.
const (
	PaymentSettled PaymentStatus = iota + 1
	PaymentRejected
	PaymentCancelled
	HoldOpen
	HoldAccepted
	HoldRejected
	HoldExpired
	// HoldEnded means that the hold is not open, and that nothing proves how it ended. It may have paid.
	HoldEnded
	// PaymentDuplicate means that the identifier came with an operation that moved nothing, and never executes anew.
	// The result in the receipt names the earlier operation, which may have paid. If it names none, an import has linked
	// the identifier to a payment that has paid or can pay under another one.
	PaymentDuplicate
)

var paymentStatusNames = []string{
	"unknown", "settled", "rejected", "cancelled", "hold_open", "hold_accepted", "hold_rejected", "hold_expired",
	"hold_ended", "duplicate",
}

func (s PaymentStatus) String() string { return lookUpName(paymentStatusNames, int(s)) }

// IsPaid reports whether the status proves that the payment's amount has moved.
func (s PaymentStatus) IsPaid() bool { return s == PaymentSettled || s == HoldAccepted }

// PaymentState is the proven state of one ID after the block with Height and TimeMs.
type PaymentState struct {
	Status PaymentStatus
	// Reason is the cause of PaymentRejected.
	Reason Reason
	// Operation is the operation or leg that consumed the ID, and Receipt proves it.
	Operation Operation
	Receipt   *Receipt
	// Answer is the payee's accept or reject of a hold, or nil.
	Answer *Receipt
	// Returns holds the returns that the validator remembers, in order.
	Returns []*Receipt
	// ReturnedAmount is the sum of all returns if IsReturnedAmountExact, and otherwise a lower bound.
	ReturnedAmount        int64
	IsReturnedAmountExact bool
	Height                uint64
	TimeMs                int64
}

// HasRecords reports whether the state can change after its Receipt, so that it needs a PaymentProof.
func (s *PaymentState) HasRecords() bool {
	return s.Status != PaymentDuplicate && s.Receipt.Result.Outcome.IsSuccess() &&
		(s.Operation.Kind == KindTransfer || s.Operation.Kind == KindHold)
}

// NewPaymentState returns the state of signer's id directly after receipt, which the caller has verified and whose
// block follows protocol.
func NewPaymentState(protocol Protocol, signer, id string, receipt *Receipt) (*PaymentState, error) {
	if isUnprovenSpelling(protocol, signer, id, receipt) {
		return nil, fmt.Errorf("id %q of signer %s: %w", id, signer, ErrUnprovenSpelling)
	}
	return NewTrustedPaymentState(protocol, signer, id, receipt)
}

// NewTrustedPaymentState is NewPaymentState for a receipt whose source the caller trusts to have looked up id.
func NewTrustedPaymentState(protocol Protocol, signer, id string, receipt *Receipt) (*PaymentState, error) {
	protocol.FoldsIDs = true // Under an earlier protocol, the folded ID was the operation's alias.
	operation, found := receipt.FindConsumer(protocol, signer, id)
	result := receipt.GetOwnResult()
	if result.Outcome == OutcomeHoldOpened {
		result.Outcome = OutcomeSettled
	}
	isBound := bindsIdentifier(receipt, signer, id)
	if !isBound && (!found || result.IsRepeat() || result.Outcome > OutcomeCancelled) {
		return nil, fmt.Errorf("receipt is not that of the operation that consumed id %q of signer %s", id, signer)
	}
	state := &PaymentState{
		Status: PaymentStatus(result.Outcome), Reason: result.Reason, Operation: operation,
		Receipt: receipt, IsReturnedAmountExact: true,
		Height: receipt.Commit.Header.Height, TimeMs: receipt.Commit.Header.TimeMs,
	}
	if isBound || operation.IsLinkingCancel() {
		state.Status = PaymentDuplicate
	} else if state.Status == PaymentSettled && operation.Kind == KindHold {
		state.Status = HoldOpen
	}
	return state, nil
}

// bindsIdentifier reports whether the operation of receipt has met an earlier one, and can have bound signer's id to it.
func bindsIdentifier(receipt *Receipt, signer, id string) bool {
	if receipt.Signer != signer || !receipt.Result.IsRepeat() {
		return false
	}
	if hasFoldedID(&receipt.Operation, id) { // It has no match index of its own.
		return true
	}
	identifiers := receipt.Operation.IndexIdentifiers()
	index := slices.Index(identifiers[:], id)
	return index == 0 && receipt.Result.Outcome == OutcomeDuplicate || index > 0 && index != int(receipt.Result.MatchIndex)
}

// PaymentProof shows what followed a payment's receipt. The caller verifies that Header is certified and recent, and
// that each of Events is a valid receipt.
type PaymentProof struct {
	Header *Header
	// Events holds the receipts of the payment's answer and returns up to Header, in order.
	Events []*Receipt
	// Records is the proof for VerifyPaymentRecords.
	Records []byte
	// HorizonMs is the ledger's retention cutoff at Header, or a later time.
	HorizonMs int64
}

// ApplyProof advances a state from NewPaymentState that HasRecords to the block of proof. getProtocol returns the rules
// of a height up to that block's.
func (s *PaymentState) ApplyProof(proof PaymentProof, getProtocol func(height uint64) Protocol) error {
	if proof.Header.Height < s.Height {
		return fmt.Errorf("%w: its height %d is below the receipt's %d", ErrInvalidProof, proof.Header.Height, s.Height)
	}
	hasRecordedEnd := getProtocol(s.Height).HasPaymentRecords
	s.Height = proof.Header.Height
	s.TimeMs = proof.Header.TimeMs
	if !getProtocol(s.Height).HasPaymentOperations {
		return nil
	}
	records, err := VerifyPaymentRecords(proof.Header, &s.Operation, proof.Records)
	if err = cmp.Or(err, s.addEvents(proof.Events)); err != nil {
		return err
	}
	if s.Operation.Kind == KindHold {
		s.Status = selectHoldStatus(s.Answer, records)
	}
	// A repeat renews the record of the hold's ID, and not that of its answer.
	mayLackAnswer := s.Receipt.Commit.Header.TimeMs < proof.HorizonMs
	if s.Status == HoldEnded && hasRecordedEnd && !records.MayLackExpiry && !mayLackAnswer {
		return errors.New("the hold was accepted or rejected, but the receipt of that answer is missing")
	}
	hasRecordedReturns := getProtocol(cmp.Or(s.Answer, s.Receipt).Commit.Header.Height).HasPaymentRecords
	s.ReturnedAmount = max(s.ReturnedAmount, records.ReturnedAmount)
	periodStartMs := s.Operation.CreatedAtMs
	if s.Answer != nil {
		periodStartMs = s.Answer.Commit.Header.TimeMs
	}
	// After the return period, a transfer that no record counts can pay the payment back.
	hasEveryReturn := records.ReturnedAmount > 0 || hasRecordedReturns && !records.MayLackReturns
	s.IsReturnedAmountExact = hasEveryReturn && periodStartMs >= proof.HorizonMs ||
		s.ReturnedAmount == s.Operation.Amount || !s.Status.IsPaid() && s.Status != HoldEnded
	return nil
}

func selectHoldStatus(answer *Receipt, records PaymentRecords) PaymentStatus {
	switch {
	case answer != nil && answer.Operation.Kind == KindAccept:
		return HoldAccepted
	case answer != nil:
		return HoldRejected
	case records.IsOpen:
		return HoldOpen
	case records.IsExpired:
		return HoldExpired
	}
	return HoldEnded
}

func (s *PaymentState) addEvents(events []*Receipt) error {
	var previous Cursor
	for _, event := range events {
		cursor := Cursor{Height: event.Commit.Header.Height, Index: event.Index, Side: SideDebit}
		if !event.Result.IsApplied() || event.Operation.GetOriginal() != s.Operation || !cursor.IsAfter(previous) ||
			cursor.Height > s.Height {
			return fmt.Errorf("operation %d of block %d is not the next answer or return of payment %q up to height %d",
				cursor.Index, cursor.Height, s.Operation.ID, s.Height)
		}
		previous = cursor
		if event.Operation.Kind == KindReturn {
			s.Returns = append(s.Returns, event)
			s.ReturnedAmount += event.Operation.Amount
		} else {
			s.Answer = event
		}
	}
	return nil
}
