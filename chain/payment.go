package chain

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Limits of an atomic group.
const (
	MaxGroupLegs = 1000
	// MaxGroupBytes bounds the encoded legs, so that a group and its approvals fit one batch.
	MaxGroupBytes = 224 << 10
)

// GetPayer returns the owner of the debit account. Only the payer's transfer or hold can settle, so it
// is also the scope of the ID of an original or a leg.
func (o *Operation) GetPayer() string { return GetAccountFirm(o.Debit) }

// HasOriginal reports whether an operation of the kind embeds the hold or transfer that it answers.
func (k Kind) HasOriginal() bool { return k == KindAccept || k == KindReject || k == KindReturn }

// IsHoldAnswer reports whether the kind is an accept or a reject.
func (k Kind) IsHoldAnswer() bool { return k == KindAccept || k == KindReject }

// BuildAccept returns the operation with which the payee settles hold.
func BuildAccept(id string, createdAtMs int64, hold Operation) (Operation, error) {
	return embedOperations(Operation{Kind: KindAccept, ID: id, CreatedAtMs: createdAtMs}, hold)
}

// BuildReject returns the operation with which the payee releases hold.
func BuildReject(id string, createdAtMs int64, hold Operation) (Operation, error) {
	return embedOperations(Operation{Kind: KindReject, ID: id, CreatedAtMs: createdAtMs}, hold)
}

// BuildReturn returns the operation with which the payee pays back amount minor units of original: a
// settled transfer, a leg of a settled group, or an accepted hold.
func BuildReturn(id string, createdAtMs int64, original Operation, amount int64) (Operation, error) {
	return embedOperations(Operation{Kind: KindReturn, ID: id, CreatedAtMs: createdAtMs, Amount: amount}, original)
}

// BuildGroup returns the operation that settles all of legs or none. Each leg is a transfer with its
// own ID, created no later than the group. A leg keeps its alias, so that the approvals of the group cover that.
func BuildGroup(id string, createdAtMs, expiresAtMs int64, legs []Operation) (Operation, error) {
	group := Operation{Kind: KindGroup, ID: id, CreatedAtMs: createdAtMs, ExpiresAtMs: expiresAtMs}
	return embedOperations(group, legs...)
}

func embedOperations(outer Operation, embedded ...Operation) (Operation, error) {
	var w codec.Writer
	for index := range embedded {
		if err := embedded[index].validateEncodable(); err != nil {
			return Operation{}, fmt.Errorf("operation %q: %w", embedded[index].ID, err)
		}
		if outer.Kind == KindGroup {
			embedded[index].Alias.encodeTo(&w)
		}
		embedded[index].encodeContent(&w)
	}
	if len(w.Buffer) > MaxGroupBytes {
		return Operation{}, fmt.Errorf("the legs have %d bytes; the limit is %d", len(w.Buffer), MaxGroupBytes)
	}
	outer.Payload = aliasString(w.Buffer)
	return outer, outer.Validate()
}

// validateEncodable is Validate for an operation that is about to be encoded, which would drop its Details.
func (o *Operation) validateEncodable() error {
	if o.Details != nil {
		return errors.New("details are not encrypted; pass the operation to the client's EncryptDetails first")
	}
	return o.Validate()
}

// readOperationContent decodes an operation that must have only the fields that its digest covers.
func readOperationContent(r *codec.Reader) Operation {
	operation := ReadOperation(r)
	if !operation.isContentOnly() {
		r.Fail("operation %q has approvals, a precondition, an alias or a checked-through time, which its digest omits",
			operation.ID)
	}
	return operation
}

// decodeEmbedded decodes 1 to maxCount operations from the payload, without validating them.
func (o *Operation) decodeEmbedded(maxCount int) ([]Operation, error) {
	var operations []Operation
	r := codec.NewReader(aliasBytes(o.Payload))
	for r.GetError() == nil && (len(operations) == 0 || r.CountRemainingBytes() > 0) {
		if len(operations) == maxCount {
			return nil, fmt.Errorf("%s embeds more than %d operations", o.Kind, maxCount)
		}
		operations = append(operations, Operation{})
		operations[len(operations)-1].decodeFields(r)
	}
	if err := r.Finish(); err != nil {
		return nil, fmt.Errorf("payload of %s: %w", o.Kind, err)
	}
	return operations, nil
}

// validateEmbedded checks the kind first, which bounds the recursion of Validate.
func (o *Operation) validateEmbedded(isKindAllowed bool, outer Kind) error {
	if !isKindAllowed {
		return fmt.Errorf("%s cannot embed operation %.40q, which is of kind %s", outer, o.ID, o.Kind)
	}
	unaliased := *o
	if outer == KindGroup {
		unaliased.Alias = IDAlias{}
	}
	if !unaliased.isContentOnly() {
		return fmt.Errorf("%s cannot embed the approvals, precondition, alias or checked-through time of operation %.40q",
			outer, o.ID)
	}
	if err := o.Validate(); err != nil {
		return fmt.Errorf("operation %.40q in %s: %w", o.ID, outer, err)
	}
	return nil
}

func (o *Operation) validateOriginal() error {
	embedded, err := o.decodeEmbedded(1)
	if err != nil {
		return err
	}
	kind := embedded[0].Kind
	return embedded[0].validateEmbedded(kind == KindHold || kind == KindTransfer && o.Kind == KindReturn, o.Kind)
}

