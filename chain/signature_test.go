package chain_test

import (
	"crypto/ed25519"
	"crypto/sha512"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
	"github.com/hdevalence/ed25519consensus"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
)

// decodePoint accepts non-canonical encodings, as ZIP-215 does.
func decodePoint(encoding chain.PublicKey) (*edwards25519.Point, error) {
	return new(edwards25519.Point).SetBytes(encoding[:])
}

func parseKey(text string) (key chain.PublicKey) {
	return *mustGet(&key, key.UnmarshalText([]byte(text)))
}

var orderEightPoint = mustGet(decodePoint(parseKey("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")))

// listEdgeEncodings returns the 8 torsion points and every encoding with y < 19, y = p-1 or y >= p,
// with both signs. That includes all non-canonical encodings, and some that are not points.
func listEdgeEncodings() (encodings []chain.PublicKey) {
	point := edwards25519.NewIdentityPoint()
	for range 8 {
		encodings = append(encodings, chain.PublicKey(point.Add(point, orderEightPoint).Bytes()))
	}
	for offset := range byte(20) {
		high := chain.PublicKey(slices.Repeat([]byte{0xff}, 32))
		high[0], high[31] = 0xec+offset, 0x7f
		for _, encoding := range []chain.PublicKey{{offset}, high} {
			for range 2 {
				if encoding[31] ^= 0x80; !slices.Contains(encodings, encoding) {
					encodings = append(encodings, encoding)
				}
			}
		}
	}
	return encodings
}

func hasSmallOrder(encoding chain.PublicKey) bool {
	point, err := decodePoint(encoding)
	return err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	return mustGet(edwards25519.NewScalar().SetUniformBytes(digest[:]))
}

// signWithTorsion returns a signature whose key and nonce point both have a component of order 8.
// It satisfies the cofactored equation; the cofactorless one fails for 7 of 8 messages.
func signWithTorsion(message []byte) chain.SignatureCheck {
	secret, nonce := hashToScalar([]byte("secret")), hashToScalar([]byte("nonce"), message)
	encodeWithTorsion := func(scalar *edwards25519.Scalar) []byte {
		point := new(edwards25519.Point).ScalarBaseMult(scalar)
		return point.Add(point, orderEightPoint).Bytes()
	}
	key, noncePoint := encodeWithTorsion(secret), encodeWithTorsion(nonce)
	response := edwards25519.NewScalar().MultiplyAdd(hashToScalar(noncePoint, key, message), secret, nonce)
	return chain.SignatureCheck{
		Key: chain.PublicKey(key), Message: message,
		Signature: chain.Signature(slices.Concat(noncePoint, response.Bytes())),
	}
}

// signWithNoncePoint returns a valid signature with a small-order noncePoint. The challenge covers
// the point's bytes as sent, so a verifier that encodes the point again computes another challenge.
func signWithNoncePoint(noncePoint chain.PublicKey) chain.SignatureCheck {
	secret, message := hashToScalar([]byte("secret")), []byte("message")
	key := new(edwards25519.Point).ScalarBaseMult(secret).Bytes()
	response := edwards25519.NewScalar().Multiply(hashToScalar(noncePoint[:], key, message), secret)
	return chain.SignatureCheck{
		Key: chain.PublicKey(key), Message: message,
		Signature: chain.Signature(slices.Concat(noncePoint[:], response.Bytes())),
	}
}

func signMessage(message string) chain.SignatureCheck {
	key := deriveKey(message)
	return chain.SignatureCheck{Key: key.GetPublicKey(), Message: []byte(message), Signature: key.Sign([]byte(message))}
}

// addGroupOrder returns check with S replaced by the equivalent non-canonical S + L.
func addGroupOrder(check chain.SignatureCheck) chain.SignatureCheck {
	groupOrder, _ := new(big.Int).SetString(
		"7237005577332262213973186563042994240857116359379907606001950938285454250989", 10)
	scalar := check.Signature[32:]
	slices.Reverse(scalar)
	groupOrder.Add(groupOrder, new(big.Int).SetBytes(scalar)).FillBytes(scalar)
	slices.Reverse(scalar)
	return check
}

// signWithZeroScalar returns the signature (noncePoint, 0), valid if both points have small order.
func signWithZeroScalar(key, noncePoint chain.PublicKey) chain.SignatureCheck {
	check := chain.SignatureCheck{Key: key, Message: []byte("Zcash")}
	copy(check.Signature[:], noncePoint[:])
	return check
}

func verifyWithReference(check chain.SignatureCheck) bool {
	return ed25519consensus.Verify(check.Key[:], check.Message, check.Signature[:])
}

// listEdgeChecks returns edge cases, split by the verdict of the reference implementation.
func listEdgeChecks() (valid, invalid []chain.SignatureCheck) {
	var checks []chain.SignatureCheck
	encodings := listEdgeEncodings()
	for _, key := range encodings {
		checks = append(checks, signWithNoncePoint(key))
		for _, noncePoint := range encodings {
			if hasSmallOrder(key) || hasSmallOrder(noncePoint) {
				checks = append(checks, signWithZeroScalar(key, noncePoint))
			}
		}
	}
	for index := range 32 {
		ordinary := signMessage(fmt.Sprint(index))
		checks = append(checks, ordinary, addGroupOrder(ordinary), signWithTorsion(ordinary.Message))
	}
	for _, check := range checks {
		if verifyWithReference(check) {
			valid = append(valid, check)
		} else {
			invalid = append(invalid, check)
		}
	}
	return valid, invalid
}

