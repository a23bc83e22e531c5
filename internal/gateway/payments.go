package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/money"
)

// paymentInput has the columns of a CSV payment file, and is the same payment as a row with its values.
type paymentInput struct {
	ID        string `json:"id,omitempty"`
	CreatedAt string `json:"created_at"`
	Debit     string `json:"debit_account"`
	Credit    string `json:"credit_account"`
	Amount    string `json:"amount"`
	Currency  string `json:"currency"`
	Memo      string `json:"memo,omitempty"`
	// ExpiresAt is the only field that is no column.
	ExpiresAt string `json:"expires_at,omitempty"`
}

// convertPayment returns the payment, or the problems of its fields by their names.
func (p *paymentInput) convertPayment(currencies money.Currencies) (payment paymentfile.Payment, problems []problem) {
	checkField := func(name string, err error) {
		if err != nil {
			problems = append(problems, problem{Field: name, Message: err.Error()})
		}
	}
	operation := client.Operation{
		Kind: client.KindTransfer, ID: p.ID, Debit: p.Debit, Credit: p.Credit, Currency: p.Currency, Memo: p.Memo,
	}
	checkField("id", chain.ValidateID(p.ID))
	if iso20022.IsPlaceholder(p.ID) {
		checkField("id", fmt.Errorf("id %.64q is a placeholder, which cannot identify a payment", p.ID))
	}
	parseTime := func(name, text string) int64 {
		instant, err := time.Parse(time.RFC3339, text)
		if err != nil || instant.UnixMilli() <= 0 {
			checkField(name, fmt.Errorf("%s %.40q must be a time after 1970 in RFC 3339", name, text))
		}
		return instant.UnixMilli()
	}
	operation.CreatedAtMs = parseTime("created_at", p.CreatedAt)
	if p.ExpiresAt != "" {
		payment.DeadlineMs = parseTime("expires_at", p.ExpiresAt)
	}
	checkField("debit_account", chain.ValidateAccount("debit_account", p.Debit))
	checkField("credit_account", chain.ValidateAccount("credit_account", p.Credit))
	if currency, isKnown := currencies[p.Currency]; isKnown {
		var err error
		operation.Amount, err = money.ParseAmount(p.Amount, currency)
		if err == nil && operation.Amount == 0 {
			err = errors.New("amount must be positive")
		}
		checkField("amount", err)
	} else {
		checkField("currency", fmt.Errorf("currency %.16q is not one of this network's", p.Currency))
	}
	if problems == nil { // No other field remains.
		checkField("memo", operation.Validate())
	}
	payment.Operation = operation
	payment.WrittenAtMs = operation.CreatedAtMs
	return payment, problems
}

func (g *Gateway) decodeBody(c *call, target any) error {
	body, err := g.readBody(c)
	if err != nil {
		return err
	}
	return c.decodeJSON(body, target)
}

// decodeOptionalBody leaves target unchanged if the body is empty. Only reading tells that of a chunked one.
func (g *Gateway) decodeOptionalBody(c *call, target any) error {
	body, err := g.readBody(c)
	if err != nil || len(body) == 0 {
		return err
	}
	return c.decodeJSON(body, target)
}

// decodeJSON ignores the charset, since JSON is always UTF-8 (RFC 8259), and refuses bytes that are not.
func (c *call) decodeJSON(body []byte, target any) error {
	if _, err := c.parseContentType(mediaTypeJSON); err != nil {
		return err
	}
	err := jsonv2.Unmarshal(body, target, jsonv2.RejectUnknownMembers(true))
	if refusal, isRefusal := errors.AsType[*requestError](err); isRefusal {
		return refusal
	} else if err != nil {
		return newInputError(http.StatusBadRequest, convertJSONError(err))
	}
	return nil
}

var indexPattern = regexp.MustCompile(`/(\d+)`)

// convertJSONError names the field in the form payments[2].amount.
func convertJSONError(err error) problem {
	var pointer jsontext.Pointer
	message := "has the wrong JSON type; every value of a payment is a string"
	if semanticError, isSemantic := errors.AsType[*jsonv2.SemanticError](err); isSemantic {
		pointer = semanticError.JSONPointer
		if errors.Is(err, jsonv2.ErrUnknownName) {
			message = "is not a known field"
		}
	} else if syntaxError, isSyntactic := errors.AsType[*jsontext.SyntacticError](err); isSyntactic {
		pointer = syntaxError.JSONPointer
		message = fmt.Sprintf("is not valid JSON at byte %d: %.200v", syntaxError.ByteOffset, syntaxError.Err)
	} else {
		message = "is empty or truncated"
	}
	field := indexPattern.ReplaceAllString(fmt.Sprintf("%.200s", pointer), "[$1]")
	field = strings.ReplaceAll(strings.TrimPrefix(field, "/"), "/", ".")
	return problem{Field: field, Message: cmp.Or(field, "the body") + " " + message}
}

