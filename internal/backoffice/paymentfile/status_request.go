package paymentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// StatusQuery is what a transaction of a pacs.028 states about its payment, besides the UETR, TxId, EndToEndId,
// settlement date and amount in Original.
type StatusQuery struct {
	// family is that of the stated original message, or "".
	family                                      string
	messageID, instructionID, clearingReference string
	// writtenAtMs is OrgnlCreDtTm, or 0.
	writtenAtMs    int64
	acceptanceTime string
	// instructedAmount is OrgnlTxRef/Amt/InstdAmt, or zero if that is absent or no amount of this network.
	instructedAmount Amount
	// content has the children of OrgnlTxRef in the form of a pacs.008.
	content                           []chain.Element
	instructingAgent, instructedAgent *chain.Element
	agents                            AgentMap
}

// SentPayment is the payment to which the identifiers of a status request lead.
type SentPayment struct {
	Kind    chain.Kind
	Terms   chain.Terms
	Details *chain.Details
	// CreatedAtMs is 0 if it is unknown.
	CreatedAtMs int64
	Position    chain.Position
	// IsLate means that the payment has missed its deadline, so that CreatedAtMs may precede the time of its message.
	IsLate bool
	// HasStatedUETR means that the request states a UETR, and that it is the payment's.
	HasStatedUETR bool
}

// readStatusRequest reads a TxInf element of a pacs.028. Its answer names the payment's message, if it states that.
func (m *message) readStatusRequest(transaction *chain.Element, payment *Payment) (err error) {
	if payment.Original, err = m.readOriginal(transaction); err != nil {
		return err
	}
	group := cmp.Or(iso20022.FindChild(transaction, "OrgnlGrpInf"), m.findOriginalGroup(transaction))
	query := &StatusQuery{
		messageID: payment.Original.MessageID, instructionID: payment.Original.InstructionID,
		clearingReference: iso20022.GetText(transaction, "ClrSysRef"),
		acceptanceTime:    iso20022.GetText(transaction, "AccptncDtTm"),
		content:           listOriginalContent(iso20022.FindChild(transaction, "OrgnlTxRef")),
		instructingAgent:  m.findInherited(transaction, "InstgAgt"),
		instructedAgent:   m.findInherited(transaction, "InstdAgt"),
		agents:            m.reader.options.Agents,
	}
	query.instructedAmount, _ = m.parseAmount(iso20022.FindChild(transaction, "OrgnlTxRef/Amt/InstdAmt"), "InstdAmt")
	if group == nil && len(m.originalGroups) > 1 {
		return fmt.Errorf("the message has %d OrgnlGrpInf; add the one of this transaction to it", len(m.originalGroups))
	}
	if text := iso20022.GetText(group, "OrgnlCreDtTm"); text != "" {
		if query.writtenAtMs, _, err = parseCreationTime(text); err != nil {
			return fmt.Errorf("OrgnlCreDtTm %w", err)
		}
	}
	messageID := iso20022.GetText(group, "OrgnlMsgId")
	messageName := iso20022.GetText(group, "OrgnlMsgNmId")
	query.family = m.kind.findOriginalFamily(messageName)
	if messageID == "" || messageName == "" {
		messageID = m.id
		messageName = m.name
	}
	payment.Query = query
	payment.References = payment.Original.buildReferences(messageID, messageName)
	payment.References.EndToEndID = iso20022.GetText(transaction, "OrgnlEndToEndId") // It may be a placeholder.
	return checkReferences(messageID, messageName, payment.References.EndToEndID)
}

// uncomparedContent holds the children of OrgnlTxRef that Original has, or that no payment's details have.
var uncomparedContent = []string{"IntrBkSttlmAmt", "IntrBkSttlmDt", "SttlmInf", "ReqdExctnDt", "PmtMtd"}

