package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/backoffice/report"
)

// readFirmMessage returns the operation that carries the request's document to another firm.
func (g *Gateway) readFirmMessage(c *call) (message client.Operation, err error) {
	message = client.Operation{
		Kind: client.KindMessage, ID: c.request.PathValue("id"), Debit: c.query.Get("from"), Credit: c.query.Get("to"),
	}
	createdAt, err := time.Parse(time.RFC3339, c.query.Get("created_at"))
	if err != nil {
		return message, newParameterError("created_at", "must be a time in RFC 3339")
	}
	message.CreatedAtMs = createdAt.UnixMilli()
	body, charset, err := g.readXMLBody(c)
	if err != nil {
		return message, err
	}
	options := paymentfile.Options{Rules: g.config.Options.Rules, Charset: charset}
	if message.Details, err = paymentfile.ReadCarriedDocument(body, options); err == nil {
		err = cmp.Or(chain.ValidateAccount("from", message.Debit), chain.ValidateAccount("to", message.Credit),
			message.Validate())
	}
	if err != nil {
		return message, newError(http.StatusUnprocessableEntity, "%v", err)
	}
	return message, nil
}

func (g *Gateway) putFirmMessage(c *call) error {
	message, err := g.readFirmMessage(c)
	if err != nil {
		return err
	}
	s, err := g.startSettlement(c)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(c.request.Context(), s.deadline)
	defer cancel()
	receipt, err := g.client.Submit(ctx, message)
	if _, isPending := errors.AsType[*client.PendingError](err); isPending {
		writeJSON(c.writer, http.StatusAccepted, &resultFields{
			ID: message.ID, Status: importer.StateUnknown, Outcome: importer.OutcomePending,
			Reason: report.Reason{ReasonText: err.Error()},
		})
		return nil
	} else if err != nil {
		return newError(http.StatusUnprocessableEntity, "%v", err)
	}
	result := resultFields{
		ID: message.ID, Status: importer.StateSettled, Outcome: receipt.Result.Outcome.String(),
		Position: history.FormatPosition(receipt.GetPosition(), g.getIncarnation()),
	}
	if receipt.Result.Outcome != client.OutcomeSettled {
		result.Status = importer.StateFailed
	}
	if receipt.Result.Reason != client.ReasonNone {
		result.Reason.Reason = receipt.Result.Reason.String()
	}
	body := c.getBuffer()
	startObject(body, &result)
	if s.hasReceipts {
		_ = g.newReceiptFinder(c).writeReceipt(body, "receipt", receipt) // Only an overload omits it.
	}
	body.WriteString("}\n")
	writeBody(c.writer, http.StatusOK, mediaTypeJSON, body.Bytes())
	return nil
}
