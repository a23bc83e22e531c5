package ledger

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

var (
	benchmarkAccounts  = flag.Int("accounts", 100_000, "accounts in BenchmarkTransfers")
	benchmarkIDs       = flag.Int("ids", 1_000_000, "transfers that BenchmarkTransfers commits before it measures")
	benchmarkBlockSize = flag.Int("block-transfers", 400, "transfers per block in BenchmarkTransfers")
	benchmarkHolds     = flag.Int("holds", 0, "holds that stay open during BenchmarkTransfers")
	benchmarkKeys      = flag.Int("keys", 0, "idempotency keys per transfer in BenchmarkTransfers")
	benchmarkControls  = flag.Bool("controls", false, "suspend an issuer and limit a key of each firm in BenchmarkTransfers")
	benchmarkUniform   = flag.Bool("uniform", false, "choose accounts uniformly, not by Zipf (s = 1.1)")
)

const benchmarkFirmCount = 120

// transferSource makes blocks with one batch per transfer, of which 1% repeat a uniformly chosen earlier ID.
type transferSource struct {
	random  *rand.Rand
	zipf    *rand.Zipf
	keys    map[string]chain.PublicKey
	created int
}

func newTransferSource(genesis *chain.Genesis, random *rand.Rand) *transferSource {
	zipf := rand.NewZipf(random, 1.1, 1, uint64(*benchmarkAccounts-1))
	source := &transferSource{random: random, zipf: zipf, keys: map[string]chain.PublicKey{}}
	for _, firm := range genesis.Firms {
		source.keys[firm.Name] = firm.PaymentKeys[0]
	}
	return source
}

func (s *transferSource) pickAccount() string {
	if *benchmarkUniform {
		return ledgertest.GetAccountName(s.random.IntN(*benchmarkAccounts), benchmarkFirmCount)
	}
	// The multiplier scatters the busy accounts over the slots.
	return ledgertest.GetAccountName(int(s.zipf.Uint64()*2654435761%uint64(*benchmarkAccounts)), benchmarkFirmCount)
}

func (s *transferSource) buildInput(height uint64) Input {
	input := Input{Height: height, TimeMs: ledgertest.StartTimeMs + int64(height)}
	for range *benchmarkBlockSize {
		number := s.created
		if s.created++; number%100 == 99 {
			number = s.random.IntN(number)
		}
		// The debit account, and with it the signer, is a function of the ID.
		state := rand.NewPCG(uint64(number), 1)
		debitSource := transferSource{
			random: rand.New(state),
			zipf:   rand.NewZipf(rand.New(state), 1.1, 1, uint64(*benchmarkAccounts-1)),
		}
		transfer := chain.Operation{
			Kind: chain.KindTransfer, ID: fmt.Sprintf("%036d", number), CreatedAtMs: input.TimeMs,
			Debit: debitSource.pickAccount(), Credit: s.pickAccount(), Currency: "EUR", Amount: 1,
		}
		signer := chain.GetAccountFirm(transfer.Debit)
		for index := range *benchmarkKeys {
			transfer.Keys[index] = fmt.Sprintf("%d-%034d", index, number)
		}
		batch := ledgertest.BuildUnsignedBatch(signer, s.keys[signer], input.TimeMs+30_000, transfer)
		ledgertest.ConvertToVersion2(batch, input.TimeMs)
		input.Batches = append(input.Batches, batch)
	}
	return input
}

// buildHolds returns a block that opens holdCount holds on the accounts that transfers use.
func (s *transferSource) buildHolds(holdCount int) (input Input) {
	for number := range holdCount {
		hold := chain.Operation{
			Kind:        chain.KindHold,
			ID:          fmt.Sprint("hold-", number),
			CreatedAtMs: ledgertest.StartTimeMs,
			Debit:       s.pickAccount(),
			Credit:      s.pickAccount(),
			Currency:    "EUR",
			Amount:      1,
			ExpiresAtMs: ledgertest.StartTimeMs + chain.MaxExpiryMs,
		}
		input.Batches = append(
			input.Batches,
			ledgertest.BuildUnsignedBatch(hold.GetPayer(), s.keys[hold.GetPayer()], hold.CreatedAtMs, hold),
		)
	}
	return input
}

