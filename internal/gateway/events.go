package gateway

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/report"
	"github.com/wickerline/wickerline/internal/backoffice/suspension"
)

const (
	defaultEventLimit = 1000
	maxEventLimit     = 10_000
	// maxPageBytes and maxPageTime end a page of events early.
	maxPageBytes = 4 << 20
	maxPageTime  = time.Second
)

// eventPageWriter collects one response of the feed.
type eventPageWriter struct {
	*receiptFinder
	limit              int
	isXML, hasReceipts bool
	eventCount         int
	// unreadableHeight is that of the latest event with unreadable details, or 0.
	unreadableHeight uint64
	buffer           *bytes.Buffer
	xmlWriter        report.EventWriter
}

func (g *Gateway) listEvents(c *call) error {
	page := &eventPageWriter{
		receiptFinder: g.newReceiptFinder(c), limit: defaultEventLimit, isXML: c.accepts(mediaTypeXML), buffer: c.getBuffer(),
	}
	wait, err := c.parseWait(0)
	if err != nil {
		return err
	}
	if page.hasReceipts, err = c.parseBoolean("receipts", false); err != nil {
		return err
	}
	if c.query.Has("limit") {
		if page.limit, _ = strconv.Atoi(c.query.Get("limit")); page.limit < 1 || page.limit > maxEventLimit {
			return newParameterError("limit", "must be from 1 to %d", maxEventLimit)
		}
	}
	if _, err := g.getOptions(); err != nil {
		return err
	}
	if page.isXML {
		page.xmlWriter = report.NewEventWriter(page.buffer, g.getIncarnation())
	}
	after, err := adoptKeptCursor(c.request.Context(), g, c.query.Get("after"))
	if err != nil {
		return err
	}
	ctx, cancel := g.startWait(c.request.Context(), wait)
	defer cancel()
	return g.importer.UseLookups(ctx, 0, func(index *history.Index) error {
		next, err := g.parseAfter(after, index.GetState())
		if err == nil {
			next, err = page.waitForEvents(ctx, index, next, c.query.Get("after") == "now")
		}
		if err = cmp.Or(err, g.keys.checkKeysAt(c, page.unreadableHeight)); err != nil {
			return err
		}
		return page.writeResponse(g.formatCursor(next))
	})
}

// waitForEvents adds the events after next once there is one or the suspensions change, and returns the cursor that
// follows them.
func (p *eventPageWriter) waitForEvents(
	ctx context.Context, index *history.Index, next history.EventCursor, startsNow bool,
) (_ history.EventCursor, err error) {
	_, suspensionSignal := p.suspensions.WatchSuspensions()
	// A request does not say which list its caller has. It may lack any change that follows its cursor.
	if !startsNow && p.suspensions.GetChangeTimeMs() > next.TimeMs {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, suspension.PollInterval)
		defer cancel()
	}
	for {
		_, changeSignal := index.WatchState()
		p.deadline = time.Now().Add(receiptTimeout)
		var isAtEnd bool
		pageCtx, cancelPage := context.WithTimeout(p.call.request.Context(), maxPageTime)
		next, isAtEnd, err = index.ReadEvents(pageCtx, next, p.addEvent)
		cancelPage()
		if err != nil || p.eventCount > 0 || !isAtEnd {
			return next, err
		}
		select {
		case <-changeSignal:
		case <-suspensionSignal:
			return next, nil
		case <-ctx.Done():
			return next, nil
		}
	}
}

func (p *eventPageWriter) addEvent(event *history.Event) (continues bool, err error) {
	currency, err := p.findCurrency(event.Entry.Currency, event.Entry.Cursor.Height)
	if err != nil {
		return false, err
	}
	if event.Entry.HasUnreadableDetails {
		p.unreadableHeight = max(p.unreadableHeight, event.Entry.Cursor.Height)
	}
	oldCapacity := p.buffer.Cap()
	if p.isXML {
		err = p.xmlWriter.WriteEvent(event, p.formatCursor(event.Cursor), currency)
	} else {
		err = p.encodeEvent(event, currency)
	}
	if err == nil {
		err = p.reserveMemory(p.call, int64(p.buffer.Cap()-oldCapacity))
	}
	p.eventCount++
	return p.eventCount < p.limit && p.buffer.Len() < maxPageBytes, err
}

func (p *eventPageWriter) encodeEvent(event *history.Event, currency client.Currency) (err error) {
	if p.eventCount > 0 {
		p.buffer.WriteByte(',')
	}
	startObject(p.buffer, new(report.FormatEvent(event, p.formatCursor(event.Cursor), currency, p.getIncarnation())))
	if p.hasReceipts && event.Kind != history.EventExpiry {
		err = p.writeReceiptAt(p.buffer, event.Entry.Cursor)
	}
	p.buffer.WriteString("}\n")
	return err
}

