package history

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/bbolt"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/chain"
	"github.com/wickerline/wickerline/internal/money"
)

// heightRange holds the heights from first up to, and not including, end.
type heightRange struct{ first, end uint64 }

// findHeights relies on block time increasing with height.
func (x *Index) findHeights(transaction *bbolt.Tx, period Period) heightRange {
	findHeight := func(timeMs int64) uint64 {
		if _, value := transaction.Bucket(heightsBucket).Cursor().Seek(encodeUint64(uint64(timeMs))); len(value) == 8 {
			return binary.BigEndian.Uint64(value)
		}
		return x.state.Height + 1
	}
	return heightRange{findHeight(period.FromMs), findHeight(period.ToMs)}
}

func (x *Index) findAccount(transaction *bbolt.Tx, name string) (client.Account, error) {
	account, exists := getAccount(transaction, name)
	if !exists {
		return account, fmt.Errorf("%s has no account %.80q up to height %d", x.state.Firm, name, x.state.Height)
	}
	return account, nil
}

func readEntries(transaction *bbolt.Tx, account string, heights heightRange, onEntry func(*Entry) error) error {
	cursor := transaction.Bucket(entriesBucket).Cursor()
	for key, value := cursor.Seek(buildHeightKey(account, heights.first)); ; key, value = cursor.Next() {
		entry, err := decodeEntry(account, key, value)
		if entry == nil || entry.Cursor.Height >= heights.end {
			return err
		}
		if err := onEntry(entry); err != nil {
			return err
		}
	}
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
		if _, err := x.findAccount(transaction, account); err != nil {
			return err
		}
		cursor := transaction.Bucket(entriesBucket).Cursor()
		moveBack := cursor.Prev
		if key, _ := cursor.Seek(endKey); key == nil {
			moveBack = cursor.Last
		}
		for key, value := moveBack(); ; key, value = cursor.Prev() {
			entry, err := decodeEntry(account, key, value)
			if hasMore = entry != nil; !hasMore || len(entries) >= limit {
				return err
			}
			entries = append(entries, entry)
		}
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
		latest, err := x.findAccount(transaction, account)
		if err != nil {
			return err
		}
		s.heights, s.Currency, s.OpeningBalance = x.findHeights(transaction, period), latest.Currency, latest.Balance
		key, value := transaction.Bucket(entriesBucket).Cursor().Seek(buildHeightKey(account, s.heights.first))
		next, err := decodeEntry(account, key, value)
		if next != nil {
			s.OpeningBalance = next.Balance - next.Amount
		}
		s.ClosingBalance = s.OpeningBalance
		return cmp.Or(err, readEntries(transaction, account, s.heights, s.addEntry))
	})
	return s, err
}

func (s *Statement) addEntry(entry *Entry) error {
	if s.ClosingBalance += entry.Amount; s.ClosingBalance != entry.Balance {
		return fmt.Errorf("the index is damaged: the entries of %s do not add up to its balance at %s", s.Account, entry.Cursor)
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
		return readEntries(transaction, s.Account, s.heights, func(entry *Entry) error {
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
		heights := x.findHeights(transaction, period)
		return transaction.Bucket(accountsBucket).ForEach(func(name, _ []byte) error { return readEntries(transaction, string(name), heights, addEntry) })
	})
	return slices.SortedFunc(maps.Values(positions), func(a, b *Position) int {
		return cmp.Or(strings.Compare(a.Firm, b.Firm), strings.Compare(a.Currency, b.Currency))
	}), err
}
