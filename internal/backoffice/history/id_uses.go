package history

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// IDUse is an operation that has consumed or bound one of the firm's IDs.
type IDUse struct {
	Kind   client.Kind
	Cursor client.Cursor
	// TimeMs is the time of its block.
	TimeMs int64
	// CoveredThroughMs is the latest creation time for which the ledger remembers this use for as long as an operation
	// with that time can execute. It is positive.
	CoveredThroughMs int64
	// IsFailed marks a payment that was rejected or cancelled.
	IsFailed bool
}

// HasAllIssues is false if an earlier release has indexed blocks, of which it kept only the firm's entries.
func (s State) HasAllIssues() bool { return !s.MayLackIssues }

// IsExpiringCancel reports whether use has the outcome cancelled under protocol 1. The ledger forgets such a cancel
// unless it is repeated, or protocol 4 starts within its retention.
func (s State) IsExpiringCancel(use *Use) bool {
	return use.Cursor.Height < s.PermanentCancelHeight && use.Result.Outcome == chain.OutcomeCancelled
}

// ListIDUses returns the firm's payments, its settled operations of every kind, and the repeats of those, that have id
// as their ID or as an idempotency key. It omits a cancel that the ledger remembers forever.
func (x *Lookups) ListIDUses(id string) (idUses []IDUse, err error) {
	state := x.GetState()
	uses, err := x.FindUses(identity.Scheme{Firm: state.Firm}.DeriveLookupKey(id))
	for _, use := range uses {
		result := use.Result
		isCancelled := result.Outcome == chain.OutcomeCancelled || result.OriginalOutcome == chain.OutcomeCancelled
		isConsumer := result.IsApplied() || isPaymentKind(use.Kind) || result.IsRepeat() && !isCancelled ||
			state.IsExpiringCancel(use)
		if !isConsumer || use.ID != id && !use.Keys.Contains(id) {
			continue
		}
		idUse := IDUse{
			Kind: use.Kind, Cursor: use.Cursor, TimeMs: use.TimeMs, CoveredThroughMs: use.TimeMs + chain.MaxCreationLeadMs,
			IsFailed: isCancelled || result.Outcome == chain.OutcomeRejected ||
				result.OriginalOutcome == chain.OutcomeRejected,
		}
		if result.IsRepeat() && !isCancelled { // The ledger renews no record for an unchanged retry.
			idUse.CoveredThroughMs = max(use.CreatedAtMs, 1)
		}
		idUses = append(idUses, idUse)
	}
	return idUses, err
}

// IsLink reports whether u ties the identifiers of a possible duplicate to the payment that it may repeat.
func (u *Use) IsLink() bool {
	return u.Kind == chain.KindCancel && chain.IsLinkKey(u.ID) && u.Keys[0] != ""
}

// FindSchemeUses is FindUses for lookupKey and its blinded forms, in no order.
func (x *Lookups) FindSchemeUses(scheme identity.Scheme, lookupKey string) (uses []*Use, err error) {
	for _, key := range scheme.ListIndexKeys(lookupKey) {
		listed, err := x.FindUses(key)
		if err != nil {
			return nil, err
		}
		uses = append(uses, listed...)
	}
	return uses, nil
}

// IsVoidLink reports whether use is a link, and the firm has declared since that each reference which it shares with an
// earlier use may repeat.
func (x *Lookups) IsVoidLink(scheme identity.Scheme, use *Use) (isVoid bool, err error) {
	if !use.IsLink() || use.TimeMs > scheme.Declaration.TimeMs {
		return false, nil
	}
	for _, lookupKey := range scheme.RecoverLookupKeys(use.ID, use.Keys) {
		uses, err := x.FindSchemeUses(scheme, lookupKey)
		if err != nil {
			return false, err
		}
		for _, earlier := range uses {
			if earlier.IsLink() || CompareCursors(earlier.Cursor, use.Cursor) >= 0 {
				continue
			}
			if scheme.IsStillIdentifier(lookupKey, identity.ReadReferences(earlier.ID, earlier.Details)) {
				return false, nil
			}
			isVoid = true
		}
	}
	return isVoid, nil
}

// FindUndecipherableUse returns an imported payment whose TxId neither its details nor its keys reveal to the keyring,
// or nil. That is one from before protocol 5 or declaredAtMs. Unless terms is zero, the payment must have them.
func (x *Lookups) FindUndecipherableUse(terms chain.Terms, declaredAtMs int64) (found *Use, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	endMs := max(declaredAtMs, x.state.Protocol5StartMs)
	if !x.state.HasUnreadableUses || endMs == 0 {
		return nil, nil
	}
	prefix := []byte{prefixUnreadableUse}
	if terms != (chain.Terms{}) {
		prefix = buildTermsPrefix(prefixUnreadableUse, terms)
	}
	err = x.tree.Ascend(prefix, nil, func(key, _ []byte) (bool, error) {
		use, err := x.loadUse(key)
		if err != nil {
			return false, err
		}
		_, isUETR := identity.NormalizeIdentifier(use.ID)
		mayHideReference := isUETR || chain.IsDerivedKey(use.ID) || use.Keys[1] != ""
		if use.hasUnreadableReferences() && use.TimeMs <= endMs && mayHideReference {
			found = use
		}
		return found == nil, nil
	})
	return found, explainDamage(err)
}

// addFoldedKeys lists use under the folded forms of its references.
func (c *changes) addFoldedKeys(use *Use) {
	references := identity.ReadReferences(use.ID, use.Details)
	texts := []string{references.TransactionID}
	for _, identifier := range []string{use.ID, use.Keys[0], use.Keys[1]} {
		// A statement shows a derived ID as the TxId of a payment that has none.
		isShown := identifier == use.ID && isPaymentKind(use.Kind) && references.TransactionID == ""
		if isShown || !chain.IsDerivedKey(identifier) && !chain.IsLinkKey(identifier) && !chain.IsSharedKey(identifier) {
			texts = append(texts, identifier)
		}
	}
	for _, key := range identity.ListStoredFoldedKeys(texts...) {
		c.batch.PutHashed(appendCursor(buildUsePrefix(key), use.Cursor), []byte{})
		c.state.HasFoldedUses = true
	}
	c.state.HasLinks = c.state.HasLinks || use.IsLink()
}

// foldStoredUse completes a use that an earlier release has indexed.
func (c *changes) foldStoredUse(key, _ []byte) error {
	use, err := c.index.loadUse(key)
	if err == nil {
		c.addFoldedKeys(use)
		c.addBlindedUse(use, use.listLookupKeys(&c.state))
		c.addRejectedReturn(use)
	}
	return err
}
