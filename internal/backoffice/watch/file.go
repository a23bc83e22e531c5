package watch

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// linePrefix starts every line.
var linePrefix = []byte(`{"type":"`)

// OpenFile opens or creates a file for Run, in which the data and the cursor are one and the same
// write. It cuts off what a crash left incomplete, and returns the position of the last line, or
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
	// A failure shows as invalid JSON.
	firstLine, readErr := bufio.NewReaderSize(io.NewSectionReader(file, 0, size), maxBufferedBytes).ReadSlice('\n')
	isOwnText := bytes.HasPrefix(firstLine, linePrefix) || bytes.HasPrefix(linePrefix, firstLine)
	if errors.Is(readErr, io.EOF) && isOwnText {
		return nil, file.Truncate(0)
	}
	var first Line
	expected := w.buildCheckpoint(Position{})
	if json.Unmarshal(firstLine, &first) != nil || first.ChainID != expected.ChainID || first.Firm != expected.Firm {
		return nil, fmt.Errorf("its first line is not a checkpoint of %s on chain %s", expected.Firm, expected.ChainID)
	}
	if first.Version != formatVersion {
		return nil, fmt.Errorf("it has version %d; this release supports %d", first.Version, formatVersion)
	}
	end, err := findIntactEnd(file, size)
	if err != nil {
		return nil, err
	}
	position, err := readLastPosition(file, end)
	if err != nil {
		return nil, err
	}
	position.lines = io.NewSectionReader(file, 0, end)
	return position, file.Truncate(end)
}

// findIntactEnd returns the offset of the first line that the last write left incomplete, or else size. That write
// holds lines of one block, and after a power loss any of its pages may read as zeros.
func findIntactEnd(file *os.File, size int64) (end int64, err error) {
	if end, err = findLineStart(file, size); err != nil {
		return 0, err
	}
	var lastBlock string
	err = visitLinesBackward(file, end, func(text []byte, start int64) (bool, error) {
		if bytes.IndexByte(text, 0) >= 0 {
			end = start
			return true, nil
		}
		var line Line
		if err := json.Unmarshal(text, &line); err != nil {
			return false, fmt.Errorf("its line at byte %d is damaged: %w", start, err)
		}
		block := line.BlockHash.String()
		if line.BlockHash == (client.Hash{}) { // Release 0.1.0 wrote only the height.
			block, _, _ = strings.Cut(line.Cursor, "-")
		}
		lastBlock = cmp.Or(lastBlock, block)
		return block == lastBlock, nil
	})
	return end, err
}

// readLastPosition returns the position of the line that ends at end.
func readLastPosition(file *os.File, end int64) (position *Position, err error) {
	err = visitLinesBackward(file, end, func(text []byte, _ int64) (bool, error) {
		line := new(Line)
		if err := json.Unmarshal(text, line); err != nil {
			return false, err
		}
		if position == nil {
			last, err := ParsePosition(line.Cursor)
			last.BlockHash = line.BlockHash
			position = &last
			if err != nil || line.BlockHash != (client.Hash{}) {
				return false, err
			}
		}
		// Without a hash, the last entry identifies the branch.
		if line.Type != TypeCheckpoint {
			position.lastEntry = line
		}
		return position.lastEntry == nil, nil
	})
	if err == nil && position == nil {
		err = errors.New("it has no complete line")
	}
	return position, err
}