// listOriginalContent returns the children of an OrgnlTxRef element, which may be nil, in the form of a pacs.008.
func listOriginalContent(reference *chain.Element) (content []chain.Element) {
	if reference == nil {
		return nil
	}
	for _, child := range reference.Children {
		if party := iso20022.FindChild(&child, "Pty"); party != nil {
			child.Children = party.Children
		} else if amount := iso20022.FindChild(&child, "InstdAmt"); amount != nil && child.Name == "Amt" {
			child = *amount
		}
		if !slices.Contains(uncomparedContent, child.Name) {
			content = append(content, child)
		}
	}
	return content
}

// NamesReturn reports whether the stated original message is a pacs.004. q may be nil.
func (q *StatusQuery) NamesReturn() bool { return q != nil && q.family == returnKind.family }

// FindDifference returns the name of the first stated element that payment does not have, or "". An element that cannot
// be compared differs, unless the UETR identifies a payment that has no elements. q may be nil.
func (q *StatusQuery) FindDifference(payment *SentPayment) (elementName string) {
	if q == nil {
		return ""
	}
	details := cmp.Or(payment.Details, new(chain.Details))
	isReturn := payment.Kind == chain.KindReturn || details.FindElement("RtrId") != nil // A late one is a transfer.
	position := fmt.Sprintf("%d-%d", payment.Position.Height, payment.Position.Index)
	if strings.HasPrefix(q.clearingReference, position+".") { // An incarnation follows.
		position = q.clearingReference
	}
	switch {
	case q.family != "" && isReturn != (q.family == returnKind.family):
		return "OrgnlMsgNmId"
	case q.namesOtherAgent(q.instructingAgent, payment, payment.Terms.Debit, "InstgAgt", "DbtrAgt"):
		return "InstgAgt"
	case q.namesOtherAgent(q.instructedAgent, payment, payment.Terms.Credit, "InstdAgt", "CdtrAgt"):
		return "InstdAgt"
	case !q.hasCreationTime(payment):
		return "OrgnlCreDtTm"
	}
	isIdentified := payment.HasStatedUETR && len(details.Elements) == 0
	for _, value := range []struct {
		name, stated string
		actual       []string
	}{
		{"OrgnlMsgId", q.messageID, listTexts(details, "MsgId")},
		{"OrgnlInstrId", q.instructionID, listTexts(details, "PmtId/InstrId", "RtrId", "OrgnlInstrId")},
		{"AccptncDtTm", q.acceptanceTime, listTexts(details, "AccptncDtTm", "AddtlDtTm/AccptncDtTm")},
		{"ClrSysRef", q.clearingReference, append(listTexts(details, "PmtId/ClrSysRef", "ClrSysRef"), position)},
	} {
		isEqual := func(actual string) bool { return areTextsEqual(value.name, value.stated, actual) }
		if value.stated != "" && !isIdentified && !slices.ContainsFunc(value.actual, isEqual) {
			return value.name
		}
	}
	actual := details.Elements
	if isReturn {
		actual = listOriginalContent(details.FindElement("OrgnlTxRef"))
	}
	for index := range q.content {
		if stated := &q.content[index]; !q.hasContent(stated, actual, payment, isIdentified) {
			return "OrgnlTxRef/" + stated.Name
		}
	}
	return ""
}

func listTexts(details *chain.Details, paths ...string) []string {
	texts := make([]string, len(paths))
	for index, path := range paths {
		texts[index] = details.GetText(path)
	}
	return texts
}

// hasCreationTime compares whole seconds. A forward-dated payment has the start of its settlement date as its time.
func (q *StatusQuery) hasCreationTime(payment *SentPayment) bool {
	if q.writtenAtMs == 0 || payment.CreatedAtMs == 0 {
		return true
	}
	expectedMs := q.writtenAtMs
	date := fmt.Sprintf("%.10s", payment.Details.GetText("IntrBkSttlmDt"))
	if start, err := time.ParseInLocation(time.DateOnly, date, earliestZone); err == nil {
		expectedMs = max(expectedMs, start.UnixMilli())
	}
	return expectedMs/1000 == payment.CreatedAtMs/1000 || payment.IsLate && expectedMs > payment.CreatedAtMs
}

