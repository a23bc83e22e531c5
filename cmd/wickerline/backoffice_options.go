package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/money"
)

const indexExtension = ".index"

// listCurrencies returns the genesis file's currencies and, if isOnline, those of the later verified epochs.
func (s *clientSession) listCurrencies(ctx context.Context, isOnline bool) (money.Currencies, error) {
	if isOnline {
		if _, err := s.FetchLatestEpoch(ctx); err != nil {
			return nil, fmt.Errorf("list currencies: %w", err)
		}
	}
	currencies := make(money.Currencies)
	for _, currency := range s.verifier.GetLatestEpoch().Currencies {
		currencies[currency.Code] = currency
	}
	return currencies, nil
}

// getFirmFilePath returns the path of a file that a firm keeps beside its profile.
func (o *clientOptions) getFirmFilePath(firm, extension string) string {
	return filepath.Join(filepath.Dir(cmp.Or(o.profilePath, os.Getenv(profileVariable))), firm+extension)
}

func isSameFile(path, otherPath string) bool {
	info, _ := os.Stat(path)
	otherInfo, _ := os.Stat(otherPath)
	return os.SameFile(info, otherInfo)
}

// startLockWait returns the context and the callback with which command waits for the lock of a file. Another
// process may hold it for a whole catch-up, so only an explicit --timeout ends the wait.
func (o *clientOptions) startLockWait(command *cobra.Command, path string) (ctx context.Context, onWait, stop func()) {
	ctx, stop = command.Context(), func() {}
	if command.Flags().Changed("timeout") {
		ctx, stop = context.WithTimeout(ctx, o.timeout)
	}
	return ctx, func() { command.PrintErrln("waiting for another process that uses", path) }, stop
}

// indexOptions holds the flags of the commands that read a firm's local index.
type indexOptions struct {
	clientOptions
	path, firm string
	isOffline  bool
}

// indexSession is a command's open index.
type indexSession struct {
	*clientSession
	command *cobra.Command
	options *indexOptions
	index   *history.Index
	path    string
	// connectErr says why Client is nil. A period that the index holds needs neither an endpoint nor a key.
	connectErr error
}

func (o *indexOptions) attachIndex(command *cobra.Command, run func(*indexSession, []string) error) *cobra.Command {
	o.isIndexShared = true
	o.addFlags(command)
	flags := command.Flags()
	flags.StringVar(&o.path, "index", "", "index `FILE` (default FIRM.index beside the profile)")
	flags.StringVar(&o.firm, "firm", "", "`NAME` of the firm whose accounts to index (default: the signer)")
	flags.BoolVar(&o.isOffline, "offline", false, "contact no validator, and answer as of the index's last block")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		o.reportRetries(command)
		session := &indexSession{command: command, options: o}
		var err error
		if session.clientSession, session.connectErr = o.connect(); session.connectErr == nil {
			defer session.Close()
		} else if session.clientSession, err = o.openOffline(); err != nil {
			return err
		} else {
			_ = session.loadKeyring() // The index already holds the details that it could decrypt.
		}
		if err := session.openIndex(); err != nil {
			return err
		}
		defer session.closeIndex()
		return run(session, arguments)
	}
	return command
}

func (s *indexSession) openIndex() error {
	firm, err := s.selectFirm(s.options.firm)
	if err != nil {
		return err
	}
	path := cmp.Or(s.options.path, s.options.getFirmFilePath(firm, indexExtension))
	s.path = path
	if _, err := os.Stat(path); err != nil && s.options.isOffline {
		return fmt.Errorf("--offline needs an index: %w", err)
	} else if err != nil {
		if err := s.checkFirmExists(s.command.Context(), firm, s.connectErr); err != nil {
			return err
		}
	}
	index, err := s.openIndexFile(firm)
	if err != nil {
		return err
	}
	if err := index.CheckIncarnation(s.verifier.GetIncarnation()); err != nil {
		return errors.Join(fmt.Errorf("open index %s: %w", path, err), index.Close())
	}
	if err := index.RestoreEpochs(s.verifier); err != nil {
		return errors.Join(err, index.Close())
	}
	s.index = index
	index.UseKeyring(s.keyring)
	return nil
}

func (s *indexSession) openIndexFile(firm string) (*history.Index, error) {
	startLockWait := func() (context.Context, func(), func()) { return s.options.startLockWait(s.command, s.path) }
	if s.options.isIndexShared {
		return history.OpenShared(s.path, s.verifier.GetChainID(), firm, startLockWait)
	}
	ctx, onWait, stop := startLockWait()
	defer stop()
	return history.Open(ctx, s.path, s.verifier.GetChainID(), firm, onWait)
}

// closeIndex ignores errors, since every update was synced.
func (s *indexSession) closeIndex() {
	if s.index != nil {
		_ = s.index.Close()
	}
}

