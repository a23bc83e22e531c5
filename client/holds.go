package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	maxHoldPageSize         = 1000
	expiryPollInterval      = time.Second
	maxConcurrentHoldBlocks = 4
)

// HoldQuery selects the holds that Firm pays or, with IsIncoming, receives.
type HoldQuery struct {
	Firm       string
	IsIncoming bool
	// IsExpired selects the expired holds in order of expiry, in place of the open ones in order of payer and ID.
	IsExpired bool
	// After is the Cursor of the last hold that the caller has from the same query, or empty.
	After string
	// Limit is the most holds of a page. The default and the maximum are 1,000.
	Limit int
}

// Hold is an open or an expired hold. Its payer and ID are the key for GetPaymentState.
type Hold struct {
	chain.Hold
	Cursor string
}

// HoldPage is the first holds of a query after the block with Height and TimeMs, with a proof that no record is left
// out. An open hold whose ExpiresAtMs is not after TimeMs has expired, and leaves the list within a few blocks.
type HoldPage struct {
	Holds []Hold
	// Next is the After of the next page, and IsLast means that the next page would be empty at Height.
	Next   string
	IsLast bool
	// MayOmitHolds means, for open holds, that some from before protocol 3 are still open; only StreamEntries finds
	// those. For expired holds it means that the ledger has dropped some that follow After.
	MayOmitHolds bool
	Height       uint64
	TimeMs       int64
}

// ListHolds returns a current page of the holds that query selects. Before protocol 3 it returns ErrProtocolTooOld.
func (c *Client) ListHolds(ctx context.Context, query HoldQuery) (HoldPage, error) {
	if err := chain.ValidateName("firm", query.Firm); err != nil {
		return HoldPage{}, err
	}
	after, err := hex.DecodeString(query.After)
	if err != nil {
		return HoldPage{}, fmt.Errorf("after %.64q is not the cursor of a hold", query.After)
	}
	hasHoldLists := func(protocol chain.Protocol) bool { return protocol.HasPaymentRecords }
	if err := requireProtocol(ctx, c, hasHoldLists); err != nil {
		return HoldPage{}, fmt.Errorf("list holds: %w", err)
	}
	return readCurrent(ctx, c, func(ctx context.Context, e *endpoint) (HoldPage, error) {
		return c.responses.fetchHoldPage(ctx, e, query, after)
	})
}

func (r *responseChecker) fetchHoldPage(
	ctx context.Context, e *endpoint, query HoldQuery, after []byte,
) (HoldPage, error) {
	request := &apiv1.ListHoldsRequest{
		Firm: query.Firm, IsIncoming: query.IsIncoming, IsExpired: query.IsExpired, After: after,
		Limit: uint32(min(max(query.Limit, 0), maxHoldPageSize)), MinHeight: r.height.Load(),
	}
	response, err := e.getService().ListHolds(ctx, request)
	if err != nil {
		return HoldPage{}, err
	}
	header, err := r.acceptCertifiedTip(ctx, e, response.GetTip(), request.MinHeight)
	if err != nil {
		return HoldPage{}, err
	}
	list := chain.HoldList{Firm: query.Firm, IsIncoming: query.IsIncoming, IsExpired: query.IsExpired}
	proven, err := chain.VerifyHoldPage(header, list, string(after), response.GetProof())
	if err != nil {
		return HoldPage{}, err
	}
	page := HoldPage{
		Next: query.After, IsLast: proven.IsLast, MayOmitHolds: proven.MayOmitHolds, Height: header.Height,
		TimeMs: header.TimeMs,
	}
	for _, hold := range proven.Holds {
		page.Next = hex.EncodeToString([]byte(list.GetSuffix(hold)))
		page.Holds = append(page.Holds, Hold{hold, page.Next})
	}
	return page, nil
}

