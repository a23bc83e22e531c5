package ed25519table

import (
	"crypto/sha512"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

// newUnlimitedVerifier uses tables for calls of any size, on every processor.
func newUnlimitedVerifier() *Verifier {
	v := New()
	v.maxCheckCount = math.MaxInt
	return v
}

func hashToScalar(parts ...[]byte) *edwards25519.Scalar {
	digest := sha512.Sum512(slices.Concat(parts...))
	value, _ := edwards25519.NewScalar().SetUniformBytes(digest[:])
	return value
}

func encodeInteger(value *big.Int) []byte {
	encoded := value.FillBytes(make([]byte, 32))
	slices.Reverse(encoded)
	return encoded
}

func decodeInteger(encoded []byte) *big.Int {
	reversed := slices.Clone(encoded)
	slices.Reverse(reversed)
	return new(big.Int).SetBytes(reversed)
}

var groupOrder, _ = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)

// encodeWithTorsion returns the encoding of secret * B plus the point of small order at torsionIndex.
func encodeWithTorsion(secret *edwards25519.Scalar, torsionIndex int) []byte {
	encoded, _ := curve.EIGHT_TORSION[torsionIndex].MarshalBinary()
	torsion, _ := new(edwards25519.Point).SetBytes(encoded)
	return torsion.Add(torsion, new(edwards25519.Point).ScalarBaseMult(secret)).Bytes()
}

// signWithPoints returns a check that is valid under ZIP-215 if key and commitment are secret * B and nonce * B, apart
// from components of small order.
func signWithPoints(key, commitment, message []byte, secret, nonce *edwards25519.Scalar) chain.SignatureCheck {
	response := edwards25519.NewScalar().MultiplyAdd(hashToScalar(commitment, key, message), secret, nonce)
	signature := chain.Signature(slices.Concat(commitment, response.Bytes()))
	return chain.SignatureCheck{Key: chain.PublicKey(key), Message: message, Signature: signature}
}

func signMessage(keyIndex, messageIndex int) chain.SignatureCheck {
	key := chain.NewPrivateKey([32]byte{byte(keyIndex), byte(keyIndex >> 8)})
	message := fmt.Appendf(nil, "message %d", messageIndex)
	return chain.SignatureCheck{Key: key.GetPublicKey(), Message: message, Signature: key.Sign(message)}
}

func TestSumOfTermsEqualsScalarMultiplication(t *testing.T) {
	factors := []*edwards25519.Scalar{edwards25519.NewScalar()}
	addFactor := func(value *big.Int) {
		factor, err := edwards25519.NewScalar().SetCanonicalBytes(encodeInteger(value.Mod(value, groupOrder)))
		require.NoError(t, err)
		factors = append(factors, factor, edwards25519.NewScalar().Negate(factor))
	}
	for bit := range uint(253) {
		addFactor(new(big.Int).Lsh(big.NewInt(1), bit))
		addFactor(new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), bit), big.NewInt(1)))
		factors = append(factors, hashToScalar([]byte{byte(bit)}))
	}
	origin, err := new(edwards25519.Point).SetBytes(encodeWithTorsion(hashToScalar(), 1))
	require.NoError(t, err)
	for _, digitBits := range []int{keyDigitBits, baseDigitBits} {
		multiples, sums := buildTable(origin, digitBits), make([]point, len(factors))
		for index, factor := range factors {
			sums[index].setSum(multiples.appendTerms(nil, factor))
		}
		convertToAffine(sums)
		for index, factor := range factors {
			expected := [32]byte(new(edwards25519.Point).ScalarMult(factor, origin).Bytes())
			require.True(t, sums[index].hasEncoding(expected), "digitBits %d, factor %x", digitBits, factor.Bytes())
			expected[31] ^= 0x80
			require.False(t, sums[index].hasEncoding(expected))
		}
	}
	zeros := make([]point, 1)
	convertToAffine(zeros)
	require.False(t, zeros[0].hasEncoding([32]byte{}))
}

func TestTablesConfirmHonestSignaturesAndNoChangedOne(t *testing.T) {
	v, valid, other := newUnlimitedVerifier(), signMessage(1, 1), signMessage(2, 1)
	v.addTable(valid.Key)
	v.addTable(other.Key)
	wrongKey, wrongMessage, unreduced := valid, valid, valid
	wrongKey.Key = other.Key
	wrongMessage.Message = []byte("message 2")
	response := decodeInteger(valid.Signature[32:])
	copy(unreduced.Signature[32:], encodeInteger(response.Add(response, groupOrder)))
	invalid := []chain.SignatureCheck{wrongKey, wrongMessage, unreduced, {Key: valid.Key}}
	for bit := range 8 * len(valid.Signature) {
		flipped := valid
		flipped.Signature[bit/8] ^= 1 << (bit % 8)
		invalid = append(invalid, flipped)
	}
	for _, check := range invalid {
		checks := []chain.SignatureCheck{valid, check, signMessage(3, 1), other}
		require.Equal(t, []bool{true, false, false, true}, v.confirmChecks(checks), "%x", check.Signature)
	}
}

