package history

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/chain/encryption"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/btree"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Changes are written when they reach one of these limits, which bound their memory and the work that an
// interruption loses.
const (
	maxBufferedBytes    = 32 << 20
	maxBufferedAccounts = 200_000
	maxBufferedBlocks   = 10_000
)

// changes holds what is not written to the index yet.
type changes struct {
	index *Index
	state State
	batch btree.Batch
	// accounts holds the accounts that were used, and changedAccounts those among them that the next commit writes.
	accounts        map[string]*usedAccount
	changedAccounts []*usedAccount
	// lastEntries is those of the last added block.
	lastEntries []Entry
	// keysDigest is the computeKeysDigest of the keyring that decrypts the added payments, or 0.
	keysDigest uint64
	// blinders is nil, or those of the keyring that decrypts the added payments.
	blinders []*encryption.Blinder
	// isStaged means that commit only shows the changes, and leaves their durability to the caller.
	isStaged bool
}

type usedAccount struct {
	client.Account
	isChanged bool
}

func (x *Index) startChanges() *changes {
	return &changes{index: x, state: x.state, accounts: make(map[string]*usedAccount)}
}

func (c *changes) isFull() bool {
	return c.batch.CountBytes() >= maxBufferedBytes || len(c.changedAccounts) >= maxBufferedAccounts ||
		c.state.Height >= c.index.state.Height+maxBufferedBlocks
}

func (c *changes) commitIfFull() error {
	if c.isFull() {
		return c.commit()
	}
	return nil
}

// commit stores the changes with their state in one durable transaction.
func (c *changes) commit() error {
	c.state.HasBalances = c.state.HasBalances || c.state.Height > 0
	for _, account := range c.changedAccounts {
		c.batch.Put(buildAccountKey(account.Name), encodeAccount(account.Account))
		account.isChanged = false
	}
	c.changedAccounts = nil
	if len(c.accounts) >= maxBufferedAccounts {
		clear(c.accounts)
	}
	encoded, err := json.Marshal(c.state)
	if err != nil {
		return err
	}
	c.batch.Put([]byte{prefixState}, encoded)
	if c.isStaged {
		c.index.tree.Stage(&c.batch)
		c.updateRecentEntries()
	} else if err := c.index.tree.Commit(&c.batch); err != nil {
		return err
	}
	c.index.setState(c.state)
	return nil
}

func (c *changes) addAccount(account client.Account) {
	c.state.AccountCount++
	c.markChanged(&usedAccount{Account: account})
}

func (c *changes) markChanged(account *usedAccount) *client.Account {
	if !account.isChanged {
		account.isChanged = true
		c.accounts[account.Name] = account
		c.changedAccounts = append(c.changedAccounts, account)
	}
	return &account.Account
}

// loadAccount returns an account that the next commit writes.
func (c *changes) loadAccount(name string) (*client.Account, error) {
	if account := c.accounts[name]; account != nil {
		return c.markChanged(account), nil
	}
	c.index.mutex.RLock()
	value, err := c.index.tree.Get(buildAccountKey(name))
	c.index.mutex.RUnlock()
	if err != nil {
		return nil, err
	}
	// name shares memory with its whole block.
	account := decodeAccount(strings.Clone(name), value)
	if value == nil {
		c.state.AccountCount++
	}
	return c.markChanged(&usedAccount{Account: account}), nil
}

