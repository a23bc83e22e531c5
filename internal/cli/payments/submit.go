package payments

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/commandline"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/exit"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
)

// signOnlyLifetime is the time from --sign-only to the batch's deadline.
const signOnlyLifetime = 5 * time.Minute

const exitStatusHelp = `

Exit status: 0 settled or hold_opened; 4 rejected, cancelled or conflict; 1 an error, with nothing sent;
3 outcome unknown, possible_duplicate or receipt not written. Any other status is a crash, with an unknown outcome.`

const submitHelp = exitStatusHelp + `
After an unknown outcome, run the same command with the printed --id and --created-at: it never pays twice.`

const createdTooLongAgoAdvice = `%w
The IDs created at %s have expired: a repeat or a cancel cannot execute, or tell whether the original did.
Look for the ID with "wickerline status", in "wickerline history" or in a saved receipt.
Only if it is absent there, pay with a new ID and time`

var ErrNoPaymentKey = errors.New("no payment key: pass --signer NAME and --key FILE, or set signer and key_file " +
	"in the profile")

var reasonCodePattern = regexp.MustCompile(`^[A-Z0-9]{1,4}$`)

// reasonCodePaths has the elements of pacs.002 and pacs.004 that hold a reason.
var reasonCodePaths = map[client.Kind]string{
	client.KindReject: "StsRsnInf/Rsn/Cd", client.KindReturn: "RtrRsnInf/Rsn/Cd",
}

// SubmitOptions holds the flags of the commands that submit one operation.
type SubmitOptions struct {
	connection.Options
	id, createdAt, memo                  string
	details                              []string
	ReceiptPath, preparedPath            string
	isSignOnly, acceptsIncompleteHistory bool
	reasonCode                           string
	// buildOperation, if not nil, builds the operation from the flags and the chain's time.
	buildOperation func() (client.Operation, error)
}

// newSubmitCommand completes command. fill copies the arguments into the operation, and returns the
// decimal text of its amount, if it has one.
func newSubmitCommand(
	command *cobra.Command, kind client.Kind,
	fill func(operation *client.Operation, arguments []string) (amount string),
) *cobra.Command {
	return newOperationCommand(command, kind,
		func(ctx context.Context, session *connection.Session, operation *client.Operation,
			arguments []string) (err error) {
			if amount := fill(operation, arguments); kind == client.KindOpenAccount {
				_, err = session.FindCurrency(ctx, operation.Currency)
			} else if operation.Currency != "" {
				operation.Amount, err = session.ParseAmount(ctx, amount, operation.Currency)
			}
			return err
		})
}

// operationBuilder completes an operation that has its kind, ID and creation time.
type operationBuilder func(ctx context.Context, session *connection.Session, operation *client.Operation,
	arguments []string) error

