package btree

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

var errPowerLoss = errors.New("power loss")

// memoryStorage keeps, at a power loss, the synced data and a random part of each later write.
type memoryStorage struct {
	data   []byte
	random *rand.Rand
	// remainingCalls counts the writes and syncs up to a power loss. Zero means none.
	remainingCalls int
	survivors      []byte
}

func writeSlice(target, data []byte, offset int) []byte {
	target = append(target, make([]byte, max(offset+len(data)-len(target), 0))...)
	copy(target[offset:], data)
	return target
}

func (m *memoryStorage) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(m.data).ReadAt(buffer, offset)
}

func (m *memoryStorage) WriteAt(data []byte, offset int64) (int, error) {
	m.data = writeSlice(m.data, data, int(offset))
	if m.remainingCalls > 0 {
		m.survivors = writeSlice(m.survivors, data[:min(m.random.IntN(2*len(data)), len(data))], int(offset))
	}
	return len(data), m.countCall()
}

func (m *memoryStorage) Sync() error {
	err := m.countCall()
	if err == nil {
		m.survivors = bytes.Clone(m.data)
	}
	return err
}

func (m *memoryStorage) countCall() error {
	if m.remainingCalls--; m.remainingCalls == 0 {
		m.data = bytes.Clone(m.survivors)
		return errPowerLoss
	}
	return nil
}

func readAll(tree *Tree) (map[string]string, error) {
	pairs := make(map[string]string)
	return pairs, tree.Ascend(nil, nil, func(key, value []byte) (bool, error) {
		pairs[string(key)] = string(value)
		return true, nil
	})
}

// buildRandomBatch also applies the batch to model.
func buildRandomBatch(random *rand.Rand, model map[string]string, changeCount int) *Batch {
	batch := new(Batch)
	for range changeCount {
		key := fmt.Sprintf("%c%0*d", 'a'+random.IntN(3), 1+100*random.IntN(2), random.IntN(500))
		if random.IntN(5) == 0 {
			key = fmt.Sprintf("%c-hash-%03d", 'a'+random.IntN(3), random.IntN(1000))
			model[key] = key
			[]func(key, value []byte){batch.PutHashed, batch.PutDeferred}[random.IntN(2)]([]byte(key), []byte(key))
		} else if random.IntN(4) == 0 {
			batch.Delete([]byte(key))
			delete(model, key)
		} else {
			model[key] = strings.Repeat(fmt.Sprint(random.IntN(10)), random.IntN(1<<(1+random.IntN(13))))
			batch.Put([]byte(key), []byte(model[key]))
		}
	}
	return batch
}

func TestScansMatchAMapAcrossPowerLosses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	storage, model, lossCount := &memoryStorage{random: random}, map[string]string{}, 0
	for range 150 {
		tree, err := Open(storage)
		require.NoError(t, err)
		previous := maps.Clone(model)
		storage.remainingCalls = random.IntN(12) * random.IntN(2)
		commitErr := tree.Commit(buildRandomBatch(random, model, 1+random.IntN(1<<random.IntN(10))))
		storage.remainingCalls = 0
		tree, err = Open(storage)
		require.NoError(t, err)
		require.NoError(t, tree.Verify())
		actual, err := readAll(tree)
		require.NoError(t, err)
		if commitErr != nil && maps.Equal(actual, previous) {
			model = previous
			lossCount++
		}
		require.True(t, maps.Equal(model, actual))

		bound := fmt.Sprint("b", random.IntN(500))
		var descending, ascending []string
		collectInto := func(keys *[]string) Visitor {
			return func(key, _ []byte) (bool, error) {
				*keys = append(*keys, string(key))
				return true, nil
			}
		}
		require.NoError(t, tree.Descend([]byte("b"), []byte(bound), collectInto(&descending)))
		require.NoError(t, tree.Ascend([]byte("b"), []byte(bound), collectInto(&ascending)))
		slices.Reverse(descending)
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(model)), func(key string) bool { return key[0] != 'b' })
		require.True(t, slices.Equal(expected, append(descending, ascending...)))
		require.True(t, len(ascending) == 0 || ascending[0] >= bound)
		value, err := tree.Get([]byte(bound))
		require.NoError(t, err)
		expectedValue, exists := model[bound]
		require.Equal(t, []any{expectedValue, exists}, []any{string(value), value != nil})
	}
	require.NotZero(t, lossCount)
}

