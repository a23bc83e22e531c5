package firmhistory

import (
	"context"
	iofs "io/fs"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const testParticipant = "corner"

// testState is a ledger at the last height of openBlockLog.
type testState struct {
	rules     atomic.Pointer[governance.State]
	mountains chain.MountainRange
}

func (s *testState) GetGovernance() (*governance.State, uint64) { return s.rules.Load(), 100 }

func (s *testState) GetMountainRange() chain.MountainRange { return s.mountains }

// setSponsor makes testParticipant a participant of sponsor, or removes it if sponsor is "".
func (s *testState) setSponsor(sponsor string) {
	rules := governance.NewState(ledgertest.NewGenesis(2, 0))
	if sponsor != "" {
		rules.Participants = []chain.Participant{{Name: testParticipant, Sponsor: sponsor}}
	}
	s.rules.Store(rules)
}

func newTestState(t *testing.T, blockLog *blocklog.Store, sponsor string) *testState {
	state := new(testState)
	state.setSponsor(sponsor)
	for height := uint64(1); height <= 100; height++ {
		certificate, err := blockLog.ReadCertificate(height)
		require.NoError(t, err)
		state.mountains = state.mountains.AppendBlock(height, certificate.BlockHash)
	}
	require.NoError(t, blockLog.MountainRange.Sync(state.mountains, nil))
	return state
}

func (s *testState) openHistory(fs disk.FS, options Options) *History {
	options.GetState = func() State { return s }
	history := openHistory(fs, options)
	history.UpdateMembers()
	return history
}

func pruneWithHistory(t *testing.T, history *History, blockLog *blocklog.Store, belowHeight uint64) {
	require.NoError(t, blockLog.Prune(history.SaveBlocks(t.Context(), blockLog, belowHeight)))
}

func requireComplete(t *testing.T, history *History, blockLog *blocklog.Store) {
	t.Helper()
	status := history.GetStatus(blockLog)
	require.Empty(t, status.Gaps)
	require.Empty(t, status.ParticipantGaps)
	require.Empty(t, status.Failure)
	require.Zero(t, status.DamagedSegments)
}

func TestLeadingGapsOfTheFirmAndOfItsParticipantsAreReported(t *testing.T) {
	blockLog := openBlockLog(t)
	state := newTestState(t, blockLog, testFirm)
	require.NoError(t, blockLog.Prune(30))
	history := state.openHistory(disk.NewMemory(), Options{})
	expected := []blocklog.Gap{{First: 1, Last: 29}}
	for _, belowHeight := range []uint64{30, 50} {
		pruneWithHistory(t, history, blockLog, belowHeight)
		status := history.GetStatus(blockLog)
		require.Equal(t, expected, status.Gaps)
		require.Equal(t, map[string][]blocklog.Gap{testParticipant: expected}, status.ParticipantGaps)
	}
	options := Options{FirstHeight: 30, ParticipantFirstHeights: map[string]uint64{testParticipant: 30}}
	requireComplete(t, state.openHistory(history.fs, options), blockLog)
}

func TestAcceptedGapConcernsOneMemberAndPreventsNoImport(t *testing.T) {
	blockLog, renamed := openBlockLog(t), disk.NewMemory()
	state := newTestState(t, blockLog, testFirm)
	pruneWithHistory(t, state.openHistory(renamed, Options{}), blockLog, 60)
	expected := []blocklog.Gap{{First: 1, Last: 59}}

	options := Options{ParticipantFirstHeights: map[string]uint64{testParticipant: 60}}
	status := state.openHistory(disk.NewMemory(), options).GetStatus(blockLog)
	require.Equal(t, expected, status.Gaps)
	require.Empty(t, status.ParticipantGaps)

	history := state.openHistory(disk.NewMemory(), Options{FirstHeight: 60})
	status = history.GetStatus(blockLog)
	require.Empty(t, status.Gaps)
	require.Equal(t, expected, status.ParticipantGaps[testParticipant])
	require.True(t, history.ImportSegments(t.Context(), blockLog, renamed))
	requireStoredBelow(t, history, 60)
}

func TestHistoryContinuesAfterARemovalAndBeforeAChangeOfSponsor(t *testing.T) {
	for _, laterSponsor := range []string{"", "firm-001"} {
		blockLog, fs := openBlockLog(t), disk.NewMemory()
		state := newTestState(t, blockLog, testFirm)
		history := state.openHistory(fs, Options{})
		pruneWithHistory(t, history, blockLog, 20)
		state.setSponsor(laterSponsor)
		pruneWithHistory(t, history, blockLog, 40)
		history = state.openHistory(fs, Options{})
		pruneWithHistory(t, history, blockLog, 60)
		require.Empty(t, history.getMember(testParticipant).listUnsaved(59))
		state.setSponsor(testFirm)
		history.UpdateMembers()
		requireComplete(t, history, blockLog)
	}
}

// restrictedFS denies access to the paths that start with prefix.
type restrictedFS struct {
	disk.FS
	prefix string
}

func (r *restrictedFS) checkAccess(name string) error {
	if r.prefix != "" && strings.HasPrefix(name, r.prefix) {
		return &iofs.PathError{Op: "open", Path: name, Err: iofs.ErrPermission}
	}
	return nil
}

func (r *restrictedFS) ListDirectory(name string) ([]string, error) {
	if err := r.checkAccess(name); err != nil {
		return nil, err
	}
	return r.FS.ListDirectory(name)
}

func (r *restrictedFS) MakeDirectory(name string) error {
	if err := r.checkAccess(name); err != nil {
		return err
	}
	return r.FS.MakeDirectory(name)
}

func TestUnusableDirectoryOfAParticipantCostsOnlyItsOwnHistory(t *testing.T) {
	blockLog := openBlockLog(t)
	fs := &restrictedFS{disk.NewMemory(), participantsDirectory + "/" + testParticipant}
	history := newTestState(t, blockLog, testFirm).openHistory(fs, Options{})
	for range maxDelayCount + 1 {
		pruneWithHistory(t, history, blockLog, 40)
	}
	status := history.GetStatus(blockLog)
	require.Empty(t, status.Gaps)
	require.Equal(t, []blocklog.Gap{{First: 1, Last: 39}}, status.ParticipantGaps[testParticipant])
	require.Contains(t, status.Failure, fs.prefix)
}

func TestUnreadableDayIsReportedUntilItIsReadable(t *testing.T) {
	blockLog, fs := openBlockLog(t), &restrictedFS{FS: disk.NewMemory()}
	pruneWithHistory(t, openHistory(fs, Options{}), blockLog, 60)
	fs.prefix = Directory + "/1970-01-02"
	history := openHistory(fs, Options{})
	pruneWithHistory(t, history, blockLog, 80)
	status := history.GetStatus(blockLog)
	require.Equal(t, []blocklog.Gap{{First: 24, Last: 47}}, status.Gaps)
	require.Contains(t, status.Failure, fs.prefix)
	require.ErrorIs(t, checkFiles(t, history, blockLog), iofs.ErrPermission)
	fs.prefix = ""
	history.findFiles(t.Context(), blockLog)
	requireComplete(t, history, blockLog)
}

func TestFullDiskDelaysNoPruningAndCostsOnlyPrunedBlocks(t *testing.T) {
	blockLog, hasRoom := openBlockLog(t), false
	history := openHistory(disk.NewMemory(), Options{HasDiskRoom: func(int64) bool { return hasRoom }})
	pruneWithHistory(t, history, blockLog, 10)
	require.Contains(t, history.GetStatus(blockLog).Failure, "the disk is almost full")
	hasRoom = true
	pruneWithHistory(t, history, blockLog, 30)
	status := history.GetStatus(blockLog)
	require.Equal(t, []blocklog.Gap{{First: 1, Last: 9}}, status.Gaps)
	require.Empty(t, status.Failure)
}

func TestImportCopiesOnlyTheCanonicalSegmentsOfARenamedDirectory(t *testing.T) {
	blockLog, orphanedLog, renamed := openBlockLog(t), openForkedBlockLog(t, 41), disk.NewMemory()
	earlier := newTestState(t, orphanedLog, testFirm).openHistory(renamed, Options{})
	earlier.SaveBlocks(t.Context(), orphanedLog, 41)
	earlier.SaveBlocks(t.Context(), orphanedLog, 60)
	state := newTestState(t, blockLog, testFirm)
	require.NoError(t, blockLog.Prune(60))
	history := state.openHistory(disk.NewMemory(), Options{})

	mountains := state.mountains
	state.mountains = chain.MountainRange{}
	require.False(t, history.ImportSegments(t.Context(), blockLog, renamed), "the ledger is behind")
	state.mountains = mountains
	require.True(t, history.ImportSegments(t.Context(), blockLog, renamed))
	status := history.GetStatus(blockLog)
	require.Equal(t, []blocklog.Gap{{First: 41, Last: 59}}, status.Gaps)
	require.Equal(t, status.Gaps, status.ParticipantGaps[testParticipant])

	copied := state.openHistory(renamed, Options{})
	require.ErrorContains(t, checkFiles(t, copied, blockLog), "another chain or branch")
	require.Equal(t, status.Gaps, copied.GetStatus(blockLog).Gaps)
}

func TestRunSavesAheadOfPruningInFewFilesAndRebuildsADamagedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blockLog, fs := openBlockLog(t), disk.NewMemory()
		history := newTestState(t, blockLog, testFirm).openHistory(fs, Options{})
		runFor := func(duration time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			history.Run(ctx, blockLog)
		}
		runFor(maxSaveDelay)
		for belowHeight := uint64(2); belowHeight < 20; belowHeight++ {
			pruneWithHistory(t, history, blockLog, belowHeight)
		}
		require.EqualValues(t, 100-savedBlockDepth, history.GetStatus(blockLog).LastHeight)
		files := history.getMember(testParticipant).listFiles()
		require.Len(t, files, 4, "one for each day")

		require.NoError(t, fs.FlipBit(files[1].getPath(), 800))
		runFor(maxSaveDelay)
		requireComplete(t, history, blockLog)
		require.EqualValues(t, 1, history.GetStatus(blockLog).RepairedSegments)

		// This damage follows the first check of a run, so only a repeated one finds it.
		time.AfterFunc(maxSaveDelay, func() { assert.NoError(t, fs.FlipBit(files[2].getPath(), 800)) })
		runFor(2 * maxSaveDelay)
		require.EqualValues(t, 2, history.GetStatus(blockLog).RepairedSegments)
		require.NoError(t, checkFiles(t, openHistory(fs, Options{}), blockLog))
	})
}

func TestHistoriesShareOneBoundThatDelaysNoPruning(t *testing.T) {
	blockLog, fs := openBlockLog(t), disk.NewMemory()
	state := newTestState(t, blockLog, testFirm)
	pruneWithHistory(t, state.openHistory(fs, Options{}), blockLog, 60)
	maxBytes := 2 * openHistory(fs, Options{}).GetStatus(blockLog).Bytes // The participant's is almost as large.
	history := state.openHistory(fs, Options{GetMaxTotalBytes: func() int64 { return maxBytes }})
	require.EqualValues(t, 70, history.SaveBlocks(t.Context(), blockLog, 70))
	require.Contains(t, history.GetStatus(blockLog).Failure, "disk_budget")
	maxBytes *= 2
	pruneWithHistory(t, history, blockLog, 70)
	requireComplete(t, history, blockLog)
}
