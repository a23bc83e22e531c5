// Package firmindex opens and updates the firm's index for a command.
package firmindex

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
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/money"
)

const Extension = ".index"

// ListCurrencies returns the genesis file's currencies and, if isOnline, those of the later verified epochs.
func ListCurrencies(ctx context.Context, session *connection.Session, isOnline bool) (money.Currencies, error) {
	if isOnline {
		if _, err := session.FetchLatestEpoch(ctx); err != nil {
			return nil, fmt.Errorf("list currencies: %w", err)
		}
	}
	currencies := make(money.Currencies)
	for _, currency := range session.Verifier.GetLatestEpoch().Currencies {
		currencies[currency.Code] = currency
	}
	return currencies, nil
}

// GetFirmFilePath returns the path of a file that a firm keeps beside its profile.
func GetFirmFilePath(options *connection.Options, firm, extension string) string {
	return filepath.Join(filepath.Dir(cmp.Or(options.ProfilePath, os.Getenv(connection.ProfileVariable))),
		firm+extension)
}

// startLockWait returns the context and the callback with which command waits for the lock of a file. Another
// process may hold it for a whole catch-up, so only an explicit --timeout ends the wait.
func startLockWait(
	command *cobra.Command, options *connection.Options, path string,
) (ctx context.Context, onWait, stop func()) {
	ctx, stop = command.Context(), func() {}
	if command.Flags().Changed("timeout") {
		ctx, stop = context.WithTimeout(ctx, options.Timeout)
	}
	return ctx, func() { command.PrintErrln("waiting for another process that uses", path) }, stop
}

// Options holds the flags of the commands that read a firm's local index.
type Options struct {
	connection.Options
	path, firm string
	IsOffline  bool
}

// Session is a command's open index.
type Session struct {
	*connection.Session
	Command *cobra.Command
	Options *Options
	Index   *history.Index
	Path    string
	// connectErr says why Client is nil. A period that the index holds needs neither an endpoint nor a key.
	connectErr error
	// lastNotice keeps a command that reopens the index from repeating its notice.
	lastNotice string
}

func (o *Options) AttachIndex(command *cobra.Command, run func(*Session, []string) error) *cobra.Command {
	o.IsIndexShared = true
	o.AddFlags(command)
	flags := command.Flags()
	flags.StringVar(&o.path, "index", "", "index `FILE` (default FIRM.index beside the profile)")
	flags.StringVar(&o.firm, "firm", "", "`NAME` of the firm whose accounts to index (default: the signer)")
	flags.BoolVar(&o.IsOffline, "offline", false, "contact no validator, and answer as of the index's last block")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		o.ReportRetries(command)
		session := &Session{Command: command, Options: o}
		var err error
		if session.Session, session.connectErr = o.Connect(); session.connectErr == nil {
			defer session.Close()
		} else if session.Session, err = o.OpenOffline(); err != nil {
			return err
		} else {
			_ = session.LoadKeyring() // The index already holds the details that it could decrypt.
		}
		if err := session.OpenIndex(); err != nil {
			return err
		}
		defer session.CloseIndex()
		return run(session, arguments)
	}
	return command
}

func (s *Session) OpenIndex() error {
	firm, err := s.SelectFirm(s.Options.firm)
	if err != nil {
		return err
	}
	path := cmp.Or(s.Options.path, GetFirmFilePath(&s.Options.Options, firm, Extension))
	s.Path = path
	if _, err := os.Stat(path); err != nil && s.Options.IsOffline {
		return fmt.Errorf("--offline needs an index: %w", err)
	} else if err != nil {
		if err := s.CheckFirmExists(s.Command.Context(), firm, s.connectErr); err != nil {
			return err
		}
	}
	index, err := s.openIndexFile(firm)
	if err != nil {
		return err
	}
	if index.Notice != "" && index.Notice != s.lastNotice {
		s.lastNotice = index.Notice
		s.Command.PrintErrln(index.Notice)
	}
	if err := index.CheckIncarnation(s.Verifier.GetIncarnation()); err != nil {
		return errors.Join(fmt.Errorf("open index %s: %w", path, err), index.Close())
	}
	if err := index.RestoreEpochs(s.Verifier); err != nil {
		return errors.Join(err, index.Close())
	}
	s.Index = index
	index.UseKeyring(s.Keyring)
	return nil
}

func (s *Session) openIndexFile(firm string) (*history.Index, error) {
	startLockWait := func() (context.Context, func(),
		func()) {
		return startLockWait(s.Command, &s.Options.Options, s.Path)
	}
	if s.Options.IsIndexShared {
		return history.OpenShared(s.Path, s.Verifier.GetChainID(), firm, startLockWait)
	}
	ctx, onWait, stop := startLockWait()
	defer stop()
	return history.Open(ctx, s.Path, s.Verifier.GetChainID(), firm, onWait)
}

// CloseIndex ignores errors, since every update was synced.
func (s *Session) CloseIndex() {
	if s.Index != nil {
		_ = s.Index.Close()
	}
}

// CatchUp brings the index to a current block. If endMs is past, that block is also at or after it.
func (s *Session) CatchUp(endMs int64) error {
	if state := s.Index.GetState(); s.Options.IsOffline && state.Height < s.Options.MinHeight {
		return fmt.Errorf("the index ends at height %d, below --min-height %d", state.Height, s.Options.MinHeight)
	} else if s.Options.IsOffline {
		s.Command.PrintErrf("offline: the index ends at height %d, at %s\n", state.Height,
			display.FormatTimeMs(state.TimeMs))
		return s.warnOfUncheckedEntries(state)
	}
	lastHeight, err := s.FindLastHeight(endMs)
	if err != nil {
		return err
	}
	return s.IndexBlocks(lastHeight)
}

