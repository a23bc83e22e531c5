package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/crypto/ed25519batch"
)

var corpusPath = flag.String("signature-corpus", "", "write the corpus to this file, for the TypeScript client")

// listCorpusChecks adds, to the edge cases, every pair of torsion components of the key and R, and single bit flips.
func listCorpusChecks(random *rand.Rand) []chain.SignatureCheck {
	valid, invalid := listEdgeChecks()
	checks, encodings := slices.Concat(valid, invalid), listEdgeEncodings()
	for index := range 64 * 16 {
		message := []byte(fmt.Sprint(index))
		secret, nonce := hashToScalar([]byte("secret"), message), hashToScalar([]byte("nonce"), message)
		addTorsion := func(scalar *edwards25519.Scalar, torsionIndex int) []byte {
			point := new(edwards25519.Point).ScalarBaseMult(scalar)
			return point.Add(point, mustGet(decodePoint(encodings[torsionIndex]))).Bytes()
		}
		key, noncePoint := addTorsion(secret, index%8), addTorsion(nonce, index/8%8)
		response := edwards25519.NewScalar().MultiplyAdd(hashToScalar(noncePoint, key, message), secret, nonce)
		check := chain.SignatureCheck{
			Key: chain.PublicKey(key), Message: message,
			Signature: chain.Signature(slices.Concat(noncePoint, response.Bytes())),
		}
		flipped, forSmallKey := check, check
		flipped.Signature[random.IntN(64)] ^= 1 << random.IntN(8)
		forSmallKey.Key = encodings[index%len(encodings)]
		copy(forSmallKey.Signature[32:], nonce.Bytes())
		checks = append(checks, check, flipped, addGroupOrder(check), forSmallKey)
	}
	return checks
}

// Run it again with GODEBUG=cpu.avx512ifma=off for the portable backend.
func TestVerifierAgreesWithReferenceOnTheCorpusAtEveryBatchSize(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	checks := listCorpusChecks(random)
	var valid []chain.SignatureCheck
	var records []map[string]any
	for _, check := range checks {
		isValid := verifyWithReference(check)
		require.Equal(t, isValid, chain.VerifyAll(verifier, check), "%x", check)
		if isValid {
			valid = append(valid, check)
		}
		records = append(records, map[string]any{
			"key": check.Key, "message": hex.EncodeToString(check.Message), "signature": check.Signature,
			"valid": isValid,
		})
	}
	t.Logf("vectorized: %t; %d signatures, of which %d are valid", ed25519batch.IsVectorized(), len(checks), len(valid))
	for iteration := range 3000 {
		batch := make([]chain.SignatureCheck, 1+iteration%130)
		for index := range batch {
			batch[index] = valid[random.IntN(len(valid))]
		}
		expected, changedIndex := slices.Repeat([]bool{true}, len(batch)), random.IntN(len(batch))
		batch[changedIndex] = checks[random.IntN(len(checks))]
		expected[changedIndex] = verifyWithReference(batch[changedIndex])
		require.Equal(t, expected, verifier.VerifyEach(batch))
	}
	if *corpusPath != "" {
		require.NoError(t, os.WriteFile(*corpusPath, mustGet(json.Marshal(records)), 0o600))
	}
}
