package payments

import (
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/exit"
)

// maxConcurrentMemberLookups is an eighth of a signer's default concurrent_requests.
const maxConcurrentMemberLookups = 32

// isGroupParty reports whether firm pays or receives a leg of group.
func isGroupParty(firm string, group *client.Operation) bool {
	for _, leg := range group.ListLegs() {
		if leg.GetPayer() == firm || chain.GetAccountFirm(leg.Credit) == firm {
			return true
		}
	}
	return false
}

// checkForeignGroup adds to the view of a successful cancel the group that its arguments also describe. It then returns
// an error with exit.Pending: the statuses for success and for a late cancel would each be false of one of the two.
func (o *SubmitOptions) checkForeignGroup(
	ctx context.Context, session *connection.Session, cancel client.Operation, view *OperationView,
) error {
	if cancel.Kind != client.KindCancel || view.Outcome != client.OutcomeCancelled.String() {
		return nil
	}
	if o.createdAt == "" {
		cancel.CreatedAtMs = 0
	}
	group := findForeignGroup(ctx, session, cancel.ID, cancel.CreatedAtMs)
	if group == nil {
		return nil
	}
	position := group.GetPosition()
	view.SettledGroup = &positionView{position.Height, position.Index}
	err := fmt.Errorf("your firm's own id %q is cancelled, but the group %q of %s, in which your firm pays or receives, "+
		"has settled; %s", cancel.ID, cancel.ID, group.Signer, cancelScope)
	return exit.WithCode(err, exit.Pending)
}

// findForeignGroup returns the receipt of another firm's settled group with the given id in which the signer is a
// party, or nil. Unless createdAtMs is 0, the group also has that creation time. The user of a cancel may have meant
// such a group. The cancel's result holds without it, so a failed read gives nil.
func findForeignGroup(ctx context.Context, session *connection.Session, id string, createdAtMs int64) *client.Receipt {
	ctx, cancel := context.WithTimeout(connection.AllowRecentState(ctx), OptionalStateTimeout)
	defer cancel()
	var found atomic.Pointer[client.Receipt]
	var lookups errgroup.Group
	lookups.SetLimit(maxConcurrentMemberLookups)
	for _, validator := range session.Verifier.GetLatestEpoch().Validators {
		if validator.Name == session.Profile.Signer {
			continue
		}
		lookups.Go(func() error {
			positions, err := session.FindConsumedIDs(ctx, validator.Name, []string{id})
			if err != nil || positions[0].Height == 0 {
				return err
			}
			receipt, err := session.GetOperationStatus(ctx, client.LookupKey{Signer: validator.Name, ID: id})
			if err != nil {
				return err
			}
			group := &receipt.Operation
			if group.Kind == client.KindGroup && group.ID == id && receipt.Result.IsApplied() &&
				isGroupParty(session.Profile.Signer, group) && (createdAtMs == 0 || createdAtMs == group.CreatedAtMs) {
				found.Store(receipt)
			}
			return nil
		})
	}
	_ = lookups.Wait()
	return found.Load()
}
