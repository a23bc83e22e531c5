package payments

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/cli/firmindex"
	"github.com/wickerline/wickerline/internal/sdk/submission"
)

func (o *SubmitOptions) addIncompleteHistoryFlag(command *cobra.Command) {
	command.Flags().BoolVar(&o.acceptsIncompleteHistory, importer.IncompleteHistoryFlag, false,
		"continue although the firm's index lacks blocks whose IDs have expired")
}

// computeDeadline returns the time after which no block executes an operation that the command sends now.
func (o *SubmitOptions) computeDeadline(session *connection.Session) time.Time {
	chainTime := time.Now().Add(session.Verifier.GetClockLag())
	if o.isSignOnly {
		return chainTime.Add(signOnlyLifetime)
	}
	return chainTime.Add(o.Timeout + submission.GetDefaultConfig().BatchLifetime)
}

// requireCreationTime refuses a chosen ID without --created-at once the chain may have forgotten IDs.
// Only the original's creation time lets the ledger refuse a repeat that it no longer recognizes.
func (o *SubmitOptions) requireCreationTime(session *connection.Session, operation client.Operation) error {
	switch {
	case o.createdAt != "":
	case session.Verifier.ComputeIDHorizonMs(o.computeDeadline(session).UnixMilli()) == 0:
	case operation.Kind == client.KindCancel:
		return errors.New("pass the original's --created-at: old IDs have expired on this chain, so it would " +
			"report one that settled as cancelled")
	case o.id != "":
		return errors.New("--id needs --created-at, the same on every attempt: old IDs have expired on this chain, " +
			"so it would execute a late repeat again")
	}
	return nil
}

// checkIDsBeforeSending is the last step before the signer's operations are sent. It sets their checked-through time.
func (o *SubmitOptions) checkIDsBeforeSending(
	command *cobra.Command, session *connection.Session, operations ...client.Operation,
) error {
	if _, err := session.FetchLatestEpoch(connection.AllowRecentState(command.Context())); err != nil {
		return err
	}
	if len(operations) == 1 {
		if err := o.requireCreationTime(session, operations[0]); err != nil {
			return err
		}
	}
	computeDeadline := func() time.Time { return o.computeDeadline(session) }
	checkedThroughMs, err := o.checkForgottenIDs(command, session, session.Profile.Signer, computeDeadline,
		operations...)
	for index := range operations {
		setCheckedThrough(session, &operations[index], checkedThroughMs)
	}
	return err
}

// setCheckedThrough states the result of checkForgottenIDs in an operation that needs such a time and has none.
func setCheckedThrough(session *connection.Session, operation *client.Operation, checkedThroughMs int64) {
	if operation.CheckedThroughMs == 0 && operation.NeedsCheckedThrough(session.Profile.Signer) {
		operation.CheckedThroughMs = checkedThroughMs
	}
}

// checkIDsBeforeApproving covers the signer's legs in another firm's group, which can be sent until it expires.
func (o *SubmitOptions) checkIDsBeforeApproving(
	command *cobra.Command, session *connection.Session, group client.PreparedOperation,
) error {
	if _, err := session.FetchLatestEpoch(connection.AllowRecentState(command.Context())); err != nil {
		return err
	}
	getDeadline := func() time.Time { return time.UnixMilli(group.Operation.ExpiresAtMs) }
	_, err := o.checkForgottenIDs(command, session, group.Submitter, getDeadline, group.Operation)
	return err
}

// checkForgottenIDs refuses the signer's chosen IDs in submitter's operations if a block up to the deadline could
// execute them a second time, or report a settled one as cancelled. It applies the session's verified epochs, and
// returns the horizon that it has assumed, or a later time through which the IDs are unused. The ledger refuses the
// operations if its own memory starts after that.
func (o *SubmitOptions) checkForgottenIDs(
	command *cobra.Command, session *connection.Session, submitter string, computeDeadline func() time.Time,
	operations ...client.Operation,
) (checkedThroughMs int64, err error) {
	search := &idSearch{acceptsIncompleteHistory: o.acceptsIncompleteHistory, session: &firmindex.Session{
		Session: session, Command: command, Options: &firmindex.Options{Options: o.Options},
	}}
	defer search.session.CloseIndex()
	searchIDs := func() (int64, error) {
		deadline := computeDeadline()
		horizonMs := max(session.Verifier.ComputeIDHorizonMs(deadline.UnixMilli()), session.Genesis.Time.UnixMilli())
		return horizonMs, o.searchForgottenIDs(search, submitter, deadline, operations)
	}
	if checkedThroughMs, err = searchIDs(); err != nil {
		return 0, err
	}
	hasHorizon := checkedThroughMs > session.Genesis.Time.UnixMilli()
	unusedThroughMs, err := o.checkReferences(search, submitter, hasHorizon, operations)
	if err == nil && search.session.Index != nil {
		// Waiting for the index and catching it up take an unbounded time, in which the horizon moves.
		if _, err = session.FetchLatestEpoch(search.getContext()); err == nil {
			checkedThroughMs, err = searchIDs()
		}
	}
	return max(checkedThroughMs, unusedThroughMs), err
}

