package ledger

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const modelRetentionMs = 8000

type modelRecord struct {
	operation chain.Operation
	result    chain.Result
	position  chain.Position
}

// model is the ledger's rules on plain maps. It never forgets an ID.
type model struct {
	accounts map[string]Account
	closed   map[string]string // The currency of each closed account.
	records  map[[2]string]modelRecord
}

func newModel(genesis *chain.Genesis) *model {
	m := &model{accounts: map[string]Account{}, closed: map[string]string{}, records: map[[2]string]modelRecord{}}
	for _, account := range genesis.Accounts {
		m.accounts[account.Account] = Account{Name: account.Account, Currency: account.Currency, Balance: account.Balance}
	}
	return m
}

func (m *model) executeBlock(input Input) (*model, []chain.Result) {
	m, results := &model{maps.Clone(m.accounts), maps.Clone(m.closed), maps.Clone(m.records)}, []chain.Result{}
	for _, batch := range input.Batches {
		for _, operation := range batch.Operations {
			position, key := chain.Position{Height: input.Height, Index: len(results)}, [2]string{batch.Signer, operation.ID}
			result := chain.Result{Outcome: chain.OutcomeRefused}
			original, isConsumed := m.records[key]
			switch {
			case batch.Key != buildBatch(batch.Signer).Key:
				result.Reason = chain.ReasonUnknownKey
			case batch.DeadlineMs < input.TimeMs:
				result.Reason = chain.ReasonBatchExpired
			case operation.CreatedAtMs < input.TimeMs-modelRetentionMs:
				result.Reason = chain.ReasonCreatedTooLongAgo
			case operation.CreatedAtMs > input.TimeMs+MaxClockSkewMs:
				result.Reason = chain.ReasonCreatedInFuture
			case isConsumed && (operation == original.operation || operation.Kind == chain.KindCancel || original.operation.Kind == chain.KindCancel):
				result, result.Original = original.result, original.position
			case isConsumed:
				result = chain.Result{Outcome: chain.OutcomeConflict, Original: original.position}
			case operation.Kind == chain.KindCancel:
				result.Outcome = chain.OutcomeCancelled
			default:
				if result.Outcome, result.Reason = chain.OutcomeSettled, m.applyOperation(batch.Signer, operation); result.Reason != chain.ReasonNone {
					result.Outcome = chain.OutcomeRejected
				}
			}
			if !isConsumed && result.Outcome != chain.OutcomeRefused {
				m.records[key] = modelRecord{operation, result, position}
			}
			results = append(results, result)
		}
	}
	return m, results
}

func (m *model) applyOperation(signer string, o chain.Operation) chain.Reason {
	debit, hasDebit := m.accounts[o.Debit]
	credit, hasCredit := m.accounts[o.Credit]
	isMint := o.Kind == chain.KindIssue || o.Kind == chain.KindRedeem
	switch {
	case o.Debit != "" && !strings.HasPrefix(o.Debit, signer+"/"), isMint && (signer != ledgertest.Issuer || o.Currency != "EUR"):
		return chain.ReasonNotAuthorized
	case o.Kind == chain.KindOpenAccount:
		return m.openAccount(signer, o)
	case o.Debit == o.Credit:
		return chain.ReasonSameAccount
	case o.Debit != "" && !hasDebit:
		return chain.ReasonUnknownDebitAccount
	case o.Kind == chain.KindCloseAccount && debit.Balance != 0:
		return chain.ReasonAccountNotEmpty
	case o.Kind == chain.KindCloseAccount:
		m.closed[o.Debit] = debit.Currency
		delete(m.accounts, o.Debit)
		return chain.ReasonNone
	case o.Credit != "" && !hasCredit:
		return chain.ReasonUnknownCreditAccount
	case hasDebit && debit.Currency != o.Currency, hasCredit && credit.Currency != o.Currency:
		return chain.ReasonCurrencyMismatch
	case hasDebit && debit.Balance < o.Amount:
		return chain.ReasonInsufficientFunds
	case credit.Balance+o.Amount < 0:
		return chain.ReasonOverflow
	}
	if hasDebit {
		debit.Balance -= o.Amount
		m.accounts[o.Debit] = debit
	}
	if hasCredit {
		credit.Balance += o.Amount
		m.accounts[o.Credit] = credit
	}
	return chain.ReasonNone
}

