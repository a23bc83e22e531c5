package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgermodel"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/ledger/statetree"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const modelRetentionMs = 8000

// generator makes operations that often collide in accounts and IDs.
type generator struct {
	random *rand.Rand
	sent   map[string][]chain.Operation
	// payments holds the transfers, legs and holds that later operations may answer.
	payments []chain.Operation
	chainID  chain.Hash
	// groupCount numbers the groups, whose IDs also count in the scopes of their other parties.
	groupCount       int
	groupCreatedAtMs int64 // That of the last group.
	// cancelsGroups adds cancels of groups that may have settled.
	cancelsGroups bool
	// isPlain leaves out payment operations, approvals and keys with roles, which would dilute the other rules.
	isPlain bool
	// hasPreconditions gives some payments a precondition.
	hasPreconditions bool
	// hasIdentifiers adds keys, generated IDs and batches of version 2.
	hasIdentifiers bool
	// hasHoldBursts adds batches of holds that expire together and reserve most of an account.
	hasHoldBursts bool
	// hasWithdraws keeps groups, which withdraws then embed.
	hasWithdraws bool
	groups       []submittedGroup
	// collidingWithdraws holds the withdraws whose ID a hold of their signer has.
	collidingWithdraws []*chain.Batch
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
	operation.ID = fmt.Sprint(len(g.sent[signer]))
	operation.CreatedAtMs = timeMs + pickElement[int64](g.random, 0, 0, 0, 0, -modelRetentionMs-1, -modelRetentionMs,
		MaxClockSkewMs, MaxClockSkewMs+1)
	if sent := g.sent[signer]; len(sent) > 0 && g.random.IntN(4) == 0 {
		// Other content keeps the original's creation time, so that the model need not forget IDs.
		original := pickElement(g.random, sent[max(0, len(sent)-80):]...)
		operation.ID, operation.CreatedAtMs = original.ID, original.CreatedAtMs
		return pickElement(g.random, original, g.addRandomIdentifiers(signer, operation))
	}
	if !g.isPlain && g.hasIdentifiers && g.random.IntN(30) == 0 {
		return g.buildSuspension(timeMs)
	}
	if !g.isPlain && g.random.IntN(40) == 0 { // A withdrawal from the next group.
		return chain.Operation{Kind: chain.KindCancel, ID: fmt.Sprint("group-", g.groupCount+1), CreatedAtMs: timeMs}
	}
	if g.cancelsGroups && g.groupCount > 0 && g.random.IntN(10) == 0 { // A cancel that may follow the last group.
		return chain.Operation{
			Kind: chain.KindCancel, ID: fmt.Sprint("group-", g.groupCount),
			CreatedAtMs: g.groupCreatedAtMs - pickElement[int64](g.random, 0, 1, MaxClockSkewMs+1),
		}
	}
	operation = g.addRandomIdentifiers(signer, operation)
	if !g.isPlain && g.random.IntN(3) > 0 {
		operation = g.buildPaymentOperation(signer, operation)
	}
	g.sent[signer] = append(g.sent[signer], operation)
	return operation
}

func (g *generator) buildInput(height uint64, timeMs int64) Input {
	input := Input{Height: height, TimeMs: timeMs}
	for range g.random.IntN(5) {
		signer := pickElement(g.random, modelSigners...)
		operations := make([]chain.Operation, 1+g.random.IntN(8))
		for index := range operations {
			if operations[index] = g.buildOperation(signer, timeMs); !g.isPlain {
				operations[index] = g.addRandomApprovals(signer, operations[index])
			}
			if g.hasPreconditions && g.random.IntN(3) == 0 {
				g.addRandomPrecondition(signer, &operations[index], height)
			}
		}
		if !g.hasIdentifiers { // Another branch may have passed the activation.
			operations = slices.DeleteFunc(operations, func(o chain.Operation) bool { return o.RequiresProtocolV5() })
		}
		if len(operations) == 0 {
			continue
		}
		batch := g.selectBatchVersion(buildBatch(signer, operations...), timeMs)
		batch.DeadlineMs = timeMs - int64(g.random.IntN(20)/19)
		if !g.isPlain {
			batch.Key = testKeys[signer][g.pickKeyIndex(signer)].GetPublicKey()
		}
		batch.Key[0] ^= byte(g.random.IntN(20) / 19)
		input.Batches = append(input.Batches, batch)
	}
	if g.hasHoldBursts && g.hasIdentifiers && g.random.IntN(6) == 0 {
		input.Batches = append(input.Batches, g.buildHoldBurst(timeMs))
	}
	return input
}

