package importer

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// The reasons of a pending result of AnswerStatusRequests.
const (
	ReasonNotFound     = "not_found"
	ReasonNoIdentifier = "no_identifier"
)

// AnswerStatusRequests returns a result for each transaction of a pacs.028, which asks about the firm's own payments.
// Of options it uses the accepted gaps in the history.
func (m *Importer) AnswerStatusRequests(
	ctx context.Context, requests []*paymentfile.Payment, options Options,
) (results []*Result, err error) {
	err = m.useCurrentIndex(ctx, func(v *view, r resolver) error {
		for _, request := range requests {
			status, err := statusRequest{r, v, m.config.Verifier, &options, request}.findStatus()
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			results = append(results, &Result{Payment: request, Status: status})
		}
		return nil
	})
	return results, err
}

// statusRequest answers one transaction of a pacs.028.
type statusRequest struct {
	resolver resolver
	view     *view
	verifier *client.Verifier
	options  *Options
	*paymentfile.Payment
}

// findStatus is final only for the one payment that has every stated value, and every identifier which an import of
// those values would have.
func (q statusRequest) findStatus() (Status, error) {
	payment, isIdentified, err := q.findReturn()
	namesOriginal := isIdentified && cmp.Or(q.Original.UETR, q.Original.EndToEndID) != ""
	if q.resolver.scheme.Declaration.Rules&(chain.TxIDIsUniquePerDate|chain.TxIDMayRepeat) != 0 &&
		!q.Query.NamesReturn() && !namesOriginal {
		payment, isIdentified = nil, false // A TxId that may repeat can equal an RtrId.
	}
	reason := ReasonNotFound
	if !isIdentified && err == nil {
		var other *sentPayment
		other, isIdentified, reason, err = q.findPayment()
		isIdentified = isIdentified && !isReturn(other.use)
		payment = cmp.Or(other, payment)
	}
	switch {
	case payment == nil || err != nil:
		return Status{Outcome: OutcomePending, Reason: reason}, err
	case !isIdentified || payment.use.Kind != chain.KindCancel && !q.hasStatedContent(payment):
		return markPossibleDuplicate(payment.Status), nil
	}
	return payment.Status, nil
}

// findPayment returns the first operation to which the stated identifiers lead, or else the reason why there is none.
func (q statusRequest) findPayment() (payment *sentPayment, isIdentified bool, reason string, err error) {
	stated, scheme := q.Original, q.resolver.scheme
	own := identity.References{
		UETR: stated.UETR, TransactionID: stated.TransactionID, EndToEndID: stated.EndToEndID,
		SettlementDate: identity.RemoveZone(stated.SettlementDate),
	}
	identifiers, identifierErr := scheme.SelectIdentifiers(own)
	if identifierErr != nil {
		return nil, false, ReasonNoIdentifier, nil //nolint:nilerr // The request is valid, and names no single payment.
	}
	spellings := scheme.ListFoldedKeys(own.UETR)
	transactionIDKey := scheme.DeriveLookupKey(own.TransactionID)
	if slices.Contains(identifiers.LookupKeys, transactionIDKey) {
		spellings = scheme.ListFoldedKeys(own.UETR, own.TransactionID)
	}
	payments, _, err := q.resolver.findSent(q.view, q.options, own.TransactionID,
		slices.Concat(identifiers.LookupKeys, spellings))
	if err != nil || len(payments) == 0 {
		return nil, false, ReasonNotFound, err
	}
	payment = &payments[0]
	earlier := identity.ReadReferences(payment.use.ID, payment.use.Details)
	_, printedID := identity.DeriveReferences(payment.use.ID) // Reports show it for a payment without a TxId.
	isMissing := func(key string) bool {
		return !slices.Contains(payment.ownKeys, key) && (key != transactionIDKey || own.TransactionID != printedID)
	}
	isIdentified = len(payments) == 1 && !slices.ContainsFunc(identifiers.LookupKeys, isMissing) &&
		!areDifferent(own.UETR, earlier.UETR) && !areDifferent(own.TransactionID, earlier.TransactionID) &&
		!areDifferent(own.EndToEndID, earlier.EndToEndID) && !areDifferent(own.SettlementDate, earlier.SettlementDate)
	return payment, isIdentified, "", nil
}

func isReturn(use *history.Use) bool {
	return use.Kind == chain.KindReturn || use.Details.FindElement("RtrId") != nil // A late one is a transfer.
}

