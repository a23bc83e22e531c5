package payments

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
)

// showsPayment reports whether receipt says that a payment with the ID of key has paid or reserved money.
func showsPayment(receipt *client.Receipt, key client.LookupKey) bool {
	operation, _ := receipt.FindOperation(key.Signer, key.ID)
	result := receipt.Result
	return result.OriginalOutcome.IsSuccess() ||
		result.Outcome.IsSuccess() && (len(operation.ListPayments()) > 0 || operation.Kind == client.KindCancel)
}

// confirmLedgerAnswer reports an unknown outcome if receipt, the ledger's answer for key, shows no payment, and the
// firm's index has one with that identifier. The ledger forgets payments, and never forgets the cancel that has bound
// their further identifiers. The command gets a new context.
func confirmLedgerAnswer(
	command *cobra.Command, options *connection.Options, session *connection.Session, key client.LookupKey,
	receipt *client.Receipt, acceptsIncompleteHistory bool,
) error {
	if receipt.Operation.IsLinkingCancel() && !showsPayment(receipt, key) {
		return reportLinkedIdentifier(command, options, key)
	}
	_, isGenerated := chain.ParseGeneratedID(key.ID)
	if isGenerated && !receipt.Operation.HasKeys() || key.Signer != session.Profile.Signer ||
		showsPayment(receipt, key) {
		return nil
	}
	result := receipt.Result
	isCancelled := result.Outcome == client.OutcomeCancelled || result.OriginalOutcome == client.OutcomeCancelled
	// The sender of a cancel without keys has searched the index itself, and any other outcome is true of the ID.
	mayBeBinding := isCancelled && (receipt.Operation.HasKeys() || receipt.Operation.Kind != client.KindCancel)
	found, err := findIndexedState(command, options, session, key.ID, mayBeBinding, acceptsIncompleteHistory)
	if err == nil && found.Reason == importer.ReasonIncompleteHistory {
		err = errors.New(found.ReasonText)
	}
	isOtherOperation := result.IsApplied() && found.Entry != nil && found.Entry.Kind != client.KindCancel
	switch {
	case err != nil && mayBeBinding:
		err = fmt.Errorf("id %q is cancelled, and only the firm's index shows whether it belongs to a payment that "+
			"was made: %s", key.ID, err.Error())
		return reportUnknownOutcome(command.OutOrStdout(), "pending", key, options.IsJSON, err)
	case err != nil || found.Entry == nil || found.GetState() == importer.StateFailed && !isOtherOperation:
		return nil //nolint:nilerr // The receipt is served in a stall too, and a failed search does not hide it.
	}
	key.CreatedAtMs = 0
	err = &referenceError{key.ID, referenceUse{operationID: found.Entry.ID, position: found.Position}}
	return reportUnknownOutcome(command.OutOrStdout(), "possible_duplicate", key, options.IsJSON, err)
}

// reportLinkedIdentifier reports the ID of key, which a linking cancel has consumed, as a possible duplicate.
func reportLinkedIdentifier(command *cobra.Command, options *connection.Options, key client.LookupKey) error {
	key.CreatedAtMs = 0
	err := fmt.Errorf(`id %q: %w; see "wickerline find"`, key.ID, client.ErrLinkedIdentifier)
	return reportUnknownOutcome(command.OutOrStdout(), "possible_duplicate", key, options.IsJSON, err)
}

// followSubstituteKey returns the key and the receipt of the signer's operation that has consumed a substitute for the
// ID of key, if receipt is that of a link, or of a return that has lost to a concurrent one. Otherwise, and after a failed
// read, it returns its arguments.
func followSubstituteKey(
	ctx context.Context, session *connection.Session, key client.LookupKey, receipt *client.Receipt,
) (client.LookupKey, *client.Receipt) {
	mayBeResent := receipt.Operation.Kind == client.KindReturn && receipt.Operation.ID == key.ID && receipt.Result.IsRepeat()
	if !receipt.Operation.IsLinkingCancel() && !mayBeResent || key.Signer != session.Profile.Signer {
		return key, receipt
	}
	ctx, cancel := context.WithTimeout(connection.AllowRecentState(ctx), OptionalStateTimeout)
	defer cancel()
	references, err := newReferenceSearch(ctx, session)
	if err != nil || references.blindingErr != nil || references.scheme.Declaration.TimeMs == 0 && !mayBeResent {
		return key, receipt
	}
	substitute := key
	substitute.ID = references.scheme.DeriveSubstituteKey(references.scheme.DeriveReferenceKey(key.ID))
	if mayBeResent {
		substitute.ID = references.scheme.DeriveResentID(key.ID)
	}
	substituteReceipt, err := session.GetOperationStatus(ctx, substitute)
	if err == nil && (!mayBeResent || substituteReceipt.Operation.Kind == client.KindReturn) {
		return substitute, substituteReceipt
	}
	return key, receipt
}

// findIndexedState returns the zero FoundPayment without a search while the ledger has every identifier of the firm.
// Unless isRequired, it fails after OptionalStateTimeout if the chain does not commit.
func findIndexedState(
	command *cobra.Command, options *connection.Options, session *connection.Session, id string,
	isRequired, acceptsIncompleteHistory bool,
) (found importer.FoundPayment, err error) {
	ctx, cancel := context.WithTimeout(connection.AllowRecentState(command.Context()), OptionalStateTimeout)
	defer cancel()
	references, err := newReferenceSearch(ctx, session)
	if err != nil {
		return found, err
	}
	soonMs := session.Verifier.GetChainTime().Add(importer.MaxRetentionMargin + time.Minute).UnixMilli()
	references.needsIndex = references.needsIndex || session.Verifier.ComputeIDHorizonMs(soonMs) != 0
	if !references.needsIndex {
		_, _ = references.fetchUses(ctx, id) // It sets needsIndex if only one validator answers.
	}
	if !references.hasKeys || !references.needsIndex {
		return found, nil
	}
	if !isRequired {
		probeCtx, cancelProbe := context.WithTimeout(command.Context(), OptionalStateTimeout)
		defer cancelProbe()
		if _, err := session.GetCommit(probeCtx, 0); err != nil { // The search starts with the same read.
			return found, err
		}
	}
	// The search has a timeout of its own, since another process may keep the index. The next run continues its update.
	defer session.Deadline.StopTimer(command)()
	session.Deadline.StartTimer(command, options.Timeout)
	defer func() { _ = session.Deadline.StopTimer(command) }()
	shared := *options
	shared.IsIndexShared = true
	return importer.New(firmindex.BuildImporterConfig(command, &shared, session, "", "")).
		FindState(command.Context(), id, importer.Options{AcceptsIncompleteHistory: acceptsIncompleteHistory})
}
