package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// recoder decodes data and encodes the value again from its fields.
type recoder func(data []byte) ([]byte, error)

func newRecoder[T codec.Encoder](read func(*codec.Reader) T) recoder {
	return func(data []byte) ([]byte, error) {
		value, err := codec.Decode(data, read)
		if err != nil {
			return nil, err
		}
		return codec.Encode(value), nil
	}
}

// copiedSignature is a SigningKey that repeats the key and signature of a decoded batch.
type copiedSignature struct{ batch *chain.Batch }

func (c copiedSignature) GetPublicKey() chain.PublicKey { return c.batch.Key }
func (c copiedSignature) Sign([]byte) chain.Signature   { return c.batch.Signature }

// recodeBatch avoids Batch.EncodeTo, which only copies the input.
func recodeBatch(data []byte) ([]byte, error) {
	batch, err := chain.DecodeBatch(data)
	if err != nil {
		return nil, err
	}
	return mustGet(chain.SignBatch(batch.ChainID, batch.Signer, copiedSignature{batch}, batch.DeadlineMs,
		batch.Operations)).Encoded, nil
}

var recoders = map[string]recoder{
	"operation":    newRecoder(func(r *codec.Reader) *chain.Operation { return new(chain.ReadOperation(r)) }),
	"batch":        recodeBatch,
	"bitmap":       newRecoder(chain.ReadBitmap),
	"ballot":       newRecoder(chain.ReadBallot),
	"vote":         newRecoder(chain.ReadVote),
	"certificate":  newRecoder(chain.ReadCertificate),
	"evidence":     newRecoder(chain.ReadEvidence),
	"header":       newRecoder(chain.ReadHeader),
	"manifest":     newRecoder(chain.ReadManifest),
	"block":        newRecoder(chain.ReadBlock),
	"commit":       newRecoder(chain.ReadCommit),
	"result":       newRecoder(chain.ReadResult),
	"receipt":      newRecoder(chain.ReadReceipt),
	"epoch":        newRecoder(chain.ReadEpoch),
	"epoch_change": newRecoder(chain.ReadEpochChange),
}

// listSamples returns valid values of each format in recoders.
func listSamples() map[string][]codec.Encoder {
	block := buildBlock(5, genesisEpoch, genesisEpoch)
	proposal := chain.Ballot{Step: chain.StepPropose, Height: 5, Round: 3, BlockHash: chain.Hash{1}, ValidRound: 2}
	samples := map[string][]codec.Encoder{
		"batch": {block.Batches[0], block.Batches[1]}, "bitmap": {chain.Bitmap(nil), chain.Bitmap{0, 0x81}},
		"ballot":      {proposal, block.Certificate.Ballot},
		"vote":        {signVote(genesisEpoch, 1, proposal), buildEvidence().First},
		"certificate": {block.Certificate}, "evidence": {buildEvidence()}, "header": {block.Header},
		"manifest": {block.Manifest}, "block": {block.Block}, "commit": {block.GetCommit()},
		"result": {block.Results[2], block.Results[3]}, "receipt": {block.BuildReceipt(3)},
		"epoch": {genesisEpoch}, "epoch_change": {epochChanges[0]},
	}
	for _, operation := range listOperations() {
		samples["operation"] = append(samples["operation"], &operation)
	}
	return samples
}

// requireCanonicalOrRefused checks that no second encoding of any value is accepted.
func requireCanonicalOrRefused(t *testing.T, format string, data []byte) {
	if recoded, err := recoders[format](data); err != nil {
		require.ErrorIs(t, err, codec.ErrMalformed)
	} else {
		require.Equal(t, data, recoded)
	}
}

func TestEveryFormatHasOneEncoding(t *testing.T) {
	samples := listSamples()
	for format, recode := range recoders {
		t.Run(format, func(t *testing.T) {
			require.NotEmpty(t, samples[format])
			for _, sample := range samples[format] {
				encoded := codec.Encode(sample)
				require.Equal(t, encoded, mustGet(recode(encoded)))
				_, err := recode(append(slices.Clone(encoded), 0))
				require.ErrorIs(t, err, codec.ErrMalformed)
				for offset := range encoded {
					_, err := recode(encoded[:offset])
					require.ErrorIs(t, err, codec.ErrMalformed, "truncated to %d bytes", offset)
					for _, mask := range []byte{0x01, 0x80, encoded[offset]} {
						modified := slices.Clone(encoded)
						modified[offset] ^= mask
						requireCanonicalOrRefused(t, format, modified)
					}
				}
			}
		})
	}
}

