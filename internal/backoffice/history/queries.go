package history

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/money"
)

// ErrNoAccount means that the firm has never had an account.
var ErrNoAccount = errors.New("no account")

// heightRange holds the heights from first up to, and not including, end.
type heightRange struct{ first, end uint64 }

// findHeights relies on block time increasing with height.
func (x *Index) findHeights(period Period) (heightRange, error) {
	findHeight := func(timeMs int64) (height uint64, err error) {
		height, first := x.state.Height+1, buildNumberKey(prefixBlockTime, timeMs)
		err = x.tree.Ascend(first[:1], first, func(_, value []byte) (bool, error) {
			height = binary.BigEndian.Uint64(value)
			return false, nil
		})
		return height, err
	}
	first, firstErr := findHeight(period.FromMs)
	end, endErr := findHeight(period.ToMs)
	return heightRange{first, end}, cmp.Or(firstErr, endErr)
}

func (x *Index) findAccount(name string) (client.Account, error) {
	value, err := x.tree.Get(buildAccountKey(name))
	if err == nil && value == nil {
		err = fmt.Errorf("%s has %w %.80q up to height %d", x.state.Firm, ErrNoAccount, name, x.state.Height)
	}
	return decodeAccount(name, value), err
}

// ListEntries returns up to limit entries of account that come before the cursor, newest first. A nil
// cursor selects the newest. hasMore says whether older entries exist.
func (x *Index) ListEntries(
	account string, before *client.Cursor, limit int,
) (entries []*Entry, hasMore bool, err error) {
	endKey := buildHeightKey(account, x.state.Height+1)
	if before != nil && before.Side == 0 {
		endKey = buildHeightKey(account, before.Height+1)
	} else if before != nil {
		endKey = buildEntryKey(account, *before)
	}
	err = x.runQuery(func() error {
		if _, err := x.findAccount(account); err != nil {
			return err
		}
		return x.tree.Descend(buildAccountPrefix(prefixEntry, account), endKey, func(key, value []byte) (bool, error) {
			if hasMore = len(entries) >= limit; hasMore {
				return false, nil
			}
			entry, err := x.decodeWholeEntry(account, key, value)
			entries = append(entries, entry)
			return true, err
		})
	})
	return entries, hasMore, err
}

// ListPage is ListEntries for a reader that pages to the start of the chain. next is the cursor of the following page,
// or nil if no older entry exists. An index that starts at a snapshot refuses the page before its oldest entry.
func (x *Index) ListPage(
	account string, before *client.Cursor, limit int,
) (entries []*Entry, next *client.Cursor, err error) {
	if err := x.state.CheckBalanced(); err != nil {
		return nil, nil, err
	}
	entries, hasMore, err := x.ListEntries(account, before, limit)
	switch {
	case err != nil || !hasMore && x.state.StartsAtGenesis:
		return entries, nil, err
	case len(entries) > 0:
		return entries, &entries[len(entries)-1].Cursor, nil
	case before == nil:
		return nil, &client.Cursor{Height: x.state.Height}, nil
	}
	return nil, nil, fmt.Errorf("the entries of %s before %s are unknown, since the index starts at a snapshot of %s; "+
		"name an older index with --index, or build one from an archive validator",
		account, before, formatTime(x.state.StartMs))
}

// Statement is one account over one period. OpeningBalance plus the entries equals ClosingBalance.
type Statement struct {
	ChainID           client.Hash
	Account, Currency string
	Period            Period
	// IsFinal means that the requested period has an end, and that the index holds every block before it.
	IsFinal                        bool
	OpeningBalance, ClosingBalance int64
	Credits, Debits                money.Total // Both sums are positive.
	// OutgoingHolds and IncomingHolds add up the holds that are open at the period's end, and HeldAmount is the sum of the
	// former. Unless HasAllHolds, further holds from before the start of the index may be open.
	OutgoingHolds, IncomingHolds money.Total
	HeldAmount                   int64
	HasAllHolds                  bool

	// ctx is that of BuildStatement.
	ctx     context.Context
	index   *Index
	heights heightRange
}

// BuildStatement returns the balances and totals of account over LimitPeriod(requested). The end of ctx also ends the
// statement's later reads.
func (x *Index) BuildStatement(ctx context.Context, account string, requested Period) (*Statement, error) {
	s, err := x.startStatement(ctx, account, requested)
	if err == nil {
		err = s.sumOpenHolds()
	}
	if err != nil {
		return nil, err
	}
	isFirst := true
	return s, s.scanEntries(func(key, value []byte) (bool, error) {
		entry, err := decodeEntry(account, key, value, false)
		if err == nil && isFirst {
			s.OpeningBalance = entry.Balance - entry.Amount
			s.ClosingBalance, isFirst = s.OpeningBalance, false
		}
		if err != nil || entry.Cursor.Height >= s.heights.end {
			return false, err
		}
		return true, s.addEntry(entry)
	})
}

