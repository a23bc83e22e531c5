package report

import (
	"crypto/sha256"
	"encoding/base32"
	"io"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/money"
)

const (
	typeHold    = "hold"
	camt054Root = "BkToCstmrDbtCdtNtfctn"
)

// Event is a history.Event in JSON. The gateway's openapi.yaml describes its fields.
type Event struct {
	Cursor  string `json:"cursor"`
	Type    string `json:"type"`
	Entry   string `json:"entry,omitempty"`
	Balance string `json:"balance,omitempty"`
	Payment
}

// FormatEvent returns event without a receipt. cursor is the text of its cursor.
func FormatEvent(event *history.Event, cursor string, currency client.Currency, incarnation chain.Incarnation) Event {
	entry := event.Entry
	status := importer.GetEventStatus(event)
	view := Event{
		Cursor: cursor, Type: entry.Cursor.Side.String(),
		Payment: formatPayment(newStatementRow(entry, event.Position, incarnation), &status, currency),
	}
	switch {
	case event.Kind == history.EventFailure:
		view.Type = "failure"
		view.HoldReference = ""
	case event.Kind == history.EventExpiry:
		view.Type = "expiry"
		view.Time = view.ExpiresAt
	case entry.Kind == chain.KindHold:
		view.Type = typeHold
	case entry.Kind == chain.KindReject:
		view.Type = "release"
	case entry.Kind == chain.KindMessage:
		view.Type = view.Kind
	}
	if event.Kind == history.EventEntry {
		view.Entry = entry.Cursor.String()
		view.Balance = money.FormatAmount(entry.Balance, currency)
	}
	return view
}

// EventWriter writes Event elements, each with the ISO 20022 message of its event.
type EventWriter struct {
	xmlWriter
	incarnation chain.Incarnation
}

// NewEventWriter returns a writer whose output is complete after each WriteEvent.
func NewEventWriter(output io.Writer, incarnation chain.Incarnation) EventWriter {
	return EventWriter{newXMLWriter(output, smallBufferBytes), incarnation}
}

// WriteEvent takes the arguments of FormatEvent. Every instance writes the same bytes.
func (w EventWriter) WriteEvent(event *history.Event, cursor string, currency client.Currency) error {
	view := FormatEvent(event, cursor, currency, w.incarnation)
	w.writeMarkup("<Event")
	w.writeAttributes([][2]string{
		{"cursor", cursor}, {"type", view.Type}, {"direction", view.Direction}, {"time", view.Time},
		{"account", view.Account}, {"balance", view.Balance}, {"hold_reference", view.HoldReference},
		{"counterparty", view.Counterparty}, {"payer", view.Payer}, {"id", view.ID},
	})
	if event.Entry.Kind == chain.KindMessage { // The document of any other event has the memo.
		w.writeAttributes([][2]string{{"memo", view.Memo}})
	}
	if view.HasUnreadableDetails {
		w.writeMarkup(` details_unreadable="true"`)
	}
	w.writeMarkup(">")
	// The ID has the form of rand.Text, by which an answer's OrgnlMsgId is known not to be the payer's.
	digest := sha256.Sum256([]byte(cursor))
	messageID := base32.StdEncoding.EncodeToString(digest[:])[:26]
	var err error
	switch isBooked := event.Kind == history.EventEntry && event.Entry.Amount != 0; {
	case event.Entry.Kind == chain.KindMessage:
		err = w.writeCarriedDocument(event.Entry.Details)
	case !isBooked && (view.Type != typeHold || view.Direction == directionOutgoing):
		err = w.writeStatusReport(event, messageID, view.Time)
	case !iso20022.IsAmount(view.Amount): // One payer must not stop the whole feed.
	case isBooked:
		err = w.writeNotification(event, messageID, view.Time, currency)
	default:
		w.startPacs008(messageID, view.Time, 1)
		w.writeHoldTransaction(new(FormatHold(event.Entry, money.Currencies{currency.Code: currency}, w.incarnation)))
		err = w.finishDocument(pacs008Root)
	}
	if err != nil {
		return err
	}
	w.writeMarkup("</Event>\n")
	return w.Flush()
}

// writeAttributes takes names and values, and omits an empty value.
func (w EventWriter) writeAttributes(attributes [][2]string) {
	for _, attribute := range attributes {
		if attribute[1] != "" {
			w.writeMarkup(" ", attribute[0], `="`)
			w.writeText(attribute[1])
			w.writeMarkup(`"`)
		}
	}
}

// writeNotification writes a camt.054.001.08, whose entry has the type of that in camt.053.001.08.
func (w EventWriter) writeNotification(event *history.Event, messageID, createdAt string, currency client.Currency) error {
	entries := camt053Writer{w.xmlWriter, StatementFormat{Currency: currency, Zone: time.UTC}}
	w.startDocument("camt.054.001.08", camt054Root, messageID, createdAt)
	w.writeMarkup("<Ntfctn><Id>", messageID, "</Id><CreDtTm>", createdAt, "</CreDtTm><Acct>")
	entries.writeLedgerAccount(event.Entry.Account)
	w.writeMarkup("</Acct>\n")
	if err := entries.writeEntry(newStatementRow(event.Entry, event.Position, w.incarnation)); err != nil {
		return err
	}
	w.writeMarkup("</Ntfctn>\n")
	return w.finishDocument(camt054Root)
}

func (w EventWriter) writeStatusReport(event *history.Event, messageID, createdAt string) error {
	row := newStatementRow(event.Entry, event.Position, w.incarnation)
	payment := &paymentfile.Payment{Operation: client.Operation{ID: row.paymentID}}
	if row.Kind != chain.KindReturn {
		payment.References = readReferences(row.getCustomerPayment())
		payment.References.MessageName = "pacs.008" // The details do not keep the version.
	}
	w.startDocument(pacs002Name, pacs002Root, messageID, createdAt)
	results := pacs002Results(w)
	if err := results.WriteResult(&importer.Result{Payment: payment, Status: importer.GetEventStatus(event)}); err != nil {
		return err
	}
	return results.Finish()
}
