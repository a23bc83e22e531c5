package client

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

// Side says which of an operation's two accounts an Entry belongs to.
type Side uint8

// The sides. A transfer's debit comes before its credit.
const (
	SideDebit  Side = 1
	SideCredit Side = 2
)

var sideNames = []string{SideDebit: "debit", SideCredit: "credit"}

func (s Side) String() string { return sideNames[s] }

// Cursor is a point in the order of all entries, and is the same at every validator. It names an entry
// or, with Side 0, the end of the block at Height. The zero Cursor is the start of the chain.
type Cursor struct {
	Height uint64
	Index  int
	Side   Side
}

// String returns HEIGHT-INDEX-SIDE, such as "120-5-credit", or HEIGHT for the end of a block.
func (c Cursor) String() string {
	text := strconv.FormatUint(c.Height, 10)
	if c.Side == 0 {
		return text
	}
	return text + "-" + strconv.Itoa(c.Index) + "-" + c.Side.String()
}

// ParseCursor is the inverse of Cursor.String.
func ParseCursor(text string) (Cursor, error) {
	height, rest, _ := strings.Cut(text, "-")
	index, side, _ := strings.Cut(rest, "-")
	parsedHeight, _ := strconv.ParseUint(height, 10, 63)
	parsedIndex, _ := strconv.ParseUint(index, 10, 31)
	cursor := Cursor{parsedHeight, int(parsedIndex), Side(max(slices.Index(sideNames, side), 0))}
	if cursor.String() != text { // This also catches every failed conversion above.
		return Cursor{}, fmt.Errorf(`cursor %.64q must be HEIGHT or HEIGHT-INDEX-SIDE, such as "120-5-credit"`, text)
	}
	return cursor, nil
}

// IsAfter reports whether c comes later than other.
func (c Cursor) IsAfter(other Cursor) bool {
	getOffset := func(cursor Cursor) int64 {
		if cursor.Side == 0 {
			return math.MaxInt64
		}
		return 2*int64(cursor.Index) + int64(cursor.Side)
	}
	return cmp.Or(cmp.Compare(c.Height, other.Height), cmp.Compare(getOffset(c), getOffset(other))) > 0
}

// Entry is the effect of one settled operation on one account. A transfer has two entries. Opening
// and closing an account each have one, with Amount 0. CommittedBlock.BuildReceipt(Cursor.Index) proves it.
type Entry struct {
	Cursor  Cursor
	TimeMs  int64 // The block's time.
	Kind    Kind
	Account string
	// Counterparty is the other account of a transfer.
	Counterparty string
	Currency     string // Empty when an account is closed.
	Amount       int64  // Minor units; negative for a debit.
	Signer, ID   string
	Memo         string
}

// ListEntries returns the entries of block for the accounts of firm, in order. A repeated submission
// has none. The strings share memory with the block.
func ListEntries(block *CommittedBlock, firm string) (entries []Entry) {
	index := 0
	for _, batch := range block.Batches {
		for offset := range batch.Operations {
			operation := &batch.Operations[offset]
			addEntry := func(side Side, account, counterparty string, amount int64) {
				if account != "" && chain.GetAccountFirm(account) == firm {
					entries = append(entries, Entry{
						Cursor: Cursor{block.Header.Height, index, side}, TimeMs: block.Header.TimeMs, Kind: operation.Kind,
						Account: account, Counterparty: counterparty, Currency: operation.Currency, Amount: amount,
						Signer: batch.Signer, ID: operation.ID, Memo: operation.Memo,
					})
				}
			}
			if block.Results[index].IsApplied() {
				addEntry(SideDebit, operation.Debit, operation.Credit, -operation.Amount)
				addEntry(SideCredit, operation.Credit, operation.Debit, operation.Amount)
			}
			index++
		}
	}
	return entries
}

// StreamEntries calls onEntries once per verified block, with firm's entries that come after the
// cursor; for most blocks there are none. Since it checks whole blocks against their commits, no
// validator can omit an entry. To resume without a gap or a repeat, store the cursor of the last
// handled entry, or Cursor{Height: block.Header.Height}, atomically with its effect. It returns as
// StreamBlocks does.
func (c *Client) StreamEntries(ctx context.Context, firm string, after Cursor, onEntries func(block *CommittedBlock, entries []Entry) error) error {
	if err := chain.ValidateName("firm", firm); err != nil {
		return err
	}
	fromHeight := after.Height
	if after.Side == 0 || fromHeight == 0 {
		fromHeight++
	}
	return c.StreamBlocks(ctx, fromHeight, func(block *CommittedBlock) error {
		return onEntries(block, slices.DeleteFunc(ListEntries(block, firm), func(entry Entry) bool { return !entry.Cursor.IsAfter(after) }))
	})
}
