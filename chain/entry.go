package chain

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Side says which of an operation's two accounts an Entry belongs to.
type Side uint8

// The sides. A transfer's debit comes before its credit.
const (
	SideDebit  Side = 1
	SideCredit Side = 2
)

var sideNames = []string{SideDebit: "debit", SideCredit: "credit"}

func (s Side) String() string { return lookUpName(sideNames, int(s)) }

// Cursor is a point in the order of all entries, and is the same at every validator. It names an entry
// or, with Side 0, the end of the block at Height. The zero Cursor is the start of the chain.
type Cursor struct {
	Height uint64
	Index  int
	Side   Side
	Leg    int // In a group, the number of the leg, from 1. Otherwise 0.
}

// String returns HEIGHT-INDEX-SIDE, such as "120-5-credit"; HEIGHT-INDEX.LEG-SIDE for a leg of a group;
// or HEIGHT for the end of a block.
func (c Cursor) String() string {
	text := strconv.FormatUint(c.Height, 10)
	if c.Side == 0 {
		return text
	}
	if text += "-" + strconv.Itoa(c.Index); c.Leg > 0 {
		text += "." + strconv.Itoa(c.Leg)
	}
	return text + "-" + c.Side.String()
}

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (Cursor, error) {
	height, rest, _ := strings.Cut(text, "-")
	index, side, _ := strings.Cut(rest, "-")
	index, leg, _ := strings.Cut(index, ".")
	parsedHeight, _ := strconv.ParseUint(height, 10, 63)
	parsedIndex, _ := strconv.ParseUint(index, 10, 31)
	parsedLeg, _ := strconv.ParseUint(leg, 10, 31)
	cursor := Cursor{parsedHeight, int(parsedIndex), Side(max(slices.Index(sideNames, side), 0)), int(parsedLeg)}
	if cursor.String() != text { // This also catches every failed conversion above.
		return Cursor{}, fmt.Errorf(`cursor %.64q must be HEIGHT or HEIGHT-INDEX-SIDE, such as "120-5-credit"`, text)
	}
	return cursor, nil
}

// IsAfter reports whether c comes later than other.
func (c Cursor) IsAfter(other Cursor) bool {
	if c.Height != other.Height {
		return c.Height > other.Height
	}
	if c.Side == 0 || other.Side == 0 {
		return other.Side != 0
	}
	return cmp.Or(cmp.Compare(c.Index, other.Index), cmp.Compare(c.Leg, other.Leg), cmp.Compare(c.Side, other.Side)) > 0
}

// GetNextHeight returns the lowest height that can have an entry after c.
func (c Cursor) GetNextHeight() uint64 {
	if c.Side == 0 || c.Height == 0 {
		return c.Height + 1
	}
	return c.Height
}

// Entry is the effect of one settled operation on one account. A transfer, hold, accept, reject or
// return has two entries, and a group has two of KindTransfer per leg. Opening, closing or configuring
// an account has one, and a message two, with Amount 0.
// CommittedBlock.BuildReceipt(Cursor.Index) proves an entry.
//
// The expiry of a hold has no entry, because it books nothing: a hold without an accept or reject is
// over from the first block whose time is ExpiresAtMs or later.
type Entry struct {
	Cursor  Cursor
	TimeMs  int64 // The block's time.
	Kind    Kind
	Account string
	// Counterparty is the other account of a payment.
	Counterparty string
	Currency     string // Empty when an account is closed or configured.
	// Amount is the change of the balance in minor units: negative for a debit, and 0 for a hold or reject.
	Amount int64
	// Signer and ID identify the operation or, in a group, the leg.
	Signer, ID string
	Memo       string

	// Details is the decrypted details, whose memo is also in Memo. An accept has those of its hold.
	Details *Details
	// HasUnreadableDetails means that the reader lacks the key, or that the sender encrypted wrongly.
	HasUnreadableDetails bool
	// HeldAmount and ExpiresAtMs describe the hold of a hold, accept or reject. HeldAmount is negative
	// for the payer.
	HeldAmount, ExpiresAtMs int64
	// OriginalSigner and OriginalID identify the hold or transfer of an accept, reject or return.
	OriginalSigner, OriginalID string
	// OriginalDetails is the original's details or public memo, for a reject or return.
	OriginalDetails *Details
	// GroupSigner and GroupID identify the group of a leg.
	GroupSigner, GroupID string
}

// IsInFeed is false for an entry that only opens, closes or configures an account.
func (e *Entry) IsInFeed() bool { return e.Amount != 0 || e.HeldAmount != 0 || e.Kind == KindMessage }

// EntryVisitor receives an entry without its details, and the operation or leg that caused it.
type EntryVisitor func(entry Entry, operation *Operation)

// VisitEntries calls visit for the entries of firm's accounts, in order. A repeated submission has
// none. The strings share memory with the block.
func (b *CommittedBlock) VisitEntries(firm string, visit EntryVisitor) {
	index := 0
	for _, batch := range b.Batches {
		for offset := range batch.Operations {
			if b.Results[index].IsApplied() {
				visitOperationEntries(b.Header, index, batch.Signer, &batch.Operations[offset], firm, visit)
			}
			index++
		}
	}
}

// VisitEntries calls visit for the entries of firm's accounts that the receipt proves.
func (r *Receipt) VisitEntries(firm string, visit EntryVisitor) {
	if r.Result.IsApplied() {
		visitOperationEntries(r.Commit.Header, r.Index, r.Signer, &r.Operation, firm, visit)
	}
}

func visitOperationEntries(header *Header, index int, signer string, o *Operation, firm string, visit EntryVisitor) {
	if o.Payload == "" && o.GetPayer() != firm && GetAccountFirm(o.Credit) != firm {
		return
	}
	entry := Entry{Cursor: Cursor{Height: header.Height, Index: index}, TimeMs: header.TimeMs, Signer: signer}
	if o.Kind != KindGroup {
		visitSides(entry, o, firm, visit)
		return
	}
	entry.GroupSigner, entry.GroupID = signer, o.ID
	legs := o.ListLegs()
	for legIndex := range legs {
		entry.Cursor.Leg, entry.Signer = legIndex+1, legs[legIndex].GetPayer()
		visitSides(entry, &legs[legIndex], firm, visit)
	}
}

// visitSides completes entry for each account of o that belongs to firm.
func visitSides(entry Entry, o *Operation, firm string, visit EntryVisitor) {
	terms, original := o.GetTerms(), o.GetOriginal()
	entry.Kind, entry.ID, entry.Memo, entry.Currency = o.Kind, o.ID, o.Memo, terms.Currency
	entry.OriginalSigner, entry.OriginalID = original.GetPayer(), original.ID
	bookedAmount, heldAmount := terms.Amount, int64(0)
	switch o.Kind {
	case KindHold, KindReject:
		bookedAmount, heldAmount, entry.ExpiresAtMs = 0, terms.Amount, max(o.ExpiresAtMs, original.ExpiresAtMs)
	case KindAccept:
		heldAmount, entry.ExpiresAtMs, entry.Memo = terms.Amount, original.ExpiresAtMs, original.Memo
	}
	visitSide := func(side Side, account, counterparty string, sign int64) {
		if account != "" && GetAccountFirm(account) == firm {
			entry.Cursor.Side, entry.Account, entry.Counterparty = side, account, counterparty
			entry.Amount, entry.HeldAmount = sign*bookedAmount, sign*heldAmount
			visit(entry, o)
		}
	}
	visitSide(SideDebit, terms.Debit, terms.Credit, -1)
	visitSide(SideCredit, terms.Credit, terms.Debit, 1)
}
