package sim

import (
	"bytes"
	"weak"

	"github.com/wickerline/wickerline/chain"
)

// batchPrefix reaches into a batch's nonce or the ID of its first operation, so that few batches have the same.
type batchPrefix [chain.MinBatchBytes]byte

// sharedBatches gives the validators of a latency run one copy of each batch, in memory and on their disks. A hit
// compares all bytes, so it changes no result, and each validator is still charged for its work.
type sharedBatches struct {
	// marker follows the version in every batch of the chain.
	marker   []byte
	byPrefix map[batchPrefix]weak.Pointer[chain.Batch]
}

func newSharedBatches(chainID chain.Hash) *sharedBatches {
	return &sharedBatches{
		marker:   chainID[:chain.ChainPrefixBytes],
		byPrefix: map[batchPrefix]weak.Pointer[chain.Batch]{},
	}
}

// findBatch returns the batch that data starts with, or nil.
func (s *sharedBatches) findBatch(data []byte) *chain.Batch {
	if len(data) < len(batchPrefix{}) {
		return nil
	}
	if batch := s.byPrefix[batchPrefix(data)].Value(); batch != nil && bytes.HasPrefix(data, batch.Encoded) {
		return batch
	}
	return nil
}

// decodeBatch implements replica.Environment.DecodeBatch.
func (s *sharedBatches) decodeBatch(encoded []byte) (*chain.Batch, error) {
	if batch := s.findBatch(encoded); batch != nil && len(batch.Encoded) == len(encoded) {
		return batch, nil
	}
	batch, err := chain.DecodeBatchCopy(encoded)
	if err == nil {
		s.byPrefix[batchPrefix(encoded)] = weak.Make(batch)
	}
	return batch, err
}

// splitWrite implements disk.Deduplicator.
func (s *sharedBatches) splitWrite(data []byte) (pieces [][]byte) {
	for offset := 0; ; {
		index := bytes.Index(data[min(offset+1, len(data)):], s.marker)
		if index < 0 {
			return append(pieces, bytes.Clone(data))
		}
		offset += index
		batch := s.findBatch(data[offset:])
		if batch == nil {
			offset += len(s.marker)
			continue
		}
		pieces = append(pieces, bytes.Clone(data[:offset]), batch.Encoded)
		data = data[offset+len(batch.Encoded):]
		offset = 0
	}
}
