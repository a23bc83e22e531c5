package batches

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// signLargeBatches returns batchCount batches of the firm with index, each of about 10 KB.
func (f *fixture) signLargeBatches(t *testing.T, index, batchCount int) (batches []*chain.Batch) {
	for number := range batchCount {
		template := f.SignBatch(index, "template")
		operations := make([]chain.Operation, 20)
		for offset := range operations {
			operations[offset] = template.Operations[0]
			operations[offset].ID = fmt.Sprint("transfer-", f.View.Now.Milliseconds(), "-", number, "-", offset)
			operations[offset].Memo = strings.Repeat("m", 400)
		}
		key := ledgertest.GetPaymentKey(template.Signer)
		batch, err := ledgertest.SignLatestBatch(template.ChainID, template.Signer, key, template.DeadlineMs, operations)
		require.NoError(t, err)
		batches = append(batches, batch)
	}
	return batches
}

func (f *fixture) poolBatches(batches ...*chain.Batch) {
	f.receiveBatches(wire.NewBatches(batches).Encoded...)
}

func (f *fixture) receiveReport(reporter int, batches ...*chain.Batch) {
	message := new(wire.Inventory)
	for _, batch := range batches {
		message.ShortIDs = append(message.ShortIDs, batch.GetShortID())
	}
	f.reporter.HandleInventory(f.View, f.pool.peers.Mesh.FindMember(reporter), message)
}

func acceptBatch(*chain.Batch) bool { return true }

func (f *fixture) countSelected() int {
	return len(f.pool.SelectBatches(f.View, 1, f.View.Epoch.Parameters.MaxBlockBytes, Eligibility{}, acceptBatch))
}

// runRound advances the clock by delay, and returns what the reporter then sends. Validator 1 is the next proposer.
func (f *fixture) runRound(delay time.Duration) []componenttest.SentMessage {
	f.View.Now += delay
	f.reporter.Advance(f.View, func(component.View) []int { return []int{1} })
	return f.TakeSent()
}

func TestBlockTakesABoundedAmountOfEachSignerUntilAQuorumHasReported(t *testing.T) {
	f := newFixture(t)
	large := f.signLargeBatches(t, 1, 20)
	f.poolBatches(append(large, f.SignBatch(2, "small"))...)
	allowedCount := maxUnconfirmedBytes/len(large[0].Encoded) + 1
	require.Equal(t, allowedCount, f.countSelected())
	f.receiveReport(1, large...)
	f.receiveReport(1, large...)
	require.Equal(t, allowedCount, f.countSelected(), "a repeated report counts once")
	f.receiveReport(2, large...)
	require.Equal(t, len(large)+1, f.countSelected())
}

func TestSilentValidatorsOnlyDelayLargeBatches(t *testing.T) {
	f := newFixture(t)
	large := f.signLargeBatches(t, 1, 20)
	f.poolBatches(large...)
	f.receiveReport(1, large...)
	require.Less(t, f.countSelected(), len(large))
	f.View.Now += confirmationTimeout / 3
	require.Equal(t, len(large), f.countSelected())
}

func TestBacklogThatExceedsAllOthersWaitsForTheLastSite(t *testing.T) {
	for name, release := range map[string]func(f *fixture, backlog []*chain.Batch){
		"it reports":  func(f *fixture, backlog []*chain.Batch) { f.receiveReport(3, backlog...) },
		"time passes": func(f *fixture, _ []*chain.Batch) { f.View.Now += confirmationTimeout / 4 },
		"it is down": func(f *fixture, _ []*chain.Batch) {
			f.pool.peers.RemovePeer(f.sender)
			f.pool.peers.UpdateRelays(f.View, nil)
		},
		"others have a backlog too": func(f *fixture, _ []*chain.Batch) { f.poolBatches(f.signLargeBatches(t, 2, 20)...) },
	} {
		f := newFixture(t)
		backlog := f.signLargeBatches(t, 1, 40)
		f.poolBatches(backlog...)
		f.receiveReport(1, backlog...)
		f.receiveReport(2, backlog...)
		require.Equal(t, maxUnconfirmedBytes/len(backlog[0].Encoded), f.countSelected(), name)
		release(f, backlog)
		require.GreaterOrEqual(t, f.countSelected(), len(backlog), name)
	}
}

