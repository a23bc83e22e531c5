package ed25519batch

import (
	"crypto/sha512"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// fuzzRecordBytes describe one signature of FuzzConfirmAllMatchesLibrary.
const fuzzRecordBytes = 4

func deriveScalar(parts ...byte) *scalar.Scalar {
	digest := sha512.Sum512(parts)
	value, _ := scalar.NewFromBytesModOrderWide(digest[:])
	return value
}

// derivePoint returns an encoding of secret * B plus a point of small order. The high bits of selector choose the
// secret 0, for which they also choose the encodings that are not canonical.
func derivePoint(selector byte, seed ...byte) (secret *scalar.Scalar, encoded [32]byte) {
	if secret = deriveScalar(seed...); selector >= 0xc0 {
		secret = scalar.New()
	}
	p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
	encoded = encodePoint(p.Add(p, curve.EIGHT_TORSION[selector%8]))
	if selector >= 0xf0 {
		encoded = encodeInteger(new(big.Int).Add(prime, big.NewInt(int64(selector%2))))
	}
	if selector >= 0xe0 && selector&8 != 0 {
		encoded[31] ^= 0x80
	}
	return secret, encoded
}

// buildFuzzedChecks returns one check per record, which selects its key, its R and its fault. A fault changes s, R or
// the key of a valid signature, or changes s so that it cancels the change to the previous one.
func buildFuzzedChecks(records, message []byte) (checks []Check) {
	previousError := scalar.New()
	for record := range slices.Chunk(records[:len(records)/fuzzRecordBytes*fuzzRecordBytes], fuzzRecordBytes) {
		secret, key := derivePoint(record[0], record[0]/8)
		nonce, commitment := derivePoint(record[1], slices.Concat(record, message)...)
		fault, argument := record[2], record[3]
		response := deriveScalar(slices.Concat(commitment[:], key[:], message)...)
		response.Mul(response, secret).Add(response, nonce)
		switch fault {
		case 1:
			previousError = scalar.NewFromUint64(uint64(argument))
			response.Add(response, previousError)
		case 2:
			response.Sub(response, previousError)
		}
		encoded, _ := response.MarshalBinary()
		data := slices.Concat(key[:], commitment[:], encoded)
		if fault >= 3 && fault < 6 {
			data[int(fault-3)*32+int(argument/8)] ^= 1 << (argument % 8)
		}
		checks = append(checks, Check{(*[32]byte)(data), message, (*[64]byte)(data[32:])})
	}
	return checks
}

func FuzzConfirmAllMatchesLibrary(f *testing.F) {
	f.Add([]byte{0, 0, 1, 7, 0, 0, 2, 0}, []byte("errors that cancel under one key"))
	f.Add([]byte{0xf9, 0xe8, 0, 0, 0xc3, 0xf0, 0, 0, 13, 0xec, 0, 0}, []byte("points of small order"))
	f.Add([]byte{1, 2, 3, 255, 1, 2, 4, 255, 1, 2, 5, 255}, []byte("the highest bits"))
	f.Add(slices.Repeat([]byte{9, 5, 0, 0, 17, 6, 0, 0, 0xc1, 7, 0, 0}, 11), []byte("several groups of lanes"))
	verifiers := []*Verifier{{isPortable: true}, {}}
	f.Fuzz(func(t *testing.T, records, message []byte) {
		checks := buildFuzzedChecks(records[:min(len(records), 40*fuzzRecordBytes)], message)
		valid := slices.DeleteFunc(slices.Clone(checks), func(check Check) bool {
			return !ed25519.VerifyWithOptions(check.Key[:], check.Message, check.Signature[:], zip215Options)
		})
		for _, verifier := range verifiers {
			if !confirmChecks(verifier, valid...) || confirmChecks(verifier, checks...) != (len(valid) == len(checks)) {
				t.Fatalf("isPortable %t: ConfirmAll differs from the library, which accepts %d of %d signatures",
					verifier.isPortable, len(valid), len(checks))
			}
		}
	})
}

// Valid signatures always sum to the identity, so this test compares a sum that is another point. Its digits
// include those that a random coefficient rarely has.
func TestMultiscalarSumMatchesLibrary(t *testing.T) {
	skipIfUnsupported(t)
	random, sum := rand.New(rand.NewPCG(3, 4)), new(multiscalarSum)
	for iteration := range 300 {
		sum.resetSum()
		expected := curve.NewEdwardsPoint().Identity()
		for term := range iteration % 26 {
			_, encoded := derivePoint(byte(random.Uint32()), byte(iteration), byte(term))
			digits, weight, fill := make([]int8, digitCount), scalar.New(), random.IntN(17)
			for index := digitCount - 1; index >= 0; index-- {
				if iteration%2 == 0 {
					fill = random.IntN(17)
				}
				digits[index] = int8(fill - 8)
				weight.Mul(weight, scalar.NewFromUint64(16)).Add(weight, scalar.NewFromUint64(uint64(fill)))
				weight.Sub(weight, scalar.NewFromUint64(8))
			}
			p, _ := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&encoded))
			expected.Add(expected, p.Mul(p, weight))
			sum.addTerm(&vectorBackend{}.decodeKey(&encoded).split[0], digits)
		}
		actual, encoded := sum.finishSum(), encodePoint(expected.MulByCofactor(expected))
		reference, z := vectorBackend{}.decodeKey(&encoded).split[0], convertToInteger(actual.z)
		checkElement(t, "x", actual.x, new(big.Int).Mul(convertToInteger(reference.x), z))
		checkElement(t, "y", actual.y, new(big.Int).Mul(convertToInteger(reference.y), z))
	}
}

// Whoever can predict two coefficients can make two invalid signatures cancel.
func TestCoefficientsAreFreshAndFitTheDigits(t *testing.T) {
	const batchCount, checkCount = 64, 16
	check, e := signChecks(1, 1)[0], equationPool.Get().(*equation)
	seenCoefficients, unionOfBits := map[[scalar.ScalarSize]byte]bool{}, new(big.Int)
	for range batchCount {
		e.resetTerms(nil, checkCount)
		for index := range checkCount {
			e.addTerms(nil, check)
			encoded, _ := e.coefficients[index].MarshalBinary()
			seenCoefficients[[scalar.ScalarSize]byte(encoded)] = true
			slices.Reverse(encoded)
			unionOfBits.Or(unionOfBits, new(big.Int).SetBytes(encoded))
		}
	}
	if len(seenCoefficients) != batchCount*checkCount {
		t.Errorf("%d of %d coefficients are distinct", len(seenCoefficients), batchCount*checkCount)
	}
	if expected := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 126),
		big.NewInt(1)); unionOfBits.Cmp(expected) != 0 {
		t.Errorf("the coefficients use the bits %x; expected %x", unionOfBits, expected)
	}
}