func TestDamageAnywhereGivesAnErrorOrTheSameContent(t *testing.T) {
	random, storage, model := rand.New(rand.NewPCG(2, 2)), new(memoryStorage), map[string]string{}
	tree, err := Open(storage)
	require.NoError(t, err)
	require.NoError(t, tree.Commit(buildRandomBatch(random, model, 20)))
	outdated := bytes.Clone(storage.data)
	require.NoError(t, tree.Commit(buildRandomBatch(random, model, 20)))
	require.NoError(t, tree.Commit(buildRandomBatch(random, model, 20)))
	errorCount := 0
	checkContent := func(data []byte) {
		var actual map[string]string
		tree, err := Open(&memoryStorage{data: data})
		if err == nil {
			actual, err = readAll(tree)
		}
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			errorCount++
		} else {
			require.True(t, maps.Equal(model, actual))
		}
	}
	for offset := 0; offset < len(storage.data); offset += 1 + offset%pageBytes/16 {
		storage.data[offset] ^= 1 << (offset % 8)
		checkContent(storage.data)
		storage.data[offset] ^= 1 << (offset % 8)
	}
	for offset := pageBytes; offset < len(outdated); offset += pageBytes {
		checkContent(storage.data[:offset])
		// The disk lost a write, so the page has an earlier, intact node.
		checkContent(writeSlice(bytes.Clone(storage.data), outdated[offset:offset+pageBytes], offset))
	}
	require.NotZero(t, errorCount)
}

func TestCommitSurvivesTheLossOfBothHeaderWrites(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 3))
	earlierRelease := writeSlice(nil, codec.Encode(header{pageCount: headerCopyCount}), 0)
	for name, initial := range map[string][]byte{"a new file": nil, "a file of an earlier release": earlierRelease} {
		storage := &memoryStorage{data: initial}
		model := map[string]string{}
		tree, err := Open(storage)
		require.NoError(t, err)
		if initial != nil {
			require.NoError(t, tree.Commit(buildRandomBatch(random, model, 20)))
		}
		outdated := bytes.Clone(storage.data[:headerCopyCount*pageBytes])
		for range 5 {
			require.NoError(t, tree.Commit(buildRandomBatch(random, model, 20)))
			copy(storage.data, outdated)
			tree, err = Open(storage)
			require.NoError(t, err)
			actual, err := readAll(tree)
			require.NoError(t, err)
			require.True(t, maps.Equal(model, actual), name)
			requireEveryPageIsUsedOnce(t, tree)
		}
	}
}

func TestSmallCommitsReuseAndFillPages(t *testing.T) {
	storage, byteCount := new(memoryStorage), 0
	tree, err := Open(storage)
	require.NoError(t, err)
	for index := range 1000 {
		var batch Batch
		for _, prefix := range "abc" {
			batch.Put(fmt.Appendf(nil, "%c%08d", prefix, index), make([]byte, 200))
		}
		byteCount += batch.CountBytes()
		require.NoError(t, tree.Commit(&batch))
	}
	require.Less(t, len(storage.data), byteCount*5/4)
}

func TestDeferredKeysRewriteTheirSequencesOncePerManyCommits(t *testing.T) {
	countWrittenBytes := func(put func(batch *Batch, key, value []byte)) int {
		storage := new(meteredStorage)
		tree, err := Open(storage)
		require.NoError(t, err)
		model := map[string]string{}
		for index := range 5 * maxDeferredTrees {
			var batch Batch
			for sequence := range 100 {
				key := fmt.Sprintf("%03d-%03d", sequence, index)
				model[key] = strings.Repeat(key, 30)
				put(&batch, []byte(key), []byte(model[key]))
			}
			require.NoError(t, tree.Commit(&batch))
			requireScansMatch(t, tree, model, rand.New(rand.NewPCG(uint64(index), 0)))
			requireEveryPageIsUsedOnce(t, tree)
		}
		return storage.writtenBytes
	}
	require.Less(t, 3*countWrittenBytes((*Batch).PutDeferred), countWrittenBytes((*Batch).Put))
}

func TestLockFileWaitsForTheHolder(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	holder, err := LockFile(t.Context(), path, nil)
	require.NoError(t, err)
	ctx, cancel := context.WithCancelCause(t.Context())
	_, err = LockFile(ctx, path, func() { cancel(io.ErrNoProgress) })
	require.ErrorIs(t, err, io.ErrNoProgress)
	next, err := LockFile(t.Context(), path, func() { require.NoError(t, holder.Close()) })
	require.NoError(t, err)
	require.NoError(t, next.Close())
}
