package pairs

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/devnet/devnettest"
	"github.com/wickerline/wickerline/internal/testbed/testtier"
)

var (
	seed        = flag.Uint64("seed", 1, "seed of the sample")
	pairCount   = flag.Int("pairs", 24, "number of pairs for each scenario, or 0 for all")
	matchFlag   = flag.String("match", "", "regular expression that the name of a pair must match")
	programFlag = flag.String("program", "", "program of the firm's commands and gateway (default: the current source)")
)

const (
	payerName      = "firm-000"
	fundingAccount = payerName + "/EUR"
	creditAccount  = "firm-001/EUR"
	creditorBIC    = "CREDDEFFXXX"
	amount         = 100
	amountText     = "1.00"
	// initialBalance is that of each pair's own debit account, and covers more than one payment.
	initialBalance     = 10 * amount
	maxPairsPerNetwork = 500
	maxConcurrentPairs = 8
	// fundingNumber is in the BIC of fundingAccount, and is that of no pair.
	fundingNumber = maxPairsPerNetwork
)

func formatDebitAccount(number int) string { return fmt.Sprintf("%s/pair-%d", payerName, number) }
func formatDebtorBIC(number int) string    { return fmt.Sprintf("DEBTDEFF%03d", number) }

// firm is the payer of all pairs on one network.
type firm struct {
	t       *testing.T
	network *devnet.Network
	gateway *devnet.Gateway
	profile client.Profile
	// program runs the commands and the gateway.
	program                                      string
	typeScriptModule, agentsPath, settlementDate string
}

// buildTypeScriptClient returns the compiled module, or "" if the client's packages are not installed.
func buildTypeScriptClient(t *testing.T) string {
	if directory := devnettest.BuildTypeScriptClient(t); directory != "" {
		return filepath.Join(directory, "src/index.js")
	}
	return ""
}

func startFirm(t *testing.T, s scenario, pairs []pair) *firm {
	options := devnet.Options{ValidatorCount: 2, Parameters: chain.GetDefaultParameters()}
	options.Accounts = []chain.GenesisAccount{
		{Account: fundingAccount, Currency: "EUR", Balance: 1e9}, {Account: creditAccount, Currency: "EUR"},
	}
	if s.firstRelease != "" {
		options.Parameters.ProtocolVersion = chain.ProtocolV5
	}
	agents := fmt.Sprintf("agent,currency,account\n%s,EUR,%s\n%s,EUR,%s\n", creditorBIC, creditAccount,
		formatDebtorBIC(fundingNumber), fundingAccount)
	for number, p := range pairs {
		account := chain.GenesisAccount{Account: formatDebitAccount(number), Currency: "EUR"}
		if p.outcome != outcomeRejected {
			account.Balance = initialBalance
		}
		options.Accounts = append(options.Accounts, account)
		agents += fmt.Sprintf("%s,EUR,%s\n", formatDebtorBIC(number), account.Account)
	}
	f := &firm{t: t, network: devnettest.Start(t, options), settlementDate: time.Now().UTC().Format(time.DateOnly)}
	f.agentsPath = filepath.Join(f.network.Directory, "agents.csv")
	require.NoError(t, os.WriteFile(f.agentsPath, []byte(agents), 0o600))
	var err error
	f.profile, err = client.ReadProfile(f.network.Members[0].GetProfilePath())
	require.NoError(t, err)
	f.gateway, err = f.network.AddGateway(0, 0)
	require.NoError(t, err)
	return f
}

// runPhase calls prepare, if it is not nil, and then visit for each of runs, with the commands and the gateway of
// program.
func (f *firm) runPhase(program string, prepare func(*firm), runs []*pairRun, visit func(*pairRun)) {
	f.program = program
	if prepare != nil {
		prepare(f)
	}
	f.gateway.SetBinary(program)
	require.NoError(f.t, f.gateway.Start())
	require.NoError(f.t, f.network.WaitUntilReady(devnettest.NewContext(f.t), f.gateway.Validator))
	var visits errgroup.Group
	visits.SetLimit(maxConcurrentPairs)
	for _, r := range runs {
		visits.Go(func() error {
			visit(r)
			return nil
		})
	}
	require.NoError(f.t, visits.Wait())
	require.NoError(f.t, f.gateway.Stop())
}

// pairRun is the record of one pair.
type pairRun struct {
	pair
	*firm
	payer                       *client.Client
	number                      int
	reference                   string
	firstAttempt, secondAttempt *attempt
	// names and answers hold each question and its answer, in order.
	names   []string
	answers []answer
}

func (r *pairRun) recordAnswer(name string, result answer) {
	r.names = append(r.names, name)
	r.answers = append(r.answers, result)
}

func (r *pairRun) newAttempt(s side, createdAt time.Time) *attempt {
	r.reference = cmp.Or(r.reference, generateReference(s.spelling.family, r.number, createdAt.UnixMilli()))
	return &attempt{
		side: s, number: r.number, reference: s.spelling.formatText(r.reference), createdAt: createdAt,
		otherUETR: uuid.NewString(), otherTransactionID: "other-" + uuid.NewString()[:18],
		generatedID: client.GenerateID(createdAt.UnixMilli()), directory: r.t.TempDir(),
	}
}