// branchNode is a block in the tree of speculative executions.
type branchNode struct {
	parent    *branchNode
	input     Input
	execution *Execution
	model     *ledgermodel.Model
}

type modelTest struct {
	*harness
	memory    *disk.Memory
	generator *generator
	committed *branchNode
	pending   []*branchNode
	// activatedVersion applies from activationHeight on, unless it is 0.
	activatedVersion uint32
	activationHeight uint64
	// seenResults counts the results of all runs, by kind and reason.
	seenResults map[string]int
}

func (m *modelTest) extendBranch(t *rapid.T) {
	parent := m.committed
	if count := len(m.pending); count > 0 && rapid.IntRange(0, 4).Draw(t, "depth") > 0 {
		parent = m.pending[count-1-rapid.IntRange(0, count-1).Draw(t, "parent")]
	}
	if parent.input.Height == m.committed.input.Height+chain.MaxPipelineDepth {
		parent = parent.parent
	}
	stepMs := rapid.SampledFrom([]int64{100, 1, 400, 1000, 1000, MaxClockSkewMs, modelRetentionMs}).Draw(t, "step")
	protocol := m.genesis.Parameters.GetProtocol()
	if m.activatedVersion != 0 && parent.input.Height+1 >= m.activationHeight {
		protocol = chain.GetProtocol(m.activatedVersion)
	}
	m.generator.hasIdentifiers = protocol.HasPaymentIdentity
	m.generator.hasPreconditions = !m.generator.isPlain && protocol.HasPreconditions && !protocol.HasPaymentIdentity
	node := &branchNode{
		parent: parent, input: m.generator.buildInput(parent.input.Height+1, parent.input.TimeMs+stepMs),
	}
	var err error
	node.execution, err = m.Execute(parent.execution, node.input)
	require.NoError(t, err)
	node.model = parent.model.Clone()
	node.model.ProtocolVersion = protocol.Version
	input, results := node.input, node.execution.Results
	require.Equal(t, node.model.ExecuteBlock(input.Height, input.TimeMs, input.Batches, results), results)
	for _, member := range modelSigners {
		require.Equal(t, node.model.OperationCounts[member], readOperationCount(node.execution.state, member), member)
	}
	for _, batch := range input.Batches {
		for _, operation := range batch.Operations {
			m.seenResults[operation.Kind.String()+" "+cmp.Or(results[0].Reason.String(), results[0].Outcome.String())]++
			results = results[1:]
		}
	}
	if statetree.Records.List(node.execution.state.records, freedAmountPrefix, freedAmountPrefix+"\xff", 1) != nil {
		m.seenResults["hold freed"]++
	}
	m.pending = append(m.pending, node)
}

func readOperationCount(s *state, member string) uint64 {
	key := chain.GetOperationCountKey(member)
	for _, record := range statetree.Records.List(s.records, key, key+"\xff", 1) {
		return chain.DecodeOperationCount(record.Value).Count
	}
	return 0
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
	m.pending = slices.DeleteFunc(m.pending, func(node *branchNode) bool {
		return node == winner || findRoot(node) != winner
	})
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
	var expectedAccounts []Account
	for _, name := range slices.Sorted(maps.Keys(expected.Accounts)) {
		account := expected.Accounts[name]
		attributes := chain.AccountAttributes{Held: expected.SumHolds(name), RequiresHolds: account.RequiresHolds}
		expectedAccounts = append(expectedAccounts, Account{name, account.Currency, account.Balance, attributes})
	}
	require.Equal(t, expectedAccounts, accounts)
	if height > 0 {
		require.Equal(t, accounts, m.listProvenAccounts("", 5))
	}
	supply := new(big.Int) // Only EUR has an issuer, so every other balance is 0.
	for _, account := range accounts {
		supply.Add(supply, big.NewInt(account.Balance))
	}
	require.Equal(t, supply.String(), m.ListCurrencies()[0].Supply.String())
	for key, record := range expected.Records {
		position, found, err := m.LookUpID(key.Signer, key.ID)
		if err != nil || found && position != record.Position ||
			!found && record.Operation.CreatedAtMs >= m.GetIDHorizonMs() {
			t.Fatalf("LookUpID(%v) = %v, %v, %v; expected %v", key, position, found, err, record.Position)
		}
		if found && record.Operation.CreatedAtMs >= m.GetIDHorizonMs() && m.state.getProtocol().HasPaymentRecords {
			m.comparePaymentState(t, key, record)
		}
	}
}

