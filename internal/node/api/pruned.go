package api

import (
	"time"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// markIfPruned returns err, which refuses a read. If the node is not ready and isPruned, the refusal says so, and a
// client that others have told the same does not wait for it.
func markIfPruned(s *Server, err error, isPruned func() bool) error {
	refusal := s.checkReady()
	if refusal == nil || !isPruned() {
		return err
	}
	refusal.IsPruned = true
	return convertRefusal(refusal)
}

// markIfBlockPruned is markIfPruned for the block at height, or the latest one if that is 0.
func markIfBlockPruned(s *Server, err error, height uint64) error {
	return markIfPruned(s, err, func() bool { return height > 0 && s.backend.isBlockPruned(height) })
}

func (b *Backend) isBlockPruned(height uint64) bool {
	base, _ := b.Store.GetRange()
	return height < base
}

// markIfOperationPruned is markIfPruned for a request that the local state would answer with STATE_PRUNED.
func markIfOperationPruned(s *Server, err error, request *apiv1.GetOperationStatusRequest) error {
	return markIfPruned(s, err, func() bool {
		position, found, readErr := s.backend.Ledger.LookUpID(request.GetSigner(), request.GetId())
		if found || readErr != nil {
			return readErr == nil && s.backend.isBlockPruned(position.Height)
		}
		return s.backend.describeForgottenID(request.GetCreatedAtMs()) != ""
	})
}

// describeForgottenID returns why the ledger may have forgotten an ID with createdAtMs, which may be 0, or else "".
func (b *Backend) describeForgottenID(createdAtMs int64) string {
	horizonMs := b.Ledger.GetIDHorizonMs()
	forgotten := "IDs created before " + time.UnixMilli(horizonMs).UTC().Format(time.RFC3339) + " have expired"
	switch {
	case createdAtMs > 0 && createdAtMs < horizonMs:
		return forgotten
	case createdAtMs <= 0 && horizonMs > b.Genesis.Time.UnixMilli():
		return "outcome unknown: " + forgotten + ", and this one may have settled; ask again with its creation time"
	}
	return ""
}
