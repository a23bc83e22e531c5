package ledger

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// sealedSegment is an ID segment of several disk pages in the checkpoint of a ledger.
type sealedSegment struct {
	*harness
	memory *disk.Memory
	part   Part
	intact []byte
}

func newSealedSegment(t *testing.T) sealedSegment {
	memory := disk.NewMemory()
	h := newHarness(t, memory, ledgertest.NewGenesis(testFirmCount, 8), Options{SegmentRecords: 200})
	h.commitTransfers(201)
	h.writeCheckpoint()
	part := h.TakeSnapshot().Manifest.ListParts()[0]
	intact, err := h.ReadPart(nil, part.Digest, 0, part.Size)
	require.NoError(t, err)
	require.Greater(t, len(intact), 2*diskPageBytes)
	return sealedSegment{h, memory, part, intact}
}

// invertBits returns a copy of records with the bits of mask inverted in one byte of each record in recordIndexes.
func invertBits(records []byte, mask byte, recordIndexes ...int) []byte {
	records = slices.Clone(records)
	for _, index := range recordIndexes {
		records[index*idindex.RecordBytes+index%idindex.RecordBytes] ^= mask
	}
	return records
}

func TestLookupOfADestroyedRecordKeepsTheSegmentAndABackupRestoresIt(t *testing.T) {
	s := newSealedSegment(t)
	path, damaged := getPartPath(s.part.Digest), invertBits(s.intact, 0xff, 7)
	require.NoError(t, disk.ReplaceFile(s.fs, path, damaged))
	s.restart()
	err := s.executeRetries()
	require.ErrorContains(t, err, path+": record 7 fails its checksum")
	require.ErrorContains(t, err, "runbook for damaged data")

	opened, err := Open(s.fs, s.genesis, s.chainID, s.options) // The blocks are pruned, so nothing is replayed.
	require.NoError(t, err)
	require.Zero(t, opened.GetHeight())
	require.NoError(t, opened.Close())
	kept, err := disk.ReadFile(s.fs, path+idindex.DamagedSuffix)
	require.NoError(t, err)
	require.Equal(t, damaged, kept)

	require.NoError(t, disk.ReplaceFile(s.fs, path, s.intact))
	require.EqualValues(t, 201, s.restart())
	require.NoError(t, s.executeRetries())
}

func (h *harness) readCommittedBlock(height uint64) (*chain.CommittedBlock, error) {
	if height == 0 || height > uint64(len(h.blocks)) {
		return nil, io.EOF
	}
	block := h.blocks[height-1]
	return &chain.CommittedBlock{
		Block:   &chain.Block{Manifest: &chain.Manifest{Header: block.header}, Batches: block.input.Batches},
		Results: block.results,
	}, nil
}

func TestRestartRebuildsDestroyedRecordsFromTheirBlocks(t *testing.T) {
	s := newSealedSegment(t)
	s.options.ReadBlock = s.readCommittedBlock
	path := getPartPath(s.part.Digest)
	for _, span := range [][2]int{{0, 1}, {7, 8}, {0, diskPageBytes}, {diskPageBytes, len(s.intact)}} {
		damaged := invertBits(s.intact, 0xff, 100)
		for offset := span[0]; offset < span[1]; offset++ {
			damaged[offset] ^= 0xff
		}
		require.NoError(t, disk.ReplaceFile(s.fs, path, damaged))
		s.restart()
		require.ErrorIs(t, s.executeRetries(), idindex.ErrDamaged)
		require.EqualValues(t, 201, s.restart())
		require.NoError(t, s.executeRetries())
	}
}

// Expected: the restart rebuilds the segment, as it does one of the full size.
func TestKnownIssueTruncatedSegmentIsNotRebuiltAtTheStart(t *testing.T) {
	s := newSealedSegment(t)
	s.options.ReadBlock = s.readCommittedBlock
	require.NoError(t, disk.ReplaceFile(s.fs, getPartPath(s.part.Digest), s.intact[:10*idindex.RecordBytes]))
	s.restart()
	require.Error(t, s.executeRetries())
	opened, err := Open(s.fs, s.genesis, s.chainID, s.options)
	require.NoError(t, err)
	require.Zero(t, opened.GetHeight())
	require.NoError(t, opened.Close())
}

