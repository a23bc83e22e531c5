package payments

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/internal/crypto/externalkey"
)

func newPreparedSubmitCommand() *cobra.Command {
	options := new(SubmitOptions)
	command := attachPrepared(&options.Options, "submit FILE", "Submit the operations with their approvals",
		func(command *cobra.Command, session *connection.Session, file *preparedFile) error {
			operations, err := listAuthorizedOperations(command.Context(), session, file)
			if err == nil {
				err = options.checkPreparedPayments(command, session, operations)
			}
			switch {
			case err != nil:
				return fmt.Errorf("nothing was sent: %w", err)
			case len(operations) == 1:
				options.id = operations[0].ID
				options.createdAt = display.FormatTimeMs(operations[0].CreatedAtMs)
				return options.SubmitOperation(command, session, operations[0])
			case options.ReceiptPath != "":
				return fmt.Errorf("--receipt holds one receipt, and %s has %d operations", file.path, len(operations))
			}
			if err := options.checkIDsBeforeSending(command, session, operations...); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
			onVolumeWait := func(cause error) { display.PrintVolumeWait(command, cause) }
			return submitOperations(command.Context(), session, operations, client.OutcomeSettled, onVolumeWait).
				writeSummary(command, options.IsJSON)
		})
	command.Long = command.Short + ". To retry, submit the same file: it never pays twice.\n" +
		"A hold is counted by its state: hold_open has paid nothing yet, and a rejected or expired one gives " +
		"status 4." + exitStatusHelp
	command.Flags().StringVar(&options.ReceiptPath, "receipt", "", "save the receipt to `FILE`")
	command.Flags().BoolVar(&options.acceptsIncompleteHistory, importer.IncompleteHistoryFlag, false,
		"submit although the firm's index lacks blocks that may have paid the same payments under other IDs")
	return command
}

// checkPreparedPayments fails if another form of one of the signer's payments in operations has been submitted, and
// otherwise sets their checked-through times.
func (o *SubmitOptions) checkPreparedPayments(
	command *cobra.Command, session *connection.Session, operations []client.Operation,
) error {
	if !needsImporter(session, operations) {
		return nil
	}
	return importer.New(firmindex.BuildImporterConfig(command, &o.Options, session, "", "")).
		CheckPrepared(command.Context(), operations, o.acceptsIncompleteHistory)
}

// needsImporter reports whether operations have a payment of the signer. Before protocol 5, under which the importer
// refuses all, it must be one from a payment file.
func needsImporter(session *connection.Session, operations []client.Operation) bool {
	hasKeys := session.GetLatestProtocol().HasPaymentIdentity
	for index := range operations {
		for _, payment := range importer.ListOwnPayments(session.Profile.Signer, &operations[index]) {
			if hasKeys || operations[index].Precondition != "" {
				return true
			}
			if details, _ := session.Keyring.Decrypt(session.Profile.Signer,
				&payment); details.FindElement("PmtId/TxId") != nil {
				return true
			}
		}
	}
	return false
}

// listAuthorizedOperations returns the file's operations without the approvals of keys that cannot sign. It fails if
// the ledger would reject one for its signatures, or a hold for its expiry, because that would consume an ID that
// others have approved.
func listAuthorizedOperations(
	ctx context.Context, session *connection.Session, file *preparedFile,
) ([]client.Operation, error) {
	if file.getSubmitter() != session.Profile.Signer {
		return nil, fmt.Errorf("%s was prepared by %s, and only that firm can submit it", file.path,
			file.getSubmitter())
	}
	members, err := checkOwnKey(ctx, session, file.listKinds()...)
	if err != nil {
		return nil, err
	}
	var operations []client.Operation
	for _, prepared := range file.operations {
		if prepared.MayBeLeg {
			return nil, fmt.Errorf("transfer %q is not approved as a payment of its own, and may be a leg that must "+
				`settle only in its group; submit the group's file, or run "wickerline prepared approve" on this one`,
				prepared.Operation.ID)
		}
		operation, err := authorizeOperation(session, members, prepared.Operation)
		if err == nil && members != nil {
			err = checkScreenedAccounts(ctx, session, members, operation)
		}
		if err == nil && operation.Kind == client.KindHold && operation.ExpiresAtMs <= time.Now().UnixMilli() {
			err = fmt.Errorf("the hold expired at %s; prepare it again, with a lifetime that covers the wait for its "+
				"approval", display.FormatTimeMs(operation.ExpiresAtMs))
		}
		if err != nil {
			// A repeat needs no signatures, so a retry gets its outcome also after a key has changed.
			key := client.LookupKey{Signer: session.Profile.Signer, ID: operation.ID,
				CreatedAtMs: operation.CreatedAtMs}
			if _, lookupErr := session.GetOperationStatus(ctx, key); errors.Is(lookupErr, client.ErrPruned) {
				return nil, fmt.Errorf("operation %q: %w; it may have executed earlier: %w", operation.ID, err,
					lookupErr)
			} else if lookupErr != nil {
				return nil, fmt.Errorf("operation %q: %w; if it was sent before, cancel its ID before you use another",
					operation.ID, err)
			}
		}
		operations = append(operations, operation)
	}
	return operations, nil
}

