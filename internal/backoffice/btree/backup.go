package btree

import (
	"errors"
	"io"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// Verify reads all that the file holds, and returns the first damage.
func (t *Tree) Verify() error {
	list, err := t.readFreeList(t.header.freeList)
	for index := 0; index < len(list.retired) && err == nil; index++ {
		_, err = t.readFreeList(list.retired[index].ranges)
	}
	if err != nil {
		return err
	}
	return t.Ascend(nil, nil, func(_, _ []byte) (bool, error) { return true, nil })
}

// WriteCopy writes a file that has the tree's commit as its last, whatever another process has committed since.
// It verifies nothing.
func (t *Tree) WriteCopy(output io.Writer) error {
	const chunkPages = maxWriteBytes / pageBytes
	buffer := make([]byte, chunkPages*pageBytes)
	for first := uint64(0); first < t.header.pageCount; first += chunkPages {
		chunk := buffer[:min(chunkPages, t.header.pageCount-first)*pageBytes]
		// The file may have lost free pages at its end.
		if _, err := t.storage.ReadAt(chunk, int64(first)*pageBytes); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		for _, page := range []uint64{0, 1, uint64(t.mirror)} {
			if page >= first && page-first < uint64(len(chunk)/pageBytes) {
				copy(chunk[(page-first)*pageBytes:], codec.Encode(t.header))
			}
		}
		if _, err := output.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}
