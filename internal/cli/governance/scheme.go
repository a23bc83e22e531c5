package governance

import (
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
)

func newSchemeCommand() *cobra.Command {
	return commandline.NewCommandGroup("scheme", "Show the operator, suspensions, agents, supply and volumes",
		newSchemeShowCommand(), newSchemeAgentsCommand(), newSchemeSupplyCommand(), newSchemeVolumesCommand())
}

func appendControlFields(fields []any, operator client.SchemeOperator, suspensions []client.Suspension) []any {
	if operator.Threshold > 0 {
		fields = append(fields, "operator", fmt.Sprintf("%d of %v", operator.Threshold, operator.Keys))
	}
	for _, s := range suspensions {
		text := fmt.Sprintf("%s, scope %s, by %s since %s", s.Member, s.Scope, s.Authority,
			display.FormatTimeMs(s.StartMs))
		if s.LapsesAtMs != 0 {
			text += " until " + display.FormatTimeMs(s.LapsesAtMs)
		}
		fields = append(fields, "suspended", text+": "+s.Reason)
	}
	return fields
}

func newSchemeShowCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{Use: "show", Short: "Show the operator and the suspensions",
		Args: commandline.RequireArguments(0)}
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, _ []string) error {
		reader := client.SchemeReader{Client: session.Client}
		operator, err := reader.GetOperator(command.Context())
		if err != nil {
			return err
		}
		suspensions, err := reader.ListSuspensions(command.Context())
		if err != nil {
			return err
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(),
				map[string]any{"operator": operator, "suspensions": suspensions})
		}
		fields := appendControlFields([]any{"suspensions", len(suspensions)}, operator, suspensions)
		return display.WriteFields(command.OutOrStdout(), fields...)
	})
}

func newSchemeAgentsCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{
		Use: "agents", Short: "Print the directory of agents, as a file for --agents",
		Args: commandline.RequireArguments(0),
	}
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, _ []string) error {
		agents, err := client.SchemeReader{Client: session.Client}.ListAgents(command.Context())
		if err != nil {
			return err
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), map[string]any{"agents": agents})
		}
		rows := [][]string{{"agent", "currency", "account"}}
		for _, agent := range agents {
			for _, chosen := range agent.Accounts {
				rows = append(rows, []string{agent.Code, chosen.Currency, chosen.Account})
			}
		}
		return csv.NewWriter(command.OutOrStdout()).WriteAll(rows)
	})
}

func formatSum(minorUnits *big.Int, currency client.Currency) string {
	unit := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(currency.Decimals)), nil)
	return new(big.Rat).SetFrac(minorUnits, unit).FloatString(int(currency.Decimals))
}

func newSchemeSupplyCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{
		Use: "supply CURRENCY", Short: "Show the sum of all balances, and what each issuer has issued and redeemed",
		Args: commandline.RequireArguments(1),
	}
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, arguments []string) error {
		ctx, reader := command.Context(), client.SchemeReader{Client: session.Client}
		currency, err := session.FindCurrency(ctx, arguments[0])
		if err != nil {
			return err
		}
		supply, supplyErr := reader.GetSupply(ctx, currency.Code)
		issuances, err := reader.ListIssuances(ctx, currency.Code)
		if err = errors.Join(supplyErr, err); err != nil {
			return err
		}
		fields := []any{"currency", currency.Code, "supply", formatSum(supply, currency)}
		views := map[string]map[string]string{}
		for _, issuer := range slices.Sorted(maps.Keys(issuances)) {
			issued, redeemed := formatSum(issuances[issuer].Issued, currency),
				formatSum(issuances[issuer].Redeemed, currency)
			views[issuer] = map[string]string{"issued": issued, "redeemed": redeemed}
			fields = append(fields, "issuer", fmt.Sprintf("%s has issued %s and redeemed %s", issuer, issued, redeemed))
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(),
				map[string]any{"currency": currency.Code, "supply": formatSum(supply, currency), "issuers": views})
		}
		return display.WriteFields(command.OutOrStdout(), fields...)
	})
}
