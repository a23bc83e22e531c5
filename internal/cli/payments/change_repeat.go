package payments

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/cli/connection"
	"github.com/wickerline/wickerline/internal/cli/display"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

const maxChangeLookups = 16

// changeExpiryMargin covers the error of the client's estimate of the latest block's time.
const changeExpiryMargin = time.Minute

// ErrChangeIDConsumed means that an overlapping submission has taken the ID of a change, with other signatures. It may
// have applied the change, which SelectChangeID then finds.
var ErrChangeIDConsumed = errors.New("another submission of the change has consumed its ID; run the command again")

// findChangeAttempt returns the receipt with which signer has applied change, or else the ID of signer's next attempt.
// The IDs follow from the digest, which no further signature changes. Earlier releases derived them from the payload.
func findChangeAttempt(
	ctx context.Context, session *connection.Session, signer string, change *governance.Change,
) (id string, applied *client.Receipt) {
	digest := change.ComputeDigest()
	if id, applied = scanChangeIDs(ctx, session, signer, digest, digest); applied == nil {
		_, applied = scanChangeIDs(ctx, session, signer, sha256.Sum256([]byte(change.EncodePayload())), digest)
	}
	return id, applied
}

// scanChangeIDs returns the first ID from idHash that signer has not used, or that has applied the change with digest.
func scanChangeIDs(
	ctx context.Context, session *connection.Session, signer string, idHash, digest chain.Hash,
) (id string, applied *client.Receipt) {
	for attemptNumber := 1; ; attemptNumber++ {
		id = fmt.Sprintf("change-%x-%d", idHash[:10], attemptNumber)
		receipt, err := fetchChangeReceipt(ctx, session, signer, id)
		if err != nil {
			return id, nil
		}
		change, err := governance.DecodePayload(receipt.Operation.Payload)
		if err == nil && receipt.Operation.Kind == client.KindGovern && receipt.Result.IsApplied() &&
			change.ComputeDigest() == digest {
			return id, receipt
		}
	}
}

// fetchChangeReceipt returns the receipt of the operation that has consumed signer's id. Without a creation time, an
// unused ID counts as pruned on a chain that is older than its ID retention, and the lookup waits for every endpoint.
func fetchChangeReceipt(ctx context.Context, session *connection.Session, signer, id string) (*client.Receipt, error) {
	nowMs := time.Now().Add(session.Verifier.GetClockLag()).UnixMilli()
	receipt, err := session.GetOperationStatus(ctx, client.LookupKey{Signer: signer, ID: id, CreatedAtMs: nowMs})
	if errors.Is(err, client.ErrPruned) { // A validator may still have a use from before the ID horizon.
		return session.GetOperationStatus(ctx, client.LookupKey{Signer: signer, ID: id})
	}
	return receipt, err
}

// maxScannedMembers exceeds the members of a chain without participants.
const maxScannedMembers = 400

// SelectChangeID returns the ID of the session's next attempt to submit change, or the receipt with which any member
// has applied it. A repeat is rejected, and has no such receipt. scanTimeout bounds the session's own lookups.
func SelectChangeID(
	ctx context.Context, session *connection.Session, change *governance.Change, scanTimeout time.Duration,
) (id string, applied *client.Receipt) {
	scanCtx, cancelScan := context.WithTimeout(ctx, scanTimeout)
	defer cancelScan()
	if id, applied = findChangeAttempt(scanCtx, session, session.Profile.Signer, change); applied != nil {
		return id, applied
	}
	members, _ := session.ListMembers(ctx) // Protocol 1 lists none, and the submission reports any other failure.
	delete(members, session.Profile.Signer)
	if len(members) > maxScannedMembers { // The ledger names a repeat, so a suspension need not wait for the search.
		return id, nil
	}
	receipts := make([]*client.Receipt, len(members))
	ctx, cancel := context.WithTimeout(ctx, OptionalStateTimeout)
	defer cancel()
	var group errgroup.Group
	group.SetLimit(maxChangeLookups)
	for index, name := range slices.Sorted(maps.Keys(members)) {
		group.Go(func() error {
			_, receipts[index] = findChangeAttempt(ctx, session, name, change)
			return nil
		})
	}
	_ = group.Wait() // No lookup returns an error.
	return id, cmp.Or(receipts...)
}

