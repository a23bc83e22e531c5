package firmindex

import (
	"cmp"
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
)

// BuildImporterConfig takes the paths of the signer's index and of an earlier release's journal, each "" for its
// default.
// The importer has the index open only for lookups, so that other commands need not wait for the settlement.
func BuildImporterConfig(
	command *cobra.Command, options *connection.Options, session *connection.Session, indexPath, journalPath string,
) importer.Config {
	firm := session.Profile.Signer
	journalPath = cmp.Or(journalPath, GetFirmFilePath(options, firm, ".imports"))
	progress := display.NewProgressPrinter(command)
	return importer.Config{
		Signer: firm, Client: session.Client, Verifier: session.Verifier, Genesis: session.Genesis,
		OpenIndex: func(context.Context) (*history.Index, error) {
			s := &Session{
				Session: session, Command: command,
				Options: &Options{Options: *options, firm: firm, path: indexPath},
			}
			if err := s.OpenIndex(); err != nil {
				return nil, err
			}
			ctx, onWait, stop := startLockWait(command, options, journalPath)
			defer stop()
			if err := s.Index.CopyJournal(ctx, journalPath, onWait); err != nil {
				return nil, errors.Join(err, s.Index.Close())
			}
			return s.Index, nil
		},
		OnIndexProgress: func(height, lastHeight uint64) {
			progress.PrintProgress("indexed %d of %d blocks; `wickerline index --follow` saves this wait", height,
				lastHeight)
		},
	}
}
