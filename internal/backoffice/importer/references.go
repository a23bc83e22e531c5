package importer

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// The names of the references in a payment's PmtId. holdReferenceName stands for what `wickerline holds` writes as
// InstrId, which is not read from the details, since a payer could state it too.
const (
	uetrName          = "UETR"
	transactionIDName = "TxId"
	endToEndIDName    = "EndToEndId"
	instructionIDName = "InstrId"
	holdReferenceName = "hold reference"
)

var (
	holdReferencePattern     = regexp.MustCompile(`^` + history.HoldReferencePrefix + `\d+-\d+$`)
	clearingReferencePattern = regexp.MustCompile(`^\d+-\d+$`)
	// holdsMessageIDPattern matches the random MsgId that `wickerline holds` writes in place of the payers' own.
	holdsMessageIDPattern = regexp.MustCompile(`^[A-Z2-7]{26}$`)
)

// reference is a text by which a return or an answer names its payment.
type reference struct{ name, text string }

func (r reference) isUnique() bool { return r.name == uetrName || r.name == holdReferenceName }

// hasUniqueReference reports whether stated has a UETR or a hold reference.
func hasUniqueReference(stated *paymentfile.Original) bool {
	return stated.UETR != "" || holdReferencePattern.MatchString(stated.InstructionID)
}

// allowsForwarding reports whether stated identifies a payment without its MsgId, InstrId and settlement date, which
// an agent replaces when it forwards the payment.
func allowsForwarding(stated *paymentfile.Original) bool {
	return hasUniqueReference(stated) ||
		stated.TransactionID != "" && stated.EndToEndID != "" && stated.TransactionID != stated.EndToEndID
}

// listRequiredReferences returns the stated references that the payment must have, the most selective first.
func listRequiredReferences(stated *paymentfile.Original) []reference {
	references := []reference{
		{uetrName, stated.UETR}, {transactionIDName, stated.TransactionID}, {endToEndIDName, stated.EndToEndID},
	}
	if holdReferencePattern.MatchString(stated.InstructionID) {
		references = slices.Insert(references, 0, reference{holdReferenceName, stated.InstructionID})
	} else if !allowsForwarding(stated) {
		references = append(references, reference{instructionIDName, stated.InstructionID})
	}
	return slices.DeleteFunc(references, func(r reference) bool { return r.text == "" })
}

// getActualText returns the reference of payment as statements and `wickerline holds` show it, or "".
func (r reference) getActualText(payment *history.Payment) string {
	if r.name == holdReferenceName {
		return history.FormatHoldReference(payment.Cursor)
	}
	actual := payment.Details.GetText("PmtId/" + r.name)
	uetr, transactionID := identity.DeriveReferences(payment.ID)
	switch normalized, isUETR := identity.NormalizeIdentifier(actual); {
	case r.name == uetrName && isUETR:
		return normalized
	case r.name == uetrName:
		return uetr
	case actual != "" && !iso20022.IsPlaceholder(actual) &&
		utf8.RuneCountInString(actual) <= iso20022.MaxReferenceLength:
		return actual
	case r.name == transactionIDName:
		return transactionID
	}
	return ""
}

func (r reference) isReferenceOf(payment *history.Payment) bool {
	return r.text == r.getActualText(payment)
}

// describeReferenceMismatch returns the first of references that payment does not have, or "". The payment's ID
// stands in for a reference that it lacks. If isIdentified, so does anything for a payment without readable elements.
func describeReferenceMismatch(references []reference, payment *history.Payment, isIdentified bool) string {
	_, transactionID := identity.DeriveReferences(payment.ID)
	hasElements := payment.Details != nil && len(payment.Details.Elements) > 0
	for _, r := range references {
		switch actual := r.getActualText(payment); {
		case actual == r.text, actual == "" && (r.text == transactionID || isIdentified && !hasElements):
		case actual == "":
			return fmt.Sprintf("has no %s; if the payment %q from %s is meant, remove Orgnl%[1]s %[4]q", r.name,
				payment.ID, payment.Counterparty, r.text)
		case r.name == instructionIDName || r.name == holdReferenceName:
			return fmt.Sprintf("has the %s %q, and OrgnlInstrId is %q", r.name, actual, r.text)
		default:
			return fmt.Sprintf("has another UETR, TxId or EndToEndId: its %s is %q, and Orgnl%[1]s is %[3]q", r.name,
				actual, r.text)
		}
	}
	return ""
}

// narrowPayments returns the payments for which isKept is true or, if there are none, all.
func narrowPayments(payments []*history.Payment, isKept func(*history.Payment) bool) []*history.Payment {
	if len(payments) < 2 {
		return payments
	}
	kept := slices.DeleteFunc(slices.Clone(payments), func(payment *history.Payment) bool { return !isKept(payment) })
	if len(kept) == 0 {
		return payments
	}
	return kept
}

