package catchup

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const chainHeight = 3

// fixture is a validator at genesis, with a server that holds a chain of chainHeight blocks.
type fixture struct {
	*componenttest.Fixture
	blocks     []*chain.CommittedBlock
	table      *peers.Table
	downloader *Downloader
	server     *Server
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Fixture: componenttest.New(t, 1, 4)}
	f.blocks = f.BuildChain(f.SignBatch(1, "transfer"), nil, nil)
	blockLog, err := blocklog.Open(f.Disk, f.Env.ChainID, blocklog.Options{})
	require.NoError(t, err)
	for _, block := range f.blocks {
		blockLog.AppendCommit(block, nil)
	}
	_, err = blockLog.Sync()
	require.NoError(t, err)
	f.table = peers.NewTable(f.Env, blockLog)
	f.table.Participation.UpdateEpoch(f.View)
	f.table.UpdateRelays(f.View, nil)
	for _, validator := range f.View.Epoch.Validators[1:] {
		f.table.AddPeer(f.View, validator.Name)
	}
	state := f.OpenLedger()
	f.downloader = NewDownloader(f.Env, f.table, state, 0)
	f.server = NewServer(f.Env, f, blockLog, state, slog.New(slog.DiscardHandler))
	return f
}

// reportState makes the first peerCount peers claim the blocks from baseHeight through height.
func (f *fixture) reportState(peerCount int, baseHeight, height uint64) {
	for _, p := range f.table.ListPeers()[:peerCount] {
		f.table.RecordFrame(f.View, p, height)
		f.table.HandleProbe(f.View, p, &wire.Probe{BaseHeight: baseHeight})
	}
	f.table.RunTick(f.View)
}

// requestFirstBlock returns the peer that the downloader asks for block 1 within the next second, or nil.
func (f *fixture) requestFirstBlock() *peers.Peer {
	for range 10 {
		f.downloader.RequestBlocks(f.View, false, false)
		f.View.Now += planInterval
		requests, names := componenttest.ListMessages[*wire.BlocksRequest](f.TakeSent())
		for index, request := range requests {
			if request.Height == 1 {
				return f.table.FindPeer(names[index])
			}
		}
	}
	return nil
}

// serveBlocks returns the answers of a server that has applied appliedHeight to a request for all blocks.
func (f *fixture) serveBlocks(appliedHeight uint64) []*wire.BlocksResponse {
	view := f.View
	view.AppliedHeight = appliedHeight
	f.server.AnswerBlockRequest(view, f.table.ListPeers()[0], &wire.BlocksRequest{Height: 1, Count: chainHeight})
	f.RunJobs()
	responses, _ := componenttest.ListMessages[*wire.BlocksResponse](f.TakeSent())
	return responses
}

func (f *fixture) takeBlock() *CheckedBlock {
	f.downloader.CheckBlocks(f.View)
	f.RunJobs()
	return f.downloader.TakeBlock(f.View)
}

func TestBlocksAreRequestedOnlyFromAPeerThatClaimsThemAndAfterTheGracePeriod(t *testing.T) {
	f := newFixture(t)
	require.Nil(t, f.requestFirstBlock())
	f.reportState(1, 1, chainHeight)
	f.downloader.RequestBlocks(f.View, true, false)
	require.Empty(t, componenttest.ListEvents[event.BlocksRequested](f.Fixture))
	source := f.requestFirstBlock()
	require.Same(t, f.table.ListPeers()[0], source)
	f.downloader.HandleResponse(f.View, source, f.serveBlocks(1)[0])
	require.Equal(t, f.blocks[0].Header, f.takeBlock().Block.Header)
}

func TestBlockWithoutItsCertificateIsRejectedAndRequestedFromAnotherPeer(t *testing.T) {
	for name, tamper := range map[string]func(f *fixture, block *wire.EncodedBlock){
		"malformed block": func(_ *fixture, block *wire.EncodedBlock) { block.Block = block.Block[1:] },
		"block of another height": func(f *fixture, block *wire.EncodedBlock) {
			block.Block, block.Certificate = codec.Encode(f.blocks[1].Block), codec.Encode(f.blocks[1].Certificate)
		},
		"no quorum": func(f *fixture, block *wire.EncodedBlock) {
			block.Certificate = codec.Encode(f.SignCertificate(f.blocks[0].Certificate.Ballot, 1, 2))
		},
	} {
		f := newFixture(t)
		f.reportState(3, 1, 1)
		source, response := f.requestFirstBlock(), f.serveBlocks(1)[0]
		tamper(f, &response.Blocks[0])
		f.downloader.HandleResponse(f.View, source, response)
		require.Nil(t, f.takeBlock(), name)
		require.Equal(t, source.Name, componenttest.ListEvents[event.DownloadRejected](f.Fixture)[0].Peer, name)
		nextSource := f.requestFirstBlock()
		require.NotNil(t, nextSource, name)
		require.NotEqual(t, source.Name, nextSource.Name, name)
	}
}

