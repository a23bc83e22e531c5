package ledger

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// readInChunks requests part as a peer does, and returns the first error.
func (h *harness) readInChunks(snapshot *Snapshot, part Part, chunkBytes int) (data []byte, err error) {
	for offset := 0; offset < part.Size; offset += chunkBytes {
		chunk, err := h.ReadPart(snapshot, part.Digest, int64(offset), min(chunkBytes, part.Size-offset))
		if err != nil {
			return nil, err
		}
		data = append(data, chunk...)
	}
	return data, nil
}

func TestServingADamagedIDSegmentKeepsTheLedgerUntilACopyRepairsIt(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"flipped bit": func(data []byte) []byte { return append([]byte{data[0] ^ 1}, data[1:]...) },
		"truncated":   func(data []byte) []byte { return data[:len(data)/2] },
		"empty":       func([]byte) []byte { return nil },
	} {
		for _, chunkBytes := range []int{100, 1 << 20} {
			h := newSmallHarness(t, smallOptions)
			h.commitTransfers(8)
			h.writeCheckpoint()
			snapshot := h.TakeSnapshot()
			part := snapshot.Manifest.ListParts()[0]
			intact, err := h.readInChunks(snapshot, part, chunkBytes)
			require.NoError(t, err)
			require.NoError(t, disk.ReplaceFile(h.fs, getPartPath(part.Digest), damage(intact)))

			_, err = h.readInChunks(snapshot, part, chunkBytes)
			require.ErrorIs(t, err, idindex.ErrDamaged, name)
			h.commitTransfers(1)
			h.writeCheckpoint()
			require.Equal(t, h.GetHeight(), h.restart())
			_, err = h.readInChunks(nil, part, chunkBytes)
			require.ErrorIs(t, err, idindex.ErrDamaged, name)
			require.ErrorIs(t, RepairPart(h.Ledger, part, damage(intact)), ErrInvalidPart)
			require.Equal(t, []Part{part}, ListDamagedParts(h.Ledger))

			require.NoError(t, RepairPart(h.Ledger, part, intact))
			require.Empty(t, ListDamagedParts(h.Ledger))
			repaired, err := h.readInChunks(nil, part, chunkBytes)
			require.NoError(t, err)
			require.Equal(t, intact, repaired)
		}
	}
}

func TestServingADamagedPartThatIsInMemoryNeedsNoRestart(t *testing.T) {
	h := newSmallHarness(t, smallOptions)
	h.commitTransfers(1)
	h.writeCheckpoint()
	parts := h.TakeSnapshot().Manifest.ListParts()
	part := parts[slices.IndexFunc(parts, func(part Part) bool { return part.kind == partNames })]
	require.NoError(t, disk.ReplaceFile(h.fs, getPartPath(part.Digest), make([]byte, part.Size)))
	_, err := h.readInChunks(nil, part, part.Size)
	require.ErrorIs(t, err, idindex.ErrDamaged)

	h.commitTransfers(1)
	h.writeCheckpoint()
	require.Equal(t, h.GetHeight(), h.restart())
}
