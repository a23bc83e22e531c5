package idindex

import (
	"errors"
	"fmt"
	"io"
	iofs "io/fs"
	"path"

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

// DamagedSuffix ends the name of a segment that a lookup has found damaged. Its other records may be the last copy.
const DamagedSuffix = ".damaged"

// damageMarkerName is an empty file in the run directory. It makes the next start verify every page of the runs, since
// each further damaged run would otherwise stop the validator again. That start removes it with all other unused files.
const damageMarkerName = "damage-found"

// removeIfDamaged frees the name of the file that err reports as damaged, so that the next start restores or rebuilds it.
func removeIfDamaged(config Config, err error) error {
	damage, isDamage := errors.AsType[*damageError](err)
	if !isDamage {
		return err
	}
	var removeErr error
	isRun := path.Dir(damage.path) == config.RunDirectory
	if isRun {
		_ = disk.ReplaceFile(config.FS, config.RunDirectory+"/"+damageMarkerName, nil) // A failure costs only restarts.
	}
	if isRun || disk.IsUnreadable(err) {
		removeErr = disk.DiscardFile(config.FS, damage.path, err)
	} else {
		removeErr = config.FS.Rename(damage.path, damage.path+DamagedSuffix)
	}
	if !isRun {
		err = fmt.Errorf("%w; without this file of used IDs the validator could pay twice, so it stops; a restart "+
			"repairs the file from blocks or peers, or else follow the runbook for damaged data", err)
	}
	if errors.Is(removeErr, iofs.ErrNotExist) {
		return err
	}
	return errors.Join(err, removeErr)
}
