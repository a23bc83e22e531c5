package importer

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/server/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/store"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the back office's model test")
	seedCount = flag.Uint64("seeds", 32, "number of seeds of the back office's model test")
)

// regressionSeeds have found faults that no scripted test covers.
var regressionSeeds = []uint64{5138, 44210, 50066, 200768, 201354, 7310268, 8200702}

const (
	modelStepCount    = 40
	modelPaymentCount = 8
	paymentAmount     = 25
	returnAmount      = 5
	sinkAccount       = "firm-000/sink"
	// privateText starts every memo, name and reference that must not reach a block.
	privateText = "private-"
)

// modelPayment is a payment as its firm means it, whatever form it is imported in.
type modelPayment struct {
	number              int
	uetr, transactionID string
	// keepsUETR means that every form has the UETR. Otherwise every form has the TxId.
	keepsUETR bool
	// createdAt is the time in the first file that had the payment.
	createdAt time.Time
	// lockedMachine has a form of the payment in flight without a precondition, as before protocol 3.
	lockedMachine string
	// activeMachines may have a form of the payment in flight.
	activeMachines []string
	// withdrawnOn is the machine that prepared a group with this payment, which the checker then cancelled.
	withdrawnOn string
	paymentVariation
}

// preparedFile is the result of `import --prepare`.
type preparedFile struct {
	operations []client.Operation
	payments   []*modelPayment
	machine    string
}

// model draws the steps of two firms' back offices, and passes what they are told to a checker.
type model struct {
	*fixture
	random   *rand.Rand
	checker  *checker
	payments []*modelPayment
	machines []string
	prepared []preparedFile
	// keys holds the payer's published encryption keys, the current one last.
	keys      []*client.PrivateKey
	isDrained bool
	// pruning decides when validators prune, apart from random, so that a seed without pruning keeps its steps.
	pruning *rand.Rand
	// racing decides, also apart from random, when another machine imports between a validation and its submission.
	racing *rand.Rand
	// delayedCount is the countSubmissions whose batches wait for the next one, or -1 while no block may be committed.
	delayedCount atomic.Int64
	// hasVariations adds the steps and forms of model_variations_test.go.
	hasVariations bool
	// hasPublicMemos makes the payer send its payments without details.
	hasPublicMemos bool
}

// TestModel checks that no payment moves money twice, that every final answer stays true, and that no private text
// reaches a block. For a long run: go test -run TestModel -seeds 2000 -first-seed 100000
func TestModel(t *testing.T) { runModel(t, regressionSeeds, false, false) }

func runModel(t *testing.T, fixedSeeds []uint64, hasVariations, hasPublicMemos bool) {
	var mutex sync.Mutex
	outcomeCounts := make(map[string]int)
	t.Run("seed", func(t *testing.T) {
		seeds := slices.Clone(fixedSeeds)
		for offset := range *seedCount {
			seeds = append(seeds, *firstSeed+offset)
		}
		for _, seed := range seeds {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				m := startModel(t, seed, hasVariations)
				m.hasPublicMemos = hasPublicMemos
				m.checker.hasPublicMemos = hasPublicMemos
				for range modelStepCount {
					if hasVariations {
						m.runVariationStep()
					}
					m.runStep()
					m.checker.checkChain()
					if m.pruning != nil && m.pruning.IntN(16) == 0 {
						m.pruneBlocks()
					}
				}
				m.submitAllPrepared()
				m.checker.checkChain()
				mutex.Lock()
				defer mutex.Unlock()
				for outcome, count := range m.checker.outcomeCounts {
					outcomeCounts[outcome] += count
				}
			})
		}
	})
	t.Log(outcomeCounts)
	if *seedCount >= 32 && !t.Failed() {
		for _, outcome := range []string{
			"settled", "rejected", "cancelled", "conflict", "held", "pending", "invalid",
			"refused",
		} {
			require.NotZero(t, outcomeCounts[outcome], outcome)
		}
	}
}

