package paymentfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

// inheritedElements apply from the group header to each transaction that lacks them.
var inheritedElements = []string{"PmtTpInf", "IntrBkSttlmDt", "InstgAgt", "InstdAgt"}

// convertTransaction fills payment from a normalized transaction, and returns an error or nil for each field.
func (m *message) convertTransaction(transaction *chain.Element, payment *Payment) []error {
	operation := &payment.Operation
	operation.Kind, payment.References = client.KindTransfer, References{MessageID: m.id, MessageName: m.name}
	readIdentifiers := m.readPaymentIdentifiers
	if m.kind == returnKind {
		readIdentifiers = m.readReturnIdentifiers
	}
	fieldErrors := []error{readIdentifiers(transaction, payment), m.readSchedule(transaction, payment)}
	amount, err := m.parseAmount(iso20022.FindChild(transaction, m.kind.amount), m.kind.amount)
	if err != nil {
		return append(fieldErrors, err)
	}
	operation.Amount, operation.Currency = amount.MinorUnits, amount.Currency
	m.totals.Add(amount.Currency, amount.MinorUnits)
	payment.HasDirectoryAccounts = m.reader.hasDirectoryAgents && m.kind == creditTransferKind
	if err := m.findAccounts(transaction, payment); err != nil && payment.HasDirectoryAccounts {
		operation.Debit, operation.Credit = "", ""
		payment.AccountProblem = fmt.Sprintf("transaction %d: %v", m.transactionCount, err)
	} else {
		fieldErrors = append(fieldErrors, err)
	}
	if m.kind == returnKind && operation.Credit == "" {
		payment.Original.PayerAgent = m.readFirstAgent(transaction, "InstdAgt", m.kind.creditAgents)
	}
	if m.kind == returnKind && operation.Debit == "" {
		payment.Original.PayeeAgent = m.readFirstAgent(transaction, "InstgAgt", m.kind.debitAgents)
	}
	operation.Details = m.buildDetails(transaction)
	operation.Memo = iso20022.DeriveMemo(operation.Details.Elements)
	return fieldErrors
}

// readFirstAgent returns the agent with name of the transaction or the group header, or else the first of lastAgents.
func (m *message) readFirstAgent(transaction *chain.Element, name string, lastAgents []string) Agent {
	agent := m.findInherited(transaction, name)
	isSettlingAgent := agent != nil
	for _, path := range lastAgents {
		agent = cmp.Or(agent, iso20022.FindChild(transaction, path))
	}
	stated := ReadAgent(agent)
	stated.IsSettlingAgent = isSettlingAgent
	return stated
}

func (m *message) parseAmount(element *chain.Element, name string) (Amount, error) {
	if element == nil {
		return Amount{}, fmt.Errorf("%s is missing", name)
	}
	currency, err := m.reader.options.findCurrency(iso20022.GetText(element, iso20022.CurrencyAttribute))
	if err != nil {
		return Amount{}, err
	}
	minorUnits, err := parseXMLAmount(element.Text, currency)
	return Amount{minorUnits, currency.Code}, err
}

// buildDetails returns all of a transaction but its amount, with what it inherits and the ID of its message.
func (m *message) buildDetails(transaction *chain.Element) *chain.Details {
	elements := slices.DeleteFunc(transaction.Children, func(child chain.Element) bool {
		return child.Name == m.kind.amount
	})
	details := &chain.Details{Elements: append(elements, chain.Element{Name: "MsgId", Text: m.id})}
	inherit := func(parent *chain.Element, name string) {
		if inherited := iso20022.FindChild(parent, name); inherited != nil && details.FindElement(name) == nil {
			details.Elements = append(details.Elements, *inherited)
		}
	}
	for _, name := range inheritedElements {
		inherit(m.header, name)
	}
	if m.kind == returnKind && len(m.originalGroups) > 0 {
		inherit(m.originalGroups[0], "RtrRsnInf")
	}
	iso20022.GetType(m.kind.transaction).SortElements(details.Elements)
	return details
}

func checkReferences(references ...string) error {
	for _, reference := range references {
		if utf8.RuneCountInString(reference) > iso20022.MaxReferenceLength {
			return fmt.Errorf("reference %.64q has more than %d characters", reference, iso20022.MaxReferenceLength)
		}
	}
	return nil
}

