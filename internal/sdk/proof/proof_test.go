package proof

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

func buildBlock(operationCount int) *chain.CommittedBlock {
	batch := &chain.Batch{Signer: "firm"}
	block := &chain.CommittedBlock{Block: &chain.Block{Manifest: new(chain.Manifest), Batches: []*chain.Batch{batch}}}
	for index := range operationCount {
		operation := chain.Operation{Kind: chain.KindCancel, ID: fmt.Sprint(index), CreatedAtMs: 1}
		batch.Operations, batch.OperationDigests = append(
			batch.Operations,
			operation,
		), append(
			batch.OperationDigests,
			operation.ComputeDigest("firm"),
		)
		block.Results = append(
			block.Results,
			chain.Result{Outcome: chain.OutcomeCancelled, Original: chain.Position{Height: uint64(index % 2)}},
		)
	}
	block.Header = &chain.Header{Height: 2, OperationCount: operationCount, ResultsRoot: block.GetTree().GetRoot()}
	return block
}

func TestEveryRangeYieldsTheReceiptsOfTheFullTree(t *testing.T) {
	for operationCount := 1; operationCount <= 21; operationCount++ {
		block := buildBlock(operationCount)
		for first := range operationCount {
			for count := 1; first+count <= operationCount; count++ {
				receipts, err := VerifyRange(
					BuildRange(block, first, count),
					block.GetCommit(),
					block.Batches[0],
					first,
				)
				require.NoError(t, err)
				require.Len(t, receipts, count)
				for offset, receipt := range receipts {
					require.Equal(t, first+offset, receipt.Index)
					require.Equal(t, block.Results[first+offset], receipt.Result)
					require.NoError(t, receipt.VerifyInclusion())
				}
			}
		}
	}
}

func TestAlteredRangesAreRefused(t *testing.T) {
	block := buildBlock(13)
	for name, alter := range map[string]func(*apiv1.ResultRange){
		"outcome":     func(r *apiv1.ResultRange) { r.Results[0] = byte(chain.OutcomeSettled) },
		"index":       func(r *apiv1.ResultRange) { r.FirstIndex++ },
		"large index": func(r *apiv1.ResultRange) { r.FirstIndex = 1<<32 - 1 },
		"left edge":   func(r *apiv1.ResultRange) { r.FirstPath[0] ^= 1 },
		"right edge":  func(r *apiv1.ResultRange) { r.LastPath[0] ^= 1 },
		"short path":  func(r *apiv1.ResultRange) { r.LastPath = r.LastPath[:40] },
		"no results":  func(r *apiv1.ResultRange) { r.Results = nil },
	} {
		resultRange := BuildRange(block, 3, 4)
		alter(resultRange)
		_, err := VerifyRange(resultRange, block.GetCommit(), block.Batches[0], 3)
		require.Error(t, err, name)
	}
	_, err := VerifyRange(BuildRange(block, 3, 4), block.GetCommit(), block.Batches[0], 5)
	require.Error(t, err, "results of other operations")
}

func FuzzVerifyRange(f *testing.F) {
	block := buildBlock(13)
	seed := BuildRange(block, 0, 5)
	f.Add(seed.FirstIndex, seed.Results, seed.FirstPath, seed.LastPath)
	f.Fuzz(func(t *testing.T, firstIndex uint32, results, firstPath, lastPath []byte) {
		resultRange := &apiv1.ResultRange{
			FirstIndex: firstIndex,
			Results:    results,
			FirstPath:  firstPath,
			LastPath:   lastPath,
		}
		receipts, _ := VerifyRange(resultRange, block.GetCommit(), block.Batches[0], 0)
		for _, receipt := range receipts {
			require.NoError(t, receipt.VerifyInclusion())
		}
	})
}
