package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

const vectorsPath = "testdata/vectors.json"

var rewriteVectors = flag.Bool("rewrite", false, "rewrite "+vectorsPath+"; released vectors must not change")

type hexBytes []byte

func (h hexBytes) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h), nil }

func (h *hexBytes) UnmarshalText(text []byte) (err error) {
	*h, err = hex.AppendDecode(nil, text)
	return err
}

// vectorFile is the schema of vectorsPath, which testdata/README.md describes.
type vectorFile struct {
	Genesis    []genesisVector   `json:"genesis"`
	Batches    []batchVector     `json:"batches"`
	Digests    []digestVector    `json:"digests"`
	Encodings  []encodingVector  `json:"encodings"`
	Signatures []signatureVector `json:"signatures"`
	Receipts   []receiptVector   `json:"receipts"`
	Histories  []historyVector   `json:"histories"`
}

type genesisVector struct {
	Name      string     `json:"name"`
	Valid     bool       `json:"valid"`
	Text      string     `json:"text"`
	ChainID   chain.Hash `json:"chain_id,omitzero"`
	EpochHash chain.Hash `json:"epoch_hash,omitzero"`
}

type batchVector struct {
	ChainID    chain.Hash        `json:"chain_id"`
	Signer     string            `json:"signer"`
	Seed       hexBytes          `json:"seed"`
	DeadlineMs int64             `json:"deadline_ms,string"`
	Operations []operationVector `json:"operations"`
	Encoded    hexBytes          `json:"encoded"`
	ID         chain.Hash        `json:"id"`
}

type operationVector struct {
	Kind        string     `json:"kind"`
	ID          string     `json:"id"`
	CreatedAtMs int64      `json:"created_at_ms,string"`
	Debit       string     `json:"debit,omitempty"`
	Credit      string     `json:"credit,omitempty"`
	Currency    string     `json:"currency,omitempty"`
	Amount      int64      `json:"amount,omitempty,string"`
	Memo        string     `json:"memo,omitempty"`
	Payload     hexBytes   `json:"payload,omitempty"`
	Digest      chain.Hash `json:"digest"`
}

type digestVector struct {
	Name     string   `json:"name"`
	Input    hexBytes `json:"input"`
	Expected hexBytes `json:"expected"`
}

type encodingVector struct {
	Name    string   `json:"name"`
	Format  string   `json:"format"`
	Valid   bool     `json:"valid"`
	Encoded hexBytes `json:"encoded"`
}

type signatureVector struct {
	Name      string          `json:"name"`
	Valid     bool            `json:"valid"`
	Key       chain.PublicKey `json:"key"`
	Message   hexBytes        `json:"message"`
	Signature chain.Signature `json:"signature"`
}

type receiptVector struct {
	Name         string     `json:"name"`
	Valid        bool       `json:"valid"`
	EpochChanges []hexBytes `json:"epoch_changes,omitempty"`
	Receipt      hexBytes   `json:"receipt"`
	Outcome      string     `json:"outcome,omitempty"`
	Reason       string     `json:"reason,omitempty"`
}

func readVectors(t *testing.T) (vectors vectorFile) {
	require.NoError(t, json.Unmarshal(mustGet(os.ReadFile(vectorsPath)), &vectors))
	return vectors
}

// A failure means that a released format has changed.
func TestEncodersReproduceVectors(t *testing.T) {
	generated := append(mustGet(json.MarshalIndent(generateVectors(), "", " ")), '\n')
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(vectorsPath, generated, 0o644))
	}
	require.Equal(t, string(mustGet(os.ReadFile(vectorsPath))), string(generated))
}

func TestGenesisVectors(t *testing.T) {
	for _, vector := range readVectors(t).Genesis {
		genesis, err := chain.ParseGenesis([]byte(vector.Text))
		require.Equal(t, vector.Valid, err == nil, "%s: %v", vector.Name, err)
		if vector.Valid {
			require.Equal(t, vector.ChainID, genesis.ComputeChainID(), vector.Name)
			require.Equal(t, vector.EpochHash, mustGet(genesis.BuildEpoch()).GetHash(), vector.Name)
		}
	}
}

func TestBatchVectors(t *testing.T) {
	for _, vector := range readVectors(t).Batches {
		batch := mustGet(chain.DecodeBatch(vector.Encoded))
		require.Equal(t, vector.ID, batch.ID)
		require.True(t, chain.VerifyAll(verifier, batch.GetSignatureCheck()))
		for index, operation := range vector.Operations {
			require.Equal(t, operation.Digest, batch.OperationDigests[index])
		}
	}
}

func TestEncodingVectors(t *testing.T) {
	for _, vector := range readVectors(t).Encodings {
		_, err := recoders[vector.Format](vector.Encoded)
		require.Equal(t, vector.Valid, err == nil, "%s %s: %v", vector.Format, vector.Name, err)
	}
}

func TestSignatureVectors(t *testing.T) {
	for _, vector := range readVectors(t).Signatures {
		check := chain.SignatureCheck{Key: vector.Key, Message: vector.Message, Signature: vector.Signature}
		require.Equal(t, vector.Valid, chain.VerifyAll(verifier, check), vector.Name)
		require.Equal(t, vector.Valid, verifyWithReference(check), vector.Name)
	}
}

func TestReceiptVectors(t *testing.T) {
	vectors := readVectors(t)
	genesis := mustGet(chain.ParseGenesis([]byte(vectors.Genesis[0].Text)))
	verify := func(vector receiptVector) error {
		history := chain.NewEpochHistory(genesis.ComputeChainID(), mustGet(genesis.BuildEpoch()))
		for _, encoded := range vector.EpochChanges {
			if err := history.Append(mustGet(codec.Decode(encoded, chain.ReadEpochChange)), verifier); err != nil {
				return err
			}
		}
		receipt := mustGet(codec.Decode(vector.Receipt, chain.ReadReceipt))
		if err := receipt.VerifyInclusion(); err != nil {
			return err
		}
		return history.VerifyCommit(receipt.Commit, verifier)
	}
	for _, vector := range vectors.Receipts {
		err := verify(vector)
		require.Equal(t, vector.Valid, err == nil, "%s: %v", vector.Name, err)
	}
}

func TestEveryByteOfReceiptIsAuthenticated(t *testing.T) {
	history := chain.NewEpochHistory(chainID, genesisEpoch)
	encoded := codec.Encode(buildBlock(5, genesisEpoch, genesisEpoch).BuildReceipt(0))
	for offset := range encoded {
		encoded[offset] ^= 1
		receipt, err := codec.Decode(encoded, chain.ReadReceipt)
		require.True(t, err != nil || receipt.VerifyInclusion() != nil ||
			history.VerifyCommit(receipt.Commit, verifier) != nil, "byte %d", offset)
		encoded[offset] ^= 1
	}
}
