package main

import (
	"context"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/money"
)

// operationView is the printed form of an operation and its result.
type operationView struct {
	Outcome string `json:"outcome"`
	Reason  string `json:"reason,omitempty"`
	// IsRepeat means that an earlier submission had this outcome, and that this one changed nothing.
	IsRepeat   bool   `json:"repeat,omitempty"`
	Signer     string `json:"signer"`
	ID         string `json:"id"`
	CreatedAt  string `json:"created_at,omitempty"`
	Kind       string `json:"kind,omitempty"`
	Debit      string `json:"debit,omitempty"`
	Credit     string `json:"credit,omitempty"`
	Amount     string `json:"amount,omitempty"`
	MinorUnits int64  `json:"minor_units,omitempty,string"`
	Currency   string `json:"currency,omitempty"`
	Memo       string `json:"memo,omitempty"`
	// Position is that of the operation that consumed the ID.
	Position *positionView `json:"position,omitempty"`
}

type positionView struct {
	Height uint64 `json:"height"`
	Index  int    `json:"index"`
}

func (s *clientSession) buildOperationView(ctx context.Context, signer string, operation *client.Operation, result client.Result, position client.Position) operationView {
	if result.IsRepeat() {
		position = result.Original
	}
	view := operationView{
		Outcome: result.Outcome.String(), Reason: result.Reason.String(), Signer: signer, ID: operation.ID,
		CreatedAt: formatTimeMs(operation.CreatedAtMs), Kind: operation.Kind.String(), Debit: operation.Debit, Credit: operation.Credit,
		MinorUnits: operation.Amount, Currency: operation.Currency, Memo: operation.Memo, Position: &positionView{position.Height, position.Index},
	}
	view.IsRepeat = result.IsRepeat() && result.Outcome != client.OutcomeConflict && !view.isLateCancel()
	if operation.Amount != 0 {
		// Without the currency's decimals, the view shows minor units only.
		if currency, err := s.findCurrency(ctx, operation.Currency); err == nil {
			view.Amount = money.FormatAmount(operation.Amount, currency)
		}
	}
	return view
}

func (v operationView) describeAmount() string {
	if v.Amount == "" && v.MinorUnits != 0 {
		return fmt.Sprintf("%d minor units of %s", v.MinorUnits, v.Currency)
	}
	return strings.TrimSpace(v.Amount + " " + v.Currency)
}

// isLateCancel reports whether the view is a cancel of an operation that had already executed.
func (v operationView) isLateCancel() bool {
	hasExecuted := v.Outcome == client.OutcomeSettled.String() || v.Outcome == client.OutcomeRejected.String()
	return hasExecuted && v.Kind == client.KindCancel.String()
}

func (v operationView) describeOutcome() string {
	description := v.Outcome
	if v.Reason != "" {
		description += " (" + v.Reason + ")"
	}
	switch {
	case v.Outcome == client.OutcomeConflict.String():
		description += " (the ID was consumed by an operation with other content; this one moved nothing)"
	case v.isLateCancel():
		description += ", which is the original's outcome; the cancel had no effect"
	case v.IsRepeat:
		description += " earlier; this repeat of the ID moved nothing"
	}
	return description
}

// writeReceipt prints a verified receipt.
func (s *clientSession) writeReceipt(ctx context.Context, w io.Writer, receipt *client.Receipt, isJSON bool) error {
	return writeReceiptView(w, s.buildReceiptView(ctx, receipt), receipt, isJSON)
}

func (s *clientSession) buildReceiptView(ctx context.Context, receipt *client.Receipt) operationView {
	return s.buildOperationView(ctx, receipt.Signer, &receipt.Operation, receipt.Result, receipt.GetPosition())
}

func writeReceiptView(w io.Writer, view operationView, receipt *client.Receipt, isJSON bool) error {
	header, certificate := receipt.Commit.Header, receipt.Commit.Certificate
	if isJSON {
		return writeJSON(w, struct {
			operationView
			ProofHeight uint64      `json:"proof_height"`
			BlockHash   client.Hash `json:"block_hash"`
			BlockTime   string      `json:"block_time"`
		}{view, header.Height, certificate.BlockHash, formatTimeMs(header.TimeMs)})
	}
	memo := ""
	if view.Memo != "" {
		memo = strconv.Quote(view.Memo)
	}
	amountLabel := "amount"
	if view.MinorUnits == 0 { // Opening an account names only a currency.
		amountLabel = "currency"
	}
	return writeFields(w,
		"outcome", view.describeOutcome(), "kind", view.Kind, "debit", view.Debit, "credit", view.Credit, amountLabel, view.describeAmount(), "memo", memo,
		"signer", view.Signer, "id", view.ID, "created at", view.CreatedAt,
		"position", fmt.Sprintf("block %d, index %d", view.Position.Height, view.Position.Index),
		"proof", fmt.Sprintf("verified: %d precommits for block %d at %s", len(certificate.Signatures), header.Height, formatTimeMs(header.TimeMs)))
}

// formatLookupFlags returns the flags that repeat an operation, quoted for a shell.
func formatLookupFlags(id string, createdAtMs int64) string {
	return fmt.Sprintf("--id '%s' --created-at %s", strings.ReplaceAll(id, "'", `'\''`), formatTimeMs(createdAtMs))
}

// reportUnknownOutcome prints the lookup key for scripts, and returns err with the exit code for pending.
func reportUnknownOutcome(w io.Writer, outcome string, key client.LookupKey, isJSON bool, err error) error {
	view := operationView{Outcome: outcome, Signer: key.Signer, ID: key.ID}
	if key.CreatedAtMs != 0 {
		view.CreatedAt = formatTimeMs(key.CreatedAtMs)
		err = fmt.Errorf("%w\nlookup key: %s", err, formatLookupFlags(key.ID, key.CreatedAtMs))
	}
	if isJSON {
		_ = writeJSON(w, view)
	}
	return exitCodeError{err, exitPending}
}