func (g *Gateway) putPayment(c *call) error {
	var input paymentInput
	if err := g.decodeBody(c, &input); err != nil {
		return err
	}
	id := c.request.PathValue("id")
	if input.ID != "" && input.ID != id {
		return newInputError(http.StatusUnprocessableEntity, problem{
			Field: "id", Message: fmt.Sprintf("id %.64q differs from %.64q in the path", input.ID, id),
		})
	}
	input.ID = id
	s, err := g.settleInputs(c, []paymentInput{input}, func(_ int, field string) string { return field })
	if err == nil {
		g.writeResults(c, s, false)
	}
	return err
}

// paymentList ends its decoding at the first payment beyond maxPayments.
type paymentList []paymentInput

func (l *paymentList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '[' {
		return jsonv2.UnmarshalDecode(decoder, (*[]paymentInput)(l))
	}
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		*l = append(*l, paymentInput{})
		if err = jsonv2.UnmarshalDecode(decoder, &(*l)[len(*l)-1]); err == nil {
			err = checkPaymentCount(len(*l))
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}

func (g *Gateway) postPayments(c *call) error {
	var input struct {
		Payments paymentList `json:"payments"`
	}
	if err := g.decodeBody(c, &input); err != nil {
		return err
	}
	if len(input.Payments) == 0 {
		return newInputError(http.StatusUnprocessableEntity, problem{Field: "payments", Message: "payments is empty"})
	}
	s, err := g.settleInputs(c, input.Payments, func(index int, field string) string {
		return strings.TrimSuffix(fmt.Sprintf("payments[%d].%s", index, field), ".")
	})
	if err == nil {
		g.writeResults(c, s, true)
	}
	return err
}

// settleInputs settles payments from JSON.
func (g *Gateway) settleInputs(c *call, inputs []paymentInput, formatPath pathFormatter) (*settlement, error) {
	s, err := g.startSettlement(c)
	if err != nil {
		return nil, err
	}
	var payments []paymentfile.Payment
	var problems []problem
	for index := 0; index < len(inputs) && len(problems) < maxReportedProblems; index++ {
		payment, fieldProblems := inputs[index].convertPayment(s.options.Currencies)
		payment.Line = index + 1
		payments = append(payments, payment)
		for _, p := range fieldProblems {
			p.Field = formatPath(index, p.Field)
			problems = append(problems, p)
		}
	}
	if problems != nil {
		return nil, newInputError(http.StatusUnprocessableEntity, problems...)
	}
	return s, g.settleList(c, s, payments, formatPath)
}

const byteOrderMark = "\ufeff"

// isXML reports whether body is what paymentfile.Read takes for XML in UTF-8. It would read any other text as CSV.
func isXML(body []byte) bool {
	const maxPrefixBytes = 256
	prefix := bytes.TrimPrefix(body[:min(len(body), maxPrefixBytes)], []byte(byteOrderMark))
	return bytes.HasPrefix(bytes.TrimSpace(prefix), []byte("<"))
}

// readXMLBody returns the body, and the charset of its Content-Type or "".
func (g *Gateway) readXMLBody(c *call) (body []byte, charset string, err error) {
	if charset, err = c.parseContentType(mediaTypeXML, "text/xml"); err != nil {
		return nil, "", err
	}
	if body, err = g.readBody(c); err != nil {
		return nil, "", err
	}
	var message string
	switch {
	case !isXML(body) || strings.HasPrefix(strings.ToUpper(charset), "UTF-16"):
		message = "the body must be XML in UTF-8"
	// Some HTTP libraries add a charset by default. Following it would garble the names.
	case charset != "" && !paymentfile.IsUTF8Label(charset) && !bytes.HasPrefix(body, []byte(byteOrderMark)) &&
		utf8.Valid(body) && utf8.RuneCount(body) < len(body):
		message = fmt.Sprintf("the body is in UTF-8, and the header Content-Type has the charset %.40q", charset)
	default:
		return body, charset, nil
	}
	return nil, "", newInputError(http.StatusBadRequest, problem{Line: 1, Message: message})
}

func convertLineProblem(p paymentfile.Problem, _ string) problem {
	return problem{Line: p.Line, Message: p.Message}
}

func (g *Gateway) postMessage(c *call) error {
	body, charset, err := g.readXMLBody(c)
	if err != nil {
		return err
	}
	s, err := g.startSettlement(c)
	if err != nil {
		return err
	}
	validateInput := func(ctx context.Context) (*importer.File, error) {
		g.prepareReading(ctx, &s.options, charset)
		return g.importer.Validate(ctx, bytes.NewReader(body), s.options)
	}
	if err := g.settlePayments(c, s, validateInput, convertLineProblem); err != nil {
		return err
	}
	if c.accepts(mediaTypeJSON) {
		g.writeResults(c, s, true)
	} else {
		g.writeStatusReport(c.writer, s.results)
	}
	return nil
}

func (g *Gateway) writeStatusReport(writer http.ResponseWriter, results []*importer.Result) {
	writer.Header().Set("Content-Type", mediaTypeXML)
	writer.WriteHeader(getStatusCode(results))
	output := report.NewPacs002Results(writer, g.getIncarnation())
	for _, result := range results {
		_ = output.WriteResult(result) // These fail only if the caller has disconnected.
	}
	_ = output.Finish()
}
