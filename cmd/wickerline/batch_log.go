package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/client"
)

// batchLog holds the IDs of the batches that this process has signed. Only a command with one operation enables it.
type batchLog struct {
	isEnabled atomic.Bool
	ids       sync.Map
}

func (l *batchLog) addBatch(batchID client.Hash) {
	if l.isEnabled.Load() {
		l.ids.Store(batchID, nil)
	}
}

// isFromOtherProcess reports whether a batch that this process has not signed has the operation at position. A
// validator answers a repeat with the original's receipt, which has no mark of its own.
func (s *clientSession) isFromOtherProcess(ctx context.Context, position client.Position) (bool, error) {
	block, err := s.GetBlock(ctx, position.Height)
	if err != nil {
		return false, fmt.Errorf("read block %d: %w", position.Height, err)
	}
	endIndex := 0
	for _, batch := range block.Batches {
		if endIndex += len(batch.Operations); position.Index < endIndex {
			_, isOwn := s.signedBatches.ids.Load(batch.ID)
			return !isOwn, nil
		}
	}
	return false, fmt.Errorf("block %d has no operation %d", position.Height, position.Index)
}
