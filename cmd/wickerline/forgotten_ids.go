package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/google/uuid"
	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
)

// findHorizonMs returns a time before which the chain may have forgotten IDs, or 0 if it has forgotten none.
func (s *clientSession) findHorizonMs(blockTimeMs int64) int64 {
	nowMs := max(blockTimeMs, time.Now().UnixMilli()) // A validator can present an old block as the latest.
	retentionMs := s.genesis.Parameters.IDRetentionMs
	for _, change := range s.verifier.ListEpochChanges(math.MaxUint64) {
		retentionMs = min(retentionMs, change.Epoch.Parameters.IDRetentionMs)
	}
	if nowMs-retentionMs <= s.genesis.Time.UnixMilli() {
		return 0
	}
	return nowMs - retentionMs
}

// requireCreationTime refuses a chosen ID without --created-at once the chain may have forgotten IDs.
// Only the original's creation time lets the ledger refuse a repeat that it no longer recognizes.
func (o *submitOptions) requireCreationTime(
	session *clientSession, operation client.Operation, blockTimeMs int64,
) error {
	switch {
	case o.createdAt != "":
	case operation.Kind == client.KindCancel && !session.getLatestProtocol().RenewsIDs:
		return errors.New("pass the original's --created-at: under protocol 1 a cancel does not cover a later " +
			"creation time")
	case session.findHorizonMs(blockTimeMs) == 0:
	case operation.Kind == client.KindCancel:
		return errors.New("pass the original's --created-at: this chain has forgotten old IDs, and would report one " +
			"that settled as cancelled")
	case o.id != "":
		return errors.New("--id needs --created-at, the same on every attempt: this chain has forgotten old IDs, and " +
			"would execute a late repeat again")
	}
	return nil
}

// checksForgottenID reports whether checkForgottenID applies to an operation of kind. The legs of a group are checked
// when they are prepared, and a hold is answered at most once.
func checksForgottenID(kind client.Kind) bool {
	return kind == client.KindCancel || kind.HasMemo() && kind != client.KindReject
}

// isGeneratedAfter reports whether id is a UUID of version 7 that did not exist before timeMs.
func isGeneratedAfter(id string, timeMs int64) bool {
	parsed, err := uuid.Parse(id)
	return err == nil && parsed.Version() == 7 && time.Unix(parsed.Time().UnixTime()).UnixMilli() >= timeMs
}

// checkForgottenID refuses a chosen ID that may belong to a payment which the ledger has forgotten. With a later
// creation time than the original's, the ledger would pay it again, or report it as cancelled.
func (o *submitOptions) checkForgottenID(
	command *cobra.Command, session *clientSession, operation client.Operation,
) error {
	if o.createdAt == "" || !checksForgottenID(operation.Kind) {
		return nil // The ID is generated, or requireCreationTime decides.
	}
	if !o.isSignOnly && o.preparedPath == "" { // A vote may have shortened the retention.
		if _, err := session.FetchLatestEpoch(command.Context()); err != nil {
			return fmt.Errorf("nothing was sent: %w", err)
		}
	}
	horizonMs := session.findHorizonMs(0)
	if horizonMs == 0 || operation.CreatedAtMs < horizonMs || isGeneratedAfter(operation.ID, horizonMs) {
		return nil
	}
	if isConsumed, err := session.isIDConsumed(command.Context(), operation.ID); isConsumed || err != nil {
		return err
	}
	if operation.Kind == client.KindIssue || operation.Kind == client.KindRedeem { // No index lists them by ID.
		return o.refuseIncompleteHistory(operation.ID, horizonMs)
	}
	payments, isComplete, err := o.findSentPayments(command, session, operation.ID)
	if err != nil {
		return fmt.Errorf("nothing was sent: search the firm's index for id %q: %w", operation.ID, err)
	}
	if len(payments) > 0 { // An earlier attempt may have committed during the search.
		if isConsumed, err := session.isIDConsumed(command.Context(), operation.ID); isConsumed || err != nil {
			return err
		}
	}
	for _, payment := range payments {
		if payment.Failed == nil || operation.Kind != client.KindCancel {
			return fmt.Errorf("nothing was sent: id %q belongs to the %s of %s (entry %s), which the chain has "+
				`forgotten; see "wickerline history", and give another payment a new ID`,
				operation.ID, payment.Kind, formatTimeMs(payment.TimeMs), payment.Cursor)
		}
	}
	if !isComplete {
		return o.refuseIncompleteHistory(operation.ID, horizonMs)
	}
	return nil
}

func (o *submitOptions) refuseIncompleteHistory(id string, horizonMs int64) error {
	if o.acceptsIncompleteHistory {
		return nil
	}
	return fmt.Errorf("nothing was sent: the chain has forgotten the IDs from before %s, and no index covers that "+
		"time, so id %q may have paid; pass --%s if the ID is new", formatTimeMs(horizonMs), id,
		importer.IncompleteHistoryFlag)
}

// isIDConsumed reports whether the ledger itself answers for the signer's id.
func (s *clientSession) isIDConsumed(ctx context.Context, id string) (bool, error) {
	positions, err := s.FindConsumedIDs(ctx, s.profile.Signer, []string{id})
	if err != nil {
		return false, fmt.Errorf("nothing was sent: %w", err)
	}
	return positions[0] != client.Position{}, nil
}

// findSentPayments returns the signer's transfers, holds, legs and returns with id, oldest first and failed ones last,
// from its index, which it first brings up to date. The ledger forgets an ID after the retention period, and the index
// never does. Unless isComplete, the index lacks some blocks, so that an empty result proves nothing.
func (o *clientOptions) findSentPayments(
	command *cobra.Command, session *clientSession, id string,
) (payments []*history.Payment, isComplete bool, err error) {
	s := &indexSession{clientSession: session, command: command, options: &indexOptions{clientOptions: *o}}
	defer s.closeIndex()
	isCurrent, err := s.openForLookups()
	if err != nil {
		return nil, false, err
	}
	payments, err = s.index.FindSentPaymentsByID(id)
	return payments, isCurrent && s.index.GetState().StartsAtGenesis, err
}
