package ledger

import (
	"encoding/binary"

	"github.com/wickerline/wickerline/chain"
)

const (
	// MaxOpenHolds bounds the open holds of one payer.
	MaxOpenHolds = 20_000
	// maxReleasesPerBlock bounds the work of holds that expire together. The others follow in later blocks.
	maxReleasesPerBlock = 8192

	// An open hold is the record holdPrefix ‖ expiry ‖ operation digest → amount ‖ debit account, so
	// that the holds are in order of expiry.
	holdPrefix = "hold/"
	// A payer with open holds has the record holdCountPrefix ‖ name → count.
	holdCountPrefix = "hold-count/"
)

func encodeInteger(value int64) string {
	return string(binary.BigEndian.AppendUint64(nil, uint64(value)))
}

func decodeInteger(encoded string) int64 { return int64(binary.BigEndian.Uint64([]byte(encoded[:8]))) }

func getHoldKey(expiresAtMs int64, digest chain.Hash) string {
	return holdPrefix + encodeInteger(expiresAtMs) + string(digest[:])
}

func (r *blockRun) countOpenHolds(payer string) int64 {
	if value, found := r.records.get(holdCountPrefix + payer); found {
		return decodeInteger(value)
	}
	return 0
}

// addHeldAmount accounts for a hold on account that opens (countChange 1) or ends (countChange -1).
func (r *blockRun) addHeldAmount(account string, amount, countChange int64) {
	attributes, payer := r.getAttributes(account), chain.GetAccountFirm(account)
	attributes.Held += countChange * amount
	r.setAttributes(account, attributes)
	if count := r.countOpenHolds(payer) + countChange; count > 0 {
		r.records.put(holdCountPrefix+payer, encodeInteger(count))
	} else {
		r.records.delete(holdCountPrefix + payer)
	}
}

func (r *blockRun) openHold(signer string, hold *chain.Operation) chain.Reason {
	debit, _, reason := r.findPaymentAccounts(signer, hold.GetTerms())
	switch {
	case reason != chain.ReasonNone:
		return reason
	case hold.ExpiresAtMs <= r.timeMs:
		return chain.ReasonExpired
	case !r.hasAvailableFunds(hold.Debit, debit, hold.Amount):
		return chain.ReasonInsufficientFunds
	case r.countOpenHolds(signer) >= MaxOpenHolds:
		return chain.ReasonHoldLimit
	}
	r.records.put(getHoldKey(hold.ExpiresAtMs, hold.ComputeDigest(signer)), encodeInteger(hold.Amount)+hold.Debit)
	r.addHeldAmount(hold.Debit, hold.Amount, 1)
	return chain.ReasonNone
}

// answerHold applies an accept or a reject. The digest in the hold's key authenticates the copy that
// the answer embeds.
func (r *blockRun) answerHold(signer string, answer *chain.Operation) chain.Reason {
	hold := answer.GetOriginal()
	digest := hold.ComputeDigest(hold.GetPayer())
	key := getHoldKey(hold.ExpiresAtMs, digest)
	switch _, isOpen := r.records.get(key); {
	case chain.GetAccountFirm(hold.Credit) != signer:
		return chain.ReasonNotAuthorized
	case hold.ExpiresAtMs <= r.timeMs:
		return chain.ReasonExpired
	case !isOpen:
		return chain.ReasonHoldNotOpen
	}
	if answer.Kind == chain.KindAccept {
		if reason := r.moveMoney(hold.GetPayer(), hold.GetTerms(), chain.KindAccept); reason != chain.ReasonNone {
			return reason
		}
		r.addReturnRecord(digest, 0, r.timeMs)
	}
	r.records.delete(key)
	r.addHeldAmount(hold.Debit, hold.Amount, -1)
	return chain.ReasonNone
}

// releaseExpiredHolds runs before a block's operations.
func (r *blockRun) releaseExpiredHolds() {
	for _, record := range r.records.list(holdPrefix, holdPrefix+encodeInteger(r.timeMs+1), maxReleasesPerBlock) {
		r.records.delete(record.Key)
		r.addHeldAmount(record.Value[8:], decodeInteger(record.Value), -1)
	}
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
