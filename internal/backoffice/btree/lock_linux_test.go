package btree

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type pinnedReader struct {
	file *os.File
	tree *Tree
}

func openReader(t *testing.T, path string) pinnedReader {
	file, err := OpenExistingFile(path)
	require.NoError(t, err)
	tree, err := PinLastCommit(file)
	require.NoError(t, err)
	return pinnedReader{file, tree}
}

// readAndClose returns the content of the reader's commit, which a copy must have too.
func (r pinnedReader) readAndClose(t *testing.T) map[string]string {
	var copied bytes.Buffer
	require.NoError(t, r.tree.WriteCopy(&copied))
	pairs, err := readAll(r.tree)
	require.NoError(t, err)
	require.NoError(t, r.file.Close())
	restored, err := Open(&memoryStorage{data: copied.Bytes()})
	require.NoError(t, err)
	restoredPairs, err := readAll(restored)
	require.NoError(t, err)
	require.True(t, maps.Equal(pairs, restoredPairs))
	requireEveryPageIsUsedOnce(t, restored)
	return pairs
}

func TestOverlappingReadersKeepTheirCommitsAndPagesAreStillReused(t *testing.T) {
	const readerCount = 3
	path := filepath.Join(t.TempDir(), "file")
	file, writer, _ := openNumberedFile(t, path)
	defer file.Close()
	var readers []pinnedReader
	var contents []map[string]string
	var pageCounts []uint64
	model := map[string]string{}
	for range 60 {
		// Each batch has the same keys, so the content does not grow.
		batch := buildRandomBatch(rand.New(rand.NewPCG(1, 1)), model, 100)
		model[commitCountKey] = strconv.Itoa(len(pageCounts))
		batch.Put([]byte(commitCountKey), []byte(model[commitCountKey]))
		require.NoError(t, writer.Commit(batch))
		requireEveryPageIsUsedOnce(t, writer)
		pageCounts = append(pageCounts, writer.header.pageCount)
		readers = append(readers, openReader(t, path))
		contents = append(contents, maps.Clone(model))
		if len(readers) > readerCount {
			require.True(t, maps.Equal(contents[0], readers[0].readAndClose(t)))
			readers = readers[1:]
			contents = contents[1:]
		}
	}
	for _, reader := range readers {
		require.NoError(t, reader.file.Close())
	}
	require.Less(t, pageCounts[59], pageCounts[19]*3/2)
}

func TestReadersThatOpenDuringCommitsSeeWholeCommits(t *testing.T) {
	const lastNumber = 40
	path := filepath.Join(t.TempDir(), "file")
	file, tree, _ := openNumberedFile(t, path)
	defer file.Close()
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		for number := 1; number <= lastNumber; number++ {
			assert.NoError(t, tree.Commit(buildNumberedBatch(number, map[string]string{})))
		}
	})
	model := map[string]string{}
	for modelCount := 0; modelCount < lastNumber && !t.Failed(); {
		actual := openReader(t, path).readAndClose(t)
		commitCount, _ := strconv.Atoi(actual[commitCountKey]) // The first commit may not have ended.
		for ; modelCount < commitCount; modelCount++ {
			buildNumberedBatch(modelCount+1, model)
		}
		require.True(t, maps.Equal(model, actual))
	}
}
