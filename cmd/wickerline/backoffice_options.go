package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/money"
)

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

// indexOptions holds the flags of the commands that read a firm's local index.
type indexOptions struct {
	clientOptions
	path, firm string
}

func (o *indexOptions) attachIndex(command *cobra.Command, run func(*cobra.Command, *clientSession, []string) error) *cobra.Command {
	command.Flags().StringVar(&o.path, "index", "", "index `FILE` (default FIRM.index beside the profile)")
	command.Flags().StringVar(&o.firm, "firm", "", "`NAME` of the firm whose accounts to index (default: the signer)")
	return o.attach(command, run)
}

// attachQuery makes command call run with an index that is up to date.
func (o *indexOptions) attachQuery(command *cobra.Command, run func(*cobra.Command, *history.Index, money.Currencies, []string) error) *cobra.Command {
	return o.attachIndex(command, func(command *cobra.Command, session *clientSession, arguments []string) error {
		return o.useIndex(command, session, func(index *history.Index) error {
			if err := catchUpIndex(command, session, index); err != nil {
				return err
			}
			// Listed after the catch-up, so that the currency of every indexed entry is there.
			currencies, err := session.listCurrencies(command.Context(), true)
			if err != nil {
				return err
			}
			return run(command, index, currencies, arguments)
		})
	})
}

func (o *indexOptions) useIndex(command *cobra.Command, session *clientSession, use func(*history.Index) error) error {
	firm, err := session.selectFirm(o.firm)
	if err != nil {
		return err
	}
	path := cmp.Or(o.path, filepath.Join(filepath.Dir(cmp.Or(o.profilePath, os.Getenv(profileVariable))), firm+".index"))
	index, err := history.Open(command.Context(), path, session.verifier.GetChainID(), firm, func() { command.PrintErrln("waiting for another process that uses", path) })
	if err != nil {
		return err
	}
	return errors.Join(use(index), index.Close())
}

func (s *clientSession) selectFirm(firmFlag string) (string, error) {
	if firm := cmp.Or(firmFlag, s.profile.Signer); firm != "" {
		return firm, nil
	}
	return "", errors.New("no firm: pass --firm NAME or set signer in the profile")
}

func startIndexAtSnapshot(command *cobra.Command, session *clientSession, index *history.Index, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(command.Context(), func() { _ = file.Close() })() // Ctrl-C fails the next read.
	if err := index.StartAtSnapshot(file, session.genesis); err != nil {
		return fmt.Errorf("--snapshot %s: %w", path, err)
	}
	return nil
}

func catchUpIndex(command *cobra.Command, session *clientSession, index *history.Index) error {
	progress := newProgressPrinter(command)
	return index.CatchUp(command.Context(), session.Client, session.genesis, func(height, latestHeight uint64) {
		progress.printProgress("indexed %d of %d blocks", height, latestHeight)
	})
}

// periodOptions holds the flags that select a period.
type periodOptions struct{ from, to, zone string }

func (o *periodOptions) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&o.from, "from", "", "first `DATE` (2027-01-31), or first instant in RFC 3339 (default: the start of the index)")
	command.Flags().StringVar(&o.to, "to", "", "last `DATE`, included, or the instant in RFC 3339 before which the period ends (default: now)")
	command.Flags().StringVar(&o.zone, "time-zone", "UTC", "`ZONE` of the dates, such as Europe/Berlin")
}

// resolvePeriod returns the period that index can answer for, and says so if it ends early.
func (o *periodOptions) resolvePeriod(command *cobra.Command, index *history.Index) (history.Period, error) {
	requested, err := history.ParsePeriod(o.from, o.to, o.zone)
	if err != nil {
		return requested, err
	}
	period, err := index.LimitPeriod(requested)
	if err == nil && period.ToMs < requested.ToMs {
		command.PrintErrf("the period is not over; this report ends at %s\n", formatTimeMs(period.ToMs))
	}
	return period, err
}
