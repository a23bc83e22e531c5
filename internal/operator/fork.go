package operator

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/node/home"
	"github.com/wickerline/wickerline/internal/remotesigner"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
	"github.com/wickerline/wickerline/internal/validator/fork"
)

// useDirectory locks the data directory at path for the duration of use.
func useDirectory(path string, use func(disk.FS) error) error {
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		return fmt.Errorf("open %s, whose process must be stopped: %w", path, err)
	}
	return errors.Join(use(directory), directory.Close())
}

// useBlockLog opens the block log of a stopped node for the duration of use.
func useBlockLog(nodeHome *home.Home, use func(disk.FS, *blocklog.Store) error) error {
	return useDirectory(nodeHome.DataDirectory, func(directory disk.FS) error {
		blocks, err := blocklog.Open(directory, nodeHome.ChainID, blocklog.Options{})
		if err != nil {
			return err
		}
		return errors.Join(use(directory, blocks), blocks.Close())
	})
}

// BuildRestartGenesis returns the genesis of a stopped node with a further restart record, which keeps that node's
// branch. forkHeight is the first height at which the branches differ, or a lower bound of it.
func BuildRestartGenesis(nodeHome *home.Home, forkHeight uint64) (*chain.Genesis, error) {
	if forkHeight == 0 {
		return nil, errors.New("fork height must be at least 1")
	}
	genesis := *nodeHome.Genesis
	err := useBlockLog(nodeHome, func(directory disk.FS, blocks *blocklog.Store) error {
		record, err := fork.BuildRestartRecord(blocks, nodeHome.GetIncarnationID(), forkHeight-1)
		if err != nil {
			return err
		}
		genesis.Restarts = append(slices.Clip(genesis.Restarts), record)
		return errors.Join(genesis.Validate(),
			checkEvidence(directory, nodeHome.ChainID, &genesis, len(nodeHome.Genesis.Restarts)))
	})
	return &genesis, err
}

// checkEvidence refuses next if its records after the first appliedCount keep both blocks of the node's evidence.
// Damaged evidence contradicts nothing.
func checkEvidence(directory disk.FS, chainID chain.Hash, next *chain.Genesis, appliedCount int) error {
	log, err := fork.Open(directory, chain.Incarnation{ChainID: chainID, Restarts: next.Restarts[:appliedCount]})
	if errors.Is(err, recordlog.ErrDamaged) {
		return nil
	} else if err != nil {
		return err
	}
	summary := log.GetSummary()
	newRecords := next.Restarts[appliedCount:]
	coversFork := func(record *chain.RestartRecord) bool { return record.CommonHeight < summary.Height }
	if summary != nil && len(newRecords) > 0 && !slices.ContainsFunc(newRecords, coversFork) {
		return fmt.Errorf("this node has evidence that the branches differ at height %d, below the record's fork "+
			"height %d; create a record with the lowest height that any node reports",
			summary.Height, newRecords[0].CommonHeight+1)
	}
	return nil
}

// getNextIncarnation returns the incarnation of genesis. It must be currentID or follow it, or else follow previousID,
// which currentID follows; replacedID is then currentID. previousID may be zero.
func getNextIncarnation(
	genesis *chain.Genesis, currentID, previousID chain.Hash,
) (next chain.Incarnation, replacedID chain.Hash, err error) {
	next = genesis.GetIncarnation(genesis.ComputeChainID())
	switch ids := next.ListIDs(); {
	case len(next.Restarts) > 0 && slices.Contains(ids, currentID):
		return next, chain.Hash{}, nil
	case slices.Contains(ids[1:], previousID):
		return next, currentID, nil
	}
	err = fmt.Errorf("the genesis file has no restart record that continues incarnation %s", currentID)
	return next, chain.Hash{}, err
}

// checkReplacement refuses to replace the node's last restart record if the chain has continued from it. It returns
// fork.ErrAbandonedBranch if that record may have left history segments of a branch that next orphans.
func checkReplacement(directory disk.FS, blocks *blocklog.Store, nodeHome *home.Home, next chain.Incarnation) error {
	restarts := nodeHome.Genesis.Restarts
	replaced := restarts[len(restarts)-1]
	_, tipHeight := blocks.GetRange()
	if tipHeight > replaced.GetLastKeptBlock().Height &&
		fork.CheckKeptBranch(blocks, nodeHome.Genesis, new(chain.Ed25519Verifier)) == nil {
		return fmt.Errorf("the genesis file has no restart record that continues incarnation %s, which has committed "+
			"block %d", replaced.GetID(), tipHeight)
	}
	err := signinglog.CheckReplaceable(directory, replaced.GetID())
	isForkLower := findCommonHeight(next, len(restarts)-1) < replaced.CommonHeight
	if err == nil && isForkLower && tipHeight < next.GetKeptHeight() {
		return fork.ErrAbandonedBranch
	}
	return err
}

