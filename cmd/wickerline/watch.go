package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/watch"
)

func init() { commandConstructors = append(commandConstructors, newWatchCommand) }

func newWatchCommand() *cobra.Command {
	watcher := new(watch.Watcher)
	var afterText, outputPath string
	command := &cobra.Command{
		Use:   "watch",
		Short: "Stream the credits and debits of the firm's accounts as JSON lines",
		Long: `Print every credit and debit of the firm's accounts as a JSON line, from verified blocks, until Ctrl-C.
Every line has a cursor. To continue without a gap or a repeat, pass the last handled one to --after,
or use --output, which resumes where its file ends.`,
		Example: `  wickerline watch
  wickerline watch --after 120-5-credit
  wickerline watch --output entries.jsonl`,
		Args: requireArguments(0),
	}
	command.Flags().StringVar(&afterText, "after", "",
		"start after this `CURSOR`; 0 is the start of the chain (default: the latest block)")
	command.Flags().StringVar(&outputPath, "output", "",
		"append to `FILE`; if it has lines, its last cursor takes the place of --after")
	command.Flags().StringVar(&watcher.Firm, "firm", "", "`NAME` of the firm (default: the signer)")
	command.Flags().BoolVar(&watcher.HasReceipts, "receipts", false,
		"add to each entry a receipt that can be verified offline")
	return new(clientOptions).attach(command, func(command *cobra.Command, session *clientSession, _ []string) error {
		ctx, output := command.Context(), command.OutOrStdout()
		after, err := parseOptionalCursor(afterText)
		if err != nil {
			return err
		}
		watcher.Client, watcher.Verifier, watcher.FindCurrency = session.Client, session.verifier, session.findCurrency
		if watcher.Firm, err = session.selectFirm(watcher.Firm); err != nil {
			return err
		}
		// The stream retries for ever, so this read is what reports a wrong endpoint or chain.
		latest, err := session.GetCommit(ctx, 0)
		if err != nil {
			return err
		}
		if outputPath != "" {
			file, last, err := watcher.OpenFile(outputPath)
			if err != nil {
				return err
			}
			defer file.Close()
			output, after = file, cmp.Or(last, after)
		}
		err = watcher.Run(ctx, *cmp.Or(after, &client.Cursor{Height: latest.Header.Height}), output)
		if ctx.Err() == nil {
			return err
		}
		return nil
	})
}