// runPipeline commits blockCount blocks with two uncommitted ancestors each, and returns the time of
// Execute plus Commit per block.
func runPipeline(h *harness, source *transferSource, blockCount int) (durations []time.Duration) {
	type pendingBlock struct {
		input     Input
		execution *Execution
	}
	var pending []pendingBlock
	commitOldest := func() {
		require.NoError(h.t, h.Commit(pending[0].execution, h.buildHeader(pending[0].input, pending[0].execution)))
		pending = pending[1:]
	}
	var parent *Execution
	for range blockCount {
		input := source.buildInput(h.GetHeight() + uint64(len(pending)) + 1)
		start := time.Now()
		execution, err := h.Execute(parent, input)
		require.NoError(h.t, err)
		if parent, pending = execution, append(
			pending,
			pendingBlock{input, execution},
		); len(
			pending,
		) == chain.DefaultPipelineDepth {
			commitOldest()
		}
		durations = append(durations, time.Since(start))
	}
	for len(pending) > 0 {
		commitOldest()
	}
	return durations
}

// addSchemeControls adds controls that stop none of a transferSource's transfers.
func addSchemeControls(h *harness, genesis *chain.Genesis) {
	var voterKeys []*chain.PrivateKey
	for _, firm := range genesis.Firms {
		voterKeys = append(voterKeys, ledgertest.GetConsensusKey(firm.Name))
	}
	require.Equal(h.t, chain.ReasonNone,
		h.submitChange("", voterKeys, buildSuspension(genesis.Issuers[0].Name, chain.ScopeAll)))
	for index, firm := range genesis.Firms {
		limited := ledgertest.DeriveKey(firm.Name + "/limited")
		require.Equal(h.t, chain.ReasonNone, h.submitChange(firm.Name,
			[]*chain.PrivateKey{ledgertest.GetPaymentKey(firm.Name), voterKeys[index], limited},
			governance.Action{
				Kind: governance.SetPaymentKeys, Name: firm.Name,
				PaymentKeys: []chain.PublicKey{firm.PaymentKeys[0], limited.GetPublicKey()},
			}, governance.Action{
				Kind: governance.SetKeyAccounts, Name: firm.Name, Key: limited.GetPublicKey(),
				Accounts: []string{ledgertest.GetAccountName(index, benchmarkFirmCount)},
			}))
	}
}

func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkTransfers measures b.N times 100 blocks on a real directory, then a restart. Run it with a fixed
// count, such as -benchtime 25x; journal/decisions/storage/sizing.md has the commands.
func BenchmarkTransfers(b *testing.B) {
	directory, err := disk.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	defer directory.Close()
	genesis, random := ledgertest.NewGenesis(benchmarkFirmCount, *benchmarkAccounts), rand.New(rand.NewPCG(1, 2))
	source := newTransferSource(genesis, random)
	var jobs sync.WaitGroup
	var jobNanoseconds atomic.Int64
	runJob := func(job func()) {
		jobs.Go(func() {
			start := time.Now()
			job()
			jobNanoseconds.Add(int64(time.Since(start)))
		})
	}
	start := time.Now()
	h := newHarness(b, directory, genesis, Options{Executor: runJob})
	genesisTime := time.Since(start)
	genesis.Accounts = nil
	if *benchmarkControls {
		addSchemeControls(h, genesis)
	}
	if *benchmarkHolds > 0 {
		h.commitInput(source.buildHolds(*benchmarkHolds))
	}
	runPipeline(h, source, *benchmarkIDs / *benchmarkBlockSize)
	var durations []time.Duration
	for b.Loop() {
		durations = append(durations, runPipeline(h, source, 100)...)
	}
	jobs.Wait()
	var total time.Duration
	for _, duration := range durations {
		total += duration
	}
	slices.Sort(durations)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(total)/float64(len(durations)**benchmarkBlockSize), "ns/transfer")
	b.ReportMetric(float64(jobNanoseconds.Load())/float64(source.created), "background-ns/transfer")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1e3, "p99-ms/block")
	b.ReportMetric(durations[len(durations)-1].Seconds()*1e3, "max-ms/block")
	b.ReportMetric(measureLiveHeap()/1e6, "heap-MB")
	b.ReportMetric(float64(h.GetStatistics().IDs.RunCount), "runs")
	b.ReportMetric(genesisTime.Seconds(), "genesis-s")
	require.NoError(b, h.Close())

	start = time.Now()
	reopened, err := Open(directory, genesis, h.chainID, Options{})
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds(), "open-s")
	require.NoError(b, reopened.Close())
}