// startStatement returns the statement as it is if the account has no entry from the start of the period on.
func (x *Index) startStatement(ctx context.Context, account string, requested Period) (*Statement, error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	period, err := x.LimitPeriod(requested)
	if err != nil {
		return nil, err
	}
	s := &Statement{
		ChainID: x.state.ChainID, Account: account, Period: period, IsFinal: x.HoldsPeriod(requested),
		HasAllHolds: x.state.hasAllHolds(period.ToMs), ctx: ctx, index: x,
	}
	return s, x.runQuery(func() error {
		latest, err := x.findAccount(account)
		if err != nil {
			return err
		}
		s.Currency, s.OpeningBalance, s.ClosingBalance = latest.Currency, latest.Balance, latest.Balance
		s.heights, err = x.findHeights(period)
		return err
	})
}

// scanEntries visits the account's entries from the start of the period on.
func (s *Statement) scanEntries(visit btree.Visitor) error {
	first := buildHeightKey(s.Account, s.heights.first)
	return s.index.scanAscending(buildAccountPrefix(prefixEntry, s.Account), first, func(key, value []byte) (bool, error) {
		continues, err := visit(key, value)
		return continues, cmp.Or(err, s.ctx.Err())
	})
}

func (s *Statement) addEntry(entry *Entry) error {
	if s.ClosingBalance += entry.Amount; s.ClosingBalance != entry.Balance {
		return newDamageError("the entries of %s do not add up to its balance at %s", s.Account, entry.Cursor)
	}
	if entry.Amount > 0 {
		s.Credits.Add(entry.Amount)
	} else if entry.Amount < 0 {
		s.Debits.Add(-entry.Amount)
	}
	return nil
}

// ReadEntries calls onEntry with each credit and debit of the statement, oldest first.
func (s *Statement) ReadEntries(onEntry func(*Entry) error) error {
	return s.scanEntries(func(key, value []byte) (bool, error) {
		if decodeCursor(key).Height >= s.heights.end {
			return false, nil
		} else if hasZeroAmount(value) {
			return true, nil
		}
		s.index.mutex.RLock()
		entry, err := s.index.decodeWholeEntry(s.Account, key, value)
		s.index.mutex.RUnlock()
		if err == nil {
			err = onEntry(entry)
		}
		return true, err
	})
}

// Position is the flow of payments in one currency between the index's firm and another.
type Position struct {
	Firm, Currency string
	// Net is Received minus Paid.
	Received, Paid, Net money.Total
}

func (p *Position) addFlow(f flow) {
	total := &p.Received
	if p.Net.Add(f.amount); f.amount < 0 {
		total = &p.Paid
	}
	total.Add(max(f.amount, -f.amount))
	total.Count += f.count - 1
}

// ListPositions returns the positions over LimitPeriod(period), by firm and currency. Payments within the firm,
// issuance and redemption are not positions. Its time follows the period's blocks, not the number of accounts.
func (x *Index) ListPositions(period Period) ([]*Position, error) {
	period, err := x.LimitPeriod(period)
	if err != nil {
		return nil, err
	}
	positions, first := make(map[[2]string]*Position), buildNumberKey(prefixFlows, period.FromMs)
	addFlows := func(key, value []byte) (bool, error) {
		if int64(binary.BigEndian.Uint64(key[1:])) >= period.ToMs {
			return false, nil
		}
		flows, err := decodeFlows(value)
		for _, f := range flows {
			key := [2]string{f.firm, f.currency}
			if positions[key] == nil {
				positions[key] = &Position{Firm: f.firm, Currency: f.currency}
			}
			positions[key].addFlow(f)
		}
		return true, err
	}
	err = x.runQuery(func() error { return x.tree.Ascend(first[:1], first, addFlows) })
	return slices.SortedFunc(maps.Values(positions), func(a, b *Position) int {
		return cmp.Or(strings.Compare(a.Firm, b.Firm), strings.Compare(a.Currency, b.Currency))
	}), err
}

// FindBalanceBefore returns the balance that the operation at position has met in account.
func (x *Index) FindBalanceBefore(account string, position client.Position) (balance int64, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	err = x.runQuery(func() error {
		latest, err := x.findAccount(account)
		if err != nil {
			return err
		}
		balance = latest.Balance
		first := buildEntryKey(account, client.Cursor{Height: position.Height, Index: position.Index})
		return x.tree.Ascend(buildAccountPrefix(prefixEntry, account), first, func(key, value []byte) (bool, error) {
			entry, err := decodeEntry(account, key, value, false)
			if err == nil {
				balance = entry.Balance - entry.Amount
			}
			return false, err
		})
	})
	return balance, err
}
