package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// ErrKeyCannotSign means that a key's role forbids an operation, or that it is not a current payment key of its member.
// The ledger would reject an operation with its approval and consume the ID, so nothing was sent. An earlier submission
// of the same ID keeps its outcome.
var ErrKeyCannotSign = errors.New("the key cannot sign")

// FindSigningRole returns the role of a key of the member with name, or an error that matches ErrKeyCannotSign if
// the key cannot sign an operation of kind. members comes from ListMembers.
func FindSigningRole(members map[string]Member, name string, key PublicKey, kind Kind) (chain.KeyRole, error) {
	index := slices.Index(members[name].PaymentKeys, key)
	if index < 0 {
		return chain.KeyRole{}, fmt.Errorf("%w: %s is not a payment key of %s", ErrKeyCannotSign, key, name)
	}
	role := members[name].Roles[index]
	if role.IsReadOnly {
		return role, fmt.Errorf("%w: key %s of %s is read-only", ErrKeyCannotSign, key, name)
	}
	if role.IsScreeningOnly && !kind.IsHoldAnswer() {
		return role, fmt.Errorf("%w a %s: key %s of %s is screening-only", ErrKeyCannotSign, kind, key, name)
	}
	return role, nil
}

func checkApprovalKeys(members map[string]Member, operation *Operation) error {
	for _, approval := range operation.ListApprovals() {
		if _, err := FindSigningRole(members, approval.Approver, approval.Key, operation.Kind); err != nil {
			return fmt.Errorf("approval of operation %q: %w", operation.ID, err)
		}
	}
	return nil
}

// exemptConsumedID returns keyErr, a failure of checkApprovalKeys, unless a receipt proves that the operation's ID is
// consumed. The ledger answers a repeat without a check of its approvals, whose keys may have changed since.
func exemptConsumedID(ctx context.Context, c *Client, operation *Operation, keyErr error) error {
	_, err := FetchConsumerReceipt(ctx, c, LookupKey{c.config.Signer, operation.ID, operation.CreatedAtMs})
	switch {
	case err == nil:
		return nil
	case errors.Is(err, errNoResult):
		return fmt.Errorf("%w; nothing was sent, but an earlier attempt may have executed, so keep its ID", keyErr)
	}
	return c.newPendingError(operation, fmt.Errorf("an approval has a key that cannot sign; look the ID up: %w", err))
}
