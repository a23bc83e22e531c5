// Package paymentfile reads CSV files and ISO 20022 pacs.008, pacs.004 and pacs.002 files as payments and answers.
//
// A transfer's ID and creation time are functions of the file's bytes alone: no option, clock or
// locale affects them. That is what lets the ledger recognize a second import of the same file.
package paymentfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/money"
)

const (
	// maxRecordBytes bounds a CSV row, and an XML transaction or token, give or take readAheadBytes.
	maxRecordBytes = 1 << 20
	readAheadBytes = 4096
	// prefixBytes show the format of a file.
	prefixBytes = 512
)

// Options supply what a file does not say itself.
type Options struct {
	Currencies money.Currencies
	// DecimalSeparator is "." or "," for CSV amounts. If empty, an ambiguous amount is an error.
	DecimalSeparator string
	// AllowsNumericIDs accepts CSV IDs such as 007. It is off because a spreadsheet changes them, which pays
	// twice; turn it on for a file that no spreadsheet opens. See journal/decisions/clients/back-office.md.
	AllowsNumericIDs bool
	// HasUniqueEndToEndIDs accepts a transaction that has only an EndToEndId. It follows the firm's declaration.
	HasUniqueEndToEndIDs bool
	// Rules names the columns, title rows and envelope elements that a file may have besides the known ones.
	Rules client.FileRules
	// Agents is required for pacs.008. If it is nil, such a file uses the result of FindAgents, unless that is nil or empty.
	Agents     AgentMap
	FindAgents func() (AgentMap, error)
	// TimeZone is that of dates and times without a zone. If it is nil, such a time of settlement is an error, and the
	// machine's zone applies to a CSV row.
	TimeZone *time.Location
	// InstantTimeout, unless 0, gives a transaction with the local instrument INST a deadline: that long after its
	// AccptncDtTm, or else after its CreDtTm.
	InstantTimeout time.Duration
	// IsStatusRequest accepts only pacs.028, in place of the other messages. Its payments have only Original and Query.
	IsStatusRequest bool
	// isCarriedDocument accepts only the messages of ReadCarriedDocument.
	isCarriedDocument bool
	// Charset, unless empty, is the encoding that the transport names. It overrides the XML declaration.
	Charset string
	// CheckProgress, unless nil, precedes each transaction and each token around them in XML. An error ends the reading.
	CheckProgress func(Progress) error
	// NowMs is the time after which a date in a CSV row is in the future. 0 means the present.
	NowMs int64
}

// Progress is what a reader has passed to its Handler before Line. PaymentCount omits interim statuses.
type Progress struct{ Line, PaymentCount, ProblemCount int }

// Payment is one CSV row or ISO 20022 transaction.
type Payment struct {
	// Line is the line of the file on which the payment starts, counted from 1.
	Line int
	// Operation is a transfer. That of a return has the return's own ID, amount and direction, and lacks an account
	// whose agent the file does not name. For the answer to a hold it has only the kind, accept or reject, and the
	// reason.
	Operation  client.Operation
	References References
	// Original is nil unless the payment is a return or an answer.
	Original *Original
	// IsInterim marks a status that leaves its hold open. The payment then has no other field than Line.
	IsInterim bool
	// Query is nil unless the payment is from a status request.
	Query *StatusQuery
	// WrittenAtMs is the creation time that the file states. That of Operation is later for a forward-dated payment.
	WrittenAtMs int64
	// The payment settles from NotBeforeMs on and before DeadlineMs. SettlementDayEndMs is the end of its settlement
	// date. Each is 0 if the file does not state it.
	NotBeforeMs, DeadlineMs, SettlementDayEndMs int64
	// HasDirectoryAccounts means that the accounts are from Options.FindAgents, which may have had others when the payment
	// was first sent. AccountProblem, unless empty, is why it has none now; Operation then has no accounts.
	HasDirectoryAccounts bool
	AccountProblem       string
}

// Amount is minor units of a currency.
type Amount struct {
	MinorUnits int64
	Currency   string
}

// Original is what a return or an answer says about its payment. It has at least one reference.
type Original struct {
	UETR, TransactionID, EndToEndID, InstructionID string
	// ClearingReference is HEIGHT-INDEX if the file has it from a statement or a status report of this network.
	ClearingReference         string
	MessageID, SettlementDate string
	Amount                    Amount
	// PayerAgent and PayeeAgent are the stated agents of the payment whose accounts the reader does not know.
	PayerAgent, PayeeAgent Agent
	Correspondents         []Correspondent
	// SettlementAccount is the SttlmAcct of a return whose accounts the reader does not know, or "". Unless
	// IsSettlementAccountKnown, it only has the form of an account, and may be one in an agent's own books.
	SettlementAccount        string
	IsSettlementAccountKnown bool
}

// GetReference returns the reference that names the payment best.
func (o *Original) GetReference() string {
	return cmp.Or(o.UETR, o.TransactionID, o.EndToEndID, o.InstructionID)
}

// References identify an ISO 20022 transaction in a status report. They are empty for CSV.
type References struct {
	MessageID, MessageName                         string
	InstructionID, EndToEndID, TransactionID, UETR string
}

// Problem is a reason why a file cannot be imported.
type Problem struct {
	Line    int    `json:"line"`
	Message string `json:"message"`
}

func (p *Problem) Error() string { return fmt.Sprintf("line %d: %s", p.Line, p.Message) }

