package recordlog

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/storage/disk"
)

func generateBytes(random *rand.Rand, length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = byte(random.Uint32())
	}
	return data
}

func TestKnownRangesGiveTheChecksumOfTheWholePayload(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	data := generateBytes(random, 9<<20)
	for range 500 {
		frame := data[:FrameHeaderBytes+random.IntN(len(data)>>random.IntN(24)+1)*8/9]
		bounds := make([]int, 2*random.IntN(5))
		for index := range bounds {
			bounds[index] = FrameHeaderBytes + random.IntN(len(frame)-FrameHeaderBytes+1)
		}
		slices.Sort(bounds)
		var knownRanges []ChecksummedRange
		for pair := range slices.Chunk(bounds, 2) {
			knownRanges = append(knownRanges, ChecksummedRange{pair[0], pair[1], ComputeChecksum(frame[pair[0]:pair[1]])})
		}
		require.Equal(t, ComputeChecksum(frame[FrameHeaderBytes:]), computePayloadChecksum(frame, knownRanges))
	}
}

func TestPowerLossInALargeAppendLosesOnlyThatFrame(t *testing.T) {
	// Three parts of the frame, the padding, the sync and the end marker.
	const operationCount, syncedOperationCount = 6, 5
	payload := string(generateBytes(rand.New(rand.NewPCG(1, 2)), minDirectBytes+777))
	for seed := range uint64(700) {
		memory, log := createLog(t)
		require.NoError(t, log.Append(buildFrame(payload)))
		completedCount := int(seed % (operationCount + 1))
		memory.FailAfter(completedCount)
		require.Equal(t, completedCount == operationCount, log.Append(buildFrame(payload[1:])) == nil)
		memory.Crash(rand.New(rand.NewPCG(seed, 0)))
		log, recovered, err := scanLog(memory)
		require.NoError(t, err)
		expected := []string{"first", payload, payload[1:]}
		if completedCount < syncedOperationCount && len(recovered) == 2 {
			expected = expected[:2]
		}
		require.True(t, slices.Equal(expected, recovered), "seed %d recovers %d frames", seed, len(recovered))
		require.NoError(t, log.Recover())
		require.NoError(t, log.Append(buildFrame("last")))
		_, recovered, err = scanLog(memory)
		require.NoError(t, err)
		require.True(t, slices.Equal(append(expected, "last"), recovered), "seed %d after recovery", seed)
	}
}

// The scans fill the page cache with the padding that the next direct write replaces.
func TestDirectAndCachedFramesAreReadBackFromASystemFile(t *testing.T) {
	directory, err := disk.OpenDirectory(t.TempDir())
	require.NoError(t, err)
	log, err := Create(directory, "log", testSalt, buildFrame("first"))
	require.NoError(t, err)
	random, expected := rand.New(rand.NewPCG(1, 2)), []string{"first"}
	for index := range 18 {
		length := 1 + random.IntN(2*disk.PageBytes) + min(index%3, 1)*minDirectBytes
		if index%4 == 0 { // The frame ends with a page.
			length += disk.PageBytes - (int(log.GetSize())+FrameHeaderBytes+length)%disk.PageBytes
		}
		payload := generateBytes(random, length)
		misalignment := int64(index % 5 / 4)
		frame := disk.AlignBuffer(make([]byte, 2*disk.PageBytes+length), log.GetSize()+misalignment)
		require.NoError(t, log.Append(append(frame[:FrameHeaderBytes], payload...)))
		expected = append(expected, string(payload))
		reader, payloads, err := scanLog(directory)
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		require.True(t, slices.Equal(expected, payloads), "frame %d", index)
	}
	require.NoError(t, log.Close())
	require.NoError(t, directory.Close())
}