// selectOriginals returns the payments that a return or an answer may name or, if there are none, the reason. The
// references select first, so that a wrong amount or account never leads to a payment that has fewer of them.
func (i *instruction) selectOriginals(payments []*history.Payment) (matches []*history.Payment, mismatch string) {
	references := listRequiredReferences(i.Original)
	if references[0].isUnique() {
		payments = narrowPayments(payments, references[0].isReferenceOf)
	}
	// The mismatch to report is that of a payment with the most selective reference.
	findFirstReference := func(payment *history.Payment) uint {
		return uint(slices.IndexFunc(references, func(r reference) bool { return r.isReferenceOf(payment) }))
	}
	slices.SortStableFunc(payments, func(a, b *history.Payment) int {
		return cmp.Compare(findFirstReference(a), findFirstReference(b))
	})
	removeMismatches := func(describe func(*history.Payment) string) {
		var first string
		payments = slices.DeleteFunc(payments, func(payment *history.Payment) bool {
			found := describe(payment)
			first = cmp.Or(first, found)
			return found != ""
		})
		mismatch = cmp.Or(first, mismatch)
	}
	isIdentified := len(payments) == 1 && references[0].isUnique() && references[0].isReferenceOf(payments[0])
	removeMismatches(func(payment *history.Payment) string {
		return describeReferenceMismatch(references, payment, isIdentified)
	})
	comparisons := listComparisons(i.Original)
	// A payer writes its own details, so their agreement removes only the payments that contradict.
	for _, compare := range comparisons {
		if compare.hasMatchIn(payments) {
			payments = slices.DeleteFunc(payments, func(payment *history.Payment) bool {
				_, isOther := compare(payment)
				return isOther
			})
		}
	}
	comparisons = append(comparisons, func(payment *history.Payment) (isSame, isOther bool) {
		return !slices.ContainsFunc(references, func(r reference) bool { return !r.isReferenceOf(payment) }), false
	})
	matched := slices.DeleteFunc(comparisons, func(compare comparison) bool { return !compare.hasMatchIn(payments) })
	removeMismatches(i.describeTermsMismatch)
	if len(payments) == 0 ||
		slices.ContainsFunc(matched, func(compare comparison) bool { return !compare.hasMatchIn(payments) }) {
		return nil, mismatch
	}
	return payments, ""
}

// comparison compares a payment with one stated element. Both results are false if the payment lacks the element.
type comparison func(*history.Payment) (isSame, isOther bool)

func (compare comparison) hasMatchIn(payments []*history.Payment) bool {
	return slices.ContainsFunc(payments, func(payment *history.Payment) bool {
		isSame, _ := compare(payment)
		return isSame
	})
}

// listComparisons covers the payer's account, the transmission references and the payer's agent, in that order.
func listComparisons(stated *paymentfile.Original) []comparison {
	comparisons := []comparison{func(payment *history.Payment) (isSame, isOther bool) {
		isSame = stated.PayerAgent.Name == payment.Counterparty
		return isSame, !isSame
	}}
	for _, r := range listTransmissionReferences(stated) {
		comparisons = append(comparisons, r.compareWith)
	}
	return append(comparisons, func(payment *history.Payment) (isSame, isOther bool) {
		return comparePayerAgent(stated, payment)
	})
}

// describeContradiction checks the only selected payment. It must not select among several, since that would prefer
// a payment without details, which contradicts nothing.
func (i *instruction) describeContradiction(payment *history.Payment) string {
	return cmp.Or(i.describeAgentMismatch(payment), i.describeTransmissionMismatch(payment))
}

// transmissionReference is a stated reference that belongs to one transmission of a payment. A payment may lack it.
type transmissionReference struct{ element, path, text string }

const (
	clearingReferencePath = "PmtId/ClrSysRef"
	settlementDatePath    = "IntrBkSttlmDt"
	// maxNoonDistance is the longest time between noon UTC of a date and an instant of that date in any zone.
	maxNoonDistance = 26 * time.Hour
)

func listTransmissionReferences(stated *paymentfile.Original) []transmissionReference {
	return slices.DeleteFunc([]transmissionReference{
		{"OrgnlClrSysRef", clearingReferencePath, stated.ClearingReference},
		{"OrgnlMsgId", "MsgId", stated.MessageID},
		{"OrgnlInstrId", "PmtId/InstrId", stated.InstructionID},
		{"OrgnlIntrBkSttlmDt", settlementDatePath, stated.SettlementDate},
	}, func(r transmissionReference) bool {
		return r.text == "" || r.path == "MsgId" && holdsMessageIDPattern.MatchString(r.text)
	})
}

func formatClearingReference(payment *history.Payment) string {
	return fmt.Sprintf("%d-%d", payment.Cursor.Height, payment.Cursor.Index)
}

func (r transmissionReference) isReferenceOf(payment *history.Payment) bool {
	actual := payment.Details.GetText(r.path)
	switch r.path {
	case clearingReferencePath:
		return r.text == formatClearingReference(payment) ||
			r.text == actual && !clearingReferencePattern.MatchString(actual)
	case settlementDatePath:
		day := r.text[:min(len(r.text), len(time.DateOnly))] // Either date may have a zone.
		if start, err := time.Parse(time.DateOnly, day); err == nil && actual == "" {
			return time.UnixMilli(payment.TimeMs).Sub(start.Add(12*time.Hour)).Abs() <= maxNoonDistance
		}
		return strings.HasPrefix(actual, day)
	}
	return r.text == actual
}

