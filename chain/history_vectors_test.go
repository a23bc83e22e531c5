package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// historyVector is a sequence of inputs to one verifier, whose verdicts depend on the earlier inputs.
type historyVector struct {
	Name  string        `json:"name"`
	Steps []historyStep `json:"steps"`
}

type historyStep struct {
	EpochChange hexBytes `json:"epoch_change,omitempty"`
	Receipt     hexBytes `json:"receipt,omitempty"`
	Valid       bool     `json:"valid"`
}

func newChangeStep(valid bool, change chain.EpochChange) historyStep {
	return historyStep{EpochChange: codec.Encode(change), Valid: valid}
}

func newReceiptStep(valid bool, height uint64, epoch, nextEpoch *chain.Epoch) historyStep {
	return historyStep{Receipt: codec.Encode(buildBlock(height, epoch, nextEpoch).BuildReceipt(0)), Valid: valid}
}

// newTimedReceiptStep has epoch 0 certify, at height 12 and blockTimeMs, a transfer created at createdAtMs.
func newTimedReceiptStep(valid bool, blockTimeMs, createdAtMs int64) historyStep {
	receipt := buildBlock(12, genesisEpoch, secondEpoch).BuildReceipt(0)
	receipt.Operation.CreatedAtMs, receipt.Path = createdAtMs, nil
	header := receipt.Commit.Header
	header.TimeMs, header.OperationCount = blockTimeMs, 1
	header.ResultsRoot = receipt.Result.ComputeLeaf(receipt.Operation.ComputeDigest(receipt.Signer))
	receipt.Commit.Certificate = signCertificate(genesisEpoch, buildPrecommit(header))
	return historyStep{Receipt: codec.Encode(receipt), Valid: valid}
}

func generateHistoryVectors() []historyVector {
	first, second := newChangeStep(true, epochChanges[0]), newChangeStep(true, epochChanges[1])
	current := newReceiptStep(true, 100, secondEpoch, secondEpoch)
	forgeEpoch := func(number, startHeight uint64) *chain.Epoch {
		return buildEpoch(number, startHeight, buildValidators(99, 1))
	}
	forgeChange := func(valid bool, height, number, startHeight uint64) historyStep {
		return newChangeStep(valid, buildEpochChange(height, genesisEpoch, forgeEpoch(number, startHeight)))
	}
	farEpoch := forgeEpoch(3, 1_000_000)
	const currentTimeMs = genesisTimeMs + 100*100
	return []historyVector{
		{"block 1 names an epoch far ahead", []historyStep{
			first, second, forgeChange(false, 1, 3, 1_000_000),
			newReceiptStep(false, 1_000_001, farEpoch, farEpoch), current,
		}},
		{"change starts too late or too early", []historyStep{
			forgeChange(false, 10, 1, 14), forgeChange(false, 10, 1, 12), first,
		}},
		{"last block of an ended epoch names an epoch", []historyStep{
			first, second, current, forgeChange(false, 12, 3, 15), newReceiptStep(true, 101, secondEpoch, secondEpoch),
		}},
		{"change at or below a verified header", []historyStep{
			newReceiptStep(
				true,
				9,
				genesisEpoch,
				genesisEpoch,
			), forgeChange(false, 5, 1, 8), forgeChange(false, 9, 1, 12), first,
		}},
		{"changes follow the headers that announce them", []historyStep{
			newReceiptStep(true, 12, genesisEpoch, secondEpoch), newReceiptStep(true, 10, genesisEpoch, firstEpoch),
			first, second, forgeChange(false, 12, 3, 15), current,
		}},
		{"announced end of an epoch", []historyStep{
			newReceiptStep(true, 10, genesisEpoch, firstEpoch), newReceiptStep(false, 13, genesisEpoch, genesisEpoch),
			forgeChange(false, 11, 1, 14), forgeChange(false, 10, 1, 13), first,
		}},
		{"ended epoch answers a new operation", []historyStep{
			first, second, current, newTimedReceiptStep(false, currentTimeMs+1, currentTimeMs),
			newTimedReceiptStep(false, currentTimeMs, currentTimeMs+5001),
			newTimedReceiptStep(true, genesisTimeMs+1200, genesisTimeMs+6200),
		}},
	}
}

func TestHistoryVectors(t *testing.T) {
	for _, vector := range readVectors(t).Histories {
		current := mustGet(client.NewVerifier(buildGenesis()))
		for index, step := range vector.Steps {
			var err error
			if step.Receipt != nil {
				err = current.VerifyReceipt(mustGet(codec.Decode(step.Receipt, chain.ReadReceipt)))
			} else {
				err = current.AddEpochChange(mustGet(codec.Decode(step.EpochChange, chain.ReadEpochChange)))
			}
			require.Equal(t, step.Valid, err == nil, "%s, step %d: %v", vector.Name, index, err)
		}
	}
}
