package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/ledger"
)

func newPreparedWithdrawCommand() *cobra.Command {
	options := new(submitOptions)
	command := options.attachPrepared("withdraw FILE", "Cancel your firm's part of the file, so that it never settles",
		func(command *cobra.Command, session *clientSession, file *preparedFile) error {
			ctx := command.Context()
			if _, err := session.checkOwnKey(ctx, client.KindCancel); err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
			var cancels []client.Operation
			for _, prepared := range file.operations {
				own, err := session.buildWithdrawal(prepared)
				if err != nil {
					return fmt.Errorf("nothing was sent: %w", err)
				}
				cancels = append(cancels, own...)
			}
			tally, err := options.submitWithdrawal(command, session, file, cancels)
			if err != nil {
				return fmt.Errorf("nothing was sent: %w", err)
			}
			for _, prepared := range file.operations {
				if session.isPayeeOnly(prepared) {
					session.verifyPayeeWithdrawal(ctx, prepared, tally)
				}
			}
			return tally.writeSummary(command, options.isJSON)
		})
	command.Long = command.Short + `.

Exit status: 0 cancelled; 4 an operation or leg already had another outcome; 1 an error, with nothing sent;
3 or any other, outcome unknown.`
	command.Flags().BoolVar(&options.acceptsIncompleteHistory, importer.IncompleteHistoryFlag, false,
		"report success although the firm's index lacks blocks that may have paid the same payments under other IDs")
	return command
}

// submitWithdrawal submits cancels, of which those of the firm's payments in file get all their identifiers. The tally
// is pending if such a payment is paid in a form that only the index remembers.
func (o *submitOptions) submitWithdrawal(
	command *cobra.Command, s *clientSession, file *preparedFile, cancels []client.Operation,
) (*outcomeTally, error) {
	ctx := command.Context()
	var operations, payments []client.Operation
	for _, prepared := range file.operations {
		operations = append(operations, prepared.Operation)
		payments = append(payments, importer.ListOwnPayments(s.profile.Signer, &prepared.Operation)...)
	}
	if !s.needsImporter(operations) {
		return s.submitOperations(ctx, cancels, client.OutcomeCancelled), nil
	}
	m := importer.New(o.buildImporterConfig(command, s, "", ""))
	paymentCancels, err := m.BuildCancels(ctx, payments)
	if err != nil {
		return nil, err
	}
	isReplaced := make(map[string]bool)
	for _, cancel := range paymentCancels {
		isReplaced[cancel.ID] = true
	}
	cancels = slices.DeleteFunc(cancels, func(cancel client.Operation) bool { return isReplaced[cancel.ID] })
	tally := s.submitOperations(ctx, append(paymentCancels, cancels...), client.OutcomeCancelled)
	payments = slices.DeleteFunc(payments, func(payment client.Operation) bool {
		return tally.cancelHeights[payment.ID] == 0
	})
	if err := m.CheckWithdrawn(ctx, payments, o.acceptsIncompleteHistory); err != nil {
		tally.pendingCause = errors.Join(tally.pendingCause, fmt.Errorf("the IDs are cancelled, but a payment may have "+
			"been made under another ID; import its file for the results: %w", err))
	}
	return tally, nil
}

// buildWithdrawal returns the cancels of the IDs in prepared that belong to the session's firm. A cancelled leg rejects
// every group that holds it.
func (s *clientSession) buildWithdrawal(prepared client.PreparedOperation) (cancels []client.Operation, err error) {
	addCancel := func(id string, createdAtMs int64) {
		cancels = append(cancels, client.Operation{
			Kind: client.KindCancel, ID: id, CreatedAtMs: min(createdAtMs, time.Now().UnixMilli()),
		})
	}
	for _, leg := range prepared.Operation.ListLegs() {
		if leg.GetPayer() == s.profile.Signer {
			addCancel(leg.ID, leg.CreatedAtMs)
		}
	}
	if prepared.Submitter == s.profile.Signer {
		addCancel(prepared.Operation.ID, prepared.Operation.CreatedAtMs)
	} else if s.isPayeeOnly(prepared) && s.canWithdrawByGroupID() {
		addCancel(s.getPayeeCancelID(prepared), prepared.Operation.CreatedAtMs)
	}
	if len(cancels) == 0 {
		return nil, fmt.Errorf("%s %q has no ID that %s can cancel", prepared.Operation.Kind, prepared.Operation.ID,
			s.profile.Signer)
	}
	return cancels, nil
}

// canWithdrawByGroupID reports whether a cancel of a group's ID by any of its firms rejects the group.
func (s *clientSession) canWithdrawByGroupID() bool { return s.getLatestProtocol().HasFinalGroups }

// getPayeeCancelID returns the ID that a payee cancels to reject group. Under protocol 4 that is none of its own IDs.
func (s *clientSession) getPayeeCancelID(group client.PreparedOperation) string {
	if s.getLatestProtocol().SeparatesGroupIDs {
		return group.Operation.ComputeWithdrawalID(group.Submitter)
	}
	return group.Operation.ID
}