// checkScreenedAccounts fails if operation lacks a signature that an account's hold requirement needs: that of a
// group's payee, or the second one with which a limited key ends the requirement.
func checkScreenedAccounts(
	ctx context.Context, session *connection.Session, members map[string]client.Member, operation client.Operation,
) error {
	ownKey, hasSecondKey := externalkey.GetPublicKey(session.Key), false
	isCleared := map[string]bool{session.Profile.Signer: true} // Has firms that sign, and accounts that are checked.
	for _, approval := range operation.ListApprovals() {
		isCleared[approval.Approver] = true
		hasSecondKey = hasSecondKey || approval.Approver == session.Profile.Signer && approval.Key != ownKey
	}
	checkAccount := func(name string, problem error) error {
		account, _, err := session.GetAccount(ctx, name)
		if account.RequiresHolds {
			return problem
		} else if errors.Is(err, client.ErrAccountNotFound) {
			return nil
		}
		return err
	}
	for _, leg := range operation.ListLegs() {
		if payee := chain.GetAccountFirm(leg.Credit); !isCleared[payee] && !isCleared[leg.Credit] {
			isCleared[leg.Credit] = true
			problem := fmt.Errorf("it needs the approval of %s, whose account %s requires holds", payee, leg.Credit)
			if err := checkAccount(leg.Credit, problem); err != nil {
				return err
			}
		}
	}
	role, _ := client.FindSigningRole(members, session.Profile.Signer, ownKey,
		operation.Kind) // checkOwnKey has found it.
	problem := fmt.Errorf(`a limited key ends a hold requirement only after "wickerline prepared approve" with a `+
		"further key of %s", session.Profile.Signer)
	switch {
	case hasSecondKey || !role.IsRestricted():
	case operation.Kind == client.KindAllowTransfers:
		return problem
	case operation.Kind == client.KindCloseAccount:
		return checkAccount(operation.Debit, problem)
	}
	return nil
}

// authorizeOperation removes the approvals of keys that cannot sign, and checks that the others suffice.
func authorizeOperation(
	session *connection.Session, members map[string]client.Member, operation client.Operation,
) (client.Operation, error) {
	if members == nil {
		return operation, nil
	}
	ownKey := externalkey.GetPublicKey(session.Key)
	ownRole, _ := client.FindSigningRole(members, session.Profile.Signer, ownKey,
		operation.Kind) // checkOwnKey has found it.
	roles := map[string][]chain.KeyRole{session.Profile.Signer: {ownRole}}
	var keyErrors []error
	approvals := operation.ListApprovals()
	operation.Approvals = ""
	for _, approval := range approvals {
		role, err := client.FindSigningRole(members, approval.Approver, approval.Key, operation.Kind)
		if err == nil {
			err = operation.AddApproval(approval)
		}
		if err != nil {
			keyErrors = append(keyErrors, err)
		} else if approval.Approver != session.Profile.Signer || approval.Key != ownKey {
			roles[approval.Approver] = append(roles[approval.Approver], role)
		}
	}
	for payer, totals := range sumAmountsByPayer(session.Profile.Signer, operation) {
		if len(roles[payer]) == 0 {
			return operation, errors.Join(append(keyErrors, fmt.Errorf("it needs the approval of %s", payer))...)
		}
		if _, reason := chain.CheckKeyRoles(roles[payer], totals, nil); reason != chain.ReasonNone {
			return operation, errors.Join(append(keyErrors, fmt.Errorf("the ledger would reject it with %s: it needs "+
				`"wickerline prepared approve" with a further key of %s that may pay its amount`, reason, payer))...)
		}
	}
	return operation, nil
}

// sumAmountsByPayer returns the minor units that key roles bound in signer's operation, by payer and currency.
func sumAmountsByPayer(signer string, operation client.Operation) map[string]map[string]uint64 {
	totals := map[string]map[string]uint64{}
	addTerms := func(payer string, terms chain.Terms) {
		if totals[payer] == nil {
			totals[payer] = map[string]uint64{}
		}
		totals[payer][terms.Currency] = min(totals[payer][terms.Currency]+uint64(terms.Amount), math.MaxInt64+1)
	}
	if terms := operation.GetTerms(); terms.Amount > 0 && !operation.Kind.IsHoldAnswer() {
		addTerms(signer, terms)
	}
	for _, leg := range operation.ListLegs() {
		addTerms(leg.GetPayer(), leg.GetTerms())
	}
	return totals
}
