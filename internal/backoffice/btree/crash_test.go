package btree

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/testbed/testtier"
)

const (
	writerPathVariable = "WICKERLINE_BTREE_WRITER_PATH"
	commitCountKey     = "count"
)

// buildNumberedBatch returns the changes of the commit with number, from 1, and applies them to model.
func buildNumberedBatch(number int, model map[string]string) *Batch {
	batch := buildRandomBatch(rand.New(rand.NewPCG(uint64(number), 0)), model, 100)
	model[commitCountKey] = strconv.Itoa(number)
	batch.Put([]byte(commitCountKey), []byte(model[commitCountKey]))
	return batch
}

func openNumberedFile(t *testing.T, path string) (file *os.File, tree *Tree, commitCount int) {
	file, err := LockFile(t.Context(), path, func() {})
	require.NoError(t, err)
	tree, err = OpenFile(file)
	require.NoError(t, err)
	value, err := tree.Get([]byte(commitCountKey))
	require.NoError(t, err)
	commitCount, _ = strconv.Atoi(string(value)) // A new file has none.
	return file, tree, commitCount
}

// runWriter prints the number of each finished commit, until it is killed or its output is closed.
func runWriter(t *testing.T, path string) {
	_, tree, number := openNumberedFile(t, path)
	for {
		number++
		require.NoError(t, tree.Commit(buildNumberedBatch(number, map[string]string{})))
		fmt.Println(number)
	}
}

func TestAKilledProcessLeavesEveryFinishedCommitAndNoPartOfAnother(t *testing.T) {
	if path := os.Getenv(writerPathVariable); path != "" {
		runWriter(t, path)
	}
	testtier.SkipIfQuick(t, "the test runs real processes")
	path := filepath.Join(t.TempDir(), "file")
	model := map[string]string{}
	modelCount := 0
	for killIndex := range 30 {
		writer := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		writer.Env = append(os.Environ(), writerPathVariable+"="+path)
		output, err := writer.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, writer.Start())
		finishedCount := 0
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if finishedCount == 0 { // The delay spreads the kills over the steps of a commit.
				time.AfterFunc(time.Duration(killIndex)*200*time.Microsecond, func() { _ = writer.Process.Kill() })
			}
			finishedCount, err = strconv.Atoi(lines.Text())
			require.NoError(t, err)
		}
		require.ErrorContains(t, writer.Wait(), "killed")

		file, tree, commitCount := openNumberedFile(t, path)
		require.Contains(t, []int{finishedCount, finishedCount + 1}, commitCount)
		for ; modelCount < commitCount; modelCount++ {
			buildNumberedBatch(modelCount+1, model)
		}
		actual, err := readAll(tree)
		require.NoError(t, err)
		require.True(t, maps.Equal(model, actual))
		requireEveryPageIsUsedOnce(t, tree)
		require.NoError(t, file.Close())
	}
}

// cachedStorage loses, at a power loss, the unsynced writes of the headers and keeps all others.
type cachedStorage struct {
	memoryStorage
	syncedHeaders []byte
	// failsSync, unless nil, decides whether the process ends before a sync.
	failsSync func() bool
}

func (s *cachedStorage) Sync() error {
	if s.failsSync != nil && s.failsSync() {
		return errPowerLoss
	}
	s.syncedHeaders = bytes.Clone(s.data[:min(len(s.data), headerCopyCount*pageBytes)])
	return nil
}

func TestPowerLossAfterAKilledWriterLeavesAWholeCommit(t *testing.T) {
	storage := new(cachedStorage)
	commitNumber := func(number int) error {
		tree, err := Open(storage)
		require.NoError(t, err)
		return tree.Commit(buildNumberedBatch(number, map[string]string{}))
	}
	for number := 1; number <= 3; number++ {
		require.NoError(t, commitNumber(number))
	}
	require.NoError(t, storage.Sync())
	storage.failsSync = func() bool { return !bytes.HasPrefix(storage.data, storage.syncedHeaders) }
	require.ErrorIs(t, commitNumber(4), errPowerLoss) // The writer is killed between its header and the sync.
	cached := bytes.Clone(storage.data)
	storage.failsSync = func() bool { return !bytes.Equal(storage.data, cached) }
	require.ErrorIs(t, commitNumber(5), errPowerLoss)
	copy(storage.data, storage.syncedHeaders)
	tree, err := Open(storage)
	require.NoError(t, err)
	require.NoError(t, tree.Verify())
}
