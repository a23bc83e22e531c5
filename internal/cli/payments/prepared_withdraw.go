package payments

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
)

func newPreparedWithdrawCommand() *cobra.Command {
	options := new(SubmitOptions)
	command := attachPrepared(&options.Options, "withdraw FILE",
		"Cancel your firm's part of the file, so that it never settles",
		func(command *cobra.Command, session *connection.Session, file *preparedFile) error {
			ctx := command.Context()
			if _, err := checkOwnKey(ctx, session, client.KindCancel); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
			var cancels []client.Operation
			for _, prepared := range file.operations {
				own, err := buildWithdrawal(session, prepared)
				if err != nil {
					return fmt.Errorf("nothing was sent: %w", err)
				}
				cancels = append(cancels, own...)
			}
			tally, err := options.submitWithdrawal(command, session, file, cancels)
			if err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
			return tally.writeSummary(command, options.IsJSON)
		})
	command.Long = command.Short + `.

Exit status: 0 cancelled; 4 an operation or leg already had another outcome; 1 an error, with nothing sent;
3 or any other, outcome unknown.`
	command.Flags().BoolVar(&options.acceptsIncompleteHistory, importer.IncompleteHistoryFlag, false,
		"report success although the firm's index lacks blocks that may have paid the same payments under other IDs")
	// A withdraw has no memo of its own, and a leg of a prepared file has a plaintext one only by its payer's choice.
	_ = errors.Join(command.Flags().Set("public-memo", "true"), command.Flags().MarkHidden("public-memo")) // It exists.
	return command
}

// submitWithdrawal submits cancels, of which those of the firm's payments in file get all their identifiers. The tally
// is pending if such a payment is paid in a form that only the index remembers.
func (o *SubmitOptions) submitWithdrawal(
	command *cobra.Command, s *connection.Session, file *preparedFile, cancels []client.Operation,
) (*outcomeTally, error) {
	ctx := command.Context()
	var operations, payments []client.Operation
	for _, prepared := range file.operations {
		operations = append(operations, prepared.Operation)
		payments = append(payments, importer.ListOwnPayments(s.Profile.Signer, &prepared.Operation)...)
	}
	if !needsImporter(s, operations) {
		return submitOperations(ctx, s, cancels, client.OutcomeCancelled, nil), nil
	}
	m := importer.New(firmindex.BuildImporterConfig(command, &o.Options, s, "", ""))
	withdrawal, err := m.BuildWithdrawal(ctx, payments, o.acceptsIncompleteHistory)
	if err != nil {
		return nil, err
	}
	isReplaced, isSent := make(map[string]bool), make(map[string]bool)
	for _, payment := range payments {
		isReplaced[payment.ID] = true
	}
	for _, cancel := range withdrawal.Cancels {
		isSent[cancel.ID] = true
	}
	cancels = slices.DeleteFunc(cancels, func(cancel client.Operation) bool { return isReplaced[cancel.ID] })
	tally := submitOperations(ctx, s, append(withdrawal.Cancels, cancels...), client.OutcomeCancelled, nil)
	refused, isRefused := errors.AsType[*client.RefusedCopyError](tally.pendingCause)
	if isRefused && refused.Receipt.Result.Reason == chain.ReasonHistoryNotChecked {
		tally.pendingCause = fmt.Errorf("%w; if the firm's index lacks blocks, check a statement and pass --%s",
			tally.pendingCause, importer.IncompleteHistoryFlag)
	}
	payments = slices.DeleteFunc(payments, func(payment client.Operation) bool {
		position, isSettled := withdrawal.Settled[payment.ID]
		if isSettled {
			tally.Outcomes[client.OutcomeSettled.String()]++
			tally.Unexpected = append(tally.Unexpected, buildOperationView(ctx, s, s.Profile.Signer, &payment,
				client.Result{Outcome: client.OutcomeSettled}, position))
		}
		return isSettled || isSent[payment.ID] && !tally.isCancelled[payment.ID]
	})
	if err := m.CheckWithdrawn(ctx, payments, o.acceptsIncompleteHistory); err != nil {
		tally.pendingCause = errors.Join(tally.pendingCause,
			fmt.Errorf("the file is withdrawn, but a payment may have been made; import its file for the results: %w", err))
	}
	return tally, nil
}

// buildWithdrawal returns the operations that stop prepared: a withdraw of a group, and a cancel of each payment of the
// session's firm. A cancelled leg cannot settle in another group either.
func buildWithdrawal(
	session *connection.Session, prepared client.PreparedOperation,
) (operations []client.Operation, err error) {
	firm := session.Profile.Signer
	for _, leg := range prepared.Operation.ListLegs() {
		if leg.GetPayer() == firm {
			operations = append(operations, session.BuildCancel(leg))
		}
	}
	switch {
	case prepared.Submitter != firm && !isGroupParty(firm, &prepared.Operation):
		return nil, fmt.Errorf("%s %q has no ID that %s can cancel", prepared.Operation.Kind, prepared.Operation.ID,
			firm)
	case prepared.Operation.Kind != client.KindGroup:
		return []client.Operation{session.BuildCancel(prepared.Operation)}, nil
	}
	withdraw, err := chain.BuildWithdraw(session.Verifier.GetChainTime().UnixMilli(), prepared.Submitter,
		prepared.Operation)
	if err == nil {
		err = client.CheckProtocol(session.GetLatestProtocol(), &withdraw)
	}
	return append([]client.Operation{withdraw}, operations...), err
}
