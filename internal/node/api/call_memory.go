package api

import (
	"net/http"
	"sync"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// maxCallMemoryBytes bounds what the calls of all signers hold besides the responses of responseMemory.
	maxCallMemoryBytes = 128 << 20
	// refusalMemoryBytes is the part of maxCallMemoryBytes that only refusals use.
	refusalMemoryBytes = 16 << 20
	// callBaseBytes stands for the goroutines, buffers and queues of one call.
	callBaseBytes = 32 << 10
	// headerFieldBytes is what a header field holds besides its text.
	headerFieldBytes = 128
	// memoryPerMessageByte covers a buffer that grows by doubling, and the decoded form of the message.
	memoryPerMessageByte = 3
	// memoryPerOperation covers a chain.Operation, its digest, its prepared values and its summary.
	memoryPerOperation = 512
)

// computeCallBytes returns what a call holds before its body is read.
func computeCallBytes(request *http.Request) int {
	byteCount := callBaseBytes + len(request.Host) + memoryPerMessageByte*len(request.RequestURI)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += headerFieldBytes + len(name) + len(value)
		}
	}
	byteCount += headerFieldBytes * len(request.Trailer)
	if isReflection(request) { // The connection buffers its requests while a response is unread.
		byteCount += receiveWindowBytes
	}
	return byteCount
}

// computeDecodedBytes returns what batch holds beyond the charge for its encoding.
func computeDecodedBytes(batch *chain.Batch) int {
	return memoryPerOperation * (1 + len(batch.Operations))
}

// callMemory bounds the memory of calls in progress: their unfinished or waiting requests and their unwritten
// responses. At the limit, the key that holds the most, of the signer that holds the most, is refused or loses a
// connection. A charge never waits, because an HTTP/2 connection would buffer the unread requests meanwhile.
type callMemory struct {
	mutex     sync.Mutex
	usedBytes int
	signers   map[*signerQuota]*signerMemory
}

// signerMemory is the share of one signer. Like its quota, it remains after the last call.
type signerMemory struct {
	usedBytes   int
	bytesByKey  map[*quota]int
	bytesByCall map[*caller]int
}

func newCallMemory() *callMemory { return &callMemory{signers: map[*signerQuota]*signerMemory{}} }

// beginCall charges byteCount, also if it returns a refusal, which must be written too. If even that does not fit, it
// closes the connection. endCall must follow.
func (m *callMemory) beginCall(c *caller, byteCount int) *apiv1.Refusal {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.getSigner(c) == nil {
		m.signers[c.quota.signerQuota] = &signerMemory{bytesByKey: map[*quota]int{}, bytesByCall: map[*caller]int{}}
	}
	m.getSigner(c).bytesByCall[c] = 0
	if m.tryCharge(c, byteCount) {
		return nil
	}
	if m.hasCall(c) {
		if m.addBytes(c, byteCount); m.usedBytes > maxCallMemoryBytes {
			m.evictConnection(c)
		}
	}
	return newMemoryRefusal(c)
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
	if !m.tryCharge(c, byteCount) {
		return newMemoryRefusal(c)
	}
	return nil
}

func newMemoryRefusal(c *caller) *apiv1.Refusal {
	return newRefusal(codeOverloaded, "the limit of %d bytes for calls in progress is reached, and %s holds the most",
		maxCallMemoryBytes, c.quota.name)
}

func (m *callMemory) tryCharge(c *caller, byteCount int) bool {
	for m.hasCall(c) {
		if m.usedBytes+byteCount <= maxCallMemoryBytes-refusalMemoryBytes {
			m.addBytes(c, byteCount)
			return true
		}
		victim := m.selectVictim(c, byteCount)
		if victim == nil {
			break
		}
		m.evictConnection(victim)
	}
	return false
}

func (m *callMemory) releaseBytes(c *caller, byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasCall(c) {
		m.addBytes(c, -byteCount)
	}
}

func (m *callMemory) getSigner(c *caller) *signerMemory { return m.signers[c.quota.signerQuota] }

// hasCall is false once the call of c has ended or was evicted.
func (m *callMemory) hasCall(c *caller) (found bool) {
	if signer := m.getSigner(c); signer != nil {
		_, found = signer.bytesByCall[c]
	}
	return found
}

func (m *callMemory) addBytes(c *caller, byteCount int) {
	signer := m.getSigner(c)
	signer.bytesByCall[c] += byteCount
	if signer.bytesByKey[c.quota] += byteCount; signer.bytesByKey[c.quota] == 0 {
		delete(signer.bytesByKey, c.quota)
	}
	signer.usedBytes += byteCount
	m.usedBytes += byteCount
}

func (m *callMemory) removeCall(c *caller) {
	if m.hasCall(c) {
		signer := m.getSigner(c)
		m.addBytes(c, -signer.bytesByCall[c])
		delete(signer.bytesByCall, c)
	}
}

// selectVictim returns the largest call of the largest key of the largest signer, counting byteCount more for c. It
// returns nil if that is the key of c.
func (m *callMemory) selectVictim(c *caller, byteCount int) (victim *caller) {
	signer := m.getSigner(c)
	signerBytes := signer.usedBytes + byteCount
	keyBytes := signer.bytesByKey[c.quota] + byteCount
	for _, other := range m.signers {
		if other.usedBytes > signerBytes {
			signer = other
			signerBytes = other.usedBytes
			keyBytes = 0
		}
	}
	var largestKey *quota
	for key, usedBytes := range signer.bytesByKey {
		if usedBytes > keyBytes {
			largestKey = key
			keyBytes = usedBytes
		}
	}
	if largestKey == nil {
		return nil
	}
	for call, usedBytes := range signer.bytesByCall {
		if call.quota == largestKey && (victim == nil || usedBytes > signer.bytesByCall[victim]) {
			victim = call
		}
	}
	return victim
}

// evictConnection closes the connection of victim, which ends every call on it.
func (m *callMemory) evictConnection(victim *caller) {
	for c := range m.getSigner(victim).bytesByCall {
		if c.connection == victim.connection {
			m.removeCall(c)
		}
	}
	go victim.closeConnection() // Close waits for the connection's readers, which may wait for m.mutex.
}
