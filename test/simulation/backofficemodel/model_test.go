package backofficemodel

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/money"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first history")
	seedCount = flag.Uint64("seeds", 24, "number of histories")

	discardingLogger = log.New(io.Discard, "", 0)
)

const (
	stepCount = 30
	// blockInterval is the virtual time between blocks while a command runs.
	blockInterval = 100 * time.Millisecond
	// commandDuration is the virtual time that each command takes, so that the jitter of retries changes no later step.
	commandDuration = 40 * time.Second
	clientTimeout   = 10 * time.Second
	// batchLifetime lets a kept batch execute some steps later.
	batchLifetime = 4 * time.Minute
	holdLifetime  = 48 * time.Hour
)

func TestRandomHistoriesPayEachIdentifierOnce(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			playHistory(t, seed)
		})
	}
}

func TestSeedDeterminesTheHistoryAndItsResults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/6; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, playHistory(t, seed), playHistory(t, seed))
		})
	}
}

// playHistory returns the steps and their results.
func playHistory(t *testing.T, seed uint64) (trace []string) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		w := startWorld(t, seed, directory)
		for step := 0; step < stepCount && len(w.checker.violations) == 0; step++ {
			w.playStep()
		}
		for len(w.delayedSteps) > 0 {
			w.playDelayedStep()
		}
		trace = w.trace
		require.Empty(t, w.checker.violations)
	})
	return trace
}

// world is a chain, a firm's machines and a faulty validator.
type world struct {
	*apitest.Network
	generator
	t       *testing.T
	checker checker
	faulty  faultyValidator
	trace   []string

	directory string
	// machineCount counts the indexes so far.
	machineCount   int
	machines       []machine
	encryptionKeys []*client.PrivateKey
	files          []file
	// delayedSteps holds the second halves of imports.
	delayedSteps []func()
	// declarationCount counts the declarations, and hasGap means that blocks were lost with their history.
	declarationCount int
	hasGap           bool
}

// machine is one of the firm's indexes. acceptedUntilMs is the start of one that lacks earlier blocks, or 0.
type machine struct {
	indexPath       string
	acceptedUntilMs int64
}

func startWorld(t *testing.T, seed uint64, directory string) *world {
	w := &world{t: t, directory: directory, generator: newGenerator(seed)}
	options := apitest.Options{
		InterceptBatch: w.faulty.interceptBatch, Store: blocklog.Options{SegmentBytes: 1},
	}
	if w.checker.isActivated = w.drawChance(60); !w.checker.isActivated {
		options.ProtocolVersion = chain.ProtocolV4
	}
	w.checker.foldsIDs = w.checker.isActivated
	w.Network = apitest.Start(t, options)
	t.Cleanup(w.faulty.startProxy(t, w.Validators[faultyIndex]))
	w.checker.keyring = apitest.NewClient(t, w.GetClientConfig(1)).GetKeyring()
	w.checker.publicForms = make(map[string]payment)
	w.addMachine()
	w.addMachine()
	if !w.checker.isActivated {
		w.playEarlierRelease()
	}
	if w.drawChance(40) {
		w.declareRules()
	}
	for _, earlier := range w.forms {
		if earlier.id == "" && w.drawChance(50) {
			w.importFile(w.drawForm(earlier, time.Now().Truncate(time.Second)), w.drawMode())
		}
	}
	return w
}

func (w *world) recordStep(format string, arguments ...any) {
	w.trace = append(w.trace, fmt.Sprintf(format, arguments...))
	w.t.Logf(format, arguments...)
}

// recordCause keeps err out of the trace, since it can name a random nonce or the index of an operation in its block.
func (w *world) recordCause(err error) {
	if err != nil {
		w.t.Logf("    %v", err)
	}
}

func (w *world) commitBlock(batches ...*chain.Batch) *chain.CommittedBlock {
	block := w.CommitBlock(batches...)
	w.checker.checkBlock(block)
	return block
}

