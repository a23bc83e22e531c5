package ledger

import (
	"math"
	"slices"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const testFirmCount = 4

var (
	firmA, firmB       = ledgertest.GetFirmName(0), ledgertest.GetFirmName(1)
	accountA, accountB = ledgertest.GetAccountName(0, testFirmCount), ledgertest.GetAccountName(1, testFirmCount)
	paymentKeys        sync.Map
)

type testBlock struct {
	input   Input
	header  *chain.Header
	results []chain.Result
}

// harness drives a ledger as a validator does: blocks stands for the block log, and background jobs
// wait in jobs.
type harness struct {
	*Ledger
	t       require.TestingT
	fs      disk.FS
	genesis *chain.Genesis
	chainID chain.Hash
	options Options
	jobs    []func()
	blocks  []testBlock
	timeMs  int64
	// keepsObsoleteForms stops commitInput from converting holds and cancels to batch version 2.
	keepsObsoleteForms bool
}

func newHarness(t require.TestingT, fs disk.FS, genesis *chain.Genesis, options Options) *harness {
	h := &harness{
		t: t, fs: fs, genesis: genesis, chainID: genesis.ComputeChainID(), options: options,
		timeMs: ledgertest.StartTimeMs,
	}
	if options.Executor == nil {
		h.options.Executor = func(job func()) { h.jobs = append(h.jobs, job) }
	}
	h.restart()
	return h
}

func newSmallHarness(t require.TestingT, options Options) *harness {
	return newHarness(t, disk.NewMemory(), ledgertest.NewGenesis(testFirmCount, 8), options)
}

func newSmallHarnessAt(t require.TestingT, protocolVersion uint32) *harness {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	genesis.Parameters.ProtocolVersion = protocolVersion
	return newHarness(t, disk.NewMemory(), genesis, Options{})
}

// restart drops the waiting jobs, opens the ledger and replays the blocks above its checkpoint.
func (h *harness) restart() (checkpointHeight uint64) {
	var err error
	h.jobs = nil
	h.Ledger, err = Open(h.fs, h.genesis, h.chainID, h.options)
	require.NoError(h.t, err)
	checkpointHeight = h.GetHeight()
	for _, block := range h.blocks[checkpointHeight:] {
		require.NoError(h.t, h.replayBlock(block))
	}
	return checkpointHeight
}

func (h *harness) replayBlock(block testBlock) error {
	execution, err := h.Execute(nil, block.input)
	if err != nil {
		return err
	}
	return h.Commit(execution, block.header)
}

func (h *harness) runJobs() {
	for len(h.jobs) > 0 {
		job := h.jobs[0]
		h.jobs = h.jobs[1:]
		job()
	}
}

func (h *harness) writeCheckpoint() {
	h.runJobs()
	h.StartCheckpoint()
	h.runJobs()
	require.Equal(h.t, h.GetHeight(), h.GetCheckpointHeight())
}

func (h *harness) buildHeader(input Input, execution *Execution) *chain.Header {
	header := &chain.Header{
		ChainID: h.chainID, Height: input.Height, TimeMs: input.TimeMs, ParentHash: h.chainID,
		OperationCount: len(execution.Results),
		ResultsRoot:    execution.Tree.GetRoot(), StateHash: execution.StateHash,
		NextEpochHash: execution.NextEpoch.GetHash(),
	}
	if input.Height > 1 {
		header.ParentHash = h.headers[len(h.headers)-1].ComputeHash()
	}
	return header
}

func (h *harness) commitExecution(input Input, execution *Execution) {
	header := h.buildHeader(input, execution)
	h.blocks = append(h.blocks, testBlock{input, header, execution.Results})
	require.NoError(h.t, h.Commit(execution, header))
}

// commitInput executes and commits the next block at timeMs, which it then advances by 100 ms.
func (h *harness) commitInput(input Input) *Execution {
	input.Height, input.TimeMs = h.GetHeight()+1, h.timeMs
	if h.getProtocolAt(input.Height).HasPaymentIdentity && !h.keepsObsoleteForms {
		for _, batch := range input.Batches {
			convertObsoleteBatch(batch, input.TimeMs)
		}
	}
	execution, err := h.Execute(nil, input)
	require.NoError(h.t, err)
	h.commitExecution(input, execution)
	h.timeMs += 100
	return execution
}

// convertObsoleteBatch gives version 2 to a batch that needs it under protocol 5, as a client does.
func convertObsoleteBatch(batch *chain.Batch, checkedThroughMs int64) {
	isObsolete := func(operation chain.Operation) bool {
		return isObsoleteForm(batch, &operation) || !batch.IsVersion2 && operation.PaysWithChosenID()
	}
	if slices.ContainsFunc(batch.Operations, isObsolete) {
		ledgertest.ConvertToVersion2(batch, checkedThroughMs)
	}
}

func buildBatch(signer string, operations ...chain.Operation) *chain.Batch {
	key, found := paymentKeys.Load(signer)
	if !found {
		key = ledgertest.GetPaymentKey(signer).GetPublicKey()
		paymentKeys.Store(signer, key)
	}
	return ledgertest.BuildUnsignedBatch(signer, key.(chain.PublicKey), math.MaxInt64, operations...)
}

// submit commits a block with one operation. A zero creation time becomes the block's time.
func (h *harness) submit(signer string, operation chain.Operation) chain.Result {
	if operation.CreatedAtMs == 0 {
		operation.CreatedAtMs = h.timeMs
	}
	return h.commitInput(Input{Batches: []*chain.Batch{buildBatch(signer, operation)}}).Results[0]
}

func (h *harness) buildTransfer(id string, amount int64) chain.Operation {
	return chain.Operation{
		Kind: chain.KindTransfer, ID: id, CreatedAtMs: h.timeMs, Debit: accountA, Credit: accountB, Currency: "EUR",
		Amount: amount,
	}
}

func (h *harness) buildGovernance(
	id string, extraKeys []*chain.PrivateKey, actions ...governance.Action,
) chain.Operation {
	operation, err := ledgertest.BuildGovernance(h.chainID, id, h.timeMs, testFirmCount, extraKeys, actions...)
	require.NoError(h.t, err)
	return operation
}

func (h *harness) getBalance(name string) int64 {
	account, _, found := h.GetAccount(name)
	require.True(h.t, found, "account %s", name)
	return account.Balance
}
