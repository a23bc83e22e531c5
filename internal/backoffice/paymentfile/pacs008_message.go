package paymentfile

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/money"
)

// MaxReferenceLength is the length of ISO 20022's Max35Text.
const MaxReferenceLength = 35

// maxDecimals is the most decimal places that a currency has.
const maxDecimals = 18

var uetrPattern = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)

// IsUETR reports whether text is a lower-case version 4 UUID, the only form that ISO 20022 allows in a UETR.
func IsUETR(text string) bool { return len(text) == 36 && uetrPattern.MatchString(text) }

type xmlAgent struct {
	BICFI    string `xml:"FinInstnId>BICFI"`
	BIC      string `xml:"FinInstnId>BIC"` // The name up to version 02.
	MemberID string `xml:"FinInstnId>ClrSysMmbId>MmbId"`
}

type xmlAmount struct {
	Currency string `xml:"Ccy,attr"`
	Value    string `xml:",chardata"`
}

type xmlGroupHeader struct {
	MessageID        string     `xml:"MsgId"`
	CreatedAt        string     `xml:"CreDtTm"`
	TransactionCount string     `xml:"NbOfTxs"`
	ControlSum       string     `xml:"CtrlSum"`
	Total            *xmlAmount `xml:"TtlIntrBkSttlmAmt"`
	SettlementDate   string     `xml:"IntrBkSttlmDt"`
	InstructingAgent *xmlAgent  `xml:"InstgAgt"`
	InstructedAgent  *xmlAgent  `xml:"InstdAgt"`
}

type xmlTransaction struct {
	InstructionID    string      `xml:"PmtId>InstrId"`
	EndToEndID       string      `xml:"PmtId>EndToEndId"`
	TransactionID    string      `xml:"PmtId>TxId"`
	UETR             string      `xml:"PmtId>UETR"`
	Amounts          []xmlAmount `xml:"IntrBkSttlmAmt"` // A slice, so that a second amount is noticed.
	SettlementDate   string      `xml:"IntrBkSttlmDt"`
	InstructingAgent *xmlAgent   `xml:"InstgAgt"`
	InstructedAgent  *xmlAgent   `xml:"InstdAgt"`
	DebtorAgent      *xmlAgent   `xml:"DbtrAgt"`
	CreditorAgent    *xmlAgent   `xml:"CdtrAgt"`
	Remittance       []string    `xml:"RmtInf>Ustrd"`
	CreditorRefs     []string    `xml:"RmtInf>Strd>CdtrRefInf>Ref"`
}

// message is the state of one FIToFICstmrCdtTrf element.
type message struct {
	line        int
	name        string
	header      *xmlGroupHeader
	createdAtMs int64

	transactionCount int
	totals           money.Totals
	// hasInvalidAmount means that totals is incomplete.
	hasInvalidAmount bool
}

func (m *message) setHeader(header *xmlGroupHeader) (err error) {
	m.header, m.totals, header.MessageID = header, make(money.Totals), strings.TrimSpace(header.MessageID)
	if header.MessageID == "" || utf8.RuneCountInString(header.MessageID) > MaxReferenceLength {
		return fmt.Errorf("MsgId %.40q must have 1 to %d characters", header.MessageID, MaxReferenceLength)
	}
	if m.createdAtMs, err = new(creationTimeParser).parse(strings.TrimSpace(header.CreatedAt)); err != nil {
		return fmt.Errorf("CreDtTm %w", err)
	}
	return nil
}

