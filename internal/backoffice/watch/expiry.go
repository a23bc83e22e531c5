package watch

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
)

// holdKey identifies one side of a hold, and orders the expiries of a block.
type holdKey struct {
	expiresAtMs int64
	payer, id   string
	side        client.Side
}

// openHolds follows a firm's holds through the stream. An expiry has no operation: a hold without an answer is over
// from the first block at or after its expiry time.
type openHolds struct {
	// entries holds the entry that opened each side, without its details.
	entries map[holdKey]client.Entry
	// earliestExpiryMs is at most that of any element of entries.
	earliestExpiryMs int64
}

func newOpenHolds() *openHolds {
	return &openHolds{entries: map[holdKey]client.Entry{}, earliestExpiryMs: math.MaxInt64}
}

func (h *openHolds) applyEntry(entry *client.Entry) {
	switch entry.Kind {
	case client.KindAccept, client.KindReject:
		delete(h.entries, holdKey{entry.ExpiresAtMs, entry.OriginalSigner, entry.OriginalID, entry.Cursor.Side})
	case client.KindHold:
		kept := client.Entry{ // The strings of entry would retain its block.
			Cursor: client.Cursor{Side: entry.Cursor.Side}, Kind: client.KindHold,
			Account: strings.Clone(entry.Account), Counterparty: strings.Clone(entry.Counterparty),
			Currency: strings.Clone(entry.Currency),
			Signer:   strings.Clone(entry.Signer), ID: strings.Clone(entry.ID), HeldAmount: entry.HeldAmount,
			ExpiresAtMs: entry.ExpiresAtMs,
		}
		h.entries[holdKey{kept.ExpiresAtMs, kept.Signer, kept.ID, kept.Cursor.Side}] = kept
		h.earliestExpiryMs = min(h.earliestExpiryMs, kept.ExpiresAtMs)
	}
}

// takeExpired removes the holds that are over at timeMs, and returns them in the order of their keys.
func (h *openHolds) takeExpired(timeMs int64) (expired []client.Entry) {
	if timeMs < h.earliestExpiryMs {
		return nil
	}
	h.earliestExpiryMs = math.MaxInt64
	for key, entry := range h.entries {
		if key.expiresAtMs <= timeMs {
			expired = append(expired, entry)
			delete(h.entries, key)
		} else {
			h.earliestExpiryMs = min(h.earliestExpiryMs, key.expiresAtMs)
		}
	}
	slices.SortFunc(expired, func(a, b client.Entry) int {
		return cmp.Or(cmp.Compare(a.ExpiresAtMs, b.ExpiresAtMs), cmp.Compare(a.Signer, b.Signer),
			cmp.Compare(a.ID, b.ID), cmp.Compare(a.Cursor.Side, b.Cursor.Side))
	})
	return expired
}

// loadOpenHolds returns the holds that were open at position and that are still open or have expired. The ledger lists
// only those of protocol 3, and drops expired ones, so the lines before position complete its lists, or without
// them the blocks. isComplete is false if a hold may be missing.
func (w *Watcher) loadOpenHolds(ctx context.Context, position Position) (holds *openHolds, isComplete bool, err error) {
	holds = newOpenHolds()
	height := position.Cursor.Height
	if height == 0 {
		return holds, true, nil
	}
	commit, err := w.Client.GetCommit(ctx, height)
	if errors.Is(err, client.ErrPruned) {
		commit, err = w.Client.GetCommit(ctx, height+1)
	}
	if err != nil {
		return nil, false, err
	}
	omissions, err := w.addListedHolds(ctx, holds, height, commit.Header.TimeMs)
	isComplete = omissions == listOmissions{} && commit.Header.Height == height
	switch {
	case err != nil || isComplete:
	case position.lines != nil:
		isComplete, err = w.addWrittenHolds(ctx, holds, position, commit.Header)
	case omissions.hasDroppedExpiries && commit.Header.Height == height:
		isComplete, err = w.addReplayedHolds(ctx, holds, commit.Header)
	}
	return holds, isComplete, err
}

// listOmissions says why the ledger's lists may lack a hold.
type listOmissions struct {
	// hasUnlistedHolds means that some member may have an open hold from before protocol 3.
	hasUnlistedHolds bool
	// hasDroppedExpiries means that the ledger has dropped a hold of the firm that expired after the position.
	hasDroppedExpiries bool
}

// addListedHolds adds the holds of the ledger's lists that were opened up to height and expire after timeMs.
func (w *Watcher) addListedHolds(
	ctx context.Context, holds *openHolds, height uint64, timeMs int64,
) (omissions listOmissions, err error) {
	expiredAfter := hex.EncodeToString([]byte(chain.EncodeRecordInteger(timeMs + 1)))
	// A hold moves from the open list to the expired one, so this order misses none.
	for _, query := range []client.HoldQuery{
		{}, {IsIncoming: true}, {IsExpired: true, After: expiredAfter},
		{IsExpired: true, IsIncoming: true, After: expiredAfter},
	} {
		query.Firm = w.Firm
		side := client.SideDebit
		if query.IsIncoming {
			side = client.SideCredit
		}
		for page := (client.HoldPage{Next: query.After}); !page.IsLast; {
			query.After = page.Next
			if page, err = w.Client.ListHolds(ctx, query); errors.Is(err, client.ErrProtocolTooOld) {
				omissions.hasUnlistedHolds = w.Verifier.GetLatestEpoch().Parameters.GetProtocol().HasPaymentOperations
				return omissions, nil
			} else if err != nil {
				return omissions, fmt.Errorf("read the holds of %s: %w", w.Firm, err)
			}
			omissions.hasUnlistedHolds = omissions.hasUnlistedHolds || page.MayOmitHolds && !query.IsExpired
			omissions.hasDroppedExpiries = omissions.hasDroppedExpiries || page.MayOmitHolds && query.IsExpired
			for _, hold := range page.Holds {
				if hold.Position.Height <= height && hold.ExpiresAtMs > timeMs {
					holds.applyEntry(new(hold.BuildEntry(side)))
				}
			}
		}
	}
	return omissions, nil
}