func startModel(t *testing.T, seed uint64, hasVariations bool) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	version := chain.ProtocolV2 + random.Uint32N(2)
	if hasVariations && random.IntN(2) == 0 {
		version = chain.LatestProtocolVersion
	}
	network := apitest.Start(t, apitest.Options{
		ProtocolVersion: version, Store: store.Options{SegmentBytes: 4096},
		MaxBlockAge: 10 * 365 * 24 * time.Hour, // The model moves the block time months ahead, and commits on demand.
	})
	m := &model{fixture: newFixture(t, network), random: random, machines: []string{t.TempDir(), t.TempDir()}}
	m.racing = rand.New(rand.NewPCG(seed, 2))
	if seed%2 == 1 {
		m.pruning = rand.New(rand.NewPCG(seed, 1))
	}
	t.Log("protocol", version)
	m.options.Agents = readAgents(t)
	m.checker = newChecker(m.fixture)
	for number := range modelPaymentCount {
		m.payments = append(m.payments, &modelPayment{
			number: number, uetr: fmt.Sprintf("0b9f2d4e-1c3a-4e5f-8a7b-%012d", number), keepsUETR: random.IntN(4) == 0,
			transactionID: fmt.Sprint("t", number%(modelPaymentCount-1)), // Two payments share a TxId.
		})
	}
	if hasVariations {
		m.startVariations(version)
	}
	opening := m.newOperation(client.KindOpenAccount)
	opening.Credit = sinkAccount
	opening.Currency = "EUR"
	m.commitOperation(0, opening)
	m.rotateKey()
	if m.drawChance(50) {
		m.toggleFunds()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var committer sync.WaitGroup
	committer.Go(func() {
		for ticks := time.Tick(time.Millisecond); ctx.Err() == nil; <-ticks {
			if delayed := m.delayedCount.Load(); delayed >= 0 && m.countSubmissions() > delayed && m.GetPendingCount() > 0 {
				m.CommitBlock()
				m.delayedCount.CompareAndSwap(delayed, 0)
			}
		}
	})
	t.Cleanup(func() {
		cancel()
		committer.Wait()
	})
	return m
}

func (f *fixture) newOperation(kind client.Kind) client.Operation {
	operation := client.NewOperation(kind)
	operation.CreatedAtMs = f.getTime().UnixMilli()
	return operation
}

// countSubmissions also counts a batch that the pool has already. While the chain's time is ahead and no block is
// committed, an import signs the same bytes as a crashed one.
func (f *fixture) countSubmissions() (count int64) {
	for _, validator := range f.Validators {
		count += validator.SubmitCount.Load()
	}
	return count
}

func (m *model) drawChance(percent int) bool { return m.random.IntN(100) < percent }

func drawElement[T any](m *model, elements ...T) T { return elements[m.random.IntN(len(elements))] }

func (m *model) runStep() {
	switch draw := m.random.IntN(100); {
	case draw < 48:
		m.importPayments()
	case draw < 60:
		m.importReturn()
	case draw < 66:
		m.returnDirectly()
	case draw < 73:
		m.answerOpenHold()
	case draw < 80:
		m.finishPrepared()
	case draw < 84:
		payment := drawElement(m, m.payments...)
		id := drawElement(m, payment.uetr, payment.transactionID)
		m.t.Log("cancel", id, m.cancelID(id).Outcome)
	case draw < 88:
		m.toggleFunds()
	case draw < 91:
		m.machine = drawElement(m, m.machines...)
		m.t.Log("index without keys on", m.machine)
		m.useClient(0, nil)
		m.runIndex()
	case draw < 93:
		m.machines[m.random.IntN(len(m.machines))] = m.t.TempDir()
	case draw < 95:
		m.rotateKey()
	case draw < 96:
		m.activateProtocol(chain.ProtocolV3)
	default:
		duration := drawElement(m, 2*time.Hour, 13*time.Hour, 8*24*time.Hour)
		m.t.Log("advance the time by", duration)
		m.CommitBlock()
		m.advanceTime(duration)
	}
	m.finishStep()
}

// finishStep lets blocks and other machines proceed if the step has committed the batches of a crashed import.
func (m *model) finishStep() {
	if m.GetPendingCount() == 0 {
		m.delayedCount.Store(0)
		if len(m.checker.unreported) > 0 {
			m.checker.checkChain()
			clear(m.checker.unreported)
		}
		for _, payment := range m.payments {
			payment.lockedMachine = ""
			payment.activeMachines = nil
		}
	}
}

