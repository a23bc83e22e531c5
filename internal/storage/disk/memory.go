package disk

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"
)

// Operation names a call that modifies a Memory.
type Operation string

// The operations that a FaultInjector sees.
const (
	OperationCreate        Operation = "create"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
	OperationRename        Operation = "rename"
	OperationRemove        Operation = "remove"
	OperationSyncDirectory Operation = "sync directory"
)

// FaultInjector runs before each modifying operation, which fails if it returns an error. It must
// not call the Memory.
type FaultInjector func(operation Operation, name string) error

// Observer runs before each modifying operation. During the call, cloneImage returns the files that a process leaves if
// it is killed there. It must not call the Memory.
type Observer func(operation Operation, name string, cloneImage func() *Memory)

// Deduplicator returns pieces that add up to data and never change. Those that it returns for several writes are in
// memory once.
type Deduplicator func(data []byte) (pieces [][]byte)

// Memory is an FS in memory that tracks what is durable, so that it can simulate a power loss.
// To simulate a killed process, open the files again without calling Crash.
type Memory struct {
	mutex          sync.Mutex
	directories    map[string]bool
	files          map[string]*inode
	durableFiles   map[string]*inode
	unsyncedLinks  []linkChange
	generation     int // Incremented by Crash, which invalidates open files.
	inodeCount     uint64
	capacityBytes  int64
	injectFault    FaultInjector
	observe        Observer
	shouldFailSync bool
	// cannotCrash means that no durable contents are tracked.
	cannotCrash bool
	deduplicate Deduplicator
}

// linkChange is an atomic change of directory entries: a create, a remove, or a rename (both names).
type linkChange struct {
	removedName, addedName string
	inode                  *inode
}

func (c linkChange) applyTo(files map[string]*inode) {
	delete(files, c.removedName)
	if c.addedName != "" {
		files[c.addedName] = c.inode
	}
}

func (c linkChange) getDirectory() string {
	if c.addedName != "" {
		return path.Dir(c.addedName)
	}
	return path.Dir(c.removedName)
}

// NewMemory returns an empty file system.
func NewMemory() *Memory {
	return &Memory{
		directories: map[string]bool{".": true}, files: map[string]*inode{}, durableFiles: map[string]*inode{},
	}
}

// SetFaultInjector installs injector; nil removes it.
func (m *Memory) SetFaultInjector(injector FaultInjector) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.injectFault = injector
}

// SetObserver installs observer, which Crash does not remove.
func (m *Memory) SetObserver(observer Observer) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.observe = observer
}

// DisableCrashes halves the memory in use, for a simulation without power loss. Crash then loses later writes,
// whether they were synced or not.
func (m *Memory) DisableCrashes() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.cannotCrash = true
}

// SetDeduplicator applies deduplicate to all later writes.
func (m *Memory) SetDeduplicator(deduplicate Deduplicator) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.deduplicate = deduplicate
}

// FailNextSync makes the next File.Sync fail with EIO. As on Linux, the writes that it covered stay
// readable, and later syncs succeed without making them durable.
func (m *Memory) FailNextSync() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.shouldFailSync = true
}

// FailAfter lets operationCount modifying operations succeed and fails all later ones with EIO, as
// if the power had been cut there. Crash or SetFaultInjector(nil) ends the failures.
func (m *Memory) FailAfter(operationCount int) {
	m.SetFaultInjector(func(Operation, string) error {
		if operationCount--; operationCount < 0 {
			return syscall.EIO
		}
		return nil
	})
}

// SetCapacity makes writes fail with ENOSPC once the files hold capacityBytes; 0 removes the limit.
func (m *Memory) SetCapacity(capacityBytes int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.capacityBytes = capacityBytes
}

// GetUsedBytes returns the total size of all files.
func (m *Memory) GetUsedBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumFileSizes()
}

func (m *Memory) sumFileSizes() (total int64) {
	for _, node := range m.files {
		total += int64(node.data.size)
	}
	return total
}

// Crash simulates a power loss. Each unsynced create, rename and remove survives or not, and each
// unsynced write is kept, dropped or torn, independently. With a nil random, none survives. Open
// files become invalid, and pending injected failures are removed.
func (m *Memory) Crash(random *rand.Rand) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, change := range m.unsyncedLinks {
		if random != nil && random.IntN(2) == 0 {
			change.applyTo(m.durableFiles)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(m.durableFiles)) {
		m.durableFiles[name] = m.durableFiles[name].buildCrashImage(random)
	}
	m.files, m.unsyncedLinks = maps.Clone(m.durableFiles), nil
	m.injectFault, m.shouldFailSync = nil, false
	m.generation++
}

// Clone returns an independent copy, unsynced state included, without injected faults. Clone followed
// by Crash gives a snapshot of the volume, in which the files keep their identities.
func (m *Memory) Clone() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.cloneLocked()
}

func (m *Memory) cloneLocked() *Memory {
	copies := map[*inode]*inode{nil: nil}
	cloneInode := func(node *inode) *inode {
		if _, found := copies[node]; !found {
			copies[node] = &inode{
				node.number, node.data.cloneExtents(), node.durableData.cloneExtents(),
				slices.Clone(node.unsyncedChanges), slices.Clone(node.badOffsets),
			}
		}
		return copies[node]
	}
	clone := NewMemory()
	clone.directories, clone.inodeCount = maps.Clone(m.directories), m.inodeCount
	for name, node := range m.files {
		clone.files[name] = cloneInode(node)
	}
	for name, node := range m.durableFiles {
		clone.durableFiles[name] = cloneInode(node)
	}
	for _, change := range m.unsyncedLinks {
		change.inode = cloneInode(change.inode)
		clone.unsyncedLinks = append(clone.unsyncedLinks, change)
	}
	return clone
}

