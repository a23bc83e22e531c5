package ledger

import (
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
)

const (
	// MaxPayeeHolds bounds the open holds of one payer to one payee.
	MaxPayeeHolds = 50_000
	// maxOpenHoldsV2 bounds all open holds of one payer under protocol 2.
	maxOpenHoldsV2 = 20_000

	// holdCountPrefix starts the counts of open holds: by PAYER and, from protocol 3 on, by PAYER/PAYEE.
	holdCountPrefix = "hold-count/"
	// estateHoldPrefix precedes the key of each open hold that an administrator has opened.
	estateHoldPrefix = "estate-"
	// endedAdministrationsPrefix starts the number of a name's administrators that votes have removed.
	endedAdministrationsPrefix = "ended-administrations/"
)

// holdTier lets a payer with payerCount open holds open more only to payees to which it has fewer than payeeCount. So a
// few payees that do not answer stop no hold to another.
type holdTier struct{ payerCount, payeeCount int64 }

// holdTiers apply from protocol 3 on. memoryTiers bound a payer's memory from protocol 6 on, however many payees it
// has, and count keysPerHold keys or aliases as one more hold.
var (
	holdTiers   = []holdTier{{0, MaxPayeeHolds}, {100_000, 1000}}
	memoryTiers = []holdTier{{120_000, 50}, {130_000, 4}}
)

const keysPerHold = 3

// openHold is the value of a record under chain.OpenHoldPrefix.
type openHold struct {
	amount int64
	debit  string
	// id is empty for an unlisted hold: one that opened before protocol 3.
	id string
}

func (h openHold) encodeValue() string {
	value := chain.EncodeRecordInteger(h.amount) + h.debit
	if h.id == "" {
		return value
	}
	return value + "\x00" + h.id
}

func decodeOpenHold(value string) openHold {
	debit, id, _ := strings.Cut(value[8:], "\x00")
	return openHold{chain.DecodeRecordInteger(value), debit, id}
}

// addHeldAmount accounts for a hold that opens (countChange 1) or ends (countChange -1).
func (r *blockRun) addHeldAmount(hold openHold, countChange int64) {
	attributes := r.getAttributes(hold.debit)
	attributes.Held += countChange * hold.amount
	r.setAttributes(hold.debit, attributes)
	r.records.addInteger(holdCountPrefix+chain.GetAccountFirm(hold.debit), countChange)
}

// IsAtHoldLimit reports whether a fixed limit rejects the next hold of a payer that has payerCount open holds with
// keyCount keys and aliases, and payeeCount of them to that hold's payee.
func IsAtHoldLimit(protocol chain.Protocol, payerCount, keyCount, payeeCount int64) bool {
	if !protocol.HasPaymentRecords {
		return payerCount >= maxOpenHoldsV2
	}
	reachesTier := func(tiers []holdTier, payerCount int64) bool {
		return slices.ContainsFunc(tiers, func(tier holdTier) bool {
			return payerCount >= tier.payerCount && payeeCount >= tier.payeeCount
		})
	}
	return reachesTier(holdTiers, payerCount) ||
		protocol.BoundsPayerHolds && reachesTier(memoryTiers, payerCount+keyCount/keysPerHold)
}

// isAtHoldLimit takes the numbers of holds from w, and that of keys from the records at the start of the block.
func (w *recordWriter) isAtHoldLimit(protocol chain.Protocol, hold *chain.Operation, start *recordTree) bool {
	payerCount, keyCount := w.getInteger(holdCountPrefix+hold.GetPayer()), 0
	if mayReachMemoryTier(payerCount) {
		keyCount = countPrefixed(start, holdByKeyPrefix+hold.GetPayer()+"/")
	}
	return IsAtHoldLimit(protocol, payerCount, int64(keyCount), w.getInteger(getPayeeCountKey(hold.Debit, hold.Credit)))
}

// mayReachMemoryTier relies on a hold having at most twice keysPerHold further keys.
func mayReachMemoryTier(payerCount int64) bool { return 3*payerCount >= memoryTiers[0].payerCount }

