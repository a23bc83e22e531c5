package statesync

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// The origin of a snapshot may be the only validator that knows the certificates of the last heights, up to the
// pipeline depth. Once the receiver has passed those heights it cannot vote on them, so the others may never get
// another certificate for the blocks that they hold. The receiver therefore downloads those blocks with the snapshot.
//
// They are a part whose digest is the hash of the snapshot's block: a length u32, and a list of StoredBlock from the
// highest. A peer without them, such as one of an earlier release, answers with an empty chunk.
const (
	lengthPrefixBytes    = 4
	maxRecentBlocksBytes = 32 << 20
)

// encodeRecentBlocks returns the part for the snapshot of header. It ends before the first unreadable block.
func encodeRecentBlocks(blockLog *blocklog.Store, header *chain.Header, maxCount int) []byte {
	var blocks []blocklog.StoredBlock
	for byteCount := 2 * lengthPrefixBytes; len(blocks) < maxCount; {
		block, err := blockLog.ReadStored(header.Height - uint64(len(blocks)))
		if byteCount += block.CountBytes(); err != nil || byteCount > maxRecentBlocksBytes {
			break
		}
		blocks = append(blocks, block)
	}
	w := &codec.Writer{Buffer: make([]byte, lengthPrefixBytes)}
	codec.PutList(w, blocks)
	binary.BigEndian.PutUint32(w.Buffer, uint32(len(w.Buffer)))
	return w.Buffer
}

// buildRecentBlocksPart returns the part with the size of one chunk, which holds the real size.
func (o *Offer) buildRecentBlocksPart() ledger.Part {
	return ledger.Part{Digest: o.certificate.BlockHash, Size: ChunkBytes}
}

func (d *download) isRecentBlocks(t *transfer) bool {
	return t.part.Digest == d.offer.certificate.BlockHash
}

// readRecentBlocksSize returns the size that the first chunk of the part states, or 0 if that is invalid.
func readRecentBlocksSize(chunk []byte) int {
	if size := codec.NewReader(chunk).ReadUint32(); size > lengthPrefixBytes && size <= maxRecentBlocksBytes {
		return int(size)
	}
	return 0
}

// handleRecentBlocks verifies the part that t has received, and adds its blocks to the offer.
func (s *Syncer) handleRecentBlocks(d *download, t *transfer) {
	var blocks []blocklog.StoredBlock
	s.runJob(func() (err error) {
		if blocks, err = d.offer.verifyRecentBlocks(t.data[lengthPrefixBytes:], s.config.Verifier); err != nil {
			return fmt.Errorf("%w: recent blocks: %w", ledger.ErrInvalidPart, err)
		}
		return nil
	}, func(err error) {
		if err != nil {
			s.failTransfer(d, t, err)
			return
		}
		d.offer.recentBlocks = blocks
		d.removeTransfer(t)
	})
}

// verifyRecentBlocks returns the encoded ancestors of the snapshot in increasing order of height.
func (o *Offer) verifyRecentBlocks(encoded []byte, verifier chain.Verifier) ([]blocklog.StoredBlock, error) {
	blocks, err := codec.Decode(encoded, func(r *codec.Reader) []blocklog.StoredBlock {
		var blocks []blocklog.StoredBlock
		count := r.ReadCount(blocklog.MinStoredBlockBytes)
		if count > chain.MaxPipelineDepth {
			r.Fail("list has %d blocks; the limit is %d", count, chain.MaxPipelineDepth)
		}
		for range min(count, chain.MaxPipelineDepth) {
			blocks = append(blocks, blocklog.ReadStoredBlock(r))
		}
		return blocks
	})
	if err != nil {
		return nil, err
	}
	child := &chain.Header{Height: o.GetHeight() + 1, ParentHash: o.certificate.BlockHash}
	for _, block := range blocks {
		if child, err = block.Verify(o.Manifest.GetHeader().ChainID, child, o.history, verifier); err != nil {
			return nil, err
		}
	}
	slices.Reverse(blocks)
	return blocks, nil
}

// storeRecentBlocks adds the offer's blocks to blockLog, unless it can read them all. If they do not continue its
// blocks, the gap must stay, so that the replica compares the block below it with its peers and reports the fork.
func (o *Offer) storeRecentBlocks(blockLog *blocklog.Store) error {
	for _, block := range o.recentBlocks {
		header := chain.ReadHeader(codec.NewReader(block.Block))
		if parent, err := blockLog.ReadHeader(header.Height - 1); err == nil && parent.ComputeHash() != header.ParentHash {
			return nil
		}
	}
	firstHeight := o.GetHeight() + 1 - uint64(len(o.recentBlocks))
	for height := firstHeight; height <= o.GetHeight(); height++ {
		if _, err := blockLog.ReadStored(height); err != nil {
			return blockLog.RestoreBlocks(firstHeight, o.recentBlocks)
		}
	}
	return nil
}