// namesOtherAgent reports whether agent, which may be nil, is a member other than the payment's agent with one of
// names. An agent without an account may be this network.
func (q *StatusQuery) namesOtherAgent(
	agent *chain.Element, payment *SentPayment, account string, names ...string,
) bool {
	stated := ReadAgent(agent)
	for _, name := range names {
		if isSame, _ := stated.CompareWith(ReadAgent(payment.Details.FindElement(name))); isSame {
			return false
		}
	}
	statedAccount, _ := q.agents.findAccount(agent, payment.Terms.Currency, nil)
	return statedAccount != "" && statedAccount != account
}

// hasContent compares a child of OrgnlTxRef with the elements of payment or, if those lack it, with its terms.
func (q *StatusQuery) hasContent(
	stated *chain.Element, actual []chain.Element, payment *SentPayment, isIdentified bool,
) bool {
	counterpart := iso20022.FindChild(&chain.Element{Children: actual}, stated.Name)
	switch stated.Name {
	case "InstdAmt":
		if counterpart == nil && q.instructedAmount == (Amount{payment.Terms.Amount, payment.Terms.Currency}) {
			return true
		}
	case "PmtTpInf": // The details have that of the transaction, without what its group header adds.
		if counterpart != nil {
			stated = &chain.Element{Name: stated.Name, Children: slices.DeleteFunc(slices.Clone(stated.Children),
				func(child chain.Element) bool { return iso20022.FindChild(counterpart, child.Name) == nil })}
		}
	case "DbtrAgt", "CdtrAgt":
		if isSame, isOther := ReadAgent(stated).CompareWith(ReadAgent(counterpart)); isSame || isOther {
			return isSame
		}
		account := payment.Terms.Credit
		if (stated.Name == "DbtrAgt") != (payment.Kind == chain.KindReturn) {
			account = payment.Terms.Debit
		}
		if statedAccount, _ := q.agents.findAccount(stated, payment.Terms.Currency, nil); statedAccount != "" {
			return statedAccount == account
		}
	}
	return isIdentified || containsElement(actual, stated)
}

// containsElement reports whether one of elements has the name of stated, and all its values except placeholders.
func containsElement(elements []chain.Element, stated *chain.Element) bool {
	hasChildren := func(actual []chain.Element) bool {
		return !slices.ContainsFunc(stated.Children, func(child chain.Element) bool {
			return !containsElement(actual, &child)
		})
	}
	isTextAbsent := stated.Text == "" || iso20022.IsPlaceholder(stated.Text)
	return isTextAbsent && hasChildren(nil) || slices.ContainsFunc(elements, func(actual chain.Element) bool {
		return actual.Name == stated.Name && (isTextAbsent || areTextsEqual(stated.Name, stated.Text, actual.Text)) &&
			hasChildren(actual.Children)
	})
}

// areTextsEqual compares the values of the element with name, which ISO 20022 can spell in several ways.
func areTextsEqual(name, a, b string) bool {
	switch {
	case strings.TrimSpace(a) == strings.TrimSpace(b):
		return true
	case strings.HasSuffix(name, "DtTm"):
		first, _, firstErr := parseCreationTime(a)
		second, _, secondErr := parseCreationTime(b)
		return firstErr == nil && secondErr == nil && first == second
	case strings.HasSuffix(name, "Amt"):
		first, isValid := normalizeAmount(a, ".")
		second, _ := normalizeAmount(b, ".")
		return isValid && first == second
	case name == "BICFI" || name == "AnyBIC":
		return chain.NormalizeAgentCode(a) == chain.NormalizeAgentCode(b)
	}
	return false
}