// readIdentifierPair returns a UETR in lower case and a transaction ID, of which at least one identifies a payment.
// Beside a UETR, a transaction ID that is a placeholder counts as absent.
func readIdentifierPair(parent *chain.Element, uetrName, idName string) (uetr, id string, err error) {
	if element := iso20022.FindChild(parent, uetrName); element != nil {
		element.Text = strings.ToLower(element.Text)
		uetr = element.Text
	}
	id = iso20022.GetText(parent, idName)
	isPlaceholder := id != "" && isPlaceholderID(id)
	switch {
	case uetr == "" && id == "":
		err = fmt.Errorf("it has neither %s nor %s, so nothing identifies the payment", uetrName, idName)
	case uetr != "" && !iso20022.IsUETR(uetr):
		err = fmt.Errorf("%s %.64q must be a version 4 UUID", uetrName, uetr)
	case uetr != "" && iso20022.IsPlaceholder(uetr):
		err = fmt.Errorf("%s %q is a placeholder, which cannot identify a payment", uetrName, uetr)
	case isPlaceholder && uetr == "":
		err = fmt.Errorf("%s %.64q is a placeholder, which cannot identify a payment", idName, id)
	case isPlaceholder:
		id = ""
	}
	return uetr, id, err
}

func isPlaceholderID(id string) bool {
	return iso20022.IsPlaceholder(id) || strings.Trim(id, "0") == ""
}

func (m *message) readPaymentIdentifiers(transaction *chain.Element, payment *Payment) error {
	identifiers, r := iso20022.FindChild(transaction, "PmtId"), &payment.References
	r.InstructionID, r.EndToEndID = iso20022.GetText(identifiers, "InstrId"),
		iso20022.GetText(identifiers, "EndToEndId")
	uetr, id, err := readIdentifierPair(identifiers, "UETR", "TxId")
	r.UETR, r.TransactionID, payment.Operation.ID = uetr, iso20022.GetText(identifiers, "TxId"), cmp.Or(uetr, id)
	if payment.Operation.ID == "" && r.EndToEndID != "" && !isPlaceholderID(r.EndToEndID) {
		if m.reader.options.HasUniqueEndToEndIDs {
			payment.Operation.ID = r.EndToEndID
			err = nil
		} else {
			err = fmt.Errorf(`%w; if your EndToEndIds never repeat, say so with "wickerline identifiers declare"`, err)
		}
	}
	return cmp.Or(checkReferences(r.InstructionID, r.EndToEndID, r.TransactionID), err)
}

// readOriginal returns what a transaction says about the payment that it answers.
func (m *message) readOriginal(transaction *chain.Element) (*Original, error) {
	getReference := func(paths ...string) string {
		for _, path := range paths {
			if text := iso20022.GetText(transaction, path); text != "" && !isPlaceholderID(text) {
				return text
			}
		}
		return ""
	}
	if element := iso20022.FindChild(transaction, "OrgnlUETR"); element != nil {
		element.Text = strings.ToLower(element.Text)
	}
	original := &Original{
		UETR: getReference("OrgnlUETR"), TransactionID: getReference("OrgnlTxId"),
		EndToEndID: getReference("OrgnlEndToEndId"), InstructionID: getReference("OrgnlInstrId"),
		MessageID: cmp.Or(getReference("OrgnlGrpInf/OrgnlMsgId"),
			iso20022.GetText(m.findOriginalGroup(transaction), "OrgnlMsgId")),
		ClearingReference: getReference("OrgnlClrSysRef"),
		SettlementDate:    getReference("OrgnlIntrBkSttlmDt", "OrgnlTxRef/IntrBkSttlmDt"),
	}
	if isPlaceholderID(original.MessageID) {
		original.MessageID = ""
	}
	err := checkReferences(original.EndToEndID, original.TransactionID, original.InstructionID)
	switch element := cmp.Or(iso20022.FindChild(transaction, "OrgnlIntrBkSttlmAmt"),
		iso20022.FindChild(transaction, "OrgnlTxRef/IntrBkSttlmAmt")); {
	case original.GetReference() == "":
		err = errors.New("it has none of OrgnlUETR, OrgnlTxId, OrgnlEndToEndId and OrgnlInstrId, or only " +
			"placeholders, so nothing identifies the payment")
	case original.UETR != "" && !iso20022.IsUETR(original.UETR):
		err = fmt.Errorf("OrgnlUETR %.64q must be a version 4 UUID", original.UETR)
	case element != nil && err == nil:
		original.Amount, err = m.parseAmount(element, element.Name)
	}
	return original, cmp.Or(m.checkOriginalMessage(transaction), err)
}

// readReturnIdentifiers gives a return without RtrId a provisional ID. The final one follows from its original.
func (m *message) readReturnIdentifiers(transaction *chain.Element, payment *Payment) (err error) {
	id := iso20022.GetText(transaction, "RtrId")
	if isPlaceholderID(id) {
		id = ""
	}
	payment.Original, err = m.readOriginal(transaction)
	payment.Operation.ID = id
	if id == "" {
		payment.Operation.ID = identity.DeriveReturnID("", fmt.Sprint(payment.Original), int64(m.transactionCount))
	}
	payment.References.TransactionID = id
	payment.References.EndToEndID = payment.Original.EndToEndID
	payment.References.UETR = payment.Original.UETR
	return cmp.Or(checkReferences(id), err)
}

