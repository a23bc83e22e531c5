package signaturecache

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

type countingVerifier struct {
	chain.Ed25519Verifier
	checkCount int
}

func (v *countingVerifier) VerifyEach(checks []chain.SignatureCheck) []bool {
	v.checkCount += len(checks)
	return v.Ed25519Verifier.VerifyEach(checks)
}

func signCheck(seed byte, message string) chain.SignatureCheck {
	key := chain.NewPrivateKey([32]byte{seed})
	return chain.SignatureCheck{Key: key.GetPublicKey(), Message: []byte(message), Signature: key.Sign([]byte(message))}
}

func TestCachedSignatureIsValidOnlyWithItsOwnKeyAndMessage(t *testing.T) {
	verifier := new(countingVerifier)
	cache := New(verifier)
	valid := []chain.SignatureCheck{signCheck(1, "a"), signCheck(2, "a"), signCheck(1, "b")}
	for range 2 {
		require.Equal(t, []bool{true, true, true}, cache.VerifyEach(valid))
		require.Equal(t, len(valid), verifier.checkCount)
	}

	mixed := []chain.SignatureCheck{
		{Key: valid[1].Key, Message: valid[0].Message, Signature: valid[0].Signature},
		valid[0],
		{Key: signCheck(3, "a").Key, Message: valid[0].Message, Signature: valid[0].Signature},
		signCheck(4, "a"),
		{Key: valid[0].Key, Message: valid[2].Message, Signature: valid[0].Signature},
		{Key: signCheck(3, "a").Key, Message: valid[0].Message},
	}
	for range 2 {
		require.Equal(t, []bool{false, true, false, true, false, false}, cache.VerifyEach(mixed))
	}
}

func TestEvictedSignatureIsVerifiedAgain(t *testing.T) {
	verifier := new(countingVerifier)
	cache := New(verifier)
	for index := range 2*generationSize + 1 {
		require.True(t, chain.VerifyAll(cache, signCheck(1, fmt.Sprint(index))))
	}
	verifier.checkCount = 0
	require.True(t, chain.VerifyAll(cache, signCheck(1, "0"), signCheck(1, fmt.Sprint(generationSize))))
	require.Equal(t, 1, verifier.checkCount)
}

// BenchmarkCertificate checks 81 signatures of one ballot, which is a quorum of 120 validators.
func BenchmarkCertificate(b *testing.B) {
	var checks []chain.SignatureCheck
	for seed := range byte(81) {
		checks = append(checks, signCheck(seed, "ballot"))
	}
	verifier := new(chain.Ed25519Verifier)
	cache := New(verifier)
	for name, getVerifier := range map[string]func() chain.Verifier{
		"uncached": func() chain.Verifier { return verifier },
		"miss":     func() chain.Verifier { return New(verifier) },
		"hit":      func() chain.Verifier { return cache },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.True(b, chain.VerifyAll(getVerifier(), checks...))
			}
		})
	}
}
