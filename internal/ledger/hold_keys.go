package ledger

import (
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// A hold may stay open for longer than the retention period, so its keys are also in the records, like its ID.
const (
	// holdByKeyPrefix starts the records that map PAYER/KEY to the ID of an open hold.
	holdByKeyPrefix = "hold-by-key/"
	// keysByHoldPrefix starts the records that map PAYER/ID to the hold's keys, joined by holdKeySeparator.
	keysByHoldPrefix = "keys-by-hold/"
	holdKeySeparator = "\x00"
)

// addHoldKeys records the keys of a hold that opens.
func addHoldKeys(r *blockRun, hold *chain.Operation) {
	var keys []string
	for key := range prepared.IterateFurtherKeys(hold, r.protocol.FoldsIDs) {
		if !key.IsShared { // Other open holds may have it too.
			keys = append(keys, key.Text)
		}
	}
	if len(keys) == 0 {
		return
	}
	payer := hold.GetPayer()
	r.records.put(keysByHoldPrefix+payer+"/"+hold.ID, strings.Clone(strings.Join(keys, holdKeySeparator)))
	for _, key := range keys {
		r.records.put(holdByKeyPrefix+payer+"/"+key, strings.Clone(hold.ID))
		r.openedHoldIDs = append(r.openedHoldIDs, newHoldID(idindex.ComputeKey(payer, key), hold.CreatedAtMs))
	}
}

// listHoldKeys returns the keys of an open hold.
func (w *recordWriter) listHoldKeys(hold chain.Hold) []string {
	value, found := w.get(keysByHoldPrefix + chain.GetAccountFirm(hold.Debit) + "/" + hold.ID)
	if !found {
		return nil
	}
	return strings.Split(value, holdKeySeparator)
}

// renewHoldKeys moves the keys of a hold that ends to idLog. renewal is the record of its ID.
func renewHoldKeys(r *blockRun, hold chain.Hold, renewal *idindex.Record) {
	payer := chain.GetAccountFirm(hold.Debit)
	keys := r.records.listHoldKeys(hold)
	for _, key := range keys {
		binding := renewal.BuildBinding(idindex.ComputeKey(payer, key), hold.Position)
		r.tables[idLog].Add(binding)
		r.endedHoldIDs = append(r.endedHoldIDs, newHoldID(binding.Key, hold.CreatedAtMs))
		r.records.delete(holdByKeyPrefix + payer + "/" + key)
	}
	if len(keys) > 0 {
		r.records.delete(keysByHoldPrefix + payer + "/" + hold.ID)
	}
}
