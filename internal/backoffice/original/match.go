package original

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

// The names of the references in a payment's PmtId.
const (
	uetrName          = "UETR"
	transactionIDName = "TxId"
	endToEndIDName    = "EndToEndId"
	instructionIDName = "InstrId"
)

// holdsMessageIDPattern matches the random MsgId that `wickerline holds` writes in place of the payers' own.
var holdsMessageIDPattern = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// reference is a text by which a return or an answer names its payment.
type reference struct{ name, text string }

// transmissionElement is a stated element that an agent replaces when it forwards a payment. A payment may lack it.
type transmissionElement struct{ name, path, text string }

// query is what a return or an answer states. Each of its comparisons reads one payment alone.
type query struct {
	*paymentfile.Payment
	// references has the most selective first. holdReference and position, as HEIGHT-INDEX, may be empty.
	references              []reference
	holdReference, position string
	// mayBeOrphaned means that one of those two may be from another branch than that of incarnation.
	mayBeOrphaned bool
	incarnation   chain.Incarnation
	// elements is empty if the payment may have been forwarded, or a position names it.
	elements []transmissionElement
	// namesMemberAccount means that the owner of the stated settlement account is a member, and so no agent's own books.
	namesMemberAccount bool
	// terms has the stated terms of the payment, and zero in the other fields.
	terms chain.Terms
}

// newQuery takes the time until which an earlier release may have imported the file.
func newQuery(payment *paymentfile.Payment, earlierReleaseEndMs int64, incarnation chain.Incarnation) *query {
	stated := payment.Original
	// Such a release also matched a forwarded payment by its TxId and EndToEndId, which must stay a candidate.
	mayBeForwarded := stated.UETR != "" || payment.WrittenAtMs < earlierReleaseEndMs &&
		stated.TransactionID != "" && stated.EndToEndID != "" && stated.TransactionID != stated.EndToEndID
	q := &query{Payment: payment, incarnation: incarnation, references: []reference{
		{uetrName, stated.UETR}, {transactionIDName, stated.TransactionID}, {endToEndIDName, stated.EndToEndID},
	}}
	q.terms = chain.Terms{
		Debit: payment.Operation.Credit, Credit: payment.Operation.Debit, Amount: stated.Amount.MinorUnits,
		Currency: cmp.Or(stated.Amount.Currency, payment.Operation.Currency),
	}
	if chain.ValidateAccount("agent", stated.PayerAgent.Name) == nil { // `wickerline holds` names an agent so.
		q.terms.Debit = cmp.Or(q.terms.Debit, stated.PayerAgent.Name)
	}
	// A payer could state either text in its details, so neither is compared with those.
	q.position, q.mayBeOrphaned = history.ParsePosition(stated.ClearingReference, incarnation)
	if text, found := strings.CutPrefix(stated.InstructionID, history.HoldReferencePrefix); found {
		if position, mayBeOrphaned := history.ParsePosition(text, incarnation); position != "" {
			q.holdReference = history.HoldReferencePrefix + position
			q.mayBeOrphaned = q.mayBeOrphaned || mayBeOrphaned
		}
	}
	if q.holdReference == "" && !mayBeForwarded {
		q.references = append(q.references, reference{instructionIDName, stated.InstructionID})
	}
	q.references = slices.DeleteFunc(q.references, func(r reference) bool { return r.text == "" })
	if !q.hasPosition() && !mayBeForwarded {
		q.elements = slices.DeleteFunc([]transmissionElement{
			{"OrgnlClrSysRef", "PmtId/ClrSysRef", stated.ClearingReference},
			{"OrgnlMsgId", "MsgId", stated.MessageID},
			{"OrgnlIntrBkSttlmDt", "IntrBkSttlmDt", identity.RemoveZone(stated.SettlementDate)},
		}, func(e transmissionElement) bool {
			return e.text == "" || e.path == "MsgId" && holdsMessageIDPattern.MatchString(e.text)
		})
	}
	return q
}

// GetAnsweredHeight returns the height of the hold that an answer names by its hold reference, or else 0.
func GetAnsweredHeight(payment *paymentfile.Payment) (height uint64) {
	if q := newQuery(payment, 0, chain.Incarnation{}); q.isAnswer() {
		_, _ = fmt.Sscanf(q.holdReference, history.HoldReferencePrefix+"%d", &height) // A failure leaves 0.
	}
	return height
}