func TestUnrequestedBlocksAreIgnored(t *testing.T) {
	f := newFixture(t)
	f.downloader.HandleResponse(f.View, f.table.ListPeers()[0], f.serveBlocks(chainHeight)[0])
	require.Nil(t, f.takeBlock())
}

func TestServerSendsOnlyAppliedBlocksAndOnlyWithinThePeersBudget(t *testing.T) {
	f := newFixture(t)
	require.Len(t, f.serveBlocks(chainHeight - 1)[0].Blocks, chainHeight-1)
	f.table.ListPeers()[0].ChargeServedBytes(f.View.Now, 1<<30)
	require.Empty(t, f.serveBlocks(chainHeight))
}

func TestRequestBeyondThePeersBudgetIsAnsweredOnceTheBudgetAllows(t *testing.T) {
	f := newFixture(t)
	f.View.AppliedHeight = chainHeight
	peer, start := f.table.ListPeers()[0], f.View.Now
	const requestCount = 1000
	for range requestCount { // A downloader sends its next request when it has the last answer.
		responses := f.serveBlocks(chainHeight)
		if len(responses) == 0 {
			f.View.Now = f.Env.CaptureDeadline(func() { f.server.Advance(f.View) })
			f.server.Advance(f.View)
			f.RunJobs()
			responses, _ = componenttest.ListMessages[*wire.BlocksResponse](f.TakeSent())
		}
		require.Len(t, responses, 1)
	}
	const bytesPerSecond = 32 << 20
	require.InDelta(t, float64(requestCount*peers.RequestCostBytes)/bytesPerSecond, (f.View.Now - start).Seconds(), 0.2)
	require.True(t, peer.TryServe(f.View.Now, 1), "the download leaves room for other answers")
}

func TestPeerHasAtMostOneWaitingRequest(t *testing.T) {
	f := newFixture(t)
	f.table.ListPeers()[0].ChargeServedBytes(f.View.Now, 1<<30)
	for range 3 {
		require.Empty(t, f.serveBlocks(chainHeight))
	}
	f.View.Now += time.Minute
	f.server.Advance(f.View)
	f.RunJobs()
	responses, _ := componenttest.ListMessages[*wire.BlocksResponse](f.TakeSent())
	require.Len(t, responses, 1)
}

func TestBlockThatConsensusHoldsGetsTheGracePeriodAtAnyLag(t *testing.T) {
	f := newFixture(t)
	f.reportState(3, 1, 20)
	for _, delay := range []time.Duration{0, gracePeriod - time.Millisecond, time.Millisecond} {
		require.Empty(t, componenttest.ListEvents[event.BlocksRequested](f.Fixture))
		f.View.Now += delay
		f.downloader.RequestBlocks(f.View, true, false)
	}
	require.NotEmpty(t, componenttest.ListEvents[event.BlocksRequested](f.Fixture))
}

func TestSnapshotIsNeededOnlyIfOverOneThirdOfStakeHasPrunedTheNextOne(t *testing.T) {
	for name, test := range map[string]struct {
		prunedPeerCount int
		isArchive       bool
		expected        string
	}{
		"one peer":  {1, false, ""},
		"two peers": {2, false, "asking peers for a snapshot"},
		"archive":   {2, true, "asking peers for a snapshot"},
	} {
		f := newFixture(t)
		snapshots, err := NewSnapshots(f.Env, f.table, SnapshotConfig{
			Genesis: f.Genesis, BlockLog: f.server.blockLog, Ledger: f.OpenLedger(), IsArchive: test.isArchive,
		})
		f.reportState(test.prunedPeerCount, 50, 100)
		require.NoError(t, err)
		snapshots.RunTick(f.View)
		require.Empty(t, snapshots.DescribeProgress(f.View), name)
		f.View.Now += progressTimeout
		snapshots.RunTick(f.View)
		require.Equal(t, test.expected, snapshots.DescribeProgress(f.View), name)
	}
}

