package gateway

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/strict"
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
	createdAt, err := time.Parse(time.RFC3339, p.CreatedAt)
	if operation.CreatedAtMs = createdAt.UnixMilli(); err != nil || operation.CreatedAtMs <= 0 {
		checkField("created_at", fmt.Errorf("created_at %.40q must be a time after 1970 in RFC 3339", p.CreatedAt))
	}
	checkField("debit_account", chain.ValidateAccount("debit_account", p.Debit))
	checkField("credit_account", chain.ValidateAccount("credit_account", p.Credit))
	if currency, isKnown := currencies[p.Currency]; isKnown {
		operation.Amount, err = money.ParseAmount(p.Amount, currency)
		checkField("amount", err)
	} else {
		checkField("currency", fmt.Errorf("currency %.16q is not one of this network's", p.Currency))
	}
	if problems == nil {
		checkField("", operation.Validate())
	}
	return paymentfile.Payment{Operation: operation, WrittenAtMs: operation.CreatedAtMs}, problems
}

func (g *Gateway) decodeBody(c *call, target any) error {
	body, err := g.readBody(c, mediaTypeJSON)
	if err != nil {
		return err
	}
	if err := strict.DecodeJSON(body, target); err != nil {
		return newInputError(http.StatusBadRequest, problem{Message: fmt.Sprintf("%.500s", err)})
	}
	return nil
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
	s, err := g.settleInputs(c, []paymentInput{input}, func(int) string { return "" })
	if err == nil {
		writeJSON(c.writer, s.getStatusCode(), g.buildViews(c.request.Context(), s)[0])
	}
	return err
}

func (g *Gateway) postPayments(c *call) error {
	var input struct {
		Payments []paymentInput `json:"payments"`
	}
	if err := g.decodeBody(c, &input); err != nil {
		return err
	}
	if len(input.Payments) == 0 {
		return newInputError(http.StatusUnprocessableEntity, problem{Field: "payments", Message: "payments is empty"})
	}
	s, err := g.settleInputs(c, input.Payments, func(index int) string { return fmt.Sprintf("payments[%d]", index) })
	if err == nil {
		writeJSON(c.writer, s.getStatusCode(), resultList{g.buildViews(c.request.Context(), s)})
	}
	return err
}

// settleInputs settles payments from JSON. formatPath returns the path of the input at index in the request's body.
func (g *Gateway) settleInputs(c *call, inputs []paymentInput, formatPath func(index int) string) (*settlement, error) {
	s, err := g.startSettlement(c)
	if err != nil {
		return nil, err
	}
	if err := checkPaymentCount(len(inputs)); err != nil {
		return nil, err
	}
	payments := make([]paymentfile.Payment, len(inputs))
	var problems []problem
	for index := range inputs {
		var fieldProblems []problem
		payments[index], fieldProblems = inputs[index].convertPayment(s.options.Currencies)
		payments[index].Line = index + 1
		for _, p := range fieldProblems {
			p.Field = strings.Trim(formatPath(index)+"."+p.Field, ".")
			problems = append(problems, p)
		}
	}
	if problems != nil {
		return nil, newInputError(http.StatusUnprocessableEntity, problems...)
	}
	s.validateInput = func(ctx context.Context) (*importer.File, error) {
		return g.importer.ValidatePayments(ctx, payments, s.options)
	}
	s.convertProblem = func(p paymentfile.Problem) problem {
		return problem{Field: formatPath(p.Line - 1), Message: p.Message}
	}
	return s, g.settlePayments(c, s)
}

// isXML reports whether body is what paymentfile.Read takes for XML in UTF-8. It would read any other text as CSV.
func isXML(body []byte) bool {
	const maxPrefixBytes = 256
	prefix := bytes.TrimPrefix(body[:min(len(body), maxPrefixBytes)], []byte("\ufeff"))
	return bytes.HasPrefix(bytes.TrimSpace(prefix), []byte("<"))
}

func (g *Gateway) postMessage(c *call) error {
	body, err := g.readBody(c, mediaTypeXML, "text/xml")
	if err != nil {
		return err
	}
	if !isXML(body) {
		return newInputError(http.StatusBadRequest, problem{Line: 1, Message: "the body must be XML in UTF-8"})
	}
	s, err := g.startSettlement(c)
	if err != nil {
		return err
	}
	acceptsJSON := strings.HasPrefix(c.request.Header.Get("Accept"), mediaTypeJSON)
	s.hasReceipts = s.hasReceipts && acceptsJSON
	s.validateInput = func(ctx context.Context) (*importer.File, error) {
		return g.importer.Validate(ctx, bytes.NewReader(body), s.options)
	}
	s.convertProblem = func(p paymentfile.Problem) problem { return problem{Line: p.Line, Message: p.Message} }
	if err := g.settlePayments(c, s); err != nil {
		return err
	}
	if acceptsJSON {
		writeJSON(c.writer, s.getStatusCode(), resultList{g.buildViews(c.request.Context(), s)})
		return nil
	}
	c.writer.Header().Set("Content-Type", mediaTypeXML)
	c.writer.WriteHeader(s.getStatusCode())
	output := report.NewPacs002Results(c.writer)
	for _, result := range s.results {
		_ = output.WriteResult(result) // These fail only if the caller has disconnected.
	}
	_ = output.Finish()
	return nil
}
