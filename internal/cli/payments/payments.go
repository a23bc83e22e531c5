package payments

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
)

// addExpiryFlag returns a function that gives the expiry of an operation with the creation time createdAtMs.
func addExpiryFlag(command *cobra.Command, usage string) func(createdAtMs int64) (int64, error) {
	const maxLifetime = chain.MaxExpiryMs * time.Millisecond
	lifetime := command.Flags().Duration("expires-in", time.Hour,
		"time from the creation until "+usage+", at most 720h")
	return func(createdAtMs int64) (int64, error) {
		if *lifetime < time.Millisecond || *lifetime > maxLifetime {
			return 0, fmt.Errorf("--expires-in %s must be from 1ms to %s", *lifetime, maxLifetime)
		}
		return createdAtMs + lifetime.Milliseconds(), nil
	}
}

func newHoldCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "hold DEBIT_ACCOUNT CREDIT_ACCOUNT AMOUNT CURRENCY",
		Short:   "Reserve money for a payee, who accepts or rejects it",
		Example: "  wickerline hold firm-000/EUR firm-001/EUR 12.50 EUR --id invoice-17 --expires-in 20s",
		Args:    commandline.RequireArguments(4),
	}
	getExpiry := addExpiryFlag(command, "the money is released")
	return newOperationCommand(command, client.KindHold,
		func(ctx context.Context, session *connection.Session, hold *client.Operation, arguments []string) (err error) {
			hold.Debit, hold.Credit, hold.Currency = arguments[0], arguments[1], arguments[3]
			if hold.ExpiresAtMs, err = getExpiry(hold.CreatedAtMs); err == nil {
				hold.Amount, err = session.ParseAmount(ctx, arguments[2], hold.Currency)
			}
			return err
		})
}

const lateReturnAdvice = `the ID of an imported payment is its UETR, if it has one; ` +
	`to return a payment from before the ID retention, pass a pacs.004 to "wickerline import"`

// answerBuilder returns the operation that answers original, with the ID and the creation time of base.
type answerBuilder func(
	ctx context.Context, session *connection.Session, base, original client.Operation, arguments []string,
) (client.Operation, error)

// newAnswerCommand completes a command whose first arguments name a payment to the session's firm.
func newAnswerCommand(command *cobra.Command, kind client.Kind, build answerBuilder) *cobra.Command {
	receiptPath := command.Flags().String("original", "",
		"receipt `FILE` of the payment, if the validators have pruned it and the firm's index lacks it")
	return newOperationCommand(command, kind,
		func(ctx context.Context, session *connection.Session, answer *client.Operation, arguments []string) error {
			original, err := findPayment(ctx, session, arguments[0], arguments[1], *receiptPath)
			if err != nil && *receiptPath == "" {
				if hold, indexErr := findIndexedHold(ctx, command, session, arguments[0], arguments[1]); indexErr == nil {
					original, err = hold, nil
				}
			}
			if pending, isPending := errors.AsType[*client.PendingError](err); isPending {
				err = pending.Cause // Its advice is for the payer.
			}
			if err != nil && kind == client.KindReturn {
				err = fmt.Errorf("%w; %s", err, lateReturnAdvice)
			}
			switch {
			case err != nil:
				// The cause is not wrapped: it concerns the original, and must not mark the answer as pending.
				return fmt.Errorf("nothing was sent: cannot find payment %q of %s: %s", arguments[1], arguments[0],
					err.Error())
			case kind == client.KindReject && original.Kind == client.KindHold &&
				isOwnHoldReleasable(ctx, session, original):
			case chain.GetAccountFirm(original.Credit) != session.Profile.Signer:
				return fmt.Errorf("%s %q is to %s; only that account's owner can %s it", original.Kind, original.ID,
					original.Credit, kind)
			case kind != client.KindReturn && original.Kind != client.KindHold:
				return fmt.Errorf("%q is a transfer, which has settled; to pay it back, use \"wickerline return\"",
					original.ID)
			}
			*answer, err = build(ctx, session, *answer, original, arguments)
			return err
		})
}

func findPayment(
	ctx context.Context, session *connection.Session, payer, id, receiptPath string,
) (client.Operation, error) {
	if receiptPath == "" {
		return session.GetPayment(ctx, payer, id)
	}
	receipt, err := importReceipt(ctx, session, receiptPath, false)
	if err != nil {
		return client.Operation{}, err
	}
	payment, found := receipt.FindOperation(payer, id)
	if !found {
		return payment, errors.New(receiptPath + " is the receipt of another operation")
	}
	return payment, nil
}

