package audit

import (
	"cmp"
	"crypto/ed25519"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// This file has the part of the model that docs/operators/scheme.md describes, and a check of suspensions that does
// not use the model's execution.

const (
	authorVote     = ""
	authorOperator = "@operator"

	authorityVote     = "vote"
	authorityOperator = "operator"
	authorityMember   = "member"

	scopeDebits  = "debits"
	scopeCredits = "credits"
	scopeAll     = "all"
)

// schemeAction is a decoded action. Text is its scope or agent code.
type schemeAction struct {
	action
	Text     string
	Key      hash
	Accounts []string
}

// schemeChange is a change whose actions all concern the scheme's controls.
type schemeChange struct {
	Digest  hash
	Author  string
	Actions []schemeAction
	// SigningKeys holds the keys whose signatures are valid.
	SigningKeys []hash
}

func (d *decoder) readStrings() (texts []string) {
	for range d.readCount() {
		texts = append(texts, d.readString8())
	}
	return texts
}

// readSchemeAction reports false for another kind of action, whose length it does not know.
func (d *decoder) readSchemeAction() (a schemeAction, isKnown bool) {
	a.action = action{Kind: d.readString8(), Name: d.readString8(), Site: d.readString8(), Stake: int64(d.readUint64()),
		ConsensusKey: d.readHash(), PeerAddress: d.readString8()}
	for range d.readCount() {
		a.PaymentKeys = append(a.PaymentKeys, d.readHash())
	}
	a.Currencies, a.Value, a.Height = d.readStrings(), int64(d.readUint64()), int64(d.readUint64())
	switch a.Kind {
	case "appoint_operator", "resume":
	case "suspend":
		a.Text, _ = d.readString8(), d.readString8()
	case "assign_agent", "remove_agent":
		a.Text = d.readString8()
	case "set_agent_account":
		a.Text, a.Accounts = d.readString8(), d.readStrings()
	case "set_key_accounts":
		a.Key, a.Accounts = d.readHash(), d.readStrings()
	default:
		return a, false
	}
	return a, true
}

func decodeSchemeChange(o operation) (change schemeChange, found bool) {
	if o.Kind != kindGovern {
		return change, false
	}
	d := decoder{data: []byte(o.Payload)}
	d.readVersion()
	d.readHash() // chain_id
	change.Author = d.readString8()
	d.readUint64() // expires_at
	for range d.readCount() {
		next, isKnown := d.readSchemeAction()
		if !isKnown {
			return change, false
		}
		change.Actions = append(change.Actions, next)
	}
	change.Digest = computeTaggedHash("change", d.getConsumed([]byte(o.Payload)))
	for range d.readCount() {
		key, signature := d.readHash(), d.readBytes(ed25519.SignatureSize)
		// The model does not count a vote's signatures, which would take most of a large run's time.
		if change.Author != authorVote &&
			ed25519.Verify(key[:], encodeTag("change-signature").addBytes(change.Digest[:]), signature) {
			change.SigningKeys = append(change.SigningKeys, key)
		}
	}
	return change, d.finish() == nil
}

func (c schemeChange) getAuthority() string {
	switch c.Author {
	case authorVote:
		return authorityVote
	case authorOperator:
		return authorityOperator
	}
	return authorityMember
}

type suspensionKey struct{ member, authority string }

// suspensionTable holds the scope of each suspension in force. No run lasts until one lapses.
type suspensionTable map[suspensionKey]string

func (t suspensionTable) applyChange(change schemeChange) {
	authority := change.getAuthority()
	for _, a := range change.Actions {
		switch key := (suspensionKey{a.Name, authority}); {
		case a.Kind == "suspend":
			t[key] = a.Text
			if authority == authorityVote {
				delete(t, suspensionKey{a.Name, authorityOperator})
			}
		case a.Kind == "resume" && authority == authorityVote:
			maps.DeleteFunc(t, func(key suspensionKey, _ string) bool { return key.member == a.Name })
		case a.Kind == "resume":
			delete(t, key)
		}
	}
}

// isSuspended takes scopeDebits or scopeCredits.
func (t suspensionTable) isSuspended(member, scope string) bool {
	for key, imposed := range t {
		if key.member == member && (imposed == scope || imposed == scopeAll) {
			return true
		}
	}
	return false
}

// findReason takes a transfer, hold, issue or redemption. The signer of an issue counts as its payer.
func (t suspensionTable) findReason(payment operation) uint8 {
	return cmp.Or(selectReason(t.isSuspended(payment.Signer, scopeDebits), reasonPayerSuspended),
		selectReason(t.isSuspended(getOwner(payment.Credit), scopeCredits), reasonPayeeSuspended))
}

// selectBinding returns the suspensions that can stop o. From protocol 6 on, a payer's own does not stop an accept.
func (t suspensionTable) selectBinding(o operation, protocolVersion int) suspensionTable {
	if o.Kind != kindAccept || protocolVersion < 6 {
		return t
	}
	binding, hold := maps.Clone(t), o.listEmbedded()[0]
	key := suspensionKey{hold.Signer, authorityMember}
	if delete(binding, key); t[key] == scopeAll || t[key] == scopeCredits {
		binding[key] = scopeCredits
	}
	return binding
}

// listPayments returns what o pays or reserves if it succeeds, each with its payer as the signer.
func (o operation) listPayments() []operation {
	switch o.Kind {
	case kindTransfer, kindHold, kindIssue, kindRedeem:
		return []operation{o}
	case kindAccept, kindGroup:
		return o.listEmbedded()
	case kindReturn:
		original := o.listEmbedded()[0]
		return []operation{{Signer: getOwner(original.Credit), Debit: original.Credit, Credit: original.Debit}}
	}
	return nil
}

// checkSuspensions reports a payment that succeeds, by the chain's own results, while a suspension covers it.
func checkSuspensions(r *record, report reporter) {
	suspensions := suspensionTable{}
	for _, b := range r.Chain {
		for index, o := range b.Operations {
			if !b.Results[index].isApplied() {
				continue
			}
			if change, found := decodeSchemeChange(o); found {
				suspensions.applyChange(change)
			}
			for _, payment := range o.listPayments() {
				if suspensions.selectBinding(o, getProtocolVersion(r, b.Height)).findReason(payment) != 0 {
					report("%v succeeded at index %d of block %d, under the suspensions %v", o, index, b.Height, suspensions)
				}
			}
		}
	}
}

type agentEntry struct {
	member   string
	accounts map[string]string // By currency.
}

// schemeModel is the state of the scheme's controls.
type schemeModel struct {
	suspensions       suspensionTable
	operatorKeys      []hash
	operatorThreshold int
	agents            map[string]agentEntry
	keyAccounts       map[hash][]string
	isChangeApplied   map[hash]bool
	issued, redeemed  map[string]int64 // By currency, under protocol 5.
}

func newSchemeModel() schemeModel {
	return schemeModel{suspensions: suspensionTable{}, agents: map[string]agentEntry{}, keyAccounts: map[hash][]string{},
		isChangeApplied: map[hash]bool{}, issued: map[string]int64{}, redeemed: map[string]int64{}}
}

// isAuthorized covers the operator's changes, and those of a participant alone.
func (m *ledgerModel) isAuthorized(change schemeChange) bool {
	signatureCount := 0
	for _, key := range change.SigningKeys {
		_, isLimited := m.keyAccounts[key]
		if change.Author == authorOperator && slices.Contains(m.operatorKeys, key) ||
			m.record.PaymentKeys[key].Member == change.Author && !isLimited {
			signatureCount++
		}
	}
	if change.Author == authorOperator {
		return signatureCount >= max(1, m.operatorThreshold) && !slices.ContainsFunc(change.Actions,
			func(a schemeAction) bool {
				return !slices.Contains([]string{"suspend", "resume", "assign_agent"}, a.Kind)
			})
	}
	return signatureCount > 0 && !slices.ContainsFunc(change.Actions, func(a schemeAction) bool {
		return a.Name != change.Author || a.Kind == "assign_agent" || a.Kind == "appoint_operator"
	})
}

// findChangeReason returns actualReason where the manual leaves a choice. The workload's changes have one action.
func (m *ledgerModel) findChangeReason(o operation, actualReason uint8) uint8 {
	change, found := decodeSchemeChange(o)
	if !found {
		return 0
	}
	a := change.Actions[0]
	owner := m.agents[a.Text].member
	_, hasOwnSuspension := m.suspensions[suspensionKey{a.Name, change.getAuthority()}]
	switch {
	case m.isChangeApplied[change.Digest]:
		return reasonChangeApplied
	case change.Author != authorVote && !m.isAuthorized(change):
		return cmp.Or(selectReason(actualReason == reasonInvalidChange, actualReason), reasonInsufficientApproval)
	case change.Author == authorVote && actualReason == reasonInsufficientApproval:
		return actualReason // A consensus key may have changed since the vote was signed.
	case a.Kind == "assign_agent" && owner != "",
		(a.Kind == "remove_agent" || a.Kind == "set_agent_account") && owner != a.Name,
		a.Kind == "set_agent_account" && getOwner(a.Accounts[0]) != a.Name:
		return reasonInvalidChange
	case a.Kind == "resume" && !hasOwnSuspension:
		return selectReason(actualReason == reasonInvalidChange, actualReason)
	}
	return 0
}

func (m *schemeModel) applyToScheme(o operation) {
	switch o.Kind {
	case kindIssue:
		m.issued[o.Currency] += o.Amount
	case kindRedeem:
		m.redeemed[o.Currency] += o.Amount
	}
	change, found := decodeSchemeChange(o)
	if !found {
		return
	}
	m.isChangeApplied[change.Digest] = true
	m.suspensions.applyChange(change)
	for _, a := range change.Actions {
		switch a.Kind {
		case "appoint_operator":
			m.operatorKeys, m.operatorThreshold = a.PaymentKeys, int(a.Value)
		case "assign_agent":
			m.agents[a.Text] = agentEntry{a.Name, map[string]string{}}
		case "set_agent_account":
			m.agents[a.Text].accounts[a.Currencies[0]] = a.Accounts[0]
		case "remove_agent":
			delete(m.agents, a.Text)
		case "set_key_accounts":
			m.keyAccounts[a.Key] = a.Accounts
		}
	}
}

// findKeyAccountReason checks the accounts that each signing key's member pays from or, in an answer, is paid to.
func (m *schemeModel) findKeyAccountReason(o operation, keys signingKeys) uint8 {
	if len(m.keyAccounts) == 0 {
		return 0
	}
	accounts := []string{o.Debit}
	for _, embedded := range o.listEmbedded() {
		if o.Kind == kindGroup {
			accounts = append(accounts, embedded.Debit)
		} else {
			accounts = append(accounts, embedded.Credit)
		}
	}
	for _, account := range accounts {
		for key := range keys[getOwner(account)] {
			if permitted, isLimited := m.keyAccounts[key]; isLimited && !slices.Contains(permitted, account) {
				return reasonAccountNotPermitted
			}
		}
	}
	return 0
}

// schemeRead is an answer of the SDK's SchemeReader, which is from a height in FromHeight through ToHeight.
type schemeRead struct {
	Topic                string
	FromHeight, ToHeight uint64
	Lines                []string
}

// describeScheme returns the lines that readScheme must get for topic.
func (m *ledgerModel) describeScheme(topic string) (lines []string) {
	switch kind, argument, _ := strings.Cut(topic, " "); kind {
	case "suspensions":
		for key, scope := range m.suspensions {
			lines = append(lines, fmt.Sprint(key.member, " ", key.authority, " ", scope))
		}
	case "agents":
		for code, entry := range m.agents {
			lines = append(lines, fmt.Sprint(code, " ", entry.member, " ", entry.accounts))
		}
	case "key-accounts":
		for key, accounts := range m.keyAccounts {
			lines = append(lines, fmt.Sprintf("%x %v", key, accounts))
		}
	case "supply":
		lines = []string{fmt.Sprint(m.supply[argument])}
	case "issuance":
		if m.issued[argument] > 0 || m.redeemed[argument] > 0 {
			lines = []string{fmt.Sprint(m.issued[argument], " ", m.redeemed[argument])}
		}
	}
	slices.Sort(lines)
	return lines
}

func checkSchemeReads(r *record, report reporter) {
	unmatched := slices.Clone(r.SchemeReads)
	model := newLedgerModel(r)
	for _, b := range r.Chain {
		model.executeBlock(b)
		unmatched = slices.DeleteFunc(unmatched, func(read schemeRead) bool {
			return read.FromHeight <= b.Height && b.Height <= read.ToHeight &&
				slices.Equal(read.Lines, model.describeScheme(read.Topic))
		})
	}
	for _, read := range unmatched {
		report("the SDK gave %q for %s, which is the state at no height from %d through %d",
			read.Lines, read.Topic, read.FromHeight, read.ToHeight)
	}
}
