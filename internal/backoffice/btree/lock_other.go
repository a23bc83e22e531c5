//go:build !linux

package btree

import (
	"errors"
	"os"
)

// Elsewhere a lock on bytes conflicts with flock, so readers take the writer's lock.

func pinAllCommits(*os.File) error { return errors.ErrUnsupported }

func unpinCommitsBefore(*os.File, uint64) error { return errors.ErrUnsupported }

func hasPinBefore(*os.File, uint64) bool { return false }
