// Package ed25519table verifies the Ed25519 signatures of frequently used keys with tables of their multiples. A check
// then needs no doubling and no square root, which are most of the cost of a small batch.
//
// It only ever confirms a signature, if sB - hA has exactly the encoding R. That implies validity under ZIP-215. The
// general verifier decides every other signature. An error in the field arithmetic yields an arbitrary point, and so
// costs only time. One in the equation, such as a dropped term, could confirm a forgery; the tests exclude that.
// All inputs are public, and nothing here runs in constant time.
// journal/decisions/consensus/key-tables.md has the measurements.
package ed25519table

import (
	"crypto/sha512"
	"math"
	"slices"
	"sync"

	"filippo.io/edwards25519"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/ed25519batch"
)

const (
	// A key gets a table after minValidCount valid signatures, which have cost more than the table.
	minValidCount = 64
	// maxTableCount tables take 40 MiB. One is replaced only after maxIdleCallCount calls without its key.
	maxTableCount, maxIdleCallCount = 320, 1 << 15
	// maxCountedKeys bounds the keys without a table whose signatures are counted.
	maxCountedKeys = 4096
	// Above maxChecksWithIFMA signatures in a call, the vector code of the general verifier is faster.
	maxChecksWithIFMA = 2
)

// Verifier is a chain.Verifier that is safe for concurrent use.
type Verifier struct {
	// Ed25519Verifier is the general verifier.
	chain.Ed25519Verifier
	// maxCheckCount is the size of the largest call that uses tables.
	maxCheckCount int

	mutex       sync.Mutex
	tables      map[chain.PublicKey]*keyTable
	validCounts map[chain.PublicKey]int
	callCount   uint64
}

// keyTable is the table of a negated public key.
type keyTable struct {
	*table
	// lastCall is Verifier.callCount at the last use.
	lastCall uint64
}

// New returns a Verifier without tables.
func New() *Verifier {
	v := &Verifier{
		maxCheckCount: math.MaxInt, tables: map[chain.PublicKey]*keyTable{}, validCounts: map[chain.PublicKey]int{},
	}
	if ed25519batch.IsVectorized() {
		v.maxCheckCount = maxChecksWithIFMA
	}
	return v
}

// VerifyEach implements chain.Verifier.
func (v *Verifier) VerifyEach(checks []chain.SignatureCheck) []bool {
	if len(checks) == 0 || len(checks) > v.maxCheckCount {
		return v.Ed25519Verifier.VerifyEach(checks)
	}
	validity := v.confirmChecks(checks)
	var remaining []chain.SignatureCheck
	for index, isConfirmed := range validity {
		if !isConfirmed {
			remaining = append(remaining, checks[index])
		}
	}
	if len(remaining) == 0 {
		return validity
	}
	results := v.Ed25519Verifier.VerifyEach(remaining)
	if key, isDue := v.countValidChecks(remaining, results); isDue {
		v.addTable(key)
	}
	for index, isConfirmed := range validity {
		if !isConfirmed {
			validity[index] = results[0]
			results = results[1:]
		}
	}
	return validity
}

// workspace holds the buffers of one call.
type workspace struct {
	tables    []*table
	terms     []term
	hashInput []byte
	// commitments holds sB - hA for the checks at checkIndexes.
	commitments  []point
	checkIndexes []int
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// confirmChecks returns true for the checks whose key has a table, and that satisfy the equation without the cofactor.
func (v *Verifier) confirmChecks(checks []chain.SignatureCheck) []bool {
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	w.tables = v.appendTables(w.tables[:0], checks)
	w.commitments = w.commitments[:0]
	w.checkIndexes = w.checkIndexes[:0]
	for index, negatedKey := range w.tables {
		if negatedKey != nil && w.appendCommitment(&checks[index], negatedKey) {
			w.checkIndexes = append(w.checkIndexes, index)
		}
	}
	isConfirmed := make([]bool, len(checks))
	if len(w.commitments) > 0 {
		convertToAffine(w.commitments)
	}
	for position, index := range w.checkIndexes {
		isConfirmed[index] = w.commitments[position].hasEncoding([32]byte(checks[index].Signature[:32]))
	}
	return isConfirmed
}

// appendCommitment appends nothing, and returns false, if the signature's s is not below the group order.
func (w *workspace) appendCommitment(check *chain.SignatureCheck, negatedKey *table) bool {
	var response, challenge edwards25519.Scalar
	if _, err := response.SetCanonicalBytes(check.Signature[32:]); err != nil {
		return false
	}
	w.terms = getBaseTable().appendTerms(w.terms[:0], &response)
	w.hashInput = append(append(append(w.hashInput[:0], check.Signature[:32]...), check.Key[:]...), check.Message...)
	digest := sha512.Sum512(w.hashInput)
	_, _ = challenge.SetUniformBytes(digest[:]) // It fails only for another length.
	w.terms = negatedKey.appendTerms(w.terms, &challenge)
	w.commitments = append(w.commitments, point{})
	w.commitments[len(w.commitments)-1].setSum(w.terms)
	return true
}

// appendTables appends the table of each check's key, or nil.
func (v *Verifier) appendTables(tables []*table, checks []chain.SignatureCheck) []*table {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.callCount++
	tables = slices.Grow(tables, len(checks))
	for index := range checks {
		var found *table
		if entry := v.tables[checks[index].Key]; entry != nil {
			entry.lastCall = v.callCount
			found = entry.table
		}
		tables = append(tables, found)
	}
	return tables
}

// countValidChecks returns a key that is due for a table. One per call bounds the caller's delay.
func (v *Verifier) countValidChecks(checks []chain.SignatureCheck, validity []bool) (key chain.PublicKey, isDue bool) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index, isValid := range validity {
		candidate := checks[index].Key
		if !isValid || v.tables[candidate] != nil {
			continue
		}
		if len(v.validCounts) >= maxCountedKeys {
			clear(v.validCounts)
		}
		if v.validCounts[candidate]++; v.validCounts[candidate] >= minValidCount && !isDue {
			key = candidate
			isDue = true
		}
	}
	if !isDue {
		return key, false
	}
	delete(v.validCounts, key)
	return key, v.ensureCapacity()
}

// ensureCapacity reports whether a further table fits, after removing an idle one if necessary.
func (v *Verifier) ensureCapacity() bool {
	if len(v.tables) < maxTableCount {
		return true
	}
	for key, entry := range v.tables {
		if v.callCount-entry.lastCall > maxIdleCallCount {
			delete(v.tables, key)
			return true
		}
	}
	return false
}

func (v *Verifier) addTable(key chain.PublicKey) {
	decoded, err := new(edwards25519.Point).SetBytes(key[:])
	if err != nil {
		return
	}
	built := buildTable(decoded.Negate(decoded), keyDigitBits)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.ensureCapacity() {
		v.tables[key] = &keyTable{table: built, lastCall: v.callCount}
	}
}