// newOperationCommand completes a command that submits, signs or prepares one operation.
func newOperationCommand(command *cobra.Command, kind client.Kind, build operationBuilder) *cobra.Command {
	options := new(SubmitOptions)
	flags := command.Flags()
	if kind != client.KindCancel {
		command.Long = command.Short + "." + submitHelp
		flags.StringVar(&options.id, "id", "",
			"operation `ID`, 1 to 36 ASCII characters; give --created-at with it (default: a generated ID)")
	}
	if kind.HasMemo() {
		flags.StringArrayVar(&options.details, "detail", nil,
			"ISO 20022 element as `PATH=TEXT`, such as Dbtr/Nm=Ada, encrypted like the memo; repeat it for more")
		flags.StringVar(&options.memo, "memo", "", "`TEXT` of up to 500 bytes, which only the two firms can read")
		commandline.AllowEmptyValue(flags, "memo")
	}
	if kind == client.KindReject || kind == client.KindReturn {
		flags.StringVar(&options.reasonCode, "reason", "",
			"ISO 20022 reason `CODE`, such as AC04, encrypted like the memo")
	}
	if client.IsHarmfulToRepeat(kind) {
		options.addIncompleteHistoryFlag(command)
	}
	flags.StringVar(&options.createdAt, "created-at", "",
		"creation `TIME` in RFC 3339; a retry or a cancel passes the original's (default: now)")
	flags.StringVar(&options.ReceiptPath, "receipt", "", "save the receipt to `FILE`")
	flags.BoolVar(&options.isSignOnly, "sign-only", false,
		"print the body of a Submit request, valid for 5 minutes, and send nothing")
	flags.StringVar(&options.preparedPath, "prepare", "",
		"save the operation to a new `FILE` for approvals or a group, and send nothing")
	command.MarkFlagsMutuallyExclusive("sign-only", "receipt", "prepare")
	return options.Attach(command, func(command *cobra.Command, session *connection.Session, arguments []string) error {
		if session.Key == nil {
			return ErrNoPaymentKey
		}
		if kind == client.KindCancel {
			options.id = arguments[0]
		}
		session.Deadline.StartTimer(command, options.Timeout)
		options.buildOperation = func() (client.Operation, error) {
			operation, err := options.startOperation(command, kind, session.Verifier.GetChainTime())
			if err == nil {
				err = build(command.Context(), session, &operation, arguments)
			}
			if err == nil {
				err = options.addDetails(&operation, session.Profile.PublicMemos)
			}
			return operation, err
		}
		operation, err := options.buildOperation()
		switch {
		case err != nil:
			return err
		case options.isSignOnly || options.preparedPath != "":
			return options.writeUnsent(command, session, operation)
		}
		return options.SubmitOperation(command, session, operation)
	})
}

// startOperation returns an operation with the ID and the creation time of the flags. The time defaults to that in a
// generated ID, and else to chainTime, since the ledger judges creation times and expiries by block time.
func (o *SubmitOptions) startOperation(
	command *cobra.Command, kind client.Kind, chainTime time.Time,
) (operation client.Operation, err error) {
	operation = client.Operation{Kind: kind, ID: o.id, CreatedAtMs: chainTime.UnixMilli()}
	idTimeMs, isGenerated := chain.ParseGeneratedID(o.id)
	if isGenerated && o.createdAt == "" {
		o.createdAt = display.FormatTimeMs(idTimeMs)
	}
	if o.createdAt != "" || command.Flags().Changed("created-at") {
		operation.CreatedAtMs, err = parseCreationTime(o.createdAt)
	}
	if err == nil && isGenerated && operation.CreatedAtMs != idTimeMs {
		err = fmt.Errorf("id %q was generated at %s; omit --created-at", o.id, display.FormatTimeMs(idTimeMs))
	}
	if kind != client.KindCancel && !command.Flags().Changed("id") {
		operation.ID = client.GenerateID(operation.CreatedAtMs)
	}
	return operation, err
}

func (o *SubmitOptions) addDetails(operation *client.Operation, hasPublicMemos bool) error {
	operation.Memo = o.memo
	details := o.details
	if o.reasonCode != "" {
		if !reasonCodePattern.MatchString(o.reasonCode) {
			return fmt.Errorf("--reason %q must be a code of 1 to 4 upper-case letters and digits", o.reasonCode)
		}
		details = append([]string{reasonCodePaths[operation.Kind] + "=" + o.reasonCode}, details...)
	}
	if len(details) > 0 {
		operation.Details = new(client.Details)
	}
	for _, detail := range details {
		switch path, text, _ := strings.Cut(detail, "="); {
		case hasPublicMemos:
			return errors.New("--detail and --reason are always private, so they cannot be combined with public memos")
		case text == "" || operation.Details.GetText(path) != "":
			return fmt.Errorf("--detail %q must be PATH=TEXT, with a PATH that no other --detail has", detail)
		default:
			operation.Details.SetText(path, text)
		}
	}
	return operation.Validate()
}

