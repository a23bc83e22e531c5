package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// A TxId, an EndToEndId or an InstrId recurs, so it selects a payment only among candidates that are known to be
// complete: the index has every block of the retention period, and no other payment of that period may have had the
// stated references in details that are unreadable, or that a public memo has dropped. The period counts back
// from the CreDtTm of the return or answer, since its file can be repeated at any later time.

// maxOpaquePayments bounds the memory of receivedPayments, at about 150 bytes for each.
const maxOpaquePayments = 2_000_000

var errTooManyOpaquePayments = errors.New("the number of payments without readable references exceeds the limit")

// opaquePayment is a received payment that may have had other references than its ID.
type opaquePayment struct {
	id     string
	cursor client.Cursor
	amount int64
}

// opaqueClass is what a return or an answer compares of an opaquePayment, besides its ID and amount.
type opaqueClass struct {
	debit, credit, currency string
	isHold, isReleased      bool
	// lacksKey means that another encryption key would reveal the references.
	lacksKey bool
}

// opaqueGroup holds the payments of a class, in ascending order of amount.
type opaqueGroup struct {
	opaqueClass
	payments []opaquePayment
}

// receivedPayments caches, for one file, what the lookup keys of the index do not find.
type receivedPayments struct {
	*fileValidator
	index         *history.Index
	snapshotHolds history.SnapshotHolds
	// opaqueGroups has every opaquePayment under "", and also under its ID or, if that is a UETR, under uetrGroupKey.
	// It is nil until a search needs it.
	opaqueGroups map[string][]*opaqueGroup
	isTruncated  bool
	// opaqueGroups starts at sinceMs, and omits the payments before ignoredUntilMs that no key decrypts.
	sinceMs, ignoredUntilMs int64
	// extended is the cache for the searches that have selected a payment later than their CreDtTm, or nil.
	extended *receivedPayments
}

// uetrGroupKey is no valid TxId.
const uetrGroupKey = "\x00"

func newReceivedPayments(v *fileValidator, index *history.Index) (r *receivedPayments, err error) {
	r = &receivedPayments{
		fileValidator: v, index: index, sinceMs: v.horizonMs, ignoredUntilMs: v.coverage.acceptedUntilMs,
	}
	r.snapshotHolds, err = history.LoadSnapshotHolds(index)
	return r, err
}

// classifyPayment returns false for a payment whose references are known, or whose absence the operator has accepted.
func (r *receivedPayments) classifyPayment(payment *history.Payment) (class opaqueClass, isOpaque bool, err error) {
	_, isUETR := identity.NormalizeIdentifier(payment.ID)
	// A transaction with an EndToEndId has a memo.
	if payment.Details != nil || !payment.HasUnreadableDetails && payment.Memo == "" && !isUETR {
		return class, false, nil
	}
	if !payment.HasUnreadableDetails && payment.Memo == "" {
		if isGenerated, err := r.hasGeneratedID(payment); err != nil || isGenerated {
			return class, false, err
		}
	}
	class = opaqueClass{
		debit: payment.Counterparty, credit: payment.Account, currency: payment.Currency,
		isHold: payment.Kind == chain.KindHold, lacksKey: payment.HasUnreadableDetails && !r.snapshotHolds.HasHold(payment),
	}
	if class.isHold {
		var state holdState
		state, err = findIndexedHoldState(r.index, payment)
		class.isReleased = state.status == client.HoldRejected || state.status == client.HoldExpired
	}
	return class, !class.lacksKey || payment.TimeMs >= r.ignoredUntilMs, err
}

// hasGeneratedID reports whether the index proves that the ID of payment is from client.GenerateID, and so no UETR.
func (r *receivedPayments) hasGeneratedID(payment *history.Payment) (bool, error) {
	receipt, err := r.index.GetReceipt(payment.Cursor)
	if errors.Is(err, history.ErrNoProof) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	operation, found := receipt.FindOperation(payment.Signer, payment.ID)
	return found && client.IsGeneratedID(payment.ID, operation.GetContent().CreatedAtMs), nil
}