// checkRejectedChange returns an error if receipt rejects a change that may have applied under another program's ID.
// Before protocol 5 the reason does not show that, so it asks the validators.
func checkRejectedChange(ctx context.Context, session *connection.Session, receipt *client.Receipt) error {
	const expiryAdvice = `Do not submit it again; "wickerline governance show" prints the settings in force`
	epoch := session.Verifier.GetLatestEpoch()
	isLiteral := epoch.Parameters.GetProtocol().NamesRepeatedChanges &&
		epoch.StartHeight <= receipt.Commit.Header.Height
	switch reason := receipt.Result.Reason; {
	case receipt.Operation.Kind == client.KindGovern && reason == client.ReasonExpired:
		return errors.New("this submission had no effect (expired), and whether an earlier one has applied is unknown: " +
			"the change cannot apply any more, and the ledger may have deleted its record. " + expiryAdvice)
	case reason != client.ReasonInvalidChange || isLiteral:
		return nil
	}
	change, err := governance.DecodePayload(receipt.Operation.Payload)
	if err != nil {
		return fmt.Errorf("decode the rejected change: %w", err)
	}
	const advice = `"wickerline governance check" on your own validator shows whether it has applied`
	isApplied, err := client.IsChangeApplied(ctx, session.Client, change.ComputeDigest())
	// A block after the expiry can delete the record, so the time is read after the answers.
	chainTimeMs := max(receipt.Commit.Header.TimeMs, time.Now().Add(session.Verifier.GetClockLag()).UnixMilli())
	switch {
	case isApplied:
		return errors.New("a validator reports, without a proof, that the change has applied under another ID; " + advice)
	case change.ExpiresAt.UnixMilli() < chainTimeMs+changeExpiryMargin.Milliseconds():
		return fmt.Errorf("this submission had no effect (invalid_change), and whether an earlier one has applied is "+
			"unknown: after expires_at, %s, the change cannot apply and the ledger may delete its record. %s",
			display.FormatTimeMs(change.ExpiresAt.UnixMilli()), expiryAdvice)
	case err != nil:
		return fmt.Errorf("this submission had no effect (invalid_change), and the change is invalid or a repeat; %s: %w",
			advice, err)
	}
	return nil
}

// ReportAppliedChange saves and prints the receipt of a change that has applied earlier.
func ReportAppliedChange(
	command *cobra.Command, session *connection.Session, options *SubmitOptions, receipt *client.Receipt,
) error {
	file, err := openReceiptFile(session, options.ReceiptPath,
		client.LookupKey{Signer: receipt.Signer, ID: receipt.Operation.ID, CreatedAtMs: receipt.Operation.CreatedAtMs})
	if err != nil {
		return fmt.Errorf("nothing was sent: %w", err)
	}
	defer file.close()
	view := buildReceiptView(command.Context(), session, receipt)
	view.IsRepeat = true
	return errors.Join(file.saveReceipt(receipt),
		writeReceiptView(command.OutOrStdout(), view, receipt, options.IsJSON))
}

// reportRepeatedChange prints the outcome of a change whose receipt proves that it has applied under another ID.
func reportRepeatedChange(
	command *cobra.Command, session *connection.Session, receipt *client.Receipt, isJSON bool,
) error {
	view := buildReceiptView(command.Context(), session, receipt)
	view.Outcome = client.OutcomeSettled.String()
	view.IsRepeat = true
	return writeReceiptView(command.OutOrStdout(), view, receipt, isJSON)
}