func TestSignerOfALateBatchHasNoAllowanceForAWhile(t *testing.T) {
	f := newFixture(t)
	hidden := f.SignBatch(1, "hidden")
	assembly := f.pool.OpenAssembly()
	assembly.SetManifest(f.BuildChain(hidden)[0].Manifest)
	assembly.LateAt.Set(f.View.Now)
	f.poolBatches(hidden, f.SignBatch(2, "other"))
	require.Equal(t, 1, f.pool.CountMarkedSigners(f.View.Now))
	require.Equal(t, 1, f.countSelected())
	f.View.Now += firstMarkDuration
	require.Equal(t, 2, f.countSelected())
}

func TestBatchOmittedDuringAMarkRenewsItOnlyIfTheProposersSiteLacksTheBatch(t *testing.T) {
	for name, test := range map[string]struct{ proposer, reporter, expectedMarkCount int }{
		"the proposer has reported it": {proposer: 1, reporter: 1},
		"the proposer is local":        {proposer: 0, reporter: 3},
		"only another site holds it":   {proposer: 1, reporter: 3, expectedMarkCount: 1},
		"the proposer is no validator": {proposer: 4, reporter: 3, expectedMarkCount: 1},
	} {
		f := newFixture(t)
		batch := f.SignBatch(2, "omitted")
		f.pool.penalizeSigner(f.View.Now, batch.Signer)
		f.poolBatches(batch)
		f.receiveReport(test.reporter, batch)
		f.View.Now += firstMarkDuration
		f.pool.RecordProposal(f.View.Now, f.View.Now, test.proposer)
		reports, _ := componenttest.ListMessages[*wire.Inventory](f.runRound(reportInterval))
		require.NotEmpty(t, reports, name)
		require.Equal(t, test.expectedMarkCount, f.pool.CountMarkedSigners(f.View.Now), name)
	}
}

func TestOnlyBatchesThatNeedAConfirmationAreReportedAndEachOncePerPeer(t *testing.T) {
	f := newFixture(t)
	small := f.SignBatch(2, "small")
	f.poolBatches(small)
	require.Empty(t, f.runRound(0))

	large := f.signLargeBatches(t, 1, 30)
	f.poolBatches(large...)
	reports, receivers := componenttest.ListMessages[*wire.Inventory](f.runRound(0))
	require.Contains(t, receivers, ledgertest.GetFirmName(1))
	require.Len(t, reports[0].ShortIDs, len(large))
	require.Empty(t, f.runRound(reportInterval))

	f.pool.RecordProposal(f.View.Now, f.View.Now, 1)
	reports, _ = componenttest.ListMessages[*wire.Inventory](f.runRound(reportInterval))
	require.Equal(t, []chain.ShortID{small.GetShortID()}, reports[0].ShortIDs, "a proposal has passed it over")
}

func TestUnderAFixedCadenceASignerIsReportedBeforeItExceedsItsAllowance(t *testing.T) {
	f := newFixture(t)
	f.View.Epoch.Parameters.MinBlockIntervalMs = 2000
	large := f.signLargeBatches(t, 1, 40)
	f.poolBatches(large...)
	require.Less(t, f.countSelected(), len(large))
	reports, _ := componenttest.ListMessages[*wire.Inventory](f.runRound(time.Millisecond))
	require.NotEmpty(t, reports)
	require.Len(t, reports[0].ShortIDs, len(large))
	require.Zero(t, f.pool.CountMarkedSigners(f.View.Now))
}