// writeUnsent serves --sign-only and --prepare. It contacts a validator only for the key of a memo's recipient, and to
// check a chosen ID and derive its alias. On a chain that started before protocol 5, it may also read the epoch.
func (o *SubmitOptions) writeUnsent(
	command *cobra.Command, session *connection.Session, operation client.Operation,
) error {
	if err := o.requireCreationTime(session, operation); err != nil {
		return err
	}
	if (o.isSignOnly || operation.NeedsIDAlias()) && !session.Verifier.GetActiveProtocol().HasPaymentIdentity {
		ctx, cancel := context.WithTimeout(connection.AllowRecentState(command.Context()), OptionalStateTimeout)
		defer cancel()
		// Offline, the cached epoch may precede the activation of protocol 5, so it refuses nothing.
		if epoch, err := session.FetchLatestEpoch(ctx); err == nil && o.isSignOnly {
			if err := client.CheckProtocol(epoch.Parameters.GetProtocol(), &operation); err != nil {
				return err
			}
		}
	}
	var checkedDeadline time.Time
	checkedThroughMs, err := o.checkForgottenIDs(command, session, session.Profile.Signer, func() time.Time {
		checkedDeadline = o.computeDeadline(session)
		return checkedDeadline
	}, operation)
	if err != nil {
		return err
	}
	operation, err = encryptUnsent(command, session, operation)
	if err != nil {
		return err
	}
	if !o.isSignOnly {
		return prepareOperation(command, session, o.preparedPath, operation, o.IsJSON)
	}
	setCheckedThrough(session, &operation, checkedThroughMs)
	batch, err := signBatch(session, operation, checkedDeadline)
	if err != nil {
		return err
	}
	return display.WriteJSON(command.OutOrStdout(), map[string][]byte{"batch": batch.Encoded})
}

// encryptUnsent is EncryptDetails on a machine that may be offline. There an operation without details gets no alias.
func encryptUnsent(
	command *cobra.Command, session *connection.Session, operation client.Operation,
) (client.Operation, error) {
	if operation.Memo != "" || operation.Details != nil || !operation.NeedsIDAlias() || operation.Kind.HasOriginal() {
		return session.EncryptDetails(command.Context(), operation)
	}
	ctx, cancel := context.WithTimeout(command.Context(), OptionalStateTimeout)
	defer cancel()
	aliased, err := session.EncryptDetails(ctx, operation)
	if err != nil && ctx.Err() != nil && command.Context().Err() == nil {
		command.PrintErrf("warning: no validator answered, so id %q has no alias that excludes an imported payment with "+
			"that TxId\n", operation.ID)
		return operation, nil
	}
	return aliased, err
}

// signBatch returns the batch for --sign-only. It has version 1 only if the known protocol is upgrade-only and takes
// operation.
func signBatch(
	session *connection.Session, operation client.Operation, deadline time.Time,
) (batch *client.Batch, err error) {
	protocol := session.Verifier.GetActiveProtocol()
	var attempt externalkey.Attempt
	chainID := session.Verifier.GetChainID()
	operations := []client.Operation{operation}
	if protocol.HasPaymentIdentity || client.CheckProtocol(protocol, &operation) != nil {
		var nonce chain.BatchNonce
		rand.Read(nonce[:]) //nolint:errcheck // It never fails.
		batch, err = chain.SignBatchV2(chainID, session.Profile.Signer, attempt.Wrap(session.Key), deadline.UnixMilli(),
			nonce,
			operations)
	} else {
		batch, err = chain.SignBatch(chainID, session.Profile.Signer, attempt.Wrap(session.Key), deadline.UnixMilli(),
			operations)
	}
	return batch, errors.Join(attempt.Err, err)
}

func parseCreationTime(text string) (int64, error) {
	instant, err := time.Parse(time.RFC3339Nano, text)
	if err != nil {
		return 0, fmt.Errorf("--created-at %q must be an RFC 3339 time, such as 2027-01-06T09:30:00.250Z", text)
	}
	return instant.UnixMilli(), nil
}

