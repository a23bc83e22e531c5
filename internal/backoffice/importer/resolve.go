package importer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/original"
)

// An original is an operation that has executed. A binding is a conflict, a duplicate or a cancel that has identifiers
// of an earlier use: its other identifiers then lead to the same originals. Only the first use of an identifier binds
// it, and only to earlier uses, so no later operation changes a final result. See journal/decisions/protocol-5/importer-on-keys.md.

// resolution is what the index says about a payment.
type resolution struct {
	// Status is zero if no identifier has a use.
	Status
	// unboundMask has a bit for each lookup key that a cancel must bind before Status is reported, and formKeyBit.
	unboundMask uint8
	// paidMask has a bit for each lookup key that is used already, unless the payment has failed. paidAtMs is the time of
	// the ledger's latest record that one of them has paid, or 0.
	paidMask uint8
	paidAtMs int64
	// paidID is the ID of the original, unless the payment has failed. Only a withdrawal needs it, so no spool keeps it.
	paidID string
	// isLate means that the cancel of the unbound keys is due to the payment's deadline.
	isLate bool
	// originalKey, unless empty, is the lookup key of the original's spelling of the identifier with respelledIndex. No
	// identifier leads to that original, so a link has originalKey in place of that identifier.
	originalKey    string
	respelledIndex int
}

// formKeyBit stands for the payment's identity.Scheme.DeriveFormKey. That key records a failure which no operation of
// the payment shows, so that the failure outlasts a declaration.
const formKeyBit = 1 << 7

func (r *resolution) hasUse() bool { return r.Outcome != "" }

// rank orders the originals of one payment. The highest gives its status.
type rank uint8

const (
	rankCancel rank = iota + 1
	rankOtherFailure
	rankEqualFailure
	// rankOtherPayment outranks a failure, since the failure of one identifier does not undo a payment under another.
	rankOtherPayment
	// rankOwnFailure is the failure of an equal payment with the same ID. Before protocol 5, its reissue could keep the
	// TxId.
	rankOwnFailure
	rankEqualPayment
)

// resolver finds the originals of payments. index may advance meanwhile, since first uses never change.
type resolver struct {
	index  *history.Index
	scheme identity.Scheme
}

// useSearch collects the originals of one payment.
type useSearch struct {
	resolver
	originals []*history.Use
	// visited holds the originals and the bindings.
	visited []client.Cursor
}

// isLink reports whether use is the binding of a possible duplicate.
func isLink(use *history.Use) bool { return use.IsLink() }

// findUses returns the uses of lookupKey that precede before. It omits void links.
func (r resolver) findUses(lookupKey string, before client.Cursor) ([]*history.Use, error) {
	return r.listUses(lookupKey, before, r.index.FindUses)
}

// listUses is findUses among the results of findInIndex.
func (r resolver) listUses(
	lookupKey string, before client.Cursor, findInIndex func(indexKey string) ([]*history.Use, error),
) (uses []*history.Use, err error) {
	for _, key := range r.scheme.ListIndexKeys(lookupKey) {
		listed, err := findInIndex(key)
		if err != nil {
			return nil, err
		}
		uses = append(uses, listed...)
	}
	uses = slices.DeleteFunc(uses, func(use *history.Use) bool {
		isVoid, linkErr := r.index.IsVoidLink(r.scheme, use)
		err = cmp.Or(err, linkErr)
		return history.CompareCursors(use.Cursor, before) >= 0 || isVoid
	})
	slices.SortFunc(uses, func(a, b *history.Use) int { return history.CompareCursors(a.Cursor, b.Cursor) })
	return slices.CompactFunc(uses, func(a, b *history.Use) bool { return a.Cursor == b.Cursor }), err
}

var endOfHistory = client.Cursor{Height: math.MaxUint64}

// addUses adds the originals to which uses, those of one identifier, lead.
func (s *useSearch) addUses(uses []*history.Use) error {
	for index, use := range uses {
		mayBeBinding := use.MayBeBinding()
		if mayBeBinding && index > 0 || slices.Contains(s.visited, use.Cursor) {
			continue
		}
		s.visited = append(s.visited, use.Cursor)
		isBinding := isLink(use)
		if mayBeBinding {
			for _, key := range s.scheme.RecoverLookupKeys(use.ID, use.Keys) {
				earlier, err := s.findUses(key, use.Cursor)
				if err == nil {
					err = s.addUses(earlier)
				}
				if err != nil {
					return err
				}
				isBinding = isBinding || len(earlier) > 0
			}
		}
		// A repeat whose original the index lacks stands for it.
		if !isBinding {
			s.originals = append(s.originals, selectMostComplete(use, uses[index+1:]))
		}
	}
	return nil
}