// Handler receives a file's contents in order, one call at a time.
type Handler interface {
	// HandlePayment receives a payment whose fields are valid. An error ends the reading.
	HandlePayment(payment *Payment) error
	HandleProblem(problem Problem)
	// HandleNotice receives a remark that does not prevent the import.
	HandleNotice(notice string)
}

// Read passes every payment and problem of a CSV or XML file to handler. It reads on after a
// problem unless the file's structure is broken. It returns only errors of input and of handler.
func Read(input io.Reader, options Options, handler Handler) error {
	if separator := options.DecimalSeparator; separator != "" && separator != "." && separator != "," {
		return fmt.Errorf(`decimal separator %q must be "." or ","`, separator)
	}
	source, err := openTextSource(input, options.Charset)
	if err != nil {
		return reportFileProblem(handler, err)
	}
	prefix, peekErr := source.Peek(prefixBytes) // A read error recurs below.
	if errors.Is(peekErr, io.EOF) && len(bytes.TrimSpace(prefix)) == 0 {
		handler.HandleProblem(Problem{1, "the file is empty"})
		return nil
	}
	read := readCSV
	if bytes.HasPrefix(bytes.TrimSpace(prefix), []byte("<")) {
		read = readXML
	}
	if bytes.IndexByte(prefix, 0) >= 0 {
		handler.HandleProblem(Problem{1, "the file contains NUL bytes, as a workbook or UTF-16 without a byte order mark " +
			"does; save it as UTF-8 text"})
		return nil
	}
	pipeline := &pipelinedHandler{target: handler}
	err = read(source, options, pipeline)
	return reportFileProblem(handler, cmp.Or(pipeline.finish(), err))
}

// reportFileProblem passes a Problem to handler, and returns any other error.
func reportFileProblem(handler Handler, err error) error {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		handler.HandleProblem(*problem)
		return nil
	}
	return err
}

// textSource is a file as UTF-8 text, with a limit on the bytes that one record may take.
type textSource struct {
	*bufio.Reader
	limit *recordLimit
	// hasKnownEncoding means that a byte order mark or Options.Charset has determined the encoding.
	hasKnownEncoding bool
}

var errRecordTooLong = fmt.Errorf("the record has more than %d bytes", maxRecordBytes)

// endOfFileMarker is Ctrl-Z, which Windows tools such as `copy` append to a text file.
const endOfFileMarker = 0x1a

type recordLimit struct {
	input     *bufio.Reader
	byteCount int
}

func (l *recordLimit) Read(buffer []byte) (int, error) {
	if l.byteCount > maxRecordBytes {
		return 0, errRecordTooLong
	}
	count, err := l.input.Read(buffer)
	l.byteCount += count
	if count > 0 && buffer[count-1] == endOfFileMarker {
		if _, peekErr := l.input.Peek(1); peekErr != nil {
			return count - 1, peekErr
		}
	}
	return count, err
}

func newTextSource(input io.Reader) textSource {
	bufferBytes := 1 << 16
	if text, isInMemory := input.(*bytes.Reader); isInMemory { // A service reads thousands of short messages a second.
		bufferBytes = min(bufferBytes, max(text.Len()+1, prefixBytes))
	}
	encoded := bufio.NewReaderSize(input, bufferBytes)
	prefix, _ := encoded.Peek(len("\ufeff")) // A read error recurs in the next read.
	hasMark := slices.ContainsFunc([]string{"\ufeff", "\xff\xfe", "\xfe\xff"}, func(mark string) bool {
		return bytes.HasPrefix(prefix, []byte(mark))
	})
	limit := &recordLimit{input: encoded}
	if hasMark {
		limit.input = bufio.NewReader(transform.NewReader(encoded, unicode.BOMOverride(transform.Nop)))
	}
	return textSource{bufio.NewReaderSize(limit, min(bufferBytes, readAheadBytes)), limit, hasMark}
}

func (s textSource) startRecord() { s.limit.byteCount = 0 }

// reportPayment passes on the errors of a payment's fields or, if there are none, the payment.
func reportPayment(handler Handler, payment *Payment, fieldErrors ...error) error {
	if cmp.Or(fieldErrors...) == nil {
		return handler.HandlePayment(payment)
	}
	for _, err := range fieldErrors {
		if err != nil {
			handler.HandleProblem(Problem{payment.Line, err.Error()})
		}
	}
	return nil
}

// validateOperation returns the problem of a payment as a whole, whose fields are valid.
func (p *Payment) validateOperation() error {
	if p.IsInterim {
		return nil
	}
	operation := p.Operation
	if p.Original != nil || p.AccountProblem != "" { // The original supplies what the file lacks.
		operation.Kind = client.KindTransfer
		operation.ID = cmp.Or(operation.ID, "id")
		operation.Debit = cmp.Or(operation.Debit, "firm/debit")
		operation.Credit = cmp.Or(operation.Credit, "firm/credit")
		operation.Currency = cmp.Or(operation.Currency, "XXX")
		operation.Amount = cmp.Or(operation.Amount, 1)
		operation.CreatedAtMs = cmp.Or(operation.CreatedAtMs, 1)
	}
	return operation.Validate()
}

// findCurrency looks up a code in any letter case.
func (o *Options) findCurrency(code string) (client.Currency, error) {
	currency, isKnown := o.Currencies[strings.ToUpper(code)]
	if !isKnown {
		return currency, fmt.Errorf("currency %.16q is not one of this network's: %s", code,
			strings.Join(slices.Sorted(maps.Keys(o.Currencies)), ", "))
	}
	return currency, nil
}
