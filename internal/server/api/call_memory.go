package api

import (
	"sync"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// maxCallMemoryBytes bounds what the calls of all signers hold besides the responses of responseMemory.
	maxCallMemoryBytes = 128 << 20
	// callBaseBytes stands for the goroutines, headers and queues of one call.
	callBaseBytes = 32 << 10
	// memoryPerMessageByte covers a buffer that grows by doubling, and the decoded form of the message.
	memoryPerMessageByte = 3
)

// callMemory bounds the memory of calls in progress: their unfinished or waiting requests and their unwritten
// responses. At the limit, the signer that holds the most is refused or loses a connection. A charge never waits,
// because an HTTP/2 connection would buffer the unread requests meanwhile.
type callMemory struct {
	mutex     sync.Mutex
	usedBytes int
	signers   map[*quota]*signerMemory
}

// signerMemory is the share of one signer. Like its quota, it remains after the last call.
type signerMemory struct {
	usedBytes   int
	bytesByCall map[*caller]int
}

func newCallMemory() *callMemory { return &callMemory{signers: map[*quota]*signerMemory{}} }

// beginCall charges callBaseBytes. endCall must follow, also after a refusal.
func (m *callMemory) beginCall(c *caller) *apiv1.Refusal {
	m.mutex.Lock()
	if m.signers[c.quota] == nil {
		m.signers[c.quota] = &signerMemory{bytesByCall: map[*caller]int{}}
	}
	m.signers[c.quota].bytesByCall[c] = 0
	m.mutex.Unlock()
	return m.chargeBytes(c, callBaseBytes)
}

func (m *callMemory) endCall(c *caller) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeCall(c)
}

// chargeBytes adds byteCount to the call of c, or returns a refusal.
func (m *callMemory) chargeBytes(c *caller, byteCount int) *apiv1.Refusal {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for m.hasCall(c) {
		if m.usedBytes+byteCount <= maxCallMemoryBytes {
			m.addBytes(c, byteCount)
			return nil
		}
		largest := m.findLargestSigner()
		if largest.usedBytes <= m.signers[c.quota].usedBytes+byteCount {
			break
		}
		m.evictLargestCall(largest)
	}
	return newRefusal(codeOverloaded, "the limit of %d bytes for calls in progress is reached, and %s holds the most",
		maxCallMemoryBytes, c.quota.name)
}

func (m *callMemory) releaseBytes(c *caller, byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasCall(c) {
		m.addBytes(c, -byteCount)
	}
}

// hasCall is false once the call of c has ended or was evicted.
func (m *callMemory) hasCall(c *caller) (found bool) {
	if signer := m.signers[c.quota]; signer != nil {
		_, found = signer.bytesByCall[c]
	}
	return found
}

func (m *callMemory) addBytes(c *caller, byteCount int) {
	signer := m.signers[c.quota]
	signer.bytesByCall[c] += byteCount
	signer.usedBytes += byteCount
	m.usedBytes += byteCount
}

func (m *callMemory) removeCall(c *caller) {
	if m.hasCall(c) {
		signer := m.signers[c.quota]
		m.addBytes(c, -signer.bytesByCall[c])
		delete(signer.bytesByCall, c)
	}
}

func (m *callMemory) findLargestSigner() (largest *signerMemory) {
	for _, signer := range m.signers {
		if largest == nil || signer.usedBytes > largest.usedBytes {
			largest = signer
		}
	}
	return largest
}

// evictLargestCall closes the connection of the largest call of signer, which ends every call on it.
func (m *callMemory) evictLargestCall(signer *signerMemory) {
	var victim *caller
	for c, byteCount := range signer.bytesByCall {
		if victim == nil || byteCount > signer.bytesByCall[victim] {
			victim = c
		}
	}
	for c := range signer.bytesByCall {
		if c.connection == victim.connection {
			m.removeCall(c)
		}
	}
	go victim.closeConnection() // Close waits for the connection's readers, which may wait for m.mutex.
}