func (m *model) openAccount(signer string, o chain.Operation) chain.Reason {
	_, isOpen := m.accounts[o.Credit]
	previousCurrency, wasOpen := m.closed[o.Credit]
	switch {
	case !strings.HasPrefix(o.Credit, signer+"/"):
		return chain.ReasonNotAuthorized
	case o.Currency == "XXX":
		return chain.ReasonUnknownCurrency
	case isOpen:
		return chain.ReasonAccountExists
	case wasOpen && previousCurrency != o.Currency:
		return chain.ReasonCurrencyMismatch
	}
	m.accounts[o.Credit] = Account{Name: o.Credit, Currency: o.Currency}
	return chain.ReasonNone
}

// generator makes operations that often collide in accounts and IDs.
type generator struct {
	random *rand.Rand
	sent   map[string][]chain.Operation
}

var modelSigners = []string{firmA, firmB, ledgertest.Issuer}

func newGenerator(seed uint64) *generator {
	return &generator{random: rand.New(rand.NewPCG(seed, 0)), sent: map[string][]chain.Operation{}}
}

func pickElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func (g *generator) buildOperation(signer string, timeMs int64) chain.Operation {
	pickAccount := func(owners ...string) string {
		return fmt.Sprintf("%s/account-%d", pickElement(g.random, owners...), g.random.IntN(1+g.random.IntN(12)))
	}
	own, other := pickAccount(signer, signer, signer, signer, firmB), pickAccount(modelSigners...)
	currency := pickElement(g.random, "EUR", "EUR", "EUR", "EUR", "EUR", "EUR", "JPY", "XXX")
	amount := pickElement[int64](g.random, 1, 1, 7, ledgertest.OpeningBalance, math.MaxInt64/2)
	transfer := chain.Operation{Kind: chain.KindTransfer, Debit: own, Credit: other, Currency: currency, Amount: amount}
	operation := pickElement(g.random, transfer, transfer, transfer,
		chain.Operation{Kind: chain.KindCancel},
		chain.Operation{Kind: chain.KindOpenAccount, Credit: own, Currency: currency},
		chain.Operation{Kind: chain.KindCloseAccount, Debit: own},
		chain.Operation{Kind: chain.KindIssue, Credit: other, Currency: currency, Amount: amount},
		chain.Operation{Kind: chain.KindRedeem, Debit: own, Currency: currency, Amount: amount})
	sent := g.sent[signer]
	operation.ID = fmt.Sprint(len(sent))
	operation.CreatedAtMs = timeMs + pickElement[int64](g.random, 0, 0, 0, 0, -modelRetentionMs-1, -modelRetentionMs, MaxClockSkewMs, MaxClockSkewMs+1)
	if len(sent) > 0 && g.random.IntN(3) == 0 {
		// Other content keeps the original's creation time, so that the model need not forget IDs.
		original := pickElement(g.random, sent[max(0, len(sent)-80):]...)
		operation.ID, operation.CreatedAtMs = original.ID, original.CreatedAtMs
		return pickElement(g.random, original, operation)
	}
	g.sent[signer] = append(sent, operation)
	return operation
}

func (g *generator) buildInput(height uint64, timeMs int64) Input {
	input := Input{Height: height, TimeMs: timeMs}
	for range g.random.IntN(5) {
		signer := pickElement(g.random, modelSigners...)
		operations := make([]chain.Operation, 1+g.random.IntN(8))
		for index := range operations {
			operations[index] = g.buildOperation(signer, timeMs)
		}
		batch := buildBatch(signer, operations...)
		batch.DeadlineMs = timeMs - int64(g.random.IntN(20)/19)
		batch.Key[0] ^= byte(g.random.IntN(20) / 19)
		input.Batches = append(input.Batches, batch)
	}
	return input
}

// branchNode is a block in the tree of speculative executions.
type branchNode struct {
	parent    *branchNode
	input     Input
	execution *Execution
	model     *model
}

type modelTest struct {
	*harness
	memory    *disk.Memory
	generator *generator
	committed *branchNode
	pending   []*branchNode
}

