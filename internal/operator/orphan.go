package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
	"github.com/wickerline/wickerline/internal/storage/signinglog"
)

// successorSuffix names the directory that is about to replace an orphaned data directory.
const successorSuffix = ".restarted"

func buildOrphanedPath(path string) string {
	return path + ".orphaned-" + time.Now().UTC().Format("20060102T150405Z")
}

// orphanSegments moves the history segments that end above lastHeight out of the data directory at path. A standby has
// copied them from its validator, and has no blocks to show their branch. It would not copy their heights again. A
// validator imports those of the kept branch from the renamed directory.
func orphanSegments(path string, lastHeight uint64) error {
	return useDirectory(path, func(directory disk.FS) error {
		allPaths, allErr := firmhistory.ListSegmentPaths(directory, math.MaxUint64)
		keptPaths, keptErr := firmhistory.ListSegmentPaths(directory, lastHeight)
		if err := errors.Join(allErr, keptErr); err != nil {
			return err
		}
		slices.Sort(keptPaths)
		orphanedPath := buildOrphanedPath(path)
		for _, name := range allPaths {
			if _, isKept := slices.BinarySearch(keptPaths, name); isKept {
				continue
			}
			source, destination := filepath.Join(path, name), filepath.Join(orphanedPath, name)
			err := disk.MakeDirectoryDurably(filepath.Dir(destination))
			if err == nil {
				err = os.Rename(source, destination)
			}
			if err = errors.Join(err, disk.SyncParentDirectory(destination), disk.SyncParentDirectory(source)); err != nil {
				return fmt.Errorf("move the segments in %s/ that end above height %d to another directory, and repeat the "+
					"command: %w", firmhistory.Directory, lastHeight, err)
			}
		}
		return nil
	})
}

// orphanDirectory renames the data directory at path, and returns its new path. The directory that replaces it has
// only what no peer can supply: the signing log, and the firm's history segments through commonHeight.
func orphanDirectory(path string, commonHeight uint64) (string, error) {
	orphanedPath := buildOrphanedPath(path)
	err := linkHistory(path, path+successorSuffix, commonHeight)
	if err == nil {
		err = os.Rename(path, orphanedPath)
	}
	if err != nil {
		return "", fmt.Errorf("the data directory holds an orphaned branch; move its content to another directory, "+
			"except for %s/ and the segments in %s/ that end at or below height %d, and repeat the command: %w",
			signinglog.Directory, firmhistory.Directory, commonHeight, err)
	}
	return orphanedPath, completeOrphaning(path)
}

// completeOrphaning does nothing unless the data directory at path has been renamed and not yet replaced.
func completeOrphaning(path string) error {
	if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := os.Rename(path+successorSuffix, path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(disk.MakeDirectoryDurably(path), disk.SyncParentDirectory(path))
}

// linkHistory creates the directory destination with hard links to the history segments of source through lastHeight.
func linkHistory(source, destination string, lastHeight uint64) error {
	var paths []string
	err := useDirectory(source, func(directory disk.FS) (err error) {
		paths, err = firmhistory.ListSegmentPaths(directory, lastHeight)
		names, listErr := directory.ListDirectory(signinglog.Directory)
		for _, name := range names { // A link keeps the identity by which the log differs from a copy.
			paths = append(paths, filepath.Join(signinglog.Directory, name))
		}
		if errors.Is(listErr, fs.ErrNotExist) {
			return err
		}
		return errors.Join(err, listErr)
	})
	if err = errors.Join(err, os.RemoveAll(destination), disk.MakeDirectoryDurably(destination)); err != nil {
		return err
	}
	for index, path := range paths {
		dayDirectory := filepath.Join(destination, filepath.Dir(path))
		err := disk.MakeDirectoryDurably(dayDirectory)
		if err == nil {
			err = os.Link(filepath.Join(source, path), filepath.Join(destination, path))
		}
		if err == nil && (index+1 == len(paths) || filepath.Dir(paths[index+1]) != filepath.Dir(path)) {
			err = disk.SyncParentDirectory(filepath.Join(destination, path))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