// compareWith is a comparison. Every payment has a position and a date, which its block supplies.
func (r transmissionReference) compareWith(payment *history.Payment) (isSame, isOther bool) {
	actual := payment.Details.GetText(r.path)
	isComparable := actual != "" && !iso20022.IsPlaceholder(actual) || r.path == settlementDatePath ||
		r.path == clearingReferencePath && clearingReferencePattern.MatchString(r.text)
	isSame = r.isReferenceOf(payment)
	return isSame, isComparable && !isSame
}

// describeTransmissionMismatch returns the first transmission reference that contradicts payment, or "".
func (i *instruction) describeTransmissionMismatch(payment *history.Payment) string {
	for _, r := range listTransmissionReferences(i.Original) {
		switch actual := payment.Details.GetText(r.path); {
		case r.isReferenceOf(payment) || r.text == actual:
		case r.path == clearingReferencePath && clearingReferencePattern.MatchString(r.text):
			return fmt.Sprintf("has the ClrSysRef %s, and OrgnlClrSysRef is %q", formatClearingReference(payment),
				r.text)
		case actual != "" && !iso20022.IsPlaceholder(actual) && !allowsForwarding(i.Original):
			return fmt.Sprintf("has the %s %.40q, and %s is %.40q; if the payment %q from %s is meant, correct or "+
				"remove %[3]s", r.path, actual, r.element, r.text, payment.ID, payment.Counterparty)
		}
	}
	return ""
}

// compareAgent compares stated with the elements of the details of payment that have names, and with account. For a
// settling agent, the first comparable element decides.
func compareAgent(
	stated paymentfile.Agent, payment *history.Payment, account string, names ...string,
) (isSame, isOther bool) {
	isSame = stated.Name == account // `wickerline holds` names an agent so.
	for _, name := range names {
		same, other := stated.CompareWith(paymentfile.ReadAgent(payment.Details.FindElement(name)))
		isSame = isSame || same
		isOther = isOther || other
		if isOther && stated.IsSettlingAgent {
			break
		}
	}
	return isSame, isOther && !isSame
}

func comparePayerAgent(stated *paymentfile.Original, payment *history.Payment) (isSame, isOther bool) {
	return compareAgent(stated.PayerAgent, payment, payment.Counterparty, "InstgAgt", "DbtrAgt")
}

// describeAgentMismatch compares the stated agents that have no account with those in the details of payment.
func (i *instruction) describeAgentMismatch(payment *history.Payment) string {
	advice := "check the agents, or name InstgAgt and InstdAgt and pass --agents"
	if i.isAnswer() {
		advice = "correct or remove the agents in OrgnlTxRef"
	}
	payer := i.Original.PayerAgent
	isPayer, isOtherPayer := comparePayerAgent(i.Original, payment)
	_, isOtherPayee := compareAgent(i.Original.PayeeAgent, payment, payment.Account, "InstdAgt", "CdtrAgt")
	switch {
	case isOtherPayer:
		return fmt.Sprintf("came from another agent than %.40q; %s", payer.GetIdentifier(), advice)
	case isOtherPayee:
		return fmt.Sprintf("went to another agent than %.40q; %s", i.Original.PayeeAgent.GetIdentifier(), advice)
	case !isPayer && payer.GetIdentifier() != "" && !hasUniqueReference(i.Original):
		return fmt.Sprintf("came from %s, and does not say whether that is the agent %.40q; %s", payment.Counterparty,
			payer.GetIdentifier(), advice)
	}
	return ""
}

// describeTermsMismatch returns how the accounts or the amount of payment contradict the instruction, or "".
func (i *instruction) describeTermsMismatch(payment *history.Payment) string {
	refund := &i.Operation
	terms := identity.GetEntryTerms(&payment.Entry)
	stated := i.Original.Amount
	switch difference := terms.Amount - stated.MinorUnits; {
	case terms.Debit != cmp.Or(refund.Credit, terms.Debit) || terms.Credit != cmp.Or(refund.Debit, terms.Credit):
		return fmt.Sprintf("went from %s to %s", terms.Debit, terms.Credit)
	case terms.Currency != cmp.Or(refund.Currency, terms.Currency) || terms.Amount < refund.Amount:
		return "has a smaller amount or another currency"
	case stated.Currency != "" &&
		(stated.Currency != terms.Currency || max(difference, -difference) > i.Original.MaxRoundingError):
		return "has another amount than OrgnlIntrBkSttlmAmt"
	}
	return ""
}

// computeMinAmount returns the lowest amount of a payment that describeTermsMismatch accepts.
func (i *instruction) computeMinAmount() int64 {
	return max(i.Operation.Amount, i.Original.Amount.MinorUnits-i.Original.MaxRoundingError)
}

// describeUniqueReference returns the element that tells payments with equal identifiers apart.
func (i *instruction) describeUniqueReference() string {
	if i.isAnswer() {
		return "the hold's reference as OrgnlInstrId"
	}
	return "that position as OrgnlClrSysRef"
}
