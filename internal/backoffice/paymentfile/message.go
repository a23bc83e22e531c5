package paymentfile

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/money"
)

// maxDecimals is the most decimal places that a currency has.
const maxDecimals = 18

// maxOriginalGroups bounds the messages that one pacs.002 message answers.
const maxOriginalGroups = 200

// messageKind holds the names in which pacs.008, pacs.004, pacs.002 and pacs.028 differ.
type messageKind struct {
	// defaultName stands in for the version of a message without a namespace.
	family, defaultName                    string
	headerType, transaction, amount, total string
	// transactionType is the type of transaction in the schema, if that has another name.
	transactionType string
	// originalGroup is the element about the message that this one answers, or "".
	originalGroup string
	// originalFamilies holds the messages to which this one can refer. A payee knows a transfer only from camt.053 or
	// camt.054.
	originalFamilies []string
	// debitAgents and creditAgents are the paths of the agents that settle in place of InstgAgt and InstdAgt.
	debitAgents, creditAgents []string
}

var (
	creditTransferKind = &messageKind{
		family: "pacs.008", defaultName: "pacs.008.001.08",
		headerType: "GrpHdr", transaction: "CdtTrfTxInf", amount: "IntrBkSttlmAmt", total: "TtlIntrBkSttlmAmt",
		debitAgents: []string{"DbtrAgt"}, creditAgents: []string{"CdtrAgt"},
	}
	returnKind = &messageKind{
		family: "pacs.004", defaultName: "pacs.004.001.09",
		headerType: "ReturnGrpHdr", transaction: "TxInf", amount: "RtrdIntrBkSttlmAmt", total: "TtlRtrdIntrBkSttlmAmt",
		originalGroup: "OrgnlGrpInf", originalFamilies: []string{"pacs.008", "MT103", "camt.053", "camt.054"},
		debitAgents:  []string{"RtrChain/DbtrAgt", "OrgnlTxRef/CdtrAgt"},
		creditAgents: []string{"RtrChain/CdtrAgt", "OrgnlTxRef/DbtrAgt"},
	}
	statusKind = &messageKind{
		family: "pacs.002", defaultName: "pacs.002.001.10",
		headerType: "StatusGrpHdr", transaction: "TxInfAndSts", originalGroup: "OrgnlGrpInfAndSts",
		originalFamilies: []string{"pacs.008", "MT103"},
	}
	statusRequestKind = &messageKind{
		family: "pacs.028", defaultName: "pacs.028.001.03", headerType: "StatusGrpHdr", transaction: "TxInf",
		transactionType: "StatusRequestTxInf", originalGroup: "OrgnlGrpInf",
		originalFamilies: []string{"pacs.008", "MT103", "pacs.004"},
	}
	// messageKinds has the root element as its key.
	messageKinds = map[string]*messageKind{
		"FIToFICstmrCdtTrf": creditTransferKind, "PmtRtr": returnKind, "FIToFIPmtStsRpt": statusKind,
	}
)

// findMessageKind returns the kind of the message with the root element name, or nil if options do not accept it.
func (o *Options) findMessageKind(name string) *messageKind {
	switch {
	case !o.IsStatusRequest && !o.isCarriedDocument:
		return messageKinds[name]
	case o.IsStatusRequest && name == "FIToFIPmtStsReq":
		return statusRequestKind
	}
	return nil
}

// describeMessageKinds returns the families and the root elements of the messages that options accept.
func (o *Options) describeMessageKinds() (families, rootElements string) {
	if o.IsStatusRequest {
		return "pacs.028", "FIToFIPmtStsReq"
	} else if o.isCarriedDocument {
		return "camt.056, camt.029, pain.013 or pain.014",
			"FIToFIPmtCxlReq, RsltnOfInvstgtn, CdtrPmtActvtnReq or CdtrPmtActvtnReqStsRpt"
	}
	return "pacs.008, pacs.004 or pacs.002", "FIToFICstmrCdtTrf, PmtRtr or FIToFIPmtStsRpt"
}

// message is the state of one message that is being read.
type message struct {
	reader *xmlReader
	kind   *messageKind
	name   string
	line   int
	// businessHeader may be nil.
	businessHeader, header *chain.Element
	// originalGroups has several elements only in pacs.002 and pacs.028.
	originalGroups []*chain.Element
	id             string
	writtenAtMs    int64
	// hasCreationZone means that CreDtTm names its zone.
	hasCreationZone bool

	// batch holds the transactions that are not parsed yet, which have batchBytes of text.
	batch      []rawTransaction
	batchBytes int

	transactionCount int
	totals           money.Totals
	// hasInvalidAmount means that totals is incomplete.
	hasInvalidAmount bool
}

