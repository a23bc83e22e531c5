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
	// maxCachedKeys bounds the key cache of a Verifier; an entry takes about 400 bytes.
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

// splitPoint is P and 2^128 P, which turn a full scalar into two of half the length.
type splitPoint [2]lanePoint

// Verifier caches decoded keys. The zero value is ready for use and safe for concurrent use.
type Verifier struct {
	mutex sync.Mutex
	keys  map[[32]byte]*splitPoint
}

// weightedKey is a key and the sum of its signatures' coefficient * challenge.
type weightedKey struct {
	point  *splitPoint
	weight scalar.Scalar
}

// workspace is the memory of one verification.
type workspace struct {
	multiscalarSum
	decoded    point
	keys       []weightedKey
	keyIndexes map[*splitPoint]int
	hashInput  []byte
	randomness []byte
}

var workspacePool = sync.Pool{New: func() any { return &workspace{keyIndexes: map[*splitPoint]int{}} }}

var getBasePoint = sync.OnceValue(func() *splitPoint {
	return new(workspace).decodeKey((*[32]byte)(curve.ED25519_BASEPOINT_COMPRESSED))
})

// ConfirmAll returns true only if all checkCount checks are valid under ZIP-215. It returns false if one is invalid,
// or if IsSupported is false.
//
// With random coefficients z it tests 8 (sum of z R + sum of (z h) A - (sum of z s) B) = 0.
func (v *Verifier) ConfirmAll(checkCount int, getCheck func(index int) Check) bool {
	if !IsSupported() {
		return false
	}
	w := workspacePool.Get().(*workspace)
	defer workspacePool.Put(w)
	w.resetSum()
	clear(w.keyIndexes)
	w.keys = append(w.keys[:0], weightedKey{point: getBasePoint()})
	w.randomness = slices.Grow(w.randomness[:0], checkCount*coefficientBytes)[:checkCount*coefficientBytes]
	_, _ = rand.Read(w.randomness) // crypto/rand.Read never returns an error.
	for start := 0; start < checkCount; start += laneCount {
		var commitments [laneCount]*[32]byte
		var digits [laneCount][2 * digitCount]int8
		count := min(laneCount, checkCount-start)
		for lane := range count {
			check := getCheck(start + lane)
			coefficient := buildCoefficient(w.randomness[(start+lane)*coefficientBytes:])
			if key := v.findKey(w, check.Key); key == nil || !w.addWeights(key, check, &coefficient) {
				return false
			}
			commitments[lane], digits[lane] = (*[32]byte)(check.Signature[:32]), coefficient.ToRadix16()
		}
		if !w.decodePoints(&w.decoded, commitments[:count]) {
			return false
		}
		for lane := range count {
			commitment := w.decoded.getLane(lane)
			w.addTerm(term{&commitment, digits[lane][:]})
		}
	}
	base := &w.keys[0].weight
	base.Neg(base)
	for index := range w.keys {
		key := &w.keys[index]
		digits := key.weight.ToRadix16()
		w.addTerm(term{&key.point[0], digits[:digitCount]})
		w.addTerm(term{&key.point[1], digits[digitCount:]})
	}
	sum := w.finishSum()
	return sum.isIdentity()
}

func buildCoefficient(randomness []byte) (coefficient scalar.Scalar) {
	var encoded [scalar.ScalarSize]byte
	copy(encoded[:coefficientBytes], randomness)
	encoded[coefficientBytes-1] &= coefficientTopMask
	_, _ = coefficient.SetBits(encoded[:]) // It fails only for another length.
	return coefficient
}

// addWeights adds the scalars of check to those of key and of the base point. It reports whether s is canonical.
func (w *workspace) addWeights(key *splitPoint, check Check, coefficient *scalar.Scalar) bool {
	var response, challenge scalar.Scalar
	if !scalar.ScMinimalVartime(check.Signature[32:]) {
		return false
	}
	w.hashInput = append(append(append(w.hashInput[:0], check.Signature[:32]...), check.Key[:]...), check.Message...)
	digest := sha512.Sum512(w.hashInput)
	// Both fail only for another length.
	_, _ = response.SetBits(check.Signature[32:])
	_, _ = challenge.SetBytesModOrderWide(digest[:])
	index, isKnown := w.keyIndexes[key]
	if !isKnown {
		index = len(w.keys)
		w.keyIndexes[key], w.keys = index, append(w.keys, weightedKey{point: key})
	}
	base, weight := &w.keys[0].weight, &w.keys[index].weight
	base.Add(base, response.Mul(&response, coefficient))
	weight.Add(weight, challenge.Mul(&challenge, coefficient))
	return true
}

// findKey returns nil if encoded is not a curve point.
func (v *Verifier) findKey(w *workspace, encoded *[32]byte) *splitPoint {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	key := v.keys[*encoded]
	if key != nil {
		return key
	}
	if key = w.decodeKey(encoded); key == nil {
		return nil
	}
	if v.keys == nil || len(v.keys) >= maxCachedKeys {
		v.keys = make(map[[32]byte]*splitPoint)
	}
	v.keys[*encoded] = key
	return key
}

func (w *workspace) decodeKey(encoded *[32]byte) *splitPoint {
	if !w.decodePoints(&w.decoded, []*[32]byte{encoded}) {
		return nil
	}
	low := w.decoded.getLane(0)
	w.doublePoint(&w.decoded, digitCount*digitBits)
	return &splitPoint{low, w.decoded.getLane(0)}
}
