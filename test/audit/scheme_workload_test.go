package audit

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
)

// This file has the workload of docs/operators/scheme.md: suspensions, participants, the directory of agents, keys that
// are limited to accounts, messages and supply.

const (
	schemeScenarioPercent = 8
	operatorKeyCount      = 3
	operatorThreshold     = 2
	agentCode             = "USABA:021000021"
	// schemeCyclePause bounds the rate of changes to what the governance quotas allow in a run.
	schemeCyclePause = time.Second
	// probeHoldLifetime lets a hold outlast the suspension that follows it, also on a slow machine.
	probeHoldLifetime = 20 * time.Second
)

// schemeKeys is written once, before schemeHeight.
type schemeKeys struct {
	operatorKeys []ed25519.PrivateKey
	// limitedKey is the participant's second payment key, which is limited to one account at a time.
	limitedKey ed25519.PrivateKey
}

func generateKey() ed25519.PrivateKey {
	_, key, err := ed25519.GenerateKey(nil)
	return requireValue(key, err)
}

// getParticipant returns the participant of the workload, or "" on a chain that began before protocol 5.
func (a *audit) getParticipant() string {
	if len(a.network.Participants) == 0 {
		return ""
	}
	return a.network.Participants[0].Name
}

func (a *audit) buildKeyLimit(currency string) action {
	key, participant := getPublicKey(a.limitedKey), a.getParticipant()
	return action{Kind: "set_key_accounts", Name: participant,
		Suffix: encoder{}.addBytes(key[:]).addUint32(1).addString8(participant + "/" + currency)}
}

// setUpScheme ends with a first suspension, since a run with a large backlog may complete no other.
func (a *audit) setUpScheme() {
	height := a.registerSchemeKeys()
	ended, cancel := context.WithCancel(a.t.Context())
	cancel()
	a.newSchemeCycle(ended, rand.New(rand.NewPCG(*seed, height))).suspendMember(devnet.IssuerName, scopeAll)
	a.schemeHeight.Store(height)
}

// registerSchemeKeys appoints the operator, gives the participant its limited key, and returns the height of that.
func (a *audit) registerSchemeKeys() uint64 {
	a.changeMutex.Lock()
	defer a.changeMutex.Unlock()
	appointment := action{Kind: "appoint_operator", Value: operatorThreshold}
	for range operatorKeyCount {
		key := generateKey()
		a.operatorKeys, appointment.PaymentKeys = append(a.operatorKeys, key), append(appointment.PaymentKeys,
			getPublicKey(key))
	}
	height := a.submitChange([]action{appointment}, a.operatorKeys...)
	if participant := a.getParticipant(); participant != "" {
		a.limitedKey = generateKey()
		a.update(func(r *record) { r.PaymentKeys[getPublicKey(a.limitedKey)] = paymentKey{Member: participant} })
		a.submitChange([]action{{Kind: "set_payment_keys", Name: participant,
			PaymentKeys: []hash{getPublicKey(a.clients[participant].http.key), getPublicKey(a.limitedKey)}}}, a.limitedKey)
		height = a.submitChange([]action{a.buildKeyLimit(currencies[0])})
	}
	return height
}

// pickMember returns the participant as often as a busy firm.
func (a *audit) pickMember(random *rand.Rand) string {
	if participant := a.getParticipant(); participant != "" && random.IntN(3) == 0 {
		return participant
	}
	return a.pickFirm(random)
}

func (a *audit) startSchemeScenario(random *rand.Rand) {
	s := &paymentScenario{audit: a, random: deriveRandom(random), transfer: a.buildTransfer(random, a.pickMember(random))}
	s.transfer.Credit = a.pickMember(random) + "/" + s.transfer.Currency
	scenarios := []func(){s.raceToEndHold, s.returnTransfer, s.submitGroup, s.submitMessage}
	if a.getParticipant() != "" {
		scenarios = append(scenarios, s.submitWithLimitedKey, s.submitWithLimitedKey)
	}
	a.submitters.Go(scenarios[random.IntN(len(scenarios))])
}

func (s *paymentScenario) buildMessage(debit, credit string) operation {
	o := s.buildNext(kindMessage, getOwner(debit))
	o.Debit, o.Credit, o.Memo = debit, credit, "message "+o.ID
	return s.encryptMemo(o)
}

