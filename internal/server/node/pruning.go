package node

import (
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
)

// openPruneHooks opens what pruning waits for. An observer has no accounts, and therefore no history.
func (n *node) openPruneHooks(directory disk.FS) (hooks commitlog.PruneHooks, err error) {
	config := n.home.Config
	if config.Observer != nil {
		return hooks, nil
	}
	n.history, err = firmhistory.Open(directory, firmhistory.Options{
		Firm: config.Name, BudgetBytes: config.Storage.HistoryBytes, Logger: n.log,
		IsUnconfirmed: func(height uint64) bool {
			status := n.loop.getStatus()
			return height <= status.UnconfirmedHeight || status.UnlinkedRanges.ContainsHeight(height)
		},
	})
	hooks.SaveBlocks = func(blockLog *store.Store, belowHeight uint64) uint64 {
		return n.history.SaveBlocks(n.loop.ended, blockLog, belowHeight)
	}
	return hooks, err
}
