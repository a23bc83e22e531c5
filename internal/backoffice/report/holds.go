package report

import (
	"cmp"
	"crypto/rand"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/money"
)

// HoldRow is an open hold as `wickerline holds` lists it.
type HoldRow struct {
	// Reference names the hold in a pacs.002 file, as OrgnlInstrId.
	Reference            string         `json:"reference"`
	Payer                string         `json:"payer"`
	ID                   string         `json:"id"`
	Debit                string         `json:"debit_account"`
	Credit               string         `json:"credit_account"`
	Amount               string         `json:"amount"`
	Currency             string         `json:"currency"`
	OpenedAt             string         `json:"opened_at"`
	ExpiresAt            string         `json:"expires_at"`
	Memo                 string         `json:"memo,omitempty"`
	Details              *chain.Details `json:"details,omitempty"`
	HasUnreadableDetails bool           `json:"details_unreadable,omitempty"`
}

// FormatHold returns the row of the entry that opened a hold.
func FormatHold(hold *history.Entry, currencies money.Currencies, incarnation chain.Incarnation) HoldRow {
	amount, currency := max(hold.HeldAmount, -hold.HeldAmount), currencies[hold.Currency]
	position := chain.Position{Height: hold.Cursor.Height, Index: hold.Cursor.Index}
	row := HoldRow{
		Reference: history.HoldReferencePrefix + history.FormatPosition(position, incarnation),
		Payer:     hold.Signer, ID: hold.ID,
		Debit: hold.Counterparty, Credit: hold.Account, Currency: hold.Currency,
		Amount:   money.FormatAmount(amount, currency),
		OpenedAt: FormatTime(hold.TimeMs), ExpiresAt: FormatTime(hold.ExpiresAtMs),
		Memo: hold.Memo, Details: hold.Details, HasUnreadableDetails: hold.HasUnreadableDetails,
	}
	if hold.HeldAmount < 0 {
		row.Debit, row.Credit = row.Credit, row.Debit
	}
	return row
}

// HoldReader calls onHold for each hold of a list.
type HoldReader func(onHold func(HoldRow) error) error

// WriteCSVHolds writes one row per hold.
func WriteCSVHolds(output io.Writer, readHolds HoldReader) error {
	writer := csv.NewWriter(output)
	// A write error recurs at the end.
	_ = writer.Write(strings.Split("reference,payer,id,debit_account,credit_account,amount,currency,opened_at,"+
		"expires_at,details_unreadable,memo,uetr,transaction_id,end_to_end_id,debtor,creditor", ","))
	err := readHolds(func(hold HoldRow) error {
		cells := []string{
			hold.Reference, escapeText(hold.Payer), escapeText(hold.ID), escapeText(hold.Debit),
			escapeText(hold.Credit), hold.Amount, hold.Currency, hold.OpenedAt, hold.ExpiresAt,
			strconv.FormatBool(hold.HasUnreadableDetails), escapeMemo(hold.Memo),
		}
		references := readReferences(hold.ID, hold.Details)
		for _, text := range []string{
			references.UETR, references.TransactionID, references.EndToEndID, hold.Details.GetText("Dbtr/Nm"),
			hold.Details.GetText("Cdtr/Nm"),
		} {
			cells = append(cells, escapeText(text))
		}
		return writer.Write(cells)
	})
	writer.Flush()
	return cmp.Or(err, writer.Error())
}

const pacs008Root = "FIToFICstmrCdtTrf"

// WritePacs008Holds writes the holds as the transactions of a pacs.008.001.08 message. It calls onOmitted for each hold
// whose amount the schema cannot state exactly, so that one payer cannot block the screening of all others.
func WritePacs008Holds(output io.Writer, readHolds HoldReader, onOmitted func(HoldRow)) error {
	holdCount := 0
	if err := readHolds(func(hold HoldRow) error {
		if iso20022.IsAmount(hold.Amount) {
			holdCount++
		} else {
			onOmitted(hold)
		}
		return nil
	}); err != nil {
		return err
	}
	if holdCount == 0 {
		return errors.New("no hold is open that pacs.008 can list, and such a message cannot be empty")
	}
	w := startFile(output, largeBufferBytes)
	w.startPacs008(rand.Text(), FormatTime(time.Now().UnixMilli()), holdCount)
	err := readHolds(func(hold HoldRow) error {
		if iso20022.IsAmount(hold.Amount) {
			w.writeHoldTransaction(&hold)
		}
		return nil
	})
	return cmp.Or(err, w.finishDocument(pacs008Root))
}

func (w xmlWriter) startPacs008(messageID, createdAt string, transactionCount int) {
	w.startMessage("pacs.008.001.08", pacs008Root, messageID, createdAt)
	w.writeElement("NbOfTxs", strconv.Itoa(transactionCount))
	w.writeMarkup("<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>\n")
}