func TestReportedBatchIsPulledFromOneHolderAtATimeUntilItArrives(t *testing.T) {
	f := newFixtureOfSites(t, 1, 4)
	f.pool.peers.UpdateRelays(f.View, chain.Bitmap{0b1110}) // The others are excluded, so this validator is the hub.
	batch := f.SignBatch(1, "missing")
	for reporter := 1; reporter <= 3; reporter++ {
		f.receiveReport(reporter, batch)
	}
	listSources := func(delay time.Duration) []string {
		_, sources := componenttest.ListMessages[*wire.Pull](f.runRound(delay))
		return sources
	}
	require.Empty(t, listSources(pullDelay/2), "the batch may be on its way")
	require.Equal(t, []string{ledgertest.GetFirmName(1)}, listSources(pullDelay/2))
	require.Empty(t, listSources(reportInterval))
	require.Equal(t, []string{ledgertest.GetFirmName(2)}, listSources(pullDelay))
	f.poolBatches(batch)
	require.Empty(t, listSources(2*pullDelay))

	f.reporter.AnswerPull(f.View.Now, f.sender, &wire.Pull{ShortIDs: []chain.ShortID{1, batch.GetShortID()}})
	answers, _ := componenttest.ListMessages[*wire.Batches](f.TakeSent())
	require.Equal(t, [][]byte{batch.Encoded}, answers[0].Encoded)
}

func TestOnlyAPulledBatchIsReturnedForTheLocalSite(t *testing.T) {
	f := newFixture(t)
	pulled, pushed := f.SignBatch(1, "pulled"), f.SignBatch(1, "pushed")
	f.receiveReport(len(f.View.Epoch.Validators)-1, pulled)
	require.NotEmpty(t, f.runRound(pullDelay))
	f.pool.IsProposerSoon = true // Verification is then immediate.
	f.receiver.HandleBatches(f.View, f.sender, wire.NewBatches([]*chain.Batch{pulled, pushed}), nil)
	require.Equal(t, []chain.Hash{pulled.ID}, chain.ListBatchIDs(f.receiver.Advance(f.View).Pulled))
	require.Empty(t, f.receiver.Advance(f.View))
}

func TestFalseReportsTakeBoundedMemoryAndExpire(t *testing.T) {
	f := newFixture(t)
	for id := range chain.ShortID(10 * wire.MaxListedIDs) {
		f.reporter.HandleInventory(f.View, f.sender, &wire.Inventory{ShortIDs: []chain.ShortID{id}})
	}
	f.receiveReport(1, f.SignBatch(1, "honest"))
	require.Len(t, f.pool.missing, maxReportedIDs+1)
	f.runRound(confirmationTimeout)
	require.Empty(t, f.pool.missing)
	require.Empty(t, f.reporter.byReporter[f.sender.Name].batches)
}

func TestOnlyAHubReportsForItsSite(t *testing.T) {
	const siteCount, siteSize = 3, 4
	f := newFixtureOfSites(t, siteCount, siteSize)
	large := f.signLargeBatches(t, 1, 20)
	f.poolBatches(large...)
	for index := siteSize; index < siteCount*siteSize; index++ {
		if !f.pool.isHub(index/siteSize, index) {
			f.receiveReport(index, large...)
		}
	}
	require.Less(t, f.countSelected(), len(large))
	for site := 1; site < siteCount; site++ {
		f.receiveReport(f.pool.peers.Mesh.ListHubs(site)[0], large...)
	}
	require.Equal(t, len(large), f.countSelected())
}

func TestValidatorThatIsNoHubReportsOnlyInsideItsSite(t *testing.T) {
	const siteSize = 6
	f := newFixtureOfSites(t, 2, siteSize)
	f.poolBatches(f.signLargeBatches(t, 1, 30)...)
	for f.pool.isHub(0, 0) {
		f.View.Now += pullDelay
	}
	f.reporter.Advance(f.View, func(component.View) []int { return []int{siteSize} })
	_, receivers := componenttest.ListMessages[*wire.Inventory](f.TakeSent())
	hubs := f.pool.peers.Mesh.ListHubs(0)
	require.ElementsMatch(t, []string{ledgertest.GetFirmName(hubs[0]), ledgertest.GetFirmName(hubs[1])}, receivers)
}

