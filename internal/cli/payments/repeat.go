package payments

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/importer"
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

// resolveConflict returns conflict if it is final, and the original's receipt if a run without --created-at has
// repeated it. Otherwise it reports an unknown outcome.
func (o *SubmitOptions) resolveConflict(
	command *cobra.Command, session *connection.Session, conflict *client.Receipt, operation client.Operation,
) (*client.Receipt, error) {
	original, isEqual, err := compareOriginal(command.Context(), session, conflict, operation)
	if err == nil && importer.IsEarlierFormOfMessage(session.GetKeyring(), session.Verifier, original, &operation) {
		if isEqual = true; original.Operation.CreatedAtMs == operation.CreatedAtMs {
			return original, nil
		}
	}
	outcome := "possible_duplicate"
	switch {
	case err != nil:
		err = fmt.Errorf("outcome unknown: id %q is consumed, possibly by the same operation: %w", operation.ID, err)
		if o.createdAt == "" {
			outcome = "pending"
		}
	case isEqual && o.createdAt == "":
		return original, nil
	case operation.Kind == client.KindGovern:
		return nil, ErrChangeIDConsumed
	default:
		if err = checkConflictIsFinal(session, conflict, original, isEqual, operation); err == nil {
			return conflict, nil
		}
	}
	key := client.LookupKey{Signer: conflict.Signer, ID: operation.ID} // The original may have another creation time.
	return nil, reportUnknownOutcome(command.OutOrStdout(), outcome, key, o.IsJSON, err)
}

// checkConflictIsFinal takes the results of compareOriginal. It fails unless the original has failed, or is proven to
// be another operation. A final conflict would invite a new ID for a payment that has settled.
func checkConflictIsFinal(
	session *connection.Session, conflict, original *client.Receipt, isEqual bool, operation client.Operation,
) error {
	consumer, _ := original.FindOperation(conflict.Signer, operation.ID)
	difference := "differs only in its creation time"
	switch {
	case !original.Result.Outcome.IsSuccess() || !isEqual && !mayBeImportedForm(session, &consumer, &operation):
		return nil
	case !isEqual:
		difference = "has the same accounts and amount"
	}
	return fmt.Errorf("possible duplicate: the original %s, and is %s; if that is this payment, get its receipt with "+
		"%s, and otherwise use a new ID", difference, original.Result.Outcome,
		formatLookupFlags(operation.ID, consumer.CreatedAtMs))
}

// mayBeImportedForm reports whether original and retry have payments with equal accounts and amounts, and an import may
// have sent one of them. That derives its own memo and creation time, and may send a hold.
func mayBeImportedForm(session *connection.Session, original, retry *client.Operation) bool {
	originals, retries := original.ListPayments(), retry.ListPayments()
	isImported := func(payment client.Operation) bool {
		details, err := session.Keyring.Decrypt(payment.GetPayer(), &payment)
		return payment.HasKeys() || err != nil || details.FindElement("PmtId") != nil
	}
	haveEqualTerms := func(a, b client.Operation) bool { return a.GetTerms() == b.GetTerms() }
	return len(originals) > 0 && slices.EqualFunc(originals, retries, haveEqualTerms) &&
		(original.Kind != retry.Kind || slices.ContainsFunc(append(originals, retries...), isImported))
}

// compareOriginal returns the original of conflict. isEqual means that it differs from operation only in the creation
// time, as it does when a command with --id runs twice.
func compareOriginal(
	ctx context.Context, session *connection.Session, conflict *client.Receipt, operation client.Operation,
) (original *client.Receipt, isEqual bool, err error) {
	if original, err = session.FetchOriginal(ctx, conflict); err != nil {
		return nil, false, err
	}
	consumer, _ := original.FindOperation(conflict.Signer, operation.ID)
	if operation.ExpiresAtMs != 0 {
		operation.ExpiresAtMs += consumer.CreatedAtMs - operation.CreatedAtMs
	}
	operation.CreatedAtMs = consumer.CreatedAtMs
	if operation, err = session.EncryptDetails(ctx, operation); err != nil {
		return nil, false, err
	}
	isEqual, err = session.IsSameOperation(conflict.Signer, consumer, operation)
	return original, isEqual, err
}