// pruneBlocks removes the blocks so far, after the retention period or, as a snapshot does, within it. Some machines
// have followed the chain, and the indexes of the others miss blocks from then on.
func (m *model) pruneBlocks() {
	m.CommitBlock()
	if m.pruning.IntN(2) == 0 {
		m.advanceTime(8 * 24 * time.Hour)
	}
	for range 12 { // Validators remove whole segments.
		m.CommitBlock()
	}
	for _, m.machine = range m.machines {
		isFollowing := m.pruning.IntN(3) > 0
		m.t.Log("prune at", m.getTime(), "with", m.machine, "following:", isFollowing)
		for firmIndex := 0; firmIndex < 2 && isFollowing; firmIndex++ {
			m.useClient(firmIndex, nil)
			m.runIndex()
		}
	}
	m.checker.checkChain()
	for _, validator := range m.Validators {
		require.NoError(m.t, validator.Store.Prune(m.checker.nextHeight-8))
	}
	m.isPruned = true
}

func (m *model) rotateKey() {
	key := ledgertest.DeriveKey(fmt.Sprint("encryption ", len(m.keys)))
	m.t.Log("publish encryption key", len(m.keys))
	m.publishEncryptionKey(0, key)
	m.keys = append(m.keys, key)
}

func (m *model) toggleFunds() {
	m.CommitBlock()
	transfer := m.newOperation(client.KindTransfer)
	transfer.Currency = "EUR"
	transfer.Debit = debitAccount
	transfer.Credit = sinkAccount
	if m.isDrained {
		transfer.Debit, transfer.Credit = transfer.Credit, transfer.Debit
	}
	account, _, err := m.checker.payee.GetAccount(m.t.Context(), transfer.Debit)
	require.NoError(m.t, err)
	if transfer.Amount = account.Balance - account.Held - paymentAmount; transfer.Amount > 0 {
		m.commitOperation(0, transfer)
		m.isDrained = !m.isDrained
	}
	m.t.Log("the payer lacks funds:", m.isDrained)
}

// buildPaymentFile returns payments in a random form: redated or not, as CSV or XML, and with or without the identifier
// that is not their anchor.
func (m *model) buildPaymentFile(payments []*modelPayment) string {
	createdAt := m.getTime().Add(-time.Minute)
	if first := payments[0].createdAt; !first.IsZero() && m.drawChance(50) {
		createdAt = first
	}
	var rows, transactions []string
	for _, payment := range payments {
		if payment.createdAt.IsZero() {
			payment.createdAt = createdAt
		}
		id := payment.transactionID
		identifiers := "<TxId>" + id + "</TxId>"
		uetr := "<UETR>" + payment.uetr + "</UETR>"
		if payment.keepsUETR {
			id = payment.uetr
			identifiers = uetr + drawElement(m, "", identifiers)
		} else {
			identifiers += drawElement(m, "", uetr)
		}
		amount := "0.25"
		if m.hasVariations {
			id, identifiers, amount = m.varyForm(payment, id, identifiers)
		}
		memo := fmt.Sprint(privateText, payment.number)
		rows = append(rows, buildRow(id, createdAt, debitAccount, creditAccount, amount+",EUR,"+memo))
		name := drawElement(m, "a", "a", "a", "a", "a", "a", "a", "corrected")
		party := "<Cdtr><Nm>" + privateText + name + "</Nm></Cdtr>"
		if m.hasPublicMemos { // A public memo cannot carry parties.
			party = ""
		}
		transaction := buildTransaction(identifiers, party)
		transactions = append(transactions,
			strings.NewReplacer("customer-a", memo, "Fee", memo, "0.25", amount).Replace(transaction))
		m.t.Log("  payment", payment.number, identifiers, name, id, amount)
	}
	m.t.Log("  dated", createdAt)
	if m.drawChance(8) || m.hasVariations && m.drawChance(12) {
		m.t.Log("  as CSV")
		return strings.Replace(csvHeader, "\n", ",memo\n", 1) + strings.Join(rows, "")
	}
	return buildMessage("FIToFICstmrCdtTrf", createdAt, transactions...)
}

func (m *model) importPayments() {
	m.machine = drawElement(m, m.machines...)
	var payments []*modelPayment
	for _, index := range m.random.Perm(modelPaymentCount)[:1+m.random.IntN(3)] {
		if payment := m.payments[index]; payment.lockedMachine == "" || payment.lockedMachine == m.machine {
			payments = append(payments, payment)
		}
	}
	if len(payments) > 0 {
		m.importOnMachine(payments, m.racing.IntN(3) == 0)
	}
}

