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
)

// receiptTimeout bounds the search for a request's receipts, which follows its wait.
const receiptTimeout = 5 * time.Second

// The values of statusView.Status. Only the first two are final.
const (
	statusSettled = "settled"
	statusFailed  = "failed"
	statusHeld    = "held"
	statusUnknown = "unknown"
)

type resultList struct {
	Results []resultView `json:"results"`
}

type resultView struct {
	ID string `json:"id,omitempty"`
	statusView
}

// statusView is an importer.Status with its receipts.
type statusView struct {
	Status     string `json:"status"`
	Outcome    string `json:"outcome"`
	Reason     string `json:"reason,omitempty"`
	ReasonCode string `json:"reason_code,omitempty"`
	ReasonText string `json:"reason_text,omitempty"`
	// Position is HEIGHT-INDEX, as in ClrSysRef.
	Position      string          `json:"position,omitempty"`
	Receipt       json.RawMessage `json:"receipt,omitempty"`
	AnswerReceipt json.RawMessage `json:"answer_receipt,omitempty"`
	ReceiptError  string          `json:"receipt_error,omitempty"`
}

// formatStatus says "failed" only for a final outcome: a payment that this request did not execute may be paid by another.
func formatStatus(status *importer.Status) statusView {
	view := statusView{
		Status: statusUnknown, Outcome: status.Outcome, Reason: status.Reason, ReasonCode: status.ReasonCode,
		ReasonText: status.ReasonText,
	}
	switch {
	case status.Outcome == importer.OutcomeSettled:
		view.Status = statusSettled
	case status.Outcome == importer.OutcomeHeld:
		view.Status = statusHeld
	case status.IsFinal():
		view.Status = statusFailed
	}
	if status.Position.Height != 0 {
		view.Position = fmt.Sprintf("%d-%d", status.Position.Height, status.Position.Index)
	}
	return view
}

func (g *Gateway) buildViews(ctx context.Context, s *settlement) []resultView {
	ctx, cancel := context.WithTimeout(ctx, receiptTimeout)
	defer cancel()
	finder := receiptFinder{Gateway: g}
	views := make([]resultView, len(s.results))
	for index, result := range s.results {
		views[index] = resultView{result.Operation.ID, formatStatus(&result.Status)}
		if s.hasReceipts {
			finder.addReceipts(ctx, &views[index].statusView, result.Position)
		}
	}
	return views
}

// receiptFinder finds the receipts of one response.
type receiptFinder struct {
	*Gateway
	// block is the last one that findReceipt has fetched, or nil.
	block *client.CommittedBlock
}

// addReceipts adds the proof of view, whose operation is at position. A failure leaves the status as it is, since the
// client has verified that. The operation of a conflict is another payment, and proves nothing about this one.
func (f *receiptFinder) addReceipts(ctx context.Context, view *statusView, position client.Position) {
	if view.Status == statusUnknown || view.Outcome == importer.OutcomeConflict {
		return
	}
	receipt, err := f.findReceipt(ctx, position)
	if err == nil {
		view.Receipt, err = f.config.Importer.Verifier.ExportReceipt(receipt)
	}
	if err == nil && receipt.Operation.Kind == chain.KindHold &&
		(view.Status == statusSettled || view.Reason == importer.ReasonHoldReleased) {
		view.AnswerReceipt, err = f.exportAnswer(ctx, receipt)
	}
	if err != nil {
		view.ReceiptError = err.Error()
	}
}

func (f *receiptFinder) findReceipt(ctx context.Context, position client.Position) (receipt *client.Receipt, err error) {
	err = f.importer.UseLookups(ctx, position.Height, func(index *history.Index) error {
		receipt, err = index.GetReceipt(client.Cursor{Height: position.Height, Index: position.Index})
		return err
	})
	if !errors.Is(err, history.ErrNoProof) { // The index proves no operation that has failed.
		return receipt, err
	}
	if f.block == nil || f.block.Header.Height != position.Height {
		if f.block, err = f.client.GetBlock(ctx, position.Height); err != nil {
			return nil, err
		}
	}
	if receipt = f.block.BuildReceipt(position.Index); receipt == nil {
		return nil, fmt.Errorf("block %d has no operation %d", position.Height, position.Index)
	}
	return receipt, nil
}

// exportAnswer returns the receipt of the accept or reject of an ended hold, or nil if the hold has expired.
func (f *receiptFinder) exportAnswer(ctx context.Context, opening *client.Receipt) ([]byte, error) {
	hold := &client.Entry{
		Cursor: client.Cursor{Height: opening.Commit.Header.Height, Index: opening.Index}, Account: opening.Operation.Debit,
		ExpiresAtMs: opening.Operation.ExpiresAtMs, Signer: opening.Signer, ID: opening.Operation.ID,
	}
	if opening.Signer != f.config.Importer.Signer {
		hold.Account = opening.Operation.Credit
	}
	var end history.HoldEnd
	err := f.importer.UseLookups(ctx, f.client.GetVerifiedHeight(), func(index *history.Index) (err error) {
		end, err = index.FindHoldEnd(hold)
		return err
	})
	if err != nil || end.IsExpired {
		return nil, err
	} else if end.Answer == nil {
		return nil, errors.New("the index lacks the answer to the hold")
	}
	answer, err := f.findReceipt(ctx, client.Position{Height: end.Answer.Cursor.Height, Index: end.Answer.Cursor.Index})
	if err != nil {
		return nil, err
	}
	return f.config.Importer.Verifier.ExportReceipt(answer)
}