func (o *Operation) validateLegs() error {
	legs, err := o.decodeEmbedded(MaxGroupLegs)
	legIndexes := make(map[[2]string]int, len(legs))
	for index := range legs {
		leg := &legs[index]
		if err := leg.validateEmbedded(leg.Kind == KindTransfer, KindGroup); err != nil {
			return err
		}
		for _, id := range leg.ListIdentifiers() {
			scopedID := [2]string{leg.GetPayer(), id}
			if owner, isSeen := legIndexes[scopedID]; isSeen && owner != index || o.HasIdentifier(id) {
				return fmt.Errorf("id %q occurs twice in the group", id)
			}
			legIndexes[scopedID] = index
		}
		if leg.CreatedAtMs > o.CreatedAtMs {
			return fmt.Errorf("leg %q was created at %d ms, after the group at %d ms", leg.ID, leg.CreatedAtMs,
				o.CreatedAtMs)
		}
	}
	return err
}

// GetOriginal returns the hold or transfer that a valid accept, reject or return answers, and the zero
// Operation for any other kind.
func (o *Operation) GetOriginal() (original Operation) {
	if o.Kind.HasOriginal() {
		original.decodeFields(codec.NewReader(aliasBytes(o.Payload)))
	}
	return original
}

// ListLegs returns the legs of a valid group, and nil for any other kind.
func (o *Operation) ListLegs() []Operation {
	if o.Kind != KindGroup {
		return nil
	}
	legs, _ := o.decodeEmbedded(MaxGroupLegs) // Validate has decoded the payload.
	return legs
}

// CountLegs returns len(o.ListLegs()).
func (o *Operation) CountLegs() int { return len(o.ListLegs()) }

// Terms is the accounts and the amount that an operation concerns. An unused field is zero.
type Terms struct {
	Debit, Credit, Currency string
	Amount                  int64
}

// GetTerms returns the terms of a valid operation. An accept and a reject have those of their hold,
// and a return has its original's accounts in reverse. A group has terms only in its legs.
func (o *Operation) GetTerms() Terms {
	if !o.Kind.HasOriginal() {
		return Terms{o.Debit, o.Credit, o.Currency, o.Amount}
	}
	original := o.GetOriginal()
	if o.Kind == KindReturn {
		return Terms{original.Credit, original.Debit, original.Currency, o.Amount}
	}
	return original.GetTerms()
}

// ConsumesLegs reports whether a group that protocol 3 rejects for the reason consumes the IDs of its submitter's legs.
func (r Reason) ConsumesLegs() bool { return r != ReasonLegIDUsed && r != ReasonLegTooOld }

// ComputeWithdrawalID returns the ID whose cancel by a payer or payee rejects submitter's group, and no other. It
// requires protocol 4.
func (o *Operation) ComputeWithdrawalID(submitter string) string {
	digest := o.ComputeDigest(submitter)
	return fmt.Sprintf("wdr-%x", digest[:IDKeyBytes])
}

// ComputeDatedID returns the ID whose cancel by a payer or payee rejects other members' groups with id and createdAtMs,
// which a cancel of id cannot name while it lies in the future. It requires protocol 4.
func ComputeDatedID(id string, createdAtMs int64) string {
	digest := ComputeHash("wickerline/4/dated-id\x00", binary.BigEndian.AppendUint64(nil, uint64(createdAtMs)), []byte(id))
	return fmt.Sprintf("wdt-%x", digest[:IDKeyBytes])
}

// GetOwnResult returns the result for the signer's own ID. It differs from Result for a cancel in conflict with another
// member's group: that ID is cancelled, or else rejected earlier with the result's reason.
func (r *Receipt) GetOwnResult() Result {
	switch {
	case r.Operation.Kind != KindCancel || r.Result.Outcome != OutcomeConflict:
		return r.Result
	case r.Result.Reason == ReasonNone:
		return Result{Outcome: OutcomeCancelled}
	}
	return Result{Outcome: OutcomeRejected, Reason: r.Result.Reason, Original: r.Result.Original}
}

// FindOperation is FindConsumer under the rules that consume the most IDs: those of protocol 3, with folded IDs. It suits
// a receipt that is known to have consumed the ID.
func (r *Receipt) FindOperation(signer, id string) (operation Operation, found bool) {
	protocol := GetProtocol(ProtocolV3)
	protocol.FoldsIDs = true
	return r.FindConsumer(protocol, signer, id)
}

// FindConsumer returns the operation for which the receipt's operation consumes signer's ID or key under protocol:
// itself, a leg of its group, the hold that it accepts, or under protocol 3 its settled group for another payer.
func (r *Receipt) FindConsumer(protocol Protocol, signer, id string) (operation Operation, found bool) {
	if r.Signer == signer && consumesIdentifier(protocol, &r.Operation, id) {
		return r.Operation.GetContent(), true
	}
	isSettled := r.Result.Outcome == OutcomeSettled
	if r.Operation.Kind == KindAccept && isSettled && protocol.HasPaymentRecords {
		if hold := r.Operation.GetOriginal(); hold.HasIdentifier(id) && hold.GetPayer() == signer {
			return hold, true
		}
	}
	rejectsLegs := protocol.HasFinalGroups && r.Result.Outcome == OutcomeRejected && r.Signer == signer &&
		r.Result.Reason.ConsumesLegs()
	for _, leg := range r.Operation.ListLegs() {
		switch {
		case leg.GetPayer() != signer:
		case consumesIdentifier(protocol, &leg, id) && (isSettled || rejectsLegs):
			return leg.GetContent(), true
		case r.Operation.ID == id && isSettled && protocol.HasFinalGroups && !protocol.SeparatesGroupIDs:
			return r.Operation, true
		}
	}
	return Operation{}, false
}
