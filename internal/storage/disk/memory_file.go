package disk

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"syscall"
)

// inode is a file of a Memory: what reads return, what is on the medium, and the changes between them.
type inode struct {
	number            uint64
	data, durableData extentList
	unsyncedChanges   []dataChange
	// badOffsets fail each read that covers one.
	badOffsets []int64
}

// dataChange is a write of data at offset, or a truncation to offset.
type dataChange struct {
	isTruncate bool
	offset     int
	data       []byte
}

func (c dataChange) applyTo(contents *extentList) {
	if c.isTruncate {
		contents.setSize(c.offset)
	} else {
		contents.writeAt(c.data, c.offset)
	}
}

// applyChange keeps the data of change.
func (m *Memory) applyChange(n *inode, change dataChange) {
	change.applyTo(&n.data)
	if !m.cannotCrash {
		n.unsyncedChanges = append(n.unsyncedChanges, change)
	}
}

func (m *Memory) writeData(n *inode, data []byte, offset int) {
	if m.deduplicate == nil {
		m.applyChange(n, dataChange{offset: offset, data: slices.Clone(data)})
		return
	}
	for _, piece := range m.deduplicate(data) {
		m.applyChange(n, dataChange{offset: offset, data: piece})
		offset += len(piece)
	}
}

// buildCrashImage returns the file after a power loss. A torn write keeps a prefix, a suffix, or a
// prefix and the new size; the other bytes keep their previous value, or are zero.
func (n *inode) buildCrashImage(random *rand.Rand) *inode {
	contents := n.durableData.cloneExtents()
	for _, change := range n.unsyncedChanges {
		if random == nil || random.IntN(3) == 0 {
			continue
		}
		if !change.isTruncate && random.IntN(2) == 0 {
			split := random.IntN(len(change.data) + 1)
			switch random.IntN(3) {
			case 0:
				change.offset, change.data = change.offset+split, change.data[split:]
			case 1:
				contents.writeAt(nil, change.offset+len(change.data))
				fallthrough
			default:
				change.data = change.data[:split]
			}
		}
		change.applyTo(&contents)
	}
	return &inode{number: n.number, data: contents, durableData: contents.cloneExtents(), badOffsets: n.badOffsets}
}

type memoryFile struct {
	memory     *Memory
	name       string
	inode      *inode
	generation int
	isClosed   bool
}

func (f *memoryFile) checkOpen(operation Operation) error {
	if f.isClosed || f.generation != f.memory.generation {
		return newPathError(operation, f.name, fs.ErrClosed)
	}
	return nil
}

func (f *memoryFile) checkModification(operation Operation, offset int64) error {
	if err := f.checkOpen(operation); err != nil {
		return err
	}
	if offset < 0 {
		return newPathError(operation, f.name, fs.ErrInvalid)
	}
	return f.memory.checkOperation(operation, f.name, true)
}

func (f *memoryFile) ReadAt(destination []byte, offset int64) (count int, err error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.checkOpen("read"); err != nil {
		return 0, err
	}
	if offset < 0 {
		return 0, newPathError("read", f.name, fs.ErrInvalid)
	}
	isCovered := func(bad int64) bool { return offset <= bad && bad < offset+int64(len(destination)) }
	if slices.ContainsFunc(f.inode.badOffsets, isCovered) {
		return 0, newPathError("read", f.name, syscall.EIO)
	}
	if count = f.inode.data.readAt(destination, int(offset)); count < len(destination) {
		return count, io.EOF
	}
	return count, nil
}

func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.checkModification(OperationWrite, offset); err != nil {
		return 0, err
	}
	if f.memory.capacityBytes > 0 {
		maxSize := int64(f.inode.data.size) + max(0, f.memory.capacityBytes-f.memory.sumFileSizes())
		if offset+int64(len(data)) > maxSize {
			data, err = data[:max(0, maxSize-offset)], newPathError(OperationWrite, f.name, syscall.ENOSPC)
		}
	}
	if len(data) > 0 {
		f.memory.writeData(f.inode, data, int(offset))
	}
	return len(data), err
}

func (f *memoryFile) WriteDirectAt(data []byte, offset int64) (int, error) {
	return f.WriteAt(data, offset)
}

func (f *memoryFile) Truncate(size int64) error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	err := f.checkModification(OperationTruncate, size)
	if err == nil {
		f.memory.applyChange(f.inode, dataChange{isTruncate: true, offset: int(size)})
	}
	return err
}

func (f *memoryFile) Sync() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	if err := f.checkModification(OperationSync, 0); err != nil || f.memory.cannotCrash {
		return err
	}
	node := f.inode
	changes := node.unsyncedChanges
	node.unsyncedChanges = nil
	if f.memory.shouldFailSync {
		f.memory.shouldFailSync = false
		return newPathError(OperationSync, f.name, syscall.EIO)
	}
	for _, change := range changes {
		change.applyTo(&node.durableData)
	}
	// The size becomes durable even where an earlier failed sync lost the contents.
	node.durableData.setSize(node.data.size)
	return nil
}

func (f *memoryFile) GetSize() (int64, error) {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	return int64(f.inode.data.size), f.checkOpen("stat")
}

func (*memoryFile) Prefetch(int64, int) {}

func (f *memoryFile) GetIdentity() (Identity, error) { return Identity{Inode: f.inode.number}, nil }

func (f *memoryFile) Close() error {
	f.memory.mutex.Lock()
	defer f.memory.mutex.Unlock()
	err := f.checkOpen("close")
	f.isClosed = true
	return err
}
