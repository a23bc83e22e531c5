package ledger

import (
	"hash/maphash"
	"math"
	"runtime"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// Most operations are transfers that settle. The checks of their names are made when the batch arrives, so that the
// serial part of a block reads neither operations nor names. Every other case takes the general path.

const (
	// prefetchOperations is the number of operations whose accounts are loaded into the CPU cache at once.
	prefetchOperations = 64
	// typicalNameRecordBytes is how much of a name record is loaded with it.
	typicalNameRecordBytes = 32
)

// transferResolver is a prepared.Resolver. An account's slot, name and currency never change, so its results hold on
// every branch that has its registry.
type transferResolver struct {
	names    *nameTable
	registry *registry
}

// ResolveTransfers implements prepared.Resolver. Finding an account is a chain of dependent cache misses; taking each
// link for many accounts before the next lets them overlap.
func (v transferResolver) ResolveTransfers(transfers []prepared.Transfer, batch *chain.Batch) {
	var hashes [2 * prefetchOperations]uint64
	var candidates [2 * prefetchOperations]accountRecord
	for start := 0; start < len(batch.Operations); start += prefetchOperations {
		operations := batch.Operations[start:min(start+prefetchOperations, len(batch.Operations))]
		for index := range operations {
			hashes[2*index] = maphash.String(nameSeed, operations[index].Debit)
			hashes[2*index+1] = maphash.String(nameSeed, operations[index].Credit)
		}
		v.names.findCandidates(candidates[:2*len(operations)], hashes[:])
		for index := range operations {
			transfers[start+index] = v.resolveTransfer(batch.Signer, &operations[index], candidates[2*index:])
		}
	}
}

// resolveTransfer takes the candidates for the debit and the credit account of operation.
func (v transferResolver) resolveTransfer(
	signer string, operation *chain.Operation, candidates []accountRecord,
) prepared.Transfer {
	if operation.Kind != chain.KindTransfer || operation.Approvals != "" || operation.Precondition != "" ||
		hasIDTimeMismatch(operation) || chain.GetAccountFirm(operation.Debit) != signer ||
		!v.registry.governance.AllowsPayment(signer, chain.GetAccountFirm(operation.Credit)) {
		return prepared.Transfer{}
	}
	debitSlot, hasDebit := v.names.confirmCandidate(candidates[0], operation.Debit, operation.Currency)
	creditSlot, hasCredit := v.names.confirmCandidate(candidates[1], operation.Credit, operation.Currency)
	if !hasDebit || !hasCredit || debitSlot == creditSlot {
		return prepared.Transfer{}
	}
	return prepared.Transfer{DebitSlot: uint32(debitSlot), CreditSlot: uint32(creditSlot), Amount: operation.Amount}
}

// accountRecord is a slot, and nil or bytes that start with its name record.
type accountRecord struct {
	slot   int
	record []byte
}

// findCandidates sets each of candidates to the first account whose name may have the hash at the same index.
func (t *nameTable) findCandidates(candidates []accountRecord, hashes []uint64) {
	var sum uint32
	for _, hash := range hashes[:len(candidates)] {
		if buckets := t.getShard(hash).buckets; len(buckets) > 0 {
			sum += buckets[int(hash)&(len(buckets)-1)]
		}
	}
	for index, hash := range hashes[:len(candidates)] {
		candidates[index] = accountRecord{slot: -1}
		if slot, found := t.getShard(hash).findSlot(uint32(hash), func(int) bool { return true }); found {
			candidates[index].slot = slot
		}
	}
	for index := range candidates {
		if candidate := &candidates[index]; candidate.slot >= 0 {
			candidate.record = t.list.getRecord(candidate.slot)
		}
	}
	for _, candidate := range candidates {
		if record := candidate.record; record != nil { // A record may cross a cache line.
			sum += uint32(record[0]) + uint32(record[min(typicalNameRecordBytes, len(record)-1)])
		}
	}
	runtime.KeepAlive(sum)
}

// confirmCandidate returns the slot of the account with name, if it has currency.
func (t *nameTable) confirmCandidate(candidate accountRecord, name, currency string) (slot int, found bool) {
	if candidate.record == nil {
		return 0, false
	}
	if string(getRecordName(candidate.record)) != name {
		if candidate.slot, found = t.findSlot(name); !found {
			return 0, false
		}
		candidate.record = t.list.getRecord(candidate.slot)
	}
	return candidate.slot, string(getRecordCurrency(candidate.record)) == currency
}

// settleTransfer settles the executing operation if it is a resolved transfer with new identifiers that needs no record
// of its accounts' attributes. Otherwise it changes nothing. The batch's key is unrestricted, and its times and aliases
// are valid.
func (r *blockRun) settleTransfer() (isSettled bool) {
	index := len(r.Results)
	buffers := &r.ledger.buffers
	transfer := &buffers.transfers[index]
	if transfer.Amount <= 0 || r.rules != r.state.registry.governance || mayBeUsed(r, index) {
		return false
	}
	furtherStart, furtherEnd := buffers.getFurtherRange(index)
	for keyIndex := furtherStart; keyIndex < furtherEnd; keyIndex++ {
		if mayBeUsed(r, keyIndex) {
			return false
		}
	}
	debit, credit := int(transfer.DebitSlot), int(transfer.CreditSlot)
	debitBalance, creditBalance := r.accounts.balances.getBalance(debit), r.accounts.balances.getBalance(credit)
	if bounds := &r.accounts.attributeBounds; debitBalance == closedBalance || creditBalance == closedBalance ||
		debitBalance-bounds.getBound(debit).Held < transfer.Amount || bounds.getBound(credit).RequiresHolds ||
		transfer.Amount > math.MaxInt64-creditBalance {
		return false
	}
	r.setBalance(accountView{slot: debit, balance: debitBalance}, debitBalance-transfer.Amount)
	r.setBalance(accountView{slot: credit, balance: creditBalance}, creditBalance+transfer.Amount)
	record := idindex.Record{
		Key: buffers.keys[index], Content: buffers.contents[index], Position: r.getPosition(),
		Outcome: chain.OutcomeSettled, Kind: getRecordedKind(r.protocol, chain.KindTransfer),
	}
	r.tables[idLog].Add(&record)
	for _, key := range buffers.keys[furtherStart:furtherEnd] {
		r.tables[idLog].Add(record.BuildBinding(key, record.Position))
	}
	return true
}

// mayBeUsed is false for most unused identifiers, and true for all others. keyIndex is in the block's buffer of keys.
func mayBeUsed(r *blockRun, keyIndex int) bool {
	key := &r.ledger.buffers.keys[keyIndex]
	return r.logs[idLog].mayContain(keyIndex, key) || r.logs[cancelLog].mayContain(keyIndex, key) || r.mayBeOpenHold(*key)
}

// prefetchBalances reads the balances of transfers, in a loop short enough for the cache misses to overlap.
func (t *balanceTree) prefetchBalances(transfers []prepared.Transfer) {
	var sum byte
	for index := 0; index < len(transfers) && len(t.levels[0]) > 0; index++ {
		transfer := &transfers[index]
		sum += t.levels[0][transfer.DebitSlot*balanceBytes] + t.levels[0][transfer.CreditSlot*balanceBytes]
	}
	runtime.KeepAlive(sum)
}
