package payments

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
)

type statusOptions struct {
	connection.Options
	owner, createdAt, receiptPath string
}

func newStatusCommand() *cobra.Command {
	options := new(statusOptions)
	command := &cobra.Command{
		Use:   "status [ID]",
		Short: "Show an operation's verified outcome, or without ID the validator's status",
		Long: `With ID, fetch and verify the receipt of the operation that consumed it, with the amount returned.
A hold has the outcome hold_open, hold_accepted, hold_rejected, hold_expired or hold_ended, which may have paid.
"Outcome unknown" proves nothing, because the operation may still execute; "wickerline cancel" gives a definite answer.
Without ID, show the status of the first validator that answers.

Exit status: 0 settled or hold_accepted, or the validator's status; 4 rejected, cancelled, hold_rejected or
hold_expired; 3 hold_open, hold_ended, outcome unknown, pruned, duplicate or possible_duplicate; 1 any other error.`,
		Args: cobra.MaximumNArgs(1),
	}
	command.Flags().StringVar(&options.owner, "of", "",
		"`NAME` of the firm or issuer that signed the operation (default: your own)")
	command.Flags().StringVar(&options.createdAt, "created-at", "",
		"the operation's creation `TIME`, to tell an expired ID from a pending one")
	command.Flags().StringVar(&options.receiptPath, "receipt", "", "save the receipt to `FILE`")
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, arguments []string) error {
		session.Deadline.StartTimer(command, options.Timeout)
		if len(arguments) == 0 {
			if cmp.Or(options.owner, options.createdAt, options.receiptPath) != "" {
				return errors.New("--of, --created-at and --receipt need the ID of an operation")
			}
			return options.showNodeStatus(command, session)
		}
		return options.showOperationStatus(command, session, arguments[0])
	})
}

func (o *statusOptions) showOperationStatus(
	command *cobra.Command, session *connection.Session, id string,
) (err error) {
	key := client.LookupKey{Signer: cmp.Or(o.owner, session.Profile.Signer), ID: id}
	if o.createdAt != "" {
		if key.CreatedAtMs, err = parseCreationTime(o.createdAt); err != nil {
			return err
		}
	}
	file, err := openReceiptFile(session, o.receiptPath, key)
	if err != nil {
		return err
	}
	defer file.close()
	ctx := command.Context()
	receipt, err := client.FetchConsumerReceipt(ctx, session.Client, key)
	var state *client.PaymentState
	if err == nil {
		key, receipt = followSubstituteKey(ctx, session, key, receipt)
		if state, err = readCurrentState(ctx, session, key, receipt); err != nil {
			err = errors.Join(err, file.saveReceipt(receipt))
		}
	} else if errors.Is(err, client.ErrPruned) {
		if state = findIndexedHoldState(command, &o.Options, session, key); state != nil {
			receipt, err = state.Receipt, nil
		}
		ctx = command.Context()
	}
	_, isPending := errors.AsType[*client.PendingError](err)
	if isPending || err == nil && !showsPayment(receipt, key) {
		// The receipt is true of the ID itself, and is served in a stall too. So a failed search does not hide it.
		if err, isReference := errors.AsType[*referenceError](checkStatusReference(ctx, session, key)); isReference {
			return reportUnknownOutcome(command.OutOrStdout(), "possible_duplicate", key, o.IsJSON, err)
		}
	}
	if err == nil {
		if err := confirmLedgerAnswer(command, &o.Options, session, key, receipt, false); err != nil {
			return err
		}
		ctx = command.Context()
		if err := checkGroupRejectionIsFinal(ctx, session, receipt); err != nil {
			return reportUnknownOutcome(command.OutOrStdout(), "possible_duplicate", key, o.IsJSON, err)
		}
	}
	switch {
	case isPending:
		return reportUnknownOutcome(command.OutOrStdout(), "pending", key, o.IsJSON, err)
	case errors.Is(err, client.ErrPruned):
		return reportUnknownOutcome(command.OutOrStdout(), "pruned", key, o.IsJSON, err)
	case err != nil:
		return err
	}
	saveError := file.saveReceipt(receipt)
	view := buildReceiptView(ctx, session, receipt)
	if state != nil && state.Operation.Kind == client.KindHold { // The receipt may be that of its accept.
		view = buildOperationView(ctx, session, key.Signer, &state.Operation, receipt.Result, receipt.GetPosition())
		view.Outcome = state.Status.String()
	}
	if own := receipt.GetOwnResult(); own != receipt.Result {
		view = buildOperationView(ctx, session, key.Signer, &receipt.Operation, own, receipt.GetPosition())
		view.SettledGroup = &positionView{receipt.Result.Original.Height, receipt.Result.Original.Index}
	}
	outcome := receipt.GetOwnResult().Outcome
	if receipt.GetOwnResult().IsRepeat() { // A repeat has bound the identifier to an earlier operation.
		outcome = client.OutcomeDuplicate
		view.Outcome = outcome.String()
		view.IsRepeat = false
	}
	addPaymentState(ctx, session, &view, state)
	if err := errors.Join(saveError, writeReceiptView(command.OutOrStdout(), view, receipt, o.IsJSON)); err != nil {
		return err
	}
	if state != nil && state.Status == client.HoldEnded {
		err := fmt.Errorf(`hold %q has ended, and may have paid; see "wickerline history"`, id)
		return exit.WithCode(err, exit.Pending)
	}
	if state != nil && state.Status == client.HoldOpen {
		return exit.WithCode(fmt.Errorf("hold %q is %s", id, holdStateDescriptions[view.HoldState]), exit.Pending)
	}
	if isReleasedHold(state) {
		return checkRepeatedHold(id, state, nil)
	}
	return checkRecordedOutcome(id, outcome)
}

