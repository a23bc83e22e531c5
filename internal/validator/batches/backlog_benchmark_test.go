package batches

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/quota"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

type acceptingVerifier struct{}

func (acceptingVerifier) VerifyEach(checks []chain.SignatureCheck) []bool {
	return slices.Repeat([]bool{true}, len(checks))
}

// unlimitedRegistry admits any backlog.
type unlimitedRegistry struct{ Registry }

func (r unlimitedRegistry) CheckPending(batch *chain.Batch, _ quota.Cost) error {
	return r.Registry.CheckPending(batch, quota.Cost{})
}

// backlogFixture keeps a constant backlog of singly signed transfers, and measures the time of the validator's thread.
type backlogFixture struct {
	*fixture
	t           testing.TB
	templates   []*chain.Batch
	batchNumber uint64
	// excludedTime is that of the background jobs and of the fixture's own work.
	excludedTime time.Duration
}

const batchesPerHeight = 500

func newBacklogFixture(t testing.TB, pendingCount int) *backlogFixture {
	const siteCount, siteSize = 12, 1
	f := &backlogFixture{fixture: newFixtureOfSites(t, siteCount, siteSize), t: t}
	f.View.Epoch.Parameters.MaxBlockBytes = chain.MaxBlockBytesLimit
	f.Env.Verifier = acceptingVerifier{}
	f.pool.registry = unlimitedRegistry{f.pool.registry}
	runAsync := f.Env.RunAsync
	f.Env.RunAsync = func(job func() func(component.View)) {
		runAsync(func() func(component.View) {
			defer f.excludeTimeSince(time.Now())
			return job()
		})
	}
	for index := range siteCount * siteSize {
		f.templates = append(f.templates, f.SignBatch(index, "transfer"))
	}
	f.admission.RecordCommit(f.View, nil, 0) // The first commit sets the epoch, which discards earlier reports.
	for range pendingCount / batchesPerHeight {
		f.receiveHeightOfBatches()
	}
	require.Equal(t, pendingCount, f.countPooled())
	return f
}

func (f *backlogFixture) excludeTimeSince(start time.Time) { f.excludedTime += time.Since(start) }

// buildMessages returns new batches, which differ only in their signatures, and the report of them.
func (f *backlogFixture) buildMessages() (batches *wire.Batches, report *wire.Inventory) {
	defer f.excludeTimeSince(time.Now())
	batches, report = new(wire.Batches), new(wire.Inventory)
	for index := range batchesPerHeight {
		f.batchNumber++
		encoded := slices.Clone(f.templates[index%len(f.templates)].Encoded)
		binary.BigEndian.PutUint64(encoded[len(encoded)-8:], f.batchNumber)
		batch, err := chain.DecodeBatch(encoded)
		require.NoError(f.t, err)
		batches.Encoded = append(batches.Encoded, encoded)
		report.ShortIDs = append(report.ShortIDs, batch.GetShortID())
	}
	return batches, report
}

func (f *backlogFixture) receiveHeightOfBatches() {
	f.View.Now += reportInterval - gatherDelay
	batches, report := f.buildMessages()
	f.receiver.HandleBatches(f.View, f.sender, batches, nil)
	f.View.Now += gatherDelay
	f.receiver.Advance(f.View)
	f.RunJobs()
	for _, peer := range f.pool.peers.ListPeers() {
		f.reporter.HandleInventory(f.View, peer, report)
	}
	f.pool.RecordProposal(f.View.Now, f.View.Now, 1)
	f.reporter.Advance(f.View, func(component.View) []int { return []int{1} })
	defer f.excludeTimeSince(time.Now())
	f.TakeSent()
}

// runHeight receives, reports, selects and commits batchesPerHeight batches, and returns the thread's time for that.
func (f *backlogFixture) runHeight() time.Duration {
	start, excludedBefore := time.Now(), f.excludedTime
	f.receiveHeightOfBatches()
	f.View.Height++
	hasWork := f.pool.HasEligible(Eligibility{}, func(*chain.Batch) bool { return false })
	maxBytes := batchesPerHeight * len(f.templates[0].Encoded)
	selected := f.pool.SelectBatches(f.View, f.View.Height, maxBytes, Eligibility{}, acceptBatch)
	f.admission.RecordCommit(f.View, selected, 0)
	f.pool.RunTick(f.View.Now)
	elapsed := time.Since(start) - (f.excludedTime - excludedBefore)
	require.False(f.t, hasWork)
	require.Len(f.t, selected, batchesPerHeight)
	return elapsed
}

func BenchmarkThreadTimePerBatch(b *testing.B) {
	for _, pendingCount := range []int{1000, 10_000, 50_000, 200_000} {
		b.Run(fmt.Sprint("pending=", pendingCount), func(b *testing.B) {
			f := newBacklogFixture(b, pendingCount)
			var times []time.Duration
			for b.Loop() {
				times = append(times, f.runHeight())
			}
			slices.Sort(times)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(times[len(times)/2])/batchesPerHeight, "median-ns/batch")
			b.ReportMetric(float64(times[len(times)-1])/batchesPerHeight, "max-ns/batch")
		})
	}
}
