package history

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Releases before protocol 5 could send a payment with its UETR as its ID and no details, so that no block states its
// TxId. Such a use is linked if the hash of its TxId is in a precondition or in the memo of a copy, or if an import
// journal has the TxId. Otherwise only its terms are known. See journal/decisions/protocol-5/index-of-uses.md.

const (
	// transactionIDMemoPrefix precedes the hash in the memo of a copy.
	transactionIDMemoPrefix = "wickerline copy with TxId hash "
	// maxReexportDelayMs bounds how long after an unlinked payment an equal one counts as a possible new export of it,
	// as in release 0.3.0. Without a bound, every later payment of a series would.
	maxReexportDelayMs = 6 * 24 * 3600 * 1000
)

func buildSecondKeyPrefix(secondKey string) []byte {
	return append([]byte{prefixLinkedUse}, secondKey...)
}

// addSecondKey links use to secondKey, which may be empty, unless its details state its references.
func (c *changes) addSecondKey(use *Use, secondKey string) {
	if len(secondKey) == chain.IDKeyBytes && use.Details == nil &&
		(use.Kind == client.KindTransfer || use.Kind == chain.KindHold) {
		c.batch.PutHashed(appendCursor(buildSecondKeyPrefix(secondKey), use.Cursor), []byte{})
		c.state.HasHiddenUses = true
	}
}

// setUnlinked lists use by its terms if mayLackLink, and its block does not show its TxId. Otherwise it removes what a
// migration has listed without that block.
func (c *changes) setUnlinked(use *Use, mayLackLink bool) {
	if text, isCopy := strings.CutPrefix(use.getCopyMemo(&c.state), transactionIDMemoPrefix); isCopy {
		secondKey, _ := hex.DecodeString(text) // Any other memo has the wrong length.
		c.addSecondKey(use, string(secondKey))
		return
	}
	if !mayLackLink && use.Cursor.Height > c.state.RestoreEndHeight || use.Details != nil || use.HasUnreadableDetails {
		return
	}
	_, isUETR := identity.NormalizeIdentifier(use.ID)
	if !isUETR || !use.Result.IsApplied() || use.Kind != client.KindTransfer && use.Kind != chain.KindHold {
		return
	}
	key := appendCursor(buildTermsPrefix(prefixUnlinkedUse, identity.GetEntryTerms(&use.Entry)), use.Cursor)
	if mayLackLink {
		c.batch.Put(key, []byte{})
		c.state.HasHiddenUses = true
	} else {
		c.batch.Delete(key)
	}
}

// HiddenUses is what may be an earlier form of a payment, although FindUses lists it under none of its references.
type HiddenUses struct {
	// Uses are from before protocol 5, and have no details.
	Uses []*Use
	// Unreadable is the latest use with the payment's terms whose details no key decrypts, and whose idempotency keys,
	// if any, may be those of another declaration. It is nil if there is none.
	Unreadable *Use
	// JournaledAtMs is the creation time under which an import journal has the payment, if that is not after
	// State.UnrestoredUntilMs and no use is known, and otherwise 0. The payment may have failed then.
	JournaledAtMs int64
	// UnlinkedUntilMs is State.UnlinkedUntilMs if the payment has a reference that such a use may hide, and otherwise 0.
	UnlinkedUntilMs int64
}

// FindHiddenUses returns the HiddenUses of payment, which has references. declaredAtMs is Declaration.TimeMs.
func (x *Lookups) FindHiddenUses(
	references identity.References, payment *client.Operation, declaredAtMs int64,
) (hidden HiddenUses, err error) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.state.HasUnreadableUses {
		prefix := buildTermsPrefix(prefixUnreadableUse, payment.GetTerms())
		err = x.tree.Descend(prefix, appendCursor(slices.Clip(prefix), client.Cursor{Height: x.state.Height + 1}),
			func(key, _ []byte) (bool, error) {
				use, err := x.loadUse(key)
				if err == nil && use.hasUnreadableReferences() && (use.Keys[0] == "" || use.TimeMs <= declaredAtMs) {
					hidden.Unreadable = use
				}
				return hidden.Unreadable == nil, err
			})
	}
	if err == nil && x.state.JournalStamp != "" {
		err = x.addJournaledUses(&hidden, references)
	}
	if err == nil && x.state.HasHiddenUses {
		err = x.addPublicUses(&hidden, references, payment)
	}
	return hidden, explainDamage(err)
}

func (x *Lookups) addPublicUses(hidden *HiddenUses, references identity.References, payment *client.Operation) error {
	hasLocalReference := false
	for _, reference := range []string{references.TransactionID, references.ID} {
		if _, isUETR := identity.NormalizeIdentifier(reference); reference == "" || isUETR {
			continue
		}
		hasLocalReference = true
		uses, err := x.loadUses(buildSecondKeyPrefix(chain.ComputeIDKey(x.state.Firm, reference)))
		if err != nil {
			return err
		}
		// Release 0.4.0 has also taken second keys from memos that are no copies'.
		hidden.Uses = append(hidden.Uses, slices.DeleteFunc(uses, func(use *Use) bool {
			return strings.HasPrefix(use.Memo, transactionIDMemoPrefix) && use.getCopyMemo(&x.state) == ""
		})...)
	}
	if !hasLocalReference {
		return nil
	}
	hidden.UnlinkedUntilMs = x.state.UnlinkedUntilMs
	unlinked, err := x.loadUses(buildTermsPrefix(prefixUnlinkedUse, payment.GetTerms()))
	for _, use := range unlinked {
		// Without a UETR, a transaction may also have a corrected remittance text.
		isSimilar := payment.Memo != "" && payment.Memo == use.Memo || references.UETR == "" && payment.Details != nil
		if !isSimilar || payment.CreatedAtMs >= use.TimeMs+maxReexportDelayMs ||
			client.IsGeneratedID(use.ID, use.CreatedAtMs) {
			continue
		}
		if isLinked, err := x.hasJournaledTransactionID(use.ID); err != nil {
			return err
		} else if !isLinked {
			hidden.Uses = append(hidden.Uses, use)
		}
	}
	return err
}

// formatUnlinkedStamp identifies all that UnlinkedUntilMs depends on. No block of protocol 5 changes it.
func (s *State) formatUnlinkedStamp() string {
	if !s.HasHiddenUses || !s.HasProtocol5Block {
		return ""
	}
	return fmt.Sprint(s.RestoredHeight, " ", s.JournalStamp)
}

// updateUnlinkedTime computes State.UnlinkedUntilMs, unless it is current.
func (c *changes) updateUnlinkedTime() error {
	x := c.index
	if c.state.UnlinkedStamp == c.state.formatUnlinkedStamp() {
		return nil
	}
	c.state.UnlinkedUntilMs, c.state.UnlinkedStamp = 0, c.state.formatUnlinkedStamp()
	return x.tree.Ascend([]byte{prefixUnlinkedUse}, nil, func(key, _ []byte) (bool, error) {
		use, err := x.loadUse(key)
		if err != nil || use.TimeMs <= c.state.UnlinkedUntilMs || client.IsGeneratedID(use.ID, use.CreatedAtMs) {
			return true, err
		}
		isJournaled := false
		err = x.tree.Ascend(buildJournalPrefix(use.ID), nil, func(_, _ []byte) (bool, error) {
			isJournaled = true
			return false, nil
		})
		if !isJournaled {
			c.state.UnlinkedUntilMs = use.TimeMs
		}
		return true, err
	})
}
