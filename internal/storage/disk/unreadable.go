package disk

import (
	"slices"
	"strings"
)

// unreadableSuffix ends the name of a file that DiscardFile has kept.
const unreadableSuffix = ".unreadable"

// DiscardFile frees the name of a damaged file. If cause is a read error, which may be temporary, the file is renamed
// for RestoreReadableFiles. Otherwise it is removed.
func DiscardFile(fs FS, name string, cause error) error {
	if IsUnreadable(cause) {
		return fs.Rename(name, name+unreadableSuffix)
	}
	return fs.Remove(name)
}

// IsRestorable reports whether DiscardFile has kept a file with name, which is readable now.
func IsRestorable(fs FS, name string) bool {
	_, err := ReadFile(fs, name+unreadableSuffix)
	return err == nil
}

// RestoreReadableFiles undoes DiscardFile for each file in directory that is readable again and has no replacement.
func RestoreReadableFiles(fs FS, directory string) error {
	names, err := fs.ListDirectory(directory)
	if err != nil {
		return err
	}
	for _, name := range names {
		originalName, isDiscarded := strings.CutSuffix(name, unreadableSuffix)
		if !isDiscarded || slices.Contains(names, originalName) {
			continue
		}
		_, err := ReadFile(fs, directory+"/"+name)
		if err == nil {
			err = fs.Rename(directory+"/"+name, directory+"/"+originalName)
		}
		if err != nil && !IsUnreadable(err) {
			return err
		}
	}
	return nil
}
