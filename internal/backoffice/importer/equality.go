package importer

import (
	"cmp"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
)

// Identifiers alone decide whether a payment is sent. The comparison here only selects between the original's result
// and a conflict, so whatever it cannot compare is unequal.

// isEqualPayment reports whether original, to which an identifier of i leads, is the payment of i.
func isEqualPayment(i *instruction, original *history.Use, rules chain.IdentifierRules) bool {
	// Release 0.3.0 recorded identifiers by a hold that had expired, whose rejection is not the payment's.
	isExpiredCopy := original.Kind == chain.KindHold && original.ExpiresAtMs == original.CreatedAtMs+1
	if !isPaymentKind(original.Kind) || original.Result.IsRepeat() && !isUnchangedRetry(original) || isExpiredCopy ||
		original.HasUnreadableDetails && original.Details == nil || !hasEqualContent(i, original) {
		return false
	}
	own := i.references
	earlier := identity.ReadReferences(original.ID, original.Details)
	if isResentReturn(original) {
		earlier = identity.ReadReferences(original.Details.GetText("RtrId"), original.Details)
	}
	if rules&chain.TxIDMayRepeat != 0 {
		own.TransactionID = ""
	}
	_, hasGeneratedID := chain.ParseGeneratedID(original.ID)
	switch {
	case areDifferent(own.UETR, earlier.UETR) || areDifferent(getLocalReference(own), getLocalReference(earlier)):
		return false
	case own.UETR != "" && earlier.UETR != "":
		return true
	case areDifferent(own.SettlementDate, earlier.SettlementDate):
		return false
	case hasGeneratedID && original.ID == own.TransactionID && original.Keys[0] != "": // It has the time of that ID.
		return true
	case own.SettlementDate != "" && earlier.SettlementDate != "" && own.EndToEndID != "":
		return true
	case original.CreatedAtMs == 0: // Release 0.1.0 indexed only the block's time.
		return i.WrittenAtMs <= original.TimeMs+chain.MaxCreationLeadMs
	}
	// With another creation time, it may be next month's rent under a reused ID.
	return original.CreatedAtMs == i.Operation.CreatedAtMs || original.CreatedAtMs == i.WrittenAtMs
}

// mayBeOtherPayment reports whether the records of original, which isEqualPayment, are too few to report its success as
// that of i.
func (r resolver) mayBeOtherPayment(i *instruction, original *history.Use) bool {
	if i.original != nil {
		return false
	} else if id := i.references.ID; id != "" {
		return id == original.Details.GetText("PmtId/TxId") && !r.isIdentifiedBy(original, r.scheme.DeriveLookupKey(id))
	}
	// An earlier release could send a transaction without its details. Its block then shows nothing of the customers.
	_, hasUETR := identity.NormalizeIdentifier(original.ID)
	return original.Details == nil && (!hasUETR || i.references.UETR == "") &&
		r.index.GetState().PrecedesProtocol5(original.TimeMs)
}

// areDifferent reports whether both references are stated and unequal.
func areDifferent(a, b string) bool { return a != "" && b != "" && a != b }

// getLocalReference returns the TxId or else the ID, unless that is a UETR.
func getLocalReference(r identity.References) string {
	if _, isUETR := identity.NormalizeIdentifier(r.ID); isUETR {
		return r.TransactionID
	}
	return cmp.Or(r.TransactionID, r.ID)
}

func getElements(details *chain.Details) []chain.Element {
	if details == nil {
		return nil
	}
	return details.Elements
}

// hasEqualContent compares elements only if both sides have them. A CSV row and an old public payment have none.
func hasEqualContent(i *instruction, original *history.Use) bool {
	if i.Operation.GetTerms() != identity.GetEntryTerms(&original.Entry) || i.Operation.Memo != original.Memo {
		return false
	}
	if i.original != nil && original.Kind != chain.KindReturn { // It may be a late return.
		return areElementsEqual(addOriginalPosition(i.Operation.Details, i.originalPosition).Elements,
			getElements(original.Details))
	} else if i.original == nil && original.Kind == chain.KindReturn {
		return false
	}
	if i.original != nil {
		// Only its MsgId tells a partial return without an RtrId from the next one.
		needsMessageID := identity.IsDerivedReturnID(i.Operation.ID) && i.Operation.Amount < i.original.Amount
		if original.OriginalSigner != i.original.GetPayer() || original.OriginalID != i.original.ID ||
			original.TimeMs+chain.MaxCreationLeadMs < i.original.CreatedAtMs ||
			needsMessageID && i.Operation.Details.GetText("MsgId") != original.Details.GetText("MsgId") {
			return false
		}
	}
	own := getElements(i.Operation.Details)
	earlier := getElements(original.Details)
	return len(own) == 0 || len(earlier) == 0 || areElementsEqual(own, earlier)
}

// hasEqualSettlingAgents reports whether both details have elements, and the same InstgAgt and InstdAgt or none. Those
// select the accounts, and hasEqualContent compares the agents that apply without them.
func hasEqualSettlingAgents(a, b *chain.Details) bool {
	isEqualAgent := func(name string) bool {
		absent := new(chain.Element)
		return areElementsEqual(cmp.Or(a.FindElement(name), absent).Children, cmp.Or(b.FindElement(name), absent).Children)
	}
	return len(getElements(a)) > 0 && len(getElements(b)) > 0 && isEqualAgent("InstgAgt") && isEqualAgent("InstdAgt")
}

// isTransmissionElement reports whether element may change when a system exports or forwards a payment again.
func isTransmissionElement(element chain.Element) bool {
	switch element.Name {
	case "MsgId", "InstrId", "TxId", "UETR", "ClrSysRef", "IntrBkSttlmDt", "AccptncDtTm", "InstgAgt", "InstdAgt",
		"SttlmTmReq", "AddtlDtTm", "PmtSgntr":
		return true
	}
	return false
}

func areElementsEqual(a, b []chain.Element) bool {
	listContent := func(elements []chain.Element) []chain.Element {
		if !slices.ContainsFunc(elements, isTransmissionElement) {
			return elements
		}
		return slices.DeleteFunc(slices.Clone(elements), isTransmissionElement)
	}
	return slices.EqualFunc(listContent(a), listContent(b), func(a, b chain.Element) bool {
		return a.Name == b.Name && strings.TrimSpace(a.Text) == strings.TrimSpace(b.Text) &&
			areElementsEqual(a.Children, b.Children)
	})
}
