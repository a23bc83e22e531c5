package payments

import (
	"context"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
)

// findRetryTimeMs returns the creation time that a retry of key needs: that of the operation that has consumed its ID,
// or else its own. A failed read does not prevent the submission.
func findRetryTimeMs(
	ctx context.Context, session *connection.Session, key client.LookupKey, timeout time.Duration,
) int64 {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	original, err := session.GetOperationStatus(ctx, client.LookupKey{Signer: key.Signer, ID: key.ID})
	if err != nil {
		return key.CreatedAtMs
	}
	consumer, _ := original.FindOperation(key.Signer, key.ID)
	return consumer.CreatedAtMs
}

// checkConflictIsFinal fails unless the original of conflict is proven to have failed, or to differ from operation in
// more than the creation time. Overlapping runs with --id alone print different times, and the original has only one of
// them. A final conflict would invite a new ID for a payment that has settled.
func checkConflictIsFinal(
	ctx context.Context, session *connection.Session, conflict *client.Receipt, operation client.Operation,
) error {
	original, err := findEqualOriginal(ctx, session, conflict, operation)
	switch {
	case err != nil:
		return fmt.Errorf("id %q is consumed, possibly by the same operation with another creation time: %w",
			operation.ID, err)
	case checkRecordedOutcome(operation.ID, original.Result.Outcome) == nil:
		return fmt.Errorf("possible duplicate: the original differs only in its creation time, and is %s; if that is "+
			"this payment, get its receipt with %s, and otherwise use a new ID", original.Result.Outcome,
			formatLookupFlags(operation.ID, original.Operation.CreatedAtMs))
	}
	return nil
}

// findEqualOriginal returns the original's receipt if it differs from the conflicting operation only in
// the creation time, as it does when a command with --id runs twice.
func findEqualOriginal(
	ctx context.Context, session *connection.Session, conflict *client.Receipt, operation client.Operation,
) (*client.Receipt, error) {
	original, err := session.FetchOriginal(ctx, conflict)
	if err != nil {
		return nil, err
	}
	consumer, _ := original.FindOperation(conflict.Signer, operation.ID)
	if operation.ExpiresAtMs != 0 {
		operation.ExpiresAtMs += consumer.CreatedAtMs - operation.CreatedAtMs
	}
	operation.CreatedAtMs = consumer.CreatedAtMs
	if operation, err = session.EncryptDetails(ctx, operation); err != nil {
		return nil, err
	}
	if isSame, err := session.IsSameOperation(conflict.Signer, consumer, operation); !isSame {
		return conflict, err
	}
	return original, nil
}