func (r *pairRun) sendFirst(s scenario) {
	a := r.newAttempt(r.first, time.Now().Truncate(time.Millisecond))
	a.outcome, a.hasEmptyHistory, r.firstAttempt = r.outcome, true, a
	switch r.outcome {
	case outcomeLost:
		if s.hasUniqueEndToEndIDs && r.first.spelling.family == familyText && r.second.role != roleEndToEndID {
			assert.Equal(r.t, stateSettled, r.importUnrelatedPayment(*a).state)
		}
		return
	case outcomeAccepted, outcomeReleased:
		a.outcome = outcomeHeld
	case outcomeDuplicate:
		earlier := *a
		earlier.reference = "earlier-" + a.otherTransactionID[:20]
		if a.role == roleUETR {
			earlier.reference = uuid.NewString()
		}
		r.recordAnswer("earlier export", a.send(r.firm, &earlier))
	}
	r.recordAnswer("first", a.send(r.firm, a))
	switch r.outcome {
	case outcomeReturned:
		_, err := devnettest.RunCommand(r.t, "return", payerName, a.reference, amountText, "--profile",
			r.network.Members[1].GetProfilePath())
		assert.NoError(r.t, err)
	case outcomeAccepted, outcomeReleased:
		command, id := map[string]string{outcomeAccepted: "accept", outcomeReleased: "reject"}[r.outcome], a.reference
		if a.isImport {
			id = strings.TrimSpace(id)
		}
		_, err := devnettest.RunCommand(r.t, command, payerName, id, "--profile", r.network.Members[1].GetProfilePath())
		assert.NoError(r.t, err)
	case outcomeRejected:
		_, err := r.payer.Submit(r.t.Context(),
			client.NewTransfer(fundingAccount, formatDebitAccount(r.number), initialBalance, "EUR"))
		assert.NoError(r.t, err)
	}
}

// sendSecond gives an SDK no history that hides the first attempt, unless nothing has happened since that.
func (r *pairRun) sendSecond(s scenario) {
	createdAt := time.Now().Truncate(time.Millisecond)
	if s.keepsTime || hasGeneratedID(r.pair) && r.second.name != "pacs008-both" {
		createdAt = r.firstAttempt.createdAt
	}
	a := r.newAttempt(r.second, createdAt)
	a.hasEmptyHistory, r.secondAttempt = s.between == nil || r.outcome == outcomeLost, a
	a.followsHold = r.outcome == outcomeHeld
	r.recordAnswer("second", a.send(r.firm, a))
	if r.outcome != outcomeLost {
		r.firstAttempt.hasEmptyHistory = s.between == nil
		r.recordAnswer("retry", r.first.send(r.firm, r.firstAttempt))
	}
	r.askForState(a, r.recordAnswer)
	// The cancel of one spelling must not change the state of the other.
	r.recordAnswer("status of the first", r.runOperation("status", r.firstAttempt.reference))
}

// sendConcurrently starts both attempts at once, and then repeats them.
func (r *pairRun) sendConcurrently() {
	createdAt := time.Now().Truncate(time.Millisecond)
	attempts := []*attempt{r.newAttempt(r.first, createdAt), r.newAttempt(r.second, createdAt)}
	answers := make([]answer, len(attempts))
	var sends sync.WaitGroup
	for index, a := range attempts {
		a.hasEmptyHistory = true
		sends.Go(func() { answers[index] = a.send(r.firm, a) })
	}
	sends.Wait()
	for index, name := range []string{"first", "second"} {
		r.recordAnswer(name, answers[index])
		r.recordAnswer("retry of the "+name, attempts[index].send(r.firm, attempts[index]))
	}
	for _, a := range attempts {
		r.askForState(a, r.recordAnswer)
	}
}

