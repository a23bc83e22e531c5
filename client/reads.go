package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// readHedgeDelay is how long a read waits for one validator before it also asks the next.
const readHedgeDelay = time.Second

// readWithFailover returns the first successful attempt. It tries every endpoint, and repeats with
// backoff until the timeout while a validator answers that a retry can succeed.
func readWithFailover[T any](ctx context.Context, c *Client, attempt func(context.Context, *endpoint) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	for roundCount := 1; ; roundCount++ {
		value, failures := readFromEach(ctx, c.submitter.listEndpoints(), attempt)
		if failures == nil {
			return value, nil
		}
		if c.ctx.Err() != nil {
			return value, ErrClosed
		}
		isRetryable := false
		for _, failure := range failures {
			refusal, isRefusal := errors.AsType[*RefusalError](failure)
			isRetryable = isRetryable || isRefusal && refusal.Retryable
		}
		if !isRetryable || !waitForDelay(ctx, computeRetryDelay(roundCount)) {
			return value, errors.Join(failures...)
		}
	}
}

func readFromEach[T any](ctx context.Context, endpoints []*endpoint, attempt func(context.Context, *endpoint) (T, error)) (value T, failures []error) {
	type answer struct {
		value T
		err   error
	}
	answers := make(chan answer, len(endpoints))
	hedgeTimer := time.NewTimer(readHedgeDelay)
	defer hedgeTimer.Stop()
	for startedCount := 0; len(failures) < startedCount || startedCount < len(endpoints) && (startedCount == 0 || ctx.Err() == nil); {
		if startedCount < len(endpoints) {
			go func(e *endpoint) {
				value, err := attempt(ctx, e)
				if err != nil {
					err = convertError(e.url, err)
				}
				answers <- answer{value, err}
			}(endpoints[startedCount])
			startedCount++
			hedgeTimer.Reset(readHedgeDelay)
		}
		select {
		case <-hedgeTimer.C:
		case next := <-answers:
			if next.err == nil {
				return next.value, nil
			}
			failures = append(failures, next.err)
		}
	}
	return value, failures
}

// waitForDelay reports whether duration passed before ctx ended.
func waitForDelay(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// acceptTip checks that a read was answered at minHeight, or at a higher height that is committed.
func (c *Client) acceptTip(ctx context.Context, e *endpoint, tip *apiv1.Tip, minHeight uint64) error {
	if tip.GetHeight() < minHeight {
		return fmt.Errorf("answer is from height %d, below the verified height %d", tip.GetHeight(), minHeight)
	}
	if tip.GetHeight() == minHeight {
		return nil
	}
	commit, err := c.acceptEncodedCommit(ctx, e, tip.GetCommit())
	if err == nil && commit.Header.Height != tip.GetHeight() {
		err = fmt.Errorf("answer from height %d carries the commit of height %d", tip.GetHeight(), commit.Header.Height)
	}
	return err
}

// GetOperationStatus returns the verified receipt of the operation that consumed key's ID. Otherwise
// it returns a *PendingError, which proves nothing, or an error that matches ErrPruned.
func (c *Client) GetOperationStatus(ctx context.Context, key LookupKey) (*Receipt, error) {
	if err := errors.Join(chain.ValidateName("signer", key.Signer), chain.ValidateID(key.ID)); err != nil {
		return nil, err
	}
	receipt, err := readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*Receipt, error) {
		request := &apiv1.GetOperationStatusRequest{Signer: key.Signer, Id: key.ID, CreatedAtMs: key.CreatedAtMs, MinHeight: c.height.Load()}
		response, err := e.service.GetOperationStatus(ctx, request)
		switch {
		case err != nil:
			return nil, err
		case response.GetState() == apiv1.State_STATE_PRUNED:
			return nil, fmt.Errorf("%w: %s", ErrPruned, response.GetMessage())
		case response.GetState() != apiv1.State_STATE_COMMITTED:
			return nil, c.acceptTip(ctx, e, response.GetTip(), request.MinHeight)
		}
		receipt, err := codec.Decode(response.GetReceipt(), chain.ReadReceipt)
		if err != nil {
			return nil, fmt.Errorf("decode receipt: %w", err)
		}
		if _, found := receipt.FindOperation(key.Signer, key.ID); !found || receipt.Result.IsRepeat() || receipt.Result.Outcome == chain.OutcomeRefused {
			return nil, fmt.Errorf("receipt is not that of the operation that consumed id %q of signer %s", key.ID, key.Signer)
		}
		if err := receipt.VerifyInclusion(); err != nil {
			return nil, err
		}
		return receipt, c.acceptCommit(ctx, e, receipt.Commit)
	})
	if err == nil && receipt == nil {
		err = &PendingError{Key: key, Cause: errors.New("the validator has no result for it")}
	}
	return receipt, err
}

// GetAccount returns an account and the height at which it was read, or ErrAccountNotFound. The height
// is verified; the balance is not.
func (c *Client) GetAccount(ctx context.Context, name string) (Account, uint64, error) {
	if err := chain.ValidateAccount("account", name); err != nil {
		return Account{}, 0, err
	}
	response, err := readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*apiv1.GetAccountResponse, error) {
		request := &apiv1.GetAccountRequest{Name: name, MinHeight: c.height.Load()}
		response, err := e.service.GetAccount(ctx, request)
		if err != nil {
			return nil, err
		}
		return response, c.acceptTip(ctx, e, response.GetTip(), request.MinHeight)
	})
	if err == nil && response.GetAccount() == nil {
		err = fmt.Errorf("%w: %s at height %d", ErrAccountNotFound, name, response.GetTip().GetHeight())
	}
	return convertAccount(response.GetAccount()), response.GetTip().GetHeight(), err
}

