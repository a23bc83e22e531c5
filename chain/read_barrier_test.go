package chain_test

import (
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const freshnessProofsPath = "testdata/freshness_proofs.json"

var freshnessChainID = chain.ComputeHash("freshness proof vectors")

type freshnessVector struct {
	Name   string     `json:"name"`
	Nonce  chain.Hash `json:"nonce"`
	Height uint64     `json:"height"`
	Proof  hexBytes   `json:"proof"`
	Valid  bool       `json:"valid"`
}

func buildFreshnessVectors() (vectors []freshnessVector) {
	nonces := buildLeaves(5)
	root, paths := chain.BuildNonceTree(nonces)
	nonce := nonces[3]
	signStatement := func(firmIndex int, height uint64, chainID, root chain.Hash) chain.ReadStatement {
		key := ledgertest.GetConsensusKey(ledgertest.GetFirmName(firmIndex))
		statement := chain.ReadStatement{Key: key.GetPublicKey(), Height: height}
		statement.Signature = key.Sign(statement.BuildMessage(chainID, root))
		return statement
	}
	// Each proof has the statements of two of four firms through the tree, and further ones for the nonce itself.
	addVector := func(name string, isValid bool, height uint64, path []chain.Hash, further ...chain.ReadStatement) {
		var proof chain.FreshnessProof
		proof.AddStatement(path, signStatement(0, 7, freshnessChainID, root))
		proof.AddStatement(path, signStatement(1, 9, freshnessChainID, root))
		for _, statement := range further {
			proof.AddStatement(nil, statement)
		}
		vectors = append(vectors, freshnessVector{name, nonce, height, codec.Encode(proof), isValid})
	}
	third := signStatement(3, 8, freshnessChainID, nonce)
	lowered := signStatement(3, 10, freshnessChainID, nonce)
	lowered.Height = 9
	addVector("a quorum", true, 9, paths[3], third)
	addVector("a height above every statement", true, 20, paths[3], third)
	addVector("a height below a statement", false, 8, paths[3], third)
	addVector("no quorum", false, 9, paths[3])
	addVector("a repeated key", false, 9, paths[3], signStatement(1, 9, freshnessChainID, nonce))
	addVector("a key of no validator", false, 9, paths[3], third, signStatement(4, 9, freshnessChainID, nonce))
	addVector("a lowered height", false, 9, paths[3], lowered)
	addVector("the path of another nonce", false, 9, paths[2], third)
	addVector("another chain", false, 9, paths[3], signStatement(3, 8, chain.Hash{1}, nonce))
	return vectors
}

func TestFreshnessProofVectors(t *testing.T) {
	epoch := mustGet(ledgertest.NewGenesis(4, 4).BuildEpoch())
	vectors := buildFreshnessVectors()
	for _, vector := range vectors {
		proof := mustGet(codec.Decode(vector.Proof, chain.ReadFreshnessProof))
		err := proof.Verify(freshnessChainID, vector.Nonce, vector.Height, epoch, new(chain.Ed25519Verifier))
		require.Equal(t, vector.Valid, err == nil, "%s: %v", vector.Name, err)
	}
	stakes := map[string]uint64{}
	for _, validator := range epoch.Validators {
		stakes[validator.ConsensusKey.String()] = validator.Stake
	}
	file := map[string]any{"chain_id": freshnessChainID, "stakes": stakes, "proofs": vectors}
	expected := append(mustGet(json.MarshalIndent(file, "", "  ")), '\n')
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(freshnessProofsPath, expected, 0o644))
	}
	require.True(t, slices.Equal(expected, mustGet(os.ReadFile(freshnessProofsPath))),
		"%s is outdated; run go test ./chain -run FreshnessProofVectors -rewrite", freshnessProofsPath)
}

func FuzzFreshnessProof(f *testing.F) {
	epoch := mustGet(ledgertest.NewGenesis(4, 4).BuildEpoch())
	for _, vector := range buildFreshnessVectors() {
		f.Add([]byte(vector.Proof))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if proof, err := codec.Decode(data, chain.ReadFreshnessProof); err == nil {
			require.Equal(t, data, codec.Encode(proof))
			require.Error(t, proof.Verify(freshnessChainID, chain.Hash{}, 9, epoch, new(chain.Ed25519Verifier)))
		}
	})
}
