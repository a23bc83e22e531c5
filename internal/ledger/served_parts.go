package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Open reads no ID segment, and a lookup only single records. So ReadPart verifies the files that it serves, or their
// damage would invalidate every snapshot until they expire. See journal/bugs/storage/damaged-id-part-never-repaired.md.

// requestCounts holds, by file name, the bytes that were requested of a part since its last verification.
type requestCounts struct {
	mutex  sync.Mutex
	byName map[string]int64
}

// addRequest reports whether the requests have reached fileBytes, and then resets their count. A verification so never
// reads more than the peers have paid for.
func (c *requestCounts) addRequest(name string, requestedBytes, fileBytes int64) (isVerificationDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	count := c.byName[name] + requestedBytes
	if count >= fileBytes {
		delete(c.byName, name)
		return true
	}
	if c.byName == nil {
		c.byName = map[string]int64{}
	}
	c.byName[name] = count
	return false
}

func (c *requestCounts) deleteCount(name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.byName, name)
}

// findPart returns the part with digest. m may be nil.
func (m *StateManifest) findPart(digest chain.Hash) (part Part, found bool) {
	if m == nil {
		return Part{}, false
	}
	parts := m.ListParts()
	if index := slices.IndexFunc(parts, func(part Part) bool { return part.Digest == digest }); index >= 0 {
		return parts[index], true
	}
	return Part{}, false
}

// verifyServedPart checks the file of the checkpoint's part with digest. A damaged sealed ID segment stays in use until
// RepairPart replaces it, since each lookup checks the record that it reads. Any other damaged part is discarded, and
// the next checkpoint writes it again from memory.
func verifyServedPart(l *Ledger, digest chain.Hash) error {
	part, found := l.files.checkpoint.Load().findPart(digest)
	if !found {
		return nil
	}
	if part.kind != partSegment || !part.IsFinal {
		_, err := l.files.readPartFile(part)
		return err
	}
	return verifySealedSegment(l, part)
}

func verifySealedSegment(l *Ledger, part Part) error {
	digest, path := part.Digest, getPartPath(part.Digest)
	data, err := disk.ReadFile(l.files.fs, path)
	if err == nil {
		err = part.Verify(data)
	} else if !disk.IsUnreadable(err) {
		return err
	}
	if err == nil {
		l.files.damagedDigests.Delete(digest)
		return nil
	}
	l.files.damagedDigests.Store(digest, nil)
	return fmt.Errorf("%w %s, which is requested from the peers: %w", idindex.ErrDamaged, path, err)
}

// ScanSegments verifies each sealed ID segment of the checkpoint once, so that PartRepair replaces a damaged one before a
// lookup meets it. It starts at startIndex, modulo their number, and ends when onChecked returns false.
func ScanSegments(l *Ledger, startIndex uint32, onChecked func(byteCount, totalBytes int64) (continues bool)) {
	manifest := l.files.checkpoint.Load()
	if manifest == nil {
		return
	}
	parts := slices.DeleteFunc(slices.Clone(manifest.ListParts()), func(part Part) bool {
		return part.kind != partSegment || !part.IsFinal
	})
	var totalBytes int64
	for _, part := range parts {
		totalBytes += int64(part.Size)
	}
	for offset := range parts {
		part := parts[(int(startIndex)+offset)%len(parts)]
		if err := verifySealedSegment(l, part); errors.Is(err, idindex.ErrDamaged) { // Otherwise it may have expired.
			l.options.Logger.Error("a stored ID segment is damaged", "error", err)
		}
		if !onChecked(int64(part.Size), totalBytes) {
			return
		}
	}
}

// ListDamagedParts returns the checkpoint's sealed ID segments that are known to be damaged, ordered by digest.
func ListDamagedParts(l *Ledger) (parts []Part) {
	for digest := range l.files.damagedDigests.Range {
		if part, found := l.files.checkpoint.Load().findPart(digest.(chain.Hash)); found {
			parts = append(parts, part)
		} else {
			l.files.damagedDigests.Delete(digest)
		}
	}
	slices.SortFunc(parts, func(a, b Part) int { return bytes.Compare(a.Digest[:], b.Digest[:]) })
	return parts
}

// RepairPart verifies data and replaces the file of part with it, unless the checkpoint no longer has that part.
func RepairPart(l *Ledger, part Part, data []byte) error {
	if err := part.Verify(data); err != nil {
		return err
	}
	l.partsMutex.Lock()
	defer l.partsMutex.Unlock()
	if _, found := l.files.checkpoint.Load().findPart(part.Digest); found {
		if err := disk.ReplaceFile(l.files.fs, getPartPath(part.Digest), data); err != nil {
			return err
		}
	}
	l.files.damagedDigests.Delete(part.Digest)
	return nil
}
