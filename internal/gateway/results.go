package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/report"
)

const (
	// receiptTimeout bounds the search for a request's receipts, which follows its wait.
	receiptTimeout = 5 * time.Second
	// maxReceiptBytes bounds the receipts of a response. That of each leg has its whole group.
	maxReceiptBytes = 16 << 20
	// prepaidReceiptBytes hold two receipts of 120 validators. They need no reservation, which overload could refuse
	// after the payment, since they are written at once.
	prepaidReceiptBytes = 32 << 10
)

// resultFields is an importer.Result without its receipts.
type resultFields struct {
	ID      string `json:"id,omitempty"`
	Status  string `json:"status"`
	Outcome string `json:"outcome"`
	report.Reason
	Position string `json:"position,omitempty"`
}

// writeResults responds with {"results": [...]} if isList, and otherwise with the only result.
func (g *Gateway) writeResults(c *call, s *settlement, isList bool) {
	finder := g.newReceiptFinder(c)
	body := c.getBuffer()
	if isList {
		body.WriteString(`{"results":[`)
	}
	for index, result := range s.results {
		if index > 0 {
			body.WriteByte(',')
		}
		startObject(body, &resultFields{
			ID: result.Operation.ID, Status: result.GetState(), Outcome: result.Outcome,
			Reason: report.FormatReason(&result.Status), Position: history.FormatPosition(result.Position, g.getIncarnation()),
		})
		// A failure leaves the status as it is, since the client has verified that.
		if s.hasReceipts && result.HasOwnReceipt() {
			if err := finder.writeReceipts(body, result); err != nil {
				body.WriteString(`,"receipt_error":`)
				encodeJSON(body, err.Error())
			}
		}
		body.WriteByte('}')
	}
	if isList {
		body.WriteString("]}")
	}
	body.WriteByte('\n')
	writeBody(c.writer, getStatusCode(s.results), mediaTypeJSON, body.Bytes())
}

// receiptFinder finds the receipts of one response.
type receiptFinder struct {
	*Gateway
	call      *call
	deadline  time.Time
	byteCount int
}

func (g *Gateway) newReceiptFinder(c *call) *receiptFinder {
	return &receiptFinder{Gateway: g, call: c, deadline: time.Now().Add(receiptTimeout)}
}

func (f *receiptFinder) writeReceipts(body *bytes.Buffer, result *importer.Result) (err error) {
	receipt := result.Receipt
	if receipt == nil || receipt.GetPosition() != result.Position {
		if receipt, err = f.findReceipt(result.Position); err != nil {
			return err
		}
	}
	if err = f.writeReceipt(body, "receipt", receipt); err != nil || receipt.Operation.Kind != chain.KindHold ||
		result.Outcome != importer.OutcomeSettled && result.Reason != importer.ReasonHoldReleased {
		return err
	}
	answer := result.Receipt
	if answer == nil || !answer.Operation.Kind.IsHoldAnswer() || !answer.Result.IsApplied() {
		answer, err = f.findAnswer(receipt)
	}
	if answer == nil {
		return err
	}
	return f.writeReceipt(body, "answer_receipt", answer)
}

// appendReceipt charges the receipt to the response.
func (f *receiptFinder) appendReceipt(buffer []byte, receipt *client.Receipt) ([]byte, error) {
	if f.byteCount >= maxReceiptBytes {
		return nil, fmt.Errorf("the response has more than %d bytes of receipts", maxReceiptBytes)
	}
	buffer = f.config.Importer.Verifier.AppendReceipt(buffer, receipt)
	f.byteCount += len(buffer)
	if f.byteCount <= prepaidReceiptBytes {
		return buffer, nil
	}
	return buffer, f.reserveMemory(f.call, receiptCostFactor*int64(len(buffer)))
}

// writeReceipt adds a member to the object that startObject has left open. An encoder would scan the receipt again.
func (f *receiptFinder) writeReceipt(body *bytes.Buffer, name string, receipt *client.Receipt) error {
	member, err := f.appendReceipt(append(body.AvailableBuffer(), `,"`+name+`":`...), receipt)
	if err == nil {
		body.Write(member)
	}
	return err
}

// writeReceiptAt writes nothing if the index has no proof of cursor, as for an entry that release 0.1.0 has indexed.
func (f *receiptFinder) writeReceiptAt(body *bytes.Buffer, cursor client.Cursor) error {
	receipt, err := f.findReceipt(client.Position{Height: cursor.Height, Index: cursor.Index})
	if errors.Is(err, history.ErrNoProof) {
		return nil
	} else if err != nil {
		return err
	}
	return f.writeReceipt(body, "receipt", receipt)
}

func (f *receiptFinder) useIndex(minHeight uint64, use func(*history.Index) error) error {
	ctx, cancel := context.WithDeadline(f.call.request.Context(), f.deadline)
	defer cancel()
	return f.importer.UseLookups(ctx, minHeight, use)
}

// findReceipt returns a receipt from the index, which has verified its block and checks the checksum of its record.
func (f *receiptFinder) findReceipt(position client.Position) (receipt *client.Receipt, err error) {
	err = f.useIndex(position.Height, func(index *history.Index) error {
		receipt, err = index.GetReceipt(client.Cursor{Height: position.Height, Index: position.Index})
		return err
	})
	return receipt, err
}

// findAnswer returns the receipt of the accept or reject of a hold that has ended in the index, or nil if it has expired.
func (f *receiptFinder) findAnswer(opening *client.Receipt) (*client.Receipt, error) {
	hold := &client.Entry{
		Cursor: client.Cursor{Height: opening.Commit.Header.Height, Index: opening.Index}, Account: opening.Operation.Debit,
		ExpiresAtMs: opening.Operation.ExpiresAtMs, Signer: opening.Signer, ID: opening.Operation.ID,
	}
	if opening.Signer != f.config.Importer.Signer {
		hold.Account = opening.Operation.Credit
	}
	var end history.HoldEnd
	err := f.useIndex(0, func(index *history.Index) (err error) {
		end, err = index.FindHoldEnd(hold)
		return err
	})
	if err != nil || end.IsExpired {
		return nil, err
	} else if end.Answer == nil {
		return nil, errors.New("the index lacks the answer to the hold")
	}
	return f.findReceipt(client.Position{Height: end.Answer.Cursor.Height, Index: end.Answer.Cursor.Index})
}
