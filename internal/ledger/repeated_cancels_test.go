package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// Each block seals a segment, so every repeat renews the records that it hits, and each lookup reads the disk.
func TestReadsOfALookupDoNotGrowWithRepeatedCancelsThatCarryKeys(t *testing.T) {
	const blockCount, repeatCount = 32, 200
	const maxReadsPerLookup = 2 // A page of a run, and the record.
	for name, buildOriginal := range map[string]func(*harness) chain.Operation{
		"settled":   func(h *harness) chain.Operation { return h.buildKeyedTransfer("id", "key-1", "key-2") },
		"cancelled": func(h *harness) chain.Operation { return h.buildKeyedCancel("id", "key-1", "key-2") },
		"rejected": func(h *harness) chain.Operation {
			transfer := h.buildKeyedTransfer("id", "key-1", "key-2")
			transfer.Amount = 2 * ledgertest.OpeningBalance
			return transfer
		},
	} {
		t.Run(name, func(t *testing.T) {
			fs := &readCountingFS{FS: disk.NewMemory()}
			// The salt decides which filters pass an absent key, at the cost of one read.
			h := newHarness(t, fs, ledgertest.NewGenesis(testFirmCount, 8), Options{SegmentRecords: 1, Salt: 1})
			require.Equal(t, name, h.submitV2(firmA, buildOriginal(h)).Outcome.String())
			original := chain.Position{Height: h.GetHeight()}
			for block := range blockCount {
				var cancels []chain.Operation
				for index := range repeatCount {
					cancels = append(cancels, h.buildKeyedCancel("id", "key-1", "key-2"),
						h.buildKeyedCancel(fmt.Sprint(block, "-", index), "key-2", "id"))
				}
				for _, result := range h.commitInput(Input{Batches: []*chain.Batch{buildBatchV2(firmA, cancels...)}}).Results {
					require.Equal(t, original, result.Original)
				}
				h.writeCheckpoint()
			}
			h.advanceTime(0)
			h.writeCheckpoint()
			h.restart()

			for _, identifier := range []string{"id", "key-1", "key-2", "0-0"} {
				fs.readCount = 0
				_, isFound, err := h.LookUpID(firmA, identifier)
				require.NoError(t, err)
				require.True(t, isFound)
				require.Positive(t, fs.readCount, "the record of %q is on disk", identifier)
				require.LessOrEqual(t, fs.readCount, maxReadsPerLookup, identifier)
			}
			for _, operation := range []chain.Operation{
				h.buildKeyedCancel("id", "key-1", "key-2"), h.buildKeyedTransfer("new", "key-1", "key-2"),
			} {
				fs.readCount = 0
				batch := buildBatchV2(firmA, slices.Repeat([]chain.Operation{operation}, repeatCount)...)
				h.commitInput(Input{Batches: []*chain.Batch{batch}})
				require.LessOrEqual(t, fs.readCount, repeatCount*(1+len(operation.Keys))*maxReadsPerLookup)
			}
		})
	}
}
