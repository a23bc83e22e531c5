package governance

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
)

// volumeKey names one row of "scheme volumes".
type volumeKey struct{ payer, currency, kind, outcome, reason string }

func (k volumeKey) listFields() []string {
	return []string{k.payer, k.currency, k.kind, k.outcome, k.reason}
}

type volume struct {
	count      int
	minorUnits big.Int
}

// volumeTable counts each payment once: a repeat or a refusal has consumed no ID.
type volumeTable map[volumeKey]*volume

func (t volumeTable) addBlock(block *client.CommittedBlock) error {
	results := block.Results
	for _, batch := range block.Batches {
		for index := range batch.Operations {
			if result := results[index]; !result.IsRepeat() && result.Outcome != chain.OutcomeRefused {
				t.addOperation(batch.Signer, &batch.Operations[index], result)
			}
		}
		results = results[len(batch.Operations):]
	}
	return nil
}

func (t volumeTable) addOperation(signer string, operation *client.Operation, result client.Result) {
	for _, payment := range append(operation.ListLegs(), *operation) {
		terms := payment.GetTerms()
		if terms.Amount == 0 {
			continue
		}
		payer := cmp.Or(chain.GetAccountFirm(terms.Debit), signer)
		key := volumeKey{payer, terms.Currency, operation.Kind.String(),
			result.LabelOpenedHold(operation.Kind).Outcome.String(), result.Reason.String()}
		sum := t[key]
		if sum == nil {
			key.payer, key.currency = strings.Clone(key.payer), strings.Clone(key.currency) // They alias the block.
			sum = new(volume)
			t[key] = sum
		}
		sum.count++
		sum.minorUnits.Add(&sum.minorUnits, big.NewInt(terms.Amount))
	}
}

func newSchemeVolumesCommand() *cobra.Command {
	options := new(connection.Options)
	var fromHeight, toHeight uint64
	command := &cobra.Command{
		Use:     "volumes",
		Short:   "Print the count and the value of all payments by payer, currency, kind and outcome, as CSV",
		Example: "  wickerline scheme volumes --from-height 1200001", Args: commandline.RequireArguments(0),
	}
	command.Flags().Uint64Var(&fromHeight, "from-height", 1, "first block")
	command.Flags().Uint64Var(&toHeight, "to-height", 0, "last block (default: the latest)")
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, _ []string) error {
		ctx := command.Context()
		last, err := session.GetCommit(ctx, toHeight)
		if err != nil {
			return err
		} else if fromHeight > last.Header.Height {
			return fmt.Errorf("--from-height %d is above the last block, %d", fromHeight, last.Header.Height)
		}
		table := volumeTable{}
		if err := session.ReadBlocks(ctx, fromHeight, last.Header.Height, table.addBlock); err != nil {
			return err
		}
		command.PrintErrf("blocks %d to %d, until %s\n", fromHeight, last.Header.Height,
			display.FormatTimeMs(last.Header.TimeMs))
		rows := [][]string{{"payer", "currency", "kind", "outcome", "reason", "count", "value"}}
		compareKeys := func(a, b volumeKey) int { return slices.Compare(a.listFields(), b.listFields()) }
		currencies := session.Verifier.GetLatestEpoch().Currencies
		for _, key := range slices.SortedFunc(maps.Keys(table), compareKeys) {
			var value string // A rejected payment may name a currency that does not exist.
			if index := slices.IndexFunc(currencies,
				func(c chain.Currency) bool { return c.Code == key.currency }); index >= 0 {
				value = formatSum(&table[key].minorUnits, currencies[index])
			}
			rows = append(rows, append(key.listFields(), fmt.Sprint(table[key].count), value))
		}
		return csv.NewWriter(command.OutOrStdout()).WriteAll(rows)
	})
}
