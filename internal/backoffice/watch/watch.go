// Package watch writes a firm's entries as JSON lines, and resumes such a file where it ends.
package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/terminal"
	"github.com/wickerline/wickerline/money"
)

// TypeCheckpoint is the type of a line that only advances the cursor. It keeps the cursor of a firm
// without entries from falling behind the blocks that validators still hold.
const TypeCheckpoint = "checkpoint"

const (
	formatVersion      = 1
	checkpointInterval = time.Minute
)

// Line is one line of output. Type is "credit" or "debit" if money moved, "hold" or "release" if a hold started or was
// rejected, or TypeCheckpoint.
type Line struct {
	Type   string `json:"type"`
	Cursor string `json:"cursor"`
	// Version, ChainID and Firm are in checkpoints only.
	Version int    `json:"version,omitempty"`
	ChainID string `json:"chain_id,omitempty"`
	Firm    string `json:"firm,omitempty"`

	Time         string `json:"time,omitempty"`
	Kind         string `json:"kind,omitempty"`
	Account      string `json:"account,omitempty"`
	Counterparty string `json:"counterparty,omitempty"`
	// Amount and MinorUnits are negative for a debit.
	Amount     string `json:"amount,omitempty"`
	MinorUnits int64  `json:"minor_units,omitempty,string"`
	Currency   string `json:"currency,omitempty"`
	Signer     string `json:"signer,omitempty"`
	ID         string `json:"id,omitempty"`
	Memo       string `json:"memo,omitempty"`
	// Details and OriginalDetails are the payer's statement, which no validator has checked.
	Details              *chain.Details `json:"details,omitempty"`
	HasUnreadableDetails bool           `json:"details_unreadable,omitempty"`
	// HeldAmount is negative for the payer.
	HeldAmount      string         `json:"held_amount,omitempty"`
	ExpiresAt       string         `json:"expires_at,omitempty"`
	OriginalSigner  string         `json:"original_signer,omitempty"`
	OriginalID      string         `json:"original_id,omitempty"`
	OriginalDetails *chain.Details `json:"original_details,omitempty"`
	GroupSigner     string         `json:"group_signer,omitempty"`
	GroupID         string         `json:"group_id,omitempty"`
	// Receipt is a document for client.Verifier.ImportReceipt.
	Receipt json.RawMessage `json:"receipt,omitempty"`
}

// NewLine returns the line of entry, without a receipt.
func NewLine(entry *client.Entry, currency client.Currency) Line {
	line := Line{
		Type: entry.Cursor.Side.String(), Cursor: entry.Cursor.String(), Time: report.FormatTime(entry.TimeMs),
		Kind: entry.Kind.String(), Account: entry.Account, Counterparty: entry.Counterparty,
		Amount: money.FormatAmount(entry.Amount, currency), MinorUnits: entry.Amount, Currency: entry.Currency,
		Signer: entry.Signer, ID: entry.ID, Memo: entry.Memo, HasUnreadableDetails: entry.HasUnreadableDetails,
		OriginalSigner: entry.OriginalSigner, OriginalID: entry.OriginalID, OriginalDetails: entry.OriginalDetails,
		GroupSigner: entry.GroupSigner, GroupID: entry.GroupID,
	}
	if entry.Details != nil && len(entry.Details.Elements) > 0 {
		line.Details = entry.Details
	}
	if entry.HeldAmount != 0 {
		line.HeldAmount, line.ExpiresAt = money.FormatAmount(entry.HeldAmount, currency),
			report.FormatTime(entry.ExpiresAtMs)
	}
	switch entry.Kind {
	case chain.KindHold:
		line.Type = "hold"
	case chain.KindReject:
		line.Type = "release"
	}
	return line
}

// Watcher streams the credits, debits and holds of Firm.
type Watcher struct {
	Client       *client.Client
	Verifier     *client.Verifier
	Firm         string
	FindCurrency func(ctx context.Context, code string) (client.Currency, error)
	// HasReceipts adds a receipt to every entry. It is off by default because a receipt takes about
	// 8 KB with 120 validators; turn it on to prove entries to others. See journal/back-office.md.
	HasReceipts bool
}

// Run writes a checkpoint and then every entry after the cursor, with one write per block, until an
// error or the end of ctx.
func (w *Watcher) Run(ctx context.Context, after client.Cursor, output io.Writer) error {
	output = terminal.NewWriter(output) // The file or pipe may be displayed later. Escaped JSON has the same value.
	if err := json.NewEncoder(output).Encode(w.buildCheckpoint(after)); err != nil {
		return err
	}
	var buffer bytes.Buffer
	encoder, lastWrite := json.NewEncoder(&buffer), time.Now()
	return w.Client.StreamEntries(ctx, w.Firm, after, func(block *client.CommittedBlock, entries []client.Entry) error {
		for index := range entries {
			if err := w.encodeEntry(ctx, encoder, block, &entries[index]); err != nil {
				return err
			}
		}
		if buffer.Len() == 0 && time.Since(lastWrite) >= checkpointInterval {
			if err := encoder.Encode(w.buildCheckpoint(client.Cursor{Height: block.Header.Height})); err != nil {
				return err
			}
		}
		if buffer.Len() > 0 {
			lastWrite = time.Now()
		}
		_, err := buffer.WriteTo(output)
		return err
	})
}

func (w *Watcher) buildCheckpoint(cursor client.Cursor) Line {
	return Line{
		Type: TypeCheckpoint, Cursor: cursor.String(), Version: formatVersion,
		ChainID: w.Verifier.GetChainID().String(), Firm: w.Firm,
	}
}

func (w *Watcher) encodeEntry(
	ctx context.Context, encoder *json.Encoder, block *client.CommittedBlock, entry *client.Entry,
) error {
	if entry.Amount == 0 && entry.HeldAmount == 0 {
		return nil
	}
	currency, err := w.FindCurrency(ctx, entry.Currency)
	if err != nil {
		return err
	}
	line := NewLine(entry, currency)
	if w.HasReceipts {
		if line.Receipt, err = w.Verifier.ExportReceipt(block.BuildReceipt(entry.Cursor.Index)); err != nil {
			return err
		}
	}
	return encoder.Encode(line)
}
