package connection

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/wickerline/wickerline/client"
)

// batchLog holds the IDs of the batches that this process has signed. Only a command that marks repeats enables it.
type batchLog struct {
	IsEnabled atomic.Bool
	ids       sync.Map
	// blockBatches has the batches of each block that isFromOtherProcess has read, by height.
	blockBatches map[uint64][]batchOrigin
}

// batchOrigin describes consecutive batches whose operations end before endIndex in their block.
type batchOrigin struct {
	endIndex int
	isOwn    bool
	hasNonce bool
}

func (l *batchLog) addBatch(batchID client.Hash) {
	if l.IsEnabled.Load() {
		l.ids.Store(batchID, nil)
	}
}

// IsFromOtherProcess reports whether a batch that this process has not signed has the operation at position. The mark
// of a repeat does not tell: after a failover a process repeats its own operation, and a faulty validator can answer
// with the original's receipt. It is not safe for concurrent use.
func (s *Session) IsFromOtherProcess(ctx context.Context, position client.Position) (bool, error) {
	log := s.SignedBatches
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
			if len(origins) > 0 && origins[len(origins)-1].isOwn == isOwn &&
				origins[len(origins)-1].hasNonce == batch.IsVersion2 {
				origins = origins[:len(origins)-1]
			}
			origins = append(origins, batchOrigin{endIndex, isOwn, batch.IsVersion2})
		}
		if log.blockBatches == nil {
			log.blockBatches = make(map[uint64][]batchOrigin)
		}
		log.blockBatches[position.Height] = origins
	}
	for _, origin := range origins {
		switch {
		case position.Index >= origin.endIndex:
		case origin.isOwn && !origin.hasNonce:
			return false, errors.New("before protocol 5, overlapping runs can sign the same batch")
		default:
			return !origin.isOwn, nil
		}
	}
	return false, fmt.Errorf("block %d has no operation %d", position.Height, position.Index)
}