func (m *message) readChild(start *xml.StartElement, line int) (err error) {
	var contentErr error
	switch name := start.Name.Local; {
	case name == "GrpHdr" && m.header == nil:
		m.header, contentErr, err = readKnownElement(m.reader.decoder, start, m.kind.headerType)
		if err == nil && contentErr == nil {
			contentErr = m.checkHeader()
		}
	case name == m.kind.originalGroup && m.transactionCount+len(m.batch) == 0 &&
		(len(m.originalGroups) == 0 || m.kind.amount == ""):
		if len(m.originalGroups) == maxOriginalGroups {
			return &Problem{line, fmt.Sprintf("the message has more than %d %s; split it", maxOriginalGroups, name)}
		}
		var group *chain.Element
		group, contentErr, err = readKnownElement(m.reader.decoder, start, name)
		m.originalGroups = append(m.originalGroups, group)
	case name == m.kind.transaction && m.header != nil:
		return m.queueTransaction(line)
	case refusedElements[name] != "":
		contentErr = fmt.Errorf("%s is refused: %s", name, refusedElements[name])
	default:
		contentErr = fmt.Errorf("unexpected element %.40s; a message has one GrpHdr and then %s elements", name,
			m.kind.transaction)
	}
	if contentErr != nil {
		return &Problem{line, contentErr.Error()}
	}
	return err
}

// listOriginalGroups returns the groups to which transaction may belong, by its OrgnlMsgId.
func (m *message) listOriginalGroups(transaction *chain.Element) []*chain.Element {
	id := iso20022.GetText(transaction, "OrgnlGrpInf/OrgnlMsgId")
	if id == "" {
		return m.originalGroups
	}
	return slices.DeleteFunc(slices.Clone(m.originalGroups), func(group *chain.Element) bool {
		return iso20022.GetText(group, "OrgnlMsgId") != id
	})
}

// findOriginalGroup returns the group of transaction, or nil if it may belong to none or several.
func (m *message) findOriginalGroup(transaction *chain.Element) *chain.Element {
	if groups := m.listOriginalGroups(transaction); len(groups) == 1 {
		return groups[0]
	}
	return nil
}

// findInherited returns the element at path of transaction or else of the group header, or nil.
func (m *message) findInherited(transaction *chain.Element, path string) *chain.Element {
	return cmp.Or(iso20022.FindChild(transaction, path), iso20022.FindChild(m.header, path))
}

// checkDefinition compares the message's name in a business header, which may be "", with its family.
func checkDefinition(definition, family string) error {
	if definition != "" && !strings.HasPrefix(definition, family) {
		return fmt.Errorf("AppHdr/MsgDefIdr is %.40q, and the message is a %s", definition, family)
	}
	return nil
}

func (m *message) checkHeader() (err error) {
	m.totals, m.id = make(money.Totals), iso20022.GetText(m.header, "MsgId")
	method := iso20022.GetText(m.header, "SttlmInf/SttlmMtd")
	definitionErr := checkDefinition(iso20022.GetText(m.businessHeader, "MsgDefIdr"), m.kind.family)
	switch {
	case m.id == "" || utf8.RuneCountInString(m.id) > iso20022.MaxReferenceLength:
		return fmt.Errorf("MsgId %.40q must have 1 to %d characters", m.id, iso20022.MaxReferenceLength)
	case definitionErr != nil:
		return definitionErr
	case method == "COVE":
		return errors.New("SttlmInf/SttlmMtd COVE is refused: " + refusalCover)
	case !slices.Contains([]string{"", "CLRG", "INDA", "INGA"}, method):
		return fmt.Errorf("SttlmInf/SttlmMtd is %.10q; expected CLRG, INDA or INGA", method)
	case !slices.Contains([]string{"", "false", "0"}, iso20022.GetText(m.header, "GrpRtr")):
		return errors.New("GrpHdr/GrpRtr is refused: list each returned payment in a TxInf element")
	}
	if system := iso20022.FindChild(m.header, "SttlmInf/ClrSys"); system != nil {
		m.reader.addNotice("the file names the clearing system %.40q; the import settles it on this network",
			system.Children[0].Text)
	}
	if m.writtenAtMs, m.hasCreationZone, err = parseCreationTime(iso20022.GetText(m.header, "CreDtTm")); err != nil {
		return fmt.Errorf("CreDtTm %w", err)
	}
	return nil
}

