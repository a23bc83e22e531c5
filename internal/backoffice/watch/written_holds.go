package watch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/money"
)

const (
	// maxHoldAge exceeds the block time from a hold to its expiry, also if its creation time was in the future.
	maxHoldAge = chain.MaxExpiryMs*time.Millisecond + 24*time.Hour
	// Of the lines that concern no hold, only one in timeSampleLines is decoded, for its time.
	timeSampleLines = 256
)

// addWrittenHolds adds the holds that the lines before position leave open. header is that of the position's block or,
// if that is pruned, of the next. isComplete means that the lines start before every hold that can be open.
func (w *Watcher) addWrittenHolds(
	ctx context.Context, holds *openHolds, position Position, header *client.Header,
) (isComplete bool, err error) {
	oldestTime := time.UnixMilli(header.TimeMs).Add(-maxHoldAge)
	// Run counts the written expiries of the next block, so their holds are still open at position.
	nextBlockPrefix := fmt.Sprint(position.Cursor.Height+1, "-")
	ended, lineCount := make(map[holdKey]bool), 0
	err = visitLinesBackward(position.lines, position.lines.Size(), func(text []byte, start int64) (bool, error) {
		lineCount++
		if start > 0 && lineCount%timeSampleLines != 0 && !bytes.Contains(text, []byte(`"held_amount"`)) {
			return true, nil
		}
		var line Line
		if err := json.Unmarshal(text, &line); err != nil {
			return false, fmt.Errorf("the output's line at byte %d is damaged: %w", start, err)
		}
		lineTime, timeErr := time.Parse(time.RFC3339, line.Time)
		isComplete = line.Cursor == "0" || timeErr == nil && lineTime.Before(oldestTime)
		if isComplete || line.HeldAmount == "" {
			return !isComplete, ctx.Err()
		}
		hold, err := w.parseHold(ctx, &line)
		if err != nil {
			return false, fmt.Errorf("the output's line at byte %d: %w", start, err)
		}
		switch key := (holdKey{hold.ExpiresAtMs, hold.Signer, hold.ID, hold.Cursor.Side}); {
		case header.Height == position.Cursor.Height && hold.ExpiresAtMs <= header.TimeMs:
		case line.Type != typeHold && !strings.HasPrefix(line.Cursor, nextBlockPrefix):
			ended[key] = true
		case ended[key]:
			delete(ended, key)
		default:
			holds.applyEntry(hold)
		}
		return true, nil
	})
	return isComplete, err
}

// parseHold returns the side of a hold that line opens or ends.
func (w *Watcher) parseHold(ctx context.Context, line *Line) (*client.Entry, error) {
	currency, err := w.FindCurrency(ctx, line.Currency)
	if err != nil {
		return nil, err
	}
	magnitude, isOutgoing := strings.CutPrefix(line.HeldAmount, "-")
	amount, amountErr := money.ParseAmount(magnitude, currency)
	expiresAt, timeErr := time.Parse(time.RFC3339, line.ExpiresAt)
	hold := &client.Entry{
		Cursor: client.Cursor{Side: client.SideCredit}, Kind: client.KindHold, Account: line.Account,
		Counterparty: line.Counterparty, Currency: line.Currency, Signer: cmp.Or(line.OriginalSigner, line.Signer),
		ID: cmp.Or(line.OriginalID, line.ID), HeldAmount: amount, ExpiresAtMs: expiresAt.UnixMilli(),
	}
	if isOutgoing {
		hold.Cursor.Side, hold.HeldAmount = client.SideDebit, -amount
	}
	return hold, errors.Join(amountErr, timeErr)
}
