package watch

import (
	"bytes"
	"io"
)

const searchChunkBytes = 64 << 10

// findLineStart returns the offset after the last newline before end, or 0.
func findLineStart(file io.ReaderAt, end int64) (int64, error) {
	// Most lines are short, so the first chunks are small.
	for chunkBytes := int64(1024); end > 0; chunkBytes = min(2*chunkBytes, searchChunkBytes) {
		chunk := make([]byte, min(chunkBytes, end))
		end -= int64(len(chunk))
		if _, err := file.ReadAt(chunk, end); err != nil {
			return 0, err
		}
		if index := bytes.LastIndexByte(chunk, '\n'); index >= 0 {
			return end + int64(index) + 1, nil
		}
	}
	return 0, nil
}

// visitLinesBackward calls visit for the lines before end, last first, until it returns false. end follows a newline.
func visitLinesBackward(file io.ReaderAt, end int64, visit func(text []byte, start int64) (bool, error)) error {
	for end > 0 {
		start, err := findLineStart(file, end-1)
		if err != nil {
			return err
		}
		text := make([]byte, end-start)
		if _, err := file.ReadAt(text, start); err != nil {
			return err
		}
		if hasMore, err := visit(text, start); err != nil || !hasMore {
			return err
		}
		end = start
	}
	return nil
}
