// Package backoffice holds what its subpackages share. They run on a firm's side, on top of the SDK:
// payment files and their import, notifications, the history index and reports.
package backoffice

import (
	"errors"
	"os"
	"path/filepath"
)

// SyncParentDirectory makes the name of the file at path durable, which a sync of the file does not.
func SyncParentDirectory(path string) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