// selectMostComplete returns use or, if that is a conflict with a settled payment, a retry among later that has the
// content of that payment.
func selectMostComplete(use *history.Use, later []*history.Use) *history.Use {
	if use.Result.Outcome == chain.OutcomeConflict {
		for _, retry := range later {
			if isUnchangedRetry(retry) && retry.Result.Outcome == chain.OutcomeSettled && retry.ID == use.ID &&
				retry.Result.Original == use.Result.Original {
				return retry
			}
		}
	}
	return use
}

// finding is a resolution with the uses behind it.
type finding struct {
	resolution
	// original gives the status, and is nil without a use. isEqual means that it is the same payment.
	original *history.Use
	isEqual  bool
	// idUses holds the uses that have the payment's ID as theirs.
	idUses []*history.Use
	hidden history.HiddenUses
	// blinded is nil, or the result of history.FindBlindedUse for a payment that has no use.
	blinded *history.Use
}

// resolvePayment returns what the index says about the payment of i.
func (r resolver) resolvePayment(i *instruction) (found finding, err error) {
	search := useSearch{resolver: r}
	var unusedMask, linkedMask, usedMask uint8
	for index, key := range i.identifiers.LookupKeys {
		uses, err := r.findUses(key, endOfHistory)
		isBinding := func(use *history.Use) bool {
			return !isLink(use) && !use.IsLegOfCancelledGroup() && r.isIdentifiedBy(use, key) &&
				!r.index.GetState().IsExpiringCancel(use)
		}
		if i.original != nil && i.identifiers.ID == i.deriveReturnID() {
			// Every return of this amount is listed here. Those after the first use of the ID itself are its reissues.
			isBinding = func(use *history.Use) bool { return use.ID == i.identifiers.ID }
			if first := slices.IndexFunc(uses, isBinding); first >= 0 {
				later := slices.DeleteFunc(uses[first:], func(use *history.Use) bool { return !isBinding(use) })
				uses = uses[:first+len(later)]
			}
		}
		if err == nil {
			err = search.addUses(uses)
		}
		if err != nil {
			return found, err
		}
		if len(uses) == 0 {
			unusedMask |= 1 << index
		} else if !slices.ContainsFunc(uses, isBinding) {
			linkedMask |= 1 << index
		} else {
			usedMask |= 1 << index
			found.paidAtMs = max(found.paidAtMs, r.findPaidTime(key, uses))
		}
		found.idUses = append(found.idUses,
			slices.DeleteFunc(uses, func(use *history.Use) bool { return use.ID != i.identifiers.ID })...)
	}
	lacksFormKey, err := search.addFormUses(i)
	if err != nil {
		return found, err
	}
	keyedCount := len(search.originals)
	if found.hidden, err = search.addUnkeyedUses(i); err != nil {
		return found, err
	}
	var bestRank rank
	for index, original := range search.originals {
		status, err := r.findStatus(original)
		if err != nil {
			return found, err
		}
		// A cancel could not bind the payment to an original that none of its identifiers leads to, and would stand for a
		// failure. So such an original is never reported as the payment.
		isEqual := index < keyedCount && isEqualPayment(i, original, r.scheme.Declaration.Rules) &&
			(status.hasFailed() || !r.mayBeOtherPayment(i, original))
		hasSameID := original.ID == i.identifiers.ID || isResentReturn(original)
		if current := computeRank(&status, isEqual, hasSameID); current > bestRank {
			bestRank = current
			found.original = original
			found.isEqual = isEqual
			found.Status = status
		}
	}
	if found.original == nil {
		if i.original == nil {
			found.blinded, err = history.FindBlindedUse(&r.index.Lookups, i.Operation.GetTerms(), r.scheme.MissingSecretUntilMs)
		}
		return found, err
	}
	if !found.isEqual {
		found.Status = buildConflict(found.Status)
	}
	if found.Reason != ReasonPossibleDuplicate {
		found.unboundMask = unusedMask | linkedMask
	} else if keyedCount > 0 {
		found.unboundMask = unusedMask
	} else if found.originalKey, found.respelledIndex = r.findRespelledKey(i, found.original); found.originalKey != "" {
		found.unboundMask = unusedMask &^ (1 << found.respelledIndex)
	}
	if !found.hasFailed() {
		found.paidMask = usedMask
		found.paidID = found.original.ID
	} else if !found.isEqual && lacksFormKey {
		found.unboundMask |= formKeyBit
	}
	return found, nil
}