func (m *modelTest) comparePaymentState(t *rapid.T, id ledgermodel.ID, record ledgermodel.Record) {
	state := m.getPaymentState(id.Signer, id.ID)
	status, returnedAmount := chain.PaymentStatus(record.Result.Outcome), int64(0)
	if state.HasRecords() {
		status, returnedAmount = m.committed.model.GetPaymentState(record.Operation)
	}
	require.Equal(t, record.Operation, state.Operation)
	require.Equal(t, status, state.Status)
	require.Equal(t, returnedAmount, state.ReturnedAmount)
	// The payment's creation time is within the return period, and a hold may be accepted before that time.
	isAfterPeriod := status == chain.HoldAccepted && state.Answer.Commit.Header.TimeMs < m.GetIDHorizonMs()
	require.Equal(t, !isAfterPeriod || returnedAmount == record.Operation.Amount, state.IsReturnedAmountExact)
}

func TestLedgerMatchesModelAcrossBranchesAndCrashes(t *testing.T) {
	t.Parallel()
	checkAgainstModel(t, chain.LatestProtocolVersion, true, []string{
		"transfer settled", "transfer not_authorized", "transfer same_account", "transfer unknown_debit_account",
		"transfer unknown_credit_account", "transfer currency_mismatch", "transfer insufficient_funds",
		"transfer conflict", "transfer cancelled", "transfer unknown_key", "transfer batch_expired",
		"transfer created_too_long_ago", "transfer created_in_future", "open_account settled",
		"open_account account_exists", "open_account unknown_currency", "close_account settled",
		"close_account account_not_empty", "issue settled", "redeem insufficient_funds",
	})
}

func TestPaymentsMatchModelAcrossBranchesAndCrashes(t *testing.T) {
	t.Parallel()
	expectedResults := []string{
		"transfer hold_required", "transfer key_limit_exceeded", "transfer approval_required",
		"hold insufficient_funds",
		"accept settled", "accept expired", "accept hold_not_open", "reject settled", "return settled",
		"return unknown_original", "group settled", "group insufficient_funds", "group approval_required",
		"group invalid_approval", "group expired",
	}
	t.Run("protocol 2", func(t *testing.T) {
		t.Parallel()
		checkAgainstModel(t, chain.ProtocolV2, false, expectedResults)
	})
	t.Run("protocol 3", func(t *testing.T) {
		t.Parallel()
		checkAgainstModel(t, chain.ProtocolV3, false, slices.Concat(expectedResults, []string{
			"accept hold_accepted", "group withdrawn", "transfer daily_limit_exceeded",
			"transfer precondition_failed", "hold precondition_failed", "return precondition_failed",
			"group precondition_failed",
		}))
	})
	t.Run("protocol 4", func(t *testing.T) {
		t.Parallel()
		checkAgainstModel(t, chain.ProtocolV4, false, slices.Concat(expectedResults, []string{
			"group withdrawn", "cancel conflict", "cancel settled", "transfer precondition_failed",
		}))
	})
	identityResults := slices.Concat(expectedResults, []string{
		"hold hold_opened", "cancel hold_opened", "transfer duplicate", "hold duplicate", "cancel duplicate",
		"group leg_id_used", "transfer history_not_checked", "group history_not_checked",
		"transfer id_time_mismatch", "declare_identifiers settled", "hold obsolete_form", "cancel obsolete_form",
		"withdraw cancelled", "withdraw settled", "withdraw insufficient_funds", "withdraw not_authorized",
		"group withdrawn", "transfer stale_alias", "transfer alias_required", "group alias_required",
		"transfer payer_suspended", "hold payee_suspended", "group payee_suspended", "transfer account_not_permitted",
		"message settled", "message not_authorized", "message unknown_credit_account", "message account_not_permitted",
	})
	t.Run("protocol 5", func(t *testing.T) {
		t.Parallel()
		checkAgainstModel(t, chain.ProtocolV5, false, identityResults)
	})
	t.Run("protocol 6", func(t *testing.T) {
		t.Parallel()
		checkAgainstModel(t, chain.ProtocolV6, false, slices.Concat(identityResults, []string{"hold freed"}))
	})
	t.Run("protocol 5 and then 6", func(t *testing.T) {
		t.Parallel()
		checkUpgradeAgainstModel(t, chain.ProtocolV5, chain.ProtocolV6, false, []string{"hold freed"})
	})
	for _, version := range []uint32{chain.ProtocolV3, chain.ProtocolV4} {
		t.Run(fmt.Sprintf("protocol %d and then 5", version), func(t *testing.T) {
			t.Parallel()
			checkUpgradeAgainstModel(t, version, chain.ProtocolV5, false, []string{
				"transfer precondition_failed", "transfer duplicate", "withdraw settled", "group withdrawn",
			})
		})
	}
}

