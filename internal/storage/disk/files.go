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
	file, err := fs.Create(name + TemporarySuffix)
	if err != nil {
		return err
	}
	if err = write(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(name+TemporarySuffix, name); err != nil {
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
