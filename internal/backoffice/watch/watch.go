// Package watch writes a firm's entries as JSON lines, and resumes such a file where it ends.
package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/backoffice/suspension"
	"github.com/wickerline/wickerline/internal/cli/terminal"
	"github.com/wickerline/wickerline/money"
)

// TypeCheckpoint is the type of a line that advances the cursor and lists the suspensions. It keeps the cursor of a firm
// without entries from falling behind the blocks that validators still hold.
const TypeCheckpoint = "checkpoint"

// TypeExpiry is the type of the line of a hold that has ended without an answer.
const TypeExpiry = "expiry"

const (
	formatVersion      = 1
	checkpointInterval = time.Minute
	typeHold           = "hold"
	// maxBufferedBytes bounds a write, apart from its last line. The receipt of each leg has its whole group, so the
	// lines of one block can take gigabytes.
	maxBufferedBytes = 4 << 20
)

// Line is one line of output. Type is "credit" or "debit" if money moved, "hold" or "release" if a hold started or was
// rejected, "message", TypeExpiry or TypeCheckpoint.
type Line struct {
	Type   string `json:"type"`
	Cursor string `json:"cursor"`
	// BlockHash identifies the block of Cursor, and with it the branch of the chain.
	BlockHash client.Hash `json:"block_hash,omitzero"`
	// Version, ChainID and Firm are in checkpoints only.
	Version int    `json:"version,omitempty"`
	ChainID string `json:"chain_id,omitempty"`
	Firm    string `json:"firm,omitempty"`
	// Suspensions is in checkpoints only, unless it is unknown. It is the present list, not that at Cursor.
	Suspensions []report.Suspension `json:"suspensions,omitzero"`
	// MayOmitExpiries marks the checkpoints of a run that may print no expiry for a hold from before its start.
	MayOmitExpiries bool `json:"may_omit_expiries,omitempty"`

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
	// Document is the ISO 20022 document of a message, in XML.
	Document string `json:"document,omitempty"`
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
		line.Type = typeHold
	case chain.KindReject:
		line.Type = "release"
	case chain.KindMessage:
		line.Type, line.Amount, line.Document = line.Kind, "", report.FormatCarriedDocument(entry.Details)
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
	// 8 KB with 120 validators; turn it on to prove entries to others. See journal/decisions/clients/back-office.md.
	HasReceipts bool
	// OnUnknownHolds, if not nil, is called if holds from before the start may expire without a line.
	OnUnknownHolds func()
	// OnReplay, if not nil, is called before Run reads earlier blocks for the holds that the ledger has dropped.
	OnReplay func(firstHeight, lastHeight uint64)
	// Printed, if not nil, supplies the hash of a position that has none.
	Printed *PrintedBlocks
}

// prepareStart checks the branch of after, completes its hash, and returns the result of loadOpenHolds. That some
// validators have pruned its block is final only once every endpoint says so.
func (w *Watcher) prepareStart(ctx context.Context, after *Position) (holds *openHolds, isComplete bool, err error) {
	errAvailable := errors.New("the block is available")
	for {
		blockHash, err := w.checkBranch(ctx, *after)
		if err == nil {
			after.BlockHash = blockHash
			holds, isComplete, err = w.loadOpenHolds(ctx, *after)
		}
		if !errors.Is(err, client.ErrPruned) {
			return holds, isComplete, err
		}
		err = w.Client.StreamCommits(ctx, after.Cursor.Height+1, func(client.Commit) error { return errAvailable })
		if !errors.Is(err, errAvailable) {
			return nil, false, fmt.Errorf("cannot continue after cursor %s: %w", after.formatCursor(), err)
		}
	}
}

// Run writes a checkpoint and then every entry and expiry after the position, until an error or the end of ctx. Each
// write has whole lines of one block. It writes nothing if the position is not on the chain.
func (w *Watcher) Run(ctx context.Context, after Position, output io.Writer) error {
	holds, isComplete, err := w.prepareStart(ctx, &after)
	if err != nil {
		return err
	} else if !isComplete && w.OnUnknownHolds != nil {
		w.OnUnknownHolds()
	}
	w.Printed.addBlock(after.getHeight(), after.BlockHash)
	output = terminal.NewWriter(output) // The file or pipe may be displayed later. Escaped JSON has the same value.
	monitor, stopPolling := w.startPolling(ctx)
	defer stopPolling()
	var suspensionSignal <-chan struct{}
	buildCheckpoint := func(position Position) Line {
		var suspensions []client.Suspension
		suspensions, suspensionSignal = monitor.WatchSuspensions()
		line := w.buildCheckpoint(position)
		line.Suspensions = report.FormatSuspensions(suspensions)
		line.MayOmitExpiries = !isComplete
		return line
	}
	if err := json.NewEncoder(output).Encode(buildCheckpoint(after)); err != nil {
		return err
	}
	lines := &lineWriter{output: output, lastLineAt: time.Now()}
	writeBlock := func(block *client.CommittedBlock, entries []client.Entry) error {
		encoder := &blockEncoder{watcher: w, lines: lines, block: block}
		expired := holds.takeExpired(block.Header.TimeMs)
		if len(expired)+len(entries) > 0 {
			w.Printed.addBlock(block.Header.Height, block.Certificate.BlockHash)
		}
		if err := encoder.encodeExpiries(ctx, expired, after); err != nil {
			return err
		}
		for index := range entries {
			holds.applyEntry(&entries[index])
			if err := encoder.encodeEntry(ctx, &entries[index]); err != nil {
				return err
			}
		}
		isCheckpointDue := time.Since(lines.lastLineAt) >= checkpointInterval
		select {
		case <-suspensionSignal:
			isCheckpointDue = true
		default:
		}
		if isCheckpointDue {
			end := Position{Cursor: client.Cursor{Height: block.Header.Height}, BlockHash: block.Certificate.BlockHash}
			w.Printed.addBlock(block.Header.Height, end.BlockHash)
			if err := lines.addLine(buildCheckpoint(end)); err != nil {
				return err
			}
		}
		return lines.flushLines()
	}
	return w.Client.StreamEntries(ctx, w.Firm, after.Cursor, writeBlock)
}