// Expected: every record is rebuilt. That of a leg depends on the state before its block.
func TestKnownIssueDestroyedRecordOfALegIsNotRebuilt(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), ledgertest.NewGenesis(testFirmCount, 8), Options{})
	h.commitTransfers(1)
	group, leg, _ := h.buildTrade("trade", 2)
	h.requireReason(chain.ReasonNone, firmA, group)
	h.commitTransfers(1)
	segment := h.indexes[idLog].Freeze()[0]
	legKey := idindex.ComputeKey(firmA, leg.ID)
	legIndex := bytes.Index(segment.Records, legKey[:]) / idindex.RecordBytes
	require.Positive(t, legIndex)
	require.Equal(t, segment.Records, rebuildSegment(invertBits(segment.Records, 0xff, 1), segment.Digest, h.readCommittedBlock))
	require.Nil(t, rebuildSegment(invertBits(segment.Records, 0xff, legIndex), segment.Digest, h.readCommittedBlock))
}

func TestScanFindsASegmentThatNoLookupHasRead(t *testing.T) {
	s := newSealedSegment(t)
	require.NoError(t, disk.ReplaceFile(s.fs, getPartPath(s.part.Digest), s.intact[:1000]))
	s.restart()
	require.Empty(t, ListDamagedParts(s.Ledger))
	ScanSegments(s.Ledger, 7, func(int64, int64) bool { return true })
	require.Equal(t, []Part{s.part}, ListDamagedParts(s.Ledger))
}

func TestSegmentRecoveryMergesDamagedCopies(t *testing.T) {
	s := newSealedSegment(t)
	damage := func(recordIndexes ...int) []byte { return invertBits(s.intact, 0xff, recordIndexes...) }
	// Each record of forged is wrong and passes its checksum.
	forged := slices.Concat(s.intact[idindex.RecordBytes:], s.intact[:idindex.RecordBytes])
	// The first copy is the local one. Only the last peer's copy completes the segment.
	for name, copies := range map[string][][]byte{
		"different records":          {damage(0), damage(1)},
		"overlapping records":        {damage(0, 1), damage(0, 2), damage(1, 2)},
		"empty local file":           {nil, damage(0), damage(1)},
		"truncated peer copy":        {damage(3), nil, s.intact[:100], s.intact[:1000]},
		"misdirected local write":    {forged, damage(0), damage(1)},
		"faulty peer":                {damage(0, 1), forged, damage(0, 2), damage(1, 2)},
		"single bits without a peer": {invertBits(s.intact, 4, 0, 7, idindex.RecordBytes-1), nil},
		"single bit and faulty peer": {invertBits(s.intact, 4, 0), forged},
		"shared single bit":          {invertBits(damage(1), 4, 0), invertBits(damage(2), 4, 0)},
	} {
		path := getPartPath(s.part.Digest)
		requireFile := func(expected []byte) {
			stored, err := disk.ReadFile(s.fs, path)
			require.NoError(t, err, name)
			require.Equal(t, expected, stored, name)
		}
		require.NoError(t, disk.ReplaceFile(s.fs, path, copies[0]))
		recovery := NewSegmentRecovery(s.Ledger, s.part)
		for _, peerCopy := range copies[1 : len(copies)-1] {
			require.ErrorIs(t, recovery.MergeCopy(peerCopy), ErrInvalidPart, name)
			requireFile(copies[0])
		}
		require.NoError(t, recovery.MergeCopy(copies[len(copies)-1]), name)
		requireFile(s.intact)
	}
}

func TestSegmentRecoveryMergesCopiesWithUnreadablePages(t *testing.T) {
	s := newSealedSegment(t)
	require.NoError(t, s.memory.MarkUnreadable(getPartPath(s.part.Digest), 0))
	peerCopy, err := s.ReadPart(nil, s.part.Digest, 0, s.part.Size)
	require.ErrorIs(t, err, idindex.ErrDamaged)

	s.memory.ClearReadErrors()
	require.NoError(t, s.memory.MarkUnreadable(getPartPath(s.part.Digest), 2*diskPageBytes))
	require.NoError(t, NewSegmentRecovery(s.Ledger, s.part).MergeCopy(peerCopy))
	repaired, err := s.ReadPart(nil, s.part.Digest, 0, s.part.Size)
	require.NoError(t, err)
	require.Equal(t, s.intact, repaired)
}
