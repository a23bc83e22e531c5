package importer

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/codec"
)

// instruction is a valid payment with what validation has learnt about it.
type instruction struct {
	paymentfile.Payment
	// submittedID and submittedAtMs are the ID and creation time of an earlier import of the same payment, or its own.
	submittedID   string
	submittedAtMs int64
	// otherIDs holds the IDs under which the payment may have been paid.
	otherIDs []string
	// consumedAt is where a validator says that submittedID is consumed, if validation has asked.
	consumedAt chain.Position
	// isKnown means that an earlier import had the same payment. hasLookalike means that it had another one instead,
	// which the ledger cannot tell from this one without private details.
	isKnown, hasLookalike bool
	// returned is the payment that a return pays back.
	returned *chain.Operation
}

// listTextFields and listNumberFields give the fields that the spool holds, for both directions.
func (i *instruction) listTextFields() []*string {
	o, r := &i.Operation, &i.References
	return []*string{
		&o.ID, &o.Debit, &o.Credit, &o.Currency, &o.Memo, &i.submittedID,
		&r.MessageID, &r.MessageName, &r.InstructionID, &r.EndToEndID, &r.TransactionID, &r.UETR,
	}
}

func (i *instruction) listNumberFields() []*int64 {
	return []*int64{&i.Operation.CreatedAtMs, &i.Operation.Amount, &i.WrittenAtMs, &i.DeadlineMs, &i.submittedAtMs}
}

func (i *instruction) appendEncoding(buffer []byte) ([]byte, error) {
	w := &codec.Writer{Buffer: buffer}
	w.PutUint32(uint32(i.Line))
	for _, field := range i.listTextFields() {
		w.PutString16(*field)
	}
	for _, field := range i.listNumberFields() {
		w.PutInt64(*field)
	}
	w.PutUint64(i.consumedAt.Height)
	w.PutUint32(uint32(i.consumedAt.Index))
	w.PutBool(i.isKnown)
	w.PutBool(i.hasLookalike)
	codec.PutEach(w, i.otherIDs, w.PutString8)
	if w.PutBool(i.returned != nil); i.returned != nil {
		i.returned.EncodeTo(w)
	}
	if i.Operation.Details == nil {
		return w.Buffer, nil
	}
	details, err := i.Operation.Details.Encode()
	return append(w.Buffer, details...), err
}

func decodeInstruction(record []byte) (i *instruction, err error) {
	i, r := new(instruction), codec.NewReader(record)
	i.Line, i.Operation.Kind = int(r.ReadUint32()), chain.KindTransfer
	for _, field := range i.listTextFields() {
		*field = r.ReadString16()
	}
	for _, field := range i.listNumberFields() {
		*field = r.ReadInt64()
	}
	i.consumedAt = chain.Position{Height: r.ReadUint64(), Index: int(r.ReadUint32())}
	i.isKnown, i.hasLookalike = r.ReadBool(), r.ReadBool()
	i.otherIDs = codec.ReadList(r, 1, (*codec.Reader).ReadString8)
	if r.ReadBool() {
		i.returned = new(chain.ReadOperation(r))
	}
	if details := r.ReadFixed(r.CountRemainingBytes()); len(details) > 0 {
		if i.Operation.Details, err = chain.DecodeDetails(details); err != nil {
			return nil, err
		}
	}
	return i, r.Finish()
}
