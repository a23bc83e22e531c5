package admin

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
)

func newSnapshotCommand() *cobra.Command {
	command := commandline.NewCommandGroup("snapshot", "Export, verify and import the ledger state as a file")
	command.Long = `A snapshot file holds the ledger at one height, with the certificates that prove it from the
genesis file alone, so it may come from anyone. It holds every balance, but no keys and no blocks.

Validators exchange snapshots by themselves. Use a file when the network is too slow, or when
none of the validators in the genesis file is still a member.`
	var directory string
	command.PersistentFlags().StringVar(&directory, "home", ".", "the validator's home `DIRECTORY`")
	addCommand := func(
		name, summary, verb string, run func(*cobra.Command, *home.Home, string) (*statesync.Offer, error),
	) {
		command.AddCommand(&cobra.Command{
			Use: name + " FILE", Short: summary, Args: commandline.RequireArguments(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				validatorHome, err := home.Load(directory)
				if err != nil {
					return err
				}
				offer, err := run(command, validatorHome, arguments[0])
				if err != nil {
					return fmt.Errorf("%s %s: %w", name, arguments[0], err)
				}
				header := offer.Manifest.GetHeader()
				_, err = fmt.Fprintf(command.OutOrStdout(), "%s the snapshot of height %d (%s), block %s\n",
					verb, header.Height, time.UnixMilli(header.TimeMs).UTC().Format(time.RFC3339), header.ComputeHash())
				return err
			},
		})
	}
	addCommand("export", "Write a snapshot of the running validator to a new file", "Exported", exportSnapshot)
	addCommand("verify", "Check a snapshot file against the genesis file", "Verified",
		func(command *cobra.Command, validatorHome *home.Home, path string) (*statesync.Offer, error) {
			return readSnapshotFile(command, validatorHome, path, (*statesync.FileReader).Verify)
		})
	addCommand("import", "Replace a stopped validator's ledger with a newer snapshot", "Imported",
		func(command *cobra.Command, validatorHome *home.Home, path string) (*statesync.Offer, error) {
			if err := disk.CheckOwner(validatorHome.DataDirectory); err != nil {
				return nil, err
			}
			return readSnapshotFile(command, validatorHome, path, func(file *statesync.FileReader) error {
				return file.ImportDirectory(validatorHome.DataDirectory, validatorHome.Config.ListResolutions()...)
			})
		})
	return command
}

// exportSnapshot verifies the stream as it writes it, so that a file at path is always complete.
func exportSnapshot(command *cobra.Command, validatorHome *home.Home, path string) (*statesync.Offer, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, errors.New("the file already exists")
	}
	stream, err := monitor.OpenSnapshot(command.Context(), validatorHome.Config.Admin.ListenAddress,
		validatorHome.DataDirectory)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var offer *statesync.Offer
	err = disk.StreamSystemFile(path, 0o600, func(file io.Writer) (err error) {
		output := bufio.NewWriterSize(file, 1<<20)
		offer, err = readSnapshot(command, validatorHome, io.TeeReader(stream, output), (*statesync.FileReader).Verify)
		if errors.Is(err, io.ErrUnexpectedEOF) {
			err = fmt.Errorf("the validator ended the export; see its log, and repeat the command: %w", err)
		}
		return errors.Join(err, output.Flush())
	})
	return offer, err
}

func readSnapshotFile(
	command *cobra.Command, validatorHome *home.Home, path string, consume func(*statesync.FileReader) error,
) (*statesync.Offer, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	defer context.AfterFunc(command.Context(), func() { _ = file.Close() })() // Ctrl-C fails the next read.
	return readSnapshot(command, validatorHome, file, consume)
}

// readSnapshot prints the progress of consume to standard error, once a second.
func readSnapshot(
	command *cobra.Command, validatorHome *home.Home, input io.Reader, consume func(*statesync.FileReader) error,
) (*statesync.Offer, error) {
	file, err := statesync.OpenFile(input, validatorHome.Genesis, validatorHome.ChainID, new(chain.Ed25519Verifier))
	if err != nil {
		return nil, err
	}
	printer := display.NewProgressPrinter(command)
	file.OnProgress = func(progress statesync.Progress) { printer.PrintProgress("%v", progress) }
	return file.Offer, consume(file)
}