func TestValidatorThatIsNoHubPullsNothing(t *testing.T) {
	f := newFixtureOfSites(t, 1, 4)
	f.pool.peers.UpdateRelays(f.View, chain.Bitmap{1})
	f.receiveReport(1, f.SignBatch(1, "missing"))
	require.Empty(t, f.runRound(pullDelay))
}

func TestRoundOfPullsIsBoundedAndSharedAmongReporters(t *testing.T) {
	f := newFixture(t)
	pooled := f.signLargeBatches(t, 1, 1)[0]
	f.poolBatches(pooled)
	for id := range chain.ShortID(wire.MaxListedIDs) {
		f.reporter.HandleInventory(f.View, f.sender, &wire.Inventory{ShortIDs: []chain.ShortID{id}})
	}
	f.receiveReport(1, f.SignBatch(1, "honest"))
	pulls, sources := componenttest.ListMessages[*wire.Pull](f.runRound(pullDelay))
	require.Equal(t, []string{ledgertest.GetFirmName(1), f.sender.Name}, sources)
	require.Less(t, len(pulls[1].ShortIDs)*len(pooled.Encoded), pullBytesPerRound)
}

func TestHighLoadKeepsEvenASmallBatchOutOfBlocksUntilItCanHaveArrived(t *testing.T) {
	f := newFixture(t)
	roundTrips := slices.Repeat([]time.Duration{100 * time.Millisecond}, len(f.View.Epoch.Sites))
	for _, peer := range f.pool.peers.ListPeers() {
		f.pool.peers.HandleProbe(f.View, peer, &wire.Probe{RoundTrips: roundTrips})
	}
	f.pool.peers.RunTick(f.View)
	require.NotNil(t, f.pool.addBatch(f.View, f.SignBatch(1, "usual load"), true, false))
	require.Equal(t, 1, f.countSelected())

	encoded := make([]byte, highLoadRate)
	f.admission.RecordCommit(f.View, []*chain.Batch{{Signer: "a", Encoded: encoded}, {Signer: "b", Encoded: encoded}}, 0)
	require.True(t, f.pool.IsHighLoad())
	require.NotNil(t, f.pool.addBatch(f.View, f.SignBatch(2, "high load"), true, false))
	require.Equal(t, 1, f.countSelected())
	f.View.Now += 2 * arrivalMargin
	require.Equal(t, 2, f.countSelected())
}

func TestBatchesOfALostProposalAreReported(t *testing.T) {
	f := newFixture(t)
	large := f.signLargeBatches(t, 1, 30)
	f.poolBatches(large...)
	assembly := f.pool.OpenAssembly()
	assembly.SetManifest(&chain.Manifest{BatchIDs: chain.ListBatchIDs(large[:10])})
	reports, _ := componenttest.ListMessages[*wire.Inventory](f.runRound(0))
	require.Len(t, reports[0].ShortIDs, 20)
	f.pool.CloseAssembly(assembly)
	reports, _ = componenttest.ListMessages[*wire.Inventory](f.runRound(reportInterval))
	require.Contains(t, reports[0].ShortIDs, large[0].GetShortID())
}

func TestBacklogOfOneSignerDelaysNoReportOfAnother(t *testing.T) {
	f := newFixture(t)
	for _, batch := range f.buildCancelBatches(t, 3*maxReportedIDs) {
		f.pool.addBatch(f.View, batch, true, false)
	}
	large := f.signLargeBatches(t, 2, 30)
	f.poolBatches(large...)
	var reported []chain.ShortID
	reports, receivers := componenttest.ListMessages[*wire.Inventory](f.runRound(0))
	for index, report := range reports {
		if receivers[index] == f.sender.Name {
			reported = append(reported, report.ShortIDs...)
		}
	}
	require.Len(t, reported, maxReportedIDs)
	require.Contains(t, reported, large[len(large)-1].GetShortID())
}
