package watch

import (
	"encoding/binary"
	"os"
	"path/filepath"

	"github.com/wickerline/wickerline/client"
)

const (
	printedSlotCount = 1 << 20
	printedSlotBytes = 8 + len(client.Hash{})
)

// PrintedBlocks is a file with the hashes of the blocks whose lines Run has written, so that a cursor without its hash
// still names a branch. It is a direct-mapped table of heights and hashes, which concurrent processes can share. Like
// a cache it may lack any block, so it ignores I/O errors. A nil value holds nothing.
type PrintedBlocks struct{ file *os.File }

// OpenPrintedBlocks opens or creates the file at path.
func OpenPrintedBlocks(path string) (*PrintedBlocks, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	return &PrintedBlocks{file}, nil
}

// Close closes the file.
func (p *PrintedBlocks) Close() error { return p.file.Close() }

func computeSlotOffset(height uint64) int64 {
	return int64(height%printedSlotCount) * int64(printedSlotBytes)
}

// findHash returns the hash with which height was first printed, or zero.
func (p *PrintedBlocks) findHash(height uint64) client.Hash {
	if p == nil {
		return client.Hash{}
	}
	var slot [printedSlotBytes]byte
	if _, err := p.file.ReadAt(slot[:], computeSlotOffset(height)); err != nil ||
		binary.BigEndian.Uint64(slot[:]) != height {
		return client.Hash{}
	}
	return client.Hash(slot[8:])
}

// addBlock keeps an earlier hash of height, since another consumer may still hold a cursor of that branch.
func (p *PrintedBlocks) addBlock(height uint64, hash client.Hash) {
	if p != nil && height > 0 && p.findHash(height) == (client.Hash{}) {
		slot := append(binary.BigEndian.AppendUint64(nil, height), hash[:]...)
		_, _ = p.file.WriteAt(slot, computeSlotOffset(height))
	}
}
