package history

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/bbolt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/money"
)

// heightRange holds the heights from first up to, and not including, end.
type heightRange struct{ first, end uint64 }

// findHeights relies on block time increasing with height.
func (x *Index) findHeights(transaction *bbolt.Tx, period Period) (heightRange, error) {
	blocks := series{bucket: transaction.Bucket(heightsBucket), count: x.state.ActiveBlockCount}
	findHeight := func(timeMs int64) (height uint64, err error) {
		height = x.state.Height + 1
		err = blocks.walkForward(encodeUint64(uint64(timeMs)), func(r *record) (bool, error) {
			height = binary.BigEndian.Uint64(r.body)
			return false, nil
		})
		return height, err
	}
	first, firstErr := findHeight(period.FromMs)
	end, endErr := findHeight(period.ToMs)
	return heightRange{first, end}, cmp.Or(firstErr, endErr)
}

func readEntries(transaction *bbolt.Tx, account storedAccount, heights heightRange, onEntry func(*Entry) error) error {
	return account.getEntries(transaction).walkForward(buildHeightKey(account.Name, heights.first), func(r *record) (bool, error) {
		entry, err := decodeEntry(account.Name, r.key, r.body)
		if err != nil || entry.Cursor.Height >= heights.end {
			return false, err
		}
		return true, onEntry(entry)
	})
}

// findOpeningBalance returns the balance of account before the block at height.
func findOpeningBalance(transaction *bbolt.Tx, account storedAccount, height uint64) (balance int64, err error) {
	balance = account.Balance
	err = account.getEntries(transaction).walkForward(buildHeightKey(account.Name, height), func(r *record) (bool, error) {
		next, err := decodeEntry(account.Name, r.key, r.body)
		if err == nil {
			balance = next.Balance - next.Amount
		}
		return false, err
	})
	return balance, err
}

// ListEntries returns up to limit entries of account that come before the cursor, newest first. A nil
// cursor selects the newest. hasMore says whether older entries exist.
func (x *Index) ListEntries(account string, before *client.Cursor, limit int) (entries []*Entry, hasMore bool, err error) {
	endKey := buildHeightKey(account, x.state.Height+1)
	if before != nil && before.Side == 0 {
		endKey = buildHeightKey(account, before.Height+1)
	} else if before != nil {
		endKey = buildEntryKey(account, *before)
	}
	err = x.view(func(transaction *bbolt.Tx) error {
		stored, err := x.findAccount(transaction, account)
		if err != nil {
			return err
		}
		return stored.getEntries(transaction).walkBackward(endKey, func(r *record) (bool, error) {
			if hasMore = len(entries) >= limit; hasMore {
				return false, nil
			}
			entry, err := decodeEntry(account, r.key, r.body)
			entries = append(entries, entry)
			return true, err
		})
	})
	return entries, hasMore, err
}

// Statement is one account over one period. OpeningBalance plus the entries equals ClosingBalance.
type Statement struct {
	Account, Currency              string
	Period                         Period
	OpeningBalance, ClosingBalance int64
	Credits, Debits                money.Total // Both sums are positive.

	index   *Index
	latest  storedAccount
	heights heightRange
}

// BuildStatement returns the balances and totals of account over LimitPeriod(period).
func (x *Index) BuildStatement(account string, period Period) (*Statement, error) {
	period, err := x.LimitPeriod(period)
	if err != nil {
		return nil, err
	}
	s := &Statement{Account: account, Period: period, index: x}
	err = x.view(func(transaction *bbolt.Tx) error {
		if s.latest, err = x.findAccount(transaction, account); err != nil {
			return err
		}
		if s.heights, err = x.findHeights(transaction, period); err != nil {
			return err
		}
		if s.OpeningBalance, err = findOpeningBalance(transaction, s.latest, s.heights.first); err != nil {
			return err
		}
		s.Currency, s.ClosingBalance = s.latest.Currency, s.OpeningBalance
		return readEntries(transaction, s.latest, s.heights, s.addEntry)
	})
	return s, err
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
	return s.index.view(func(transaction *bbolt.Tx) error {
		return readEntries(transaction, s.latest, s.heights, func(entry *Entry) error {
			if entry.Amount == 0 {
				return nil
			}
			return onEntry(entry)
		})
	})
}

// Position is the flow of transfers in one currency between the index's firm and another.
type Position struct {
	Firm, Currency string
	// Net is Received minus Paid.
	Received, Paid, Net money.Total
}

// ListPositions returns the positions over LimitPeriod(period), by firm and currency. Transfers within
// the firm, issuance and redemption are not positions.
func (x *Index) ListPositions(period Period) ([]*Position, error) {
	period, err := x.LimitPeriod(period)
	if err != nil {
		return nil, err
	}
	positions := make(map[[2]string]*Position)
	addEntry := func(entry *Entry) error {
		firm := chain.GetAccountFirm(entry.Counterparty)
		if entry.Kind != client.KindTransfer || firm == x.state.Firm {
			return nil
		}
		position := positions[[2]string{firm, entry.Currency}]
		if position == nil {
			position = &Position{Firm: firm, Currency: entry.Currency}
			positions[[2]string{firm, entry.Currency}] = position
		}
		if position.Net.Add(entry.Amount); entry.Amount > 0 {
			position.Received.Add(entry.Amount)
		} else {
			position.Paid.Add(-entry.Amount)
		}
		return nil
	}
	err = x.view(func(transaction *bbolt.Tx) error {
		heights, err := x.findHeights(transaction, period)
		if err != nil {
			return err
		}
		return x.visitAccounts(transaction, func(account storedAccount) error { return readEntries(transaction, account, heights, addEntry) })
	})
	return slices.SortedFunc(maps.Values(positions), func(a, b *Position) int {
		return cmp.Or(strings.Compare(a.Firm, b.Firm), strings.Compare(a.Currency, b.Currency))
	}), err
}
