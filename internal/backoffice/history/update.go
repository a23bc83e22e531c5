package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"go.etcd.io/bbolt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/validator/statesync"
)

// An update is written after this many entries or blocks, which bounds its memory and the work that
// an interruption loses.
const (
	maxBufferedEntries = 100_000
	maxBufferedBlocks  = 10_000
)

// Source is the part of client.Client that an index reads.
type Source interface {
	GetCommit(ctx context.Context, height uint64) (client.Commit, error)
	StreamEntries(ctx context.Context, firm string, after client.Cursor, onEntries func(*client.CommittedBlock, []client.Entry) error) error
}

var errReachedHeight = errors.New("reached the last requested height")

// streamRange calls onEntries for each block above afterHeight, through lastHeight.
func (x *Index) streamRange(ctx context.Context, source Source, afterHeight, lastHeight uint64, onEntries func(*client.Header, []client.Entry) error) error {
	if afterHeight >= lastHeight {
		return nil
	}
	err := source.StreamEntries(ctx, x.state.Firm, client.Cursor{Height: afterHeight}, func(block *client.CommittedBlock, entries []client.Entry) error {
		if err := onEntries(block.Header, entries); err != nil || block.Header.Height < lastHeight {
			return err
		}
		return errReachedHeight
	})
	if errors.Is(err, errReachedHeight) {
		return nil
	}
	return err
}

// CatchUp indexes every block up to the network's latest. A new index starts at genesis. It calls
// onProgress after each block.
func (x *Index) CatchUp(ctx context.Context, source Source, genesis *client.Genesis, onProgress func(height, latestHeight uint64)) error {
	latest, err := source.GetCommit(ctx, 0)
	if err != nil {
		return err
	}
	pending := newChanges(x.state)
	if !x.state.HasBalances {
		for _, account := range genesis.Accounts {
			if chain.GetAccountFirm(account.Account) == x.state.Firm {
				pending.openingAccounts[account.Account] = client.Account{Name: account.Account, Currency: account.Currency, Balance: account.Balance}
			}
		}
	}
	err = x.streamRange(ctx, source, x.state.Height, latest.Header.Height, func(header *client.Header, entries []client.Entry) error {
		if pending.addBlock(header, entries); header.Height == 1 {
			pending.state.StartMs, pending.state.StartsAtGenesis = header.TimeMs, true
		}
		onProgress(header.Height, latest.Header.Height)
		if pending.entryCount < maxBufferedEntries && header.Height-x.state.Height < maxBufferedBlocks && header.Height < latest.Header.Height {
			return nil
		}
		err := x.update(pending)
		pending = newChanges(x.state)
		return err
	})
	if errors.Is(err, client.ErrPruned) {
		return fmt.Errorf("no endpoint still has the blocks after height %d; name an archive validator with --endpoint, or start a new index with `wickerline index --snapshot FILE`: %w", x.state.Height, err)
	}
	return err
}

// StartAtSnapshot starts a new index at the height of a snapshot file, for when earlier blocks are pruned.
// The file proves the opening balances from genesis.
func (x *Index) StartAtSnapshot(input io.Reader, genesis *client.Genesis) error {
	if x.state.HasBalances {
		return fmt.Errorf("the index already reaches height %d; a new one needs a new file", x.state.Height)
	}
	snapshot, err := statesync.OpenFile(input, genesis, x.state.ChainID, new(chain.Ed25519Verifier))
	if err != nil {
		return err
	}
	accounts, err := snapshot.ReadAccounts(x.state.Firm)
	if err != nil {
		return err
	}
	pending, header := newChanges(x.state), snapshot.Offer.Manifest.GetHeader()
	for _, account := range accounts {
		pending.openingAccounts[account.Name] = client.Account(account)
	}
	pending.addBlock(header, nil)
	pending.state.StartMs = header.TimeMs + 1
	return x.update(pending)
}

// applyEntry returns account after entry. An account name keeps its currency for ever, also while it is closed.
func applyEntry(account client.Account, entry *client.Entry) client.Account {
	if account.Balance += entry.Amount; entry.Kind == client.KindOpenAccount {
		account.Currency = strings.Clone(entry.Currency)
	}
	return account
}

// changes holds blocks that are not written yet.
type changes struct {
	state           State
	openingAccounts map[string]client.Account
	entries         map[string][]client.Entry // By account.
	entryCount      int
	headers         []*client.Header // Of the blocks with entries.
}

func newChanges(state State) *changes {
	state.HasBalances = true
	return &changes{state: state, openingAccounts: make(map[string]client.Account), entries: make(map[string][]client.Entry)}
}

func (c *changes) addBlock(header *client.Header, entries []client.Entry) {
	c.state.Height, c.state.TimeMs = header.Height, header.TimeMs
	if c.entryCount += len(entries); len(entries) > 0 {
		c.headers = append(c.headers, header)
	}
	for _, entry := range entries {
		// Without copies, each entry would keep its whole block in memory.
		for _, field := range []*string{&entry.Account, &entry.Counterparty, &entry.Currency, &entry.ID, &entry.Memo} {
			*field = strings.Clone(*field)
		}
		c.entries[entry.Account] = append(c.entries[entry.Account], entry)
	}
}

// write inserts keys in order, since bbolt splits a page only at commit and shifts its later keys on each insert.
func (c *changes) write(transaction *bbolt.Tx) error {
	for _, name := range slices.Sorted(maps.Keys(c.openingAccounts)) {
		c.state.AccountCount++
		if err := putAccount(transaction, storedAccount{Account: c.openingAccounts[name]}); err != nil {
			return err
		}
	}
	for _, header := range c.headers {
		c.state.ActiveBlockCount++
		block := record{encodeUint64(uint64(header.TimeMs)), encodeUint64(header.Height), c.state.ActiveBlockCount}
		if err := putRecord(transaction.Bucket(heightsBucket), block); err != nil {
			return err
		}
	}
	transaction.Bucket(entriesBucket).FillPercent = 1 // An account's entries are only ever appended.
	for _, name := range slices.Sorted(maps.Keys(c.entries)) {
		if err := c.writeEntries(transaction, name); err != nil {
			return err
		}
	}
	return nil
}

func (c *changes) writeEntries(transaction *bbolt.Tx, name string) error {
	account, exists, err := getAccount(transaction, name)
	if err != nil {
		return err
	}
	// New checksums must not vouch for a balance from an outdated or missing record of the account.
	if _, err := account.getEntries(transaction).countBefore(buildHeightKey(name, c.state.Height+1)); err != nil {
		return err
	}
	if !exists {
		c.state.AccountCount++
	}
	for _, entry := range c.entries[name] {
		account.Account = applyEntry(account.Account, &entry)
		if account.Balance < 0 || account.Currency == "" {
			return newDamageError("entry %s does not fit the indexed state of %s", entry.Cursor, name)
		}
		account.entryCount++
		entry.Currency = account.Currency
		stored := record{buildEntryKey(name, entry.Cursor), encodeEntry(&Entry{entry, account.Balance}), account.entryCount}
		if err := putRecord(transaction.Bucket(entriesBucket), stored); err != nil {
			return err
		}
	}
	return putAccount(transaction, account)
}
