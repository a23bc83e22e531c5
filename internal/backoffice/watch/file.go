package watch

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"syscall"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// maxTailBytes is how much of a file is searched for its last complete line.
const maxTailBytes = 16 << 20

// linePrefix starts every line.
var linePrefix = []byte(`{"type":"`)

// OpenFile opens or creates a file for Run, in which the data and the cursor are one and the same
// write. It cuts off a line that a crash left incomplete, and returns the position of the last line, or
// nil if there is none. Every write to the file is synced.
func (w *Watcher) OpenFile(path string) (*os.File, *Position, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o600)
	if err != nil {
		return nil, nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("another process writes to %s: %w", path, err), file.Close())
	}
	position, err := w.recoverPosition(file)
	if err == nil {
		// If a power loss removed the file, the next run would start at the latest block and omit entries.
		err = disk.SyncParentDirectory(path)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("resume %s: %w", path, err), file.Close())
	}
	return file, position, nil
}

func (w *Watcher) recoverPosition(file *os.File) (*Position, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	tail := make([]byte, min(size, maxTailBytes))
	if _, err := file.ReadAt(tail, size-int64(len(tail))); err != nil {
		return nil, err
	}
	complete := tail[:bytes.LastIndexByte(tail, '\n')+1]
	if len(complete) == 0 && size <= maxTailBytes &&
		(bytes.HasPrefix(tail, linePrefix) || bytes.HasPrefix(linePrefix, tail)) {
		return nil, file.Truncate(0)
	}
	var first, last Line
	// A failure shows as invalid JSON.
	firstLine, _ := bufio.NewReader(io.NewSectionReader(file, 0, size)).ReadSlice('\n')
	expected := w.buildCheckpoint(Position{})
	if json.Unmarshal(firstLine, &first) != nil || first.ChainID != expected.ChainID || first.Firm != expected.Firm {
		return nil, fmt.Errorf("its first line is not a checkpoint of %s on chain %s", expected.Firm, expected.ChainID)
	}
	if first.Version != formatVersion {
		return nil, fmt.Errorf("it has version %d; this release supports %d", first.Version, formatVersion)
	}
	err = json.Unmarshal(complete[bytes.LastIndexByte(bytes.TrimSuffix(complete, []byte("\n")), '\n')+1:], &last)
	if err != nil {
		return nil, fmt.Errorf("its last line is damaged: %w", err)
	}
	position, err := ParsePosition(last.Cursor)
	if err != nil {
		return nil, err
	}
	position.BlockHash = last.BlockHash
	if last.BlockHash == (client.Hash{}) {
		position.lastEntry = findLastEntry(complete)
	}
	return &position, file.Truncate(size - int64(len(tail)-len(complete)))
}

// findLastEntry returns the last line of lines that is no checkpoint, or nil. The first line may be incomplete.
func findLastEntry(lines []byte) *Line {
	for _, text := range slices.Backward(bytes.Split(lines, []byte("\n"))) {
		if line := new(Line); json.Unmarshal(text, line) == nil && line.Type != TypeCheckpoint {
			return line
		}
	}
	return nil
}