func (r *blockRun) applyHold(signer string, hold *chain.Operation) chain.Reason {
	debit, _, reason := r.findPaymentAccounts(signer, hold.GetTerms(), chain.KindHold)
	switch {
	case reason != chain.ReasonNone:
		return reason
	case hold.ExpiresAtMs <= r.timeMs:
		return chain.ReasonExpired
	case !r.hasAvailableFunds(hold.Debit, debit, hold.Amount):
		return chain.ReasonInsufficientFunds
	case r.records.isAtHoldLimit(*r.protocol, hold, r.state.records):
		return chain.ReasonHoldLimit
	}
	keys := chain.GetPaymentKeys(hold)
	open := openHold{amount: hold.Amount, debit: hold.Debit}
	if r.protocol.HasPaymentRecords {
		open.id = hold.ID
		r.openedHoldIDs = append(r.openedHoldIDs, newHoldID(r.keys[len(r.Results)], hold.CreatedAtMs))
		addHoldKeys(r, hold)
		r.lists.addOpenHold(chain.Hold{
			ID: hold.ID, CreatedAtMs: hold.CreatedAtMs, ExpiresAtMs: hold.ExpiresAtMs, Debit: hold.Debit,
			Credit: hold.Credit, Currency: hold.Currency, Amount: hold.Amount, Position: r.getPosition(),
			Digest: keys.Digest,
		})
	}
	r.records.put(keys.GetOpenKey(), open.encodeValue())
	r.addHeldAmount(open, 1)
	if r.protocol.SettlesEstateHolds && !r.rules.ReceivesPayments(signer) {
		r.records.put(estateHoldPrefix+keys.GetOpenKey(), chain.EncodeRecordInteger(getAdministrationNumber(r, signer)))
	}
	return chain.ReasonNone
}

// answerHold applies an accept or a reject. The digest in the hold's key authenticates the copy that
// the answer embeds.
func (r *blockRun) answerHold(signer string, answer *chain.Operation) chain.Reason {
	hold := answer.GetOriginal()
	keys := chain.GetPaymentKeys(&hold)
	value, isOpen := r.records.get(keys.GetOpenKey())
	switch {
	case chain.GetAccountFirm(hold.Credit) != signer && !canReleaseOwnHold(r, signer, answer, &hold):
		return chain.ReasonNotAuthorized
	case hold.ExpiresAtMs <= r.timeMs && (isOpen || !r.protocol.HasPaymentRecords):
		return chain.ReasonExpired
	case !isOpen:
		return r.findHoldEnd(&hold, keys)
	}
	open := openHold{amount: hold.Amount, debit: hold.Debit, id: hold.ID}
	if value != open.encodeValue() { // The record lacks the ID.
		open.id = ""
	}
	apply := r.applyAnswer
	if r.protocol.HasPaymentRecords && open.id == "" {
		apply = r.applyUnlistedAnswer
	}
	reason := apply(answer.Kind, &hold, keys.Digest)
	if reason == chain.ReasonNone {
		r.endHold(keys.GetOpenKey(), open)
	}
	return reason
}

// findHoldEnd returns the reason that names the end of hold, if that is recorded and within the retention period.
func (r *blockRun) findHoldEnd(hold *chain.Operation, keys chain.PaymentKeys) chain.Reason {
	if !r.protocol.HasPaymentRecords {
		return chain.ReasonHoldNotOpen
	}
	if _, isExpired := r.records.get(keys.GetExpiredKey()); isExpired && hold.ExpiresAtMs >= r.state.horizonMs {
		return chain.ReasonExpired
	}
	switch answer, found := r.findRecords(idLog, []idindex.Key{computeReturnKey(keys.Digest, 0)})[0]; {
	case !found || decodeReturnRecord(answer) < r.state.horizonMs:
		return chain.ReasonHoldNotOpen
	case answer.Outcome == chain.OutcomeSettled:
		return chain.ReasonHoldAccepted
	}
	return chain.ReasonHoldRejected
}

// isFrozenHold reports whether a vote has removed the payer of an open hold, or the administrator that opened it.
func isFrozenHold(r *blockRun, hold *chain.Operation) bool {
	payer := hold.GetPayer()
	if !r.protocol.FreezesHolds || r.rules.ReceivesPayments(payer) {
		return false
	}
	openedBy := r.records.getInteger(estateHoldPrefix + chain.GetPaymentKeys(hold).GetOpenKey())
	return openedBy != getAdministrationNumber(r, payer) || !r.rules.IsAdministered(payer)
}

// getAdministrationNumber returns the number of the present or next administration of name, from 1.
func getAdministrationNumber(r *blockRun, name string) int64 {
	return 1 + r.records.getInteger(endedAdministrationsPrefix+name)
}

