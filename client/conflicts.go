package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// maxConflictLookups bounds the concurrent reads of the originals of conflicts.
const maxConflictLookups = 16

// submitEncrypted queues an operation that is ready for signing. The ledger compares bytes, so to it a
// retry under other encryption keys is a conflict. The client compares plaintext, and answers such a
// retry with the original's receipt.
func (c *Client) submitEncrypted(operation Operation, onResult resultCallback) error {
	if operation.EncryptedDetails == "" && operation.Memo == "" && operation.Kind != KindGroup {
		return c.submitter.enqueue(operation, onResult)
	}
	return c.submitter.enqueue(operation, func(receipt *Receipt, err error) {
		if err != nil || receipt.Result.Outcome != OutcomeConflict {
			onResult(receipt, err)
			return
		}
		go func() { onResult(c.resolveConflict(receipt)) }()
	})
}

func (c *Client) resolveConflict(conflict *Receipt) (*Receipt, error) {
	ctx, cancel := context.WithTimeout(c.ctx, c.config.Timeout)
	defer cancel()
	original, err := c.fetchOriginal(ctx, conflict)
	switch {
	case errors.Is(err, ErrPruned):
		return conflict, nil
	case err != nil:
		return nil, c.newPendingError(&conflict.Operation,
			fmt.Errorf("read the operation that consumed the ID: %w", err))
	}
	operation, _ := original.FindOperation(conflict.Signer, conflict.Operation.ID)
	if c.IsSameOperation(conflict.Signer, operation, conflict.Operation) {
		return original, nil
	}
	return conflict, nil
}

func (c *Client) fetchOriginal(ctx context.Context, conflict *Receipt) (*Receipt, error) {
	if err := c.conflictLookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.conflictLookups.Release(1)
	for failureCount := 1; ; failureCount++ {
		original, err := c.GetOperationStatus(ctx, LookupKey{Signer: conflict.Signer, ID: conflict.Operation.ID})
		if err == nil || errors.Is(err, ErrPruned) || !waitForDelay(ctx, computeRetryDelay(failureCount)) {
			return original, err
		}
	}
}

// IsSameOperation reports whether retry differs from signer's original at most in its approvals and in
// how its memo and details are encrypted. Both are in their signed form. If the client no longer has
// the original's key, only the length of the details is compared.
func (c *Client) IsSameOperation(signer string, original, retry Operation) bool {
	if !c.hasSameDetails(signer, &original, &retry) ||
		!slices.EqualFunc(original.ListLegs(), retry.ListLegs(), func(originalLeg, retryLeg Operation) bool {
			return c.IsSameOperation(originalLeg.GetPayer(), originalLeg, retryLeg)
		}) {
		return false
	}
	for _, operation := range []*Operation{&original, &retry} {
		operation.Memo, operation.EncryptedDetails, operation.Approvals = "", "", ""
		if operation.Kind == KindGroup {
			operation.Payload = ""
		}
	}
	return original == retry
}

func (c *Client) hasSameDetails(signer string, original, retry *Operation) bool {
	originalDetails, originalErr := c.keyring.Decrypt(signer, original)
	retryDetails, retryErr := c.keyring.Decrypt(signer, retry)
	switch {
	case originalErr != nil || retryErr != nil:
		return len(original.EncryptedDetails) == len(retry.EncryptedDetails)
	case originalDetails != nil && retryDetails != nil && (original.Memo != "" || retry.Memo != ""):
		return originalDetails.Memo == retryDetails.Memo // A public memo has no elements to compare.
	}
	return reflect.DeepEqual(originalDetails, retryDetails)
}
