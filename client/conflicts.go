package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"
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
	if err != nil { // Also for ErrPruned: without the original, the conflict may be a retry of a settled payment.
		return nil, c.newPendingError(&conflict.Operation,
			fmt.Errorf("read the operation that consumed the ID: %w", err))
	}
	operation, _ := original.FindOperation(conflict.Signer, conflict.Operation.ID)
	switch isSame, err := c.IsSameOperation(conflict.Signer, operation, conflict.Operation); {
	case err != nil: // Either receipt could be a wrong answer.
		return nil, c.newPendingError(&conflict.Operation, err)
	case isSame:
		return original, nil
	default:
		return conflict, nil
	}
}

func (c *Client) fetchOriginal(ctx context.Context, conflict *Receipt) (*Receipt, error) {
	if err := c.conflictLookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.conflictLookups.Release(1)
	for failureCount := 1; ; failureCount++ {
		original, err := c.GetOperationStatus(ctx, LookupKey{Signer: conflict.Signer, ID: conflict.Operation.ID})
		if err == nil && original.GetPosition() != conflict.GetPosition() {
			original, err = nil, errors.New("the receipt is that of an earlier use of the ID")
		}
		if err == nil || errors.Is(err, ErrPruned) || !waitForDelay(ctx, computeRetryDelay(failureCount)) {
			return original, err
		}
	}
}

// comparison is the relation of a retry to its original. That of a whole is the greatest of its parts.
type comparison int

const (
	contentEqual comparison = iota
	contentUnknown
	contentDifferent
)

// IsSameOperation reports whether retry differs from signer's original at most in its approvals and in
// how its memo and details are encrypted. Both are in their signed form. The error is ErrUnreadableOriginal
// if the answer depends on details that the client cannot decrypt.
func (c *Client) IsSameOperation(signer string, original, retry Operation) (bool, error) {
	result := compareOperations(c.keyring, signer, original, retry)
	if result == contentUnknown {
		return false, ErrUnreadableOriginal
	}
	return result == contentEqual, nil
}

func compareOperations(keyring *Keyring, signer string, original, retry Operation) comparison {
	originalLegs, retryLegs := original.ListLegs(), retry.ListLegs()
	if len(originalLegs) != len(retryLegs) {
		return contentDifferent
	}
	result := compareDetails(keyring, signer, &original, &retry)
	for index, leg := range originalLegs {
		result = max(result, compareOperations(keyring, leg.GetPayer(), leg, retryLegs[index]))
	}
	for _, operation := range []*Operation{&original, &retry} {
		operation.Memo, operation.EncryptedDetails, operation.Approvals = "", "", ""
		if operation.Kind == KindGroup {
			operation.Payload = ""
		}
	}
	if original != retry {
		return contentDifferent
	}
	return result
}

func compareDetails(keyring *Keyring, signer string, original, retry *Operation) comparison {
	originalDetails, originalErr := keyring.Decrypt(signer, original)
	retryDetails, retryErr := keyring.Decrypt(signer, retry)
	var isEqual bool
	switch {
	case originalErr != nil || retryErr != nil:
		isEqual = original.EncryptedDetails == retry.EncryptedDetails
		if !isEqual && len(original.EncryptedDetails) == len(retry.EncryptedDetails) {
			return contentUnknown
		}
	case originalDetails != nil && retryDetails != nil && (original.Memo != "" || retry.Memo != ""):
		isEqual = originalDetails.Memo == retryDetails.Memo // A public memo has no elements to compare.
	default:
		isEqual = reflect.DeepEqual(originalDetails, retryDetails)
	}
	if isEqual {
		return contentEqual
	}
	return contentDifferent
}
