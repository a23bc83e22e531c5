package node

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/sync/statesync"
)

const (
	// partRepairTimeout covers a repair whose first peer does not answer, and is below the write timeout of an export.
	partRepairTimeout      = 50 * time.Second
	partRepairPollInterval = 100 * time.Millisecond
)

// exportSnapshot writes a snapshot file to output. ctx ends a wait for the repair of an ID segment.
func (n *node) exportSnapshot(ctx context.Context, output io.Writer) error {
	state := n.loop.replica.GetLedger()
	err := statesync.Export(state, n.loop.replica.GetStore(), output, func(part ledger.Part) bool {
		return waitForPartRepair(ctx, state, part)
	})
	if err != nil {
		n.log.Warn("snapshot export failed", "error", err)
	}
	return err
}

// waitForPartRepair reports whether part has left the damaged parts of state within partRepairTimeout.
func waitForPartRepair(ctx context.Context, state *ledger.Ledger, part ledger.Part) bool {
	ctx, cancel := context.WithTimeout(ctx, partRepairTimeout)
	defer cancel()
	hasDigest := func(damaged ledger.Part) bool { return damaged.Digest == part.Digest }
	for slices.ContainsFunc(ledger.ListDamagedParts(state), hasDigest) {
		select {
		case <-time.After(partRepairPollInterval):
		case <-ctx.Done():
			return false
		}
	}
	return true
}