// findRespelledKey returns the lookup key of a reference of original that an identifier of i spells differently, and
// that identifier's index. lookupKey is empty if there is none.
func (r resolver) findRespelledKey(i *instruction, original *history.Use) (lookupKey string, index int) {
	earlier := identity.ReadReferences(original.ID, original.Details)
	for _, text := range []string{i.references.TransactionID, i.references.UETR, i.references.ID} {
		index = slices.Index(i.identifiers.LookupKeys, r.scheme.DeriveLookupKey(text))
		if text == "" || index < 0 {
			continue
		}
		for _, earlierText := range []string{earlier.TransactionID, earlier.UETR, earlier.ID} {
			key := r.scheme.DeriveLookupKey(earlierText)
			if earlierText != "" && key != i.identifiers.LookupKeys[index] &&
				slices.Contains(identity.ListSpellings(earlierText), chain.FoldSpelling(text)) {
				return key, index
			}
		}
	}
	return "", 0
}

// isIdentifiedBy is false if the index lists use under lookupKey only for its TxId, which the firm lets repeat. The
// ledger then has no record of that key.
func (r resolver) isIdentifiedBy(use *history.Use, lookupKey string) bool {
	if r.scheme.Declaration.Rules&(chain.TxIDIsUniquePerDate|chain.TxIDMayRepeat) == 0 {
		return true
	}
	references := identity.ReadReferences(use.ID, use.Details)
	return references.TransactionID == "" || r.scheme.IsStillIdentifier(lookupKey, references) ||
		slices.Contains(r.scheme.RecoverLookupKeys(use.ID, use.Keys), lookupKey)
}

// findPaidTime returns the time of the last of uses that has made the ledger record lookupKey as paid or held, or 0.
func (r resolver) findPaidTime(lookupKey string, uses []*history.Use) int64 {
	for _, use := range slices.Backward(uses) {
		if (use.Result.Outcome.IsSuccess() || use.Result.OriginalOutcome.IsSuccess()) &&
			slices.Contains(r.scheme.RecoverLookupKeys(use.ID, use.Keys), lookupKey) {
			return use.TimeMs
		}
	}
	return 0
}

// addFormUses adds the originals to which the form key of i leads, and reports whether i has such a key that is unused.
func (s *useSearch) addFormUses(i *instruction) (isUnused bool, err error) {
	if !i.references.HasFormKey() {
		return false, nil
	} else if len(s.originals) == 0 && s.scheme.Declaration.TimeMs == 0 {
		return true, nil // Until a declaration, that key has a use only if an identifier has one.
	}
	uses, err := s.findUses(s.scheme.DeriveFormKey(i.references), endOfHistory)
	return len(uses) == 0, cmp.Or(err, s.addUses(uses))
}

// resolveWithOriginalAccounts is resolvePayment, except that it gives i the accounts of its original if the two differ
// only by a change of the chain's directory. See journal/bugs/payments/repeat-after-a-moved-code.md.
func (r resolver) resolveWithOriginalAccounts(i *instruction) (finding, error) {
	found, err := r.resolvePayment(i)
	if err != nil || !i.HasDirectoryAccounts || found.original == nil || found.isEqual ||
		!hasEqualSettlingAgents(i.Operation.Details, found.original.Details) {
		return found, err
	}
	repeat := *i
	terms := identity.GetEntryTerms(&found.original.Entry)
	repeat.Operation.Debit, repeat.Operation.Credit, repeat.AccountProblem = terms.Debit, terms.Credit, ""
	foundAsRepeat, err := r.resolvePayment(&repeat)
	if err != nil || !foundAsRepeat.isEqual {
		return found, err
	}
	*i = repeat
	return foundAsRepeat, nil
}

