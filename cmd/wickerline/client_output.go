package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/money"
)

// Exit codes of the client commands, beside 0 for success and 1 for any other error.
const (
	exitNotSettled = 2
	exitPending    = 3
)

// exitCodeError makes the program exit with code instead of 1.
type exitCodeError struct {
	error
	code int
}

func writeJSON(w io.Writer, value any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// writeFields prints alternating labels and values as aligned lines, and omits empty values.
func writeFields(w io.Writer, labelsAndValues ...any) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for index := 0; index+1 < len(labelsAndValues); index += 2 {
		if value := fmt.Sprint(labelsAndValues[index+1]); value != "" {
			fmt.Fprintf(table, "%s\t%s\n", labelsAndValues[index], value)
		}
	}
	return table.Flush()
}

func formatTimeMs(timeMs int64) string {
	return time.UnixMilli(timeMs).UTC().Format("2006-01-02T15:04:05.000Z")
}

// operationView is the printed form of an operation and its result.
type operationView struct {
	Outcome    string `json:"outcome"`
	Reason     string `json:"reason,omitempty"`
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

func (v operationView) describeOutcome() string {
	switch {
	case v.Reason != "":
		return v.Outcome + " (" + v.Reason + ")"
	case v.Outcome == client.OutcomeConflict.String():
		return "conflict (the ID was consumed by an operation with other content; this one moved nothing)"
	}
	return v.Outcome
}

// writeReceipt prints a verified receipt.
func (s *clientSession) writeReceipt(ctx context.Context, w io.Writer, receipt *client.Receipt, isJSON bool) error {
	view := s.buildOperationView(ctx, receipt.Signer, &receipt.Operation, receipt.Result, receipt.GetPosition())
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
		memo = fmt.Sprintf("%q", view.Memo) // Another firm's memo may hold terminal control characters.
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

// reportUnknownOutcome prints the lookup key for scripts, and returns err with the exit code for pending.
func reportUnknownOutcome(w io.Writer, outcome string, key client.LookupKey, isJSON bool, err error) error {
	view := operationView{Outcome: outcome, Signer: key.Signer, ID: key.ID}
	if key.CreatedAtMs != 0 {
		view.CreatedAt = formatTimeMs(key.CreatedAtMs)
		err = fmt.Errorf("%w\nlookup key: --id '%s' --created-at %s", err, strings.ReplaceAll(key.ID, "'", `'\''`), view.CreatedAt)
	}
	if isJSON {
		_ = writeJSON(w, view)
	}
	return exitCodeError{err, exitPending}
}
