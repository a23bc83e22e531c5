package payments

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
)

const usedLegAdvice = `for the results, import the payments' file again or run "wickerline find" with each leg's ID; ` +
	"give new IDs only to legs that have failed"

// checkGroupRejectionIsFinal fails if receipt is that of a rejected group whose legs may have settled in another
// submission. Each run gives a group a new ID, so only the identifiers of its legs show a repeat.
func checkGroupRejectionIsFinal(ctx context.Context, session *connection.Session, receipt *client.Receipt) (err error) {
	switch {
	case receipt.Operation.Kind != client.KindGroup:
	case receipt.Result.Reason == chain.ReasonLegTooOld:
		err = errors.New("the ledger no longer knows whether its oldest leg has settled earlier")
	case receipt.Result.Reason == chain.ReasonLegIDUsed:
		err = checkUsedLegsHaveFailed(connection.AllowRecentState(ctx), session, receipt.Operation.ListLegs())
	}
	if err == nil {
		return nil
	}
	// The cause is not wrapped: it concerns a leg, and its advice would not apply to the group.
	return fmt.Errorf("possible duplicate: group %q moved nothing (%s), and %s; %s", receipt.Operation.ID,
		receipt.Result.Reason, err.Error(), usedLegAdvice)
}

// checkUsedLegsHaveFailed fails unless some identifier of legs is consumed, and none by an operation that has paid.
func checkUsedLegsHaveFailed(ctx context.Context, session *connection.Session, legs []client.Operation) error {
	identifiersByPayer := map[string][]string{}
	for _, leg := range legs {
		identifiers := leg.IndexIdentifiers()
		identifiersByPayer[leg.GetPayer()] = append(identifiersByPayer[leg.GetPayer()],
			slices.DeleteFunc(identifiers[:], func(identifier string) bool { return identifier == "" })...)
	}
	hasFailedLeg := false
	for payer, identifiers := range identifiersByPayer {
		positions, err := session.FindConsumedIDs(ctx, payer, identifiers)
		if err != nil {
			return fmt.Errorf("the lookup of its legs has failed: %w", err)
		}
		isChecked := map[client.Position]bool{{}: true}
		for index, position := range positions {
			if isChecked[position] {
				continue
			}
			isChecked[position] = true
			key := client.LookupKey{Signer: payer, ID: identifiers[index]}
			consumer, err := session.GetOperationStatus(ctx, key)
			if err != nil || showsPayment(consumer, key) {
				return fmt.Errorf("id %q of %s belongs to the operation at block %d, index %d, which may have paid", key.ID,
					payer, position.Height, position.Index)
			}
			hasFailedLeg = true
		}
	}
	if !hasFailedLeg {
		return errors.New("two legs, or a leg and an earlier payment, have spellings of one identifier")
	}
	return nil
}
