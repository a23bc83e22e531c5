package backoffice

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
)

func newWatchCommand() *cobra.Command {
	watcher := new(watch.Watcher)
	var afterText, outputPath string
	command := &cobra.Command{
		Use:   "watch",
		Short: "Stream the credits and debits of the firm's accounts as JSON lines",
		Long: `Print the firm's credits, debits, holds and expiries as JSON lines, from verified blocks, until Ctrl-C.
Every line has a cursor. To continue without a gap or a repeat, pass the last handled one to --after
as CURSOR@BLOCK_HASH, or use --output, which resumes where its file ends. Both refuse a branch that a fork has left.`,
		Example: `  wickerline watch
  wickerline watch --after 120-5-credit@BLOCK_HASH
  wickerline watch --output entries.jsonl`,
		Args: commandline.RequireArguments(0),
	}
	command.Flags().StringVar(&afterText, "after", "",
		"start after this `CURSOR`, with @ and its line's block_hash to check the branch; "+
			"0 is the start of the chain (default: the latest block)")
	command.Flags().StringVar(&outputPath, "output", "",
		"append to `FILE`; if it has lines, its last cursor takes the place of --after")
	command.Flags().StringVar(&watcher.Firm, "firm", "", "`NAME` of the firm (default: the signer)")
	command.Flags().BoolVar(&watcher.HasReceipts, "receipts", false,
		"add to each entry a receipt that can be verified offline")
	runWatch := func(session *connection.Session) error {
		ctx, output := command.Context(), command.OutOrStdout()
		after, err := watch.ParsePosition(cmp.Or(afterText, "0"))
		if err != nil {
			return err
		}
		if watcher.Printed = openPrintedBlocks(session); watcher.Printed != nil {
			defer watcher.Printed.Close()
		}
		if watcher.IsBranchUnknown(after) && outputPath == "" {
			command.PrintErrf("note: --after %s does not identify the branch after a fork; "+
				"to resume, pass the last line's CURSOR@BLOCK_HASH\n", afterText)
		}
		watcher.OnUnknownHolds = func() {
			command.PrintErrln("note: the ledger does not list every hold that was open at the cursor, so one that " +
				"has no line in this output can expire without a line; `wickerline holds` lists the open ones")
		}
		watcher.OnReplay = func(firstHeight, lastHeight uint64) {
			command.PrintErrf("note: reading blocks %d to %d first, for expired holds that the ledger has dropped; "+
				"an --output file resumes without that\n", firstHeight, lastHeight)
		}
		watcher.Client, watcher.Verifier, watcher.FindCurrency = session.Client, session.Verifier,
			session.FindCurrency
		if watcher.Firm, err = session.SelectFirm(watcher.Firm); err != nil {
			return err
		}
		if err := session.CheckFirmExists(ctx, watcher.Firm, nil); err != nil {
			return err
		}
		// The stream retries for ever, so this read is what reports a wrong endpoint or chain.
		latest, err := session.GetCommit(ctx, 0)
		if err != nil {
			return err
		}
		if afterText == "" {
			after.Cursor = client.Cursor{Height: latest.Header.Height}
			after.BlockHash = latest.Certificate.BlockHash
		}
		if outputPath != "" {
			file, last, err := watcher.OpenFile(outputPath)
			if err != nil {
				return err
			}
			defer file.Close()
			if last == nil && afterText == "" {
				if err := watch.CheckNeverStarted(outputPath); err != nil {
					return err
				}
			}
			output = watch.NewMarkingWriter(file)
			after = *cmp.Or(last, &after)
		}
		err = watcher.Run(ctx, after, output)
		if ctx.Err() == nil {
			return err
		}
		return nil
	}
	return new(connection.Options).Attach(command, func(_ *cobra.Command, session *connection.Session, _ []string) error {
		return session.RunService(command, func() error { return runWatch(session) })
	})
}

// openPrintedBlocks returns the record that all profiles of the user share, or else one beside the profile's cache
// file, or nil if neither can be opened.
func openPrintedBlocks(session *connection.Session) *watch.PrintedBlocks {
	for _, profile := range []client.Profile{{}, session.Profile} {
		if cachePath := profile.GetCacheFile(session.Verifier.GetChainID()); cachePath != "" {
			if printed, err := watch.OpenPrintedBlocks(cachePath + ".watch"); err == nil {
				return printed
			}
		}
	}
	return nil
}
