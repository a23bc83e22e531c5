package fork

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// gapFixture is a validator with three peers, block 1 of protocol 4, and a gap above that block.
type gapFixture struct {
	*componenttest.Fixture
	t         *testing.T
	block     *chain.CommittedBlock
	blockLog  *blocklog.Store
	detector  *Detector
	connected []*peers.Peer
}

func newGapFixture(t *testing.T) *gapFixture {
	f := &gapFixture{Fixture: componenttest.New(t, 1, 4), t: t}
	parameters := f.View.Epoch.Parameters
	parameters.ProtocolVersion = chain.ProtocolV4
	epoch, err := chain.NewEpoch(0, 1, parameters, nil, f.View.Epoch.Validators)
	require.NoError(t, err)
	f.View.Epochs = chain.NewEpochHistory(f.Env.ChainID, epoch)
	f.View.AppliedHeight = 10
	for _, validator := range f.View.Epoch.Validators[1:] {
		peer := peers.NewDetachedPeer(f.Env, validator.Name)
		f.connected = append(f.connected, peer)
	}
	f.replaceBlockLog(nil, 10)
	f.restartDetector()
	f.runTick(0)
	return f
}

func (f *gapFixture) replaceBlockLog(batch *chain.Batch, snapshotHeight uint64) {
	var err error
	f.blockLog, err = blocklog.Open(disk.NewMemory(), f.Env.ChainID, blocklog.Options{})
	require.NoError(f.t, err)
	f.block = f.BuildChain(batch)[0]
	f.blockLog.AppendCommit(f.block, nil)
	require.NoError(f.t, f.blockLog.SkipTo(blocklog.Skip{Height: snapshotHeight}))
}

func (f *gapFixture) restartDetector() {
	log, err := Open(f.Disk, chain.Incarnation{})
	require.NoError(f.t, err)
	f.detector = NewDetector(f.Env, log, f.blockLog)
}

// runTick returns the unconfirmed height.
func (f *gapFixture) runTick(elapsed time.Duration) uint64 {
	f.RunJobs()
	f.View.Now += elapsed
	f.detector.confirmGaps(f.View, f.connected)
	require.NoError(f.t, f.Env.GetFailure())
	return f.detector.GetUnconfirmedHeight()
}

// deliverHashes answers for the first len(hashes) peers.
func (f *gapFixture) deliverHashes(hashes ...chain.Hash) {
	for index, hash := range hashes {
		response := &wire.BlockHashResponse{Height: f.detector.GetUnconfirmedHeight(), BlockHash: hash}
		f.detector.HandleBlockHashResponse(f.View, f.connected[index], response)
	}
}

func TestStoredConfirmationAppliesOnlyToTheComparedBlocks(t *testing.T) {
	for name, test := range map[string]struct {
		changeDisk     func(*gapFixture)
		expectedHeight uint64
	}{
		"no change":        {func(*gapFixture) {}, 0},
		"another block":    {func(f *gapFixture) { f.replaceBlockLog(f.SignBatch(0, "other"), 10) }, 1},
		"another snapshot": {func(f *gapFixture) { f.replaceBlockLog(nil, 20) }, 1},
		"damaged file": {func(f *gapFixture) {
			require.NoError(f.t, disk.ReplaceFile(f.Disk, confirmedGapsPath, []byte("damaged")))
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f := newGapFixture(t)
			f.deliverHashes(f.block.Certificate.BlockHash, f.block.Certificate.BlockHash)
			require.Zero(t, f.runTick(component.TickInterval))
			test.changeDisk(f)
			f.restartDetector()
			require.Equal(t, test.expectedHeight, f.detector.GetUnconfirmedHeight())
		})
	}
}

func TestImportedSnapshotInvalidatesTheStoredConfirmationsBelowIt(t *testing.T) {
	f := newGapFixture(t)
	zeroHashes := make([]chain.Hash, len(f.connected))
	f.deliverHashes(zeroHashes...)
	require.Zero(t, f.runTick(component.TickInterval))

	require.NoError(t, f.blockLog.SkipTo(blocklog.Skip{Height: 20}))
	f.restartDetector()
	require.EqualValues(t, 10, f.runTick(component.TickInterval))
	f.deliverHashes(zeroHashes...)
	require.EqualValues(t, 1, f.runTick(component.TickInterval))
}

func TestOnePeerWithoutEvidenceDelaysTheOnlyCopyByMaxHashRetries(t *testing.T) {
	for name, otherHashes := range map[string][]chain.Hash{"silent": nil, "false hash": {{1}}} {
		t.Run(name, func(t *testing.T) {
			f := newGapFixture(t)
			for range maxHashRetries {
				f.deliverHashes(append([]chain.Hash{{}, {}}, otherHashes...)...)
				require.EqualValues(t, 1, f.runTick(time.Hour), "a pause must count as one retry")
				tips, _ := componenttest.ListMessages[*wire.Tip](f.TakeSent())
				require.Len(t, tips, len(otherHashes))
			}
			require.Zero(t, f.runTick(hashRequestInterval))
		})
	}
}
