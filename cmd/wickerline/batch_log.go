package main

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/client"
)

// batchLog holds the IDs of the batches that this process has signed. Only a command that marks repeats enables it.
type batchLog struct {
	isEnabled atomic.Bool
	ids       sync.Map
	// blockBatches has the batches of each block that isFromOtherProcess has read, by height.
	blockBatches map[uint64][]batchOrigin
}

// batchOrigin describes consecutive batches whose operations end before endIndex in their block.
type batchOrigin struct {
	endIndex int
	isOwn    bool
}

func (l *batchLog) addBatch(batchID client.Hash) {
	if l.isEnabled.Load() {
		l.ids.Store(batchID, nil)
	}
}

// isFromOtherProcess reports whether a batch that this process has not signed has the operation at position. A
// validator answers a repeat with the original's receipt, which has no mark of its own.
// It is not safe for concurrent use.
func (s *clientSession) isFromOtherProcess(ctx context.Context, position client.Position) (bool, error) {
	log := s.signedBatches
	origins, isRead := log.blockBatches[position.Height]
	if !isRead {
		block, err := s.GetBlock(ctx, position.Height)
		if err != nil {
			return false, fmt.Errorf("read block %d: %w", position.Height, err)
		}
		endIndex := 0
		for _, batch := range block.Batches {
			endIndex += len(batch.Operations)
			_, isOwn := log.ids.Load(batch.ID)
			if len(origins) > 0 && origins[len(origins)-1].isOwn == isOwn {
				origins = origins[:len(origins)-1]
			}
			origins = append(origins, batchOrigin{endIndex, isOwn})
		}
		if log.blockBatches == nil {
			log.blockBatches = make(map[uint64][]batchOrigin)
		}
		log.blockBatches[position.Height] = origins
	}
	for _, origin := range origins {
		if position.Index < origin.endIndex {
			return !origin.isOwn, nil
		}
	}
	return false, fmt.Errorf("block %d has no operation %d", position.Height, position.Index)
}