// countEndedAdministrations takes the payload of a change that has applied to previous.
func countEndedAdministrations(r *blockRun, previous *governance.State, payload string) {
	isAdministrator := func(issuer chain.Issuer) bool { return previous.IsAdministered(issuer.Name) }
	if !r.protocol.SettlesEstateHolds || !slices.ContainsFunc(previous.Issuers, isAdministrator) {
		return
	}
	change, _ := governance.DecodePayload(payload) // Apply has decoded it too.
	for _, action := range change.Actions {
		if action.Kind == governance.RemoveIssuer && previous.IsAdministered(action.Name) {
			r.records.put(endedAdministrationsPrefix+action.Name,
				chain.EncodeRecordInteger(getAdministrationNumber(r, action.Name)))
		}
	}
}

// applyAnswer books and records the answer to an open hold.
func (r *blockRun) applyAnswer(kind chain.Kind, hold *chain.Operation, digest chain.Hash) chain.Reason {
	if kind == chain.KindReject {
		if r.protocol.HasPaymentRecords {
			r.addReturnRecord(digest, 0, r.timeMs, chain.ReasonHoldRejected)
		}
		return chain.ReasonNone
	}
	if isFrozenHold(r, hold) {
		return chain.ReasonUnknownDebitAccount
	}
	reason := r.moveMoney(hold.GetPayer(), hold.GetTerms(), chain.KindAccept)
	if reason == chain.ReasonNone {
		r.addReturnRecord(digest, 0, r.timeMs, chain.ReasonNone)
	}
	return reason
}

// applyUnlistedAnswer is applyAnswer for a hold from before protocol 3, whose ID the ledger may have forgotten. If the
// payer has cancelled that ID since, the hold never pays. If it does pay, the ID is consumed again.
func (r *blockRun) applyUnlistedAnswer(kind chain.Kind, hold *chain.Operation, digest chain.Hash) chain.Reason {
	key := idindex.ComputeKey(hold.GetPayer(), hold.ID)
	content := idindex.ContentDigest(digest[:])
	getID := func(int) (signer, id string) { return hold.GetPayer(), hold.ID }
	record, isConsumed := r.findIDs([]idindex.Key{key}, getID)[0]
	if kind == chain.KindAccept && record.Outcome == chain.OutcomeCancelled {
		return chain.ReasonWithdrawn
	}
	reason := r.applyAnswer(kind, hold, digest)
	switch {
	case reason != chain.ReasonNone:
	case isConsumed && record.Content == content:
		record.IsRenewal = true
		r.tables[idLog].Add(&record)
	case !isConsumed && kind == chain.KindAccept:
		r.addRecord(key, content, chain.ReasonNone)
	}
	return reason
}

// endHold frees the amount of the hold with key. If it was listed, endHold returns its record, and keeps its ID
// for the retention period.
func (r *blockRun) endHold(key string, open openHold) (hold chain.Hold, isListed bool) {
	r.records.delete(key)
	r.addHeldAmount(open, -1)
	if !r.rules.ReceivesPayments(chain.GetAccountFirm(open.debit)) {
		r.records.delete(estateHoldPrefix + key)
	}
	if open.id != "" {
		hold = r.lists.removeOpenHold(chain.GetAccountFirm(open.debit), open.id)
		renewal := buildHoldRenewal(hold)
		renewal.Kind = getRecordedKind(r.protocol, chain.KindHold)
		r.tables[idLog].Add(&renewal)
		renewHoldKeys(r, hold, &renewal)
		r.endedHoldIDs = append(r.endedHoldIDs, newHoldID(renewal.Key, hold.CreatedAtMs))
		return hold, true
	}
	if r.protocol.HasPaymentRecords {
		r.records.addInteger(chain.UnlistedHoldsKey, -1)
	}
	return chain.Hold{}, false
}

// setHoldRequirement applies a require_holds or an allow_transfers.
func (r *blockRun) setHoldRequirement(signer string, operation *chain.Operation) chain.Reason {
	switch _, found := r.findOpenAccount(operation.Credit); {
	case chain.GetAccountFirm(operation.Credit) != signer:
		return chain.ReasonNotAuthorized
	case !found:
		return chain.ReasonUnknownCreditAccount
	}
	attributes := r.getAttributes(operation.Credit)
	attributes.RequiresHolds = operation.Kind == chain.KindRequireHolds
	r.setAttributes(operation.Credit, attributes)
	return chain.ReasonNone
}