// findAccounts sets the accounts of the two agents between which the transaction settles.
func (m *message) findAccounts(transaction *chain.Element, payment *Payment) (err error) {
	operation := &payment.Operation
	var debitErr, creditErr error
	operation.Debit, debitErr = m.findAccount(transaction, operation.Currency, "InstgAgt", "PrvsInstgAgt",
		m.kind.debitAgents)
	operation.Credit, creditErr = m.findAccount(transaction, operation.Currency, "InstdAgt", "IntrmyAgt",
		m.kind.creditAgents)
	if err := cmp.Or(debitErr, creditErr); err != nil {
		return err
	}
	settlementAccount := iso20022.FindChild(m.header, "SttlmInf/SttlmAcct")
	if operation.Debit != "" && operation.Credit != "" {
		err = m.checkStatedAccount(settlementAccount, operation.Currency, operation.Debit, operation.Credit)
	} else if id, known := m.findStatedAccount(settlementAccount, operation.Currency); known != "" ||
		chain.ValidateAccount("account", id) == nil {
		payment.Original.SettlementAccount, payment.Original.IsSettlementAccountKnown = cmp.Or(known, id), known != ""
	}
	// The account of any other agent is in the books of the payer or the payee.
	for index := range transaction.Children {
		agentName, isAccount := strings.CutSuffix(transaction.Children[index].Name, "Acct")
		if !isAccount || !strings.Contains(agentName, "Agt") {
			continue
		}
		account, _ := m.reader.options.Agents.findAccount(iso20022.FindChild(transaction, agentName),
			operation.Currency, nil)
		if account != "" && (account == operation.Debit || account == operation.Credit) {
			err = cmp.Or(err, m.checkStatedAccount(&transaction.Children[index], operation.Currency, account))
		}
	}
	return err
}

// findStatedAccount returns the identifier in an account element, which may be nil, and its account. One that is
// neither an account of this network nor in the agent file is in the agents' own books, and has none.
func (m *message) findStatedAccount(element *chain.Element, currency string) (id, account string) {
	id = cmp.Or(iso20022.GetText(element, "Id/IBAN"), iso20022.GetText(element, "Id/Othr/Id"))
	if chain.ValidateAccount("account", id) == nil && m.reader.options.Agents.hasFirm(chain.GetAccountFirm(id)) {
		return id, id
	}
	return id, m.reader.options.Agents[newAgentKey(id, currency)]
}

// checkStatedAccount compares an account element of the agents that settle, which may be nil, with their accounts.
func (m *message) checkStatedAccount(element *chain.Element, currency string, accounts ...string) error {
	if element == nil {
		return nil
	}
	id, stated := m.findStatedAccount(element, currency)
	if stated == "" {
		m.reader.addNotice("ignored %s %.40q, which the --agents file does not list", element.Name, id)
	} else if !slices.Contains(accounts, stated) {
		return fmt.Errorf("%s %.40q is the account %s, and the agents settle on %s", element.Name, id, stated,
			strings.Join(accounts, " and "))
	}
	return nil
}

// findAccount returns the account of the agent with name. Without one, that of the chain's last agent applies, unless
// the transaction has agents in between, whose names start with intermediaryPrefix.
func (m *message) findAccount(
	transaction *chain.Element, currency, name, intermediaryPrefix string, lastAgents []string,
) (string, error) {
	agents := []*chain.Element{iso20022.FindChild(transaction, name), iso20022.FindChild(m.header, name)}
	if agents = slices.DeleteFunc(agents, func(agent *chain.Element) bool { return agent == nil }); len(agents) == 0 {
		siblings := cmp.Or(iso20022.FindChild(transaction, "RtrChain"), transaction).Children
		isIntermediary := func(sibling chain.Element) bool {
			return strings.HasPrefix(sibling.Name, intermediaryPrefix)
		}
		if index := slices.IndexFunc(siblings, isIntermediary); index >= 0 && m.kind == returnKind {
			return "", nil
		} else if index >= 0 {
			return "", fmt.Errorf("it has %s but no %s, so the agent that settles is unclear; add %s",
				siblings[index].Name, name, name)
		}
		for _, path := range lastAgents {
			if agent := iso20022.FindChild(transaction, path); agent != nil && len(agents) == 0 {
				agents = append(agents, agent)
			}
		}
	}
	if m.kind == returnKind && (len(agents) == 0 || m.reader.options.Agents == nil) {
		return "", nil // A return can only reverse the accounts of its original.
	} else if len(agents) == 0 {
		return "", errors.New("it names neither " + name + " nor " + lastAgents[0])
	}
	account, err := m.reader.options.Agents.findAccount(agents[0], currency, m.reader.clearingSystems)
	if err == nil && len(agents) > 1 {
		if other, _ := m.reader.options.Agents.findAccount(agents[1], currency, nil); other != account {
			err = fmt.Errorf("%s of the transaction and of the GrpHdr are different agents", name)
		}
	}
	return account, err
}
