package gateway

import (
	"context"
	"encoding/json"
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
)

type resultList struct {
	Results []resultView `json:"results"`
}

// resultView is an importer.Result with its receipts.
type resultView struct {
	ID      string `json:"id,omitempty"`
	Status  string `json:"status"`
	Outcome string `json:"outcome"`
	report.Reason
	Position      string          `json:"position,omitempty"`
	Receipt       json.RawMessage `json:"receipt,omitempty"`
	AnswerReceipt json.RawMessage `json:"answer_receipt,omitempty"`
	ReceiptError  string          `json:"receipt_error,omitempty"`
}

func (g *Gateway) buildViews(c *call, s *settlement) []resultView {
	views := make([]resultView, len(s.results))
	finder := g.newReceiptFinder(c)
	for index, result := range s.results {
		views[index] = resultView{
			ID: result.Operation.ID, Status: result.GetState(), Outcome: result.Outcome,
			Reason: report.FormatReason(&result.Status), Position: report.FormatPosition(result.Position),
		}
		// A failure leaves the status as it is, since the client has verified that.
		if s.hasReceipts && result.HasOwnReceipt() {
			if err := finder.addReceipts(&views[index], result); err != nil {
				views[index].ReceiptError = err.Error()
			}
		}
	}
	return views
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

func (f *receiptFinder) addReceipts(view *resultView, result *importer.Result) (err error) {
	receipt := result.Receipt
	if receipt == nil || receipt.GetPosition() != result.Position {
		if receipt, err = f.findReceipt(result.Position); err != nil {
			return err
		}
	}
	if view.Receipt, err = f.exportReceipt(receipt); err != nil || receipt.Operation.Kind != chain.KindHold ||
		result.Outcome != importer.OutcomeSettled && result.Reason != importer.ReasonHoldReleased {
		return err
	}
	answer := result.Receipt
	if answer == nil || !answer.Operation.Kind.IsHoldAnswer() || !answer.Result.IsApplied() {
		answer, err = f.findAnswer(receipt)
	}
	if answer != nil {
		view.AnswerReceipt, err = f.exportReceipt(answer)
	}
	return err
}

func (f *receiptFinder) exportReceipt(receipt *client.Receipt) ([]byte, error) {
	if f.byteCount >= maxReceiptBytes {
		return nil, fmt.Errorf("the response has more than %d bytes of receipts", maxReceiptBytes)
	}
	document, err := f.config.Importer.Verifier.ExportReceipt(receipt)
	if err != nil {
		return nil, err
	}
	f.byteCount += len(document)
	if err := f.reserveMemory(f.call, receiptCostFactor*int64(len(document))); err != nil {
		return nil, err
	}
	return document, nil
}

// exportReceiptAt returns nil if the index has no proof of position, as for an entry that release 0.1.0 has indexed.
func (f *receiptFinder) exportReceiptAt(cursor client.Cursor) ([]byte, error) {
	receipt, err := f.findReceipt(client.Position{Height: cursor.Height, Index: cursor.Index})
	if errors.Is(err, history.ErrNoProof) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return f.exportReceipt(receipt)
}

func (f *receiptFinder) useIndex(minHeight uint64, use func(*history.Index) error) error {
	ctx, cancel := context.WithDeadline(f.call.request.Context(), f.deadline)
	defer cancel()
	return f.importer.UseLookups(ctx, minHeight, use)
}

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
