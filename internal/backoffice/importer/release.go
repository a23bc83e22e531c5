package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/backoffice/iso20022"
)

const (
	maxConcurrentReleases = 256
	// reasonCodePayeeSuspended is the ISO 20022 status reason for a suspended creditor agent.
	reasonCodePayeeSuspended = "AG11"
)

// ErrReleaseFailed means that a block has recorded a reject that left its hold open. Each repeat costs volume.
var ErrReleaseFailed = errors.New("the hold stays open")

// ReleaseHolds rejects the firm's open holds to the members whose credits suspensions stop, as far as the key's role
// permits. It counts the holds by the outcome and reason of their rejects. The ledger ends a hold once, so any number
// of machines may call it. After an error some hold may still be open, and the caller repeats the call.
func (m *Importer) ReleaseHolds(
	ctx context.Context, suspensions []client.Suspension, role chain.KeyRole,
) (map[string]int, error) {
	isPermitted := func(account string) bool {
		return len(role.Accounts) == 0 || chain.GetAccountFirm(account) != m.config.Signer ||
			slices.Contains(role.Accounts, account)
	}
	reasonsByPayee := make(map[string]string)
	for _, suspension := range suspensions {
		if suspension.Scope != chain.ScopeDebits {
			reasonsByPayee[suspension.Member] = suspension.Reason
		}
	}
	var mutex sync.Mutex
	outcomeCounts := make(map[string]int)
	var releaseErr error
	query := client.HoldQuery{Firm: m.config.Signer}
	for isDone := len(reasonsByPayee) == 0 || role.IsReadOnly; !isDone; {
		page, err := m.config.Client.ListHolds(ctx, query)
		if err != nil {
			return outcomeCounts, errors.Join(releaseErr, fmt.Errorf("list the open holds: %w", err))
		}
		var releases errgroup.Group
		releases.SetLimit(maxConcurrentReleases)
		for _, hold := range page.Holds {
			reason, isSuspended := reasonsByPayee[chain.GetAccountFirm(hold.Credit)]
			if isSuspended && isPermitted(hold.Debit) && isPermitted(hold.Credit) {
				releases.Go(func() error {
					outcome, err := m.releaseHold(ctx, &hold.Hold, reason, page.TimeMs)
					mutex.Lock()
					defer mutex.Unlock()
					if err == nil {
						outcomeCounts[outcome]++
					} else if !errors.Is(releaseErr, ErrReleaseFailed) {
						releaseErr = fmt.Errorf("release the hold %q: %w", hold.ID, err)
					}
					return nil
				})
			}
		}
		_ = releases.Wait() // releaseErr has the error.
		query.After, isDone = page.Next, page.IsLast
	}
	return outcomeCounts, releaseErr
}

// findHoldOperation prefers the index, since validators may have pruned the block of hold.
func (m *Importer) findHoldOperation(ctx context.Context, hold *chain.Hold) (client.Operation, error) {
	operation, err := m.loadIndexedHold(ctx, hold.Position)
	if errors.Is(err, history.ErrNoProof) {
		return m.config.Client.GetPayment(ctx, m.config.Signer, hold.ID)
	}
	return operation, err
}

// releaseHold returns an error unless the hold has ended.
func (m *Importer) releaseHold(
	ctx context.Context, hold *chain.Hold, reason string, timeMs int64,
) (outcome string, err error) {
	operation, err := m.findHoldOperation(ctx, hold)
	if err != nil {
		return "", err
	}
	reject, err := chain.BuildReject(client.GenerateID(timeMs), timeMs, operation)
	if err != nil {
		return "", err
	}
	reject.Memo = iso20022.TruncateMemo("the payee is suspended: " + reason)
	reject.Details = BuildRejectionDetails(reasonCodePayeeSuspended)
	receipt, err := m.config.Client.Submit(ctx, reject)
	if _, isRefused := errors.AsType[*client.RefusedCopyError](err); isRefused {
		return "", fmt.Errorf("%w: %w", ErrReleaseFailed, err)
	} else if err != nil {
		return "", err
	}
	switch reason := receipt.Result.Reason; reason {
	case chain.ReasonNone:
		return "released", nil
	case chain.ReasonHoldNotOpen, chain.ReasonHoldAccepted, chain.ReasonExpired:
		return reason.String(), nil
	default:
		return "", fmt.Errorf("%w: the reject is %s with %s", ErrReleaseFailed, receipt.Result.Outcome, reason)
	}
}

// BuildRejectionDetails returns the details of a reject with an ISO 20022 status reason.
func BuildRejectionDetails(reasonCode string) *chain.Details {
	return &chain.Details{Elements: []chain.Element{{Name: "StsRsnInf", Children: []chain.Element{
		{Name: "Rsn", Children: []chain.Element{{Name: "Cd", Text: reasonCode}}},
	}}}}
}