// checkAndEncrypt returns the signed form of operation, or why the ledger would refuse or reject it.
func checkAndEncrypt(
	ctx context.Context, session *connection.Session, operation client.Operation,
) (client.Operation, error) {
	if !session.Verifier.GetActiveProtocol().HasPaymentIdentity {
		if _, err := session.FetchLatestEpoch(connection.AllowRecentState(ctx)); err != nil {
			return operation, err
		}
	}
	if err := client.CheckProtocol(session.GetLatestProtocol(), &operation); err != nil {
		return operation, err
	}
	if _, err := checkOwnKey(ctx, session, operation.Kind); err != nil {
		return operation, err
	}
	encrypted, err := session.EncryptDetails(ctx, operation)
	if err != nil {
		return operation, err
	}
	payers := listMissingApprovers(client.PreparedOperation{Submitter: session.Profile.Signer, Operation: operation})
	if payers != nil {
		return operation, fmt.Errorf("the group needs the approval of %s; save it with --prepare, and have each "+
			`run "wickerline prepared approve"`, strings.Join(payers, ", "))
	}
	return encrypted, nil
}

func (o *SubmitOptions) SubmitOperation(
	command *cobra.Command, session *connection.Session, operation client.Operation,
) error {
	session.Deadline.StartTimer(command, o.Timeout)
	// This read turns an unreachable or foreign network into a definite error instead of "outcome unknown".
	latest, err := session.GetCommit(connection.AllowRecentState(command.Context()), 0)
	if err == nil && o.buildOperation != nil && o.createdAt == "" && session.Verifier.GetClockLag() > 0 {
		operation, err = o.buildOperation()
	}
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	encrypted, err := checkAndEncrypt(connection.AllowRecentState(command.Context()), session, operation)
	if err == nil {
		checked := []client.Operation{encrypted}
		err = o.checkIDsBeforeSending(command, session, checked...)
		encrypted = checked[0]
	}
	ctx := command.Context()
	key := client.LookupKey{Signer: session.Profile.Signer, ID: operation.ID, CreatedAtMs: operation.CreatedAtMs}
	if _, isReference := errors.AsType[*referenceError](err); isReference {
		key.CreatedAtMs = 0
		err = fmt.Errorf("nothing was sent: %w", err)
		return reportUnknownOutcome(command.OutOrStdout(), "possible_duplicate", key, o.IsJSON, err)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	file, err := openAnswerReceiptFile(session, o.ReceiptPath, key, findHoldAnswer(&operation))
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	defer file.close()
	if o.id != "" && o.createdAt == "" && o.buildOperation != nil && operation.Kind != client.KindCancel {
		// A lookup that only adds to the output leaves most of the time to the submission.
		key.CreatedAtMs = findRetryTimeMs(ctx, session, key, o.Timeout/4)
	}
	if (o.createdAt == "" || o.id == "") && operation.Kind != client.KindGovern {
		// After a crash, this line is the only record of the generated values.
		command.PrintErrln("sending with", formatLookupFlags(key.ID, key.CreatedAtMs))
	}
	session.SignedBatches.IsEnabled.Store(true)
	if operation.Kind == client.KindCancel {
		encrypted.CreatedAtMs = session.BuildCancel(operation).CreatedAtMs
	}
	receipt, err := session.Submit(ctx, encrypted)
	state, receipt, err := o.resolveHoldAnswer(command, session, receipt, err)
	ctx = command.Context()
	if errors.Is(err, client.ErrLinkedIdentifier) {
		return reportLinkedIdentifier(command, &o.Options, key)
	} else if err != nil {
		return o.reportSubmitError(command, key, err)
	}
	isConflict := receipt.Result.Outcome == client.OutcomeConflict
	if isConflict && operation.Kind != client.KindCancel {
		if receipt, err = o.resolveConflict(command, session, receipt, operation); err != nil {
			return err
		}
	}
	if receipt.Result.Outcome == client.OutcomeDuplicate && receipt.Result.OriginalOutcome.IsSuccess() {
		err := fmt.Errorf("possible duplicate: an identifier of %q belongs to the operation at block %d, index %d, which "+
			"is %s; this one moved nothing", key.ID, receipt.Result.Original.Height, receipt.Result.Original.Index,
			receipt.Result.OriginalOutcome)
		return reportUnknownOutcome(command.OutOrStdout(), "possible_duplicate", key, o.IsJSON, err)
	}
	if err := checkGroupRejectionIsFinal(ctx, session, receipt); err != nil {
		return reportUnknownOutcome(command.OutOrStdout(), "possible_duplicate", key, o.IsJSON, err)
	}
	isRepeatedAnswer := state != nil && receipt == state.Answer
	isRepeat := isConflict || isRepeatedAnswer || receipt.GetPosition().Height <= latest.Header.Height
	var originErr error
	// With a generated ID or creation time, only this command's own failover can have sent an equal copy.
	if !isRepeat && o.createdAt != "" && o.id != "" {
		// It reads the whole block, which a forwarding validator lacks.
		originCtx, cancel := context.WithTimeout(ctx, o.Timeout/4)
		defer cancel()
		isRepeat, originErr = session.IsFromOtherProcess(originCtx, receipt.GetPosition())
	}
	if (isRepeat || receipt.Result.IsRepeat()) && client.IsHarmfulToRepeat(operation.Kind) &&
		!receipt.Result.Outcome.IsSuccess() {
		if err := confirmLedgerAnswer(command, &o.Options, session, key, receipt, o.acceptsIncompleteHistory); err != nil {
			return err
		}
		ctx = command.Context()
	}
	var stateErr error
	if !operation.Kind.IsHoldAnswer() {
		state, stateErr = findRelatedHoldState(ctx, session, receipt, isRepeat)
	}
	savedReceipt := receipt
	if operation.Kind == client.KindCancel && state != nil { // The cancel's receipt does not show that it met a hold.
		savedReceipt = cmp.Or(state.Receipt, receipt)
	}
	saveError := file.saveReceipt(savedReceipt) // Before the output, which may block or be closed.
	if stateErr != nil && operation.Kind == client.KindCancel {
		err := fmt.Errorf("id %q has opened a hold, and whether it has paid is unknown: %w", key.ID, stateErr)
		return reportUnknownOutcome(command.OutOrStdout(), "pending", key, o.IsJSON, errors.Join(err, saveError))
	}
	if receipt.Result.Reason == client.ReasonChangeApplied {
		return errors.Join(saveError, reportRepeatedChange(command, session, receipt, o.IsJSON))
	}
	if err := checkRejectedChange(ctx, session, receipt); err != nil {
		return reportUnknownOutcome(command.OutOrStdout(), "pending", key, o.IsJSON, errors.Join(err, saveError))
	}
	view := buildReceiptView(ctx, session, receipt)
	addPaymentState(ctx, session, &view, state)
	if canRepeat(receipt.Result.Outcome) && !view.isLateCancel() {
		view.IsRepeat = isRepeat || originErr != nil && view.IsRepeat
		view.IsRepeatUnknown = originErr != nil && !view.IsRepeat
	}
	// A cancel with another creation time may mean another operation, of which the hold's end says nothing.
	namesOtherTime := state != nil && operation.Kind == client.KindCancel && o.createdAt != "" &&
		state.Operation.CreatedAtMs != operation.CreatedAtMs
	if !operation.Kind.IsHoldAnswer() && (view.IsRepeat || view.isLateCancel()) && isReleasedHold(state) &&
		!namesOtherTime {
		view.Outcome = outcomeReleased
	}
	foreignGroupErr := o.checkForeignGroup(ctx, session, operation, &view)
	if err := errors.Join(saveError, writeReceiptView(command.OutOrStdout(), view, receipt, o.IsJSON)); err != nil {
		// Status 1 would invite a retry with a new ID.
		err = fmt.Errorf("the operation is %s, but its output is incomplete; repeat the command with %s: %w",
			view.Outcome, formatLookupFlags(operation.ID, receipt.Operation.CreatedAtMs), err)
		return exit.WithCode(err, exit.Pending)
	}
	if view.Outcome == outcomeReleased ||
		operation.Kind == client.KindCancel && state != nil && state.Status == client.HoldEnded {
		return checkRepeatedHold(operation.ID, state, nil)
	}
	if namesOtherTime {
		err := fmt.Errorf("id %q belongs to your firm's hold of %s, not to an operation of the given time; %s", key.ID,
			display.FormatTimeMs(state.Operation.CreatedAtMs), cancelScope)
		return exit.WithCode(err, exit.NotSettled)
	}
	if err := cmp.Or(checkOutcome(operation, receipt.Result.Outcome), foreignGroupErr); err != nil {
		return err
	}
	if originErr != nil {
		command.PrintErrln("warning: another run of this command may have executed the operation first:", originErr)
	}
	if view.IsRepeat && operation.Kind == client.KindHold {
		return checkRepeatedHold(operation.ID, state, stateErr)
	}
	return nil
}

// checkOutcome returns the error with exit.NotSettled, unless outcome is the one that operation requests.
func checkOutcome(operation client.Operation, outcome client.Outcome) error {
	expected := client.OutcomeSettled
	switch operation.Kind {
	case client.KindCancel:
		expected = client.OutcomeCancelled
	case client.KindHold:
		expected = client.OutcomeHoldOpened
	}
	if outcome == expected {
		return nil
	}
	err := fmt.Errorf("the outcome of operation %q is %s, not %s", operation.ID, outcome, expected)
	if operation.Kind == client.KindCancel && outcome == client.OutcomeConflict {
		err = fmt.Errorf("your firm's own id %q is cancelled or rejected, but another firm's group with that id, "+
			"in which your firm pays or receives, has settled", operation.ID)
	}
	return exit.WithCode(err, exit.NotSettled)
}

// reportSubmitError gives every error after which the operation may have executed the exit code for pending.
func (o *SubmitOptions) reportSubmitError(command *cobra.Command, key client.LookupKey, err error) error {
	_, isPending := errors.AsType[*client.PendingError](err)
	_, isRefusal := errors.AsType[*client.RefusalError](err)
	refused, isRefusedCopy := errors.AsType[*client.RefusedCopyError](err)
	switch {
	case isRefusedCopy && refused.Receipt.Result.Reason == chain.ReasonCreatedTooLongAgo:
		err = fmt.Errorf(createdTooLongAgoAdvice, refused, display.FormatTimeMs(key.CreatedAtMs))
	case isRefusedCopy && refused.Receipt.Result.Reason == chain.ReasonCreatedInFuture:
		err = fmt.Errorf("%w; check this machine's clock, and repeat the command once its creation time has passed",
			refused)
	case isRefusedCopy && refused.Receipt.Result.Reason == chain.ReasonHistoryNotChecked:
		err = fmt.Errorf("%w; IDs that this run did not search for have expired, so repeat the command",
			refused)
	case isRefusedCopy && refused.Receipt.Result.Reason == chain.ReasonAliasRequired:
		err = fmt.Errorf("%w; the payer imports payments, so a chosen ID needs the firm's encryption key: pass "+
			"--encryption-key, also to prepare a leg, or omit --id; without that key, as an administrator, run "+
			`"wickerline identifiers declare" first`, refused)
	case isPending:
	case isRefusal: // A faulty validator can refuse a batch and still forward it.
		err = fmt.Errorf("%w; a refusal is not a proof, so fix its cause and repeat the command with the lookup key",
			err)
	default:
		return err
	}
	return reportUnknownOutcome(command.OutOrStdout(), "pending", key, o.IsJSON, err)
}