// findIndexedHold searches the firm's index, if it has one, for a hold whose block the validators have pruned.
func findIndexedHold(
	ctx context.Context, command *cobra.Command, session *connection.Session, payer, id string,
) (client.Operation, error) {
	options := new(connection.Options)
	options.ProfilePath, _ = command.Flags().GetString("profile") // Every client command has both flags.
	options.Timeout, _ = command.Flags().GetDuration("timeout")
	if _, err := os.Stat(firmindex.GetFirmFilePath(options, session.Profile.Signer, firmindex.Extension)); err != nil {
		return client.Operation{}, err
	}
	return importer.New(firmindex.BuildImporterConfig(command, options, session, "", "")).FindHold(ctx, payer, id)
}

func newAcceptCommand() *cobra.Command {
	return newAnswerCommand(&cobra.Command{
		Use: "accept PAYER HOLD_ID", Short: "Settle a hold in your firm's favour",
		Args:    commandline.RequireArguments(2),
		Example: "  wickerline accept firm-000 invoice-17",
	}, client.KindAccept, func(
		_ context.Context, _ *connection.Session, base, hold client.Operation, _ []string,
	) (client.Operation, error) {
		return chain.BuildAccept(base.ID, base.CreatedAtMs, hold)
	})
}

func newRejectCommand() *cobra.Command {
	return newAnswerCommand(&cobra.Command{
		Use: "reject PAYER HOLD_ID", Short: "Release a hold in your firm's favour to its payer",
		Args:    commandline.RequireArguments(2),
		Example: "  wickerline reject firm-000 invoice-17 --reason AC04 --memo 'account closed'",
	}, client.KindReject, func(
		_ context.Context, _ *connection.Session, base, hold client.Operation, _ []string,
	) (client.Operation, error) {
		return chain.BuildReject(base.ID, base.CreatedAtMs, hold)
	})
}

func newReturnCommand() *cobra.Command {
	return newAnswerCommand(&cobra.Command{
		Use: "return PAYER PAYMENT_ID [AMOUNT]", Short: "Pay back a payment to your firm, or a part of it",
		Long: "Pay back a payment to your firm, or a part of it. The ledger rejects that with unknown_original once the\n" +
			"payment's ID has expired; " + lateReturnAdvice + ".",
		Example: "  wickerline return firm-000 invoice-17 2.50 --memo overpaid", Args: cobra.RangeArgs(2, 3),
	}, client.KindReturn, func(
		ctx context.Context, session *connection.Session, base, original client.Operation, arguments []string,
	) (_ client.Operation, err error) {
		amount := original.Amount
		if len(arguments) == 3 {
			if amount, err = session.ParseAmount(ctx, arguments[2], original.Currency); err != nil {
				return base, err
			}
		}
		return chain.BuildReturn(base.ID, base.CreatedAtMs, original, amount)
	})
}

func newGroupCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "group LEG_FILE...", Short: "Settle transfers that were saved with --prepare together, or not at all",
		Example: "  wickerline group euro.json yen.json --expires-in 10m --prepare trade.json",
		Args:    cobra.MinimumNArgs(1),
	}
	getExpiry := addExpiryFlag(command, "the group can no longer settle")
	return newOperationCommand(command, client.KindGroup,
		func(_ context.Context, session *connection.Session, group *client.Operation, paths []string) error {
			legs, err := readLegs(session, paths)
			if err != nil {
				return err
			}
			expiresAtMs, err := getExpiry(group.CreatedAtMs)
			retentionMs := session.Verifier.GetLatestEpoch().Parameters.IDRetentionMs
			if err == nil && command.Flags().Changed("expires-in") && expiresAtMs-group.CreatedAtMs > retentionMs {
				err = fmt.Errorf("--expires-in exceeds the ID retention of %s, after which the ledger refuses the group",
					time.Duration(retentionMs)*time.Millisecond)
			}
			if err == nil {
				*group, err = chain.BuildGroup(group.ID, group.CreatedAtMs, expiresAtMs, legs)
			}
			return err
		})
}

// isOwnHoldReleasable reports whether the signer is the payer of hold, and its payee is suspended or removed or
// the signer is an administrator.
func isOwnHoldReleasable(ctx context.Context, session *connection.Session, hold client.Operation) bool {
	payee := chain.GetAccountFirm(hold.Credit)
	if hold.GetPayer() != session.Profile.Signer || payee == session.Profile.Signer {
		return false
	}
	reader := client.SchemeReader{Client: session.Client}
	suspensions, err := reader.ListSuspensions(ctx)
	members, membersErr := session.ListMembers(ctx)
	// An administrator is listed under the name of the removed member, and is no firm, issuer or participant.
	for _, party := range []string{hold.GetPayer(), payee} {
		_, isFirm := session.Verifier.GetLatestEpoch().FindValidator(party)
		if !isFirm && membersErr == nil && len(members[party].Currencies) == 0 {
			if sponsor, err := reader.GetSponsor(ctx, party); err == nil && sponsor == "" {
				return true
			}
		}
	}
	_, isMember := members[payee]
	return err == nil && membersErr == nil && (!isMember || slices.ContainsFunc(suspensions,
		func(s client.Suspension) bool { return s.Member == payee && s.Scope != chain.ScopeDebits }))
}
