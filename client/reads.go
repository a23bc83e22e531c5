package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// maxConcurrentLookups and maxResolverLookups stay below a signer's concurrent_requests, beyond which calls are
// refused.
const maxConcurrentLookups = 112

// errNoResult is the Cause of a PendingError for an ID that current validators do not know.
var errNoResult = errors.New("the validator has no result for it")

// GetOperationStatus returns the verified receipt of the operation that consumed key's ID. Otherwise
// it returns a *PendingError, which proves nothing, or an error that matches ErrPruned. A hold's receipt says
// OutcomeHoldOpened whatever has become of it; see GetPaymentState. The Cause is ErrLinkedIdentifier if the receipt
// would say cancelled for an identifier of a payment that may have paid.
func (c *Client) GetOperationStatus(ctx context.Context, key LookupKey) (*Receipt, error) {
	receipt, err := FetchConsumerReceipt(ctx, c, key)
	if err != nil {
		return receipt, err
	} else if receipt.IsLinkedIdentifier(key.ID) {
		return nil, &PendingError{Key: key, Cause: ErrLinkedIdentifier}
	} else if err := checkDerivedAlias(key, receipt, nil); err != nil {
		return nil, err
	}
	return receipt, nil
}

// FetchConsumerReceipt is Client.GetOperationStatus, except that it also returns the receipt of a link.
func FetchConsumerReceipt(ctx context.Context, c *Client, key LookupKey) (*Receipt, error) {
	if err := errors.Join(chain.ValidateName("signer", key.Signer), chain.ValidateID(key.ID)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.config.Timeout)
	defer cancel()
	if err := c.lookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.lookups.Release(1)
	key.fillCreationTime()
	attempt := func(ctx context.Context, e *endpoint) (*Receipt, error) {
		receipt, err := c.fetchStatus(ctx, e, key)
		if receipt != nil {
			err = checkEarlierUse(ctx, c, key, receipt, nil)
		}
		return receipt, err
	}
	// A receipt does not age, so only its absence needs current validators.
	receipt, err := readWithFailover(ctx, c, attempt)
	if err != nil || receipt != nil {
		return receipt, err
	}
	if err = c.confirmHeight(ctx); err == nil {
		if receipt, err = readAgainstDenial(ctx, c, attempt); receipt != nil || errors.Is(err, ErrPruned) {
			return receipt, err
		}
	}
	return nil, &PendingError{Key: key, Cause: cmp.Or(err, errNoResult)}
}

// fetchStatus returns nil if e knows no operation with the ID.
func (c *Client) fetchStatus(ctx context.Context, e *endpoint, key LookupKey) (*Receipt, error) {
	request := &apiv1.GetOperationStatusRequest{
		Signer: key.Signer, Id: key.ID, CreatedAtMs: key.CreatedAtMs, MinHeight: c.GetVerifiedHeight(),
	}
	response, err := e.getService().GetOperationStatus(ctx, request)
	if err != nil {
		return nil, err
	}
	return c.responses.acceptStatus(ctx, e, key, response, request.MinHeight)
}

// FetchLatestEpoch verifies the latest commit and the epochs up to the one that it announces. It returns
// that epoch or a later one, which may not have started yet.
func (c *Client) FetchLatestEpoch(ctx context.Context) (*Epoch, error) {
	return readBlock(ctx, c, blockQuery{isHeaderOnly: true}, c.responses.acceptAnnouncedEpoch)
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
	return readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (records []EvidenceRecord, err error) {
		response, err := e.getService().ListEvidence(ctx, &apiv1.ListEvidenceRequest{MinHeight: c.GetVerifiedHeight()})
		if err == nil && len(response.GetRecords()) > 0 {
			err = c.responses.fetchEpochChanges(ctx, e.getService())
		}
		if err != nil {
			return nil, err
		}
		for _, record := range response.GetRecords() {
			evidence, err := codec.Decode(record.GetEvidence(), chain.ReadEvidence)
			if err != nil {
				return nil, fmt.Errorf("decode evidence: %w", err)
			}
			if err := evidence.Verify(c.config.Verifier.incarnation, &c.config.Verifier.signatures); err != nil {
				return nil, err
			}
			records = append(
				records,
				EvidenceRecord{
					Firm:     c.config.Verifier.findKeyOwner(evidence.Key),
					Height:   record.GetHeight(),
					Evidence: evidence,
				},
			)
		}
		return records, nil
	})
}

// GetNodeStatus returns the unverified diagnostics of the first configured endpoint that answers, ready or not.
// They describe that validator, whose view of the chain may be stale: Ready is false if its block is.
func (c *Client) GetNodeStatus(ctx context.Context) (*NodeStatus, error) {
	round := readRound[*NodeStatus]{client: c, isConfiguredOnly: true}
	statuses, err := round.repeat(ctx, func(ctx context.Context, e *endpoint) (*NodeStatus, error) {
		status, err := e.getService().GetNodeStatus(ctx, &apiv1.GetNodeStatusRequest{})
		if chainID := c.config.Verifier.chainID; err == nil && status.GetChainId() != chainID.String() {
			err = fmt.Errorf(
				"validator belongs to chain %.64s; the genesis file is of chain %s",
				status.GetChainId(),
				chainID,
			)
		}
		return status, err
	})
	if err != nil {
		return nil, err
	}
	status := statuses[0]
	status.Ready = status.Ready && (status.Height == 0 || c.checkBlockAge(status.Height, status.BlockTimeMs) == nil)
	return status, nil
}