// runCommand commits the pending batches until command returns.
func (w *world) runCommand(command func(context.Context)) {
	w.commitBlock()
	endAt := time.Now().Add(commandDuration)
	ctx, cancel := context.WithDeadline(w.t.Context(), endAt.Add(-time.Second))
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		command(ctx)
	}()
	for {
		time.Sleep(blockInterval)
		synctest.Wait()
		select {
		case <-done:
			time.Sleep(time.Until(endAt))
			return
		default:
		}
		if w.GetPendingCount() > 0 {
			w.commitBlock()
		}
	}
}

// session is one process on a machine.
type session struct {
	*importer.Importer
	client *client.Client
}

// openSession returns a process that asks the faulty validator first, or only that one.
func (w *world) openSession(machine int, endpointIndexes ...int) session {
	config := w.GetClientConfig(0)
	config.AcceptsIncompleteHistory = false
	config.EncryptionKeys = w.encryptionKeys
	config.Timeout = clientTimeout
	config.BatchLifetime = batchLifetime
	endpoints, dial := config.Endpoints, config.DialContext
	config.Endpoints = nil
	for _, index := range endpointIndexes {
		config.Endpoints = append(config.Endpoints, endpoints[index])
	}
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		if strings.HasSuffix(endpoints[faultyIndex], address) {
			return apitest.DialContext(ctx, network, w.faulty.listener.Addr().String())
		}
		return dial(ctx, network, address)
	}
	s := session{client: apitest.NewClient(w.t, config)}
	path := w.machines[machine].indexPath
	s.Importer = importer.New(importer.Config{
		Signer: payerFirm, Client: s.client, Verifier: config.Verifier, Genesis: w.Genesis,
		OpenIndex: func(ctx context.Context) (*history.Index, error) {
			return history.Open(ctx, path, w.ChainID, payerFirm, func() {})
		},
	})
	return s
}

func (w *world) addMachine() {
	w.machineCount++
	w.machines = append(w.machines, machine{indexPath: filepath.Join(w.directory, fmt.Sprint(w.machineCount, ".index"))})
}

func (w *world) buildOptions(f file, machine int) importer.Options {
	agents, err := paymentfile.ReadAgentMap(strings.NewReader(agentsFile))
	require.NoError(w.t, err)
	return importer.Options{
		Options: paymentfile.Options{
			Currencies: money.Currencies{"EUR": {Code: "EUR", Decimals: 2}}, Agents: agents, TimeZone: time.UTC,
		},
		IsHeld: f.isHeld, IsAtomic: f.isAtomic, HoldLifetime: holdLifetime, DeadlineMargin: time.Minute,
		AcceptedUntilMs: w.machines[machine].acceptedUntilMs,
	}
}

// validateFile returns nil if the file is refused.
func (w *world) validateFile(s session, f file, options importer.Options) (validated *importer.File) {
	var err error
	w.runCommand(func(ctx context.Context) {
		validated, err = s.Validate(ctx, strings.NewReader(f.formatText()), options)
	})
	switch {
	case err != nil:
		w.recordStep("  not validated")
		w.recordCause(err)
		return nil
	case validated.ProblemCount > 0:
		w.recordStep("  refused on line %d", validated.Problems[0].Line)
		w.recordCause(&validated.Problems[0])
		return nil
	}
	return validated
}

// submitFile returns the outcomes. The file was validated after declarationCount declarations.
func (w *world) submitFile(f file, validated *importer.File, declarationCount int) (outcomes []string) {
	var results []importer.Result
	w.runCommand(func(ctx context.Context) {
		summary, err := validated.Submit(ctx, func(result *importer.Result) error {
			results = append(results, *result)
			return nil
		})
		w.recordCause(cmp.Or(err, summary.StopCause))
	})
	for index, result := range results {
		w.checker.checkResult(f.payments[index], &result, declarationCount == w.declarationCount)
		outcomes = append(outcomes, result.Outcome)
		w.recordStep("  %s %s", result.Outcome, result.Reason)
	}
	return outcomes
}