// ApplyRestart moves a stopped validator or observer to the incarnation of genesis. If its blocks are not all on the
// kept branch, it renames the data directory and returns the new path. Blocks that extend the last kept block need
// orphansDescendants, since a record from this node would keep them. A repeated call completes an interrupted one.
// genesis may replace the node's last restart record, as long as the node has no vote or block of that incarnation.
func ApplyRestart(
	nodeHome *home.Home, genesis *chain.Genesis, orphansDescendants bool,
) (orphanedDirectory string, err error) {
	appliedCount := len(nodeHome.Genesis.Restarts)
	var previousID chain.Hash
	if appliedCount > 0 {
		previousID = nodeHome.Genesis.Restarts[appliedCount-1].Previous
	}
	next, replacedID, err := getNextIncarnation(genesis, nodeHome.GetIncarnationID(), previousID)
	if err != nil {
		return "", err
	} else if !replacedID.IsZero() {
		appliedCount--
	}
	dataDirectory := filepath.Clean(nodeHome.DataDirectory)
	if err := completeOrphaning(dataDirectory); err != nil {
		return "", err
	}
	lastKept := next.Restarts[len(next.Restarts)-1].GetLastKeptBlock()
	var tipHeight uint64
	err = useBlockLog(nodeHome, func(directory disk.FS, blocks *blocklog.Store) error {
		_, tipHeight = blocks.GetRange()
		if err := checkEvidence(directory, nodeHome.ChainID, genesis, appliedCount); err != nil {
			return err
		}
		if !replacedID.IsZero() {
			if err := checkReplacement(directory, blocks, nodeHome, next); err != nil {
				return err
			}
		}
		branchErr := fork.CheckKeptBranch(blocks, genesis, new(chain.Ed25519Verifier))
		child, err := blocks.ReadHeader(lastKept.Height + 1)
		if branchErr != nil && err == nil && child.ParentHash == lastKept.Hash && !orphansDescendants {
			return fmt.Errorf("this node has committed blocks of the canonical branch above the record's last height "+
				"%d; create the record here, or pass --orphan-descendants if the chain has restarted", lastKept.Height)
		}
		return branchErr
	})
	if errors.Is(err, fork.ErrAbandonedBranch) {
		orphanedDirectory, err = orphanDirectory(dataDirectory, findCommonHeight(next, appliedCount))
	} else if err == nil && nodeHome.Config.RemoteSigner != nil && next.GetID() != nodeHome.GetIncarnationID() {
		err = orphanSegments(dataDirectory, max(findCommonHeight(next, appliedCount), tipHeight))
	}
	if err == nil {
		options := buildSignerOptions(nodeHome)
		options.IsReplica = nodeHome.Config.RemoteSigner != nil
		err = nodeHome.StartSigningLog(next, replacedID, options)
	}
	if err != nil || next.GetID() == nodeHome.GetIncarnationID() {
		return orphanedDirectory, err
	}
	encoded, err := json.MarshalIndent(genesis, "", "  ")
	if err != nil {
		return orphanedDirectory, err
	}
	path := home.ResolvePath(nodeHome.Directory, nodeHome.Config.GenesisFile)
	return orphanedDirectory, disk.ReplaceSystemFile(path, append(encoded, '\n'), 0o644)
}

// findCommonHeight returns the lowest common height of the records of next after the first appliedCount. If the node
// has them all, its data was restored from any earlier time.
func findCommonHeight(next chain.Incarnation, appliedCount int) uint64 {
	return slices.MinFunc(next.Restarts[appliedCount%len(next.Restarts):], func(a, b *chain.RestartRecord) int {
		return cmp.Compare(a.CommonHeight, b.CommonHeight)
	}).CommonHeight
}

// ApplySignerRestart is ApplyRestart for the home of a stopped remote signer. No validator can cause this change, since
// it resets the protection against conflicting votes.
func ApplySignerRestart(signerDirectory string, genesis *chain.Genesis) error {
	config, err := remotesigner.ReadConfig(signerDirectory)
	if err != nil {
		return err
	}
	// The configuration names only the incarnation. Without this file, its record cannot be replaced.
	buildPath := func(id chain.Hash) string { return filepath.Join(signerDirectory, "incarnation-before-"+id.String()) }
	var previousID chain.Hash
	if data, err := os.ReadFile(buildPath(config.ChainID)); err == nil && len(data) == len(previousID) {
		previousID = chain.Hash(data)
	}
	next, replacedID, err := getNextIncarnation(genesis, config.ChainID, previousID)
	if err != nil {
		return err
	}
	signerHome := home.Home{
		Directory: signerDirectory, DataDirectory: filepath.Join(signerDirectory, remotesigner.DataDirectoryName),
	}
	if err := signerHome.StartSigningLog(next, replacedID, signinglog.Options{}); err != nil {
		return err
	}
	if err := disk.ReplaceSystemFile(buildPath(next.GetID()), next.ListIDs()[1][:], 0o600); err != nil {
		return err
	}
	config.ChainID = next.GetID()
	encoded, err := toml.Marshal(config)
	if err != nil {
		return err
	}
	return disk.ReplaceSystemFile(filepath.Join(signerDirectory, remotesigner.ConfigFileName), encoded, 0o600)
}
