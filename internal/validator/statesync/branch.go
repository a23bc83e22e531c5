package statesync

import (
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/codec"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// readBlockHash returns the hash that blockLog has for height, from that height's certificate or from the next header.
func readBlockHash(blockLog *store.Store, height uint64) (hash chain.Hash, isKnown bool) {
	if certificate, err := blockLog.ReadCertificate(height); err == nil {
		return certificate.BlockHash, true
	}
	if child, err := blockLog.ReadHeader(height + 1); err == nil {
		return child.ParentHash, true
	}
	return chain.Hash{}, false
}

// checkSameBlock refuses a snapshot whose block differs from that of blockLog, since the replay would apply the later
// blocks of one branch to the state of another.
func (o *Offer) checkSameBlock(blockLog *store.Store) error {
	if stored, isKnown := readBlockHash(blockLog, o.GetHeight()); isKnown && stored != o.certificate.BlockHash {
		return fmt.Errorf("snapshot has block %s at height %d, and this validator has block %s; the chain has forked, "+
			"so follow the runbook for forks", o.certificate.BlockHash, o.GetHeight(), stored)
	}
	return nil
}

// collectBlockHashes returns, by height, the hashes of the snapshot's block and of the ancestors that o names.
func (o *Offer) collectBlockHashes() map[uint64]chain.Hash {
	hashes := map[uint64]chain.Hash{
		o.GetHeight(): o.certificate.BlockHash, o.GetHeight() - 1: o.Manifest.GetHeader().ParentHash,
	}
	for _, block := range o.recentBlocks {
		header := chain.ReadHeader(codec.NewReader(block.Block))
		hashes[header.Height-1] = header.ParentHash
	}
	return hashes
}

// checkKeptBranch refuses a snapshot that is, or may be, of the branch that resolution has abandoned. Its certificates
// are valid on either branch, and no peer can contradict a block above the tip of the kept one.
func (o *Offer) checkKeptBranch(blockLog *store.Store, resolution wire.Resolution) error {
	hashes := o.collectBlockHashes()
	if hash, isKnown := hashes[resolution.Height]; isKnown {
		if hash != resolution.BlockHash {
			return fmt.Errorf("snapshot is of an abandoned branch: it has block %s at height %d, and the kept block is %s",
				hash, resolution.Height, resolution.BlockHash)
		}
		return nil
	}
	if o.GetHeight() < resolution.Height || o.GetHeight() > resolution.ThroughHeight {
		return nil
	}
	for height, hash := range hashes {
		if stored, isKnown := readBlockHash(blockLog, height); isKnown && stored == hash {
			return nil
		}
	}
	return fmt.Errorf("snapshot of height %d may be of the branch that was abandoned at height %d; import one above "+
		"height %d, or start the validator, which catches up from peers on the kept branch",
		o.GetHeight(), resolution.Height, resolution.ThroughHeight)
}