func checkAgainstModel(t *testing.T, protocolVersion uint32, isPlain bool, expectedResults []string) {
	checkUpgradeAgainstModel(t, protocolVersion, 0, isPlain, expectedResults)
}

// checkUpgradeAgainstModel activates activatedVersion during each run, unless that is 0.
func checkUpgradeAgainstModel(
	t *testing.T, protocolVersion, activatedVersion uint32, isPlain bool, expectedResults []string,
) {
	seenResults := map[string]int{}
	checkRun := func(t *rapid.T) {
		genesis, memory := ledgertest.NewGenesis(testFirmCount, 8), disk.NewMemory()
		genesis.Parameters.IDRetentionMs = modelRetentionMs
		genesis.Parameters.ProtocolVersion = protocolVersion
		options := Options{
			SegmentRecords:       rapid.IntRange(1, 40).Draw(t, "segment"),
			CheckpointOperations: rapid.IntRange(1, 60).Draw(t, "interval"),
			ReleaseLimit:         maxReleasesPerBlock,
		}
		if protocolVersion >= chain.ProtocolV5 && rapid.Bool().Draw(t, "has a backlog of expired holds") {
			options.ReleaseLimit = 1
		}
		m := &modelTest{
			harness: newHarness(t, memory, genesis, options), memory: memory,
			generator:   newGenerator(rapid.Uint64().Draw(t, "seed")),
			seenResults: seenResults,
		}
		m.generator.chainID, m.generator.isPlain = m.chainID, isPlain
		m.generator.hasWithdraws = protocolVersion >= chain.ProtocolV5 || activatedVersion >= chain.ProtocolV5
		m.generator.cancelsGroups = !isPlain && genesis.Parameters.GetProtocol().SeparatesGroupIDs
		m.registerTestKeys()
		if activatedVersion != 0 {
			m.activationHeight = uint64(rapid.IntRange(12, 25).Draw(t, "activation height"))
			m.activatedVersion = activatedVersion
			m.requireReason(chain.ReasonNone, firmC, m.buildActivation(activatedVersion, m.activationHeight))
		}
		m.committed = &branchNode{input: m.blocks[len(m.blocks)-1].input, model: ledgermodel.New(genesis, new(chain.Ed25519Verifier))}
		for _, member := range modelSigners {
			m.committed.model.OperationCounts[member] = readOperationCount(m.state, member)
		}
		m.committed.model.ReleaseLimit = options.ReleaseLimit
		m.generator.hasHoldBursts = options.ReleaseLimit == 1 && !isPlain
		for _, firm := range []string{firmA, firmB} {
			for index, role := range listTestRoles(genesis.Parameters.GetProtocol()) {
				m.committed.model.Roles[firm][testKeys[firm][index+1].GetPublicKey()] = role
			}
		}
		runJobs := func(*rapid.T) { m.runJobs() }
		steps := []func(*rapid.T){
			m.extendBranch, m.commitBranch, m.extendBranch, m.commitBranch, runJobs, m.extendBranch, m.commitBranch,
			m.compareWithModel, m.crashDuringJobs,
		}
		for range 150 {
			rapid.SampledFrom(steps).Draw(t, "step")(t)
		}
		m.compareWithModel(t)

		// A ledger that never branched, flushed or restarted reaches the same hashes, which Commit checks.
		linear := newHarness(t, disk.NewMemory(), genesis,
			Options{SegmentRecords: options.SegmentRecords, ReleaseLimit: options.ReleaseLimit})
		for _, block := range m.blocks {
			require.NoError(t, linear.replayBlock(block))
		}
	}
	rapid.Check(t, checkRun)
	// The runs are random, and one check may miss a rare result. A difference from the model ends the test at once.
	const maxFurtherChecks = 10
	for _, result := range expectedResults {
		for checkCount := 0; seenResults[result] == 0 && checkCount < maxFurtherChecks; checkCount++ {
			rapid.Check(t, checkRun)
		}
		require.NotZero(t, seenResults[result], "no run produced the result %q", result)
	}
}
