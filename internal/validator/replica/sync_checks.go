package replica

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/validator/blocksync"
)

// checkedBlocksPerJob keeps the replica's thread supplied. At most twice as many blocks are decoded ahead.
const checkedBlocksPerJob = syncedBlocksPerTurn

// downloadChecks decodes downloaded blocks and verifies their certificates off the replica's thread,
// which meanwhile executes the blocks before them.
type downloadChecks struct {
	checked    []*checkedBlock // In height order.
	isChecking bool
}

// checkedBlock is a downloaded block, and the result of checking it against epoch.
type checkedBlock struct {
	height  uint64
	encoded blocksync.Block

	epoch       *chain.Epoch
	block       *chain.Block
	certificate *chain.Certificate
	err         error
}

func (b *checkedBlock) checkBlock(chainID chain.Hash, epoch *chain.Epoch, verifier chain.Verifier) {
	var blockErr, certificateErr error
	b.block, blockErr = codec.Decode(b.encoded.Block, chain.ReadBlock)
	b.certificate, certificateErr = codec.Decode(b.encoded.Certificate, chain.ReadCertificate)
	switch b.epoch, b.err = epoch, errors.Join(blockErr, certificateErr); {
	case b.err != nil:
	case b.block.Header.Height != b.height:
		b.err = fmt.Errorf("block has height %d", b.block.Header.Height)
	default:
		b.err = chain.Commit{Header: b.block.Header, Certificate: b.certificate}.Verify(chainID, epoch, verifier)
	}
}

// takeCheckedBlock removes and returns the checked block after the tip, or nil.
func (r *Replica) takeCheckedBlock() (next *checkedBlock) {
	if len(r.downloads.checked) > 0 {
		next = r.downloads.checked[0]
		r.downloads.checked = slices.Delete(r.downloads.checked, 0, 1)
	}
	return next
}

// checkDownloadedBlocks starts a job for the next downloaded blocks. Their epoch is a guess beyond the
// heights in flight, so decideDownloaded checks a block again if the guess was wrong.
func (r *Replica) checkDownloadedBlocks() {
	r.downloads.checked = slices.DeleteFunc(r.downloads.checked, func(b *checkedBlock) bool { return b.height <= r.tip.height })
	if len(r.downloads.checked) > 0 && r.downloads.checked[0].height != r.tip.height+1 {
		r.downloads.checked = nil // A rejected block has left a gap.
	}
	if r.downloads.isChecking || len(r.downloads.checked) > checkedBlocksPerJob {
		return
	}
	var blocks []*checkedBlock
	for height := r.tip.height + uint64(len(r.downloads.checked)) + 1; len(blocks) < checkedBlocksPerJob; height++ {
		encoded, found := r.syncer.GetBlock(height)
		if !found {
			break
		}
		blocks = append(blocks, &checkedBlock{height: height, encoded: encoded, epoch: r.epochs.GetAt(height)})
	}
	if len(blocks) == 0 {
		return
	}
	chainID, verifier := r.config.ChainID, r.env.Verifier
	r.downloads.isChecking = true
	r.env.RunAsync(func() func() {
		for _, b := range blocks {
			b.checkBlock(chainID, b.epoch, verifier)
		}
		return func() { r.downloads.checked, r.downloads.isChecking = append(r.downloads.checked, blocks...), false }
	})
}