// StreamExpiredHolds yields each hold of query that expires without an answer, once and in order, within about a
// second. Without query.After it starts at the oldest expiry that the ledger keeps. It ends with the first error, which
// matches ErrPruned if expiries after the cursor are no longer kept. To resume, pass the last Cursor. It omits
// the holds from before protocol 3, which HoldPage.MayOmitHolds reports while they are open.
func (c *Client) StreamExpiredHolds(ctx context.Context, query HoldQuery) iter.Seq2[Hold, error] {
	query.IsExpired = true
	return func(yield func(Hold, error) bool) {
		for query := query; ; {
			page, err := c.ListHolds(ctx, query)
			if page.MayOmitHolds && query.After != "" {
				err = fmt.Errorf("%w: the ledger has dropped expired holds after cursor %s", ErrPruned, query.After)
			}
			if err != nil {
				yield(Hold{}, err)
				return
			}
			for _, hold := range page.Holds {
				if !yield(hold, nil) {
					return
				}
			}
			query.After = page.Next
			if page.IsLast && !waitForDelay(ctx, expiryPollInterval) {
				yield(Hold{}, ctx.Err())
				return
			}
		}
	}
}

// FetchHoldOperations returns the operation of each of holds, with its details, as NewAccept and NewReject embed it.
// It reads each of their blocks once. Only the validator of a party keeps a hold whose block is pruned. After an error
// the result still has each operation that was read, and zero values for the others.
func (c *Client) FetchHoldOperations(ctx context.Context, holds []Hold) ([]Operation, error) {
	indexesByHeight := map[uint64][]int{}
	for index, hold := range holds {
		indexesByHeight[hold.Position.Height] = append(indexesByHeight[hold.Position.Height], index)
	}
	operations, failures := make([]Operation, len(holds)), make([]error, len(holds))
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentHoldBlocks)
	for height, indexes := range indexesByHeight {
		reads.Go(func() error {
			block, err := c.GetBlock(ctx, height)
			if errors.Is(err, ErrPruned) {
				for _, index := range indexes {
					operations[index], failures[index] = fetchPrunedHold(ctx, c, &holds[index].Hold)
				}
				return nil
			} else if err != nil {
				return fmt.Errorf("read block %d, which has hold %q: %w", height, holds[indexes[0]].ID, err)
			}
			byDigest := indexHolds(block)
			for _, index := range indexes {
				operation, found := byDigest[holds[index].Digest]
				if !found {
					return fmt.Errorf("block %d does not have hold %q", height, holds[index].ID)
				}
				operations[index] = copyContent(*operation)
				c.config.Verifier.published.addPayment(operation)
			}
			return nil
		})
	}
	err := reads.Wait()
	return operations, cmp.Or(err, cmp.Or(failures...))
}

func fetchPrunedHold(ctx context.Context, c *Client, hold *chain.Hold) (Operation, error) {
	payer := chain.GetAccountFirm(hold.Debit)
	operation, err := c.GetPayment(ctx, payer, hold.ID)
	if err == nil && operation.ComputeDigest(payer) != hold.Digest {
		err = fmt.Errorf("%w: the receipt is that of another use of the ID", ErrPruned)
	}
	if err != nil {
		return Operation{}, fmt.Errorf("read hold %q of %s, whose block is pruned: %w", hold.ID, payer, err)
	}
	return operation, nil
}

func indexHolds(block *CommittedBlock) map[Hash]*Operation {
	byDigest := map[Hash]*Operation{}
	for _, batch := range block.Batches {
		for index := range batch.Operations {
			if batch.Operations[index].Kind == KindHold {
				byDigest[batch.OperationDigests[index]] = &batch.Operations[index]
			}
		}
	}
	return byDigest
}

// copyContent returns the GetContent of hold, with strings that do not retain its block.
func copyContent(hold Operation) Operation {
	hold = hold.GetContent()
	texts := []*string{&hold.ID, &hold.Debit, &hold.Credit, &hold.Currency, &hold.Memo, &hold.EncryptedDetails}
	for _, text := range texts {
		*text = strings.Clone(*text)
	}
	return hold
}