// The modes of an import.
const (
	modeNow      = "now"
	modeLater    = "later"
	modePrepared = "prepared"
)

func (w *world) drawMode() string {
	return []string{modeNow, modeNow, modeNow, modeNow, modeLater, modePrepared}[w.IntN(6)]
}

// importFile imports f at once, or leaves its submission to a later step.
func (w *world) importFile(f file, mode string) {
	if w.drawChance(50) {
		w.files = append(w.files, f)
	}
	machine := w.IntN(len(w.machines))
	endpointIndexes := [][]int{{0}, {0}, {0}, {faultyIndex, 0}, {faultyIndex, 0}, {faultyIndex}}[w.IntN(6)]
	w.recordStep("import %s on machine %d through %v: %+v", mode, machine, endpointIndexes, f)
	s := w.openSession(machine, endpointIndexes...)
	options := w.buildOptions(f, machine)
	options.IsPrepared = mode == modePrepared
	validated := w.validateFile(s, f, options)
	declarationCount := w.declarationCount
	submit := func() {
		defer s.client.Close()
		w.submitFile(f, validated, declarationCount)
	}
	switch {
	case validated == nil:
		s.client.Close()
	case mode == modeNow:
		submit()
	case mode == modeLater:
		w.delayStep(fmt.Sprintf("submit %+v", f.payments), submit)
	default:
		defer s.client.Close()
		w.prepareFile(f, validated)
	}
}

func (w *world) delayStep(description string, step func()) {
	w.delayedSteps = append(w.delayedSteps, func() {
		w.recordStep("%s", description)
		step()
	})
}

func (w *world) playDelayedStep() {
	index := w.IntN(len(w.delayedSteps))
	step := w.delayedSteps[index]
	w.delayedSteps = slices.Delete(w.delayedSteps, index, index+1)
	step()
}

// prepareFile leaves `wickerline prepared submit`, on any machine, to a later step.
func (w *world) prepareFile(f file, validated *importer.File) {
	var operations []client.Operation
	var err error
	w.runCommand(func(ctx context.Context) {
		_, err = validated.Prepare(ctx, func(operation client.Operation) error {
			operations = append(operations, operation)
			return nil
		})
	})
	if err != nil || len(operations) == 0 {
		w.recordStep("  nothing prepared")
		return
	}
	if w.drawChance(30) {
		w.delayStep(fmt.Sprintf("withdraw the prepared %+v", f.payments), func() { w.withdrawPrepared(operations) })
	}
	w.delayStep(fmt.Sprintf("submit the prepared %+v", f.payments), func() {
		s := w.openSession(w.IntN(len(w.machines)), 0)
		defer s.client.Close()
		w.runCommand(func(ctx context.Context) { err = s.CheckPrepared(ctx, operations, false) })
		w.recordStep("  is checked: %v", err == nil)
		if err == nil {
			w.delayStep("send the checked operations", func() { w.commitOperations(0, operations...) })
		}
	})
}

// importOnMachine imports f at once through an honest validator, and returns its outcomes.
func (w *world) importOnMachine(f file, machine int) []string {
	w.recordStep("import on machine %d: %+v", machine, f)
	s := w.openSession(machine, 0)
	defer s.client.Close()
	if validated := w.validateFile(s, f, w.buildOptions(f, machine)); validated != nil {
		return w.submitFile(f, validated, w.declarationCount)
	}
	return nil
}

// importNewPayment shows that the invariants do not hold by refusing everything.
func (w *world) importNewPayment() {
	f := file{createdAt: time.Now(), payments: []payment{w.drawNewPayment()}}
	f.payments[0].amount = 1
	f.payments[0].memo = "Rent"
	w.forms = append(w.forms, f.payments...)
	w.files = append(w.files, f)
	outcomes := w.importOnMachine(f, w.IntN(len(w.machines)))
	if !w.hasGap && !slices.Equal(outcomes, []string{importer.OutcomeSettled}) {
		w.checker.reportViolation("the new payment %+v has the outcomes %v", f.payments, outcomes)
	}
}

