package importer

import (
	"cmp"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/codec"
)

// instruction is a valid payment with what validation has learnt about it.
type instruction struct {
	paymentfile.Payment
	// own.id and submittedAtMs are the ID and creation time of an earlier import of the same payment, or its own.
	own           candidate
	submittedAtMs int64
	// others holds the further IDs under which the payment may have an outcome.
	others []candidate
	// hasIDCollision means that an earlier import had another payment with this ID, which the ledger cannot tell from
	// this one without private details.
	hasIDCollision bool
	// original is the payment that a return pays back, or the hold that an accept or reject answers.
	original *chain.Operation
	// hasOldOriginal means that original can no longer be returned. It is not spooled.
	hasOldOriginal bool
	// isJournaled means that the journal has the same payment with own.id and submittedAtMs.
	isJournaled bool
	// isAnswered means that the index and the ledger show an outcome of the payment, so that it is never submitted.
	isAnswered bool
	// transactionIDUse keeps the payment from being submitted.
	transactionIDUse transactionIDUse
	// needsPrivateCopy means that its copy is encrypted although the client publishes memos. It is not spooled.
	needsPrivateCopy bool
	// needsTransactionIDCopy means that its copy has the memo of buildTransactionIDMemo. It is not spooled.
	needsTransactionIDCopy bool
	// preparedIdentity is set for a payment of a prepared file, whose details are encrypted. It is not spooled.
	preparedIdentity *identity.Identity
}

// candidate is an ID under which a payment may have an outcome.
type candidate struct {
	id string
	// position is where two validators say that id is consumed. It is zero if it is not, or if nobody has asked.
	position chain.Position
	// relation is the closest one to a payment that the journal or the index has under id, if isRecorded.
	relation   identity.Relation
	isRecorded bool
	// isIndexed means that the index finds the same payment under id by each of its identifiers.
	isIndexed bool
	// sharesUETR means that id is not the payment's own, and that a record under it has the payment's UETR.
	sharesUETR bool
	// hasConflict means that the payment has had a conflict under id, a UETR that it now lacks.
	hasConflict bool
	// sharesOnlyMemo means that no record under id has an identifier of the payment.
	sharesOnlyMemo bool
	// isRetry means that one of the two payments may be a new attempt after the failure of the other.
	isRetry bool
	// isUnconditional means that the journal has a form under id that may have been sent without a precondition.
	isUnconditional bool
	// groupIDs holds the consumed IDs of the groups that had this payment as a leg.
	groupIDs []string
	// hold is the state of the hold at position, if the index has it.
	hold holdState
	// indexedOperation is the settled operation at position, from the index, if validators may have pruned its block.
	indexedOperation *chain.Operation
	// consumedAtMs is the time of the block at position, and isCancelled its outcome. A run sets them when it reads it.
	consumedAtMs int64
	isCancelled  bool
}

func (c *candidate) isConsumed() bool { return c.position.Height != 0 }

func (c candidate) EncodeTo(w *codec.Writer) {
	w.PutString8(c.id)
	w.PutUint64(c.position.Height)
	w.PutUint32(uint32(c.position.Index))
	w.PutUint8(uint8(c.relation))
	w.PutBool(c.isRecorded)
	w.PutBool(c.isIndexed)
	w.PutBool(c.sharesUETR)
	w.PutBool(c.hasConflict)
	w.PutBool(c.sharesOnlyMemo)
	w.PutBool(c.isRetry)
	w.PutBool(c.isUnconditional)
	codec.PutEach(w, c.groupIDs, w.PutString8)
	w.PutUint8(uint8(c.hold.status))
	w.PutString8(c.hold.reasonCode)
	w.PutString16(c.hold.reasonText)
	putOptionalOperation(w, c.indexedOperation)
}

func putOptionalOperation(w *codec.Writer, operation *chain.Operation) {
	w.PutBool(operation != nil)
	if operation != nil {
		operation.EncodeTo(w)
	}
}

func readOptionalOperation(r *codec.Reader) *chain.Operation {
	if !r.ReadBool() {
		return nil
	}
	return new(chain.ReadOperation(r))
}

func readCandidate(r *codec.Reader) candidate {
	return candidate{
		id:              r.ReadString8(),
		position:        chain.Position{Height: r.ReadUint64(), Index: int(r.ReadUint32())},
		relation:        identity.Relation(r.ReadUint8()),
		isRecorded:      r.ReadBool(),
		isIndexed:       r.ReadBool(),
		sharesUETR:      r.ReadBool(),
		hasConflict:     r.ReadBool(),
		sharesOnlyMemo:  r.ReadBool(),
		isRetry:         r.ReadBool(),
		isUnconditional: r.ReadBool(),
		groupIDs:        codec.ReadList(r, 1, (*codec.Reader).ReadString8),
		hold: holdState{
			status: client.PaymentStatus(r.ReadUint8()), reasonCode: r.ReadString8(), reasonText: r.ReadString16(),
		},
		indexedOperation: readOptionalOperation(r),
	}
}