func (r *receivedPayments) loadOpaquePayments() error {
	type groupKey struct {
		text  string
		class opaqueClass
	}
	groups := make(map[groupKey]*opaqueGroup)
	r.opaqueGroups = make(map[string][]*opaqueGroup)
	count := 0
	err := history.ReadReceivedPayments(r.index, r.sinceMs, func(payment *history.Payment) error {
		class, isOpaque, err := r.classifyPayment(payment)
		if err != nil || !isOpaque {
			return err
		}
		if count++; count > maxOpaquePayments {
			return errTooManyOpaquePayments
		}
		opaque := opaquePayment{strings.Clone(payment.ID), payment.Cursor, identity.GetEntryTerms(&payment.Entry).Amount}
		_, transactionID := identity.DeriveReferences(opaque.id)
		for _, text := range []string{"", cmp.Or(transactionID, uetrGroupKey)} {
			key := groupKey{text, class}
			if groups[key] == nil {
				groups[key] = &opaqueGroup{opaqueClass: class}
				r.opaqueGroups[text] = append(r.opaqueGroups[text], groups[key])
			}
			groups[key].payments = append(groups[key].payments, opaque)
		}
		return nil
	})
	for _, group := range groups {
		slices.SortStableFunc(group.payments, func(a, b opaquePayment) int { return cmp.Compare(a.amount, b.amount) })
	}
	if r.isTruncated = errors.Is(err, errTooManyOpaquePayments); r.isTruncated {
		return nil
	}
	return err
}

// findOther returns a payment of the group, other than the selected one, whose terms agree with s, or nil.
func (g *opaqueGroup) findOther(s *originalSearch) *history.Payment {
	isOtherPayer := s.selected != nil && s.Original.PayerAgent.Name == s.selected.Counterparty &&
		g.debit != s.selected.Counterparty
	if isOtherPayer || s.isAnswer() && !g.isHold || !s.isAnswer() && g.isReleased {
		return nil
	}
	first, _ := slices.BinarySearchFunc(g.payments, s.computeMinAmount(), func(p opaquePayment, amount int64) int {
		return cmp.Compare(p.amount, amount)
	})
	for _, opaque := range g.payments[first:] {
		if s.selected != nil && opaque.cursor == s.selected.Cursor {
			continue
		}
		payment := &history.Payment{Entry: client.Entry{
			Cursor: opaque.cursor, ID: opaque.id, Account: g.credit, Counterparty: g.debit, Currency: g.currency,
			Amount: opaque.amount,
		}}
		if s.describeTermsMismatch(payment) != "" {
			return nil // So do the accounts or the amount of each later one.
		}
		return payment
	}
	return nil
}

// describeOpaqueCandidate returns which payment, other than the selected one, may have the references of s, or "".
func (r *receivedPayments) describeOpaqueCandidate(s *originalSearch) (string, error) {
	if r.opaqueGroups == nil {
		if err := r.loadOpaquePayments(); err != nil {
			return "", err
		}
	}
	if r.isTruncated {
		return fmt.Sprintf("may be any of over %d payments without readable references", maxOpaquePayments), nil
	}
	groups := r.opaqueGroups[s.Original.TransactionID]
	if s.Original.TransactionID != "" { // Without a UETR, the TxId is the ID.
		groups = slices.Concat(groups, r.opaqueGroups[uetrGroupKey])
	}
	for _, group := range groups {
		other := group.findOther(s)
		if other == nil || s.selected == nil && s.hasMismatch && !group.lacksKey {
			continue
		}
		cause := "whose references a public memo or a snapshot has dropped"
		if group.lacksKey {
			cause = "whose details no configured key decrypts (add that key with --encryption-key)"
		}
		return fmt.Sprintf("may be the payment %q from %s at %s, %s", other.ID, other.Counterparty,
			formatClearingReference(other), cause), nil
	}
	return "", nil
}

// predatesPayment reports whether the CreDtTm of i, which may be truncated to a second, is before the block of payment.
// That alone does not exclude payment: clocks differ, and a CreDtTm without a zone is read up to 26 hours early.
func (i *instruction) predatesPayment(payment *history.Payment) bool {
	return payment != nil && payment.TimeMs >= i.WrittenAtMs+time.Second.Milliseconds()
}

