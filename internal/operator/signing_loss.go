package operator

import (
	"errors"
	"fmt"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/storage/waiver"
	"github.com/wickerline/wickerline/internal/validator/rejoin"
)

// AcceptSigningLoss lets a stopped validator with a lost signing log sign above
// stallHeight, the last height that the stalled chain committed. The validator may then contradict
// votes that it has forgotten, so it counts as faulty at the heights that were in flight.
func AcceptSigningLoss(validatorHome *home.Home, stallHeight uint64) (err error) {
	directory, err := disk.OpenDirectory(validatorHome.DataDirectory)
	if err != nil {
		return fmt.Errorf("stop the validator first: %w", err)
	}
	defer func() { err = errors.Join(err, directory.Close()) }()

	blocks, err := blocklog.Open(directory, validatorHome.ChainID, blocklog.Options{})
	if err != nil {
		return err
	}
	_, height := blocks.GetRange()
	uncommitted := blocks.ListUncommitted()
	if err := blocks.Close(); err != nil {
		return err
	}
	if height != stallHeight {
		return fmt.Errorf(
			"this validator has committed height %d, not the stall height %d; run it until it has caught up",
			height,
			stallHeight,
		)
	}
	watermark, err := validatorHome.OpenWatermark()
	if err != nil {
		return err
	} else if watermark != nil {
		defer func() { err = errors.Join(err, watermark.Close()) }()
	}
	options := buildSignerOptions(validatorHome)
	options.Watermark = watermark
	log, err := signinglog.Open(directory, validatorHome.GetIncarnationID(), options)
	if err != nil {
		return err
	}
	isLost, lacksLockedBlock := log.IsLost(), hasLockWithoutBlock(log, stallHeight, uncommitted)
	if err := log.Close(); err != nil {
		return err
	}
	if !isLost {
		return errors.New("the signing log is intact; this validator needs no recovery")
	}

	if err := waiver.WriteStallHeight(directory, stallHeight); err != nil {
		return err
	}
	// A lock on a block that no disk holds would keep the chain stalled, so such a log is discarded.
	if lacksLockedBlock {
		if err := directory.Remove(signinglog.LogPath); err != nil {
			return err
		}
	}
	if log, err = signinglog.Open(directory, validatorHome.GetIncarnationID(), options); err != nil {
		return err
	}
	log.AcceptLoss(stallHeight)
	return log.Close()
}

// buildSignerOptions returns the options with which a start of the validator detects a copied signing log.
func buildSignerOptions(validatorHome *home.Home) signinglog.Options {
	return signinglog.Options{IsGenesisQuorum: rejoin.IsGenesisQuorum(validatorHome.Genesis, validatorHome.Config.Name)}
}

// hasLockWithoutBlock checks every height above stallHeight, since chained precommits lock at each one in flight.
func hasLockWithoutBlock(log *signinglog.Signer, stallHeight uint64, blocks []*chain.Block) bool {
	for height := stallHeight + 1; height <= stallHeight+chain.MaxPipelineDepth; height++ {
		lock := log.GetLock(height)
		if lock != nil &&
			!slices.ContainsFunc(
				blocks,
				func(block *chain.Block) bool { return block.Header.ComputeHash() == lock.BlockHash },
			) {
			return true
		}
	}
	return false
}