func TestVerifierAgreesWithTheGeneralOneOnPointsOfMixedAndSmallOrder(t *testing.T) {
	v, random, zero := newUnlimitedVerifier(), rand.New(rand.NewPCG(1, 2)), edwards25519.NewScalar()
	// These encode the identity, with y = p + 1 and with the sign bit of x = 0.
	unreduced := encodeInteger(new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), 255), big.NewInt(18)))
	negativeZero := slices.Concat([]byte{1}, make([]byte, 30), []byte{0x80})
	type signer struct {
		secret  *edwards25519.Scalar
		encoded []byte
	}
	signers := []signer{{zero, unreduced}, {zero, negativeZero}}
	for torsionIndex := range 8 {
		for _, secret := range []*edwards25519.Scalar{zero, hashToScalar([]byte{byte(torsionIndex)})} {
			signers = append(signers, signer{secret, encodeWithTorsion(secret, torsionIndex)})
		}
	}
	var checks []chain.SignatureCheck
	for _, key := range signers {
		v.addTable(chain.PublicKey(key.encoded))
		for _, nonce := range signers {
			valid := signWithPoints(key.encoded, nonce.encoded, []byte("message"), key.secret, nonce.secret)
			flipped := valid
			flipped.Signature[random.IntN(64)] ^= 1 << random.IntN(8)
			checks = append(checks, valid, flipped)
		}
	}
	require.Len(t, v.tables, len(signers))
	require.Contains(t, v.confirmChecks(checks), true)
	random.Shuffle(len(checks), func(a, b int) { checks[a], checks[b] = checks[b], checks[a] })
	var general chain.Ed25519Verifier
	for group := range slices.Chunk(checks, 7) {
		require.Equal(t, general.VerifyEach(group), v.VerifyEach(group))
	}
}

func TestOnlyValidSignaturesEarnATableAndOnePerCall(t *testing.T) {
	v, first, second, forged := newUnlimitedVerifier(), signMessage(1, 1), signMessage(2, 1), signMessage(3, 1)
	forged.Message = nil
	checks := []chain.SignatureCheck{first, forged, second}
	for callCount := 1; callCount <= 2*minValidCount; callCount++ {
		require.Equal(t, []bool{true, false, true}, v.VerifyEach(checks))
		require.Len(t, v.tables, min(max(callCount-minValidCount+1, 0), 2))
	}
	require.Equal(t, []bool{true, false, true}, v.confirmChecks(checks))
}

func TestFullVerifierReplacesOnlyAnIdleTable(t *testing.T) {
	v, active, added := newUnlimitedVerifier(), signMessage(1, 1), signMessage(2, 1)
	v.addTable(active.Key)
	for index := range maxTableCount - 1 {
		v.tables[chain.PublicKey{byte(index), byte(index >> 8)}] = new(keyTable)
	}
	repeated := slices.Repeat([]chain.SignatureCheck{added}, minValidCount)
	v.VerifyEach(repeated)
	require.NotContains(t, v.tables, added.Key)

	v.callCount += maxIdleCallCount
	v.VerifyEach(append(repeated, active))
	require.Contains(t, v.tables, added.Key)
	require.Contains(t, v.tables, active.Key)
	require.Len(t, v.tables, maxTableCount)
}

func TestCountedKeysAreBounded(t *testing.T) {
	v := New()
	for index := range 2 * maxCountedKeys {
		v.countValidChecks([]chain.SignatureCheck{{Key: chain.PublicKey{byte(index), byte(index >> 8)}}}, []bool{true})
		require.LessOrEqual(t, len(v.validCounts), maxCountedKeys)
	}
}

func TestConcurrentCallsBuildAndUseTables(t *testing.T) {
	v := New()
	var callers sync.WaitGroup
	for caller := range 4 {
		callers.Go(func() {
			valid, forged := signMessage(caller%2, caller), signMessage(caller%2, caller)
			forged.Signature[0] ^= 1
			for range minValidCount {
				assert.Equal(t, []bool{false, true}, v.VerifyEach([]chain.SignatureCheck{forged, valid}))
			}
		})
	}
	callers.Wait()
	require.Len(t, v.tables, 2)
}

func BenchmarkVerifyEach(b *testing.B) {
	const keyCount = 240
	withTables, checks := newUnlimitedVerifier(), make([]chain.SignatureCheck, 32*keyCount)
	for index := range checks {
		if checks[index] = signMessage(index%keyCount, index); index < keyCount {
			withTables.addTable(checks[index].Key)
		}
	}
	for _, size := range []int{1, 2, 4, 8, 16, 128} {
		for _, verifier := range []chain.Verifier{new(chain.Ed25519Verifier), withTables} {
			b.Run(fmt.Sprintf("size=%d/%T", size, verifier), func(b *testing.B) {
				for start := 0; b.Loop(); start = (start + size) % len(checks) {
					verifier.VerifyEach(checks[start:][:size])
				}
			})
		}
	}
	b.Run("addTable", func(b *testing.B) {
		for b.Loop() {
			withTables.addTable(checks[0].Key)
		}
	})
}