// computePeriodStart returns the earliest time of a payment that s could name at its CreDtTm or later.
func (r *receivedPayments) computePeriodStart(s *originalSearch) int64 {
	return min(r.horizonMs, s.WrittenAtMs-r.retention.Milliseconds())
}

// selectOpaqueCache returns the cache that has the opaque candidates of s.
func (r *receivedPayments) selectOpaqueCache(s *originalSearch) *receivedPayments {
	if !s.predatesPayment(s.selected) {
		return r
	}
	// The truncation bounds the number of reloads for a file with many messages.
	sinceMs := time.UnixMilli(r.computePeriodStart(s)).Truncate(time.Hour).UnixMilli()
	if r.extended == nil || sinceMs < r.extended.sinceMs {
		r.extended = &receivedPayments{
			fileValidator: r.fileValidator, index: r.index, snapshotHolds: r.snapshotHolds, sinceMs: sinceMs,
		}
	}
	return r.extended
}

// isIndexCurrent reports whether the index has the latest block.
func (r *receivedPayments) isIndexCurrent() bool {
	return r.index != nil && r.index.GetState().Height >= r.latestHeight
}

// describeMissingBlocks returns which blocks that the index lacks may have the payment of s, or "".
func (r *receivedPayments) describeMissingBlocks(s *originalSearch) string {
	const remedy = " (use the firm's complete index, or an archive validator as --endpoint"
	// A repeated file would select any later payment with its references, which no check of a statement can foresee.
	acceptsGap := r.options.AcceptsIncompleteHistory && !s.predatesPayment(s.selected)
	switch index := r.index; {
	case !r.isIndexCurrent() && (s.isAnswer() || !acceptsGap):
		return "may be in the blocks after the end of the index, which no endpoint has" + remedy +
			", or start a new index with `wickerline index --snapshot FILE`)"
	case !acceptsGap && !history.HasReceivedPaymentsSince(index, r.computePeriodStart(s)):
		return "may precede the index, which starts only at " + formatTime(index.GetState().StartMs) + remedy + ")"
	}
	return ""
}

// checkCandidates sets a problem if s may name a payment that the search has not found.
func (r *receivedPayments) checkCandidates(s *originalSearch) (err error) {
	first := listRequiredReferences(s.Original)[0]
	// A payer can repeat the UETR of a hold that has ended, and the result of an answer is the state in the index.
	// A UETR is unique only for one payer, so a return must also determine the payer's account.
	isUETRUnique := r.index == nil || s.Operation.Credit != ""
	if s.isAnswer() { // An index that starts by the CreDtTm has every hold that was open then.
		isUETRUnique = r.isIndexCurrent() && !s.predatesPayment(s.selected) &&
			history.HasReceivedPaymentsSince(r.index, s.WrittenAtMs+time.Second.Milliseconds())
	}
	isUnique := first.name == holdReferenceName || first.name == uetrName && isUETRUnique
	if s.selected != nil && (isUnique || s.Original.ClearingReference == formatClearingReference(s.selected)) {
		return nil
	}
	var problem string
	if r.index != nil && !first.isUnique() {
		problem, err = r.selectOpaqueCache(s).describeOpaqueCandidate(s)
	}
	if problem == "" && (s.selected != nil || s.isAnswer() && !s.hasMismatch) {
		problem = r.describeMissingBlocks(s)
	}
	switch {
	case problem == "":
	case s.selected == nil && s.isAnswer():
		s.problem = problem + "; name it by the reference that `wickerline holds` lists, as OrgnlInstrId"
	case s.selected == nil:
		s.problem = problem + "; name it by OrgnlUETR, or by its ID alone as OrgnlTxId"
	default:
		element := "OrgnlClrSysRef " + formatClearingReference(s.selected)
		if s.isAnswer() {
			element = "OrgnlInstrId " + history.FormatHoldReference(s.selected.Cursor)
		}
		s.problem = fmt.Sprintf("%s; if the payment %q from %s is meant, state %s", problem, s.selected.ID,
			s.selected.Counterparty, element)
	}
	return err
}
