package ed25519batch

import (
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

var zip215Options = &ed25519.Options{Verify: ed25519.VerifyOptionsZIP_215}

func signChecks(checkCount, keyCount int) (checks []Check) {
	for index := range checkCount {
		key := ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", index%keyCount))
		message := fmt.Appendf(nil, "%64d", index)
		checks = append(checks, Check{(*[32]byte)(key[32:]), message, (*[64]byte)(ed25519.Sign(key, message))})
	}
	return checks
}

func confirmChecks(verifier *Verifier, checks ...Check) bool {
	return verifier.ConfirmAll(len(checks), func(index int) Check { return checks[index] })
}

// compareWithLibrary puts check among valid ones, and returns its validity.
func compareWithLibrary(t *testing.T, verifier *Verifier, check Check, valid []Check, index int) bool {
	t.Helper()
	expected := ed25519.VerifyWithOptions(check.Key[:], check.Message, check.Signature[:], zip215Options)
	if actual := confirmChecks(verifier, slices.Insert(slices.Clone(valid), index, check)...); actual != expected {
		t.Fatalf("key %x, signature %x at index %d of %d: confirmed is %t; expected %t",
			check.Key, check.Signature, index, len(valid)+1, actual, expected)
	}
	return expected
}

func encodeInteger(value *big.Int) (encoded [32]byte) {
	slices.Reverse(value.FillBytes(encoded[:]))
	return encoded
}

func encodePoint(p *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(p)
}

func TestBackendsFollowZIP215(t *testing.T) {
	for name, check := range map[string]func(*testing.T, *Verifier){
		"EveryBatchSizeAndIndexIsChecked":                     checkEveryBatchSizeAndIndexIsChecked,
		"EveryBitOfKeyAndSignatureIsChecked":                  checkEveryBitOfKeyAndSignatureIsChecked,
		"SmallOrderAndNonCanonicalPointsFollowZIP215":         checkSmallOrderAndNonCanonicalPointsFollowZIP215,
		"MixedOrderPointsAreValid":                            checkMixedOrderPointsAreValid,
		"UnreducedResponseAndCancellingErrorsAreNotConfirmed": checkUnreducedResponseAndCancellingErrorsAreNotConfirmed,
	} {
		t.Run(name+"/portable", func(t *testing.T) { check(t, &Verifier{isPortable: true}) })
		t.Run(name+"/vector", func(t *testing.T) {
			skipIfUnsupported(t)
			check(t, new(Verifier))
		})
	}
}

func checkEveryBatchSizeAndIndexIsChecked(t *testing.T, verifier *Verifier) {
	for _, keyCount := range []int{1, 5, 40} {
		valid := signChecks(34, keyCount)
		for count := range len(valid) {
			if !confirmChecks(verifier, valid[:count]...) {
				t.Fatalf("%d valid signatures of %d keys are not confirmed", count, keyCount)
			}
			for index := range count + 1 {
				tampered := Check{valid[count].Key, []byte("other message"), valid[count].Signature}
				compareWithLibrary(t, verifier, tampered, valid[:count], index)
			}
		}
	}
}

func checkEveryBitOfKeyAndSignatureIsChecked(t *testing.T, verifier *Verifier) {
	valid := signChecks(10, 10)
	for bit := range 96 * 8 {
		data := slices.Concat(valid[0].Key[:], valid[0].Signature[:])
		data[bit/8] ^= 1 << (bit % 8)
		tampered := Check{(*[32]byte)(data), valid[0].Message, (*[64]byte)(data[32:])}
		if compareWithLibrary(t, verifier, tampered, valid, bit%len(valid)) {
			t.Fatalf("the signature is valid with bit %d flipped", bit)
		}
	}
}

// With s = 0, a signature is valid exactly if the key and R have small order, in any encoding.
func checkSmallOrderAndNonCanonicalPointsFollowZIP215(t *testing.T, verifier *Verifier) {
	var encodings [][32]byte
	for _, torsion := range curve.EIGHT_TORSION {
		encodings = append(encodings, encodePoint(torsion))
	}
	for offset := int64(-1); offset < 19; offset++ {
		encodings = append(encodings, encodeInteger(new(big.Int).Add(prime, big.NewInt(offset))))
	}
	for _, encoded := range slices.Clone(encodings) {
		encoded[31] ^= 0x80
		encodings = append(encodings, encoded)
	}
	valid, validPairs := signChecks(2, 2), map[[2][32]byte]bool{}
	for _, key := range encodings {
		for _, commitment := range encodings {
			signature := (*[64]byte)(slices.Concat(commitment[:], make([]byte, 32)))
			if compareWithLibrary(t, verifier, Check{&key, nil, signature}, valid, 1) {
				validPairs[[2][32]byte{key, commitment}] = true
			}
		}
	}
	if len(validPairs) != 14*14 {
		t.Errorf("%d pairs are valid; expected the 196 of ZIP-215", len(validPairs))
	}
}

func checkMixedOrderPointsAreValid(t *testing.T, verifier *Verifier) {
	random, valid := rand.NewChaCha8([32]byte{}), signChecks(9, 3)
	generatePair := func(torsion *curve.EdwardsPoint) (*scalar.Scalar, [32]byte) {
		secret, _ := scalar.New().SetRandom(random)
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, secret)
		return secret, encodePoint(p.Add(p, torsion))
	}
	for index := range 64 {
		secret, key := generatePair(curve.EIGHT_TORSION[index/8])
		nonce, commitment := generatePair(curve.EIGHT_TORSION[index%8])
		digest := sha512.Sum512(slices.Concat(commitment[:], key[:]))
		response, _ := scalar.NewFromBytesModOrderWide(digest[:])
		encoded, _ := response.Mul(response, secret).Add(response, nonce).MarshalBinary()
		check := Check{&key, nil, (*[64]byte)(slices.Concat(commitment[:], encoded))}
		if !compareWithLibrary(t, verifier, check, valid, index%len(valid)) {
			t.Fatalf("the signature with torsion components %d and %d is invalid", index/8, index%8)
		}
	}
}