func (o *SubmitOptions) searchForgottenIDs(
	search *idSearch, submitter string, deadline time.Time, operations []client.Operation,
) error {
	session := search.session
	for index := range operations {
		operation := &operations[index]
		if operation.CheckedThroughMs != 0 {
			continue
		}
		keys := client.ListChosenIDs(session.Profile.Signer, submitter, operation)
		err := session.Verifier.CheckIDReuse(keys, deadline,
			func(key client.LookupKey) (int64, error) { return search.findLastUse(key, operation.Kind) })
		if use := search.lastUse; errors.Is(err, client.ErrForgottenID) {
			return fmt.Errorf("id %q belongs to the %s of %s (block %d), whose record may have expired; see "+
				`"wickerline history", and give another payment a new ID`,
				search.lastID, use.Kind, display.FormatTimeMs(use.TimeMs), use.Cursor.Height)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// idSearch finds the earlier uses of IDs in the signer's index, which never forgets. It opens the index on first use.
type idSearch struct {
	session                  *firmindex.Session
	acceptsIncompleteHistory bool
	isIndexCurrent           bool
	// lastID and lastUse are the argument and the result of the latest findLastUse.
	lastID  string
	lastUse history.IDUse
}

// getContext returns the context of a read that prepares the submission. openIndex replaces the command's.
func (s *idSearch) getContext() context.Context {
	return connection.AllowRecentState(s.session.Command.Context())
}

func (s *idSearch) openIndex() (err error) {
	if s.session.Index == nil {
		s.isIndexCurrent, err = s.session.OpenForLookups()
	}
	return err
}

// tryOpenIndex is openIndex for a search that only adds rare spellings to the ledger's answer. It ends after
// OptionalStateTimeout, and the next run continues the update. It reports whether the index is open.
func (s *idSearch) tryOpenIndex() bool {
	command := s.session.Command
	defer s.session.Deadline.StopTimer(command)()
	defer command.SetContext(command.Context())
	ctx, cancel := context.WithTimeout(command.Context(), OptionalStateTimeout)
	defer cancel()
	command.SetContext(ctx)
	err := s.openIndex()
	if err != nil {
		s.session.CloseIndex()
		s.session.Index = nil
		command.PrintErrln("only the ledger was searched for other spellings of the ID, since the firm's index is not "+
			"ready:", display.FormatError(err))
	}
	return err == nil
}

// findLastUse is a client.IDHistory for an operation of kind. It returns the latest creation time that the last use can
// have had, since the ledger remembers that use for as long.
func (s *idSearch) findLastUse(key client.LookupKey, kind client.Kind) (int64, error) {
	use, isComplete, err := s.searchIndex(key.ID, kind)
	if err != nil {
		return 0, fmt.Errorf("search the firm's index for id %q: %w", key.ID, err)
	}
	isNew := use.TimeMs == 0 && (isComplete || s.acceptsIncompleteHistory)
	if isNew {
		return 0, nil
	}
	if use.CoveredThroughMs < key.CreatedAtMs {
		if proven := s.fetchProvenUse(key); proven.CoveredThroughMs > use.CoveredThroughMs {
			use = proven
		}
	}
	if use.TimeMs == 0 {
		return 0, fmt.Errorf("old IDs have expired, and no index covers that time, so id %q may have paid; "+
			"pass --%s if the ID is new", key.ID, importer.IncompleteHistoryFlag)
	}
	s.lastID = key.ID
	s.lastUse = use
	return use.CoveredThroughMs, nil
}

// searchIndex returns the last use of id that concerns an operation of kind, or the zero IDUse. Unless isComplete, the
// index may lack one.
func (s *idSearch) searchIndex(id string, kind client.Kind) (last history.IDUse, isComplete bool, err error) {
	if err := s.openIndex(); err != nil {
		return last, false, err
	}
	uses, err := s.session.Index.ListIDUses(id)
	isCancel := kind == client.KindCancel
	for _, use := range uses {
		isIrrelevant := isCancel && use.IsFailed // "Cancelled" is true of a failed payment.
		if !isIrrelevant && use.CoveredThroughMs > last.CoveredThroughMs {
			last = use
		}
	}
	state := s.session.Index.GetState()
	_, isFirm := s.session.Verifier.GetLatestEpoch().FindValidator(state.Firm)
	return last, s.isIndexCurrent && state.StartsAtGenesis && (isFirm || state.HasAllIssues()), err
}

// fetchProvenUse returns the use of key's ID that a validator proves, or the zero IDUse. A validator can withhold or
// replay a proof, which only makes the command refuse.
func (s *idSearch) fetchProvenUse(key client.LookupKey) history.IDUse {
	key.CreatedAtMs = 0
	state, err := s.session.GetPaymentState(s.session.Command.Context(), key)
	if err != nil {
		return history.IDUse{}
	}
	header := state.Receipt.Commit.Header
	use := history.IDUse{
		Kind: state.Operation.Kind, Cursor: client.Cursor{Height: header.Height}, TimeMs: header.TimeMs,
	}
	if state.Status == client.HoldOpen && s.session.Verifier.RetainsOpenHold(state.Receipt) {
		use.TimeMs = state.TimeMs // The ledger remembers the ID from the hold's end.
	}
	use.CoveredThroughMs = use.TimeMs + chain.MaxCreationLeadMs
	return use
}
