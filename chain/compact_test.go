package chain_test

import (
	"bytes"
	"encoding/hex"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

const compactSigner = "firm-000"

var (
	compactChainID = chain.ComputeHash("compact batch")
	compactSeed    = [32]byte{2}
)

// listCompactOperations returns operations whose entries have every form.
func listCompactOperations() []chain.Operation {
	buildPrivate := func(id, credit, detailsKey string) chain.Operation {
		transfer := buildKeyedTransfer(id)
		transfer.Credit = credit
		transfer.EncryptedDetails = strings.Repeat(detailsKey, 32) + "details of " + id
		return transfer
	}
	const uetr = "0b9f2d4e-1c3a-4e5f-8a7b-6c5d4e3f2a1b"
	extreme := buildKeyedTransfer("key-"+strings.Repeat("G", 32), strings.ToUpper(uetr))
	extreme.CreatedAtMs = math.MaxInt64
	extreme.Amount = math.MaxInt64
	extreme.Currency = "USD"
	extreme.Memo = "public"
	approved := buildKeyedTransfer("approved", "approved", uetr)
	if err := approved.AddApproval(chain.Approval{Approver: "B", Key: chain.PublicKey{1}}); err != nil {
		panic(err)
	}
	if err := approved.SetPrecondition(chain.Precondition{Height: 7, SecondKeys: []string{""}}); err != nil {
		panic(err)
	}
	operations := append(listEmbeddingOperations(), buildPrivate(uetr, "firm-001/a", "1"),
		buildPrivate("other payee", "firm-002/a", "2"), buildPrivate("shared key", "firm-001/ab", "1"),
		buildPrivate("replaced key", "firm-001/a", "3"), extreme, approved)
	for _, testCase := range listIdentityCases(chain.Declaration{BlindingKey: chain.PublicKey{1, 2, 3, 4}}) {
		operations = append(operations, testCase.operation)
	}
	return operations
}

func signCompactBatch(operations ...chain.Operation) (*chain.Batch, error) {
	return chain.SignBatchV2(compactChainID, compactSigner, chain.NewPrivateKey(compactSeed),
		ledgertest.StartTimeMs+60_000, chain.BatchNonce{1}, operations)
}

func buildCompactVector() map[string]any {
	batch := mustGet(signCompactBatch(listCompactOperations()...))
	var operations []string
	for index := range batch.Operations {
		operations = append(operations, hex.EncodeToString(codec.Encode(&batch.Operations[index])))
	}
	return map[string]any{
		"chain_id": compactChainID, "signer": compactSigner, "seed": hex.EncodeToString(compactSeed[:]),
		"deadline_ms": batch.DeadlineMs, "nonce": hex.EncodeToString(batch.Nonce[:]), "operations": operations,
		"encoded": hex.EncodeToString(batch.Encoded), "id": batch.ID,
	}
}

func isValidForChain(encoded []byte, chainID chain.Hash) bool {
	batch, err := chain.DecodeBatch(encoded)
	return err == nil && batch.BindChain(chainID) && chain.VerifyAll(new(chain.Ed25519Verifier), batch.GetSignatureCheck())
}

func TestOperationHasOneDigestInBothBatchVersions(t *testing.T) {
	transfer := listCompactOperations()[3]
	version2 := mustGet(signCompactBatch(transfer))
	transfer.CheckedThroughMs = 0
	version1 := mustGet(chain.SignBatch(compactChainID, compactSigner, chain.NewPrivateKey(compactSeed), 1,
		[]chain.Operation{transfer}))
	require.Equal(t, version1.OperationDigests, version2.OperationDigests)
	require.Less(t, len(version2.Encoded), len(version1.Encoded))
}

func TestSignatureCoversEveryBitOfACompactBatch(t *testing.T) {
	encoded := mustGet(signCompactBatch(listCompactOperations()[2:9]...)).Encoded
	require.True(t, isValidForChain(encoded, compactChainID))
	for bit := range 8 * len(encoded) {
		modified := bytes.Clone(encoded)
		modified[bit/8] ^= 1 << (bit % 8)
		require.False(t, isValidForChain(modified, compactChainID), "bit %d", bit)
	}
}

func TestCompactBatchIsInvalidOnAChainWithTheSamePrefix(t *testing.T) {
	otherChainID := compactChainID
	otherChainID[len(otherChainID)-1]++
	require.False(t, isValidForChain(mustGet(signCompactBatch(buildKeyedTransfer("id"))).Encoded, otherChainID))
}

func TestSmallestCompactBatchHasMinBatchBytes(t *testing.T) {
	cancel := chain.Operation{Kind: chain.KindCancel, ID: "a", CreatedAtMs: 1}
	batch := mustGet(chain.SignBatchV2(compactChainID, "A", chain.NewPrivateKey(compactSeed), 1, chain.BatchNonce{},
		[]chain.Operation{cancel}))
	require.GreaterOrEqual(t, len(batch.Encoded), chain.MinBatchBytes)
}

func FuzzCompactBatchKeepsItsOperations(f *testing.F) {
	operations := listCompactOperations()
	batch := mustGet(signCompactBatch(operations...))
	require.Equal(f, operations, batch.Operations)
	f.Add(batch.Encoded)
	for index := range operations[1:] {
		f.Add(mustGet(signCompactBatch(operations[index : index+2]...)).Encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, err := chain.DecodeBatch(data)
		if err != nil {
			return
		}
		require.Equal(t, data, batch.Encoded)
		for index, operation := range batch.Operations {
			require.Equal(t, operation, mustGet(codec.Decode(codec.Encode(&operation), chain.ReadOperation)))
			require.Equal(t, operation.ComputeDigest(batch.Signer), batch.OperationDigests[index])
		}
		require.Equal(t, batch.Operations, mustGet(signCompactBatch(batch.Operations...)).Operations)
	})
}