func (q *query) isAnswer() bool { return q.Operation.Kind.IsHoldAnswer() }

func (q *query) hasPosition() bool { return q.holdReference != "" || q.position != "" }

func formatPosition(cursor client.Cursor) string {
	return fmt.Sprintf("%d-%d", cursor.Height, cursor.Index)
}

// getActualText returns the reference of payment as statements and `wickerline holds` show it, or "".
func (r reference) getActualText(payment *history.Received) string {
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

// describeReferenceMismatch returns the first stated reference that payment does not have, or "". The payment's ID
// stands in for one that it lacks. If it has no readable elements, its UETR or its position is enough.
func (q *query) describeReferenceMismatch(payment *history.Received) string {
	if actual := history.FormatHoldReference(payment.Cursor); q.holdReference != "" && q.holdReference != actual {
		return fmt.Sprintf("has the hold reference %q, and OrgnlInstrId is %q", actual, q.holdReference)
	}
	if actual := formatPosition(payment.Cursor); q.position != "" && q.position != actual {
		return fmt.Sprintf("has the ClrSysRef %s, and OrgnlClrSysRef is %q", actual, q.position)
	}
	uetr, transactionID := identity.DeriveReferences(payment.ID)
	hasElements := payment.Details != nil && len(payment.Details.Elements) > 0
	// The legs of a group share their position.
	isIdentified := q.hasPosition() && payment.Cursor.Leg == 0 || uetr != "" && uetr == q.Original.UETR
	for _, r := range q.references {
		switch actual := r.getActualText(payment); {
		case actual == r.text, actual == "" && (r.text == transactionID || isIdentified && !hasElements):
		case actual == "":
			return fmt.Sprintf("has no %s; if the payment %q from %s is meant, remove Orgnl%[1]s %[4]q", r.name,
				payment.ID, payment.Counterparty, r.text)
		default:
			return fmt.Sprintf("has the %s %q, and Orgnl%[1]s is %[3]q", r.name, actual, r.text)
		}
	}
	return ""
}

// describeTermsMismatch returns how the accounts or the amount of payment differ from the stated ones, or "".
func (q *query) describeTermsMismatch(payment *history.Received) string {
	terms := identity.GetEntryTerms(&payment.Entry)
	if mismatch := q.describeOtherTerms(terms); mismatch != "" {
		return mismatch
	}
	for _, agent := range q.Original.Correspondents {
		if q.isOtherCorrespondent(agent, payment, terms) {
			return fmt.Sprintf("went from %s to %s, and %s is not known to be one of its agents; correct or remove that",
				terms.Debit, terms.Credit, agent.Element.Name)
		}
	}
	return ""
}

// describeOtherTerms is the part of describeTermsMismatch that needs no details.
func (q *query) describeOtherTerms(terms chain.Terms) string {
	switch {
	case terms.Debit != cmp.Or(q.terms.Debit, terms.Debit) || terms.Credit != cmp.Or(q.terms.Credit, terms.Credit):
		return fmt.Sprintf("went from %s to %s", terms.Debit, terms.Credit)
	case terms.Currency != cmp.Or(q.terms.Currency, terms.Currency):
		return "has the currency " + terms.Currency
	case q.Original.Amount.Currency != "" && terms.Amount != q.terms.Amount:
		return "has another amount than OrgnlIntrBkSttlmAmt"
	case q.namesOtherSettlementAccount(terms):
		return fmt.Sprintf("went from %s to %s, and SttlmAcct is %s", terms.Debit, terms.Credit, q.Original.SettlementAccount)
	}
	return ""
}

func isPartyAccount(account string, terms chain.Terms) bool {
	firm := chain.GetAccountFirm(account)
	return firm == chain.GetAccountFirm(terms.Debit) || firm == chain.GetAccountFirm(terms.Credit)
}

func (q *query) namesOtherSettlementAccount(terms chain.Terms) bool {
	stated := q.Original.SettlementAccount
	return stated != "" && stated != terms.Debit && stated != terms.Credit &&
		(q.Original.IsSettlementAccountKnown || q.namesMemberAccount)
}

// isOtherCorrespondent takes the terms of payment. An agent without an account may be a clearing system, which only a
// unique reference can tell from another payer.
func (q *query) isOtherCorrespondent(
	agent paymentfile.Correspondent, payment *history.Received, terms chain.Terms,
) bool {
	if account := agent.FindAccount(terms.Currency); account != "" && isPartyAccount(account, terms) {
		return false
	} else if account != "" && !q.hasPosition() {
		return true // A payer can state any agent in its details.
	} else if account == "" && (q.hasPosition() || q.Original.UETR != "" || agent.Element.Name == "InstgAgt") {
		return false
	}
	isSame, _ := compareAgent(paymentfile.ReadAgent(agent.Element), payment, terms.Debit,
		"InstgAgt", "DbtrAgt", "InstdAgt", "CdtrAgt")
	return !isSame
}

// comparison is the result of comparing a payment with the stated elements that it may lack.
type comparison struct {
	// contradiction describes the first element that differs, or is "".
	contradiction string
	// isExact means that the payment has each element, and hasPayerAgent that it has the stated agent of the payer.
	isExact, hasPayerAgent bool
}

func (q *query) compareElements(payment *history.Received) comparison {
	result := q.compareAgents(payment)
	for _, element := range q.elements {
		actual := payment.Details.GetText(element.path)
		if element.path == "IntrBkSttlmDt" {
			if actual = identity.RemoveZone(actual); actual == "" && !maySettleOn(payment, element.text) {
				actual = time.UnixMilli(payment.TimeMs).UTC().Format(time.DateOnly)
			}
		}
		result.isExact = result.isExact && actual == element.text
		if actual != element.text && actual != "" && !iso20022.IsPlaceholder(actual) && result.contradiction == "" {
			result.contradiction = fmt.Sprintf(
				"has the %s %.40q, and %s is %.40q; if the payment %q from %s is meant, correct or remove %[3]s",
				element.path, actual, element.name, element.text, payment.ID, payment.Counterparty)
		}
	}
	return result
}

// maySettleOn reports whether date, in any time zone, has the block of payment or a time at which it can be accepted.
func maySettleOn(payment *history.Received, date string) bool {
	const maxZoneOffset = 14 * time.Hour
	start, err := time.Parse(time.DateOnly, date)
	return err == nil && start.Add(-maxZoneOffset).UnixMilli() <= max(payment.TimeMs, payment.ExpiresAtMs) &&
		payment.TimeMs < start.AddDate(0, 0, 1).Add(maxZoneOffset).UnixMilli()
}

// compareAgent compares stated with the elements of the details of payment that have names, and with account. For a
// settling agent, the first comparable element decides.
func compareAgent(
	stated paymentfile.Agent, payment *history.Received, account string, names ...string,
) (isSame, isOther bool) {
	isSame = stated.Name == account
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

// compareAgents compares the stated agents that have no account with those in the details of payment.
func (q *query) compareAgents(payment *history.Received) (result comparison) {
	payer := q.Original.PayerAgent
	payee := q.Original.PayeeAgent
	isPayer, isOtherPayer := compareAgent(payer, payment, payment.Counterparty, "InstgAgt", "DbtrAgt")
	_, isOtherPayee := compareAgent(payee, payment, payment.Account, "InstdAgt", "CdtrAgt")
	if isOtherPayer {
		result.contradiction = fmt.Sprintf("came from another agent than %.40q; %s", payer.GetIdentifier(),
			q.getAgentAdvice())
	} else if isOtherPayee {
		result.contradiction = fmt.Sprintf("went to another agent than %.40q; %s", payee.GetIdentifier(),
			q.getAgentAdvice())
	}
	result.hasPayerAgent = isPayer || payer.GetIdentifier() == ""
	result.isExact = result.hasPayerAgent
	return result
}

func (q *query) getAgentAdvice() string {
	if q.isAnswer() {
		return "correct or remove the agents in OrgnlTxRef"
	}
	return "check the agents, or name InstgAgt and InstdAgt and pass --agents"
}

// formatUniqueReference returns the element and the text that name payment and no other.
func (q *query) formatUniqueReference(payment *history.Received) string {
	position := history.FormatPosition(getPosition(payment.Cursor), q.incarnation)
	if q.isAnswer() {
		return "OrgnlInstrId " + history.HoldReferencePrefix + position
	}
	return "OrgnlClrSysRef " + position
}

func formatTime(timeMs int64) string { return time.UnixMilli(timeMs).UTC().Format(time.RFC3339) }
