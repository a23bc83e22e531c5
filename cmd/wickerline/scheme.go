package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/paymentfile"
)

func init() { commandConstructors = append(commandConstructors, newSchemeCommand) }

func newSchemeCommand() *cobra.Command {
	return newCommandGroup("scheme", "Show the operator, suspensions, agents, supply and volumes",
		newSchemeShowCommand(), newSchemeAgentsCommand(), newSchemeSupplyCommand(), newSchemeVolumesCommand())
}

func appendControlFields(fields []any, operator client.SchemeOperator, suspensions []client.Suspension) []any {
	if operator.Threshold > 0 {
		fields = append(fields, "operator", fmt.Sprintf("%d of %v", operator.Threshold, operator.Keys))
	}
	for _, s := range suspensions {
		text := fmt.Sprintf("%s, scope %s, by %s since %s", s.Member, s.Scope, s.Authority, formatTimeMs(s.StartMs))
		if s.LapsesAtMs != 0 {
			text += " until " + formatTimeMs(s.LapsesAtMs)
		}
		fields = append(fields, "suspended", text+": "+s.Reason)
	}
	return fields
}

func newSchemeShowCommand() *cobra.Command {
	options := new(clientOptions)
	command := &cobra.Command{Use: "show", Short: "Show the operator and the suspensions", Args: requireArguments(0)}
	return options.attach(command, func(command *cobra.Command, session *clientSession, _ []string) error {
		reader := client.SchemeReader{Client: session.Client}
		operator, err := reader.GetOperator(command.Context())
		if err != nil {
			return err
		}
		suspensions, err := reader.ListSuspensions(command.Context())
		if err != nil {
			return err
		}
		if options.isJSON {
			return writeJSON(command.OutOrStdout(), map[string]any{"operator": operator, "suspensions": suspensions})
		}
		fields := appendControlFields([]any{"suspensions", len(suspensions)}, operator, suspensions)
		return writeFields(command.OutOrStdout(), fields...)
	})
}

func newSchemeAgentsCommand() *cobra.Command {
	options := new(clientOptions)
	command := &cobra.Command{
		Use: "agents", Short: "Print the directory of agents, as a file for --agents", Args: requireArguments(0),
	}
	return options.attach(command, func(command *cobra.Command, session *clientSession, _ []string) error {
		agents, err := client.SchemeReader{Client: session.Client}.ListAgents(command.Context())
		if err != nil {
			return err
		}
		if options.isJSON {
			return writeJSON(command.OutOrStdout(), map[string]any{"agents": agents})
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
	options := new(clientOptions)
	command := &cobra.Command{
		Use: "supply CURRENCY", Short: "Show the sum of all balances, and what each issuer has issued and redeemed",
		Args: requireArguments(1),
	}
	return options.attach(command, func(command *cobra.Command, session *clientSession, arguments []string) error {
		ctx, reader := command.Context(), client.SchemeReader{Client: session.Client}
		currency, err := session.findCurrency(ctx, arguments[0])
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
			issued, redeemed := formatSum(issuances[issuer].Issued, currency), formatSum(issuances[issuer].Redeemed, currency)
			views[issuer] = map[string]string{"issued": issued, "redeemed": redeemed}
			fields = append(fields, "issuer", fmt.Sprintf("%s has issued %s and redeemed %s", issuer, issued, redeemed))
		}
		if options.isJSON {
			return writeJSON(command.OutOrStdout(),
				map[string]any{"currency": currency.Code, "supply": formatSum(supply, currency), "issuers": views})
		}
		return writeFields(command.OutOrStdout(), fields...)
	})
}

// isOwnHoldReleasable reports whether the signer is the payer of hold, and its payee is suspended or removed.
func isOwnHoldReleasable(ctx context.Context, session *clientSession, hold client.Operation) bool {
	payee := chain.GetAccountFirm(hold.Credit)
	if hold.GetPayer() != session.profile.Signer || payee == session.profile.Signer {
		return false
	}
	suspensions, err := client.SchemeReader{Client: session.Client}.ListSuspensions(ctx)
	members, membersErr := session.ListMembers(ctx)
	_, isMember := members[payee]
	return err == nil && membersErr == nil && (!isMember || slices.ContainsFunc(suspensions,
		func(s client.Suspension) bool { return s.Member == payee && s.Scope != chain.ScopeDebits }))
}

// agentDirectory caches the chain's directory of agents until the client verifies a later block, since a gateway reads
// many files. No header says whether its block changes the directory, and a stale entry would pay a previous owner.
type agentDirectory struct {
	client *client.Client
	mutex  sync.Mutex
	// agents is the directory at height or later.
	agents paymentfile.AgentMap
	height uint64
	// readErr ended a read at failedAt. The calls that waited for that read return it, so their timeouts do not add up.
	readErr  error
	failedAt time.Time
}

// findAgents returns the directory at the client's verified height or later. It is bounded by the client's timeout.
func (d *agentDirectory) findAgents() (paymentfile.AgentMap, error) {
	calledAt, minHeight := time.Now(), d.client.GetVerifiedHeight()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.agents != nil && d.height >= minHeight {
		return d.agents, nil
	} else if d.failedAt.After(calledAt) {
		return nil, d.readErr
	}
	height := d.client.GetVerifiedHeight()
	agents, err := client.SchemeReader{Client: d.client}.ListAgents(allowRecentState(context.Background()))
	if err != nil {
		d.readErr, d.failedAt = err, time.Now()
		return nil, err
	}
	d.agents, d.height = paymentfile.NewAgentMap(agents), height
	return d.agents, nil
}