// catchUp brings the index to a current block. If endMs is past, that block is also at or after it.
func (s *indexSession) catchUp(endMs int64) error {
	if state := s.index.GetState(); s.options.isOffline && state.Height < s.options.minHeight {
		return fmt.Errorf("the index ends at height %d, below --min-height %d", state.Height, s.options.minHeight)
	} else if s.options.isOffline {
		s.command.PrintErrf("offline: the index ends at height %d, at %s\n", state.Height, formatTimeMs(state.TimeMs))
		return nil
	}
	lastHeight, err := s.findLastHeight(endMs)
	if err != nil {
		return err
	}
	return s.readBlocks(lastHeight)
}

// findLastHeight returns the height for catchUp. The index may be closed.
func (s *indexSession) findLastHeight(endMs int64) (uint64, error) {
	if s.connectErr != nil {
		return 0, s.connectErr
	}
	s.AdvanceHeight(s.index.GetState().Height)
	ctx := s.command.Context()
	latest, err := s.GetCommit(ctx, 0)
	if err == nil && latest.Header.TimeMs+1 < endMs && endMs <= time.Now().UnixMilli() {
		latest, err = s.WaitForBlockTime(ctx, time.UnixMilli(endMs))
	}
	if err == nil {
		// A currency can be used in the block that adds it, before its epoch starts.
		_, err = s.FetchLatestEpoch(ctx)
	}
	if err != nil {
		return 0, err
	}
	return latest.Header.Height, nil
}

func (s *indexSession) buildSource() history.Source {
	progress := newProgressPrinter(s.command)
	onProgress := func(height, lastHeight uint64) {
		progress.printProgress("indexed %d of %d blocks", height, lastHeight)
	}
	return history.Source{Client: s.Client, Verifier: s.verifier, Genesis: s.genesis, OnProgress: onProgress}
}

func (s *indexSession) readBlocks(lastHeight uint64) error {
	return s.index.CatchUp(s.command.Context(), s.buildSource(), lastHeight)
}

// restoreUses completes a migrated index before its blocks are pruned, and saves the first import that wait.
func (s *indexSession) restoreUses() error {
	return s.index.RestoreUses(s.command.Context(), s.buildSource())
}

// catchUpUntil contacts the validators only while isHeld says that the index lacks something that a query needs.
func (s *indexSession) catchUpUntil(endMs int64, isHeld func() bool) error {
	if isHeld() && s.index.GetState().Height >= s.options.minHeight {
		return nil
	}
	err := s.catchUp(endMs)
	switch state := s.index.GetState(); {
	case err == nil || errors.Is(err, history.ErrDamaged) || !state.HasBalances || state.Height < s.options.minHeight:
		return err
	case isHeld():
		s.command.PrintErrln("the index holds the requested entries, but did not reach the latest block:",
			formatError(err))
		return nil
	default:
		return fmt.Errorf(
			"%w\nthe index ends at %s; ask for an earlier period, or pass --offline for an answer as of then",
			err, formatTimeMs(state.TimeMs))
	}
}

// findCurrency needs no validator, unless release 0.1.0 indexed a currency that governance added.
func (s *indexSession) findCurrency(code string) (client.Currency, error) {
	session := *s.clientSession
	if s.options.isOffline {
		session.Client = nil
	}
	return session.findCurrency(s.command.Context(), code)
}

func (s *indexSession) startAtSnapshot(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(s.command.Context(), func() { _ = file.Close() })() // Ctrl-C fails the next read.
	if err := s.index.StartAtSnapshot(file, s.genesis); err != nil {
		return fmt.Errorf("--snapshot %s: %w", path, err)
	}
	return nil
}

// periodOptions holds the flags that select a period.
type periodOptions struct{ from, to, zone string }

func (o *periodOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.from, "from", "",
		"first `DATE` (2027-01-31), or first instant in RFC 3339 (default: the start of the index)")
	command.Flags().StringVar(&o.to, "to", "",
		"last `DATE`, included, or the instant in RFC 3339 before which the period ends (default: now)")
	command.Flags().StringVar(&o.zone, "time-zone", "UTC",
		"`ZONE` of the dates and of a statement's times, such as Europe/Berlin")
}

// preparePeriod returns the requested period once the index can answer for it, and says so if it ends early.
func (o *periodOptions) preparePeriod(session *indexSession) (history.Period, error) {
	requested, err := history.ParsePeriod(o.from, o.to, o.zone)
	if err != nil {
		return requested, err
	}
	err = session.catchUpUntil(requested.ToMs, func() bool { return session.index.HoldsPeriod(requested) })
	if err != nil {
		return requested, err
	}
	period, err := session.index.LimitPeriod(requested)
	if err == nil && period.ToMs < requested.ToMs {
		session.command.PrintErrf("the period is not complete; this report ends at %s\n", formatTimeMs(period.ToMs))
	}
	return requested, err
}

// openForLookups opens the index, brings it as far up to date as the validators' blocks allow, and reports whether it
// has reached the latest. That time does not count toward the command's deadline, which gets a new context.
func (s *indexSession) openForLookups() (isCurrent bool, err error) {
	defer s.deadline.stopTimer(s.command)()
	if err := s.openIndex(); err != nil {
		return false, err
	}
	catchUpErr := s.catchUp(0)
	if catchUpErr != nil && !errors.Is(catchUpErr, client.ErrPruned) {
		return false, catchUpErr
	}
	return catchUpErr == nil, s.index.PrepareLookups()
}
