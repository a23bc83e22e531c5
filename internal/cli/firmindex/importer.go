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
			if err := s.copyJournal(journalPath); err != nil {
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

// copyJournal lets the open index read an earlier release's journal at path, or beside the profile if path is "".
func (s *Session) copyJournal(path string) error {
	path = cmp.Or(path, GetFirmFilePath(&s.Options.Options, s.Index.GetState().Firm, ".imports"))
	ctx, onWait, stop := startLockWait(s.Command, &s.Options.Options, path)
	defer stop()
	return s.Index.CopyJournal(ctx, path, onWait)
}
