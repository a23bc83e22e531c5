package watch

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// getMarkerPath names the file whose existence states that the output file at path has had lines.
func getMarkerPath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".started")
}

// CheckNeverStarted fails if the output file at path, which has no lines, had some before. A start at the latest block
// would then omit the entries since its last line.
func CheckNeverStarted(path string) error {
	_, err := os.Stat(getMarkerPath(path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("%s was removed or emptied after an earlier run; restore it, or pass the last handled line's "+
		"CURSOR@BLOCK_HASH to --after, or remove %s to start at the latest block", path, getMarkerPath(path))
}

// markingWriter creates the marker of an output file after the first write.
type markingWriter struct {
	file         *os.File
	createMarker func() error
}

// NewMarkingWriter returns a writer to the file of OpenFile, after whose first write CheckNeverStarted fails.
func NewMarkingWriter(file *os.File) io.Writer {
	return markingWriter{file, sync.OnceValue(func() error {
		err := disk.ReplaceSystemFile(getMarkerPath(file.Name()), nil, 0o600)
		if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
			return nil // The output file may be the only writable path.
		}
		return err
	})}
}

func (w markingWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	if err != nil {
		return count, err
	}
	return count, w.createMarker()
}
