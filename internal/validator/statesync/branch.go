package statesync

import (
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/store"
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
