package governance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
)

const (
	// maxAgentAccounts bounds the currencies of one agent, and with it the directory.
	maxAgentAccounts = 8
	// A BIC has institutionCodeLength characters, and three more for a branch.
	institutionCodeLength, branchCodeLength = 8, 11
)

// findAgent returns the index of code in Agents, or the one at which it belongs.
func (c *Controls) findAgent(code string) (index int, found bool) {
	return slices.BinarySearchFunc(c.Agents, code, func(agent chain.Agent, code string) int {
		return strings.Compare(agent.Code, code)
	})
}

// findOwnAgent returns the index of the agent that an action names with its member.
func (c *Controls) findOwnAgent(a *Action) (int, error) {
	index, found := c.findAgent(a.Code)
	if !found || c.Agents[index].Member != a.Name {
		return 0, fmt.Errorf("agent code %q is not assigned to %q", a.Code, a.Name)
	}
	return index, nil
}

// assignAgent gives a member a free code. The operator cannot take one away, and so redirects no payment.
func assignAgent(s *State, a *Action, at changeContext) error {
	index, isAssigned := s.findAgent(a.Code)
	switch {
	case !hasMember(s, a.Name):
		return fmt.Errorf("%q is not a member", a.Name)
	case isAssigned:
		return fmt.Errorf("agent code %s belongs to %s", a.Code, s.Agents[index].Member)
	case len(s.Agents) >= chain.MaxAgents:
		return fmt.Errorf("the limit of %d agent codes is reached", chain.MaxAgents)
	}
	if len(a.Code) == branchCodeLength && at.author == OperatorAuthor {
		if head, found := s.findAgent(a.Code[:institutionCodeLength]); found && s.Agents[head].Member != a.Name {
			return fmt.Errorf("%s may be a branch of %s; only a vote can assign it", a.Code, s.Agents[head].Member)
		}
	}
	s.Agents = slices.Insert(s.Agents, index, chain.Agent{Code: a.Code, Member: a.Name})
	return chain.ValidateAgentCode(a.Code)
}

// checkMemberIDs refuses the operator's assignment of SYSTEM:ID while another member has ID, and the reverse. A payment
// that names both goes to the first of these that has an account in its currency.
func (c *Controls) checkMemberIDs(actions []Action) error {
	bareCodeOwners := map[string]string{}
	for index := range actions {
		action := &actions[index]
		if action.Kind != AssignAgent {
			continue
		}
		if _, memberID, hasSystem := strings.Cut(action.Code, ":"); !hasSystem {
			bareCodeOwners[action.Code] = action.Name
		} else if other, found := c.findAgent(memberID); found && c.Agents[other].Member != action.Name {
			return newOverlapError(action.Code, c.Agents[other])
		}
	}
	for index := 0; index < len(c.Agents) && len(bareCodeOwners) > 0; index++ {
		other := &c.Agents[index]
		_, memberID, hasSystem := strings.Cut(other.Code, ":")
		if hasSystem && bareCodeOwners[memberID] != "" && bareCodeOwners[memberID] != other.Member {
			return newOverlapError(memberID, *other)
		}
	}
	return nil
}

func newOverlapError(code string, other chain.Agent) error {
	return fmt.Errorf("%s may be the code %s of %s; only a vote can assign it", code, other.Code, other.Member)
}

func removeAgent(s *State, a *Action, _ changeContext) error {
	index, err := s.findOwnAgent(a)
	if err == nil {
		s.Agents = slices.Delete(s.Agents, index, index+1)
	}
	return err
}

func setAgentAccount(s *State, a *Action, _ changeContext) error {
	index, err := s.findOwnAgent(a)
	switch {
	case err != nil:
		return err
	case len(a.Currencies) != 1 || len(a.Accounts) != 1 || s.FindCurrency(a.Currencies[0]) == nil:
		return fmt.Errorf("expected one account and one existing currency, not %q and %q", a.Accounts, a.Currencies)
	}
	chosen := chain.AgentAccount{Currency: a.Currencies[0], Account: a.Accounts[0]}
	accounts := slices.DeleteFunc(slices.Clone(s.Agents[index].Accounts), func(account chain.AgentAccount) bool {
		return account.Currency == chosen.Currency
	})
	if len(accounts) >= maxAgentAccounts {
		return fmt.Errorf("agent %s has the limit of %d currencies", a.Code, maxAgentAccounts)
	}
	accounts = append(accounts, chosen)
	slices.SortFunc(accounts, func(a, b chain.AgentAccount) int { return strings.Compare(a.Currency, b.Currency) })
	s.Agents[index].Accounts = accounts
	return validateOwnAccounts(a)
}

func validateOwnAccounts(a *Action) error {
	for _, account := range a.Accounts {
		if err := chain.ValidateAccount("account", account); err != nil {
			return err
		} else if chain.GetAccountFirm(account) != a.Name {
			return fmt.Errorf("account %s does not belong to %q", account, a.Name)
		}
	}
	return nil
}
