package paymentfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

var agentColumns = []string{"agent", "currency", "account"}

type agentKey struct{ agent, currency string }

// AgentMap gives the account of a BIC, clearing member ID, LEI or other identifier in each currency.
type AgentMap map[agentKey]string

func newAgentKey(agent, currency string) agentKey {
	return agentKey{chain.NormalizeAgentCode(agent), strings.ToUpper(currency)}
}

// NewAgentMap returns the accounts of the chain's directory.
func NewAgentMap(directory []chain.Agent) AgentMap {
	agents := make(AgentMap)
	for _, agent := range directory {
		for _, chosen := range agent.Accounts {
			agents[agentKey{agent.Code, chosen.Currency}] = chosen.Account
		}
	}
	return agents
}

// ReadAgentMap reads a CSV file with the columns agent, currency and account.
func ReadAgentMap(input io.Reader) (AgentMap, error) { return Options{}.ReadAgentMap(input) }

// ReadAgentMap reads such a file, with the further columns and title rows that o.Rules ignores.
func (o Options) ReadAgentMap(input io.Reader) (AgentMap, error) {
	o.Rules.RequiredValues = nil
	rows, err := openTable(newTextSource(input), agentColumns, len(agentColumns), o.Rules)
	if err != nil {
		return nil, err
	}
	agents := make(AgentMap)
	var malformedRow error
	err = rows.readRows(func(line int, values []string) error {
		key, account := newAgentKey(values[0], values[1]), values[2]
		err := cmp.Or(chain.ValidateCurrency(key.currency), chain.ValidateAccount("account", account),
			rows.checkFurtherCells())
		if earlier, isRepeated := agents[key]; key.agent == "" {
			err = errors.New("agent is empty")
		} else if isRepeated && earlier != account {
			err = fmt.Errorf("agent %.40s already has the %s account %s", key.agent, key.currency, earlier)
		}
		if err != nil {
			return &Problem{line, err.Error()}
		}
		agents[key] = account
		return nil
	}, func(problem Problem) { malformedRow = cmp.Or(malformedRow, error(&problem)) })
	return agents, cmp.Or(malformedRow, err)
}

// findAccount looks up an agent by its BIC and by its member ID. If both are listed, they must agree.
//
// Member IDs of different clearing systems collide, so a row may name the system, as in USABA:021000021. A row that
// does not is accepted for one system per file, which usedSystems records unless it is nil.
func (m AgentMap) findAccount(agent *chain.Element, currency string, usedSystems map[string]string) (string, error) {
	if agent == nil {
		return "", errors.New("the agent is missing")
	}
	getText := func(path string) string { return iso20022.GetText(agent, path) }
	bic, memberID := getText("FinInstnId/BICFI"), getText("FinInstnId/ClrSysMmbId/MmbId")
	system := cmp.Or(getText("FinInstnId/ClrSysMmbId/ClrSysId/Cd"), getText("FinInstnId/ClrSysMmbId/ClrSysId/Prtry"))
	byBIC, byMemberID := m[newAgentKey(bic, currency)], m[newAgentKey(memberID, currency)]
	if system != "" {
		qualifiedID := system + ":" + memberID
		if account := m[newAgentKey(qualifiedID, currency)]; account != "" {
			byMemberID = account
		} else if byBIC == "" && byMemberID != "" && usedSystems != nil {
			usedSystems[memberID] = cmp.Or(usedSystems[memberID], system)
			if usedSystems[memberID] != system || bic != "" {
				return "", fmt.Errorf(
					"%s %.80q may be another bank than member %.40q of the --agents file; give it a row of its own",
					agent.Name, qualifiedID, memberID)
			}
		}
		memberID = qualifiedID
	}
	// A branch shares the LEI of its firm, so an LEI or a proprietary ID counts only without the other two.
	if otherID := cmp.Or(getText("FinInstnId/LEI"), getText("FinInstnId/Othr/Id")); bic == "" && memberID == "" &&
		!iso20022.IsPlaceholder(otherID) {
		memberID = otherID
		byMemberID = m[newAgentKey(otherID, currency)]
	}
	switch {
	case bic == "" && memberID == "":
		return "", fmt.Errorf("%s has no BIC, clearing member ID, LEI or other ID", agent.Name)
	case byBIC == "" && byMemberID == "":
		return "",
			fmt.Errorf("%s %.80q has no %s account in the --agents file or, without one, in the directory", agent.Name, cmp.Or(bic, memberID), currency)
	case byBIC != "" && byMemberID != "" && byBIC != byMemberID:
		return "", fmt.Errorf("%s has the account %s by its BIC and %s by its member ID", agent.Name, byBIC, byMemberID)
	}
	return cmp.Or(byBIC, byMemberID), nil
}

func (m AgentMap) hasFirm(firm string) bool {
	for _, account := range m {
		if chain.GetAccountFirm(account) == firm {
			return true
		}
	}
	return false
}

// Agent holds the identifiers of an agent element. Each may be empty.
type Agent struct {
	BIC, ClearingSystem, MemberID, LEI, OtherID, Name string
	// IsSettlingAgent marks the InstgAgt or InstdAgt of a return, as opposed to the agent of a customer.
	IsSettlingAgent bool
}

// ReadAgent returns the identifiers of element, which may be nil.
func ReadAgent(element *chain.Element) Agent {
	getText := func(path string) string {
		if text := iso20022.GetText(element, "FinInstnId/"+path); !iso20022.IsPlaceholder(text) {
			return text
		}
		return ""
	}
	return Agent{
		BIC:            cmp.Or(getText("BICFI"), getText("BIC")),
		ClearingSystem: cmp.Or(getText("ClrSysMmbId/ClrSysId/Cd"), getText("ClrSysMmbId/ClrSysId/Prtry")),
		MemberID:       getText("ClrSysMmbId/MmbId"), LEI: getText("LEI"), OtherID: getText("Othr/Id"),
		Name: getText("Nm"),
	}
}

// GetIdentifier returns the most specific identifier of the agent, or "".
func (a Agent) GetIdentifier() string { return cmp.Or(a.BIC, a.MemberID, a.LEI, a.OtherID) }

// CompareWith judges by the most specific identifier that both agents have. Without one, both results are false.
func (a Agent) CompareWith(other Agent) (isSame, isOther bool) {
	if a.ClearingSystem != "" && other.ClearingSystem != "" && a.ClearingSystem != other.ClearingSystem {
		a.MemberID = ""
	}
	for _, pair := range [][2]string{
		{a.BIC, other.BIC}, {a.MemberID, other.MemberID}, {a.LEI, other.LEI}, {a.OtherID, other.OtherID},
	} {
		if pair[0] != "" && pair[1] != "" {
			isSame = newAgentKey(pair[0], "") == newAgentKey(pair[1], "")
			return isSame, !isSame
		}
	}
	return false, false
}
