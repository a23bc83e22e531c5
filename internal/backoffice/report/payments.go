package report

import (
	"cmp"
	"encoding/json"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/money"
)

// Reason explains a payment's status in JSON.
type Reason struct {
	Reason     string `json:"reason,omitempty"`
	ReasonCode string `json:"reason_code,omitempty"`
	ReasonText string `json:"reason_text,omitempty"`
}

// FormatReason returns the reason of status, with the code that a pacs.002 would have for a failure.
func FormatReason(status *importer.Status) Reason {
	reason := Reason{Reason: status.Reason, ReasonText: status.ReasonText}
	if status.GetState() == importer.StateFailed {
		_, reason.ReasonCode = getTransactionStatus(status)
	}
	return reason
}

// The values of Payment.Direction.
const (
	directionIncoming = "incoming"
	directionOutgoing = "outgoing"
)

// Payment is one firm's side of a payment in JSON. The gateway's openapi.yaml describes its fields.
type Payment struct {
	Direction            string         `json:"direction"`
	Kind                 string         `json:"kind"`
	Time                 string         `json:"time"`
	Account              string         `json:"account,omitempty"`
	Counterparty         string         `json:"counterparty,omitempty"`
	Amount               string         `json:"amount,omitempty"`
	Currency             string         `json:"currency,omitempty"`
	Payer                string         `json:"payer,omitempty"`
	ID                   string         `json:"id"`
	Position             string         `json:"position,omitempty"`
	UETR                 string         `json:"uetr,omitempty"`
	TransactionID        string         `json:"transaction_id,omitempty"`
	EndToEndID           string         `json:"end_to_end_id,omitempty"`
	Memo                 string         `json:"memo,omitempty"`
	Details              *chain.Details `json:"details,omitzero"`
	HasUnreadableDetails bool           `json:"details_unreadable,omitzero"`
	OriginalID           string         `json:"original_id,omitempty"`
	HoldReference        string         `json:"hold_reference,omitempty"`
	ExpiresAt            string         `json:"expires_at,omitempty"`
	Reason
	// Receipt is a document for client.Verifier.ImportReceipt.
	Receipt json.RawMessage `json:"receipt,omitzero"`
}

func formatPayment(row *statementRow, status *importer.Status, currency client.Currency) Payment {
	id, details := row.getCustomerPayment()
	references := readReferences(id, details)
	payment := Payment{
		Direction: directionOutgoing, Kind: row.Kind.String(), Time: FormatTime(row.TimeMs), Account: row.Account,
		Counterparty: row.Counterparty, Currency: row.Currency, Payer: row.payer, ID: row.paymentID,
		Position: row.formatPosition(), UETR: references.UETR, TransactionID: references.TransactionID,
		EndToEndID: references.EndToEndID, Memo: row.Memo, HasUnreadableDetails: row.HasUnreadableDetails,
		HoldReference: row.formatHoldReference(), Reason: FormatReason(status),
	}
	if row.Cursor.Side == client.SideCredit {
		payment.Direction = directionIncoming
	}
	if amount := cmp.Or(row.Amount, row.HeldAmount); amount != 0 { // A cancel has none.
		payment.Amount = money.FormatAmount(max(amount, -amount), currency)
	}
	if row.HeldAmount != 0 {
		payment.ExpiresAt = FormatTime(row.ExpiresAtMs)
	}
	switch row.Kind {
	case chain.KindReturn:
		payment.OriginalID = row.OriginalID
		details = row.Details
	case chain.KindReject: // Its own memo is in the reason.
		payment.Memo = cmp.Or(details, new(chain.Details)).Memo
	}
	if details != nil && len(details.Elements) > 0 {
		payment.Details = details
	}
	return payment
}

// FoundPayment is a Payment with its present status.
type FoundPayment struct {
	Status  string `json:"status"`
	Outcome string `json:"outcome"`
	Payment
}

// Search is an importer.Search in JSON.
type Search struct {
	Height uint64 `json:"height"`
	// IndexStart is set unless the index starts at genesis.
	IndexStart string         `json:"index_start,omitempty"`
	HasMore    bool           `json:"has_more,omitzero"`
	Payments   []FoundPayment `json:"payments"`
}

// FormatSearch returns search without receipts.
func FormatSearch(search *importer.Search, currencies money.Currencies, incarnation chain.Incarnation) Search {
	view := Search{
		Height: search.State.Height, HasMore: search.HasMore, Payments: make([]FoundPayment, len(search.Payments)),
	}
	if !search.State.StartsAtGenesis {
		view.IndexStart = FormatTime(search.State.StartMs)
	}
	for index, found := range search.Payments {
		row := newStatementRow(&history.Entry{Entry: *found.Entry}, found.Position, incarnation)
		view.Payments[index] = FoundPayment{
			found.GetState(), found.Outcome, formatPayment(row, &found.Status, currencies[found.Entry.Currency]),
		}
	}
	return view
}