func computeRank(status *Status, isEqual, hasSameID bool) rank {
	switch hasFailed := status.hasFailed(); {
	case status.Outcome == OutcomeCancelled:
		return rankCancel
	case isEqual && !hasFailed:
		return rankEqualPayment
	case isEqual && hasSameID:
		return rankOwnFailure
	case isEqual:
		return rankEqualFailure
	case hasFailed:
		return rankOtherFailure
	}
	return rankOtherPayment
}

// convertUse returns the status of use as of its block.
func convertUse(use *history.Use) Status {
	kind := use.Kind
	if use.GroupID != "" && !use.IsOnlyLeg {
		kind = chain.KindGroup
	}
	return convertResult(use.Result, kind, getPosition(use.Cursor))
}

// findStatus returns the present status of an original. One that is no payment counts as a failed one.
func (r resolver) findStatus(use *history.Use) (Status, error) {
	status := convertUse(use)
	switch {
	case use.Kind == chain.KindCancel && slices.ContainsFunc(use.Keys[:], chain.IsLinkKey): // It binds a paid payment.
		status.Outcome = outcomeUnknown
	case use.Result.IsRepeat() && !status.hasFailed() && !isUnchangedRetry(use):
		// The ledger repeats the opening of a hold, however that has ended. It may have matched only another spelling.
		hold, err := r.index.FindUseAt(use.Result.Original)
		if hold != nil && hold.Kind == chain.KindHold && hold.Result.IsApplied() {
			if status, err = r.findStatus(hold); status.hasFailed() {
				return status, err
			}
		}
		status = convertUse(use)
		status.Outcome = outcomeUnknown
		return status, err
	case use.Kind == chain.KindCancel && status.Outcome == OutcomeCancelled:
		err := r.explainCancel(use, &status)
		return status, err
	case status.Outcome == OutcomeHeld:
		state, err := original.FindHoldState(&r.index.Lookups, &use.Entry)
		status.applyHoldState(state)
		return status, err
	case status.Outcome == OutcomeSettled && !isPaymentKind(use.Kind):
		status.Outcome = OutcomeConflict
	}
	return status, nil
}

// isUnchangedRetry reports whether use has the content of its original, and that one's final outcome. An index that
// lacks the original cannot tell how a hold has ended.
func isUnchangedRetry(use *history.Use) bool {
	return use.Result.IsRepeat() && isPaymentKind(use.Kind) && (use.Result.Outcome == chain.OutcomeRejected ||
		use.Result.Outcome == chain.OutcomeSettled && use.Kind != chain.KindHold)
}

func isPaymentKind(kind chain.Kind) bool {
	return kind == chain.KindTransfer || kind == chain.KindHold || kind == chain.KindReturn
}

// addUnkeyedUses adds the earlier forms of the payment of i that are listed under none of its identifiers.
func (s *useSearch) addUnkeyedUses(i *instruction) (hidden history.HiddenUses, err error) {
	if i.original != nil {
		if err := s.addOtherReturnForm(i); err != nil {
			return hidden, err
		}
	}
	if i.original == nil {
		if err := s.addNamingUses(i.references); err != nil {
			return hidden, err
		}
	}
	references := i.references
	declaration := s.scheme.Declaration
	isExcluded := func(*history.Use) bool { return false }
	spelled := []string{references.ID, references.UETR, references.TransactionID}
	if references.TransactionID != "" && declaration.Rules&(chain.TxIDIsUniquePerDate|chain.TxIDMayRepeat) != 0 {
		spelled = spelled[:2]
		date, _ := time.Parse(time.DateOnly, references.SettlementDate)
		dateStartMs := date.Add(-maxZoneOffset).UnixMilli()
		// A payment that states no settlement date, or hides it, may have any that had started by its block.
		isOfEarlierDate := func(use *history.Use) bool {
			return use.Kind == chain.KindCancel && use.Keys[0] != "" && use.Result.IsRepeat() || use.TimeMs < dateStartMs
		}
		if declaration.Rules&chain.TxIDIsUniquePerDate != 0 {
			if err := s.addUndatedUses(references, isOfEarlierDate); err != nil {
				return hidden, err
			}
		}
		switch {
		case i.WrittenAtMs <= declaration.TimeMs:
		case declaration.Rules&chain.TxIDIsUniquePerDate != 0 && dateStartMs <= declaration.TimeMs:
			isExcluded = isOfEarlierDate
		default:
			references.TransactionID = ""
		}
		if err := s.addUndeclaredUses(references.TransactionID, isExcluded); err != nil {
			return hidden, err
		}
	}
	keys := append(s.scheme.ListFoldedKeys(spelled...),
		s.scheme.ListDatedKeys(cmp.Or(references.ID, references.UETR), references.SettlementDate, i.WrittenAtMs)...)
	if err := s.addKeyUses(keys, func(*history.Use) bool { return false }); err != nil {
		return hidden, err
	}
	hidden, err = s.index.FindHiddenUses(references, &i.Operation, declaration.TimeMs)
	hidden.Uses = slices.DeleteFunc(hidden.Uses, isExcluded)
	for index := 0; index < len(hidden.Uses) && err == nil; index++ {
		err = s.addUses(hidden.Uses[index : index+1])
	}
	return hidden, err
}