// findReturn returns the firm's return that the request names as its pacs.002 does, or nil. That has the RtrId, if any,
// as OrgnlTxId, and otherwise the references of the returned payment.
func (q statusRequest) findReturn() (payment *sentPayment, isIdentified bool, err error) {
	stated := q.Original
	id := stated.TransactionID
	payments, err := q.findReturns(id)
	if err == nil && len(payments) == 0 && q.Query.NamesReturn() && stated.MessageID != "" {
		id, payments, err = q.findOnlyReturn()
	}
	if err != nil || len(payments) == 0 {
		return nil, false, err
	}
	payment = &payments[0]
	use := payment.use
	hasReference := func(text, name string) bool {
		uetr, transactionID := identity.DeriveReferences(use.OriginalID)
		return text == "" || slices.ContainsFunc([]string{
			use.Details.GetText("Orgnl" + name), use.OriginalDetails.GetText("PmtId/" + name),
			map[string]string{"UETR": uetr, "TxId": transactionID}[name],
		}, func(actual string) bool { return actual == text || name == "UETR" && strings.EqualFold(actual, text) })
	}
	dates := []string{use.Details.GetText("IntrBkSttlmDt"), use.Details.GetText("OrgnlTxRef/IntrBkSttlmDt")}
	isOtherDate := func(date string) bool {
		return identity.RemoveZone(date) != identity.RemoveZone(stated.SettlementDate)
	}
	isIdentified = len(payments) == 1 && len(payment.ownKeys) > 0 && hasReference(stated.UETR, "UETR") &&
		hasReference(stated.EndToEndID, "EndToEndId") &&
		(stated.TransactionID == id || hasReference(stated.TransactionID, "TxId")) &&
		(stated.SettlementDate == "" || dates[0] == "" || !isOtherDate(dates[0]) || !isOtherDate(dates[1]))
	return payment, isIdentified, nil
}

// findReturns returns all that the ID id, which may be empty, leads to, if the first is a return.
func (q statusRequest) findReturns(id string) ([]sentPayment, error) {
	if id == "" {
		return nil, nil
	}
	payments, _, err := q.resolver.findSent(q.view, q.options, "", []string{q.resolver.scheme.DeriveLookupKey(id)})
	if len(payments) == 0 || !isReturn(payments[0].use) {
		return nil, err
	}
	return payments, err
}

// findOnlyReturn is findReturns for the result of findReturnID, unless that return may have a sibling in no block.
func (q statusRequest) findOnlyReturn() (id string, payments []sentPayment, err error) {
	if id, err = q.findReturnID(); err == nil {
		payments, err = q.findReturns(id)
	}
	if err != nil || len(payments) == 0 {
		return "", nil, err
	}
	use := payments[0].use
	markers, err := q.resolver.findUses(deriveSiblingMarker(q.Original.MessageID, use.OriginalSigner, use.OriginalID),
		endOfHistory)
	if err != nil || len(markers) > 0 || q.mayMeanUnmarkedSibling(use) {
		return "", nil, err
	}
	return id, payments, nil
}

// mayMeanUnmarkedSibling reports whether the request may concern another return than use, in a message of release 0.4.0,
// which has no marker. Two returns of one payment without an RtrId differ in their amounts, and none can settle beside
// one of the whole amount.
func (q statusRequest) mayMeanUnmarkedSibling(use *history.Use) bool {
	if q.verifier.GetProtocolAt(use.Cursor.Height).Version >= chain.ProtocolV6 ||
		q.Original.Amount.MinorUnits != 0 && use.Details.GetText("RtrId") == "" {
		return false
	}
	receipt, err := q.resolver.index.GetReceipt(use.Cursor)
	return err != nil || use.Kind != chain.KindReturn || !use.Result.IsApplied() ||
		receipt.Operation.Amount != receipt.Operation.GetOriginal().Amount
}

// findReturnID returns the ID of the only settled or rejected return of the named payment in the stated message, or "".
func (q statusRequest) findReturnID() (id string, err error) {
	reference, index := q.Original.GetReference(), q.resolver.index
	var ids []string
	rejected, err := index.FindRejectedReturns(q.Original.MessageID, reference, maxFoundPayments)
	if err != nil {
		return "", err
	}
	isComplete, err := index.ReadSentReturns(reference, maxFoundPayments, func(entry *history.Received) error {
		if entry.Details.GetText("MsgId") != q.Original.MessageID {
			return nil
		}
		ids = append(ids, cmp.Or(entry.Details.GetText("RtrId"), entry.ID))
		// A rejected return has only the references that it states, and may name the payment by others.
		siblings, err := index.FindRejectedReturns(q.Original.MessageID, entry.OriginalID, maxFoundPayments)
		rejected = append(rejected, siblings...)
		return err
	})
	if err != nil || !isComplete {
		return "", err
	}
	for _, use := range rejected {
		ids = append(ids, cmp.Or(use.Details.GetText("RtrId"), use.ID))
	}
	if ids = slices.Compact(ids); len(ids) != 1 {
		return "", nil
	}
	return ids[0], nil
}

// hasStatedContent compares the values that are no identifiers.
func (q statusRequest) hasStatedContent(payment *sentPayment) bool {
	use, stated := payment.use, q.Original
	terms := identity.GetEntryTerms(&use.Entry)
	if stated.Amount.MinorUnits != 0 &&
		stated.Amount != (paymentfile.Amount{MinorUnits: terms.Amount, Currency: terms.Currency}) {
		return false
	}
	createdAtMs := use.CreatedAtMs
	if _, isGenerated := chain.ParseGeneratedID(use.ID); isGenerated && use.ID == use.Details.GetText("PmtId/TxId") {
		createdAtMs = 0 // adoptGeneratedID has replaced it.
	}
	return q.Query.FindDifference(&paymentfile.SentPayment{
		Kind: use.Kind, Terms: terms, Details: use.Details, CreatedAtMs: createdAtMs, Position: payment.Position,
		IsLate: use.Result.Reason == chain.ReasonExpired,
		HasStatedUETR: stated.UETR != "" && !use.HasUnreadableDetails &&
			stated.UETR == identity.ReadReferences(use.ID, use.Details).UETR,
	}) == ""
}