// submitMessage sends a message twice, to an account of any currency. A few have another member's debit account.
func (s *paymentScenario) submitMessage() {
	o := s.buildMessage(s.transfer.Debit, getOwner(s.transfer.Credit)+"/"+currencies[s.random.IntN(len(currencies))])
	if s.random.IntN(10) == 0 {
		o.Debit, o.Memo, o.IsEncrypted = s.pickFirm(s.random)+"/EUR", "", false
	}
	s.submitByEither(o)
	s.submitByEither(o)
}

// buildPayment returns a small transfer or hold, which seldom lacks funds.
func (s *paymentScenario) buildPayment(kind uint8, payer, payee string) operation {
	o := s.buildNext(kind, payer)
	o.Currency, o.Amount = s.transfer.Currency, 1+s.random.Int64N(maxPlainAmount)
	o.Debit, o.Credit = payer+"/"+o.Currency, payee+"/"+o.Currency
	if kind == kindHold {
		o.ExpiresAtMs = o.CreatedAtMs + probeHoldLifetime.Milliseconds()
	}
	return o
}

// submitWithLimitedKey signs or approves an operation on an account that the key is limited to about half of the time.
func (s *paymentScenario) submitWithLimitedKey() {
	participant, firm := s.getParticipant(), s.pickFirm(s.random)
	o := s.buildPayment(kindTransfer, participant, firm)
	switch s.random.IntN(7) {
	case 0:
		o = s.buildPayment(kindHold, participant, firm)
	case 1:
		o = s.buildMessage(o.Debit, o.Credit)
	case 2:
		o = s.buildGroupOf(participant, []operation{o})
	case 3:
		group := s.buildGroupOf(firm, []operation{o})
		group.Approvals = ""
		s.submitByHTTP(s.random, s.addApproval(group, participant, s.limitedKey))
		return
	case 4, 5:
		original := s.buildPayment([]uint8{kindTransfer, kindHold}[s.random.IntN(2)], firm, participant)
		<-s.submitBySDK(original)
		o = s.buildNext(kindAccept, participant)
		if o.Payload = encodeEmbedded(original); original.Kind == kindTransfer {
			o.Kind, o.Amount = kindReturn, 1
		}
	}
	s.submitWithKey(s.random, s.limitedKey, o)
}

// schemeCycle is one sequence of changes. It ends with no suspension in force.
type schemeCycle struct {
	*paymentScenario
	ctx context.Context
}

func (a *audit) newSchemeCycle(ctx context.Context, random *rand.Rand) schemeCycle {
	transfer := a.buildTransfer(random, a.pickFirm(random))
	return schemeCycle{&paymentScenario{audit: a, random: random, transfer: transfer}, ctx}
}

// runSchemeCycles changes the scheme's controls until ctx ends, whatever the faults.
func (a *audit) runSchemeCycles(ctx context.Context, random *rand.Rand) {
	for cycleCount := 0; ctx.Err() == nil; sleepFor(ctx, time.Duration(random.Int64N(int64(schemeCyclePause)))) {
		if a.schemeHeight.Load() == 0 {
			continue
		}
		c := a.newSchemeCycle(ctx, random)
		if cycleCount%4 == 3 { // Only the issuer can send every kind of payment.
			c.suspendMember(devnet.IssuerName, scopeAll)
		} else {
			c.suspendMember(c.pickSuspendedMember(), []string{scopeDebits, scopeCredits, scopeAll}[random.IntN(3)])
		}
		if a.getParticipant() != "" && cycleCount%2 == 0 {
			c.changeDirectory()
			c.submitAs(a.getParticipant(), a.buildKeyLimit(currencies[random.IntN(len(currencies))]))
		}
		cycleCount++
	}
}

func (c schemeCycle) pickSuspendedMember() string {
	if *hasGateways && c.getParticipant() != "" && c.random.IntN(6) == 0 {
		return getOwner(getGatewayDebitAccount())
	}
	return c.pickMember(c.random)
}

// signAs returns a change with the signatures that author needs.
func (c schemeCycle) signAs(author string, a action) string {
	switch author {
	case authorVote:
		c.changeMutex.Lock()
		defer c.changeMutex.Unlock()
		return c.signChange([]action{a}, nil)
	case authorOperator:
		first := c.random.IntN(operatorKeyCount - operatorThreshold + 1)
		return c.encodeChange(author, []action{a}, c.operatorKeys[first:first+operatorThreshold])
	}
	return c.encodeChange(author, []action{a}, []ed25519.PrivateKey{c.clients[author].http.key})
}

