package ledger

import (
	"slices"
	"sync"

	"github.com/wickerline/wickerline/chain"
)

// Open reads no ID segment, and a lookup only single records. So ReadPart verifies the files that it serves, or their
// damage would invalidate every snapshot until they expire. See journal/damaged-id-part-never-repaired.md.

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

// verifyServedPart discards the file of the checkpoint's part with digest if it is damaged. The next checkpoint writes
// it again from memory, except a sealed ID segment, which only a restart can rebuild.
func verifyServedPart(l *Ledger, digest chain.Hash) error {
	part, found := l.files.checkpoint.Load().findPart(digest)
	if !found {
		return nil
	}
	_, err := l.files.readPartFile(part)
	if err == nil {
		return nil
	}
	// A checkpoint may have removed the part during the read.
	if part, found = l.files.checkpoint.Load().findPart(digest); found && part.kind == partSegment && part.IsFinal {
		l.recordDamage("serve a snapshot part", err)
	}
	return err
}
