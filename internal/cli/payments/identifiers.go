package payments

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
)

// referenceScopes has the names of the scopes in which one reference can be unique, and the rule of each.
type referenceScopes struct {
	flag  string
	names []string
	rules []chain.IdentifierRules
}

var (
	transactionIDScopes = referenceScopes{
		flag: "txid", names: []string{"unique", "unique-per-date", "may-repeat"},
		rules: []chain.IdentifierRules{0, chain.TxIDIsUniquePerDate, chain.TxIDMayRepeat},
	}
	endToEndIDScopes = referenceScopes{
		flag: "end-to-end-id", names: []string{"may-repeat", "unique"},
		rules: []chain.IdentifierRules{0, chain.EndToEndIDIsUnique},
	}
)

func (s referenceScopes) findScope(rules chain.IdentifierRules) int {
	return max(slices.IndexFunc(s.rules, func(rule chain.IdentifierRules) bool { return rules&rule != 0 }), 0)
}

// applyScope returns rules with the scope that has name, or unchanged if name is empty.
func (s referenceScopes) applyScope(rules chain.IdentifierRules, name string) (chain.IdentifierRules, error) {
	if name == "" {
		return rules, nil
	}
	index := slices.Index(s.names, name)
	if index < 0 {
		return 0, fmt.Errorf("--%s %.40q must be one of: %s", s.flag, name, strings.Join(s.names, ", "))
	}
	return rules&^s.rules[s.findScope(rules)] | s.rules[index], nil
}

func newIdentifiersCommand() *cobra.Command {
	return commandline.NewCommandGroup("identifiers",
		"Show and declare which payment references the firm never repeats",
		newIdentifiersShowCommand(), newIdentifiersDeclareCommand())
}

type declarationView struct {
	Firm          string `json:"firm"`
	TransactionID string `json:"txid"`
	EndToEndID    string `json:"end_to_end_id"`
	BlindingKey   string `json:"blinding_key"`
	// ChangedAt is empty for a firm that has always had the default.
	ChangedAt string `json:"changed_at,omitempty"`
	Height    uint64 `json:"height"`
}

func newIdentifiersShowCommand() *cobra.Command {
	options := new(connection.Options)
	var firmFlag string
	command := &cobra.Command{
		Use: "show", Short: "Show which references identify a payment of the firm",
		Args: commandline.RequireArguments(0),
	}
	command.Flags().StringVar(&firmFlag, "firm", "", "`NAME` of the firm (default: the signer)")
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, _ []string) error {
		session.Deadline.StartTimer(command, options.Timeout)
		firm, err := session.SelectFirm(firmFlag)
		if err != nil {
			return err
		}
		if err := session.CheckFirmExists(command.Context(), firm, nil); err != nil {
			return err
		}
		declaration, height, err := session.GetDeclaration(command.Context(), firm)
		if err != nil {
			return err
		}
		view := declarationView{
			Firm: firm, Height: height, BlindingKey: declaration.BlindingKey.String(),
			TransactionID: transactionIDScopes.names[transactionIDScopes.findScope(declaration.Rules)],
			EndToEndID:    endToEndIDScopes.names[endToEndIDScopes.findScope(declaration.Rules)],
		}
		if declaration.TimeMs != 0 {
			view.ChangedAt = display.FormatTimeMs(declaration.TimeMs)
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), view)
		}
		return display.WriteFields(command.OutOrStdout(), "firm", firm, "id, UETR, RtrId", "unique", "TxId",
			view.TransactionID,
			"EndToEndId", view.EndToEndID, "blinding key", view.BlindingKey, "changed at", view.ChangedAt, "height",
			height)
	})
}

func newIdentifiersDeclareCommand() *cobra.Command {
	var transactionIDScope, endToEndIDScope string
	command := &cobra.Command{
		Use:   "declare",
		Short: "Declare which references identify a payment, for all of the firm's machines",
		Example: `  wickerline identifiers declare --txid unique-per-date
  wickerline identifiers declare --end-to-end-id unique`,
		Args: commandline.RequireArguments(0),
	}
	command.Flags().StringVar(&transactionIDScope, transactionIDScopes.flag, "",
		"`SCOPE` of a TxId: unique (the initial one), unique-per-date (per IntrBkSttlmDt) or may-repeat")
	command.Flags().StringVar(&endToEndIDScope, endToEndIDScopes.flag, "",
		"`SCOPE` of an EndToEndId: may-repeat (the initial one) or unique")
	build := func(ctx context.Context, session *connection.Session, operation *client.Operation, _ []string) error {
		current, _, err := session.GetDeclaration(ctx, session.Profile.Signer)
		if err != nil {
			return err
		}
		rules, transactionIDErr := transactionIDScopes.applyScope(current.Rules, transactionIDScope)
		rules, endToEndIDErr := endToEndIDScopes.applyScope(rules, endToEndIDScope)
		if err := errors.Join(transactionIDErr, endToEndIDErr); err != nil {
			return err
		}
		*operation, err = chain.BuildDeclaration(operation.ID, operation.CreatedAtMs, rules)
		return err
	}
	newOperationCommand(command, chain.KindDeclareIdentifiers, build)
	command.Long = command.Short + `.
An omitted flag keeps its value. Every declaration also makes the firm's present encryption key the one that
hides its references in blocks, which each importing machine needs.` + submitHelp
	return command
}
