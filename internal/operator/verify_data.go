package operator

import (
	"context"
	"errors"
	"fmt"
	iofs "io/fs"
	"log/slog"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

const (
	// maxListedProblems bounds DataReport.Problems.
	maxListedProblems = 100
	blocksPerJob      = 256
	ledgerDirectory   = "ledger"
)

// DataReport is the result of VerifyData.
type DataReport struct {
	// LacksSigningLog is no problem only for a directory that no validator has used since a snapshot's import.
	LacksSigningLog bool `json:"signing_log_absent,omitempty"`
	// IsEndUncertain means that an earlier release has either crashed between two segments, or lost the last ones.
	IsEndUncertain bool `json:"end_uncertain,omitempty"`

	// FirstHeight exceeds LastHeight if no block is stored.
	FirstHeight      uint64   `json:"first_height"`
	LastHeight       uint64   `json:"last_height"`
	CheckpointHeight uint64   `json:"checkpoint_height"`
	ProblemCount     int      `json:"problem_count"`
	Problems         []string `json:"problems"`
	// Gaps are the heights that snapshots have skipped and backfill has not supplied. They are no damage.
	Gaps []blocklog.Gap `json:"gaps,omitempty"`
	// HistoryGaps are the heights that neither a history segment nor a block covers. A new index cannot read them here.
	HistoryGaps     []blocklog.Gap            `json:"history_gaps,omitempty"`
	ParticipantGaps map[string][]blocklog.Gap `json:"participant_history_gaps,omitempty"`
	// HashGaps are the heights whose hashes a snapshot has skipped and peers have not supplied. They are no damage.
	HashGaps []blocklog.Gap `json:"hash_gaps,omitempty"`
}

// dataVerifier is also the slog.Handler by which the stores report the damage that they repair when they open.
type dataVerifier struct {
	slog.Handler
	home     *home.Home
	fs       disk.FS
	verifier chain.Verifier
	// appliedHeight is a height that the block log has had, according to the signing log.
	appliedHeight uint64
	// rules and mountains are those of the ledger's checkpoint, or zero if it does not open.
	rules     *governance.State
	mountains chain.MountainRange

	mutex  sync.Mutex
	report DataReport
	// accessError is the first failure that says nothing about the data.
	accessError error
}

// VerifyData checks the data directory of a stopped validator, or a copy of one, and changes none of its data.
// It verifies each block's batches, results, certificate and link to its child, the ledger's files, the
// checksums of every frame, and that no file is missing. onProgress is called with the heights in increasing order.
func VerifyData(
	ctx context.Context,
	validatorHome *home.Home,
	onProgress func(height, lastHeight uint64),
) (DataReport, error) {
	directory, err := disk.OpenDirectoryReadOnly(validatorHome.DataDirectory)
	if errors.Is(err, disk.ErrLocked) {
		err = fmt.Errorf("stop the validator, or verify a snapshot of its file system; "+
			"a running one scans its blocks by itself and reports to wickerline diagnose: %w", err)
	}
	if err != nil {
		return DataReport{}, err
	}
	defer directory.Close()
	return VerifyFiles(ctx, directory, validatorHome, new(chain.Ed25519Verifier), onProgress)
}

// VerifyFiles is VerifyData for the data directory in fs.
func VerifyFiles(
	ctx context.Context,
	fs disk.FS,
	validatorHome *home.Home,
	verifier chain.Verifier,
	onProgress func(height, lastHeight uint64),
) (DataReport, error) {
	v := &dataVerifier{
		Handler: slog.DiscardHandler, home: validatorHome, fs: disk.NewOverlay(fs),
		verifier: verifier, report: DataReport{FirstHeight: 1, Problems: []string{}},
	}
	v.addProblems(v.verifyFileNames())
	_, err := v.fs.ListDirectory(signinglog.Directory)
	hasSigningDirectory := !errors.Is(err, iofs.ErrNotExist)
	if hasSigningDirectory {
		v.addProblems(v.verifySigningLog())
	}
	_, err = ledger.ResumeInstallation(v.fs, validatorHome.ChainID, func(header *chain.Header) (bool, error) {
		return blocklog.HasSkippedTo(v.fs, header)
	})
	v.addProblems(err)
	checkpoint, err := v.verifyLedger()
	v.addProblems(err)
	v.addProblems(v.verifyBlockLog(ctx, checkpoint, onProgress))
	if v.report.LacksSigningLog = !hasSigningDirectory; !hasSigningDirectory && !v.endsAtSnapshot(checkpoint) {
		v.addProblems(v.verifySigningLog())
	}
	return v.report, errors.Join(v.accessError, ctx.Err())
}

// endsAtSnapshot reports whether no block follows the last installed snapshot. After an import into an empty directory
// only the first start creates a signing log.
func (v *dataVerifier) endsAtSnapshot(checkpoint *chain.Header) bool {
	if checkpoint == nil || checkpoint.Height != v.report.LastHeight {
		return false
	}
	hasSkipped, err := blocklog.HasSkippedTo(v.fs, checkpoint)
	return hasSkipped && err == nil
}

func (v *dataVerifier) addProblems(err error) {
	if err == nil {
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.accessError == nil && errors.Is(err, iofs.ErrPermission) {
		v.accessError = fmt.Errorf("run the command as the owner of the data directory: %w", err)
	}
	for line := range strings.SplitSeq(err.Error(), "\n") {
		if v.report.ProblemCount++; v.report.ProblemCount <= maxListedProblems {
			v.report.Problems = append(v.report.Problems, line)
		}
	}
}

func (*dataVerifier) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelWarn
}

func (v *dataVerifier) Handle(_ context.Context, record slog.Record) error {
	problem := errors.New(record.Message)
	record.Attrs(func(attribute slog.Attr) bool {
		if cause, isError := attribute.Value.Any().(error); isError {
			problem = fmt.Errorf("%w: %w", problem, cause)
		} else {
			problem = fmt.Errorf("%w: %s", problem, attribute.Value)
		}
		return true
	})
	v.addProblems(problem)
	return nil
}

// verifyFileNames precedes the other checks, since opening a store creates what is missing.
func (v *dataVerifier) verifyFileNames() (problems error) {
	_, ledgerErr := v.fs.ListDirectory(ledgerDirectory)
	isEndUncertain, blocksErr := blocklog.CheckFileNames(v.fs)
	v.report.IsEndUncertain = isEndUncertain
	for _, result := range []struct {
		directory string
		err       error
	}{{blocklog.Directory, blocksErr}, {ledgerDirectory, ledgerErr}} {
		if errors.Is(result.err, iofs.ErrNotExist) {
			result.err = fmt.Errorf("%s/ is missing; a validator has it from its first start", result.directory)
		}
		problems = errors.Join(problems, result.err)
	}
	return problems
}

// checkpointRules is the firmhistory.State of a check. It has no mountain range, since a proof may write to that file.
type checkpointRules struct{ rules *governance.State }

func (c checkpointRules) GetGovernance() (*governance.State, uint64) { return c.rules, 0 }

func (checkpointRules) GetMountainRange() chain.MountainRange { return chain.MountainRange{} }

func (v *dataVerifier) verifyHistory(ctx context.Context, blocks *blocklog.Store) error {
	config := v.home.Config
	if config.Observer != nil {
		return nil
	}
	options := firmhistory.Options{
		Firm: config.Name, ChainID: v.home.ChainID, FirstHeight: config.Storage.HistoryFromHeight,
		ParticipantFirstHeights: config.Storage.ParticipantHistoryFromHeight,
	}
	if v.rules != nil {
		options.GetState = func() firmhistory.State { return checkpointRules{v.rules} }
	}
	history := firmhistory.Open(v.fs, options)
	history.UpdateMembers()
	problems := history.CheckFiles(ctx, blocks, func(int64, int64) {})
	status := history.GetStatus(blocks)
	v.report.HistoryGaps, v.report.ParticipantGaps = status.Gaps, status.ParticipantGaps
	return problems
}

func (v *dataVerifier) verifySigningLog() error {
	log, err := recordlog.Open(v.fs, signinglog.LogPath)
	if err != nil {
		return fmt.Errorf("signing log: %w", err)
	}
	if err := errors.Join(log.Scan(func(int64, []byte) error { return nil }), log.Close()); err != nil {
		return err
	}
	records, err := signinglog.Open(v.fs, v.home.GetIncarnationID(), signinglog.Options{AcceptsCopy: true})
	if err != nil {
		return err
	}
	v.appliedHeight = records.GetFloor()
	return records.Close()
}

// verifyLedger returns the header of the checkpoint's last block, or nil if it has none.
func (v *dataVerifier) verifyLedger() (*chain.Header, error) {
	state, err := ledger.Open(v.fs, v.home.Genesis, v.home.ChainID, ledger.Options{
		Logger: slog.New(v), Verifier: v.verifier, ReadGenesisAccounts: v.home.ReadAccounts,
		Executor: func(job func()) { job() },
	})
	if err != nil {
		return nil, err
	}
	var last *chain.Header
	if headers := state.GetRecentHeaders(); len(headers) > 0 {
		last = headers[len(headers)-1]
	}
	v.rules, v.report.CheckpointHeight = state.GetGovernance()
	v.mountains = state.GetMountainRange()
	return last, errors.Join(state.VerifyFiles(), state.Close())
}

func (v *dataVerifier) verifyBlockLog(
	ctx context.Context,
	checkpoint *chain.Header,
	onProgress func(uint64, uint64),
) error {
	blocks, err := blocklog.Open(v.fs, v.home.ChainID, blocklog.Options{Logger: slog.New(v)})
	if err != nil {
		return err
	}
	defer blocks.Close()
	base, last := blocks.GetRange()
	v.report.FirstHeight, v.report.LastHeight = base, last
	v.report.Gaps = blocks.ListGaps()
	v.addProblems(blocklog.CheckFrames(blocks, func() bool { return ctx.Err() != nil }))
	v.addProblems(v.verifyHistory(ctx, blocks))
	v.report.HashGaps, err = blocklog.CheckMountainRange(blocks, v.mountains, func() bool { return ctx.Err() != nil })
	v.addProblems(err)
	if last < v.appliedHeight {
		v.addProblems(fmt.Errorf("blocks %d to %d are missing, which the signing log records as applied",
			last+1, v.appliedHeight))
	}
	if height := v.report.CheckpointHeight; height > last || height+1 < base ||
		slices.ContainsFunc(v.report.Gaps, func(gap blocklog.Gap) bool { return gap.Last > height }) {
		v.addProblems(
			fmt.Errorf(
				"the ledger is at height %d, which the stored blocks %d to %d do not continue",
				height,
				base,
				last,
			),
		)
	} else if checkpoint != nil {
		if stored, err := blocks.ReadHeader(height); err == nil && stored.ComputeHash() != checkpoint.ComputeHash() {
			v.addProblems(fmt.Errorf("the ledger and the block log hold different blocks at height %d", height))
		}
	}
	epochs, err := blocks.BuildEpochHistory(v.home.Genesis)
	if err != nil {
		return err
	}
	var jobs errgroup.Group
	jobs.SetLimit(runtime.GOMAXPROCS(0))
	for first := base; first <= last && ctx.Err() == nil; first += blocksPerJob {
		onProgress(first, last)
		jobs.Go(func() error {
			v.verifyBlocks(blocks, epochs, first, min(first+blocksPerJob-1, last))
			return nil
		})
	}
	return jobs.Wait()
}

func (v *dataVerifier) verifyBlocks(blocks *blocklog.Store, epochs *chain.EpochHistory, first, last uint64) {
	child, _ := blocks.ReadHeader(last + 1) // The job of that height reports a failure.
	for height := last; height >= first; height-- {
		block, err := blocks.ReadStored(height)
		if err != nil {
			child = nil
		} else if child, err = block.Verify(v.home.ChainID, child, epochs, v.verifier); err != nil {
			err = fmt.Errorf("verify block %d: %w", height, err)
		}
		if !errors.Is(err, blocklog.ErrSkipped) {
			v.addProblems(err)
		}
	}
}