// checkRecordedOutcome returns the error that selects the exit code of a command that only reports the outcome of id.
func checkRecordedOutcome(id string, outcome client.Outcome) error {
	switch outcome {
	case client.OutcomeSettled, client.OutcomeHoldOpened:
		return nil
	case client.OutcomeRejected, client.OutcomeCancelled, client.OutcomeConflict:
		return exit.WithCode(fmt.Errorf("the outcome of operation %q is %s", id, outcome), exit.NotSettled)
	case client.OutcomeDuplicate:
		err := fmt.Errorf("operation %q moved nothing, and shares an identifier with one that may have paid", id)
		return exit.WithCode(err, exit.Pending)
	case client.OutcomeRefused:
		return exit.WithCode(fmt.Errorf("one copy of operation %q was refused, and another may execute", id),
			exit.Pending)
	}
	return exit.WithCode(fmt.Errorf("the outcome of operation %q is %s, which is not final", id, outcome), exit.Pending)
}

func (o *statusOptions) showNodeStatus(command *cobra.Command, session *connection.Session) error {
	status, err := session.GetNodeStatus(command.Context())
	if err != nil {
		return err
	}
	if o.IsJSON {
		encoded, err := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(status)
		if err != nil {
			return err
		}
		return display.WriteJSON(command.OutOrStdout(), json.RawMessage(encoded))
	}
	connectedCount, peerCount := 0, 0
	for _, peer := range status.GetPeers() {
		if peer.GetName() == status.GetName() {
			continue
		}
		if peerCount++; peer.GetConnected() {
			connectedCount++
		}
	}
	return display.WriteFields(command.OutOrStdout(),
		"validator", status.GetName(), "chain", status.GetChainId(), "ready", status.GetReady(), "signing",
		status.GetSigning(), "detail", status.GetSigningDetail(),
		"height", fmt.Sprintf("%d at %s (peers report %d)",
			status.GetHeight(), display.FormatTimeMs(status.GetBlockTimeMs()), status.GetNetworkHeight()),
		"oldest block", status.GetBaseHeight(), "epoch", status.GetEpoch(),
		"consensus", fmt.Sprintf("round %d, step %s, proposer %s",
			status.GetRound(), status.GetStep(), status.GetProposer()),
		"peers", fmt.Sprintf("%d of %d connected", connectedCount, peerCount),
		"mempool", fmt.Sprintf("%d batches, %d bytes", status.GetMempoolBatches(), status.GetMempoolBytes()))
}
