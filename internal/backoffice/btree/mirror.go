package btree

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// The two header pages are neighbours, whose writes a disk can lose together. So a distant page, the mirror, holds a
// third copy. Both header pages name it behind their header, where earlier releases neither read nor write. The mirror
// is in no free list, so that such a release leaves it unused.
const (
	// minMirrorPage lies outside the first 128 KiB.
	minMirrorPage       = 32
	mirrorPointerOffset = 128
)

// mirrorPointer is the number of the mirror's page, or 0.
type mirrorPointer uint64

func (p mirrorPointer) EncodeTo(w *codec.Writer) {
	w.PutUint64(uint64(p))
	w.PutUint32(crc32.Checksum(w.Buffer, checksumTable))
}

func decodeMirrorPointer(headerPage []byte) mirrorPointer {
	encoded := headerPage[mirrorPointerOffset:]
	pointer := mirrorPointer(codec.NewReader(encoded).ReadUint64())
	if bytes.HasPrefix(encoded, codec.Encode(pointer)) {
		return pointer
	}
	return 0
}

// readMirror returns the mirror's page, which is zero where the file has none.
func (t *Tree) readMirror() ([]byte, error) {
	page := make([]byte, pageBytes)
	if t.mirror == 0 {
		return page, nil
	}
	if _, err := t.storage.ReadAt(page, int64(t.mirror)*pageBytes); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return page, nil
}

// writeMirror does not sync: it only replaces writes that the disk has confirmed and lost.
func (t *Tree) writeMirror() error {
	if t.mirror == 0 {
		return nil
	}
	_, err := t.storage.WriteAt(codec.Encode(t.header), int64(t.mirror)*pageBytes)
	return err
}

// reserveMirror extends the file by a page for the mirror.
func (x *transaction) reserveMirror() mirrorPointer {
	page := max(x.next.pageCount, minMirrorPage)
	x.free = append(x.free, pageRange{x.next.pageCount, page - x.next.pageCount})
	x.next.pageCount = page + 1
	x.writePages(page, make([]byte, pageBytes)) // An interrupted commit may have left data there.
	return mirrorPointer(page)
}

// startMirror takes a page that a durable header has reserved. A crash before its end leaves that page unused.
func (t *Tree) startMirror(mirror mirrorPointer) error {
	for page := range int64(headerCopyCount) {
		if _, err := t.storage.WriteAt(codec.Encode(mirror), page*pageBytes+mirrorPointerOffset); err != nil {
			return err
		}
	}
	t.mirror = mirror
	return errors.Join(t.writeMirror(), t.storage.Sync())
}

// createMirror commits no change to a new file, so that the first real commit has a mirror too.
func (t *Tree) createMirror() error {
	x := &transaction{tree: t, next: header{commitCount: 1, pageCount: t.header.pageCount}}
	mirror := x.reserveMirror()
	if err := x.finish(); err != nil {
		return err
	}
	return t.startMirror(mirror)
}
