package importer

import (
	"cmp"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// instruction is a valid payment or answer with what validation has learnt about it.
type instruction struct {
	paymentfile.Payment
	references  identity.References
	identifiers identity.Identifiers
	// earlier is what the index said at validation. For an answer it has the status of the hold.
	earlier resolution
	// original is the payment that a return pays back, or the hold that an accept or reject answers.
	original         *chain.Operation
	originalPosition client.Position
	// takesReturnKey means that a return with an RtrId also consumes the key of its form without one.
	takesReturnKey bool
	// sequenceKey is the idempotency key of a late return, and otherwise "". lateReturnProblem, unless empty, is why a new
	// return of an original from before the ID retention cannot be sent. It is not spooled.
	sequenceKey, lateReturnProblem string
}

func (i *instruction) setTerms(terms chain.Terms) {
	i.Operation.Debit = terms.Debit
	i.Operation.Credit = terms.Credit
	i.Operation.Currency = terms.Currency
	i.Operation.Amount = terms.Amount
}

// deriveReturnID returns the ID that a return has without an RtrId.
func (i *instruction) deriveReturnID() string {
	return identity.DeriveReturnID(i.original.GetPayer(), i.original.ID, i.Operation.Amount)
}

// selectIdentifiers sets the references and the identifiers of a payment from a file.
func (i *instruction) selectIdentifiers(scheme identity.Scheme) (err error) {
	id := i.Operation.ID
	if i.Operation.Details.FindElement("PmtId") != nil {
		id = "" // The reader has taken it from there.
	}
	i.references = identity.ReadReferences(id, i.Operation.Details)
	i.identifiers, err = scheme.SelectIdentifiers(i.references)
	return err
}

// listTextFields and listNumberFields give the fields that the spool holds, for both directions.
func (i *instruction) listTextFields() [25]*string {
	operation := &i.Operation
	stated := &i.References
	own := &i.references
	return [...]*string{
		&operation.ID, &operation.Debit, &operation.Credit, &operation.Currency, &operation.Memo,
		&stated.MessageID, &stated.MessageName, &stated.InstructionID, &stated.EndToEndID, &stated.TransactionID,
		&stated.UETR, &own.ID, &own.UETR, &own.TransactionID, &own.EndToEndID, &own.SettlementDate,
		&i.identifiers.ID, &i.identifiers.Keys[0], &i.identifiers.Keys[1], &i.sequenceKey,
		&i.earlier.Outcome, &i.earlier.Reason, &i.earlier.ReasonCode, &i.earlier.ReasonText, &i.earlier.originalKey,
	}
}

func (i *instruction) listNumberFields() [5]*int64 {
	return [...]*int64{&i.Operation.CreatedAtMs, &i.Operation.Amount, &i.WrittenAtMs, &i.DeadlineMs, &i.earlier.paidAtMs}
}

func (i *instruction) encodeRecord() ([]byte, error) {
	w := &codec.Writer{Buffer: make([]byte, 0, 384)}
	w.PutUint32(uint32(i.Line))
	w.PutUint8(uint8(i.Operation.Kind))
	for _, field := range i.listTextFields() {
		w.PutString16(*field)
	}
	for _, field := range i.listNumberFields() {
		w.PutInt64(*field)
	}
	codec.PutEach(w, i.identifiers.LookupKeys, w.PutString8)
	w.PutUint64(i.earlier.Position.Height)
	w.PutUint32(uint32(i.earlier.Position.Index))
	w.PutUint8(i.earlier.unboundMask)
	w.PutUint8(i.earlier.paidMask)
	w.PutUint8(uint8(i.earlier.respelledIndex))
	w.PutBool(i.takesReturnKey)
	w.PutBool(i.original != nil)
	if i.original != nil {
		i.original.EncodeTo(w)
		w.PutUint64(i.originalPosition.Height)
		w.PutUint32(uint32(i.originalPosition.Index))
	}
	if i.Operation.Details == nil {
		return w.Buffer, nil
	}
	details, err := i.Operation.Details.Encode()
	return append(w.Buffer, details...), err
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
	i.identifiers.LookupKeys = codec.ReadList(r, 1, (*codec.Reader).ReadString8)
	i.earlier.Position = client.Position{Height: r.ReadUint64(), Index: int(r.ReadUint32())}
	i.earlier.unboundMask = r.ReadUint8()
	i.earlier.paidMask = r.ReadUint8()
	i.earlier.respelledIndex = int(r.ReadUint8())
	i.takesReturnKey = r.ReadBool()
	if r.ReadBool() {
		i.original = new(chain.ReadOperation(r))
		i.originalPosition = client.Position{Height: r.ReadUint64(), Index: int(r.ReadUint32())}
	}
	if details := r.ReadFixed(r.CountRemainingBytes()); len(details) > 0 {
		if i.Operation.Details, err = chain.DecodeDetails(details); err != nil {
			return nil, err
		}
	}
	return i, r.Finish()
}

// readInstructions calls onInstruction with each instruction of the file and the size of its record, until that returns
// an error. The size is 0 for one that the file holds in memory.
func (f *File) readInstructions(onInstruction func(i *instruction, byteCount int) error) (err error) {
	if f.spooled != nil {
		err = readSpooledInstructions(f.spooled, onInstruction)
	}
	for index := 0; index < len(f.lastChunk) && err == nil; index++ {
		err = onInstruction(f.lastChunk[index], 0)
	}
	return err
}

// readSpooledInstructions decodes ahead on another core.
func readSpooledInstructions(records *spool, onInstruction func(i *instruction, byteCount int) error) error {
	type decoded struct {
		*instruction
		byteCount int
	}
	const maxDecodedAhead = 1024
	queue := make(chan decoded, maxDecodedAhead)
	var readErr, err error
	go func() {
		defer close(queue)
		readErr = records.readRecords(func(record []byte) error {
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
