package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/money"
)

type keyView struct {
	Key      chain.PublicKey `json:"key"`
	Role     chain.KeyRole   `json:"role"`
	Accounts []string        `json:"accounts,omitempty"`
}

func newKeyListCommand() *cobra.Command {
	options := new(connection.Options)
	command := &cobra.Command{
		Use: "list [NAME]", Short: "Show a member's payment keys with their roles, and its encryption key",
		Args: cobra.MaximumNArgs(1),
	}
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, arguments []string) error {
		name := append(arguments, session.Profile.Signer)[0]
		members, err := session.ListMembers(command.Context())
		if err != nil {
			return err
		}
		member, found := members[name]
		if !found {
			return fmt.Errorf("%.64q is not a member", name)
		}
		keyAccounts, err := client.SchemeReader{Client: session.Client}.ListKeyAccounts(command.Context(), name)
		if err != nil && !errors.Is(err, client.ErrProtocolTooOld) {
			return err
		}
		views, fields := []keyView{}, []any{"member", name, "encryption key", member.EncryptionKey}
		for index, key := range member.PaymentKeys {
			description, err := describeRole(command.Context(), session, member.Roles[index])
			if err != nil {
				return err
			}
			if accounts := keyAccounts[key]; accounts != nil {
				description += ", only for " + strings.Join(accounts, ", ")
			}
			views = append(views, keyView{key, member.Roles[index], keyAccounts[key]})
			fields = append(fields, "payment key", key.String()+" "+description)
		}
		if options.IsJSON {
			return display.WriteJSON(command.OutOrStdout(),
				map[string]any{"member": name, "encryption_key": member.EncryptionKey, "payment_keys": views})
		}
		return display.WriteFields(command.OutOrStdout(), fields...)
	})
}

func describeRole(ctx context.Context, session *connection.Session, role chain.KeyRole) (string, error) {
	if role.IsReadOnly {
		return "read-only", nil
	}
	if role.IsScreeningOnly {
		return "screening-only", nil
	}
	var descriptions []string
	for _, limit := range role.Limits {
		currency, err := session.FindCurrency(ctx, limit.Currency)
		if err != nil {
			return "", err
		}
		description := limit.Currency
		if limit.MaxAmount > 0 {
			description += " up to " + money.FormatAmount(limit.MaxAmount, currency)
		}
		if limit.DailyAmount > 0 {
			description += ", " + money.FormatAmount(limit.DailyAmount, currency) + " a day"
		}
		if limit.ApprovalThreshold > 0 {
			description += " with a second signature above " + money.FormatAmount(limit.ApprovalThreshold, currency)
		}
		descriptions = append(descriptions, description)
	}
	return cmp.Or(strings.Join(descriptions, "; "), "unrestricted"), nil
}
