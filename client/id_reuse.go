package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/google/uuid"

	"github.com/wickerline/wickerline/chain"
)

// The ledger forgets an ID after the retention period, and then takes it, with a later creation time, for a new
// operation. A generated ID is bound to its one creation time. Any other needs a history of the signer's IDs.

const (
	tagGeneratedID = "wickerline/generated-id\x00"
	// generatedIDRandomBytes of a UUID that an earlier release has generated precede its checksum.
	generatedIDRandomBytes = 12
	// maxCreationTimeMs is the latest time in a generated ID. A present time in microseconds exceeds it.
	maxCreationTimeMs = 1<<48 - 1
	// maxEpochAge is the age of the latest verified block beyond which the client reads the ID retention again.
	maxEpochAge = time.Minute
)

var (
	// ErrNoIDHistory means that the chain may have forgotten an earlier use of a chosen ID, and that nothing else
	// records one. Nothing was sent.
	ErrNoIDHistory = errors.New("old IDs have expired on this chain, so this one may have been used")
	// ErrForgottenID means that an operation with an earlier creation time has used the ID, and that the ledger may
	// have forgotten it before this one executes. Nothing was sent.
	ErrForgottenID = errors.New("the ID has an earlier use that may have expired")
)

// IDHistory returns the creation time with which the signer has last used key.ID, or 0 if it never has. A program that
// stores each operation before it submits it returns the stored time. key.ID is an ID or an idempotency key.
type IDHistory func(key LookupKey) (createdAtMs int64, err error)

// GenerateID returns a random ID that contains createdAtMs. The ledger accepts it only with that creation time, so it
// needs no IDHistory.
func GenerateID(createdAtMs int64) string {
	var entropy [10]byte
	rand.Read(entropy[:]) //nolint:errcheck // It never fails.
	return chain.FormatGeneratedID(createdAtMs, entropy)
}

// IsGeneratedID reports whether id is bound to createdAtMs. Stored operations and prepared files of earlier releases
// have a UUID that ends with a checksum of that time. To the ledger such an ID is a chosen one.
func IsGeneratedID(id string, createdAtMs int64) bool {
	if idTimeMs, isGenerated := chain.ParseGeneratedID(id); isGenerated {
		return idTimeMs == createdAtMs
	}
	parsed, err := uuid.Parse(id)
	if err != nil {
		return false
	}
	checksum := chain.ComputeHash(tagGeneratedID, parsed[:generatedIDRandomBytes],
		binary.BigEndian.AppendUint64(nil, uint64(createdAtMs)))
	return bytes.HasPrefix(checksum[:], parsed[generatedIDRandomBytes:])
}

// checkIDTimes fails if operation or a leg has a generated ID with another creation time, which the ledger refuses.
func checkIDTimes(operation *Operation) error {
	idTimeMs, isGenerated := chain.ParseGeneratedID(operation.ID)
	isEarlyCancel := operation.Kind == KindCancel && operation.CreatedAtMs < idTimeMs
	if isGenerated && idTimeMs != operation.CreatedAtMs && !isEarlyCancel {
		return fmt.Errorf("id %q was generated for the creation time %d ms, not %d ms; change the time of a new "+
			"operation with SetCreationTime", operation.ID, idTimeMs, operation.CreatedAtMs)
	}
	for _, leg := range operation.ListLegs() {
		if err := checkIDTimes(&leg); err != nil {
			return err
		}
	}
	return nil
}

// IsHarmfulToRepeat reports whether a second use of an ID by an operation of kind can move money or misreport the
// first. A hold is answered at most once, and the other kinds set a state.
func IsHarmfulToRepeat(kind Kind) bool {
	switch kind {
	case KindTransfer, KindHold, KindReturn, KindGroup, KindIssue, KindRedeem, KindCancel:
		return true
	}
	return false
}

// ListChosenIDs returns the IDs and idempotency keys of signer in submitter's operation that need an IDHistory.
func ListChosenIDs(signer, submitter string, operation *Operation) (keys []LookupKey) {
	addKey := func(use *Operation) {
		_, isGenerated := chain.ParseGeneratedID(use.ID) // A cancel may precede the time in such an ID.
		if IsHarmfulToRepeat(use.Kind) && !isGenerated && !IsGeneratedID(use.ID, use.CreatedAtMs) {
			keys = append(keys, LookupKey{signer, use.ID, use.CreatedAtMs})
		}
		for _, key := range use.Keys[:use.Keys.CountKeys()] {
			keys = append(keys, LookupKey{signer, key, use.CreatedAtMs})
		}
	}
	if signer == submitter {
		addKey(operation)
	}
	for _, leg := range operation.ListLegs() {
		if leg.GetPayer() == signer {
			addKey(&leg)
		}
	}
	return keys
}