func addToResponse(check Check, delta *big.Int) Check {
	encoded := slices.Clone(check.Signature[32:])
	slices.Reverse(encoded)
	response := encodeInteger(new(big.Int).Add(new(big.Int).SetBytes(encoded), delta))
	check.Signature = (*[64]byte)(slices.Concat(check.Signature[:32], response[:]))
	return check
}

func checkUnreducedResponseAndCancellingErrorsAreNotConfirmed(t *testing.T, verifier *Verifier) {
	valid := signChecks(2, 1)
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	if confirmChecks(verifier, addToResponse(valid[0], order), valid[1]) {
		t.Error("a batch with s + the group order is confirmed")
	}
	if confirmChecks(verifier, addToResponse(valid[0], big.NewInt(1)), addToResponse(valid[1], big.NewInt(-1))) {
		t.Error("a batch with s + 1 and s - 1 is confirmed")
	}
}

func verifyWithLibrary(keys []*ed25519.ExpandedPublicKey, checks []Check) bool {
	batch := ed25519.NewBatchVerifierWithCapacity(len(checks))
	for index, check := range checks {
		batch.AddExpandedWithOptions(keys[index], check.Message, check.Signature[:], zip215Options)
	}
	return batch.VerifyBatchOnly(nil)
}

func BenchmarkConfirmAll(b *testing.B) {
	for _, size := range [][2]int{{2, 2}, {4, 4}, {48, 16}, {81, 81}, {256, 90}} {
		checks, portable, fastest := signChecks(size[0], size[1]), &Verifier{isPortable: true}, new(Verifier)
		keys := make([]*ed25519.ExpandedPublicKey, len(checks))
		for index, check := range checks {
			keys[index], _ = ed25519.NewExpandedPublicKey(check.Key[:])
		}
		measureVariant := func(name string, confirm func() bool) {
			b.Run(fmt.Sprintf("signatures=%d,keys=%d/%s", size[0], size[1], name), func(b *testing.B) {
				for b.Loop() {
					if !confirm() {
						b.Fatal("valid signatures are not confirmed")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(checks)), "ns/signature")
			})
		}
		measureVariant("library", func() bool { return verifyWithLibrary(keys, checks) })
		measureVariant("portable", func() bool { return confirmChecks(portable, checks...) })
		if hasIFMA() {
			measureVariant("vector", func() bool { return confirmChecks(fastest, checks...) })
		}
	}
}