func (i *instruction) setTerms(terms chain.Terms) {
	i.Operation.Debit = terms.Debit
	i.Operation.Credit = terms.Credit
	i.Operation.Currency = terms.Currency
	i.Operation.Amount = terms.Amount
}

// attachOriginal returns operation, which is the file's form of the instruction, as the return that it stands for.
func (i *instruction) attachOriginal(operation client.Operation) (client.Operation, error) {
	if i.original == nil {
		return operation, nil
	}
	refund, err := chain.BuildReturn(operation.ID, operation.CreatedAtMs, *i.original, operation.Amount)
	refund.Memo = operation.Memo
	refund.Details = operation.Details
	return refund, err
}

// computeIdentity returns the identity of the payment as its file states it.
func (i *instruction) computeIdentity() identity.Identity {
	if i.preparedIdentity != nil {
		return *i.preparedIdentity
	}
	operation, _ := i.attachOriginal(i.Operation) // An error recurs in buildOperation.
	details := chain.Details{Memo: operation.Memo}
	if operation.Details != nil {
		details.Elements = operation.Details.Elements
	}
	payment := identity.IdentifyOperation(&operation, &details)
	payment.SetWrittenTime(i.WrittenAtMs)
	return payment
}

// listTextFields and listNumberFields give the fields that the spool holds, for both directions.
func (i *instruction) listTextFields() [12]*string {
	operation := &i.Operation
	references := &i.References
	return [...]*string{
		&operation.ID, &operation.Debit, &operation.Credit, &operation.Currency, &operation.Memo,
		&references.MessageID, &references.MessageName, &references.InstructionID, &references.EndToEndID,
		&references.TransactionID, &references.UETR, &i.SecondID,
	}
}

func (i *instruction) listNumberFields() [5]*int64 {
	return [...]*int64{&i.Operation.CreatedAtMs, &i.Operation.Amount, &i.WrittenAtMs, &i.DeadlineMs, &i.submittedAtMs}
}

func (i *instruction) appendEncoding(buffer, encodedDetails []byte) []byte {
	w := &codec.Writer{Buffer: buffer}
	w.PutUint32(uint32(i.Line))
	w.PutUint8(uint8(i.Operation.Kind))
	for _, field := range i.listTextFields() {
		w.PutString16(*field)
	}
	for _, field := range i.listNumberFields() {
		w.PutInt64(*field)
	}
	w.PutBool(i.hasIDCollision)
	w.PutBool(i.isJournaled)
	w.PutBool(i.isAnswered)
	w.PutUint64(i.transactionIDUse.position.Height)
	w.PutUint32(uint32(i.transactionIDUse.position.Index))
	w.PutString8(i.transactionIDUse.outcome)
	i.own.EncodeTo(w)
	codec.PutList(w, i.others)
	putOptionalOperation(w, i.original)
	return append(w.Buffer, encodedDetails...)
}

func decodeInstruction(record []byte) (i *instruction, err error) {
	i = new(instruction)
	r := codec.NewReader(record)
	i.Line = int(r.ReadUint32())
	i.Operation.Kind = chain.Kind(r.ReadUint8())
	for _, field := range i.listTextFields() {
		*field = r.ReadString16()
	}
	for _, field := range i.listNumberFields() {
		*field = r.ReadInt64()
	}
	i.hasIDCollision = r.ReadBool()
	i.isJournaled = r.ReadBool()
	i.isAnswered = r.ReadBool()
	i.transactionIDUse.position = chain.Position{Height: r.ReadUint64(), Index: int(r.ReadUint32())}
	i.transactionIDUse.outcome = r.ReadString8()
	i.own = readCandidate(r)
	i.others = codec.ReadList(r, 1, readCandidate)
	i.original = readOptionalOperation(r)
	if details := r.ReadFixed(r.CountRemainingBytes()); len(details) > 0 {
		if i.Operation.Details, err = chain.DecodeDetails(details); err != nil {
			return nil, err
		}
	}
	return i, r.Finish()
}

// readInstructions calls onInstruction with each instruction of the file and the size of its record, until that returns
// an error. Decoding runs ahead on another core.
func (f *File) readInstructions(onInstruction func(i *instruction, byteCount int) error) error {
	type decoded struct {
		*instruction
		byteCount int
	}
	const maxDecodedAhead = 1024
	queue := make(chan decoded, maxDecodedAhead)
	var readErr, err error
	go func() {
		defer close(queue)
		readErr = f.instructions.readRecords(func(record []byte) error {
			i, err := decodeInstruction(record)
			if err == nil {
				queue <- decoded{i, len(record)}
			}
			return err
		})
	}()
	for next := range queue {
		if err == nil {
			err = onInstruction(next.instruction, next.byteCount)
		}
	}
	return cmp.Or(err, readErr)
}
