package disk

import (
	"errors"
	"path"
)

// TemporarySuffix ends the name of a file that ReplaceFile has not yet renamed. A crash may leave one.
const TemporarySuffix = ".tmp"

// ReplaceFile durably sets the contents of the file at name. After a crash the file has either its
// previous contents or data.
func ReplaceFile(fs FS, name string, data []byte) error {
	return ReplaceFileFunc(fs, name, func(file File) error {
		_, err := file.WriteAt(data, 0)
		return err
	})
}

// ReplaceFileFunc is ReplaceFile with the contents that write puts in the new, empty file.
func ReplaceFileFunc(fs FS, name string, write func(File) error) error {
	return replaceThrough(fs, name, name+TemporarySuffix, write)
}

// replacingFS is the part of FS that a replacement needs.
type replacingFS interface {
	Create(path string) (File, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	SyncDirectory(path string) error
}

// replaceThrough is the one procedure by which files are replaced. After a failure it removes the temporary
// file, which on a full disk would hold the space that a restart needs.
func replaceThrough(fs replacingFS, name, temporaryName string, write func(File) error) error {
	file, err := fs.Create(temporaryName)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = fs.Rename(temporaryName, name)
	}
	if err != nil {
		_ = fs.Remove(temporaryName) // err is the cause to report.
		return err
	}
	return fs.SyncDirectory(path.Dir(name))
}

// ReadFile returns the contents of the file at name.
func ReadFile(fs FS, name string) (data []byte, err error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	size, err := file.GetSize()
	if err == nil && size > 0 {
		data = make([]byte, size)
		_, err = file.ReadAt(data, 0)
	}
	return data, errors.Join(err, file.Close())
}
