package idindex

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"

	"github.com/wickerline/wickerline/internal/disk"
)

// ErrDamaged means that a file is missing, truncated or fails its checksum.
var ErrDamaged = errors.New("damaged file")

type damageError struct{ path, detail string }

func (e *damageError) Error() string { return fmt.Sprintf("%v %s: %s", ErrDamaged, e.path, e.detail) }

func (e *damageError) Unwrap() error { return ErrDamaged }

func readExactly(file disk.File, path string, buffer []byte, offset int64) error {
	_, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		return &damageError{path, fmt.Sprintf("it has fewer than %d bytes", offset+int64(len(buffer)))}
	}
	return err
}

func readFileRange(fs disk.FS, path string, buffer []byte, offset int64) error {
	file, err := fs.Open(path)
	if errors.Is(err, iofs.ErrNotExist) {
		return &damageError{path, "it is missing"}
	} else if err != nil {
		return err
	}
	return errors.Join(readExactly(file, path, buffer, offset), file.Close())
}

// removeIfDamaged removes the file that err reports as damaged, so that the next start rebuilds it.
func removeIfDamaged(fs disk.FS, err error) error {
	if damage, isDamage := errors.AsType[*damageError](err); isDamage {
		if removeErr := fs.Remove(damage.path); !errors.Is(removeErr, iofs.ErrNotExist) {
			return errors.Join(err, removeErr)
		}
	}
	return err
}
