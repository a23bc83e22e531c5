package ledger

import (
	"maps"
	"math/big"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// Account is an open account with its balance in minor units.
type Account struct {
	Name     string
	Currency string
	Balance  int64
	chain.AccountAttributes
}

// Currency is a currency with the sum of its balances.
type Currency struct {
	chain.Currency
	Supply *big.Int
}

func (l *Ledger) getContents() contents {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.contents
}

// GetHeight returns the committed height.
func (l *Ledger) GetHeight() uint64 { return l.getContents().state.height }

// GetRecentHeaders returns the last 16 committed headers, or all if there are fewer, oldest first.
func (l *Ledger) GetRecentHeaders() []*chain.Header { return slices.Clone(l.getContents().headers) }

// GetCheckpointHeight returns the height that Open would return. The blocks above it must be kept.
func (l *Ledger) GetCheckpointHeight() uint64 { return l.files.getCheckpointHeight() }

// GetGovernance returns the members and rules, with their height.
func (l *Ledger) GetGovernance() (*governance.State, uint64) {
	committed := l.getContents().state
	return committed.registry.governance, committed.height
}

// GetNextEpoch returns the epoch that certifies GetHeight() + PipelineDepth.
func (l *Ledger) GetNextEpoch() *chain.Epoch { return l.getContents().state.registry.nextEpoch }

// GetIDHorizonMs returns the oldest creation time that can still execute. The IDs of older
// operations may have been forgotten.
func (l *Ledger) GetIDHorizonMs() int64 { return l.getContents().state.horizonMs }

// CheckSigner reports whether key is a payment key of signer.
func (l *Ledger) CheckSigner(signer string, key chain.PublicKey) bool {
	return l.getContents().state.registry.governance.HasPaymentKey(signer, key)
}

// CheckReader reports whether key is a payment key or a read-only key of signer.
func (l *Ledger) CheckReader(signer string, key chain.PublicKey) bool {
	return l.getContents().state.registry.governance.CanRead(signer, key)
}

// ListCurrencies returns every currency.
func (l *Ledger) ListCurrencies() (currencies []Currency) {
	committed := l.getContents().state
	for _, currency := range committed.registry.governance.Currencies {
		currencies = append(currencies, Currency{currency, committed.getSupply(currency.Code)})
	}
	return currencies
}

// HasEvidence reports whether evidence against a consensus key is recorded.
func (l *Ledger) HasEvidence(key chain.PublicKey) bool {
	return l.getContents().state.registry.hasEvidence(key)
}

// ListEvidence returns the recorded evidence, oldest first.
func (l *Ledger) ListEvidence() []EvidenceRecord {
	return slices.Clone(l.getContents().state.registry.evidence)
}

// LookUpID returns the position of the operation that consumed a signer's ID or key, while it is remembered. That
// operation's result may name an earlier one as its original. A shared chain.FoldedID selects no operation.
func (l *Ledger) LookUpID(signer, id string) (position chain.Position, found bool, err error) {
	// A hold that ends meanwhile moves from the records to idLog, so the records are read first.
	records := recordWriter{tree: l.getContents().state.records}
	if record, found := records.findOpenHoldID(signer, id); found {
		return record.Position, true, nil
	}
	for _, kind := range []int{idLog, cancelLog} {
		records, err := l.findCommitted(kind, []idindex.Key{idindex.ComputeKey(signer, id)})
		if record, found := records[0]; found && !record.IsShared() || err != nil {
			return record.GetConsumer(), found, err
		}
	}
	return chain.Position{}, false, nil
}

// ListPaymentEvents returns the positions of the answer and the returns of the payment with digest, in order, while
// they are remembered. A reject before protocol 3 has no record.
func (l *Ledger) ListPaymentEvents(digest chain.Hash) (positions []chain.Position, err error) {
	records, err := l.findCommitted(idLog, listReturnKeys(digest))
	for _, number := range slices.Sorted(maps.Keys(records)) {
		positions = append(positions, records[number].Position)
	}
	return positions, err
}

func (l *Ledger) findCommitted(kind int, keys []idindex.Key) (map[int]idindex.Record, error) {
	for {
		indexes := l.getContents().indexes
		records, err := indexes[kind].FindAll(keys, 0)
		if err != nil && indexes != l.getContents().indexes {
			continue // A snapshot has replaced the indexes.
		}
		l.recordDamage("look up an ID", err)
		return records, err
	}
}

// Statistics describes the size of the committed state.
type Statistics struct {
	AccountCount int // Closed accounts included.
	IDs          idindex.Statistics
}

// GetStatistics returns the present size.
func (l *Ledger) GetStatistics() Statistics {
	committed := l.getContents()
	return Statistics{committed.state.accountCount, committed.indexes[idLog].GetStatistics()}
}

// GetAccount returns an open account, and the height at which it was or was not found.
func (l *Ledger) GetAccount(name string) (account Account, height uint64, found bool) {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if slot, hasSlot := l.names.findSlot(name); hasSlot {
		account, found = l.state.readAccount(l.names.list, l.balances, slot)
	}
	return account, l.state.height, found
}

// HasAccounts reports whether member has a committed account, open or closed.
func HasAccounts(l *Ledger, member string) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.names.firmCounts[member] != nil
}

func (s *state) readAccount(names nameList, balances balancePages, slot int) (account Account, isOpen bool) {
	record, balance := names.getRecord(slot), balances.getBalance(slot)
	if balance == closedBalance {
		return Account{}, false
	}
	name := string(getRecordName(record))
	return Account{name, string(getRecordCurrency(record)), balance, s.getAttributes(name)}, true
}