// submitPayload waits for the change's receipt, until recoveryLimit after the end of c.ctx.
func (c schemeCycle) submitPayload(payload string) (isSettled bool) {
	o := c.buildNext(kindGovern, c.members[1+c.random.IntN(len(c.members)-1)].Name)
	o.Payload = payload
	var answer submission
	for lastActive := time.Now(); answer.Failure == "" && time.Since(lastActive) < recoveryLimit; {
		if answer = <-c.submitBySDK(o); answer.Receipt != nil {
			return answer.Receipt.Result.Outcome == outcomeSettled
		}
		if c.ctx.Err() == nil {
			lastActive = time.Now()
		}
	}
	return false
}

func (c schemeCycle) submitAs(author string, a action) (isSettled bool) {
	return c.submitPayload(c.signAs(author, a))
}

// suspendMember imposes a suspension, tries every path of money, tries to lift it without the right, and lifts it.
func (c schemeCycle) suspendMember(member, scope string) {
	authors := []string{authorOperator, authorOperator, authorVote}
	if member == c.getParticipant() {
		authors = append(authors, member, member)
	}
	author := authors[c.random.IntN(len(authors))]
	suspend := action{Kind: "suspend", Name: member, Suffix: encoder{}.addString8(scope).addString8("audit")}
	resume := action{Kind: "resume", Name: member}
	originals := c.submitOriginals(member)
	payload := c.signAs(author, suspend)
	isImposed := c.submitPayload(payload)
	c.probePaths(member, originals)
	switch participant := c.getParticipant(); c.random.IntN(6) {
	case 0:
		c.submitPayload(c.encodeChange(authorOperator, []action{resume}, c.operatorKeys[:operatorThreshold-1]))
	case 1: // Each lifts only its own suspension.
		c.submitAs(authorOperator, resume)
	case 2:
		if participant != "" {
			c.submitAs(participant, resume)
		}
	case 3:
		if author == authorOperator {
			author = authorVote
			c.submitAs(author, suspend)
			c.submitAs(authorOperator, resume)
		}
	}
	if isImposed && !c.submitAs(author, resume) && author == authorVote {
		c.submitAs(author, resume) // A consensus key may have changed since the first was signed.
	}
	if isImposed && author != authorVote && c.random.IntN(4) == 0 {
		c.submitPayload(payload) // A change applies once, whatever its operation's ID.
	}
}

func (c schemeCycle) pickCounterparty(member string) string {
	for {
		if firm := c.pickFirm(c.random); firm != member {
			return firm
		}
	}
}

func (c schemeCycle) submitAndWait(operations []operation) {
	var results []<-chan submission
	for _, o := range operations {
		results = append(results, c.submitByAnySDK(o))
	}
	for _, done := range results {
		<-done
	}
}

// submitOriginals sends a transfer and two holds in each direction between member and a firm.
func (c schemeCycle) submitOriginals(member string) (originals []operation) {
	if member == getOwner(getGatewayDebitAccount()) {
		return nil // Only its gateways pay.
	}
	other := c.pickCounterparty(member)
	for _, kind := range []uint8{kindTransfer, kindHold, kindHold} {
		originals = append(originals, c.buildPayment(kind, other, member), c.buildPayment(kind, member, other))
	}
	c.submitAndWait(originals)
	return originals
}

