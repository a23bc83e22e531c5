package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
func readFirmMessage(c *call, body []byte, options paymentfile.Options) (message client.Operation, err error) {
	message = client.Operation{
		Kind: client.KindMessage, ID: c.request.PathValue("id"), Debit: c.query.Get("from"), Credit: c.query.Get("to"),
	}
	createdAt, err := time.Parse(time.RFC3339, c.query.Get("created_at"))
	if err != nil {
		return message, newParameterError("created_at", "must be a time in RFC 3339")
	}
	message.CreatedAtMs = createdAt.UnixMilli()
	message.Details, err = paymentfile.ReadCarriedDocument(body, options)
	if errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled) {
		return message, err
	} else if err == nil {
		err = cmp.Or(chain.ValidateAccount("from", message.Debit), chain.ValidateAccount("to", message.Credit),
			message.Validate())
	}
	if idTimeMs, isGenerated := chain.ParseGeneratedID(message.ID); isGenerated && idTimeMs != message.CreatedAtMs {
		err = fmt.Errorf("id %q has the form of an ID that was generated at another time than created_at", message.ID)
	}
	if err != nil {
		return message, newError(http.StatusUnprocessableEntity, "%v", err)
	}
	return message, nil
}

// writeMessageConflict responds with a conflict if the ID of message identifies a payment, and the ledger would not
// notice. A message has no alias, and the ledger forgets.
func (g *Gateway) writeMessageConflict(
	ctx context.Context, c *call, message *client.Operation, options importer.Options,
) (isUsed bool, err error) {
	found, err := g.importer.FindState(ctx, message.ID, options)
	if err != nil || found.Entry == nil {
		return false, err
	}
	key := client.LookupKey{Signer: g.config.Importer.Signer, ID: message.ID, CreatedAtMs: message.CreatedAtMs}
	if _, err := g.client.GetOperationStatus(ctx, key); err == nil || ctx.Err() != nil {
		return false, ctx.Err()
	}
	position := client.Position{Height: found.Entry.Cursor.Height, Index: found.Entry.Cursor.Index}
	writeJSON(c.writer, http.StatusOK, &resultFields{
		ID: message.ID, Status: importer.StateFailed, Outcome: importer.OutcomeConflict,
		Position: history.FormatPosition(position, g.getIncarnation()),
	})
	return true, nil
}

// submitMessage returns the receipt of the original also if release 0.4.0 has sent message.
func submitMessage(ctx context.Context, config *importer.Config, message *client.Operation) (*client.Receipt, error) {
	receipt, err := config.Client.Submit(ctx, *message)
	if err != nil || receipt.Result.Outcome != client.OutcomeConflict {
		return receipt, err
	}
	original, err := config.Client.FetchOriginal(ctx, receipt)
	if err == nil && original.Operation.CreatedAtMs == message.CreatedAtMs &&
		importer.IsEarlierFormOfMessage(config.Client.GetKeyring(), config.Verifier, original, message) {
		return original, nil
	}
	return receipt, err
}

func (g *Gateway) putFirmMessage(c *call) error {
	body, charset, err := g.readXMLBody(c)
	if err != nil {
		return err
	}
	s, err := g.startSettlement(c)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(c.request.Context(), s.deadline)
	defer cancel()
	g.prepareReading(ctx, &s.options, charset)
	message, err := readFirmMessage(c, body, s.options.Options)
	if err != nil {
		return err
	}
	if isUsed, err := g.writeMessageConflict(ctx, c, &message, s.options); isUsed || err != nil {
		return err
	}
	receipt, err := submitMessage(ctx, &g.config.Importer, &message)
	_, isPending := errors.AsType[*client.PendingError](err)
	_, isRefusal := errors.AsType[*client.RefusalError](err) // A faulty validator can refuse a batch and still forward it.
	refused, isRefusedCopy := errors.AsType[*client.RefusedCopyError](err)
	switch {
	case isRefusedCopy && refused.Receipt.Result.Reason == client.ReasonCreatedTooLongAgo:
		return newFieldError("created_at", "is before the ID retention period; an earlier request may have sent the message")
	case isPending || isRefusal:
		writeJSON(c.writer, http.StatusAccepted, &resultFields{
			ID: message.ID, Status: importer.StateUnknown, Outcome: importer.OutcomePending,
			Reason: report.Reason{ReasonText: err.Error()},
		})
		return nil
	case err != nil: // The request is valid, so the cause is the gateway's.
		return err
	}
	status := importer.Status{Outcome: receipt.Result.Outcome.String(), Position: receipt.GetPosition()}
	result := resultFields{
		ID: message.ID, Status: status.GetState(), Outcome: status.Outcome,
		Position: history.FormatPosition(status.Position, g.getIncarnation()),
	}
	if receipt.Result.Reason != client.ReasonNone {
		result.Reason.Reason = receipt.Result.Reason.String()
	}
	output := c.getBuffer()
	startObject(output, &result)
	if s.hasReceipts {
		_ = g.newReceiptFinder(c).writeReceipt(output, "receipt", receipt) // Only an overload omits it.
	}
	output.WriteString("}\n")
	writeBody(c.writer, getStatusCode([]*importer.Result{{Status: status}}), mediaTypeJSON, output.Bytes())
	return nil
}