func TestDecodedBlockAndReceiptEqualOriginals(t *testing.T) {
	block := buildBlock(5, genesisEpoch, firstEpoch)
	require.Equal(t, block.Block, mustGet(codec.Decode(codec.Encode(block.Block), chain.ReadBlock)))
	for index := range block.Results {
		receipt := block.BuildReceipt(index)
		require.Equal(t, receipt, mustGet(codec.Decode(codec.Encode(receipt), chain.ReadReceipt)))
	}
}

func TestMinimumSizesAreLowerBounds(t *testing.T) {
	cancel := chain.Operation{Kind: chain.KindCancel, ID: "1", CreatedAtMs: 1}
	smallestBatch := mustGet(chain.SignBatch(chainID, "A", deriveKey("A"), 1, []chain.Operation{cancel}))
	ballot := chain.Ballot{Step: chain.StepPrevote, Height: 1}
	require.LessOrEqual(t, chain.MinBatchBytes, len(smallestBatch.Encoded))
	require.Len(t, codec.Encode(chain.Vote{Ballot: ballot}), chain.MinVoteBytes)
	require.Len(t, codec.Encode(&chain.Certificate{Ballot: ballot}), chain.MinCertificateBytes)
	require.Len(t, codec.Encode(chain.Result{Outcome: chain.OutcomeSettled}), chain.MinResultBytes)
}

func TestBatchLimits(t *testing.T) {
	sign := func(operation chain.Operation, count int) error {
		_, err := chain.SignBatch(chainID, "A", deriveKey("A"), 1, slices.Repeat([]chain.Operation{operation}, count))
		return err
	}
	cancel, govern := listOperations()[1], listOperations()[6]
	require.NoError(t, sign(cancel, chain.MaxBatchOperations))
	require.ErrorContains(t, sign(cancel, chain.MaxBatchOperations+1), "2049 operations")
	require.ErrorContains(t, sign(cancel, 0), "0 operations")
	govern.Payload = string(make([]byte, chain.MaxPayloadBytes))
	require.NoError(t, sign(govern, 1))
	require.ErrorContains(t, sign(govern, 2), "the limit is 262144")
	govern.Payload += "x"
	require.ErrorContains(t, sign(govern, 1), "payload has 131073 bytes")
	cancel.Amount = 1
	require.ErrorContains(t, sign(cancel, 1), "field that kind cancel does not use")
}

func fuzzFormat(f *testing.F, format string) {
	for _, sample := range listSamples()[format] {
		f.Add(codec.Encode(sample))
	}
	f.Fuzz(func(t *testing.T, data []byte) { requireCanonicalOrRefused(t, format, data) })
}

// FuzzOperationsAndResultsOfProtocolV5 starts from the forms that listSamples lacks.
func FuzzOperationsAndResultsOfProtocolV5(f *testing.F) {
	var file struct{ Batches []identityVector }
	require.NoError(f, json.Unmarshal(mustGet(os.ReadFile(protocolV5Path)), &file))
	for _, vector := range file.Batches {
		f.Add(mustGet(hex.DecodeString(vector.Operation)), mustGet(hex.DecodeString(vector.Result)))
	}
	f.Fuzz(func(t *testing.T, operation, result []byte) {
		requireCanonicalOrRefused(t, "operation", operation)
		requireCanonicalOrRefused(t, "result", result)
	})
}

func FuzzReadOperation(f *testing.F)   { fuzzFormat(f, "operation") }
func FuzzReadBatch(f *testing.F)       { fuzzFormat(f, "batch") }
func FuzzReadBitmap(f *testing.F)      { fuzzFormat(f, "bitmap") }
func FuzzReadBallot(f *testing.F)      { fuzzFormat(f, "ballot") }
func FuzzReadVote(f *testing.F)        { fuzzFormat(f, "vote") }
func FuzzReadCertificate(f *testing.F) { fuzzFormat(f, "certificate") }
func FuzzReadEvidence(f *testing.F)    { fuzzFormat(f, "evidence") }
func FuzzReadHeader(f *testing.F)      { fuzzFormat(f, "header") }
func FuzzReadManifest(f *testing.F)    { fuzzFormat(f, "manifest") }
func FuzzReadBlock(f *testing.F)       { fuzzFormat(f, "block") }
func FuzzReadCommit(f *testing.F)      { fuzzFormat(f, "commit") }
func FuzzReadResult(f *testing.F)      { fuzzFormat(f, "result") }
func FuzzReadReceipt(f *testing.F)     { fuzzFormat(f, "receipt") }
func FuzzReadEpoch(f *testing.F)       { fuzzFormat(f, "epoch") }
func FuzzReadEpochChange(f *testing.F) { fuzzFormat(f, "epoch_change") }