// probePaths sends every kind of operation from and to member. originals is the result of submitOriginals.
func (c schemeCycle) probePaths(member string, originals []operation) {
	if len(originals) == 0 {
		time.Sleep(*faultDuration)
		return
	}
	buildAnswer := func(kind uint8, signer string, original operation) operation {
		o := c.buildNext(kind, signer)
		if o.Payload = encodeEmbedded(original); kind == kindReturn {
			o.Amount = 1
		}
		return o
	}
	issue := c.buildPayment(kindIssue, devnet.IssuerName, member)
	redemption := c.buildPayment(kindRedeem, devnet.IssuerName, member)
	issue.Debit, redemption.Credit = "", ""
	probes := []operation{issue, redemption}
	for direction, transfer := range originals[:2] {
		payer, payee := transfer.Signer, getOwner(transfer.Credit)
		probes = append(probes, c.buildPayment(kindTransfer, payer, payee), c.buildPayment(kindHold, payer, payee),
			c.buildGroup([]operation{c.buildPayment(kindTransfer, payer, payee)}),
			c.buildMessage(transfer.Debit, transfer.Credit), buildAnswer(kindReturn, payee, transfer),
			buildAnswer(kindAccept, payee, originals[2+direction]),
			buildAnswer(kindReject, []string{payer, payee}[c.random.IntN(2)], originals[4+direction]))
	}
	c.submitAndWait(probes)
}

// changeDirectory takes a code through its states, with one attempt at each that lacks the right.
func (c schemeCycle) changeDirectory() {
	participant, firm, code := c.getParticipant(), c.pickFirm(c.random), encoder{}.addString8(agentCode)
	buildAccountChange := func(owner string) action {
		return action{Kind: "set_agent_account", Name: participant, Currencies: []string{c.transfer.Currency},
			Suffix: slices.Clone(code).addUint32(1).addString8(owner + "/" + c.transfer.Currency)}
	}
	switch c.random.IntN(6) {
	case 0:
		c.submitAs(participant, action{Kind: "remove_agent", Name: participant, Suffix: code})
		c.submitAs(participant, action{Kind: "assign_agent", Name: participant, Suffix: code})
	case 1:
		c.submitAs(authorOperator, buildAccountChange(participant))
		c.submitAs(participant, buildAccountChange(firm))
	default:
		if c.submitAs(authorOperator, action{Kind: "assign_agent", Name: participant, Suffix: code}) {
			c.submitAs(authorOperator, action{Kind: "assign_agent", Name: firm, Suffix: code})
		}
		c.submitAs(participant, buildAccountChange(participant))
	}
}

// readScheme returns the answer for topic in the form of describeScheme.
func readScheme(ctx context.Context, reader client.SchemeReader, topic string) (lines []string, err error) {
	switch kind, argument, _ := strings.Cut(topic, " "); kind {
	case "suspensions":
		suspensions, err := reader.ListSuspensions(ctx)
		for _, s := range suspensions {
			lines = append(lines, fmt.Sprint(s.Member, " ", s.Authority, " ", s.Scope))
		}
		return lines, err
	case "agents":
		agents, err := reader.ListAgents(ctx)
		for _, agent := range agents {
			accounts := map[string]string{}
			for _, chosen := range agent.Accounts {
				accounts[chosen.Currency] = chosen.Account
			}
			lines = append(lines, fmt.Sprint(agent.Code, " ", agent.Member, " ", accounts))
		}
		return lines, err
	case "key-accounts":
		limits, err := reader.ListKeyAccounts(ctx, argument)
		for key, accounts := range limits {
			lines = append(lines, fmt.Sprintf("%x %v", hash(key), accounts))
		}
		return lines, err
	case "supply":
		supply, err := reader.GetSupply(ctx, argument)
		return []string{supply.String()}, err
	default:
		issuances, err := reader.ListIssuances(ctx, argument)
		for _, issuance := range issuances {
			lines = append(lines, fmt.Sprint(issuance.Issued, " ", issuance.Redeemed))
		}
		return lines, err
	}
}

func (a *reader) pollScheme(ctx context.Context, random *rand.Rand) {
	topics := []string{"suspensions", "suspensions", "agents", "supply EUR", "supply JPY", "issuance EUR"}
	if participant := a.getParticipant(); participant != "" {
		topics = append(topics, "key-accounts "+participant)
	}
	for sleepFor(ctx, 100*time.Millisecond) {
		if a.schemeHeight.Load() == 0 {
			continue
		}
		sdk := a.clients[a.pickMember(random)].sdk
		read := schemeRead{Topic: topics[random.IntN(len(topics))], FromHeight: a.getKnownHeight()}
		if lines, err := readScheme(ctx, client.SchemeReader{Client: sdk}, read.Topic); err == nil {
			read.Lines, read.ToHeight = slices.Sorted(slices.Values(lines)), sdk.GetVerifiedHeight()
			addEntry(&a.recorder, &a.record.SchemeReads, read)
		}
	}
}