// addKeyUses adds the originals to which the uses of each of lookupKeys lead, apart from the excluded uses.
func (s *useSearch) addKeyUses(lookupKeys []string, isExcluded func(*history.Use) bool) error {
	for _, key := range lookupKeys {
		uses, err := s.findUses(key, endOfHistory)
		if err = cmp.Or(err, s.addUses(slices.DeleteFunc(uses, isExcluded))); err != nil {
			return err
		}
	}
	return nil
}

// addUndatedUses adds the uses that have a spelling of the TxId in references, which is unique only per date, as an
// identifier without a date, or another spelling of it with the same date.
func (s *useSearch) addUndatedUses(references identity.References, isExcluded func(*history.Use) bool) error {
	transactionID := references.TransactionID
	keys := append(s.scheme.ListFoldedKeys(transactionID), s.scheme.DeriveLookupKey(transactionID))
	endToEndKey := s.scheme.DeriveEndToEndKeyOfID(transactionID)
	return s.addKeyUses(keys, func(use *history.Use) bool {
		earlier := identity.ReadReferences(use.ID, use.Details)
		if earlier.TransactionID != transactionID && s.hasDatedText(use, transactionID, references.SettlementDate) {
			return false
		}
		isDated := earlier.SettlementDate != "" &&
			chain.FoldSpelling(earlier.TransactionID) == chain.FoldSpelling(transactionID)
		isNamedByText := !chain.IsDerivedKey(use.ID) || endToEndKey != "" && use.IsNamedByEndToEndID(s.scheme, endToEndKey)
		return !isNamedByText || isDated || isReturn(use) || isExcluded(use)
	})
}

// maxZoneOffset is the longest time by which a date starts before it does in UTC.
const maxZoneOffset = 14 * time.Hour

// addUndeclaredUses adds the uses of transactionID, which may be empty, from before the declaration, when it may have
// been an identifier. Those show none of the identifiers that the declaration selects.
func (s *useSearch) addUndeclaredUses(transactionID string, isExcluded func(*history.Use) bool) error {
	if transactionID == "" {
		return nil
	}
	uses, err := s.findUses(s.scheme.DeriveLookupKey(transactionID), endOfHistory)
	if err != nil {
		return err
	}
	return s.addUses(slices.DeleteFunc(slices.DeleteFunc(uses, isExcluded), func(use *history.Use) bool {
		if use.Details == nil || len(use.Details.Elements) == 0 {
			return use.TimeMs > s.scheme.Declaration.TimeMs
		}
		_, err := s.scheme.SelectIdentifiers(identity.ReadReferences(use.ID, use.Details))
		return err == nil || use.TimeMs > s.scheme.Declaration.TimeMs
	}))
}

// addOtherReturnForm adds, for a return with an RtrId, the return of the same payment and amount that had none, unless
// that has failed. The index lists every return under the ID that it would have without an RtrId.
func (s *useSearch) addOtherReturnForm(i *instruction) error {
	uses, err := s.findUses(s.scheme.DeriveLookupKey(i.deriveReturnID()), endOfHistory)
	for _, use := range uses {
		// An earlier return belongs to an earlier payment with the original's ID.
		if use.ID == i.deriveReturnID() && use.Result.IsApplied() &&
			use.TimeMs+chain.MaxCreationLeadMs >= i.original.CreatedAtMs {
			s.originals = append(s.originals, use)
		}
	}
	return err
}
