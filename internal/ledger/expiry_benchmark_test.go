package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// BenchmarkFirstBlockAfterAnExpiry times the block in which 130,000 holds have expired.
func BenchmarkFirstBlockAfterAnExpiry(b *testing.B) {
	genesis := ledgertest.NewGenesis(benchmarkFirmCount, *benchmarkAccounts)
	holds := newTransferSource(genesis, rand.New(rand.NewPCG(1, 2))).buildHolds(130_000).Batches
	for b.Loop() {
		h := newHarness(b, disk.NewMemory(), genesis, Options{})
		for batches := range slices.Chunk(holds, 1000) {
			h.timeMs = ledgertest.StartTimeMs
			h.commitInput(Input{Batches: batches})
		}
		h.timeMs += chain.MaxExpiryMs
		start := time.Now()
		h.commitInput(Input{})
		b.ReportMetric(time.Since(start).Seconds()*1e3, "ms/block")
	}
}