func TestVerifierAgreesWithReferenceSinglyAndInBatches(t *testing.T) {
	valid, invalid := listEdgeChecks()
	require.Len(t, valid, 14*14+14+2*32,
		"the 196 cases of ZIP-215, 14 small-order nonce points, and the ordinary and torsion signatures")
	for expected, checks := range map[bool][]chain.SignatureCheck{true: valid, false: invalid} {
		require.Equal(t, slices.Repeat([]bool{expected}, len(checks)), verifier.VerifyEach(checks))
		require.Equal(t, expected, chain.VerifyAllInOnePass(verifier, checks...))
		for _, check := range checks {
			require.Equal(t, expected, chain.VerifyAll(verifier, check), "%x", check)
			require.Equal(t, expected, chain.VerifyAllInOnePass(verifier, check), "%x", check)
			require.Equal(t, expected, chain.VerifyAllInOnePass(verifier, valid[len(valid)-2], check), "%x", check)
			require.Equal(t, []bool{true, expected},
				verifier.VerifyEach([]chain.SignatureCheck{valid[len(valid)-2], check}), "%x", check)
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		var expected []bool
		checks := rapid.SliceOf(rapid.OneOf(rapid.SampledFrom(valid), rapid.SampledFrom(invalid))).Draw(t, "checks")
		for _, check := range checks {
			expected = append(expected, verifyWithReference(check))
		}
		require.Equal(t, expected, verifier.VerifyEach(checks))
		require.Equal(t, !slices.Contains(expected, false), chain.VerifyAllInOnePass(verifier, checks...))
	})
}

// Without random coefficients, opposite errors in two scalars would cancel in the batch equation.
func TestBatchRefusesSignaturesWhoseErrorsCancel(t *testing.T) {
	checks := []chain.SignatureCheck{signMessage("first"), signMessage("second")}
	difference := hashToScalar([]byte("difference"))
	for index := range checks {
		scalar := mustGet(edwards25519.NewScalar().SetCanonicalBytes(checks[index].Signature[32:]))
		copy(checks[index].Signature[32:], scalar.Add(scalar, difference.Negate(difference)).Bytes())
	}
	require.Equal(t, []bool{false, false}, verifier.VerifyEach(checks))
	require.False(t, chain.VerifyAllInOnePass(verifier, checks...))
}

func TestValidateRefusesExactlyTheSmallOrderKeys(t *testing.T) {
	for _, key := range append(listEdgeEncodings(), deriveKey("ordinary").GetPublicKey()) {
		require.Equal(t, hasSmallOrder(key), key.Validate() != nil, key)
	}
}

func TestVerifierIsCorrectUnderConcurrentCacheEviction(t *testing.T) {
	var group sync.WaitGroup
	shared, valid := new(chain.Ed25519Verifier), signMessage("valid")
	results := make([][]bool, 4)
	for worker := range results {
		group.Go(func() {
			for index := range 1100 {
				other := valid
				other.Key = deriveKey(fmt.Sprint(worker, index)).GetPublicKey()
				results[worker] = append(results[worker], shared.VerifyEach([]chain.SignatureCheck{valid, other})...)
			}
		})
	}
	group.Wait()
	require.Equal(t, slices.Repeat([]bool{true, false}, 4*1100), slices.Concat(results...))
}

func TestSignatureEqualsStandardLibrarySignature(t *testing.T) {
	key := chain.GeneratePrivateKey()
	seed, signature := key.GetSeed(), key.Sign([]byte("message"))
	require.Equal(t, ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), []byte("message")), signature[:])
}

func TestFormattingPrivateKeyPrintsOnlyPublicKey(t *testing.T) {
	key := deriveKey("secret")
	for _, verb := range []string{"%v", "%+v", "%#v", "%s", "%d", "%x"} {
		require.Equal(t, "private key of "+key.GetPublicKey().String(), fmt.Sprintf(verb, key))
		require.Equal(t, "private key of "+key.GetPublicKey().String(), fmt.Sprintf(verb, *key))
	}
}

func FuzzVerifierAgreesWithReference(f *testing.F) {
	ordinary := signMessage("ordinary")
	for _, check := range []chain.SignatureCheck{
		ordinary, signWithTorsion(nil), signWithZeroScalar(chain.PublicKey{}, chain.PublicKey{1}),
	} {
		f.Add(slices.Concat(check.Key[:], check.Signature[:], check.Message))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(slices.Clone(data), make([]byte, max(0, 96-len(data)))...)
		check := chain.SignatureCheck{
			Key: chain.PublicKey(data), Signature: chain.Signature(data[32:]), Message: data[96:],
		}
		expected := verifyWithReference(check)
		require.Equal(t, expected, chain.VerifyAll(verifier, check))
		require.Equal(t, []bool{expected, true}, verifier.VerifyEach([]chain.SignatureCheck{check, ordinary}))
	})
}
