package paymentfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// answerKinds maps the statuses of pacs.002 to the answer to a hold. 0 leaves the hold open.
var answerKinds = map[string]chain.Kind{
	"ACCP": chain.KindAccept, "ACSP": chain.KindAccept, "ACSC": chain.KindAccept, "ACCC": chain.KindAccept,
	"ACWP": chain.KindAccept,
	"RJCT": chain.KindReject,
	"RCVD": 0, "PDNG": 0, "ACTC": 0,
}

// readAnswer passes on the accept or reject of a TxInfAndSts element. The hold supplies its ID, accounts and amount.
func (m *message) readAnswer(transaction *chain.Element, payment *Payment) error {
	group := m.findOriginalGroup(transaction)
	status := cmp.Or(iso20022.GetText(transaction, "TxSts"), iso20022.GetText(group, "GrpSts"))
	kind, isKnown := answerKinds[status]
	original, err := m.readOriginal(transaction)
	switch {
	case !isKnown:
		err = fmt.Errorf("TxSts is %.10q; expected ACCP, ACSP, ACSC, ACCC or ACWP to accept a hold, RJCT to reject "+
			"it, or RCVD, PDNG or ACTC to leave it open", status)
	case kind == chain.KindAccept && slices.ContainsFunc(m.listOriginalGroups(transaction), isRejectedGroup):
		err = fmt.Errorf("TxSts is %s, and GrpSts is RJCT; if that is the status of another message, add OrgnlGrpInf",
			status)
	case kind == 0 && err == nil:
		m.reader.addNotice("left the holds with the status %s open", status)
		return m.reader.handler.HandlePayment(&Payment{Line: payment.Line, IsInterim: true})
	}
	err = cmp.Or(err, applyTimeLimits([]timeLimit{m.getProcessingLimit()}, m.reader.options.TimeZone, payment))
	if err != nil {
		return reportPayment(m.reader.handler, payment, fmt.Errorf("transaction %d: %w", m.transactionCount, err))
	}
	payment.Operation.Kind = kind
	original.PayerAgent = ReadAgent(iso20022.FindChild(transaction, "OrgnlTxRef/DbtrAgt"))
	original.PayeeAgent = ReadAgent(iso20022.FindChild(transaction, "OrgnlTxRef/CdtrAgt"))
	for _, name := range []string{"InstgAgt", "InstdAgt"} {
		if agent := m.findInherited(transaction, name); agent != nil {
			if err := m.reader.loadDirectory(); err != nil {
				return err
			}
			original.Correspondents = append(original.Correspondents, Correspondent{agent, m.reader.options.Agents})
		}
	}
	payment.Original = original
	payment.References = original.buildReferences(m.id, m.name)
	reason := cmp.Or(iso20022.FindChild(transaction, "StsRsnInf"), iso20022.FindChild(group, "StsRsnInf"))
	if kind == chain.KindReject && reason != nil {
		payment.Operation.Details = &chain.Details{Elements: []chain.Element{*reason}}
		payment.Operation.Memo = joinAdditionalInformation(reason)
	}
	return m.reader.handler.HandlePayment(payment)
}

func (o *Original) buildReferences(messageID, messageName string) References {
	return References{
		MessageID: messageID, MessageName: messageName, InstructionID: o.InstructionID, EndToEndID: o.EndToEndID,
		TransactionID: o.TransactionID, UETR: o.UETR,
	}
}

// Correspondent is the InstgAgt or InstdAgt of a status report: an agent of the hold, or else a clearing system.
type Correspondent struct {
	Element *chain.Element
	agents  AgentMap
}

// FindAccount returns the agent's account in currency, or "" if that is unknown.
func (c Correspondent) FindAccount(currency string) string {
	if name := ReadAgent(c.Element).Name; chain.ValidateAccount("agent", name) == nil { // The feed names an agent so.
		return name
	}
	account, _ := c.agents.findAccount(c.Element, currency, nil)
	return account
}

func isRejectedGroup(group *chain.Element) bool { return iso20022.GetText(group, "GrpSts") == "RJCT" }

func joinAdditionalInformation(reason *chain.Element) string {
	var lines []string
	for _, child := range reason.Children {
		if child.Name == "AddtlInf" {
			lines = append(lines, child.Text)
		}
	}
	return iso20022.TruncateMemo(strings.Join(lines, " "))
}
