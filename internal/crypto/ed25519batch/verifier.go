package ed25519batch

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	// maxCachedKeys bounds the key cache of a Verifier; an entry takes 0.4 KB with IFMA and 1.5 KB without.
	maxCachedKeys = 4096
	// A coefficient has 126 random bits, so that its signed digits fit in digitCount. A batch with an invalid
	// signature passes with probability 2^-126, which equals the security level of the curve.
	coefficientBytes, coefficientTopMask = 16, 0x3f
)

// Check is one signature to verify.
type Check struct {
	Key       *[32]byte
	Message   []byte
	Signature *[64]byte
}

// decodedKey is a public key or the base point, in the form that one backend uses.
type decodedKey struct {
	split    splitPoint
	expanded *curve.ExpandedEdwardsPoint
}

// equation is the left side of 8 (sum of z R + sum of (z h) A - (sum of z s) B) = 0, for random coefficients z.
// Signatures under one key share its term.
type equation struct {
	commitments  []*[32]byte // R, still encoded.
	coefficients []scalar.Scalar
	keys         []*decodedKey // B, and then each A.
	weights      []scalar.Scalar

	keyIndexes map[*decodedKey]int
	hashInput  []byte
	randomness []byte
}

// backend is the curve arithmetic.
type backend interface {
	// decodeKey returns nil if encoded is not a curve point.
	decodeKey(encoded *[32]byte) *decodedKey
	// checkEquation returns false if a commitment is not a curve point.
	checkEquation(e *equation) bool
}

var equationPool = sync.Pool{New: func() any { return &equation{keyIndexes: map[*decodedKey]int{}} }}

// Verifier caches decoded keys. The zero value is ready for use and safe for concurrent use.
type Verifier struct {
	// isPortable selects portableBackend even where the processor has IFMA.
	isPortable bool

	mutex sync.Mutex
	keys  map[[32]byte]*decodedKey
}

// IsVectorized reports whether this processor runs the vector code.
func IsVectorized() bool { return hasIFMA() }

func (v *Verifier) getBackend() backend {
	if v.isPortable || !hasIFMA() {
		return portableBackend{}
	}
	return vectorBackend{}
}

// ConfirmAll reports whether all checkCount checks are valid under ZIP-215.
func (v *Verifier) ConfirmAll(checkCount int, getCheck func(index int) Check) bool {
	e := equationPool.Get().(*equation)
	defer equationPool.Put(e)
	e.resetTerms(v.findKey((*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED)), checkCount)
	for index := range checkCount {
		check := getCheck(index)
		key := v.findKey(check.Key)
		if key == nil || !scalar.ScMinimalVartime(check.Signature[32:]) {
			return false
		}
		e.addTerms(key, check)
	}
	return v.getBackend().checkEquation(e)
}

// findKey returns nil if encoded is not a curve point.
func (v *Verifier) findKey(encoded *[32]byte) *decodedKey {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	key := v.keys[*encoded]
	if key != nil {
		return key
	}
	if key = v.getBackend().decodeKey(encoded); key == nil {
		return nil
	}
	if v.keys == nil || len(v.keys) >= maxCachedKeys {
		v.keys = make(map[[32]byte]*decodedKey)
	}
	v.keys[*encoded] = key
	return key
}

func (e *equation) resetTerms(basePoint *decodedKey, checkCount int) {
	clear(e.keyIndexes)
	e.commitments, e.coefficients = e.commitments[:0], e.coefficients[:0]
	e.keys, e.weights = append(e.keys[:0], basePoint), append(e.weights[:0], scalar.Scalar{})
	e.randomness = slices.Grow(e.randomness[:0], checkCount*coefficientBytes)[:checkCount*coefficientBytes]
	_, _ = rand.Read(e.randomness) // crypto/rand.Read never returns an error.
}

func (e *equation) addTerms(key *decodedKey, check Check) {
	var encodedCoefficient [scalar.ScalarSize]byte
	copy(encodedCoefficient[:coefficientBytes], e.randomness[len(e.coefficients)*coefficientBytes:])
	encodedCoefficient[coefficientBytes-1] &= coefficientTopMask
	commitment := (*[32]byte)(check.Signature[:32])
	e.hashInput = append(append(append(e.hashInput[:0], commitment[:]...), check.Key[:]...), check.Message...)
	digest := sha512.Sum512(e.hashInput)

	// These calls fail only for another length.
	var coefficient, response, challenge scalar.Scalar
	_, _ = coefficient.SetBits(encodedCoefficient[:])
	_, _ = response.SetBits(check.Signature[32:])
	_, _ = challenge.SetBytesModOrderWide(digest[:])

	index, isKnown := e.keyIndexes[key]
	if !isKnown {
		index = len(e.keys)
		e.keyIndexes[key], e.keys, e.weights = index, append(e.keys, key), append(e.weights, scalar.Scalar{})
	}
	e.commitments, e.coefficients = append(e.commitments, commitment), append(e.coefficients, coefficient)
	e.weights[0].Sub(&e.weights[0], response.Mul(&response, &coefficient))
	e.weights[index].Add(&e.weights[index], challenge.Mul(&challenge, &coefficient))
}
