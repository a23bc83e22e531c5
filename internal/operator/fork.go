package operator

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/server/home"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// ForkResolution is the members' choice of a branch.
type ForkResolution struct {
	// KeptBlock is the hash of the kept branch's block at KeptHeight, where the branches first differ.
	KeptBlock  chain.Hash
	KeptHeight uint64
	// ThroughHeight is the highest height that any branch has committed.
	ThroughHeight uint64
}

// ResolveFork lets a stopped validator or observer run again after a fork, unless its blocks are on the abandoned
// branch. It records the resolution in config.toml, which outlasts the data directory.
func ResolveFork(validatorHome *home.Home, resolution ForkResolution) (err error) {
	if resolution.KeptHeight == 0 || resolution.ThroughHeight < resolution.KeptHeight ||
		resolution.ThroughHeight > math.MaxInt64/2 {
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
	if err := checkEvidence(directory, resolution); err != nil {
		return err
	}
	blocks, err := store.Open(directory, validatorHome.ChainID, store.Options{})
	if err != nil {
		return err
	}
	if err := errors.Join(checkBranch(blocks, resolution), blocks.Close()); err != nil {
		return err
	}
	// Above the last height that a branch has shown, blocks that waited for the disk or were in flight may have
	// certificates too.
	resolved := home.ResolvedFork{
		Height: resolution.KeptHeight, BlockHash: resolution.KeptBlock,
		ThroughHeight: resolution.ThroughHeight + 2*uint64(validatorHome.Genesis.PipelineDepth),
	}
	config := validatorHome.Config
	config.ResolvedForks = append(slices.DeleteFunc(slices.Clone(config.ResolvedForks), func(r home.ResolvedFork) bool {
		return fork.IsReplaced(wire.Resolution(r), wire.Resolution(resolved))
	}), resolved)
	if err := home.WriteConfig(validatorHome.Directory, config); err != nil {
		return fmt.Errorf("record the resolution in %s, which must be writable: %w", home.ConfigFileName, err)
	}
	return fork.Resolve(directory, wire.Resolution(resolved))
}

// ListResolutions returns the resolutions in a stopped node's config.toml, and those that it has adopted from peers.
func ListResolutions(validatorHome *home.Home) ([]wire.Resolution, error) {
	directory, err := disk.OpenDirectory(validatorHome.DataDirectory)
	if err != nil {
		return nil, err
	}
	resolutions, err := fork.ReadResolutions(directory)
	for _, resolved := range validatorHome.Config.ResolvedForks {
		resolutions = append(resolutions, wire.Resolution(resolved))
	}
	return resolutions, errors.Join(err, directory.Close())
}

// checkEvidence refuses values that the validator's own evidence contradicts. Damaged evidence contradicts nothing.
func checkEvidence(directory disk.FS, resolution ForkResolution) error {
	log, err := fork.Open(directory)
	if errors.Is(err, recordlog.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	switch summary := log.GetSummary(); {
	case summary == nil:
	case summary.Height > resolution.KeptHeight && slices.Contains(summary.BlockHashes[:], resolution.KeptBlock):
		return fmt.Errorf("block %s has height %d, not the kept height %d; correct --keep-height or --keep-block",
			resolution.KeptBlock, summary.Height, resolution.KeptHeight)
	case summary.Height < resolution.KeptHeight:
		return fmt.Errorf("this validator has evidence that the branches differ at height %d, below the kept height %d; "+
			"all members must pass the lowest height that any validator reports", summary.Height, resolution.KeptHeight)
	}
	return nil
}

// checkBranch accepts a log that ends below KeptHeight, since the branches agree there. It also accepts one that lacks
// that block or has a gap above it: the validator then stays stopped until a peer on the kept branch has confirmed a
// block above every gap.
func checkBranch(blocks *store.Store, resolution ForkResolution) error {
	certificate, err := blocks.ReadCertificate(resolution.KeptHeight)
	if err == nil && certificate.BlockHash != resolution.KeptBlock {
		return fmt.Errorf("this validator is on the abandoned branch: its block %d is %s. Rename its data directory, "+
			"which may hold the only copy of that branch, and run this command again",
			resolution.KeptHeight, certificate.BlockHash)
	}
	return nil
}