// listViolations compares the answers with the balance.
func (r *pairRun) listViolations(s scenario) (violations []string) {
	account, _, err := r.payer.GetAccount(r.t.Context(), formatDebitAccount(r.number))
	assert.NoError(r.t, err)
	paidCount, heldCount := (initialBalance-account.Balance)/amount, account.Held/amount
	if r.outcome == outcomeReturned {
		paidCount++
	}
	if paidCount+heldCount > 1 {
		violations = append(violations, fmt.Sprintf("it has paid %d times and is held %d times", paidCount, heldCount))
	}
	for index, result := range r.answers {
		if result.state == stateSettled && paidCount == 0 || result.state == stateFailed && paidCount+heldCount > 0 {
			violations = append(violations, fmt.Sprintf("%s says %s", r.names[index], result.state))
		}
	}
	getState := func(name string) string { return r.answers[slices.Index(r.names, name)].state }
	expectedStates := map[string]string{
		outcomeSettled: stateSettled, outcomeReturned: stateSettled, outcomeHeld: stateUnknown,
		outcomeAccepted: stateUnknown, outcomeReleased: stateUnknown, outcomeDuplicate: stateUnknown,
	}
	switch {
	case s.isConcurrent:
		if getState("first") != stateSettled && getState("second") != stateSettled {
			violations = append(violations, "neither attempt has settled")
		}
		for _, name := range []string{"first", "second"} {
			if getState(name) == stateSettled && getState("retry of the "+name) != stateSettled {
				violations = append(violations, "an unchanged retry does not get the result of the "+name)
			}
		}
	case r.outcome == outcomeLost:
		if getState("second") != stateSettled && !s.mayRefuse {
			violations = append(violations, "a new payment has not settled")
		}
	case getState("first") != cmp.Or(expectedStates[r.outcome], stateFailed) || r.outcome == outcomeHeld && heldCount == 0:
		violations = append(violations, "the first attempt is not "+r.outcome)
	case s.between == nil && getState("first") != stateUnknown && getState("retry") != getState("first"):
		violations = append(violations, "an unchanged retry does not get the first result")
	}
	return violations
}

func (r *pairRun) formatAnswers() (text string) {
	for index, result := range r.answers {
		text += fmt.Sprintf("\n  %s: %s: %.400s", r.names[index], result.state,
			strings.Join(strings.Fields(result.text), " "))
	}
	return text
}

// runPairs runs pairs on a new network, and calls report for each that breaks a rule.
func runPairs(t *testing.T, s scenario, pairs []pair, typeScriptModule string, report func(description string)) {
	program := cmp.Or(*programFlag, devnettest.BuildBinary(t))
	firstProgram := program
	if s.firstRelease != "" {
		firstProgram = devnettest.FindReleaseBinary(t, s.firstRelease)
	}
	f := startFirm(t, s, pairs)
	f.typeScriptModule = typeScriptModule
	payer := devnettest.NewClient(t, f.network, 0)
	runs := make([]*pairRun, len(pairs))
	for number, p := range pairs {
		runs[number] = &pairRun{pair: p, firm: f, payer: payer, number: number}
	}
	if s.isConcurrent {
		f.runPhase(program, s.before, runs, (*pairRun).sendConcurrently)
	} else {
		f.runPhase(firstProgram, s.before, runs, func(r *pairRun) { r.sendFirst(s) })
		f.runPhase(program, s.between, runs, func(r *pairRun) { r.sendSecond(s) })
	}
	for _, r := range runs {
		if violations := r.listViolations(s); violations != nil {
			report(fmt.Sprintf("pair %q: %s%s", r.String(), strings.Join(violations, "; "), r.formatAnswers()))
		}
	}
}

func TestPairs(t *testing.T) {
	testtier.SkipIfQuick(t, "it starts a network for each scenario")
	t.Parallel()
	typeScriptModule := buildTypeScriptClient(t)
	pattern := regexp.MustCompile(*matchFlag)
	for index, s := range scenarios {
		pairs := slices.DeleteFunc(listPairs(), func(p pair) bool {
			return s.excludes != nil && s.excludes(p) || p.isMatchedOnlyByASearch() || !pattern.MatchString(p.String()) ||
				hasEndToEndID(p) && !s.hasUniqueEndToEndIDs ||
				typeScriptModule == "" && strings.Contains(p.String(), "typescript")
		})
		rand.New(rand.NewPCG(*seed, uint64(index))).Shuffle(len(pairs), func(a, b int) {
			pairs[a], pairs[b] = pairs[b], pairs[a]
		})
		for chunk := range slices.Chunk(pairs[:min(cmp.Or(*pairCount, len(pairs)), len(pairs))], maxPairsPerNetwork) {
			t.Run(s.name, func(t *testing.T) {
				t.Parallel()
				runPairs(t, s, chunk, typeScriptModule, func(description string) { t.Error(description) })
			})
		}
	}
}

// requirePaidTwice runs the one pair with name, which the table omits.
func requirePaidTwice(t *testing.T, scenarioName, name string) {
	t.Parallel()
	s := scenarios[slices.IndexFunc(scenarios, func(s scenario) bool { return s.name == scenarioName })]
	var reported string
	runPairs(t, s, slices.DeleteFunc(listPairs(), func(p pair) bool { return p.String() != name }), "",
		func(description string) { reported = description })
	require.Contains(t, reported, "it has paid 2 times")
}

func TestKnownIssueReferenceKeyOfDigitsMissesALaterUUID(t *testing.T) {
	requirePaidTwice(t, "nothing", "uuid4 go-key compact settled > go-id lower")
}

func TestKnownIssueEndToEndIDMissesALinkedDatedTransactionID(t *testing.T) {
	requirePaidTwice(t, "both-declarations", "text pacs008-both plain duplicate > pacs008-end-to-end plain")
}

func TestKnownIssueSDKPaysAnotherSpellingOfADatedTransactionID(t *testing.T) {
	requirePaidTwice(t, "dated-from-the-start", "uuid4 pacs008-txid compact settled > go-id lower")
}
