package payments

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/money"
)

func newAccountCommand() *cobra.Command {
	open := newSubmitCommand(&cobra.Command{
		Use: "open FIRM/NAME CURRENCY", Short: "Open an account of your firm", Args: commandline.RequireArguments(2),
	},
		client.KindOpenAccount, func(operation *client.Operation, arguments []string) string {
			operation.Credit, operation.Currency = arguments[0], arguments[1]
			return ""
		})
	closeAccount := newSubmitCommand(&cobra.Command{
		Use: "close FIRM/NAME", Short: "Close an empty account of your firm", Args: commandline.RequireArguments(1),
	},
		client.KindCloseAccount, func(operation *client.Operation, arguments []string) string {
			operation.Debit = arguments[0]
			return ""
		})
	issue := newSubmitCommand(&cobra.Command{
		Use: "issue FIRM/NAME AMOUNT CURRENCY", Short: "Create money in an account, as its issuer",
		Args: commandline.RequireArguments(3),
	},
		client.KindIssue, func(operation *client.Operation, arguments []string) string {
			operation.Credit, operation.Currency = arguments[0], arguments[2]
			return arguments[1]
		})
	redeem := newSubmitCommand(&cobra.Command{
		Use: "redeem ISSUER/NAME AMOUNT CURRENCY", Short: "Destroy money in an issuer's own account",
		Args: commandline.RequireArguments(3),
	},
		client.KindRedeem, func(operation *client.Operation, arguments []string) string {
			operation.Debit, operation.Currency = arguments[0], arguments[2]
			return arguments[1]
		})
	setCredit := func(operation *client.Operation, arguments []string) string {
		operation.Credit = arguments[0]
		return ""
	}
	requireHolds := newSubmitCommand(&cobra.Command{
		Use: "require-holds FIRM/NAME", Short: "Reject other firms' payments to an account unless they are holds",
		Args: commandline.RequireArguments(1),
	}, client.KindRequireHolds, setCredit)
	allowTransfers := newSubmitCommand(&cobra.Command{
		Use: "allow-transfers FIRM/NAME", Short: "Let an account receive plain transfers again",
		Args: commandline.RequireArguments(1),
	}, client.KindAllowTransfers, setCredit)
	group := commandline.NewCommandGroup("account", "Show, open and close accounts; issue and redeem money",
		newAccountShowCommand(), newAccountListCommand(), open, closeAccount, requireHolds, allowTransfers,
		issue, redeem)
	group.Aliases = []string{"accounts"}
	return group
}

type AccountView struct {
	Account    string `json:"account"`
	Currency   string `json:"currency"`
	Balance    string `json:"balance"`
	MinorUnits int64  `json:"minor_units,string"`
	Height     uint64 `json:"height"`
	// Held is the part of the balance that open holds reserve, and Available the rest.
	Held          string `json:"held,omitempty"`
	Available     string `json:"available,omitempty"`
	RequiresHolds bool   `json:"requires_holds,omitempty"`
	// IsFrozen means that the owner was removed and has no administrator. Only "account show" sets it.
	IsFrozen bool `json:"frozen,omitempty"`
	// IsUnproven is true only on a chain that still runs protocol 1.
	IsUnproven bool `json:"unproven,omitempty"`
}

func buildAccountView(
	ctx context.Context, session *connection.Session, account client.Account, height uint64,
) (AccountView, error) {
	currency, err := session.FindCurrency(ctx, account.Currency)
	view := AccountView{
		Account: account.Name, Currency: account.Currency, Balance: money.FormatAmount(account.Balance, currency),
		MinorUnits: account.Balance, Height: height, IsUnproven: account.IsUnproven,
		RequiresHolds: account.RequiresHolds,
	}
	if account.Held > 0 {
		view.Held, view.Available = money.FormatAmount(account.Held, currency),
			money.FormatAmount(account.Balance-account.Held, currency)
	}
	return view, err
}

// addStalenessFlag lets a command that decides no payment skip the read barrier.
func addStalenessFlag(command *cobra.Command) {
	maxStaleness := command.Flags().Duration("max-staleness", 0,
		"accept a state of up to this age, which needs no quorum (default: the present state)")
	command.PreRunE = func(command *cobra.Command, _ []string) error {
		if *maxStaleness < 0 {
			return fmt.Errorf("--max-staleness %s must not be negative", *maxStaleness)
		}
		command.SetContext(client.WithMaxStaleness(command.Context(), *maxStaleness))
		return nil
	}
}

func newAccountShowCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{Use: "show FIRM/NAME", Short: "Show an account's balance",
		Args: commandline.RequireArguments(1)}
	addStalenessFlag(command)
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, arguments []string) error {
		session.Deadline.StartTimer(command, options.Timeout)
		account, height, err := session.GetAccount(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		view, err := buildAccountView(command.Context(), session, account, height)
		if err != nil {
			return err
		}
		if !view.IsUnproven {
			members, err := session.ListMembers(command.Context())
			if err != nil {
				return err
			}
			if _, isMember := members[chain.GetAccountFirm(view.Account)]; !isMember {
				view.IsFrozen = true
				view.Available = "0"
			}
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(), view)
		}
		proof := "verified against the certified header"
		if view.IsUnproven {
			proof = "none: protocol 1 has no balance proofs"
		}
		fields := []any{"account", view.Account, "balance", view.Balance + " " + view.Currency}
		if view.Held != "" {
			fields = append(fields, "held", view.Held+" "+view.Currency, "available", view.Available+" "+view.Currency)
		}
		if view.IsFrozen {
			fields = append(fields, "frozen", "its owner was removed; a vote can appoint an administrator")
		}
		if view.RequiresHolds {
			fields = append(fields, "receives", "from other firms only through holds")
		}
		return display.WriteFields(command.OutOrStdout(), append(fields, "height", height, "proof", proof)...)
	})
}