func (m *message) convertTransaction(transaction *xmlTransaction, options Options) (*Payment, []error) {
	m.transactionCount++
	references := References{
		MessageID: m.header.MessageID, MessageName: m.name,
		InstructionID: strings.TrimSpace(transaction.InstructionID), EndToEndID: strings.TrimSpace(transaction.EndToEndID),
		TransactionID: strings.TrimSpace(transaction.TransactionID), UETR: strings.ToLower(strings.TrimSpace(transaction.UETR)),
	}
	operation := client.Operation{
		Kind: client.KindTransfer, ID: cmp.Or(references.UETR, references.TransactionID), CreatedAtMs: m.createdAtMs,
		Memo: cmp.Or(joinTexts(transaction.Remittance), joinTexts(transaction.CreditorRefs), references.EndToEndID),
	}
	var amountErr, debitErr, creditErr, dateErr error
	if len(transaction.Amounts) == 1 {
		operation.Amount, operation.Currency, amountErr = transaction.Amounts[0].parse(options)
	} else {
		amountErr = fmt.Errorf("found %d IntrBkSttlmAmt elements; expected 1", len(transaction.Amounts))
	}
	if m.hasInvalidAmount = m.hasInvalidAmount || amountErr != nil; amountErr == nil {
		m.totals.Add(operation.Currency, operation.Amount)
		debitAgent := cmp.Or(transaction.InstructingAgent, m.header.InstructingAgent, transaction.DebtorAgent)
		creditAgent := cmp.Or(transaction.InstructedAgent, m.header.InstructedAgent, transaction.CreditorAgent)
		operation.Debit, debitErr = options.Agents.findAccount("instructing or debtor agent", debitAgent, operation.Currency)
		operation.Credit, creditErr = options.Agents.findAccount("instructed or creditor agent", creditAgent, operation.Currency)
	}
	payment := &Payment{Operation: operation, References: references}
	payment.NotBeforeMs, dateErr = parseSettlementDate(cmp.Or(transaction.SettlementDate, m.header.SettlementDate))
	fieldErrors := []error{references.validate(), amountErr, debitErr, creditErr, dateErr}
	for index, err := range fieldErrors {
		if err != nil { // Lines do not locate anything in a file without line breaks.
			fieldErrors[index] = fmt.Errorf("transaction %d: %w", m.transactionCount, err)
		}
	}
	return payment, fieldErrors
}

func joinTexts(texts []string) string {
	return strings.Join(strings.Fields(strings.Join(texts, " ")), " ")
}

func parseSettlementDate(text string) (int64, error) {
	if text = strings.TrimSpace(text); text == "" {
		return 0, nil
	}
	// xs:date allows a zone after the date.
	date, err := time.ParseInLocation(time.DateOnly, text[:min(len(text), len(time.DateOnly))], earliestZone)
	if err != nil {
		return 0, fmt.Errorf("IntrBkSttlmDt %.40q must be a date such as 2027-01-31", text)
	}
	return date.UnixMilli(), nil
}

func (r *References) validate() error {
	for _, reference := range []string{r.InstructionID, r.EndToEndID, r.TransactionID} {
		if utf8.RuneCountInString(reference) > MaxReferenceLength {
			return fmt.Errorf("reference %.64q in PmtId has more than %d characters", reference, MaxReferenceLength)
		}
	}
	if r.UETR == "" && r.TransactionID == "" {
		return errors.New("PmtId has neither UETR nor TxId, so nothing can be the transfer's ID")
	}
	if r.UETR != "" && !IsUETR(r.UETR) {
		return fmt.Errorf("UETR %.64q must be a version 4 UUID", r.UETR)
	}
	return nil
}

func (a *xmlAmount) parse(options Options) (amount int64, code string, err error) {
	currency, err := options.findCurrency(strings.TrimSpace(a.Currency))
	if err == nil {
		amount, err = parseXMLAmount(strings.TrimSpace(a.Value), currency)
	}
	return amount, currency.Code, err
}

// checkTotals compares the transactions with the count and the sums in the group header.
func (m *message) checkTotals(options Options, handler Handler) {
	report := func(format string, arguments ...any) {
		handler.HandleProblem(Problem{m.line, fmt.Sprintf(format, arguments...)})
	}
	if m.header == nil {
		report("the message has no GrpHdr")
		return
	}
	if count, err := strconv.Atoi(strings.TrimSpace(m.header.TransactionCount)); err != nil || count != m.transactionCount {
		report("NbOfTxs is %.20q, and the message has %d transactions", m.header.TransactionCount, m.transactionCount)
	}
	if m.hasInvalidAmount {
		return
	}
	sum := new(big.Rat)
	for code, total := range m.totals {
		sum.Add(sum, total.ConvertToUnits(options.Currencies[code]))
	}
	checkSum := func(element, text string) {
		actual, _ := normalizeAmount(sum.FloatString(maxDecimals), ".")
		if stated, _ := normalizeAmount(strings.TrimSpace(text), "."); strings.TrimLeft(stated, "0") != strings.TrimLeft(actual, "0") {
			report("%s is %.40q, and the transactions add up to %s", element, text, actual)
		}
	}
	if m.header.ControlSum != "" {
		checkSum("CtrlSum", m.header.ControlSum)
	}
	if total := m.header.Total; total != nil {
		if checkSum("TtlIntrBkSttlmAmt", total.Value); len(m.totals) != 1 || m.totals[strings.ToUpper(strings.TrimSpace(total.Currency))] == nil {
			report("TtlIntrBkSttlmAmt is in %.16q, but not every transaction is", total.Currency)
		}
	}
}
