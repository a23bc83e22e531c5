package chain

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// MaxAgents bounds the directory of agents.
const MaxAgents = 16384

// agentCodePattern matches a BIC, an LEI, or a member ID with an optional clearing system, such as USABA:021000021.
var agentCodePattern = regexp.MustCompile(`^([A-Z0-9-]{1,35}:)?[A-Z0-9.-]{1,35}$`)

// headOfficeBICPattern matches the 11-character form of an 8-character BIC.
var headOfficeBICPattern = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}XXX$`)

// NormalizeAgentCode returns code in upper case, and a head office's BIC with 8 characters.
func NormalizeAgentCode(code string) string {
	if code = strings.ToUpper(code); strings.HasSuffix(code, "XXX") && headOfficeBICPattern.MatchString(code) {
		return strings.TrimSuffix(code, "XXX")
	}
	return code
}

// ValidateAgentCode accepts only the normalized form, so that a code has one owner.
func ValidateAgentCode(code string) error {
	if !agentCodePattern.MatchString(code) || code != NormalizeAgentCode(code) {
		return fmt.Errorf("agent code %.80q must be a BIC without a final XXX, an LEI, or [SYSTEM:]MEMBER_ID, in upper case",
			code)
	}
	return nil
}

// Agent is an entry of the directory: the member behind a code, and the account that it has chosen in each currency.
type Agent struct {
	Code   string `json:"code"`
	Member string `json:"member"`
	// Accounts is in order of currency.
	Accounts []AgentAccount `json:"accounts"`
}

// AgentAccount is the account to which payments for an agent go in one currency.
type AgentAccount struct {
	Currency string `json:"currency"`
	Account  string `json:"account"`
}

// EncodeTo appends the agent.
func (a Agent) EncodeTo(w *codec.Writer) {
	w.PutString8(a.Code)
	w.PutString8(a.Member)
	codec.PutEach(w, a.Accounts, func(account AgentAccount) {
		w.PutString8(account.Currency)
		w.PutString8(account.Account)
	})
}

// ReadAgent decodes an Agent.
func ReadAgent(r *codec.Reader) Agent {
	return Agent{r.ReadString8(), r.ReadString8(), codec.ReadList(r, 2, func(r *codec.Reader) AgentAccount {
		return AgentAccount{r.ReadString8(), r.ReadString8()}
	})}
}
