package disk

import (
	"errors"
	iofs "io/fs"
	"path"
	"slices"
	"sync"
)

// Overlay is an FS that reads from another and keeps every change in memory. Opening a log repairs it, so a
// check that must leave the files as they are runs on an Overlay.
type Overlay struct {
	lower FS
	*Memory
	// hidden holds the paths whose version in lower was replaced or removed.
	hidden sync.Map
}

// NewOverlay returns an Overlay that never changes lower.
func NewOverlay(lower FS) *Overlay {
	o := &Overlay{lower: lower, Memory: NewMemory()}
	o.DisableCrashes()
	return o
}

func (o *Overlay) isHidden(name string) bool {
	_, found := o.hidden.Load(name)
	return found
}

// Create implements FS.
func (o *Overlay) Create(name string) (File, error) {
	if err := o.MakeDirectory(path.Dir(name)); err != nil {
		return nil, err
	}
	o.hidden.Store(name, nil)
	return o.Memory.Create(name)
}

// Open implements FS.
func (o *Overlay) Open(name string) (File, error) {
	if o.isHidden(name) {
		return o.Memory.Open(name)
	}
	file, err := o.lower.Open(name)
	if err != nil {
		return nil, err
	}
	return &overlayFile{File: file, overlay: o, name: name}, nil
}

// copyToMemory makes the file at name one of the overlay's own.
func (o *Overlay) copyToMemory(name string) error {
	if o.isHidden(name) {
		return nil
	}
	data, err := ReadFile(o.lower, name)
	if err != nil {
		return err
	}
	file, err := o.Create(name)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

// Rename implements FS. A file of lower that is unreadable is only removed.
func (o *Overlay) Rename(oldName, newName string) error {
	if err := o.copyToMemory(oldName); IsUnreadable(err) {
		return o.Remove(oldName)
	} else if err != nil {
		return err
	}
	o.hidden.Store(newName, nil)
	return o.Memory.Rename(oldName, newName)
}

// Remove implements FS.
func (o *Overlay) Remove(name string) error {
	if o.isHidden(name) {
		return o.Memory.Remove(name)
	}
	file, err := o.lower.Open(name)
	if err != nil {
		return err
	}
	o.hidden.Store(name, nil)
	return file.Close()
}

// ListDirectory implements FS.
func (o *Overlay) ListDirectory(name string) ([]string, error) {
	upperNames, upperErr := o.Memory.ListDirectory(name)
	names, err := o.lower.ListDirectory(name)
	if err != nil && (upperErr != nil || !errors.Is(err, iofs.ErrNotExist)) {
		return nil, err
	}
	names = append(
		slices.DeleteFunc(names, func(entry string) bool { return o.isHidden(name + "/" + entry) }),
		upperNames...)
	slices.Sort(names)
	return slices.Compact(names), nil
}

// SyncDirectory implements FS.
func (*Overlay) SyncDirectory(string) error { return nil }

// overlayFile reads the lower file until its first change.
type overlayFile struct {
	File
	overlay  *Overlay
	name     string
	isCopied bool
}

func (f *overlayFile) switchToCopy() error {
	if f.isCopied {
		return nil
	}
	if err := f.overlay.copyToMemory(f.name); err != nil {
		return err
	}
	copied, err := f.overlay.Open(f.name)
	if err != nil {
		return err
	}
	lower := f.File
	f.File, f.isCopied = copied, true
	return lower.Close()
}

func (f *overlayFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.switchToCopy(); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *overlayFile) WriteDirectAt(data []byte, offset int64) (int, error) {
	return f.WriteAt(data, offset)
}

func (f *overlayFile) Truncate(size int64) error {
	if err := f.switchToCopy(); err != nil {
		return err
	}
	return f.File.Truncate(size)
}

func (*overlayFile) Sync() error { return nil }
