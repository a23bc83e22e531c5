package gateway

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"unicode/utf8"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/money"
)

const (
	maxReferenceLength = 140
	// searchCostBytes is reserved for the payments of a search, besides their details.
	searchCostBytes = 2 << 20
)

func (g *Gateway) findPayments(c *call) error {
	reference := c.query.Get("reference")
	if reference == "" || utf8.RuneCountInString(reference) > maxReferenceLength {
		return newParameterError("reference", "must have 1 to %d characters", maxReferenceLength)
	}
	hasReceipts, err := c.parseBoolean("receipts", true)
	if err != nil {
		return err
	}
	if err := g.reserveMemory(c, searchCostBytes); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), defaultWait)
	defer cancel()
	options := g.config.Options
	g.chargeSearches(c, &options)
	search, err := g.importer.FindPayments(ctx, reference, options)
	if err != nil {
		return err
	}
	currencies := make(money.Currencies)
	for _, found := range search.Payments {
		entry := found.Entry
		if entry.HasUnreadableDetails {
			if err := g.keys.checkKeysAt(c, entry.Cursor.Height); err != nil {
				return err
			}
		}
		if entry.Currency == "" { // A cancel has none.
			continue
		}
		if currencies[entry.Currency], err = g.findCurrency(entry.Currency, entry.Cursor.Height); err != nil {
			return err
		}
	}
	view := report.FormatSearch(&search, currencies, g.getIncarnation())
	finder := g.newReceiptFinder(c)
	for index, found := range search.Payments {
		if hasReceipts && found.HasOwnReceipt() && finder.byteCount < maxReceiptBytes {
			receipt, err := finder.findReceipt(found.Position)
			if err == nil {
				view.Payments[index].Receipt, err = finder.appendReceipt(nil, receipt)
			}
			if err != nil && !errors.Is(err, history.ErrNoProof) {
				return err
			}
		}
	}
	body := c.getBuffer()
	encodeJSON(body, view)
	body.WriteByte('\n')
	if err := g.reserveMemory(c, int64(body.Cap())); err != nil { // A slow caller keeps it.
		return err
	}
	writeBody(c.writer, http.StatusOK, mediaTypeJSON, body.Bytes())
	return nil
}

// statusRequest is the paymentfile.Handler of a pacs.028.
type statusRequest struct {
	payments []*paymentfile.Payment
	problems []problem
}

func (r *statusRequest) HandlePayment(payment *paymentfile.Payment) error {
	r.payments = append(r.payments, payment)
	return nil
}

func (r *statusRequest) HandleProblem(p paymentfile.Problem) {
	r.problems = append(r.problems, convertLineProblem(p, ""))
}

func (*statusRequest) HandleNotice(string) {}

func (g *Gateway) postStatusRequest(c *call) error {
	body, charset, err := g.readXMLBody(c)
	if err != nil {
		return err
	}
	options, err := g.getOptions()
	if err != nil {
		return err
	}
	options.IsStatusRequest = true
	ctx, cancel := context.WithTimeout(c.request.Context(), defaultWait)
	defer cancel()
	g.prepareReading(ctx, &options, charset)
	var request statusRequest
	if err := paymentfile.Read(bytes.NewReader(body), options.Options, &request); err != nil {
		return err
	} else if request.problems != nil {
		return newInputError(http.StatusUnprocessableEntity, request.problems...)
	}
	if err := g.reserveMemory(c, int64(len(request.payments))*paymentCostBytes); err != nil {
		return err
	}
	results, err := g.importer.AnswerStatusRequests(ctx, request.payments, options)
	if err == nil {
		g.writeStatusReport(c.writer, results)
	}
	return err
}
