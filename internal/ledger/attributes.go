package ledger

import (
	"math"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
)

// attributeBounds holds, by slot, an upper bound of the attributes that an account has had on any branch
// since the workspace was loaded. It spares most transfers the records, and never decides a result.
type attributeBounds struct {
	// An element is the highest held amount, with requiresHoldsBit if that was ever set.
	bounds []uint64
}

const requiresHoldsBit = 1 << 63

func (b *attributeBounds) getBound(slot int) chain.AccountAttributes {
	if slot >= len(b.bounds) {
		return chain.AccountAttributes{}
	}
	return chain.AccountAttributes{
		Held:          int64(b.bounds[slot] &^ requiresHoldsBit),
		RequiresHolds: b.bounds[slot] >= requiresHoldsBit,
	}
}

func (w *workspace) raiseAttributeBound(account string, attributes chain.AccountAttributes) {
	slot, _, _ := w.findAccount(account)
	b := &w.attributeBounds
	b.bounds = append(b.bounds, make([]uint64, max(0, slot+1-len(b.bounds)))...)
	previous := b.getBound(slot)
	if b.bounds[slot] = uint64(max(previous.Held, attributes.Held)); previous.RequiresHolds ||
		attributes.RequiresHolds {
		b.bounds[slot] |= requiresHoldsBit
	}
}

// loadRecords reads the committed records before the workspace's first block.
func (w *workspace) loadRecords(records *recordTree) {
	if w.hasLoadedRecords {
		return
	}
	w.hasLoadedRecords = true
	for _, record := range statetree.Records.List(records, outgoingHoldPrefix, outgoingHoldPrefix+"\xff", math.MaxInt) {
		hold := chain.DecodeHold(record.Value)
		w.openHoldIDs.addID(newHoldID(buildHoldRenewal(hold).Key, hold.CreatedAtMs))
		for _, key := range (&recordWriter{tree: records}).listHoldKeys(hold) {
			w.openHoldIDs.addID(newHoldID(idindex.ComputeKey(chain.GetAccountFirm(hold.Debit), key), hold.CreatedAtMs))
		}
	}
	prefix := chain.GetAccountRecordKey("")
	for _, record := range statetree.Records.List(records, prefix, prefix+"\xff", math.MaxInt) {
		w.raiseAttributeBound(strings.TrimPrefix(record.Key, prefix), chain.DecodeAccountAttributes(record.Value))
	}
}

// hasAvailableFunds reports whether the account with name has amount besides what its holds reserve.
func (r *blockRun) hasAvailableFunds(name string, account accountView, amount int64) bool {
	return account.balance-r.accounts.attributeBounds.getBound(account.slot).Held >= amount ||
		coversHeldAmount(r, name, account.balance-amount)
}

func (r *blockRun) requiresHolds(name string, account accountView) bool {
	return r.accounts.attributeBounds.getBound(account.slot).RequiresHolds && r.getAttributes(name).RequiresHolds
}

func (r *blockRun) getAttributes(account string) chain.AccountAttributes {
	value, _ := r.records.get(chain.GetAccountRecordKey(account))
	return chain.DecodeAccountAttributes(value)
}

func (r *blockRun) setAttributes(account string, attributes chain.AccountAttributes) {
	if key := chain.GetAccountRecordKey(account); attributes == (chain.AccountAttributes{}) {
		r.records.delete(key)
	} else {
		r.records.put(key, string(codec.Encode(attributes)))
		r.accounts.raiseAttributeBound(account, attributes)
	}
}

func (s *state) getAttributes(account string) chain.AccountAttributes {
	value, _ := statetree.FindRecord(s.records, chain.GetAccountRecordKey(account))
	return chain.DecodeAccountAttributes(value)
}
