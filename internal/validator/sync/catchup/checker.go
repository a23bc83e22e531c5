package catchup

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/sync/blocksync"
)

// CheckedBlock is a downloaded block, and the result of checking it against an epoch.
type CheckedBlock struct {
	Block  *chain.Block
	Commit chain.VerifiedCommit

	height  uint64
	encoded blocksync.Block
	epoch   *chain.Epoch
	err     error
	// isDone is set on the validator's thread.
	isDone bool
}

func (b *CheckedBlock) checkBlock(env *component.Environment, state *ledger.Ledger) {
	var blockErr error
	b.Block, blockErr = codec.Decode(b.encoded.Block, chain.ReadBlock)
	certificate, certificateErr := codec.Decode(b.encoded.Certificate, chain.ReadCertificate)
	switch b.err = errors.Join(blockErr, certificateErr); {
	case b.err != nil:
	case b.Block.Header.Height != b.height:
		b.err = fmt.Errorf("block has height %d", b.Block.Header.Height)
	default:
		commit := chain.Commit{Header: b.Block.Header, Certificate: certificate}
		b.Commit, b.err = chain.VerifyCommit(env.GetIncarnation(), b.epoch, commit, env.Verifier)
		for _, batch := range b.Block.Batches {
			state.PrepareBatch(batch)
		}
	}
}

const (
	// maxCheckJobs run at once, since checking a block takes longer than executing it.
	maxCheckJobs = 2
	// maxCheckedBlocks bounds the decoded blocks that wait for their execution.
	maxCheckedBlocks = (maxCheckJobs + 1) * BlocksPerTurn
)

// blockChecker decodes downloaded blocks and verifies their certificates off the validator's thread,
// which meanwhile executes the blocks before them.
type blockChecker struct {
	env      *component.Environment
	state    *ledger.Ledger
	checked  []*CheckedBlock // In height order, with those of the running jobs.
	jobCount int
}

func (c *blockChecker) startJobs(view component.View, requests *blocksync.Syncer) {
	c.checked = slices.DeleteFunc(c.checked, func(b *CheckedBlock) bool { return b.height <= view.Height })
	if len(c.checked) > 0 && c.checked[0].height != view.Height+1 {
		c.checked = nil // A rejected block has left a gap.
	}
	for c.jobCount < maxCheckJobs && len(c.checked)+BlocksPerTurn <= maxCheckedBlocks && c.startJob(view, requests) {
	}
}

// startJob reports false if the next block has not been downloaded.
func (c *blockChecker) startJob(view component.View, requests *blocksync.Syncer) bool {
	var blocks []*CheckedBlock
	for height := view.Height + uint64(len(c.checked)) + 1; len(blocks) < BlocksPerTurn; height++ {
		encoded, found := requests.GetBlock(height)
		if !found {
			break
		}
		blocks = append(blocks, &CheckedBlock{height: height, encoded: encoded, epoch: view.Epochs.GetAt(height)})
	}
	if len(blocks) == 0 {
		return false
	}
	c.checked = append(c.checked, blocks...)
	c.jobCount++
	c.env.RunAsync(func() func(component.View) {
		for _, b := range blocks {
			b.checkBlock(c.env, c.state)
		}
		return func(component.View) {
			c.jobCount--
			for _, b := range blocks {
				b.isDone = true
			}
		}
	})
	return true
}

// takeBlock removes and returns the block after the tip, or nil. Its epoch was a guess if it was beyond
// the heights in flight, so a block is checked again if that guess was wrong.
func (c *blockChecker) takeBlock(view component.View) *CheckedBlock {
	if len(c.checked) == 0 || !c.checked[0].isDone {
		return nil
	}
	next := c.checked[0]
	c.checked = slices.Delete(c.checked, 0, 1)
	if next.epoch != view.Epoch {
		next.epoch = view.Epoch
		next.checkBlock(c.env, c.state)
	}
	return next
}
