package idindex

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func writeEntries(t *testing.T, fs disk.FS, first uint64, sorted []entry) *run {
	r := newRun("runs", newRunFormat(runVersion, testSalt), first, first+uint64(len(sorted)), chain.Hash{})
	require.NoError(t, r.write(fs, func(destination []entry) error {
		sorted = sorted[copy(destination, sorted):]
		return nil
	}))
	return r
}

func TestMergerSortsEvenAndRepeatedPrefixes(t *testing.T) {
	for seed := range uint64(20) {
		random, fs := rand.New(rand.NewPCG(seed, 0)), disk.NewMemory()
		require.NoError(t, fs.MakeDirectory("runs"))
		var inputs []*run
		var expected []entry
		for range 2 + random.IntN(5) {
			entries := make([]entry, 1+random.IntN(1<<random.IntN(16)))
			first, repeatedShare := uint64(len(expected)), random.Float64()*float64(seed%3)
			for index := range entries {
				entries[index] = entry{random.Uint64N(1 << wideLayout.prefixBits), uint64(index)}
				if random.Float64() < repeatedShare {
					entries[index].prefix = random.Uint64N(2) * (1<<wideLayout.prefixBits - 1)
				}
				expected = append(expected, entry{entries[index].prefix, first + uint64(index)})
			}
			inputs = append(inputs, writeEntries(t, fs, first, new(entrySorter).sortEntries(entries)))
		}
		slices.SortFunc(expected, compareEntries)
		merged := make([]entry, len(expected))
		require.NoError(t, newRunMerger(inputs).readEntries(merged))
		require.True(t, slices.Equal(expected, merged), "seed %d", seed)
	}
}

func TestSmallRunsMergeWhileALargeMergeRuns(t *testing.T) {
	const largeCount = pauseEntries / 3
	memory := disk.NewMemory()
	memory.DisableCrashes()
	x := newTestIndex(t, memory, 1)
	var first uint64
	for _, count := range []uint64{largeCount, largeCount, largeCount, largeCount, 10, 10, 10, 10} {
		entries := make([]entry, count)
		for index := range count {
			entries[index] = entry{index<<28 + first, index}
		}
		x.runs = append(x.runs, writeEntries(t, memory, first, entries))
		first += count
	}
	require.NoError(t, x.mergeRuns(x.runs[:4]))
	require.Len(t, x.runs, 2)
	require.Equal(t, 40, x.runs[1].getCount())
	require.NoError(t, x.VerifyRuns())
}
