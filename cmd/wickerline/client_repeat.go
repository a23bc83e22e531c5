package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/client"
)

// findRetryTimeMs returns the creation time that a retry of key needs: that of the operation that has consumed its ID,
// or else its own. A failed read does not prevent the submission.
func (s *clientSession) findRetryTimeMs(ctx context.Context, key client.LookupKey, timeout time.Duration) int64 {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if positions, err := s.FindConsumedIDs(ctx, key.Signer, []string{key.ID}); err != nil || positions[0].Height == 0 {
		return key.CreatedAtMs
	}
	original, err := s.GetOperationStatus(ctx, client.LookupKey{Signer: key.Signer, ID: key.ID})
	if err != nil {
		return key.CreatedAtMs
	}
	consumer, _ := original.FindOperation(key.Signer, key.ID)
	return consumer.CreatedAtMs
}

// explainTimeConflict returns an error that names the original if it differs from the conflicting operation only in the
// creation time. Overlapping runs with --id alone print different times, and the original has only one of them.
func (s *clientSession) explainTimeConflict(
	ctx context.Context, receipt *client.Receipt, operation client.Operation, timeout time.Duration,
) error {
	if receipt.Result.Outcome != client.OutcomeConflict || operation.Kind == client.KindCancel {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if original, err := s.findEqualOriginal(ctx, receipt, operation); err == nil && original != receipt {
		return fmt.Errorf("the original differs only in its creation time, and is %s; if that is this payment, get its "+
			"receipt with %s", original.Result.Outcome, formatLookupFlags(operation.ID, original.Operation.CreatedAtMs))
	}
	return nil
}

// findEqualOriginal returns the original's receipt if it differs from the conflicting operation only in
// the creation time, as it does when a command with --id runs twice.
func (s *clientSession) findEqualOriginal(
	ctx context.Context, conflict *client.Receipt, operation client.Operation,
) (*client.Receipt, error) {
	original, err := s.GetOperationStatus(ctx, client.LookupKey{Signer: conflict.Signer, ID: operation.ID})
	if err != nil {
		return nil, err
	} else if original.GetPosition() != conflict.GetPosition() {
		return nil, errors.New("the validator has returned the receipt of an earlier use of the ID")
	}
	consumer, _ := original.FindOperation(conflict.Signer, operation.ID)
	if operation.ExpiresAtMs != 0 {
		operation.ExpiresAtMs += consumer.CreatedAtMs - operation.CreatedAtMs
	}
	operation.CreatedAtMs = consumer.CreatedAtMs
	if operation, err = s.EncryptDetails(ctx, operation); err != nil {
		return nil, err
	}
	if isSame, err := s.IsSameOperation(conflict.Signer, consumer, operation); !isSame {
		return conflict, err
	}
	return original, nil
}