func TestUnsupportedEpochIsReportedOnlyIfAnHonestPeerHasPrunedTheNextBlock(t *testing.T) {
	for name, test := range map[string]struct {
		version     uint32
		prunedCount int
		isExpected  bool
	}{
		"later protocol":     {chain.LatestProtocolVersion + 1, 2, true},
		"supported protocol": {chain.LatestProtocolVersion, 2, false},
		"one peer's claim":   {chain.LatestProtocolVersion + 1, 1, false},
		"no snapshot needed": {chain.LatestProtocolVersion + 1, 0, false},
	} {
		f := newFixture(t)
		snapshots, err := NewSnapshots(f.Env, f.table, SnapshotConfig{
			Genesis: f.Genesis, BlockLog: f.server.blockLog, Ledger: f.OpenLedger(),
		})
		require.NoError(t, err)
		parameters := f.View.Epoch.Parameters
		parameters.ProtocolVersion = test.version
		epoch, err := chain.NewEpoch(1, 20, parameters, nil, f.View.Epoch.Validators)
		require.NoError(t, err)
		require.NoError(t, snapshots.Syncer.TrustChanges([]chain.EpochChange{{Epoch: epoch}}))
		f.reportState(test.prunedCount, 50, 100)
		snapshots.RunTick(f.View)
		f.View.Now += stallTimeout
		snapshots.RunTick(f.View)
		require.Equal(t, test.isExpected, snapshots.FindUnsupportedEpoch() != nil, name)
	}
}

func TestStalledValidatorAsksForASnapshotIfOnlyOnePeerIsAhead(t *testing.T) {
	f := newFixture(t)
	snapshots, err := NewSnapshots(f.Env, f.table, SnapshotConfig{
		Genesis: f.Genesis, BlockLog: f.server.blockLog, Ledger: f.OpenLedger(),
	})
	require.NoError(t, err)
	f.reportState(1, 50, 100)
	snapshots.RunTick(f.View)
	f.View.Now += stallTimeout - time.Millisecond
	require.Equal(t, snapshotNeed{}, snapshots.findNeed(f.View))
	f.View.Now += time.Millisecond
	require.Equal(t, snapshotNeed{minHeight: f.View.Height + 1, isFallback: true}, snapshots.findNeed(f.View))
}

func TestSnapshotIsRequestedEarlyOnlyIfNoPeerOfAConnectedQuorumServesTheNextBlock(t *testing.T) {
	for name, test := range map[string]struct {
		probedPeerCount, aheadPeerCount, refusalCount int
		isInFlight, isExpected                        bool
	}{
		"the only source refuses":  {probedPeerCount: 2, aheadPeerCount: 1, refusalCount: 1, isExpected: true},
		"both sources refuse":      {probedPeerCount: 2, aheadPeerCount: 2, refusalCount: 2, isExpected: true},
		"another source may serve": {probedPeerCount: 2, aheadPeerCount: 2, refusalCount: 1},
		"no quorum is connected":   {probedPeerCount: 1, aheadPeerCount: 1, refusalCount: 1},
		"the height is in flight":  {probedPeerCount: 2, aheadPeerCount: 1, refusalCount: 1, isInFlight: true},
	} {
		f := newFixture(t)
		snapshots, err := NewSnapshots(f.Env, f.table, SnapshotConfig{
			Genesis: f.Genesis, BlockLog: f.server.blockLog, Ledger: f.OpenLedger(),
		})
		require.NoError(t, err)
		claimedHeight := f.View.Height + f.Env.PipelineDepth
		if !test.isInFlight {
			claimedHeight++
		}
		f.reportState(test.probedPeerCount, 1, f.View.Height)
		f.reportState(test.aheadPeerCount, 1, claimedHeight)
		for _, p := range f.table.ListPeers()[:test.refusalCount] {
			f.downloader.HandleResponse(f.View, p, &wire.BlocksResponse{Height: f.View.Height + 1})
		}
		snapshots.RunTick(f.View)
		require.Zero(t, snapshots.findNeed(f.View), name)
		f.View.Now += progressTimeout
		var expected snapshotNeed
		if test.isExpected {
			expected = snapshotNeed{minHeight: claimedHeight, isFallback: true}
		}
		require.Equal(t, expected, snapshots.findNeed(f.View), name)
	}
}
