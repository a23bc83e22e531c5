package ledger

import (
	"maps"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

// Expiries and returned amounts are records, because no receipt proves an expiry or the absence of a further return.
// Records are in memory, so each payer has a bounded list of either kind.
const (
	maxListRecords = 1 << 16
	// maxOutdatedDrops bounds the records from before the horizon that one block drops from one list.
	maxOutdatedDrops = 256

	// These start the keys of every payer's list of open and of expired holds.
	outgoingHoldPrefix   = "hold-out/"
	outgoingExpiryPrefix = "expired-out/"
)

// paymentLists is the lists of open holds, expired holds and returned amounts during the execution of a block.
type paymentLists struct {
	records *recordWriter
	// grownPrefixes names the bounded lists to which the block has added.
	grownPrefixes map[string]bool
}

func getPayeeCountKey(debit, credit string) string {
	return holdCountPrefix + chain.GetAccountFirm(debit) + "/" + chain.GetAccountFirm(credit)
}

func getHoldLists(hold chain.Hold, isExpired bool) (outgoing, incoming chain.HoldList) {
	return chain.HoldList{Firm: chain.GetAccountFirm(hold.Debit), IsExpired: isExpired},
		chain.HoldList{Firm: chain.GetAccountFirm(hold.Credit), IsExpired: isExpired, IsIncoming: true}
}

func (w *recordWriter) putHold(hold chain.Hold, isExpired bool) {
	outgoing, incoming := getHoldLists(hold, isExpired)
	value := string(codec.Encode(hold))
	w.put(outgoing.GetKey(hold), value)
	w.put(incoming.GetKey(hold), value)
}

func (w *recordWriter) findOpenHold(payer, id string) (hold chain.Hold, found bool) {
	value, found := w.get(chain.HoldList{Firm: payer}.GetPrefix() + id)
	if !found {
		return chain.Hold{}, false
	}
	return chain.DecodeHold(value), true
}

// findOpenHoldID returns a copy of the record of an open hold's ID or key, which may outlive the original in idLog.
func (w *recordWriter) findOpenHoldID(payer, id string) (record idindex.Record, found bool) {
	holdID, isKey := w.get(holdByKeyPrefix + payer + "/" + id)
	if !isKey {
		holdID = id
	}
	hold, found := w.findOpenHold(payer, holdID)
	if !found {
		return idindex.Record{}, false
	}
	record = buildHoldRenewal(hold)
	record.Kind = chain.KindHold
	if isKey {
		record = *record.BuildBinding(idindex.ComputeKey(payer, id), hold.Position)
	}
	return record, true
}

func buildHoldRenewal(hold chain.Hold) idindex.Record {
	return idindex.Record{
		Key:      idindex.ComputeKey(chain.GetAccountFirm(hold.Debit), hold.ID),
		Content:  idindex.ContentDigest(hold.Digest[:]),
		Position: hold.Position, Outcome: chain.OutcomeSettled, IsRenewal: true,
	}
}

// countUnlistedHolds records, in the first block of protocol 3, how many holds are open.
func (l paymentLists) countUnlistedHolds() {
	l.records.addInteger(chain.UnlistedHoldsKey, int64(l.records.countRecords(chain.OpenHoldPrefix)))
}

func (l paymentLists) setReturnedAmount(keys chain.PaymentKeys, amount int64) {
	l.records.put(keys.GetReturnedKey(), chain.EncodeRecordInteger(amount))
	l.grownPrefixes[chain.GetReturnedPrefix(keys.Payer)] = true
}

func (l paymentLists) addOpenHold(hold chain.Hold) {
	l.records.putHold(hold, false)
	l.records.addInteger(getPayeeCountKey(hold.Debit, hold.Credit), 1)
}

func (l paymentLists) removeOpenHold(payer, id string) chain.Hold {
	hold, _ := l.records.findOpenHold(payer, id)
	outgoing, incoming := getHoldLists(hold, false)
	l.records.delete(outgoing.GetKey(hold))
	l.records.delete(incoming.GetKey(hold))
	l.records.addInteger(getPayeeCountKey(hold.Debit, hold.Credit), -1)
	return hold
}

func (l paymentLists) addExpiredHold(hold chain.Hold) {
	l.records.putHold(hold, true)
	outgoing, _ := getHoldLists(hold, true)
	l.grownPrefixes[outgoing.GetPrefix()] = true
}

// trimLists drops the oldest records of each list that has grown: those beyond maxListRecords, or else some of those
// from before the horizon. It selects them all first, so that the tree is hashed once.
func (l paymentLists) trimLists(horizonMs int64) {
	var dropped []chain.StateEntry
	for _, prefix := range slices.Sorted(maps.Keys(l.grownPrefixes)) {
		records := l.records.list(prefix, prefix+chain.EncodeRecordInteger(horizonMs), maxOutdatedDrops)
		if excessCount := l.records.countRecords(prefix) - maxListRecords; excessCount > len(records) {
			records = l.records.list(prefix, prefix+"\xff", excessCount)
		}
		dropped = append(dropped, records...)
	}
	for _, record := range dropped {
		l.records.dropFromList(record.Key)
		if strings.HasPrefix(record.Key, outgoingExpiryPrefix) {
			hold := chain.DecodeHold(record.Value)
			_, incoming := getHoldLists(hold, true)
			l.records.dropFromList(incoming.GetKey(hold))
		}
	}
}

// dropFromList deletes the record with key, which ends in a time and a digest, and raises the floor of its list.
func (w *recordWriter) dropFromList(key string) {
	prefixLength := len(key) - 8 - len(chain.Hash{})
	floorKey := chain.GetFloorKey(key[:prefixLength])
	floor, _ := w.get(floorKey)
	w.put(floorKey, max(floor, key[prefixLength:]))
	w.delete(key)
}
