package node

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

var (
	benchmarkAccounts     = flag.Int("accounts", 100_000, "accounts in BenchmarkFullBlocks")
	benchmarkBatchSize    = flag.Int("batch-transfers", 32, "transfers per batch in BenchmarkFullBlocks")
	benchmarkKeyCount     = flag.Int("keys", 0, "idempotency keys per transfer in BenchmarkFullBlocks")
	benchmarkWarmUpBlocks = flag.Int("warm-up-blocks", 250, "blocks that BenchmarkFullBlocks does not measure")
)

const (
	benchmarkFirmCount     = 120
	blockTransfers         = 8000
	arrivedBlockCount      = 3
	uncommittedBlockCount  = 5
	cacheEvictionBytes     = 32 << 20
	cacheLineBytes         = 64
	benchmarkBlockPeriodMs = 80
	longDetailsPercent     = 31
)

// stageMeter records the process's CPU time and the wall time of each stage.
type stageMeter struct {
	cpuTimes       map[string]time.Duration
	wallTimes      map[string][]time.Duration
	evictionBuffer []byte
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureStage runs stage with cold CPU caches, as a validator does between its other work. A profile has the label
// "stage".
func (m *stageMeter) measureStage(name string, stage func()) {
	if m == nil {
		stage()
		return
	}
	for index := 0; index < len(m.evictionBuffer); index += cacheLineBytes {
		m.evictionBuffer[index]++
	}
	cpuStart, wallStart := readCPUTime(), time.Now()
	pprof.Do(context.Background(), pprof.Labels("stage", name), func(context.Context) { stage() })
	m.wallTimes[name] = append(m.wallTimes[name], time.Since(wallStart))
	m.cpuTimes[name] += readCPUTime() - cpuStart
}

// batchSource signs batches of transfers between Zipf-distributed accounts.
type batchSource struct {
	chainID chain.Hash
	zipf    *rand.Zipf
	keys    map[string]*chain.PrivateKey
	waiting map[string][]chain.Operation
	entropy *rand.ChaCha8
	// byteCount and transferCount are totals of the signed batches.
	byteCount, transferCount int
}

func (s *batchSource) pickAccount() string {
	// The multiplier scatters the busy accounts over the slots.
	return ledgertest.GetAccountName(int(s.zipf.Uint64()*2654435761%uint64(*benchmarkAccounts)), benchmarkFirmCount)
}

// buildTransfer has the sizes of the benchmark's scenarios: a random UUID, and details of 128 or 192 bytes that start with
// 32 which depend only on the two firms.
func (s *batchSource) buildTransfer(timeMs int64) chain.Operation {
	transfer := chain.Operation{
		Kind: chain.KindTransfer, ID: uuid.Must(uuid.NewRandomFromReader(s.entropy)).String(), CreatedAtMs: timeMs,
		Debit: s.pickAccount(), Credit: s.pickAccount(), Currency: "EUR", Amount: 1, CheckedThroughMs: timeMs,
	}
	details := make([]byte, 128)
	if s.entropy.Uint64()%100 < longDetailsPercent {
		details = make([]byte, 192)
	}
	copy(details, transfer.GetPayer()+chain.GetAccountFirm(transfer.Credit))
	transfer.EncryptedDetails = string(details)
	for index := range *benchmarkKeyCount {
		transfer.Keys[index] = chain.DeriveKey(fmt.Sprint(index), transfer.ID)
	}
	return transfer
}

func (s *batchSource) encodeBlockBatches(b *testing.B, timeMs int64) (encodedBatches [][]byte) {
	for len(encodedBatches) < blockTransfers / *benchmarkBatchSize {
		transfer := s.buildTransfer(timeMs)
		signer := transfer.GetPayer()
		s.waiting[signer] = append(s.waiting[signer], transfer)
		if len(s.waiting[signer]) == *benchmarkBatchSize {
			batch, err := chain.SignBatchV2(s.chainID, signer, s.keys[signer], timeMs+30_000, chain.BatchNonce{},
				s.waiting[signer])
			require.NoError(b, err)
			encodedBatches = append(encodedBatches, batch.Encoded)
			s.byteCount += len(batch.Encoded)
			s.transferCount += len(batch.Operations)
			s.waiting[signer] = s.waiting[signer][:0]
		}
	}
	return encodedBatches
}

// blockPipeline takes blocks through the stages of a validator, apart from signatures and the network.
type blockPipeline struct {
	b          *testing.B
	source     batchSource
	ledger     *ledger.Ledger
	store      *blocklog.Store
	jobs       []func()
	arrived    []ledger.Input
	executions []*ledger.Execution
	blocks     []*chain.Block
	height     uint64
}

func newBlockPipeline(b *testing.B) *blockPipeline {
	directory, err := disk.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	genesis := ledgertest.NewGenesis(benchmarkFirmCount, *benchmarkAccounts)
	p := &blockPipeline{b: b, source: batchSource{
		chainID: genesis.ComputeChainID(), keys: map[string]*chain.PrivateKey{}, waiting: map[string][]chain.Operation{},
		entropy: rand.NewChaCha8([32]byte{}),
		zipf:    rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, uint64(*benchmarkAccounts-1)),
	}}
	for _, firm := range genesis.Firms {
		p.source.keys[firm.Name] = ledgertest.GetPaymentKey(firm.Name)
	}
	p.ledger, err = ledger.Open(directory, genesis, p.source.chainID, ledger.Options{
		Executor: func(job func()) { p.jobs = append(p.jobs, job) }, Parallel: runInParallel,
	})
	require.NoError(b, err)
	p.store, err = blocklog.Open(directory, p.source.chainID, blocklog.Options{})
	require.NoError(b, err)
	b.Cleanup(func() {
		require.NoError(b, p.store.Close())
		require.NoError(b, p.ledger.Close())
		require.NoError(b, directory.Close())
	})
	return p
}