// ComputeIDHorizonMs returns the ledger's horizon at a block time of timeMs or at the latest verified block, whichever
// is later. It returns 0 while the horizon precedes the genesis time. It knows the votes of the verified epochs.
func (v *Verifier) ComputeIDHorizonMs(timeMs int64) int64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.latest.Header != nil {
		timeMs = max(timeMs, v.latest.Header.TimeMs)
	}
	// A retention applies from the block that announces its epoch, and the horizon never moves back.
	var cutoffMs int64
	retentionMs := v.firstRetentionMs
	for _, change := range v.changes {
		cutoffMs = max(cutoffMs, change.Commit.Header.TimeMs-retentionMs)
		retentionMs = change.Epoch.Parameters.IDRetentionMs
		timeMs = max(timeMs, change.Commit.Header.TimeMs)
	}
	cutoffMs = max(cutoffMs, timeMs-retentionMs)
	if cutoffMs <= v.genesisTimeMs {
		return 0
	}
	return cutoffMs
}

// CheckIDReuse fails if a block up to deadline could execute one of keys as a second use of its ID. The error matches
// ErrForgottenID, or ErrNoIDHistory if history is needed and nil.
func (v *Verifier) CheckIDReuse(keys []LookupKey, deadline time.Time, history IDHistory) error {
	if len(keys) == 0 {
		return nil
	}
	cutoffMs := v.ComputeIDHorizonMs(deadline.UnixMilli())
	if cutoffMs == 0 {
		return nil
	}
	if history == nil {
		return fmt.Errorf("id %q: %w; pass a generated ID with its own creation time, or set Config.IDHistory",
			keys[0].ID, ErrNoIDHistory)
	}
	return checkHistory(keys, cutoffMs, history)
}

func checkHistory(keys []LookupKey, cutoffMs int64, history IDHistory) error {
	for _, key := range keys {
		usedAtMs, err := history(key)
		if err != nil {
			return err
		} else if usedAtMs < 0 || usedAtMs > maxCreationTimeMs {
			return fmt.Errorf("IDHistory returned %d for id %q; expected 0 or a time in milliseconds", usedAtMs, key.ID)
		}
		// The ledger remembers that use until the horizon passes it, and refuses key once the horizon passes key.
		if usedAtMs != 0 && usedAtMs < min(key.CreatedAtMs, cutoffMs) {
			return fmt.Errorf("id %q: %w; repeat that operation unchanged, and give another one a new ID",
				key.ID, ErrForgottenID)
		}
	}
	return nil
}

// hasCurrentEpochs reports whether a recent verified block announces a verified epoch. The time of a block that is
// ahead of the clock says nothing about its age, so a recent confirmHeight suffices too.
func (v *Verifier) hasCurrentEpochs(now time.Time, maxAge time.Duration) bool {
	header := v.getLatestCommit().Header
	if header == nil {
		return false
	}
	confirmedAt := v.heightConfirmedAt.Load()
	isRecent := now.Sub(time.UnixMilli(header.TimeMs)) <= maxAge &&
		(v.GetClockLag() <= maxAge || confirmedAt != nil && now.Sub(*confirmedAt) <= maxAge)
	return isRecent &&
		v.findLatestEpoch(func(epoch *Epoch) bool { return epoch.GetHash() == header.NextEpochHash }) != nil
}

// checkEarlierUse fails if receipt may belong to an earlier use of key's ID that the ledger has forgotten, after which
// the operation of key has an outcome of its own. A faulty validator can keep and replay such a receipt, or that of
// another member's group with the same ID. state is the one that receipt starts, or nil if it was not read.
func checkEarlierUse(
	ctx context.Context, c *Client, key LookupKey, receipt *Receipt, state *chain.PaymentState,
) error {
	// Under protocol 3 a group consumes its ID only for a payer that has not used it, which its receipt does not show.
	if group := receipt.Operation; receipt.Signer != key.Signer && group.Kind == KindGroup && group.ID == key.ID &&
		key.CreatedAtMs != 0 && key.CreatedAtMs != group.CreatedAtMs {
		return fmt.Errorf("the receipt is that of the group %q of %s, which has another creation time", key.ID,
			receipt.Signer)
	}
	var holdEndMs int64
	if state != nil {
		holdEndMs = getHoldEndMs(state)
	}
	// Without a creation time the lookup concerns every use so far, and a later one may have paid.
	if key.CreatedAtMs == 0 && isUnpaid(receipt, state) {
		key.CreatedAtMs = math.MaxInt64
	}
	return checkIDExpiry(ctx, c, key, receipt, holdEndMs)
}