// addBlock adds a block with its entries. After an error, the changes must not be committed.
func (c *changes) addBlock(block *client.CommittedBlock, blockEntries []client.Entry) error {
	header := block.Header
	// A certificate alone is not enough: the keys of an ended epoch can sign another version of its blocks.
	// client.FirmReader has checked the branch of a block that follows omitted ones.
	isChild := header.Height == c.state.Height+1
	if isChild && c.state.BlockHash != (client.Hash{}) && header.ParentHash != c.state.BlockHash {
		return fmt.Errorf("block %d does not continue the indexed block %d, so the index has followed an orphaned "+
			"branch of a fork, or a forged block; start a new index", header.Height, c.state.Height)
	}
	c.state.BlockHash = block.Certificate.BlockHash
	if c.state.Height, c.state.TimeMs = header.Height, header.TimeMs; header.Height == 1 {
		c.state.StartMs, c.state.StartsAtGenesis = header.TimeMs, true
	}
	entries := make([]Entry, len(blockEntries))
	c.lastEntries = entries
	if len(entries) == 0 {
		return nil
	}
	for index, entry := range blockEntries {
		account, err := c.loadAccount(entry.Account)
		if err != nil {
			return err
		}
		// An account name keeps its currency for ever, also while it is closed. A snapshot omits closed accounts, and
		// a reject is the only other entry that they can have.
		if account.Balance += entry.Amount; entry.Kind == client.KindOpenAccount || entry.Kind == chain.KindReject {
			account.Currency = strings.Clone(entry.Currency)
		}
		// No entry shows the currency of an account that is only closed after the start of a history.
		if account.Currency == "" && (entry.Kind != chain.KindCloseAccount || c.state.StartsAtGenesis) {
			return newDamageError("entry %s belongs to the unknown account %s", entry.Cursor, entry.Account)
		}
		entry.Currency = account.Currency
		entries[index] = Entry{entry, account.Balance}
		c.addReceived(&entry)
		c.addEntryEvents(&entry)
	}
	c.state.ActiveBlockCount++
	return c.addEntries(entries)
}

// addEntries adds entries of one block. Two calls for a block must start with different accounts.
func (c *changes) addEntries(entries []Entry) error {
	for index := range entries {
		entry := &entries[index]
		encoded, err := encodeEntry(entry)
		if err != nil {
			return err
		}
		if c.batch.PutDeferred(buildEntryKey(entry.Account, entry.Cursor), encoded); entry.HeldAmount != 0 {
			c.addHoldEvent(entry)
		}
	}
	first := &entries[0]
	c.batch.Put(buildNumberKey(prefixBlockTime, first.TimeMs), binary.BigEndian.AppendUint64(nil, first.Cursor.Height))
	if flows := sumFlows(entries, c.state.Firm); len(flows) > 0 {
		var w codec.Writer
		codec.PutList(&w, flows)
		c.batch.Put(append(buildNumberKey(prefixFlows, first.TimeMs), first.Account...), w.Buffer)
	}
	return nil
}

// sumFlows returns one flow per other firm, currency and direction, and another wherever a sum would overflow.
func sumFlows(entries []Entry, ownFirm string) (flows []flow) {
	type flowKey struct {
		firm, currency string
		isReceived     bool
	}
	indexes := make(map[flowKey]int)
	for index := range entries {
		entry := &entries[index]
		key := flowKey{chain.GetAccountFirm(entry.Counterparty), entry.Currency, entry.Amount > 0}
		if entry.Amount == 0 || key.firm == "" || key.firm == ownFirm {
			continue
		}
		flowIndex, exists := indexes[key]
		if !exists || hasOverflow(flows[flowIndex].amount, entry.Amount) {
			flowIndex, indexes[key] = len(flows), len(flows)
			flows = append(flows, flow{firm: key.firm, currency: key.currency})
		}
		flows[flowIndex].count++
		flows[flowIndex].amount += entry.Amount
	}
	return flows
}

// hasOverflow reports whether the magnitude of a+b exceeds 63 bits. a and b have the same sign.
func hasOverflow(a, b int64) bool { return max(a, -a)+max(b, -b) < 0 }

// rewriteKeys calls visit for each record with prefix, and commits the changes that visit makes.
func (c *changes) rewriteKeys(prefix byte, visit func(key, value []byte) error) error {
	for next := []byte{prefix}; next != nil; {
		first := next
		next = nil
		err := c.index.tree.Ascend([]byte{prefix}, first, func(key, value []byte) (bool, error) {
			if c.isFull() {
				next = bytes.Clone(key)
				return false, nil
			}
			return true, visit(key, value)
		})
		if err == nil && c.batch.CountBytes() > 0 {
			err = c.commit()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