// startPolling returns after the first read of the suspensions, or after suspension.PollInterval. A read that fails
// leaves the last list, and stops no entry.
func (w *Watcher) startPolling(ctx context.Context) (monitor *suspension.Monitor, stopPolling func()) {
	monitor = &suspension.Monitor{Client: w.Client}
	firstCtx, cancelFirst := context.WithTimeout(ctx, suspension.PollInterval)
	defer cancelFirst()
	_ = monitor.Refresh(firstCtx)
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		for {
			select {
			case <-time.After(suspension.PollInterval):
				_ = monitor.Refresh(ctx)
			case <-ctx.Done():
				return
			}
		}
	})
	return monitor, func() {
		cancel()
		poller.Wait()
	}
}

func (w *Watcher) buildCheckpoint(position Position) Line {
	return Line{
		Type: TypeCheckpoint, Cursor: position.formatWithHash(), BlockHash: position.BlockHash, Version: formatVersion,
		ChainID: w.Verifier.GetChainID().String(), Firm: w.Firm,
	}
}

// lineWriter buffers whole lines, up to maxBufferedBytes.
type lineWriter struct {
	output     io.Writer
	buffer     bytes.Buffer
	lastLineAt time.Time
}

func (w *lineWriter) addLine(line Line) error {
	w.lastLineAt = time.Now()
	if err := json.NewEncoder(&w.buffer).Encode(line); err != nil || w.buffer.Len() < maxBufferedBytes {
		return err
	}
	return w.flushLines()
}

func (w *lineWriter) flushLines() error {
	_, err := w.buffer.WriteTo(w.output)
	return err
}

// blockEncoder writes the lines of one block.
type blockEncoder struct {
	watcher *Watcher
	lines   *lineWriter
	block   *client.CommittedBlock
	// receipt is that of the operation at receiptIndex, which all legs of a group share, or nil.
	receipt      json.RawMessage
	receiptIndex int
}

// encodeExpiries skips those that precede start.
func (e *blockEncoder) encodeExpiries(ctx context.Context, expired []client.Entry, start Position) error {
	position := Position{Cursor: client.Cursor{Height: e.block.Header.Height - 1}}
	for _, hold := range expired {
		position.ExpiryCount++
		if position.Cursor == start.Cursor && position.ExpiryCount <= start.ExpiryCount {
			continue
		}
		hold.TimeMs = e.block.Header.TimeMs
		line, err := e.buildLine(ctx, &hold)
		if err != nil {
			return err
		}
		line.Type = TypeExpiry
		line.Cursor = position.formatCursor()
		line.OriginalSigner, line.OriginalID = hold.Signer, hold.ID
		if err := e.lines.addLine(line); err != nil {
			return err
		}
	}
	return nil
}

func (e *blockEncoder) buildLine(ctx context.Context, entry *client.Entry) (_ Line, err error) {
	var currency client.Currency
	if entry.Kind != chain.KindMessage {
		currency, err = e.watcher.FindCurrency(ctx, entry.Currency)
	}
	line := NewLine(entry, currency)
	line.BlockHash = e.block.Certificate.BlockHash
	return line, err
}

func (e *blockEncoder) encodeEntry(ctx context.Context, entry *client.Entry) error {
	if !entry.IsInFeed() {
		return nil
	}
	line, err := e.buildLine(ctx, entry)
	if index := entry.Cursor.Index; err == nil && e.watcher.HasReceipts && (e.receipt == nil || index != e.receiptIndex) {
		e.receiptIndex = index
		e.receipt, err = e.watcher.Verifier.ExportReceipt(e.block.BuildReceipt(index))
	}
	if err != nil {
		return err
	}
	line.Receipt = e.receipt
	return e.lines.addLine(line)
}
