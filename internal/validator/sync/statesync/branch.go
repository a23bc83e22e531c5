package statesync

import (
	"cmp"
	"fmt"
	"math"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// readBlockHash returns the hash that blockLog has for height, from that height's certificate or from the next header.
func readBlockHash(blockLog *blocklog.Store, height uint64) (hash chain.Hash, isKnown bool) {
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
func (o *Offer) checkSameBlock(blockLog *blocklog.Store) error {
	if stored, isKnown := readBlockHash(blockLog, o.GetHeight()); isKnown && stored != o.certificate.BlockHash {
		return fmt.Errorf("snapshot has block %s at height %d, and this validator has block %s; the chain has forked, "+
			"so follow the runbook for forks", o.certificate.BlockHash, o.GetHeight(), stored)
	}
	return nil
}

// checkKeptBranch refuses a snapshot from resolution.Height through lastHeight, unless it is of protocol 5. The release
// that has written resolution implements only earlier protocols, so the abandoned branch has no such block.
func (o *Offer) checkKeptBranch(resolution wire.Resolution, lastHeight uint64) error {
	height := o.GetHeight()
	if height < resolution.Height || height > lastHeight || o.history.GetAt(height).Parameters.GetProtocol().HasMountainRange {
		return nil
	}
	return fmt.Errorf("snapshot of height %d may be of the branch that was orphaned at height %d; activate protocol 5, or "+
		"import a snapshot of the canonical branch from above height %d", height, resolution.Height, resolution.ThroughHeight)
}

// verifyKeptOffer is offerVerifier.verifyOffer for an offer that cannot be of an abandoned branch. ThroughHeight is only
// an operator's estimate, so it does not bound what a faulty peer can offer.
func (s *Syncer) verifyKeptOffer(message *wire.SnapshotOffer) (*Offer, error) {
	offer, err := s.offerVerifier.verifyOffer(message)
	if len(s.config.Resolutions) == 0 {
		return offer, err
	}
	for _, resolution := range s.config.Resolutions {
		if offer != nil {
			err = cmp.Or(err, offer.checkKeptBranch(resolution, math.MaxUint64))
		}
	}
	if err != nil { // The verified epoch changes may be abandoned too, and would then exclude those of the kept branch.
		s.failure = cmp.Or(s.failure, s.resetOfferVerifier())
	}
	return offer, err
}
