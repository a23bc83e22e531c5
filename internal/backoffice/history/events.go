package history

import (
	"context"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// EventKind says what an Event stands for.
type EventKind byte

// The kinds of events.
const (
	// EventEntry is an entry that books or holds an amount, or is a message.
	EventEntry EventKind = iota
	// EventFailure is a payment of the firm that the ledger has rejected.
	EventFailure
	// EventExpiry is the end of a hold without an answer.
	EventExpiry
)

// EventCursor is a point in the order of a firm's events, and is the same in every index. That order is by time, since
// an index that was built from history segments does not know the block in which a hold has expired.
type EventCursor struct {
	TimeMs int64
	// Entry is that of the event, or of the hold that has expired. If it is zero, the point is the end of TimeMs.
	Entry    client.Cursor
	IsExpiry bool
}

const expirySuffix = "-expiry"

// String returns TIME, TIME-ENTRY or TIME-ENTRY-expiry, with the time in Unix milliseconds.
func (c EventCursor) String() string {
	text := strconv.FormatInt(c.TimeMs, 10)
	if c.Entry.Side != 0 {
		text += "-" + c.Entry.String()
		if c.IsExpiry {
			text += expirySuffix
		}
	}
	return text
}

// ParseEventCursor is the inverse of EventCursor.String.
func ParseEventCursor(text string) (cursor EventCursor, err error) {
	rest, isExpiry := strings.CutSuffix(text, expirySuffix)
	timeText, entryText, _ := strings.Cut(rest, "-")
	timeMs, _ := strconv.ParseUint(timeText, 10, 62)
	cursor = EventCursor{TimeMs: int64(timeMs), IsExpiry: isExpiry}
	cursor.Entry, _ = client.ParseCursor(entryText)
	// The first comparison also catches every failed conversion above, and the second a height in place of the time.
	if cursor.String() != text || timeMs != 0 && timeMs < MinEventTimeMs {
		return EventCursor{}, fmt.Errorf("%.100q is not the cursor of an event", text)
	}
	return cursor, nil
}

// MinEventTimeMs is in 2001. It tells the time of a cursor from a height.
const MinEventTimeMs = 1e12

func buildEventKey(timeMs int64, entry client.Cursor) []byte {
	key := append(make([]byte, 0, 1+8+cursorBytes+1), prefixEvent)
	return appendCursor(binary.BigEndian.AppendUint64(key, uint64(timeMs)), entry)
}

// buildNextKey returns the least key after c.
func (c EventCursor) buildNextKey() []byte {
	if c.Entry.Side == 0 {
		return buildNumberKey(prefixEvent, c.TimeMs+1)
	}
	return append(buildEventKey(c.TimeMs, c.Entry), 0)
}

func (c *changes) putEvent(kind EventKind, timeMs int64, entry *client.Entry) {
	value := append(append(make([]byte, 0, 1+len(entry.Account)), byte(kind)), entry.Account...)
	c.batch.Put(buildEventKey(timeMs, entry.Cursor), value)
}

func (c *changes) addEntryEvents(entry *client.Entry) {
	if entry.IsInFeed() {
		c.putEvent(EventEntry, entry.TimeMs, entry)
	}
	if entry.Kind == chain.KindHold {
		c.addExpiryEvent(entry)
	}
}

// addExpiryEvent records the possible expiry of hold. A read skips it if the hold has an answer.
func (c *changes) addExpiryEvent(hold *client.Entry) { c.putEvent(EventExpiry, hold.ExpiresAtMs, hold) }

func (u *Use) isFailure() bool {
	return isPaymentKind(u.Kind) && u.Result.Outcome == chain.OutcomeRejected && !u.Result.IsRepeat()
}

// Event is one element of a firm's feed.
type Event struct {
	Kind   EventKind
	Cursor EventCursor
	// Entry is the hold's for an expiry. Only that of an EventEntry has a valid Balance.
	Entry *Entry
	// Position is the result of FindPaymentPosition.
	Position client.Position
	// Use is nil except for a failure.
	Use *Use
}

// maxEventRecords bounds the work of ReadEvents among answered holds.
const maxEventRecords = 50_000

// ReadEvents calls onEvent with the events that follow after, up to the index's last block, until that returns false or
// an error. It may stop earlier, unless isAtEnd, and does so once ctx has ended. next is the cursor from which a further
// call continues.
func (x *Lookups) ReadEvents(
	ctx context.Context, after EventCursor, onEvent func(*Event) (continues bool, err error),
) (next EventCursor, isAtEnd bool, err error) {
	next, isAtEnd = after, true
	lastTimeMs, recordCount := x.GetState().TimeMs, 0
	err = x.scanAscending([]byte{prefixEvent}, after.buildNextKey(), func(key, value []byte) (continues bool, err error) {
		if len(key) != 1+8+cursorBytes || len(value) == 0 {
			return false, newDamageError("key %.64q is not that of an event", key)
		}
		event := &Event{Kind: EventKind(value[0])}
		event.Cursor = EventCursor{int64(binary.BigEndian.Uint64(key[1:])), decodeCursor(key), event.Kind == EventExpiry}
		if event.Cursor.TimeMs > lastTimeMs {
			return false, nil
		} else if err := x.loadEvent(event, key, string(value[1:])); err != nil {
			return false, err
		}
		next, continues = event.Cursor, true
		if recordCount++; event.Entry != nil {
			continues, err = onEvent(event)
		}
		isAtEnd = continues && recordCount < maxEventRecords && ctx.Err() == nil
		return isAtEnd, err
	})
	return next, isAtEnd && err == nil, err
}

// loadEvent leaves event without an entry if it has not happened.
func (x *Lookups) loadEvent(event *Event, key []byte, account string) (err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	var entry *Entry
	switch event.Kind {
	case EventFailure:
		if event.Use, err = x.loadUse(key); err != nil || !event.Use.isFailure() { // RestoreUses may have corrected it.
			return err
		}
		entry = &Entry{Entry: event.Use.Entry}
	case EventExpiry:
		if entry, err = x.loadBareEntry(account, event.Cursor.Entry); err != nil {
			return err
		}
		if answer, err := findAnswerCursor(x.tree, &entry.Entry); err != nil || answer.Side != 0 {
			return err
		}
		if entry, _, err = x.loadOpeningEntry(account, event.Cursor.Entry); err != nil {
			return err
		}
	default:
		if entry, err = x.getEntry(account, event.Cursor.Entry); err != nil {
			return err
		}
	}
	event.Entry = entry
	event.Position, err = x.findPaymentPosition(&entry.Entry)
	return err
}
