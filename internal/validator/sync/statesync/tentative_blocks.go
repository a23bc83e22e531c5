package statesync

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
)

// executeTentativeBlocks returns the blocks after the last commit of blockLog that this validator has synced for its
// precommits, that the snapshot's headers show as decided, and that the origin has not sent. The origin may hold their
// only certificates, so the proof of each is the chain of headers to the snapshot's certificate.
//
// The manifest's headers suffice. The chain cannot pass those blocks by more than the pipeline depth until an honest
// validator that has precommitted them installs a snapshot.
func (o *Offer) executeTentativeBlocks(target *ledger.Ledger, blockLog *blocklog.Store) []blocklog.StoredBlock {
	headers := o.Manifest.ListHeaders()
	_, storedHeight := blockLog.GetRange()
	lastHeight := o.GetHeight() - uint64(len(o.recentBlocks))
	if storedHeight >= lastHeight || storedHeight+1 < headers[0].Height ||
		!o.history.GetAt(o.GetHeight()).Parameters.GetProtocol().HasMountainRange {
		return nil
	}
	tentative := blocklog.ReadTentativeBlocks(blockLog)
	var blocks []blocklog.StoredBlock
	var execution *ledger.Execution
	// The ledger may be below storedHeight by the blocks that were not yet applied.
	ancestors := target.GetRecentHeaders()
	for height := target.GetHeight() + 1; height <= lastHeight; height++ {
		block := findBlock(blockLog, height, tentative, headers)
		if block == nil || len(ancestors) > 0 && block.Header.ParentHash != ancestors[len(ancestors)-1].ComputeHash() {
			break
		}
		input := ledger.NewInput(block, o.history.GetAt(height))
		input.AncestorHash = ledger.FindAncestorHash(ancestors, height)
		var err error
		if execution, err = target.Execute(execution, input); err == nil {
			execution = execution.SelectResults(block)
		}
		if err != nil || execution.Tree.GetRoot() != block.Header.ResultsRoot {
			break // The local state is damaged or has diverged, which must not keep the snapshot from replacing it.
		}
		ancestors = append(ancestors, block.Header)
		if height > storedHeight {
			blocks = append(blocks, blocklog.EncodeBlock(block, o.certifyBlock(height), execution.Results))
		}
	}
	return blocks
}

// findBlock returns the committed block at height, or else the one of tentative that headers name, or nil.
func findBlock(blockLog *blocklog.Store, height uint64, tentative []*chain.Block, headers []*chain.Header) *chain.Block {
	if committed, err := blockLog.ReadBlock(height); err == nil {
		return committed.Block
	}
	index := slices.IndexFunc(tentative, func(block *chain.Block) bool {
		return block.Header.Height == height &&
			block.Header.ComputeHash() == headers[height-headers[0].Height].ComputeHash()
	})
	if index < 0 {
		return nil
	}
	return tentative[index]
}

// certifyBlock returns a certificate for the block at height, which is among the manifest's headers. It prefers one with
// precommits, which every reader of blocks can verify.
func (o *Offer) certifyBlock(height uint64) *chain.Certificate {
	for _, change := range o.changes {
		if change.Commit.Header.Height == height {
			return change.Commit.Certificate
		}
	}
	if height == o.GetHeight() {
		return o.certificate
	}
	return chain.CertifyByHeaders(height, o.Manifest.ListHeaders(), o.certificate)
}
