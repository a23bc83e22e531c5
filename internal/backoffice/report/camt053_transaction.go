package report

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

const (
	maxRemittanceRunes   = 140
	maxReturnReasonRunes = 105
	// supplementNamespace is that of the details for which camt.053 has no element.
	supplementNamespace = "urn:wickerline:details"
)

// pendingDetails holds the details that are not written yet. Another firm wrote them, so an element enters the
// statement's own structure only if the schema accepts it there, and otherwise remains for the supplement.
type pendingDetails struct {
	chain.Element
	isVersion2 bool
}

// takeElement removes and returns the first element at path, if it is valid as typeName. Otherwise it returns nil.
func (d *pendingDetails) takeElement(path, typeName string) *chain.Element {
	element := iso20022.FindChild(&d.Element, path)
	if element == nil || !iso20022.GetType(typeName).IsValid(element) {
		return nil
	}
	taken := *element
	if *element = (chain.Element{}); d.isVersion2 {
		return convertToVersion2(taken)
	}
	return &taken
}

func (d *pendingDetails) takeText(path, typeName string) string {
	if element := d.takeElement(path, typeName); element != nil {
		return element.Text
	}
	return ""
}

// omitDerivedMemo returns memo, or "" if it only repeats the details. It precedes every takeElement.
func (d *pendingDetails) omitDerivedMemo(memo string) string {
	if memo == iso20022.DeriveMemo(d.Children) {
		return ""
	}
	return memo
}

func (w camt053Writer) startDetails(details *chain.Details) *pendingDetails {
	pending := &pendingDetails{isVersion2: w.IsVersion2}
	if details != nil {
		pending.Children = cloneElements(details.Elements)
	}
	return pending
}

func cloneElements(elements []chain.Element) []chain.Element {
	elements = slices.Clone(elements)
	for index := range elements {
		elements[index].Children = cloneElements(elements[index].Children)
	}
	return elements
}

// writeTransaction writes the content of TxDtls. As is usual in camt.053, a return has the references, the parties in
// their roles, and the remittance data of the payment that it returns.
func (w camt053Writer) writeTransaction(row *statementRow) {
	entry := row.Entry
	paymentID, details := row.getCustomerPayment()
	payment := w.startDetails(details)
	own := payment
	memo := entry.Memo
	if entry.Kind == chain.KindReturn {
		own = w.startDetails(entry.Details)
		memo = cmp.Or(details, new(chain.Details)).Memo
	}
	memo = payment.omitDerivedMemo(memo)
	w.writeReferences(row, payment.takeReferences(paymentID))
	w.writeNested(payment.takeElement("InstdAmt", "amount"), "AmtDtls", "InstdAmt", "Amt")
	w.writeParties(payment, entry)
	agentNames := []string{"InstgAgt", "InstdAgt", "DbtrAgt", "CdtrAgt", "IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3"}
	if w.IsVersion2 {
		agentNames = agentNames[2:]
	}
	var agents chain.Element
	for _, name := range agentNames {
		appendChild(&agents, addGenericID(payment.takeElement(name, "Agent")))
	}
	w.writeNested(&agents, "RltdAgts")
	if !w.IsVersion2 {
		w.writeNested(payment.takeElement("PmtTpInf/LclInstrm", "Code35"), "LclInstrm")
	}
	w.writeNested(payment.takeElement("Purp", "Code4"), "Purp")
	for count := 0; count < 10 && !w.IsVersion2; count++ {
		w.writeNested(payment.takeElement("RltdRmtInf", "RemittanceLocation"), "RltdRmtInf")
	}
	w.writeRemittance(payment, memo)
	var dates chain.Element
	appendChild(&dates, payment.takeElement("AccptncDtTm", "dateTime"))
	appendChild(&dates, payment.takeElement("IntrBkSttlmDt", "date"))
	if w.writeNested(&dates, "RltdDts"); !w.IsVersion2 {
		w.writeNested(payment.takeElement("Tax", "TaxInformation"), "Tax")
	}
	if entry.Kind == chain.KindReturn {
		reason := cmp.Or(own.takeElement("RtrRsnInf", "PaymentReturnReason"), new(chain.Element))
		reason.Children = append(reason.Children, splitText("AddtlInf", entry.Memo, maxReturnReasonRunes)...)
		w.writeNested(reason, "RtrInf")
	}
	w.writeElement("AddtlTxInf", row.payer+" "+row.paymentID)
	if hasContent(own.Element) && !w.IsVersion2 {
		w.writeSupplement(own.Children)
	}
}

func (w xmlWriter) writeSupplement(elements []chain.Element) {
	w.writeMarkup(`<SplmtryData><Envlp><Details xmlns="`, supplementNamespace, `">`)
	w.writeChildren(elements)
	w.writeMarkup("</Details></Envlp></SplmtryData>")
}

// addGenericID repeats the identifier of an agent, which may be nil, as Othr/Id unless it has that or version 02's BIC.
// Readers such as iso20022.js know only those two forms, and fail on a statement with another.
func addGenericID(agent *chain.Element) *chain.Element {
	institution := iso20022.FindChild(agent, "FinInstnId")
	if institution != nil && iso20022.GetText(institution, "Othr/Id")+iso20022.GetText(institution, "BIC") == "" {
		id := cmp.Or(iso20022.GetText(institution, "BICFI"), iso20022.GetText(institution, "ClrSysMmbId/MmbId"),
			"NOTPROVIDED")
		appendChild(institution, &chain.Element{Name: "Othr", Children: []chain.Element{{Name: "Id", Text: id}}})
	}
	return agent
}

