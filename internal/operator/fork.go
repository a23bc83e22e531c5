package operator

import (
	"errors"
	"fmt"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/server/home"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/fork"
)

// ForkResolution is the members' choice of a branch.
type ForkResolution struct {
	// KeptBlock is the hash of the kept branch's block at KeptHeight, where the branches differ.
	KeptBlock  chain.Hash
	KeptHeight uint64
	// ThroughHeight is the highest height that any branch has committed.
	ThroughHeight uint64
}

// ResolveFork lets a stopped validator run again after a fork, unless its blocks are on the abandoned branch.
func ResolveFork(validatorHome *home.Home, resolution ForkResolution) (err error) {
	if resolution.KeptHeight == 0 || resolution.ThroughHeight < resolution.KeptHeight {
		return fmt.Errorf(
			"kept height %d must be from 1 to the last height of the fork, %d",
			resolution.KeptHeight,
			resolution.ThroughHeight,
		)
	}
	directory, err := disk.OpenDirectory(validatorHome.DataDirectory)
	if err != nil {
		return fmt.Errorf("stop the validator first: %w", err)
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	blocks, err := store.Open(directory, validatorHome.ChainID, store.Options{})
	if err != nil {
		return err
	}
	if err := errors.Join(checkBranch(blocks, resolution), blocks.Close()); err != nil {
		return err
	}
	// Above the last height that a branch has shown, blocks that waited for the disk or were in flight may have
	// certificates too.
	return fork.Resolve(directory, resolution.ThroughHeight+2*uint64(validatorHome.Genesis.PipelineDepth))
}

func checkBranch(blocks *store.Store, resolution ForkResolution) error {
	if _, height := blocks.GetRange(); height < resolution.KeptHeight {
		return nil
	}
	block, err := blocks.ReadBlock(resolution.KeptHeight)
	if err != nil {
		return err
	}
	if hash := block.Certificate.BlockHash; hash != resolution.KeptBlock {
		return fmt.Errorf("this validator is on the abandoned branch: its block %d is %s. Rename its data directory, "+
			"which may hold the only copy of that branch, and run this command again", resolution.KeptHeight, hash)
	}
	return nil
}
