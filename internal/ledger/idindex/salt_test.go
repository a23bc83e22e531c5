package idindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

// openCounter counts the files that are opened for reading.
type openCounter struct {
	disk.FS
	openCount int
}

func (c *openCounter) Open(path string) (disk.File, error) {
	c.openCount++
	return c.FS.Open(path)
}

// A signer can renew an ID or an alias in every segment, and look up another key that starts with the same bits.
func TestLookupReadsNoRecordOfAKeyWithTheSameFirstBits(t *testing.T) {
	const segmentCount = 100
	fs := &openCounter{FS: disk.NewMemory()}
	x := newTestIndex(t, fs, 1)
	renewed := ComputeKey("A", "renewed")
	for range segmentCount {
		x.commitKeys(renewed)
	}
	x.commitKeys()
	x.flushSegments()
	var absent []Key
	for bit := wideLayout.prefixBits; bit < 8*keyBytes; bit++ {
		key := renewed
		key[bit/8] ^= 0x80 >> (bit % 8)
		absent = append(absent, key)
	}
	fs.openCount = 0
	x.requireHeight(absent, 0)
	require.Zero(t, fs.openCount)
	x.requireHeight([]Key{renewed}, segmentCount)
	require.Equal(t, 1, fs.openCount)
}

func TestRunsOfEarlierSaltsStayReadableAndMergeOnlyWithTheirOwn(t *testing.T) {
	const blockCount, blockKeys = 7, 300
	x := newTestIndex(t, disk.NewMemory(), 1)
	for _, salt := range []uint64{0, testSalt, testSalt + 1} {
		x.config.Salt = salt
		x.reopen()
		for range blockCount {
			x.commitKeys(generateKeys(x.height+1, blockKeys)...)
			x.flushSegments()
		}
	}
	x.reopen()
	var salts []runSalt
	for _, r := range x.runs {
		salts = append(salts, r.salt)
	}
	require.Less(t, len(salts), blockCount+1)
	require.Equal(t, []runSalt{0, testSalt}, slices.Compact(salts))
	for height := range x.height {
		x.requireHeight(generateKeys(height+1, blockKeys), height+1)
	}
}

func TestUnsaltedRunsAreReplacedAcrossExpiriesAndCrashes(t *testing.T) {
	const segmentCount = 40
	for failAfter := range 60 {
		memory := disk.NewMemory()
		fs := &openCounter{FS: memory}
		x := newTestIndex(t, fs, 1)
		x.config.Salt = 0
		x.reopen()
		planted := ComputeKey("A", "planted")
		for height := range uint64(segmentCount) {
			variant := planted
			variant[keyBytes-2] += byte(height + 1)
			x.commitKeys(append(generateKeys(height+1, 3), planted, variant)...)
			x.flushSegments()
		}
		x.limits.ExpiryTimeMs = int64(failAfter % 20)
		x.commitKeys()
		x.flushSegments()
		colliding := planted
		colliding[keyBytes-1]++
		countOpens := func() int {
			fs.openCount = 0
			x.requireHeight([]Key{colliding}, 0)
			return fs.openCount
		}
		require.Greater(t, countOpens(), segmentCount/2)
		replaceRuns := func() (err error) {
			for isReplaced := true; isReplaced && err == nil; {
				isReplaced, err = x.ReplaceOutdatedRun()
			}
			return err
		}
		x.config.Salt = testSalt
		x.reopen()
		memory.FailAfter(failAfter)
		if replaceRuns() != nil {
			memory.Crash(rand.New(rand.NewPCG(uint64(failAfter), 0)))
			memory.SetFaultInjector(nil)
			x.reopen()
		}
		memory.SetFaultInjector(nil)
		require.NoError(t, replaceRuns())
		for range 2 {
			require.False(t, x.HasOutdatedRun())
			require.Zero(t, countOpens())
			x.requireHeight([]Key{planted}, segmentCount)
			for height := max(1, uint64(x.limits.ExpiryTimeMs)); height <= segmentCount; height++ {
				x.requireHeight(generateKeys(height, 3), height)
			}
			x.reopen()
		}
	}
}