func (w camt053Writer) writeReferences(row *statementRow, references paymentfile.References) {
	w.writeMarkup("<Refs>")
	w.writeElement("MsgId", references.MessageID)
	w.writeElement("AcctSvcrRef", row.Cursor.String())
	w.writeElement("InstrId", references.InstructionID)
	w.writeElement("EndToEndId", references.EndToEndID)
	if !w.IsVersion2 {
		w.writeElement("UETR", references.UETR)
	}
	w.writeElement("TxId", references.TransactionID)
	if row.position.Height != 0 {
		w.writeElement("ClrSysRef", row.formatPosition())
	}
	// Version 02 allows one proprietary reference.
	if reference := row.formatHoldReference(); reference != "" {
		w.writeMarkup("<Prtry><Tp>Hold</Tp><Ref>", reference, "</Ref></Prtry>")
	} else if row.Kind == chain.KindReturn && len(row.paymentID) <= iso20022.MaxReferenceLength {
		w.writeMarkup("<Prtry><Tp>RtrId</Tp>")
		w.writeElement("Ref", row.paymentID)
		w.writeMarkup("</Prtry>")
	}
	w.writeMarkup("</Refs>")
}

// writeParties writes the customers of a payment. A side without one is the firm itself, with its ledger account.
func (w camt053Writer) writeParties(payment *pendingDetails, entry *history.Entry) {
	wrapper := []string{"Pty"}
	if w.IsVersion2 {
		wrapper = nil
	}
	writeParty := func(name string, party *chain.Element) {
		w.writeNested(party, append([]string{name}, wrapper...)...)
	}
	writeSide := func(name, ledgerAccount string) {
		hasCustomer := slices.ContainsFunc(payment.Children, func(child chain.Element) bool {
			return child.Name == name || child.Name == name+"Acct"
		})
		if hasCustomer {
			writeParty(name, payment.takeElement(name, "Party"))
			w.writeNested(payment.takeElement(name+"Acct", "Account"), name+"Acct")
		} else if ledgerAccount != "" {
			writeParty(name,
				&chain.Element{Children: []chain.Element{{Name: "Nm", Text: chain.GetAccountFirm(ledgerAccount)}}})
			w.writeMarkup("<", name, "Acct>")
			w.writeLedgerAccount(ledgerAccount)
			w.writeMarkup("</", name, "Acct>")
		}
		writeParty("Ultmt"+name, payment.takeElement("Ultmt"+name, "Party"))
	}
	debtorAccount, creditorAccount := entry.Counterparty, entry.Account
	if isOriginalPayer(entry) {
		debtorAccount, creditorAccount = creditorAccount, debtorAccount
	}
	w.writeMarkup("<RltdPties>")
	writeParty("InitgPty", payment.takeElement("InitgPty", "Party"))
	writeSide("Dbtr", debtorAccount)
	writeSide("Cdtr", creditorAccount)
	w.writeMarkup("</RltdPties>")
}

// writeRemittance cuts text that is too long for a line into several.
func (w xmlWriter) writeRemittance(payment *pendingDetails, memo string) {
	remittance := chain.Element{Children: splitText("Ustrd", memo, maxRemittanceRunes)}
	for line := payment.takeText("RmtInf/Ustrd", "2048"); line != ""; line = payment.takeText("RmtInf/Ustrd", "2048") {
		remittance.Children = append(remittance.Children, splitText("Ustrd", line, maxRemittanceRunes)...)
	}
	for appendChild(&remittance, payment.takeElement("RmtInf/Strd", "StructuredRemittanceInformation")) {
	}
	w.writeNested(&remittance, "RmtInf")
}

func splitText(name, text string, maxRunes int) (elements []chain.Element) {
	start, runeCount := 0, 0
	for offset := range text {
		if runeCount++; runeCount > maxRunes {
			elements = append(elements, chain.Element{Name: name, Text: text[start:offset]})
			start, runeCount = offset, 1
		}
	}
	if text != "" {
		elements = append(elements, chain.Element{Name: name, Text: text[start:]})
	}
	return elements
}

// appendChild reports whether child is not nil.
func appendChild(parent, child *chain.Element) bool {
	if child != nil {
		parent.Children = append(parent.Children, *child)
	}
	return child != nil
}

func hasContent(element chain.Element) bool {
	return element.Text != "" || slices.ContainsFunc(element.Children, hasContent)
}

// writeNested writes the content of element inside the elements that path names, unless it is nil or empty.
func (w xmlWriter) writeNested(element *chain.Element, path ...string) {
	if element == nil || !hasContent(*element) {
		return
	}
	w.writeMarkup("<", path[0])
	if len(path) > 1 {
		w.writeMarkup(">")
		w.writeNested(element, path[1:]...)
	} else {
		children := element.Children
		if len(children) > 0 && children[0].Name == iso20022.CurrencyAttribute {
			w.writeMarkup(` Ccy="`)
			w.writeText(children[0].Text)
			w.writeMarkup(`"`)
			children = children[1:]
		}
		w.writeMarkup(">")
		w.writeText(element.Text)
		w.writeChildren(children)
	}
	w.writeMarkup("</", path[0], ">")
}

// writeChildren writes any further attribute as an element, since it could repeat a name or change the namespace. It
// renames the elements with which a payer could show a false entry to a reader that ignores namespaces.
func (w xmlWriter) writeChildren(children []chain.Element) {
	for index := range children {
		name := strings.TrimPrefix(children[index].Name, "@")
		if name == "GrpHdr" || iso20022.IsFeedElement(name) {
			name = "Stated" + name
		}
		w.writeNested(&children[index], name)
	}
}