// isPayeeOnly reports whether prepared is another firm's group in which the session's firm receives and pays no leg.
// Such a group does not consume its ID for that firm, so a cancel of the ID succeeds even after the group has settled.
func (s *clientSession) isPayeeOnly(prepared client.PreparedOperation) bool {
	firm := s.profile.Signer
	isCredit := func(leg client.Operation) bool { return chain.GetAccountFirm(leg.Credit) == firm }
	isDebit := func(leg client.Operation) bool { return leg.GetPayer() == firm }
	legs := prepared.Operation.ListLegs()
	return prepared.Submitter != firm && slices.ContainsFunc(legs, isCredit) && !slices.ContainsFunc(legs, isDebit)
}

// verifyPayeeWithdrawal recounts a payee's successful cancel of group's ID as settled or pending, unless verified
// blocks prove that group did not settle before it.
func (s *clientSession) verifyPayeeWithdrawal(
	ctx context.Context, group client.PreparedOperation, tally *outcomeTally,
) {
	// The session may have learned of protocol 4 since it built the cancel.
	cancelHeight, isCancelled := tally.cancelHeights[group.Operation.ComputeWithdrawalID(group.Submitter)]
	if !isCancelled {
		cancelHeight, isCancelled = tally.cancelHeights[group.Operation.ID]
	}
	if !isCancelled {
		return
	}
	// A cancel stops a group only under the protocol that is known to apply from the start of the latest epoch.
	lastHeight := max(cancelHeight+1, s.verifier.GetLatestEpoch().StartHeight) - 1
	receipt, err := s.findGroupSettlement(ctx, group, lastHeight)
	switch {
	case receipt != nil:
		tally.Outcomes[client.OutcomeSettled.String()]++
		tally.Unexpected = append(tally.Unexpected, s.buildReceiptView(ctx, receipt))
	case err != nil:
		tally.Outcomes["pending"]++
		err = fmt.Errorf("group %q of %s cannot settle after height %d, but may have settled by then; if its blocks "+
			"are pruned, pass an archive validator as --endpoint: %w", group.Operation.ID, group.Submitter, lastHeight,
			err)
		tally.pendingCause = errors.Join(tally.pendingCause, err)
	default:
		return
	}
	tally.Outcomes[client.OutcomeCancelled.String()]--
	maps.DeleteFunc(tally.Outcomes, func(_ string, count int) bool { return count == 0 })
}

// findGroupSettlement returns the receipt with which group has credited the session's firm. A nil receipt with a nil
// error proves that no block through lastHeight has settled group.
func (s *clientSession) findGroupSettlement(
	ctx context.Context, group client.PreparedOperation, lastHeight uint64,
) (receipt *client.Receipt, err error) {
	operation := group.Operation
	isSettlement := func(candidate *client.Receipt) bool {
		return candidate.Result.IsApplied() &&
			candidate.Operation.ComputeDigest(candidate.Signer) == operation.ComputeDigest(group.Submitter)
	}
	// A receipt saves reading the blocks. Any other answer, such as "pending", is one validator's unproven statement.
	key := client.LookupKey{Signer: group.Submitter, ID: operation.ID, CreatedAtMs: operation.CreatedAtMs}
	status, err := s.GetOperationStatus(ctx, key)
	if err == nil && isSettlement(status) {
		return status, nil
	}
	startHeight, err := findFirstHeightAt(ctx, s.Client, operation.CreatedAtMs-ledger.MaxClockSkewMs, lastHeight)
	if err != nil {
		return nil, err
	}
	expiryHeight, err := findFirstHeightAt(ctx, s.Client, operation.ExpiresAtMs, lastHeight)
	if err != nil {
		return nil, err
	}
	err = s.ReadBlocks(ctx, startHeight, expiryHeight-1, func(block *client.CommittedBlock) error {
		entries := client.ListEntries(block, s.profile.Signer)
		isGroupEntry := func(entry client.Entry) bool {
			return entry.GroupID == operation.ID && isSettlement(block.BuildReceipt(entry.Cursor.Index))
		}
		if index := slices.IndexFunc(entries, isGroupEntry); index >= 0 {
			receipt = block.BuildReceipt(entries[index].Cursor.Index)
		}
		return nil
	})
	return receipt, err
}

// findFirstHeightAt returns the height of the first block through lastHeight whose time is not before timeMs, or else
// lastHeight+1. The preceding block's commit proves the result; if that is pruned, the error matches ErrPruned.
func findFirstHeightAt(ctx context.Context, c *client.Client, timeMs int64, lastHeight uint64) (uint64, error) {
	var lowerHeight uint64
	var lowerErr error
	upperHeight := lastHeight + 1
	for upperHeight-lowerHeight > 1 {
		height := lowerHeight + (upperHeight-lowerHeight)/2
		switch commit, err := c.GetCommit(ctx, height); {
		case err != nil && !errors.Is(err, client.ErrPruned):
			return 0, err
		case err != nil || commit.Header.TimeMs < timeMs:
			lowerHeight = height
			lowerErr = err
		default:
			upperHeight = height
		}
	}
	return upperHeight, lowerErr
}