// queueTransaction reads the rest of the transaction whose start tag is on line.
func (m *message) queueTransaction(line int) error {
	const usualBytes = 1024
	name := m.kind.transaction
	contentLine := m.reader.getLine()
	text := append(append(append(make([]byte, 0, usualBytes), '<'), name...), '>')
	text, err := m.reader.input.appendContent(text, name)
	if err == nil {
		_, err = m.reader.decoder.Token() // The end tag.
	}
	if err != nil {
		return err
	}
	text = append(append(append(text, "</"...), name...), '>')
	m.batch = append(m.batch, rawTransaction{text: text, line: line, contentLine: contentLine})
	m.batchBytes += cap(text)
	if m.batchBytes < maxBatchBytes {
		return nil
	}
	return m.flushTransactions()
}

func (m *message) flushTransactions() error {
	batch := m.batch
	m.batch = nil
	m.batchBytes = 0
	parseTransactions(batch, cmp.Or(m.kind.transactionType, m.kind.transaction))
	for _, parsed := range batch {
		if err := cmp.Or(m.reader.checkProgress(parsed.line), parsed.err); err != nil {
			return err
		}
		if err := m.handleTransaction(parsed.element, parsed.contentErr, parsed.line); err != nil {
			return err
		}
	}
	return nil
}

func (m *message) handleTransaction(transaction *chain.Element, contentErr error, line int) error {
	m.transactionCount++
	payment := &Payment{Line: line, WrittenAtMs: m.writtenAtMs}
	fieldErrors := []error{contentErr}
	if contentErr == nil && m.kind == statusKind {
		return m.readAnswer(transaction, payment)
	} else if contentErr == nil && m.kind == statusRequestKind {
		fieldErrors[0] = m.readStatusRequest(transaction, payment)
	} else if contentErr == nil {
		fieldErrors = m.convertTransaction(transaction, payment)
	}
	m.hasInvalidAmount = m.hasInvalidAmount || payment.Operation.Amount == 0
	for index, err := range fieldErrors {
		if err != nil { // Lines do not locate anything in a file without line breaks.
			fieldErrors[index] = fmt.Errorf("transaction %d: %w", m.transactionCount, err)
		}
	}
	return reportPayment(m.reader.handler, payment, fieldErrors...)
}

// checkTotals compares the transactions with the count and the sums in the group header.
func (m *message) checkTotals() {
	report := func(format string, arguments ...any) {
		m.reader.handler.HandleProblem(Problem{m.line, fmt.Sprintf(format, arguments...)})
	}
	if m.header == nil {
		report("the message has no GrpHdr")
		return
	}
	if m.kind.amount == "" {
		if m.transactionCount == 0 && m.kind == statusKind {
			report("the message has no TxInfAndSts; a group status alone answers no hold, so list each one")
		} else if m.transactionCount == 0 {
			report("the message has no TxInf; list each payment")
		}
		return
	}
	countText := iso20022.GetText(m.header, "NbOfTxs")
	if count, err := strconv.Atoi(countText); err != nil || count != m.transactionCount {
		report("NbOfTxs is %.20q, and the message has %d transactions", countText, m.transactionCount)
	}
	statesSum := iso20022.FindChild(m.header, "CtrlSum") != nil || iso20022.FindChild(m.header, m.kind.total) != nil
	if m.hasInvalidAmount || !statesSum {
		return
	}
	sum := new(big.Rat)
	for code, total := range m.totals {
		sum.Add(sum, total.ConvertToUnits(m.reader.options.Currencies[code]))
	}
	actual, _ := normalizeAmount(sum.FloatString(maxDecimals), ".")
	for _, name := range []string{"CtrlSum", m.kind.total} {
		element := iso20022.FindChild(m.header, name)
		if element == nil {
			continue
		}
		stated, _ := normalizeAmount(element.Text, ".")
		if strings.TrimLeft(stated, "0") != strings.TrimLeft(actual, "0") {
			report("%s is %.40q, and the transactions add up to %s", name, element.Text, actual)
		}
		currency := iso20022.GetText(element, iso20022.CurrencyAttribute)
		if name == m.kind.total && (len(m.totals) != 1 || m.totals[strings.ToUpper(currency)] == nil) {
			report("%s is in %.16q, but not every transaction is", name, cmp.Or(currency, "no currency"))
		}
	}
}