// ListAccounts returns up to limit accounts (0: 1,000; at most 10,000) whose names start with prefix
// and follow after, in order of name, and the height of the page. An empty page ends the list.
func (c *Client) ListAccounts(ctx context.Context, prefix, after string, limit int) ([]Account, uint64, error) {
	response, err := readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*apiv1.ListAccountsResponse, error) {
		request := &apiv1.ListAccountsRequest{Prefix: prefix, After: after, Limit: uint32(max(limit, 0)), MinHeight: c.height.Load()}
		response, err := e.service.ListAccounts(ctx, request)
		if err != nil {
			return nil, err
		}
		previousName := after
		for _, account := range response.GetAccounts() {
			if account.GetName() <= previousName || !strings.HasPrefix(account.GetName(), prefix) {
				return nil, fmt.Errorf("account %.128q does not follow %.128q or lacks the prefix %q", account.GetName(), previousName, prefix)
			}
			previousName = account.GetName()
		}
		return response, c.acceptTip(ctx, e, response.GetTip(), request.MinHeight)
	})
	var accounts []Account
	for _, account := range response.GetAccounts() {
		accounts = append(accounts, convertAccount(account))
	}
	return accounts, response.GetTip().GetHeight(), err
}

func convertAccount(account *apiv1.Account) Account {
	return Account{
		Name: account.GetName(), Currency: account.GetCurrency(), Balance: account.GetBalance(),
		Held: account.GetHeld(), RequiresHolds: account.GetRequiresHolds(),
	}
}

// FetchLatestEpoch verifies the latest commit and the epochs up to the one that it announces. It returns
// that epoch or a later one, which may not have started yet.
func (c *Client) FetchLatestEpoch(ctx context.Context) (*Epoch, error) {
	verifier := c.config.Verifier
	return readBlock(ctx, c, 0, true, func(ctx context.Context, e *endpoint, message *apiv1.Block) (*Epoch, error) {
		commit, err := c.acceptBlockCommit(ctx, e, message)
		if err != nil {
			return nil, err
		}
		isAnnounced := func(epoch *Epoch) bool { return epoch.GetHash() == commit.Header.NextEpochHash }
		if verifier.findLatestEpoch(isAnnounced) == nil {
			if err := c.fetchEpochChanges(ctx, e.service); err != nil {
				return nil, err
			}
			if verifier.findLatestEpoch(isAnnounced) == nil {
				return nil, fmt.Errorf("the validator does not supply the epoch that block %d announces", commit.Header.Height)
			}
		}
		return verifier.GetLatestEpoch(), nil
	})
}

// ListCurrencies returns the verified currencies, among them every one that exists at the verified height.
func (c *Client) ListCurrencies(ctx context.Context) ([]Currency, error) {
	epoch, err := c.FetchLatestEpoch(ctx)
	if err != nil {
		return nil, err
	}
	return slices.Clone(epoch.Currencies), nil
}

// EvidenceRecord is verified evidence of conflicting votes. Firm is the owner of its key in the verified
// epochs, or empty if none has the key. Height, the block that recorded it, is unverified.
type EvidenceRecord struct {
	Firm     string
	Height   uint64
	Evidence Evidence
}

// ListEvidence returns the evidence recorded on chain.
func (c *Client) ListEvidence(ctx context.Context) ([]EvidenceRecord, error) {
	return readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (records []EvidenceRecord, err error) {
		response, err := e.service.ListEvidence(ctx, &apiv1.ListEvidenceRequest{MinHeight: c.height.Load()})
		if err == nil && len(response.GetRecords()) > 0 {
			err = c.fetchEpochChanges(ctx, e.service)
		}
		if err != nil {
			return nil, err
		}
		for _, record := range response.GetRecords() {
			evidence, err := codec.Decode(record.GetEvidence(), chain.ReadEvidence)
			if err != nil {
				return nil, fmt.Errorf("decode evidence: %w", err)
			}
			if err := evidence.Verify(c.config.Verifier.chainID, &c.config.Verifier.signatures); err != nil {
				return nil, err
			}
			records = append(records, EvidenceRecord{Firm: c.config.Verifier.findKeyOwner(evidence.Key), Height: record.GetHeight(), Evidence: evidence})
		}
		return records, nil
	})
}

// GetNodeStatus returns the unverified diagnostics of the first endpoint that answers, ready or not.
func (c *Client) GetNodeStatus(ctx context.Context) (*NodeStatus, error) {
	return readWithFailover(ctx, c, func(ctx context.Context, e *endpoint) (*NodeStatus, error) {
		status, err := e.service.GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{})
		if chainID := c.config.Verifier.chainID; err == nil && status.GetChainId() != chainID.String() {
			err = fmt.Errorf("validator belongs to chain %.64s; the genesis file is of chain %s", status.GetChainId(), chainID)
		}
		return status, err
	})
}
