package watch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/report"
)

const expirySuffix = "-" + TypeExpiry

// Position is the point in the output after which Run continues.
type Position struct {
	// Cursor follows the last entry or block that is complete.
	Cursor client.Cursor
	// ExpiryCount counts the written expiries of the next block, which precede its entries.
	ExpiryCount int
	// BlockHash is that of the block that the last line names, or zero if it is unknown.
	BlockHash client.Hash
	// lastEntry is the latest entry of a file without block hashes, or nil.
	lastEntry *Line
	// lines holds the output up to this position, or is nil.
	lines *io.SectionReader
}

// ParsePosition takes the cursor of a line, optionally followed by "@" and the line's block_hash.
func ParsePosition(text string) (position Position, err error) {
	text, hashText, hasHash := strings.Cut(text, "@")
	if hasHash {
		if cursorHash, lineHash, _ := strings.Cut(hashText, "@"); cursorHash == lineHash { // A checkpoint has both.
			hashText = lineHash
		}
		if err := position.BlockHash.UnmarshalText([]byte(hashText)); err != nil {
			return position, fmt.Errorf("block hash after the cursor: %w", err)
		}
	}
	prefix, isExpiry := strings.CutSuffix(text, expirySuffix)
	if !isExpiry {
		position.Cursor, err = client.ParseCursor(text)
		return position, err
	}
	cursor, err := client.ParseCursor(prefix + "-" + client.SideDebit.String())
	if err != nil || cursor.Height == 0 || cursor.Leg != 0 {
		return position, fmt.Errorf("cursor %.64q must be HEIGHT-INDEX%s", text, expirySuffix)
	}
	position.Cursor = client.Cursor{Height: cursor.Height - 1}
	position.ExpiryCount = cursor.Index + 1
	return position, nil
}

func (p Position) formatCursor() string {
	if p.ExpiryCount == 0 {
		return p.Cursor.String()
	}
	return fmt.Sprintf("%d-%d%s", p.Cursor.Height+1, p.ExpiryCount-1, expirySuffix)
}

// formatWithHash returns the form that ParsePosition checks against the chain.
func (p Position) formatWithHash() string {
	if p.BlockHash == (client.Hash{}) {
		return p.formatCursor()
	}
	return p.formatCursor() + "@" + p.BlockHash.String()
}

// IsBranchUnknown reports whether p names a block whose hash neither p nor w.Printed has.
func (w *Watcher) IsBranchUnknown(p Position) bool {
	return p.getHeight() > 0 && cmp.Or(p.BlockHash, w.Printed.findHash(p.getHeight())) == (client.Hash{})
}

// getHeight returns the height of the block that the last line names.
func (p Position) getHeight() uint64 { return p.Cursor.Height + uint64(min(p.ExpiryCount, 1)) }

// checkBranch refuses a position that the chain does not contain. After a fork has been resolved, the same heights hold
// other entries, so continuing would repeat some payments and omit others. It returns the position's block hash.
func (w *Watcher) checkBranch(ctx context.Context, position Position) (client.Hash, error) {
	if position.getHeight() == 0 {
		return client.Hash{}, nil
	}
	expected := position.BlockHash
	for _, record := range w.Verifier.GetIncarnation().Restarts {
		if expected.IsZero() && position.lines == nil && position.getHeight() > record.CommonHeight {
			return expected, fmt.Errorf("the chain has forked above height %d, so cursor %s needs \"@\" and its "+
				"line's block_hash", record.CommonHeight, position.formatCursor())
		}
	}
	if position.lines == nil { // A file has its own record of the branch.
		expected = cmp.Or(expected, w.Printed.findHash(position.getHeight()))
	}
	blockHash, err := w.Client.CheckBranch(ctx, position.getHeight(), expected)
	if err == nil && position.BlockHash == (client.Hash{}) {
		err = w.checkLastEntry(ctx, position)
	} else if errors.Is(err, client.ErrOtherBranch) && expected != position.BlockHash {
		err = fmt.Errorf("%w, which an earlier run printed; if the cursor is from the canonical branch, pass %s@%s", err,
			position.formatCursor(), blockHash)
	}
	if err != nil {
		return blockHash, fmt.Errorf("cannot continue after cursor %s: %w", position.formatCursor(), err)
	}
	return blockHash, nil
}

// checkLastEntry requires the chain to have the entry that a position without a block hash names.
func (w *Watcher) checkLastEntry(ctx context.Context, position Position) (err error) {
	cursor := position.Cursor
	line := position.lastEntry
	if line != nil {
		if cursor, err = client.ParseCursor(line.Cursor); err != nil {
			return err
		}
	}
	if cursor.Side == 0 {
		return nil
	}
	block, err := w.Client.GetBlock(ctx, cursor.Height)
	if errors.Is(err, client.ErrPruned) {
		return nil // The entry is older than any block that the validators could still abandon.
	} else if err != nil {
		return err
	}
	if !slices.ContainsFunc(client.ListEntries(block, w.Firm), func(entry client.Entry) bool {
		return entry.Cursor == cursor &&
			(line == nil || line.ID == entry.ID && line.Time == report.FormatTime(entry.TimeMs))
	}) {
		return fmt.Errorf("%w: block %d does not have the entry %s of %s", client.ErrOtherBranch, cursor.Height, cursor,
			w.Firm)
	}
	return nil
}