// warnOfUncheckedEntries fails instead if the index is known to lack entries.
func (s *Session) warnOfUncheckedEntries(state history.State) error {
	if state.UncheckedFromMs != 0 {
		s.Command.PrintErrf("its entries from %s on come from a validator's history, which may omit some\n",
			display.FormatTimeMs(max(state.UncheckedFromMs, state.StartMs)))
	}
	return state.CheckBalanced()
}

// FindLastHeight returns the height for catchUp. The index may be closed.
func (s *Session) FindLastHeight(endMs int64) (uint64, error) {
	if s.connectErr != nil {
		return 0, s.connectErr
	}
	s.AdvanceHeight(s.Index.GetState().Height)
	ctx := s.Command.Context()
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

func (s *Session) buildSource() history.Source {
	progress := display.NewProgressPrinter(s.Command)
	onProgress := func(height, lastHeight uint64) {
		progress.PrintProgress("indexed %d of %d blocks", height, lastHeight)
	}
	return history.Source{Client: s.Client, Verifier: s.Verifier, Genesis: s.Genesis, OnProgress: onProgress}
}

func (s *Session) IndexBlocks(lastHeight uint64) error {
	return s.Index.CatchUp(s.Command.Context(), s.buildSource(), lastHeight)
}

// RestoreUses completes a migrated index before its blocks are pruned, and saves the first import that wait.
func (s *Session) RestoreUses() error {
	return s.Index.RestoreUses(s.Command.Context(), s.buildSource())
}

// CatchUpUntil contacts the validators only while isHeld says that the index lacks something that a query needs.
func (s *Session) CatchUpUntil(endMs int64, isHeld func() bool) error {
	if isHeld() && s.Index.GetState().Height >= s.Options.MinHeight {
		return nil
	}
	err := s.CatchUp(endMs)
	switch state := s.Index.GetState(); {
	case err == nil || errors.Is(err, history.ErrDamaged) || !state.HasBalances || state.Height < s.Options.MinHeight:
		return err
	case isHeld():
		s.Command.PrintErrln("the index holds the requested entries, but did not reach the latest block:",
			display.FormatError(err))
		return nil
	case endMs != 0 && endMs <= state.TimeMs+1 && errors.Is(err, client.ErrPruned): // No balance is proven before a gap.
		s.Command.PrintErrf("the index stops at a gap after height %d, at %s\n", state.Height,
			display.FormatTimeMs(state.TimeMs))
		return s.warnOfUncheckedEntries(state)
	default:
		return fmt.Errorf(
			"%w\nthe index ends at %s; ask for an earlier period, or pass --offline for an answer as of then",
			err, display.FormatTimeMs(state.TimeMs))
	}
}

// FindCurrency needs no validator, unless release 0.1.0 indexed a currency that governance added.
func (s *Session) FindCurrency(code string) (client.Currency, error) {
	session := *s.Session
	if s.Options.IsOffline {
		session.Client = nil
	}
	return session.FindCurrency(s.Command.Context(), code)
}

func (s *Session) StartAtSnapshot(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(s.Command.Context(), func() { _ = file.Close() })() // Ctrl-C fails the next read.
	if err := s.Index.StartAtSnapshot(file, s.Genesis); err != nil {
		return fmt.Errorf("--snapshot %s: %w", path, err)
	}
	return nil
}

// PeriodOptions holds the flags that select a period.
type PeriodOptions struct{ from, to, Zone string }

func (o *PeriodOptions) AddFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.from, "from", "",
		"first `DATE` (2027-01-31), or first instant in RFC 3339 (default: the start of the index)")
	command.Flags().StringVar(&o.to, "to", "",
		"last `DATE`, included, or the instant in RFC 3339 before which the period ends (default: now)")
	command.Flags().StringVar(&o.Zone, "time-zone", "UTC",
		"`ZONE` of the dates and of a statement's times, such as Europe/Berlin")
}

// PreparePeriod returns the requested period once the index can answer for it, and says so if it ends early.
func (o *PeriodOptions) PreparePeriod(session *Session) (history.Period, error) {
	requested, err := history.ParsePeriod(o.from, o.to, o.Zone)
	if err != nil {
		return requested, err
	}
	err = session.CatchUpUntil(requested.ToMs, func() bool { return session.Index.HoldsPeriod(requested) })
	if err != nil {
		return requested, err
	}
	period, err := session.Index.LimitPeriod(requested)
	if err == nil && period.ToMs < requested.ToMs {
		session.Command.PrintErrf("the period is not complete; this report ends at %s\n",
			display.FormatTimeMs(period.ToMs))
	}
	return requested, err
}

// OpenForLookups opens the index, brings it as far up to date as the validators' blocks allow, and reports whether it
// has reached the latest. That time does not count toward the command's deadline, which gets a new context.
func (s *Session) OpenForLookups() (isCurrent bool, err error) {
	defer s.Deadline.StopTimer(s.Command)()
	if err := s.OpenIndex(); err != nil {
		return false, err
	}
	if err := s.copyJournal(""); err != nil {
		return false, err
	}
	catchUpErr := s.CatchUp(0)
	if catchUpErr != nil && !errors.Is(catchUpErr, client.ErrPruned) {
		return false, catchUpErr
	}
	return catchUpErr == nil, s.Index.PrepareLookups()
}