// writeResponse takes a cursor, which needs no escaping in either format.
func (p *eventPageWriter) writeResponse(next string) (err error) {
	suspensions, _ := p.suspensions.WatchSuspensions()
	views := report.FormatSuspensions(suspensions)
	mediaType, prefix := mediaTypeJSON, `{"next":"`+next+`","events":[`
	if p.isXML {
		mediaType, prefix = mediaTypeXML, xml.Header+`<Events next="`+next+"\">\n"
		err = p.xmlWriter.WriteSuspensions(views)
		p.buffer.WriteString("</Events>\n")
	} else {
		p.buffer.WriteString(`],"suspensions":`)
		encodeJSON(p.buffer, views)
		p.buffer.WriteString("}\n")
	}
	if err == nil {
		writeBody(p.call.writer, http.StatusOK, mediaType, []byte(prefix), p.buffer.Bytes())
	}
	return err
}

// isOnKeptBranch reports whether a cursor of the incarnation with incarnationID means the same in the present one. Only
// that of an entry names a block.
func (g *Gateway) isOnKeptBranch(cursor history.EventCursor, incarnationID client.Hash) bool {
	incarnation := g.getIncarnation()
	return cursor.TimeMs == 0 || incarnationID == incarnation.GetID() ||
		cursor.Entry.Side != 0 && !cursor.IsExpiry && incarnation.KeepsBlock(incarnationID, cursor.Entry.Height, client.Hash{})
}

// formatCursor adds "@" and the incarnation to a cursor that follows a fork.
func (g *Gateway) formatCursor(cursor history.EventCursor) string {
	verifier := g.config.Importer.Verifier
	if g.isOnKeptBranch(cursor, verifier.GetChainID()) {
		return cursor.String()
	}
	return cursor.String() + "@" + verifier.GetIncarnation().GetID().String()
}

// parseAfter returns the cursor that the query parameter names, unless the index lacks events after it.
func (g *Gateway) parseAfter(text string, state history.State) (after history.EventCursor, err error) {
	if text == "now" {
		after.TimeMs = state.TimeMs
	} else if start, err := time.Parse(time.RFC3339, text); err == nil {
		if start.UnixMilli() > history.MinEventTimeMs { // No cursor has an earlier time, except 0.
			after.TimeMs = start.UnixMilli() - 1
		}
	} else if text != "" {
		if after, err = g.parseCursor(text); err != nil {
			return after, err
		}
	}
	if !state.StartsAtGenesis && (after.TimeMs < state.StartMs-1 || after.TimeMs < state.StartMs && after.Entry.Side != 0) {
		return after, newError(http.StatusGone, "the index starts at a snapshot, so the earliest value of after is %s",
			report.FormatTime(state.StartMs))
	}
	return after, nil
}

// splitCursor is the inverse of formatCursor.
func splitCursor(text string, chainID client.Hash) (cursor history.EventCursor, incarnationID client.Hash, err error) {
	cursorText, incarnationText, hasIncarnation := strings.Cut(text, "@")
	incarnationID = chainID
	if cursor, err = history.ParseEventCursor(cursorText); err == nil && hasIncarnation {
		err = incarnationID.UnmarshalText([]byte(incarnationText))
	}
	return cursor, incarnationID, err
}

// adoptKeptCursor returns text for the present incarnation if it is a cursor that names no block, and whose time
// precedes the last block that the branches share. Otherwise it returns text.
func adoptKeptCursor(ctx context.Context, g *Gateway, text string) (string, error) {
	incarnation := g.getIncarnation()
	cursor, incarnationID, err := splitCursor(text, incarnation.ChainID)
	if err != nil || cursor.Entry.Side != 0 && !cursor.IsExpiry || g.isOnKeptBranch(cursor, incarnationID) {
		return text, nil //nolint:nilerr // parseAfter reports it.
	}
	var commonHeight uint64
	for _, record := range incarnation.Restarts {
		if incarnation.KeepsBlock(incarnationID, record.CommonHeight, client.Hash{}) {
			commonHeight = max(commonHeight, record.CommonHeight)
		}
	}
	if commonHeight == 0 {
		return text, nil
	}
	common, err := g.config.Importer.Client.GetCommit(ctx, commonHeight)
	if errors.Is(err, client.ErrPruned) {
		return text, nil
	} else if err != nil {
		return "", fmt.Errorf("read block %d, the last one before the fork: %w", commonHeight, err)
	}
	// An expiry precedes the entries of its time, and a cursor without an entry follows them.
	if cursor.TimeMs < common.Header.TimeMs || cursor.TimeMs == common.Header.TimeMs && cursor.IsExpiry {
		return g.formatCursor(cursor), nil
	}
	return text, nil
}

func (g *Gateway) parseCursor(text string) (history.EventCursor, error) {
	cursor, incarnationID, err := splitCursor(text, g.config.Importer.Verifier.GetChainID())
	if err != nil {
		return cursor, newParameterError("after", `must be the cursor of an event or a page, "now", or a time in RFC 3339`)
	}
	if !g.isOnKeptBranch(cursor, incarnationID) {
		return cursor, &requestError{statusCode: http.StatusConflict, Message: fmt.Sprintf(
			"cursor %s may be on another branch of a fork than this instance; follow the runbook for a fork", text)}
	}
	return cursor, nil
}