// importFormsOfOnePayment imports equal payments that each state some identifiers, in sequence or as a race.
func (w *world) importFormsOfOnePayment() {
	whole := w.drawNewPayment()
	createdAt := time.Now().Truncate(time.Second)
	isRace := w.drawChance(50)
	for range 2 + w.IntN(3) {
		mode := modeNow
		if isRace {
			mode = []string{modeLater, modeLater, modePrepared, modeNow}[w.IntN(4)]
		}
		if w.drawChance(30) {
			w.sendPlainOperation(whole.transactionID)
		}
		w.importFile(w.drawForm(whole, createdAt), mode)
		if w.drawChance(15) {
			w.declareRules()
		} else if w.drawChance(15) {
			w.passTime()
		}
	}
	for isRace && len(w.delayedSteps) > 0 && w.drawChance(85) {
		w.playDelayedStep()
	}
}

func (w *world) playStep() {
	time.Sleep(time.Second)
	if len(w.forms) > 0 && w.drawChance(40) {
		w.queryPayment(w.drawEarlierForm(), w.IntN(len(w.machines)))
	}
	switch draw := w.IntN(106); {
	case draw >= 100:
		[]func(){w.repeatOnSnapshotIndex, w.repeatAfterDeclaration, w.sendLegOfCancelledGroup}[draw%3]()
	case draw < 12 && len(w.delayedSteps) > 0:
		w.playDelayedStep()
	case draw < 22 && len(w.files) > 0:
		f := w.files[w.IntN(len(w.files))]
		if w.drawChance(50) { // A new export.
			f.createdAt = time.Now().Truncate(time.Second)
		}
		w.importFile(f, w.drawMode())
	case draw < 32:
		w.sendPlainOperation(w.drawReference())
	case draw < 48:
		w.importFile(w.drawFile(), w.drawMode())
	case draw < 62:
		w.importFormsOfOnePayment()
	case draw < 66:
		w.importNewPayment()
	case draw < 74:
		w.passTime()
	case draw < 76:
		w.recordStep("add a machine")
		w.addMachine()
	case draw < 81:
		w.declareRules()
	case draw < 83:
		w.rotateEncryptionKey()
	case draw < 89:
		next := fault(w.IntN(int(faultCount)))
		w.recordStep("set fault %d", next)
		w.faulty.setFault(next)
	case draw < 93:
		w.commitKeptBatches()
	case draw < 97:
		w.answerHold()
	default:
		w.receivePayment()
	}
}

// commitKeptBatches commits the batches that the faulty validator has seen, whether or not they have executed.
func (w *world) commitKeptBatches() {
	w.recordStep("commit the kept batches")
	batches := w.faulty.takeBatches()
	slices.SortStableFunc(batches, func(a, b *chain.Batch) int {
		return cmp.Or(cmp.Compare(b.DeadlineMs, a.DeadlineMs), strings.Compare(a.Operations[0].ID, b.Operations[0].ID))
	})
	for _, batch := range batches {
		w.commitBlock(batch)
	}
}

// commitOperations returns the result of the first of the operations, which the firm with firmIndex signs.
func (w *world) commitOperations(firmIndex int, operations ...client.Operation) client.Result {
	if !w.checker.isActivated {
		return w.commitBlock(w.SignBatch(firmIndex, operations...)).Results[0]
	}
	firm := ledgertest.GetFirmName(firmIndex)
	batch, err := chain.SignBatchV2(w.ChainID, firm, ledgertest.GetPaymentKey(firm),
		time.Now().Add(time.Minute).UnixMilli(), chain.BatchNonce{1}, operations)
	require.NoError(w.t, err)
	return w.commitBlock(batch).Results[0]
}