// isUnpaid takes the state that receipt starts, or nil.
func isUnpaid(receipt *Receipt, state *chain.PaymentState) bool {
	return !receipt.Result.Outcome.IsSuccess() ||
		state != nil && (state.Status == HoldRejected || state.Status == HoldExpired)
}

// checkIDExpiry returns ErrPruned if the ledger may have forgotten the use of receipt, and could execute key.
func checkIDExpiry(ctx context.Context, c *Client, key LookupKey, receipt *Receipt, holdEndMs int64) error {
	verifier := c.config.Verifier
	header := receipt.Commit.Header
	_, isGenerated := chain.ParseGeneratedID(key.ID)
	if isGenerated && verifier.getProtocol(header.Height).HasPaymentIdentity {
		return nil // It has only one use.
	}
	usedAtMs := max(header.TimeMs, holdEndMs) + chain.MaxCreationLeadMs
	isPermanent := receipt.Result.Outcome == OutcomeCancelled && verifier.getProtocol(header.Height).RenewsIDs
	if isPermanent || usedAtMs >= key.CreatedAtMs {
		return nil
	}
	if _, err := c.FetchLatestEpoch(ctx); err != nil { // A vote may have shortened the ID retention.
		return err
	}
	if usedAtMs >= verifier.ComputeIDHorizonMs(time.Now().UnixMilli()) {
		return nil
	}
	return fmt.Errorf("%w: the receipt of block %d is that of an earlier use of id %q", ErrPruned, header.Height,
		key.ID)
}

// getHoldEndMs returns the proven time from which the ledger counts the retention of a hold's ID, or 0.
func getHoldEndMs(state *chain.PaymentState) int64 {
	switch {
	case state.Answer != nil:
		return state.Answer.Commit.Header.TimeMs
	case state.Status == HoldOpen:
		return state.TimeMs
	case state.Status == HoldExpired:
		return state.Operation.ExpiresAtMs
	}
	return 0
}

// RetainsOpenHold reports whether the ledger remembers the ID of a hold until its end, given its opening receipt.
func (v *Verifier) RetainsOpenHold(opening *Receipt) bool {
	return v.getProtocol(opening.Commit.Header.Height).HasPaymentRecords
}

// listCheckedIDs returns the client's IDs in submitter's operation to which CheckIDReuse applies.
func (c *Config) listCheckedIDs(submitter string, operation *Operation) []LookupKey {
	if c.AcceptsIncompleteHistory && c.IDHistory == nil || operation.CheckedThroughMs != 0 && submitter == c.Signer {
		return nil
	}
	return ListChosenIDs(c.Signer, submitter, operation)
}

// checkIDReuse checks the client's IDs in submitter's operation, which no block after deadline executes. With a history
// it refuses every earlier use, so that no later vote on the retention matters.
func (c *Config) checkIDReuse(submitter string, operation *Operation, deadline time.Time) error {
	keys := c.listCheckedIDs(submitter, operation)
	if c.IDHistory != nil {
		return checkHistory(keys, math.MaxInt64, c.IDHistory)
	}
	return c.Verifier.CheckIDReuse(keys, deadline, nil)
}

// checkApprovalLead fails if the ledger could forget a later use of one of the client's IDs in submitter's group before
// that group executes. No search covers the time after an approval.
func (c *Config) checkApprovalLead(submitter string, group *Operation) error {
	coveredThroughMs := c.Verifier.GetChainTime().UnixMilli() + chain.MaxCreationLeadMs
	cutoffMs := c.Verifier.ComputeIDHorizonMs(group.ExpiresAtMs)
	for _, key := range ListChosenIDs(c.Signer, submitter, group) {
		if coveredThroughMs < min(key.CreatedAtMs, cutoffMs) {
			return fmt.Errorf("id %q is dated ahead, and its group can execute after the ID retention, so a payment "+
				"with that ID in between would not stop it; give the leg a generated ID, or approve it later", key.ID)
		}
	}
	return nil
}

// setCheckedThrough completes an operation that has passed checkIDReuse for a batch of version 2. A client
// without a history knows only that no identifier was used before genesis, and the ledger decides if that suffices.
func (c *Config) setCheckedThrough(operation *Operation, receivedAt time.Time) {
	switch {
	case operation.CheckedThroughMs != 0 || !operation.NeedsCheckedThrough(c.Signer):
	case c.IDHistory == nil && len(c.listCheckedIDs(c.Signer, operation)) > 0:
		operation.CheckedThroughMs = c.Verifier.genesisTimeMs
	default:
		operation.CheckedThroughMs = receivedAt.Add(c.Verifier.GetClockLag()).UnixMilli()
	}
}