// CopyFiles returns a file-level backup: the same contents, all durable, in files with new identities.
func (m *Memory) CopyFiles() *Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	copied := NewMemory()
	copied.directories, copied.inodeCount = maps.Clone(m.directories), 2*m.inodeCount
	for name, node := range m.files {
		copied.files[name] = &inode{
			number: m.inodeCount + node.number, data: node.data.cloneExtents(), durableData: node.data.cloneExtents(),
		}
	}
	copied.durableFiles = maps.Clone(copied.files)
	return copied
}

// FlipBit inverts one bit of a file in the page cache and on the medium, as media damage does.
func (m *Memory) FlipBit(name string, bitIndex int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[path.Clean(name)]
	if node == nil {
		return newPathError("flip bit", name, fs.ErrNotExist)
	}
	for _, contents := range []*extentList{&node.data, &node.durableData} {
		if data := make([]byte, 1); contents.readAt(data, int(bitIndex/8)) > 0 {
			data[0] ^= 1 << (bitIndex % 8)
			contents.writeAt(data, int(bitIndex/8))
		}
	}
	return nil
}

// MarkUnreadable makes each read of a file that covers offset fail with EIO, as a bad sector does.
func (m *Memory) MarkUnreadable(name string, offset int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[path.Clean(name)]
	if node == nil {
		return newPathError("mark unreadable", name, fs.ErrNotExist)
	}
	node.badOffsets = append(node.badOffsets, offset)
	return nil
}

// ClearReadErrors undoes every MarkUnreadable, as the end of a temporary fault does.
func (m *Memory) ClearReadErrors() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, node := range m.files {
		node.badOffsets = nil
	}
}

func newPathError(operation Operation, name string, err error) error {
	return &fs.PathError{Op: string(operation), Path: name, Err: err}
}

// checkOperation fails if the operation's target does not exist or a fault is injected.
func (m *Memory) checkOperation(operation Operation, name string, exists bool) error {
	if !exists {
		return newPathError(operation, name, fs.ErrNotExist)
	}
	if m.observe != nil {
		m.observe(operation, name, m.cloneLocked)
	}
	if m.injectFault != nil {
		if err := m.injectFault(operation, name); err != nil {
			return newPathError(operation, name, err)
		}
	}
	return nil
}

func (m *Memory) changeLink(change linkChange) {
	change.applyTo(m.files)
	m.unsyncedLinks = append(m.unsyncedLinks, change)
}

// Create implements FS.
func (m *Memory) Create(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name = path.Clean(name)
	if err := m.checkOperation(OperationCreate, name, m.directories[path.Dir(name)]); err != nil {
		return nil, err
	}
	if node := m.files[name]; node != nil {
		m.applyChange(node, dataChange{isTruncate: true})
	} else {
		m.inodeCount++
		m.changeLink(linkChange{addedName: name, inode: &inode{number: m.inodeCount}})
	}
	return &memoryFile{memory: m, name: name, inode: m.files[name], generation: m.generation}, nil
}

// Open implements FS.
func (m *Memory) Open(name string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.files[path.Clean(name)]
	if node == nil {
		return nil, newPathError("open", name, fs.ErrNotExist)
	}
	return &memoryFile{memory: m, name: name, inode: node, generation: m.generation}, nil
}

// Rename implements FS for files. A sync of newName's directory makes it durable.
func (m *Memory) Rename(oldName, newName string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	oldName, newName = path.Clean(oldName), path.Clean(newName)
	if err := m.checkOperation(OperationRename, oldName, m.files[oldName] != nil &&
		m.directories[path.Dir(newName)]); err != nil {
		return err
	}
	m.changeLink(linkChange{removedName: oldName, addedName: newName, inode: m.files[oldName]})
	return nil
}

// Remove implements FS for files.
func (m *Memory) Remove(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name = path.Clean(name)
	if err := m.checkOperation(OperationRemove, name, m.files[name] != nil); err != nil {
		return err
	}
	m.changeLink(linkChange{removedName: name})
	return nil
}

// MakeDirectory implements FS.
func (m *Memory) MakeDirectory(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for name = path.Clean(name); !m.directories[name]; name = path.Dir(name) {
		m.directories[name] = true
	}
	return nil
}

// ListDirectory implements FS.
func (m *Memory) ListDirectory(name string) (names []string, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if name = path.Clean(name); !m.directories[name] {
		return nil, newPathError("list", name, fs.ErrNotExist)
	}
	for _, entry := range slices.AppendSeq(slices.Collect(maps.Keys(m.files)), maps.Keys(m.directories)) {
		if entry != "." && path.Dir(entry) == name {
			names = append(names, path.Base(entry))
		}
	}
	slices.Sort(names)
	return names, nil
}

// SyncDirectory implements FS.
func (m *Memory) SyncDirectory(name string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name = path.Clean(name)
	if err := m.checkOperation(OperationSyncDirectory, name, m.directories[name]); err != nil {
		return err
	}
	m.unsyncedLinks = slices.DeleteFunc(m.unsyncedLinks, func(change linkChange) bool {
		isInDirectory := change.getDirectory() == name
		if isInDirectory {
			change.applyTo(m.durableFiles)
		}
		return isInDirectory
	})
	return nil
}
