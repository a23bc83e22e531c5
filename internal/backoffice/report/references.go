package report

import (
	"cmp"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

func deriveReferences(id string) (references paymentfile.References) {
	references.UETR, references.TransactionID = identity.DeriveReferences(id)
	return references
}

// takeReferences removes and returns the valid references of the payment with id. The ID stands in for a UETR or TxId
// that the payer has not stated, as it does where a return or an answer names the payment.
func (d *pendingDetails) takeReferences(id string) paymentfile.References {
	derived := deriveReferences(id)
	return paymentfile.References{
		MessageID:     d.takeText("MsgId", "35"),
		InstructionID: d.takeText("PmtId/InstrId", "35"),
		EndToEndID:    d.takeText("PmtId/EndToEndId", "35"),
		TransactionID: cmp.Or(d.takeText("PmtId/TxId", "35"), derived.TransactionID),
		UETR:          cmp.Or(d.takeText("PmtId/UETR", "UUIDv4"), derived.UETR),
	}
}

// readReferences is takeReferences for details, which may be nil, without changing them.
func readReferences(id string, details *chain.Details) paymentfile.References {
	if details == nil || len(details.Elements) == 0 {
		return deriveReferences(id)
	}
	var pending pendingDetails
	for _, name := range []string{"MsgId", "PmtId"} {
		appendChild(&pending.Element, details.FindElement(name))
	}
	pending.Children = cloneElements(pending.Children)
	return pending.takeReferences(id)
}

// statementRow is an entry with what identifies its payment to both firms.
type statementRow struct {
	*history.Entry
	// payer and paymentID identify the transfer, leg, hold or return. An accept appears as its hold, since neither firm
	// has the accept's own ID in a file.
	payer, paymentID string
	// position is the one in the results of an import. It is zero if the index starts after the hold of an accept.
	position    client.Position
	incarnation chain.Incarnation
}

func (f StatementFormat) buildStatementRow(statement *history.Statement, entry *history.Entry) (*statementRow, error) {
	position, err := statement.FindPaymentPosition(entry)
	return newStatementRow(entry, position, f.Incarnation), err
}

func newStatementRow(entry *history.Entry, position client.Position, incarnation chain.Incarnation) *statementRow {
	row := &statementRow{
		Entry: entry, payer: entry.Signer, paymentID: entry.ID, position: position, incarnation: incarnation,
	}
	if entry.Kind.IsHoldAnswer() {
		row.payer = entry.OriginalSigner
		row.paymentID = entry.OriginalID
	} else if entry.Kind == chain.KindReturn && chain.IsLinkKey(entry.ID) {
		// Its first attempt has consumed the RtrId, and has lost to a concurrent return.
		if id := entry.Details.GetText("RtrId"); chain.ValidateID(id) == nil {
			row.paymentID = id
		}
	}
	return row
}

// readStatementRows calls onRow for each credit and debit of statement, oldest first.
func (f StatementFormat) readStatementRows(statement *history.Statement, onRow func(*statementRow) error) error {
	return statement.ReadEntries(func(entry *history.Entry) error {
		row, err := f.buildStatementRow(statement, entry)
		if err != nil {
			return err
		}
		return onRow(row)
	})
}

// getCustomerPayment returns the ID and the details of the payment whose references the row has: for a return or a
// reject, the original.
func (r *statementRow) getCustomerPayment() (id string, details *chain.Details) {
	if r.Kind == chain.KindReturn || r.Kind == chain.KindReject {
		return r.OriginalID, r.OriginalDetails
	}
	return r.paymentID, r.Details
}

// formatHoldReference returns the reference in `wickerline holds` of an open or accepted hold, and otherwise "".
func (r *statementRow) formatHoldReference() string {
	if r.HeldAmount == 0 || r.position.Height == 0 {
		return ""
	}
	return history.HoldReferencePrefix + r.formatPosition()
}

func (r *statementRow) formatPosition() string {
	return history.FormatPosition(r.position, r.incarnation)
}