// nestElement returns an element at the end of path with text.
func nestElement(text string, path ...string) *chain.Element {
	element := &chain.Element{Name: path[0], Text: text}
	if len(path) > 1 {
		element.Text = ""
		element.Children = []chain.Element{*nestElement(text, path[1:]...)}
	}
	return element
}

// writeHoldTransaction writes what the ledger has verified in PmtId/InstrId, IntrBkSttlmAmt, InstgAgt and InstdAgt. The
// rest is the payer's statement, and whatever the schema would refuse of it goes to the supplement.
func (w xmlWriter) writeHoldTransaction(hold *HoldRow) {
	stated := new(pendingDetails)
	if hold.Details != nil {
		stated.Children = cloneElements(hold.Details.Elements)
	}
	memo := stated.omitDerivedMemo(hold.Memo)
	w.writeMarkup("<CdtTrfTxInf>")
	w.writeHoldIdentifiers(hold, stated)
	verified := map[string]*chain.Element{
		"IntrBkSttlmAmt": {Text: hold.Amount, Children: []chain.Element{{Name: "@Ccy", Text: hold.Currency}}},
		"InstgAgt":       nestElement(hold.Debit, "InstgAgt", "FinInstnId", "Nm"),
		"InstdAgt":       nestElement(hold.Credit, "InstdAgt", "FinInstnId", "Nm"),
	}
	defaults := map[string]*chain.Element{
		"ChrgBr":        {Text: "SLEV"},
		"IntrBkSttlmDt": {Text: fmt.Sprintf("%.10s", hold.OpenedAt)}, // A rule of ISO 20022 requires it.
		"Dbtr":          nestElement("NOTPROVIDED", "Dbtr", "Nm"),
		"Cdtr":          nestElement("NOTPROVIDED", "Cdtr", "Nm"),
		"DbtrAgt":       verified["InstgAgt"],
		"CdtrAgt":       verified["InstdAgt"],
	}
	for _, field := range iso20022.GetType("CdtTrfTxInf").Fields[1:] {
		if field.Name == "InstrForCdtrAgt" {
			w.writeHoldInstructions(hold)
		}
		if field.Name == "RmtInf" {
			w.writeRemittance(stated, memo)
		} else if verified[field.Name] != nil {
			w.writeNested(verified[field.Name], field.Name)
		} else if w.writeStatedElements(stated, field) == 0 {
			w.writeNested(defaults[field.Name], field.Name)
		}
	}
	if hasContent(stated.Element) {
		w.writeSupplement(renameTransactionElements(stated.Children))
	}
	w.writeMarkup("</CdtTrfTxInf>\n")
}

func (w xmlWriter) writeHoldIdentifiers(hold *HoldRow, stated *pendingDetails) {
	derived := deriveReferences(hold.ID)
	w.writeMarkup("<PmtId>")
	w.writeElement("InstrId", hold.Reference)
	w.writeElement("EndToEndId", cmp.Or(stated.takeText("PmtId/EndToEndId", "35"), "NOTPROVIDED"))
	w.writeElement("TxId", cmp.Or(stated.takeText("PmtId/TxId", "35"), derived.TransactionID))
	w.writeElement("UETR", cmp.Or(stated.takeText("PmtId/UETR", "UUIDv4"), derived.UETR))
	w.writeMarkup("</PmtId>")
}

func (w xmlWriter) writeHoldInstructions(hold *HoldRow) {
	instructions := []string{"Answer before " + hold.ExpiresAt}
	if hold.HasUnreadableDetails {
		instructions = append(instructions, "The details are unreadable")
	}
	for _, text := range instructions {
		w.writeNested(nestElement(text, "InstrForCdtrAgt", "InstrInf"), "InstrForCdtrAgt")
	}
}

// writeStatedElements moves the valid elements of field from stated to the output, and returns their number.
func (w xmlWriter) writeStatedElements(stated *pendingDetails, field iso20022.Field) (count int) {
	for index := range stated.Children {
		element := &stated.Children[index]
		if element.Name == field.Name && count < field.MaxCount && !field.IsOfOtherVersion &&
			field.Type.IsValid(element) {
			w.writeNested(element, field.Name)
			*element = chain.Element{}
			count++
		}
	}
	return count
}

// renameTransactionElements changes the names with which a payer could show a false transaction or a false verified
// element to a reader that ignores namespaces.
func renameTransactionElements(elements []chain.Element) []chain.Element {
	for index := range elements {
		switch element := &elements[index]; strings.TrimPrefix(element.Name, "@") {
		case pacs008Root, "CdtTrfTxInf", "InstrId", "IntrBkSttlmAmt", "InstgAgt", "InstdAgt":
			element.Name = "Stated" + strings.TrimPrefix(element.Name, "@")
		}
		renameTransactionElements(elements[index].Children)
	}
	return elements
}
