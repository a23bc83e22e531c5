package idindex

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// ErrDamaged means that a file is missing, truncated, unreadable or fails its checksum.
var ErrDamaged = errors.New("damaged file")

type damageError struct{ path, detail string }

func (e *damageError) Error() string { return fmt.Sprintf("%v %s: %s", ErrDamaged, e.path, e.detail) }

func (e *damageError) Unwrap() error { return ErrDamaged }

func readExactly(file disk.File, path string, buffer []byte, offset int64) error {
	_, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		return &damageError{path, fmt.Sprintf("it has fewer than %d bytes", offset+int64(len(buffer)))}
	} else if disk.IsUnreadable(err) {
		return fmt.Errorf("%w: %w", &damageError{path, "it is unreadable"}, err)
	}
	return err
}

func openSegment(fs disk.FS, path string) (disk.File, error) {
	file, err := fs.Open(path)
	if errors.Is(err, iofs.ErrNotExist) {
		return nil, &damageError{path, "it is missing"}
	} else if err != nil {
		return nil, err
	}
	return file, nil
}

// removeIfDamaged discards the file that err reports as damaged, so that the next start restores or rebuilds it.
func removeIfDamaged(fs disk.FS, err error) error {
	if damage, isDamage := errors.AsType[*damageError](err); isDamage {
		if removeErr := disk.DiscardFile(fs, damage.path, err); !errors.Is(removeErr, iofs.ErrNotExist) {
			return errors.Join(err, removeErr)
		}
	}
	return err
}