func (p *blockPipeline) receiveBlock(meter *stageMeter) {
	p.height++
	input := ledger.Input{Height: p.height, TimeMs: ledgertest.StartTimeMs + int64(p.height)*benchmarkBlockPeriodMs}
	encodedBatches := p.source.encodeBlockBatches(p.b, input.TimeMs)
	meter.measureStage("arrival", func() {
		for _, encoded := range encodedBatches {
			batch, err := chain.DecodeBatch(bytes.Clone(encoded))
			require.NoError(p.b, err)
			p.ledger.PrepareBatch(batch)
			input.Batches = append(input.Batches, batch)
		}
	})
	p.arrived = append(p.arrived, input)
}

func (p *blockPipeline) executeBlock(meter *stageMeter) {
	input := p.arrived[0]
	p.arrived = slices.Delete(p.arrived, 0, 1)
	var execution *ledger.Execution
	if len(p.executions) > 0 {
		execution = p.executions[len(p.executions)-1]
	}
	var err error
	meter.measureStage("execute", func() { execution, err = p.ledger.Execute(execution, input) })
	require.NoError(p.b, err)
	header := &chain.Header{
		Height: input.Height, TimeMs: input.TimeMs, ResultsRoot: execution.Tree.GetRoot(), StateHash: execution.StateHash,
	}
	p.executions = append(p.executions, execution)
	p.blocks = append(p.blocks, &chain.Block{Manifest: &chain.Manifest{Header: header}, Batches: input.Batches})
}

// commitBlock writes the block log only while it measures, which keeps the warm-up small on disk.
func (p *blockPipeline) commitBlock(meter *stageMeter) {
	block, execution := p.blocks[0], p.executions[0]
	p.blocks = slices.Delete(p.blocks, 0, 1)
	p.executions = slices.Delete(p.executions, 0, 1)
	stored := &chain.CommittedBlock{Block: &chain.Block{Manifest: block.Manifest}, Certificate: &chain.Certificate{}}
	if meter != nil {
		stored.Block = block
		stored.Results = execution.Results
	}
	meter.measureStage("log", func() {
		p.store.AppendCommit(stored, nil)
		_, err := p.store.Sync()
		require.NoError(p.b, err)
	})
	meter.measureStage("commit", func() { require.NoError(p.b, p.ledger.Commit(execution, block.Header)) })
	for len(p.jobs) > 0 {
		job := p.jobs[0]
		p.jobs = p.jobs[1:]
		meter.measureStage("checkpoint", job)
	}
}

func (p *blockPipeline) advanceStages(meter *stageMeter) {
	p.receiveBlock(meter)
	if len(p.arrived) > arrivedBlockCount {
		p.executeBlock(meter)
	}
	if len(p.blocks) > uncommittedBlockCount {
		p.commitBlock(meter)
	}
}

// BenchmarkFullBlocks reports the CPU time per transfer of each stage, and the wall time of an execution. Run it with
// a fixed count, such as -benchtime 260x -cpu 2; each iteration writes 2 MB.
func BenchmarkFullBlocks(b *testing.B) {
	pipeline := newBlockPipeline(b)
	for range *benchmarkWarmUpBlocks {
		pipeline.advanceStages(nil)
	}
	meter := &stageMeter{
		cpuTimes: map[string]time.Duration{}, wallTimes: map[string][]time.Duration{},
		evictionBuffer: make([]byte, cacheEvictionBytes),
	}
	for b.Loop() {
		pipeline.advanceStages(meter)
	}
	var total float64
	for name, cpuTime := range meter.cpuTimes {
		perTransfer := float64(cpuTime) / float64(b.N*blockTransfers)
		b.ReportMetric(perTransfer, name+"-ns")
		total += perTransfer
	}
	b.ReportMetric(total, "total-ns")
	b.ReportMetric(float64(pipeline.source.byteCount)/float64(pipeline.source.transferCount), "B/transfer")
	b.ReportMetric(0, "ns/op")
	durations := slices.Sorted(slices.Values(meter.wallTimes["execute"]))
	b.ReportMetric(durations[len(durations)/2].Seconds()*1e3, "p50-ms/execution")
	b.ReportMetric(durations[len(durations)/10].Seconds()*1e3, "p10-ms/execution")
	b.Log("state hash", pipeline.executions[0].StateHash, "results root", pipeline.executions[0].Tree.GetRoot())
}