// BenchmarkProofs measures the name index, the first block of protocol 2, and proofs between blocks of transfers.
func BenchmarkProofs(b *testing.B) {
	genesis, random := ledgertest.NewGenesis(benchmarkFirmCount, *benchmarkAccounts), rand.New(rand.NewPCG(1, 2))
	genesis.Parameters.ProtocolVersion = chain.ProtocolV1
	h := newHarness(b, disk.NewMemory(), genesis, Options{})
	measureMs := func(action func()) float64 {
		start := time.Now()
		action()
		return time.Since(start).Seconds() * 1e3
	}
	metrics := map[string]float64{"ns/op": 0, "index-ms": measureMs(h.runJobs)}
	activation := governance.Action{Kind: governance.ActivateProtocol, Value: chain.ProtocolV2, Height: 10}
	vote, err := ledgertest.BuildGovernance(h.chainID, "vote", h.timeMs, benchmarkFirmCount, nil, activation)
	require.NoError(b, err)
	h.submit(firmA, vote)
	h.commitUntil(activation.Height - 1)
	metrics["activation-ms"] = measureMs(func() { h.commitInput(Input{}) })

	source := newTransferSource(genesis, random)
	var proof Proof
	totals := map[string]float64{}
	for b.Loop() {
		h.timeMs = ledgertest.StartTimeMs + 10_000
		h.commitInput(source.buildInput(h.GetHeight() + 1))
		name := ledgertest.GetAccountName(random.IntN(*benchmarkAccounts), benchmarkFirmCount)
		totals["account-ms"] += measureMs(func() { proof, _ = h.ProveAccount(name) })
		totals["account-B"] += float64(len(proof.Encoded))
		totals["verify-ms"] += measureMs(func() { _, _, err = chain.VerifyAccount(proof.Header, name, proof.Encoded) })
		require.NoError(b, err)
		totals["page-ms"] += measureMs(func() { proof, _ = h.ProveAccounts("", name, 1000) })
		totals["page-B"] += float64(len(proof.Encoded))
		totals["list-ms"] += measureMs(func() { h.ListAccounts("", name, 1000) })
		openings := make([]chain.Operation, 100)
		for index := range openings {
			openings[index] = buildOpening(fmt.Sprintf("%s/account-%dx", firmA, random.Int64()))
		}
		input := Input{Batches: []*chain.Batch{buildBatch(firmA, openings...)}}
		totals["100-openings-ms"] += measureMs(func() { h.commitInput(input) })
	}
	for unit, total := range totals {
		metrics[unit] = total / float64(b.N)
	}
	for unit, value := range metrics {
		b.ReportMetric(value, unit)
	}
}

// BenchmarkHolds opens 50,000 holds in blocks of 1,000, and lets them expire.
func BenchmarkHolds(b *testing.B) {
	for _, protocolVersion := range []uint32{chain.ProtocolV2, chain.ProtocolV3} {
		b.Run(fmt.Sprint("protocol ", protocolVersion), func(b *testing.B) {
			const holdCount, blockHolds = 50_000, 1000
			genesis := ledgertest.NewGenesis(benchmarkFirmCount, *benchmarkAccounts)
			genesis.Parameters.ProtocolVersion = protocolVersion
			source := newTransferSource(genesis, rand.New(rand.NewPCG(1, 2)))
			source.zipf = rand.NewZipf(source.random, 1.01, 100, uint64(*benchmarkAccounts-1))
			holds := source.buildHolds(holdCount).Batches
			for b.Loop() {
				h := newHarness(b, disk.NewMemory(), genesis, Options{})
				heapBytes, start := measureLiveHeap(), time.Now()
				for batches := range slices.Chunk(holds, blockHolds) {
					h.timeMs = ledgertest.StartTimeMs
					h.commitInput(Input{Batches: batches})
				}
				b.ReportMetric(float64(time.Since(start))/holdCount, "ns/opening")
				b.ReportMetric((measureLiveHeap()-heapBytes)/holdCount, "B/open-hold")
				h.timeMs += chain.MaxExpiryMs
				start = time.Now()
				for hasBacklog := true; hasBacklog; {
					hasBacklog = h.commitInput(Input{}).HasUnreleasedHolds
				}
				b.ReportMetric(float64(time.Since(start))/holdCount, "ns/expiry")
			}
		})
	}
}