func (m *modelTest) extendBranch(t *rapid.T) {
	parent := m.committed
	if count := len(m.pending); count > 0 && rapid.IntRange(0, 4).Draw(t, "depth") > 0 {
		parent = m.pending[count-1-rapid.IntRange(0, count-1).Draw(t, "parent")]
	}
	stepMs := rapid.SampledFrom([]int64{100, 1, 400, 1000, 1000, MaxClockSkewMs, modelRetentionMs}).Draw(t, "step")
	node := &branchNode{parent: parent, input: m.generator.buildInput(parent.input.Height+1, parent.input.TimeMs+stepMs)}
	var expected []chain.Result
	var err error
	node.model, expected = parent.model.executeBlock(node.input)
	node.execution, err = m.Execute(parent.execution, node.input)
	require.NoError(t, err)
	require.Equal(t, expected, node.execution.Results)
	m.pending = append(m.pending, node)
}

func (m *modelTest) commitBranch(t *rapid.T) {
	if len(m.pending) == 0 {
		m.extendBranch(t)
	}
	findRoot := func(node *branchNode) *branchNode {
		for node.parent != m.committed {
			node = node.parent
		}
		return node
	}
	winner := findRoot(rapid.SampledFrom(m.pending).Draw(t, "winner"))
	m.pending = slices.DeleteFunc(m.pending, func(node *branchNode) bool { return node == winner || findRoot(node) != winner })
	m.committed = winner
	m.commitExecution(winner.input, winner.execution)
}

func (m *modelTest) crashDuringJobs(t *rapid.T) {
	durableHeight := m.GetCheckpointHeight()
	m.memory.FailAfter(rapid.IntRange(0, 60).Draw(t, "operations before the crash"))
	m.runJobs()
	durableHeight = max(durableHeight, m.GetCheckpointHeight())
	if rapid.Bool().Draw(t, "power loss") {
		m.memory.Crash(m.generator.random)
	}
	m.memory.SetFaultInjector(nil)
	require.GreaterOrEqual(t, m.restart(), durableHeight)
	m.pending, m.committed.execution = nil, nil
}

func (m *modelTest) compareWithModel(t *rapid.T) {
	expected := m.committed.model
	accounts, height := m.ListAccounts("", "", math.MaxInt)
	require.Equal(t, m.committed.input.Height, height)
	require.Equal(t, slices.SortedFunc(maps.Values(expected.accounts), func(a, b Account) int { return strings.Compare(a.Name, b.Name) }), accounts)
	if height > 0 {
		require.Equal(t, accounts, m.listProvenAccounts("", 5))
	}
	supply := new(big.Int) // Only EUR has an issuer, so every other balance is 0.
	for _, account := range accounts {
		supply.Add(supply, big.NewInt(account.Balance))
	}
	require.Equal(t, supply.String(), m.ListCurrencies()[0].Supply.String())
	for key, record := range expected.records {
		position, found, err := m.LookUpID(key[0], key[1])
		if err != nil || found && position != record.position || !found && record.operation.CreatedAtMs >= m.GetIDHorizonMs() {
			t.Fatalf("LookUpID(%v) = %v, %v, %v; expected %v", key, position, found, err, record.position)
		}
	}
}

func TestLedgerMatchesModelAcrossBranchesAndCrashes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		genesis, memory := ledgertest.NewGenesis(testFirmCount, 8), disk.NewMemory()
		genesis.Parameters.IDRetentionMs = modelRetentionMs
		options := Options{SegmentRecords: rapid.IntRange(1, 40).Draw(t, "segment"), CheckpointOperations: rapid.IntRange(1, 60).Draw(t, "interval")}
		m := &modelTest{
			harness: newHarness(t, memory, genesis, options), memory: memory, generator: newGenerator(rapid.Uint64().Draw(t, "seed")),
			committed: &branchNode{input: Input{TimeMs: ledgertest.StartTimeMs}, model: newModel(genesis)},
		}
		runJobs := func(*rapid.T) { m.runJobs() }
		steps := []func(*rapid.T){m.extendBranch, m.commitBranch, m.extendBranch, m.commitBranch, runJobs, m.extendBranch, m.commitBranch, m.compareWithModel, m.crashDuringJobs}
		for range 150 {
			rapid.SampledFrom(steps).Draw(t, "step")(t)
		}
		m.compareWithModel(t)

		// A ledger that never branched, flushed or restarted reaches the same hashes, which Commit checks.
		linear := newHarness(t, disk.NewMemory(), genesis, Options{SegmentRecords: options.SegmentRecords})
		for _, block := range m.blocks {
			require.NoError(t, linear.replayBlock(block))
		}
	})
}
