package payments

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/encoding/strict"
)

type blockView struct {
	Height         uint64          `json:"height"`
	Hash           client.Hash     `json:"hash"`
	Time           string          `json:"time"`
	Round          int32           `json:"round"`
	PrecommitCount int             `json:"precommit_count"`
	StateHash      client.Hash     `json:"state_hash"`
	EvidenceCount  int             `json:"evidence_count"`
	Operations     []OperationView `json:"operations"`
}

func newBlockCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{
		Use: "block [HEIGHT]", Short: "Verify and show a block, by default the latest", Args: cobra.MaximumNArgs(1),
	}
	return options.Attach(command, func(
		command *cobra.Command, session *connection.Session, arguments []string,
	) (err error) {
		var height uint64
		if len(arguments) > 0 {
			if height, err = strict.ParseUnsigned(arguments[0]); err != nil || height == 0 {
				return fmt.Errorf("height %q must be a positive integer without a leading zero", arguments[0])
			}
		}
		block, err := readExistingBlock(command.Context(), session, height)
		if err != nil {
			return err
		}
		header := block.Header
		view := blockView{
			header.Height, block.Certificate.BlockHash, display.FormatTimeMs(header.TimeMs), block.Certificate.Round,
			len(block.Certificate.Signatures), header.StateHash, len(block.Evidence), []OperationView{},
		}
		for _, batch := range block.Batches {
			for offset := range batch.Operations {
				position := client.Position{Height: header.Height, Index: len(view.Operations)}
				operation, result := &batch.Operations[offset], block.Results[position.Index]
				if operation.Kind == client.KindCancel && result.Outcome == client.OutcomeSettled && result.OriginalKind == 0 {
					result.Outcome = client.OutcomeDuplicate // Its original may be a hold that never paid.
				}
				view.Operations = append(view.Operations,
					buildOperationView(command.Context(), session, batch.Signer, operation, result, position))
			}
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), view)
		}
		return writeBlock(command.OutOrStdout(), view)
	})
}

// readExistingBlock is GetBlock, but fails at once for a height above the latest. That comparison runs beside the read,
// since a stalled chain has no current block and still serves the others.
func readExistingBlock(
	ctx context.Context, session *connection.Session, height uint64,
) (*client.CommittedBlock, error) {
	var comparison sync.WaitGroup
	defer comparison.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if height > 0 {
		comparison.Go(func() {
			if latest, err := session.GetCommit(ctx, 0); err == nil && height > latest.Header.Height {
				cancel(fmt.Errorf("block %d does not exist yet; the latest is %d", height, latest.Header.Height))
			}
		})
	}
	block, err := session.GetBlock(ctx, height)
	if err != nil {
		return nil, cmp.Or(context.Cause(ctx), err)
	}
	return block, nil
}

// settledQualifiers marks, by name, the kinds that settle without moving their amount.
var settledQualifiers = map[string]string{
	client.KindHold.String():   " (reserved, not paid)",
	client.KindReject.String(): " (released, not paid)",
}

func writeBlock(w io.Writer, view blockView) error {
	err := display.WriteFields(w, "height", view.Height, "hash", view.Hash, "time", view.Time, "state hash",
		view.StateHash,
		"proof", fmt.Sprintf("verified: %d precommits in round %d", view.PrecommitCount, view.Round),
		"evidence", view.EvidenceCount, "operations", len(view.Operations))
	if err != nil || len(view.Operations) == 0 {
		return err
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nINDEX\tSIGNER\tID\tKIND\tDEBIT\tCREDIT\tAMOUNT\tOUTCOME")
	for index, operation := range view.Operations {
		outcome := operation.DescribeOutcome()
		if operation.Outcome == client.OutcomeSettled.String() ||
			operation.Outcome == client.OutcomeHoldOpened.String() {
			outcome += settledQualifiers[operation.Kind]
		}
		if position := *operation.Position; position != (positionView{view.Height, index}) {
			outcome += fmt.Sprintf(", repeats block %d index %d", position.Height, position.Index)
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", index, operation.Signer, operation.ID, operation.Kind,
			operation.Debit, operation.Credit, operation.describeAmount(), outcome)
	}
	return table.Flush()
}

type evidenceView struct {
	Firm           string           `json:"firm"`
	Key            client.PublicKey `json:"key"`
	RecordedHeight uint64           `json:"recorded_height"`
	Height         uint64           `json:"height"`
	Round          int32            `json:"round"`
	Step           string           `json:"step"`
	BlockHashes    [2]client.Hash   `json:"block_hashes"`
}

func newEvidenceCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{
		Use: "evidence", Short: "Verify and show the recorded evidence of conflicting votes", Args: cobra.NoArgs,
	}
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, _ []string) error {
		records, err := session.ListEvidence(command.Context())
		if err != nil {
			return err
		}
		views := []evidenceView{}
		for _, record := range records {
			first, second := record.Evidence.First, record.Evidence.Second
			views = append(views, evidenceView{
				record.Firm, record.Evidence.Key, record.Height, first.Height, first.Round, first.Step.String(),
				[2]client.Hash{first.BlockHash, second.BlockHash},
			})
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), views)
		}
		for _, view := range views {
			fmt.Fprintf(command.OutOrStdout(),
				"%s (key %s) signed two different %s messages at height %d, round %d; recorded in block %d\n",
				view.Firm, view.Key, view.Step, view.Height, view.Round, view.RecordedHeight)
		}
		if len(views) == 0 {
			fmt.Fprintln(command.OutOrStdout(), "no evidence is recorded")
		}
		return nil
	})
}