// importOnOtherMachine imports some of payments, in a form of their own, while the present machine's import waits.
func (m *model) importOnOtherMachine(payments []*modelPayment) {
	options := m.options
	machine := m.machine
	m.machine = m.machines[1-slices.Index(m.machines, machine)]
	payments = slices.DeleteFunc(slices.Clone(payments[:1+m.racing.IntN(len(payments))]),
		func(payment *modelPayment) bool { return payment.lockedMachine != "" })
	if len(payments) > 0 {
		m.importOnMachine(payments, false)
	}
	m.t.Log("continue on", machine)
	m.options = options
	m.machine = machine
}

func (m *model) importOnMachine(payments []*modelPayment, isOvertaken bool) {
	keys := drawElement(m, m.keys, m.keys, m.keys, m.keys, m.keys, m.keys[len(m.keys)-1:], nil)
	m.useClient(0, func(config *client.Config) {
		config.EncryptionKeys = keys
		config.PublicMemos = m.hasPublicMemos
	})
	defer m.options.Client.Close()
	m.options.IsAtomic = m.drawChance(35)
	m.options.IsHeld = !m.options.IsAtomic && m.drawChance(25)
	m.options.IsPrepared = m.drawChance(25)
	m.options.HoldLifetime = drawElement(m, time.Hour, 20*24*time.Hour)
	m.t.Logf("import on %s with %d keys: atomic %t, held %t, prepared %t", m.machine, len(keys), m.options.IsAtomic,
		m.options.IsHeld, m.options.IsPrepared)
	file := m.validate(m.buildPaymentFile(payments))
	if m.checker.noteProblems(file) {
		return
	}
	m.checker.checkChain()
	earlierMoveCounts := maps.Clone(m.checker.moveCounts)
	for _, payment := range payments {
		payment.activeMachines = append(payment.activeMachines, m.machine)
	}
	if file.comparedHeight == 0 {
		for _, payment := range payments {
			payment.lockedMachine = m.machine
		}
	} else if isOvertaken {
		m.importOnOtherMachine(payments)
	}
	if m.options.IsPrepared {
		m.prepareFile(file, payments)
		return
	}
	instructions, err := file.listInstructions()
	require.NoError(m.t, err)
	results, hasCrashed := m.submitFile(file)
	isConcurrent := make([]bool, len(payments))
	for index, payment := range payments {
		name := fmt.Sprint(privateText, payment.number)
		isActiveElsewhere := slices.ContainsFunc(payment.activeMachines,
			func(other string) bool { return other != m.machine })
		isConcurrent[index] = isActiveElsewhere && earlierMoveCounts[name] == 0
		if hasCrashed && (index >= len(results) || !results[index].IsFinal()) {
			m.checker.unreported[[2]string{name, instructions[index].Operation.ID}] = isConcurrent[index]
		}
	}
	for index, result := range results {
		payment := payments[index]
		name := fmt.Sprint(privateText, payment.number)
		m.checker.checkResult(name, &result, isConcurrent[index])
		if m.hasVariations {
			m.noteFinalResult(payment, name, &result)
		}
		isPaidNow := !result.IsRepeat && (result.Outcome == "settled" || result.Outcome == OutcomeHeld)
		require.False(m.t, isPaidNow && payment.withdrawnOn == m.machine, "paid a payment of a cancelled group")
	}
}

// submitFile returns the results of an import, which may crash with its batches in flight.
func (m *model) submitFile(file *File) (results []Result, hasCrashed bool) {
	ctx, crash := context.WithCancel(m.t.Context())
	defer crash()
	if m.drawChance(15) {
		m.t.Log("  crash")
		m.delayedCount.Store(-1)
		defer func() { m.delayedCount.Store(m.countSubmissions()) }()
		submissionCount := m.countSubmissions()
		go func() {
			defer crash()
			for ctx.Err() == nil && m.countSubmissions() <= submissionCount {
				time.Sleep(time.Millisecond)
			}
		}()
		defer m.options.Client.Close()
	}
	_, err := file.Submit(ctx, m.options.Client, func(result *Result) error {
		results = append(results, *result)
		return nil
	})
	if ctx.Err() == nil && (!m.mayBeForgotten() || !errors.Is(err, client.ErrPruned)) {
		require.NoError(m.t, err)
	}
	return results, ctx.Err() != nil
}

func (m *model) prepareFile(file *File, payments []*modelPayment) {
	prepared := preparedFile{payments: payments, machine: m.machine}
	_, err := file.Prepare(m.t.Context(), m.options.Client, func(operation client.Operation) error {
		approved, err := m.options.Client.Approve("firm-000", operation)
		prepared.operations = append(prepared.operations, approved)
		return err
	})
	if err != nil {
		m.requireRefusal(err, "already has an outcome", "pruned")
	} else if len(prepared.operations) > 0 {
		m.prepared = append(m.prepared, prepared)
	}
}

