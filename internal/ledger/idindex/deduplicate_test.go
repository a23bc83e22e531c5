package idindex

import (
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// readCounter counts the reads of all files.
type readCounter struct {
	disk.FS
	readCount int
}

type countedFile struct {
	disk.File
	counter *readCounter
}

func (c *readCounter) Open(path string) (disk.File, error) { return c.wrapFile(c.FS.Open(path)) }

func (c *readCounter) Create(path string) (disk.File, error) { return c.wrapFile(c.FS.Create(path)) }

func (c *readCounter) wrapFile(file disk.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return countedFile{file, c}, nil
}

func (f countedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.counter.readCount++
	return f.File.ReadAt(buffer, offset)
}

// countReads returns the reads of a lookup of key, which must find expectedHeight.
func (c *readCounter) countReads(x *testIndex, key Key, expectedHeight uint64) int {
	c.readCount = 0
	x.requireHeight([]Key{key}, expectedHeight)
	return c.readCount
}

func TestReadsOfALookupDoNotGrowWithRenewals(t *testing.T) {
	const segmentCount, renewalsPerSegment = 64, 500
	fs := &readCounter{FS: disk.NewMemory()}
	x := newTestIndex(t, fs, 1)
	x.config.Salt = 0 // A key then starts with its prefix.
	x.reopen()
	renewed := ComputeKey("A", "renewed")
	for range segmentCount {
		x.commitKeys(slices.Repeat([]Key{renewed}, renewalsPerSegment)...)
		x.flushSegments()
	}
	x.commitKeys()
	x.flushSegments()
	require.Len(t, x.runs, 3)
	require.Equal(t, 2, fs.countReads(x, renewed, segmentCount))
	colliding := renewed
	colliding[keyBytes-1]++
	require.LessOrEqual(t, fs.countReads(x, colliding, 0), 2*(uncheckedEntries+1)*len(x.runs))
}

func TestLookupFindsTheNewestRecordAmongRenewedAndCollidingKeys(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		x := newTestIndex(t, disk.NewMemory(), 1+random.IntN(300))
		x.config.Salt = 0
		x.reopen()
		keys := generateKeys(seed, 12)
		for index := range keys {
			copy(keys[index][:], slices.Repeat([]byte{byte(index % 4 * 85)}, 8)) // The lowest to the highest prefix.
		}
		heights := map[Key]uint64{}
		for range 60 {
			var block []Key
			for range random.IntN(4) {
				key := keys[random.IntN(len(keys))]
				block = append(block, slices.Repeat([]Key{key}, 1+random.IntN(1<<random.IntN(9)))...)
				heights[key] = x.height + 1
			}
			x.limits.ExpiryTimeMs = int64(x.height) - 25
			x.commitKeys(block...)
			if random.IntN(2) == 0 {
				x.flushSegments()
			}
			for key, height := range heights {
				if oldest := append(slices.Clip(x.log.Sealed), x.log.Active)[0]; int64(height) < oldest.FirstTimeMs {
					height = 0
				}
				x.requireHeight([]Key{key}, height)
			}
		}
	}
}

func TestRunOfVersion2WithEqualAliasRecordsIsReadAndReplaced(t *testing.T) {
	const recordCount = 1000
	fs := &readCounter{FS: disk.NewMemory()}
	x := newTestIndex(t, fs, 1)
	alias := Record{
		Key: ComputeKey("A", "alias"), Position: chain.Position{Height: 1}, Outcome: chain.OutcomeRefused,
		IsRenewal: true,
	}
	block := NewTable(0, recordCount)
	for range recordCount {
		block.Add(&alias)
	}
	x.log = x.log.Append(0, block)
	x.Commit(x.log, block)
	x.commitKeys()
	x.flushSegments()
	format := newRunFormat(hashedAliasRunVersion, testSalt)
	entries := appendEntries(nil, block.data, format)
	for index := range entries[:recordCount-1] {
		entries[index].prefix = format.computePrefix(hashAliasRecord(block.data))
	}
	slices.SortFunc(entries, compareEntries)
	outdated := newRun(x.config.RunDirectory, format, 0, recordCount, x.log.Sealed[0].Digest)
	require.NoError(t, outdated.write(fs, func(destination []entry) error {
		entries = entries[copy(destination, entries):]
		return nil
	}))
	x.reopen()
	digest := sha256.Sum256(block.data[:RecordBytes])
	require.Greater(t, fs.countReads(x, Key(digest[:]), 0), recordCount)
	require.Equal(t, 2, fs.countReads(x, alias.Key, 1))

	isReplaced, err := x.ReplaceOutdatedRun()
	require.NoError(t, err)
	require.True(t, isReplaced)
	x.reopen()
	require.False(t, x.HasOutdatedRun())
	require.Zero(t, fs.countReads(x, Key(digest[:]), 0))
	require.Equal(t, 2, fs.countReads(x, alias.Key, 1))
}
