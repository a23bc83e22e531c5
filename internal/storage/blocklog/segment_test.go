package blocklog

import (
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// directWriteCounter counts the bytes of the direct writes that have the alignment which O_DIRECT needs.
type directWriteCounter struct {
	disk.FS
	alignedBytes int
}

type directCountingFile struct {
	disk.File
	counter *directWriteCounter
}

func (c *directWriteCounter) Open(path string) (disk.File, error) {
	file, err := c.FS.Open(path)
	return directCountingFile{file, c}, err
}

func (f directCountingFile) WriteDirectAt(data []byte, offset int64) (int, error) {
	if (uintptr(unsafe.Pointer(unsafe.SliceData(data)))|uintptr(offset)|uintptr(len(data)))%disk.PageBytes == 0 {
		f.counter.alignedBytes += len(data)
	}
	return f.File.WriteDirectAt(data, offset)
}

func TestLargeBlocksBypassThePageCacheAndSurviveAPowerLoss(t *testing.T) {
	memory := disk.NewMemory()
	counter := &directWriteCounter{FS: memory}
	s := openStore(t, counter, Options{})
	var encodedBlocks [][]byte
	for index, byteCount := range []int{600 << 10, 2 << 20, 1 << 20} {
		block := buildBlockWithBatches(uint64(index+1), 0, buildLargeBatches(byteCount))
		encodedBlocks = append(encodedBlocks, codec.Encode(block.Block))
		counter.alignedBytes = 0
		s.AppendCommit(block, nil)
		_, err := s.Sync()
		require.NoError(t, err)
		require.Greater(t, counter.alignedBytes, len(encodedBlocks[index])-2*disk.PageBytes)
	}
	memory.Crash(nil)
	s = openStore(t, memory, Options{})
	for index, expected := range encodedBlocks {
		block, err := s.ReadBlock(uint64(index + 1))
		require.NoError(t, err)
		require.Equal(t, expected, codec.Encode(block.Block))
	}
}