// mayBeForgotten reports whether an outcome may be unknown: after pruning or, with public memos, once the ledger
// forgets IDs.
func (m *model) mayBeForgotten() bool {
	return m.isPruned || m.hasPublicMemos && m.options.Verifier.ComputeIDHorizonMs(m.getTime().UnixMilli()) != 0
}

// requireRefusal requires that err contains expected or, once blocks are pruned, expectedIfPruned.
func (m *model) requireRefusal(err error, expected, expectedIfPruned string) {
	if !m.mayBeForgotten() || !strings.Contains(err.Error(), expectedIfPruned) {
		require.ErrorContains(m.t, err, expected)
	}
}

// finishPrepared lets the checker submit a prepared file, or cancel the ID of its first operation.
func (m *model) finishPrepared() {
	if len(m.prepared) == 0 {
		return
	}
	index := m.random.IntN(len(m.prepared))
	file := m.prepared[index]
	m.prepared = slices.Delete(m.prepared, index, index+1)
	if first := file.operations[0]; first.Kind == chain.KindGroup && m.drawChance(50) {
		result := m.cancelID(first.ID)
		m.t.Log("cancel group", first.ID, result.Outcome)
		for _, payment := range file.payments {
			if result.Outcome == client.OutcomeCancelled {
				payment.withdrawnOn = file.machine
			}
		}
		return
	}
	m.CommitBlock()
	m.machine = file.machine
	m.useClient(0, func(config *client.Config) { config.EncryptionKeys = m.keys })
	if err := m.checkPrepared(file.operations); err != nil {
		m.t.Log("refuse prepared:", err)
		isHidden := m.hasPublicMemos && strings.Contains(err.Error(), "a memo is public")
		if !isHidden && (!m.hasVariations || !strings.Contains(err.Error(), "was already imported")) {
			m.requireRefusal(err, "may be the one that was submitted", "cannot tell whether")
		}
		return
	}
	for _, operation := range file.operations {
		m.t.Log("submit prepared", operation.ID, m.commitOperation(0, operation))
	}
}

func (m *model) submitAllPrepared() {
	m.CommitBlock()
	for len(m.prepared) > 0 {
		m.finishPrepared()
	}
}

func (m *model) answerOpenHold() {
	if len(m.checker.holds) == 0 {
		return
	}
	hold := drawElement(m, m.checker.holds...)
	buildAnswer := drawElement(m, chain.BuildAccept, chain.BuildAccept, chain.BuildReject)
	answer, err := buildAnswer(client.NewOperation(chain.KindAccept).ID, m.getTime().UnixMilli(), hold)
	require.NoError(m.t, err)
	m.t.Log(answer.Kind, hold.ID, m.commitOperation(1, answer))
}

// returnDirectly is `wickerline return --id`, with an ID that files use too.
func (m *model) returnDirectly() {
	if len(m.checker.originals) == 0 {
		return
	}
	original := drawElement(m, m.checker.originals...)
	refund, err := chain.BuildReturn(drawElement(m, "r1", "r2"), m.getTime().UnixMilli(), original, returnAmount)
	require.NoError(m.t, err)
	m.t.Log("return", original.ID, "as", refund.ID, m.commitOperation(1, refund))
}

func (m *model) importReturn() {
	if len(m.checker.originals) == 0 {
		return
	}
	original := drawElement(m, m.checker.originals...)
	name := m.checker.getPaymentName(&original)
	references := "<OrgnlEndToEndId>" + name + "</OrgnlEndToEndId>"
	if len(original.ID) < chain.MaxIDLength && m.drawChance(50) {
		references += "<OrgnlTxId>" + original.ID + "</OrgnlTxId>"
	}
	id := drawElement(m, "r1", "r2", "r3", "")
	m.machine = drawElement(m, m.machines...)
	m.t.Log("import return", id, "of", name, references, "on", m.machine)
	m.useClient(1, nil)
	defer m.options.Client.Close()
	m.options.IsAtomic = false
	m.options.IsPrepared = false
	file := m.validate(buildReturn(m.getTime().Add(-time.Minute), "<RtrId>"+id+"</RtrId>"+references, "0.05"))
	if !m.checker.noteProblems(file) {
		_, results := m.submit(m.t.Context(), file)
		m.checker.checkReturnResult(name, &results[0])
	}
}
