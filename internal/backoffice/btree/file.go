// Package btree is an ordered key-value store in one file: a copy-on-write B+tree in which every reference holds
// the checksum of its target. No byte is interpreted before it is verified, so damage is always ErrDamaged.
// journal/decisions/clients/history-index.md compares it with the libraries that were considered.
//
// The file starts with two copies of the header, one page each. A commit writes its nodes to free pages and syncs,
// writes the first copy and syncs, and then writes the second. Either copy is thus enough to open the file.
package btree

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const (
	pageBytes       = 4096
	headerCopyCount = 2
	magic           = "wickerline-btree\x01"
)

// ErrDamaged means that the file does not hold what was written to it.
var ErrDamaged = errors.New("damaged")

// ErrCommitFailed is wrapped by the error of a failed commit, and of every later one until the file is opened again.
var ErrCommitFailed = errors.New("the file takes no more changes until it is opened again")

func wrapCommitError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; %w", err, ErrCommitFailed)
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// reference locates consecutive pages and verifies their content. The zero value refers to nothing.
type reference struct {
	page                uint64
	byteCount, checksum uint32
}

const referenceBytes = 8 + 4 + 4

func (r reference) EncodeTo(w *codec.Writer) {
	w.PutUint64(r.page)
	w.PutUint32(r.byteCount)
	w.PutUint32(r.checksum)
}

func readReference(r *codec.Reader) reference {
	return reference{r.ReadUint64(), r.ReadUint32(), r.ReadUint32()}
}

type header struct {
	commitCount, pageCount uint64
	root, freeList         reference
}

func (h header) EncodeTo(w *codec.Writer) {
	w.PutFixed([]byte(magic))
	w.PutUint64(h.commitCount)
	w.PutUint64(h.pageCount)
	h.root.EncodeTo(w)
	h.freeList.EncodeTo(w)
	w.PutUint32(crc32.Checksum(w.Buffer, checksumTable))
}

// Storage is the part of *os.File that a Tree uses.
type Storage interface {
	io.ReaderAt
	io.WriterAt
	Sync() error
}

// Tree is an open store. Reads may run beside each other; any other call needs exclusive access.
type Tree struct {
	storage Storage
	fileState
	cache *nodeCache
	// staged and committing hold the changes of Stage since and before the running StartCommit. Each may be nil.
	staged, committing *layer
	stagedBytes        int
	// commitErr is the error of a failed commit, after which either header may be on disk.
	commitErr error
}

// fileState is what a commit changes.
type fileState struct {
	header header
	runs   runList
	mirror mirrorPointer
	// hasOutdatedCopy means that a crash or damage has left the second copy of the header different.
	hasOutdatedCopy bool
	// isHeaderDurable is false until the first sync, since a killed writer may have left header only in the page cache.
	isHeaderDurable bool
}

// IsTreeFile reports whether either header page of the file at path starts like that of a Tree.
func IsTreeFile(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	pages := make([]byte, headerCopyCount*pageBytes)
	_, _ = file.ReadAt(pages, 0) // What is not read stays zero.
	return bytes.HasPrefix(pages, []byte(magic)) || bytes.HasPrefix(pages[pageBytes:], []byte(magic))
}

// OpenFile is Open for a file on disk. It makes the name of a new file durable.
func OpenFile(file *os.File) (*Tree, error) {
	tree, err := Open(file)
	if err == nil && tree.header.root == (reference{}) {
		err = disk.SyncParentDirectory(file.Name())
	}
	return tree, err
}

// Open reads the header of storage, or writes one if storage is empty. The caller closes storage.
func Open(storage Storage) (*Tree, error) {
	tree := &Tree{storage: storage, cache: newNodeCache()}
	pages := make([]byte, headerCopyCount*pageBytes)
	byteCount, err := storage.ReadAt(pages, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if byteCount == 0 {
		if err := tree.writeHeader(header{pageCount: headerCopyCount}, runList{}); err != nil {
			return nil, err
		}
		return tree, tree.createMirror()
	}
	tree.mirror = cmp.Or(decodeMirrorPointer(pages), decodeMirrorPointer(pages[pageBytes:]))
	mirrorPage, err := tree.readMirror()
	if err != nil {
		return nil, err
	}
	// Of equal commits the last wins, since an earlier release does not update the mirror.
	for _, page := range [][]byte{mirrorPage, pages, pages[pageBytes:]} {
		r := codec.NewReader(page[len(magic):])
		candidate := header{r.ReadUint64(), r.ReadUint64(), readReference(r), readReference(r)}
		if bytes.HasPrefix(page, codec.Encode(candidate)) &&
			candidate.commitCount >= tree.header.commitCount {
			tree.header = candidate
		}
	}
	if tree.header.pageCount == 0 {
		return nil, fmt.Errorf("%w: the file has no valid header", ErrDamaged)
	}
	tree.hasOutdatedCopy = !bytes.HasPrefix(pages[pageBytes:], codec.Encode(tree.header))
	return tree, tree.loadRunList()
}

func (t *Tree) writeHeader(next header, runs runList) error {
	if _, err := t.storage.WriteAt(codec.Encode(next), 0); err != nil {
		return err
	}
	if err := t.storage.Sync(); err != nil {
		return err
	}
	t.header = next
	t.isHeaderDurable = true
	t.runs = runs
	if err := t.writeSecondCopy(); err != nil {
		return err
	}
	return t.writeMirror()
}

// writeSecondCopy does not sync: each commit does so before it overwrites the first copy.
func (t *Tree) writeSecondCopy() error {
	_, err := t.storage.WriteAt(codec.Encode(t.header), pageBytes)
	t.hasOutdatedCopy = err != nil
	return err
}

// hasPages reports whether r lies between the headers and the end of the file.
func (h header) hasPages(r pageRange) bool {
	return r.first >= headerCopyCount && r.first <= h.pageCount && r.count <= h.pageCount-r.first
}

func (t *Tree) readVerified(target reference) ([]byte, error) {
	if !t.header.hasPages(pageRange{target.page, countPages(int(target.byteCount))}) {
		return nil, fmt.Errorf("%w: the reference to page %d leaves the file", ErrDamaged, target.page)
	}
	data := make([]byte, target.byteCount)
	_, err := t.storage.ReadAt(data, int64(target.page)*pageBytes)
	switch {
	case errors.Is(err, io.EOF):
		return nil, fmt.Errorf("%w: the file ends before page %d does", ErrDamaged, target.page)
	case err != nil:
		return nil, err
	case crc32.Checksum(data, checksumTable) != target.checksum:
		return nil, fmt.Errorf("%w: page %d fails its checksum", ErrDamaged, target.page)
	}
	return data, nil
}
