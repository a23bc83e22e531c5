package btree

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// hashedModel holds the keys of a tree by their first HashedKeyBytes bytes, in ascending order.
type hashedModel struct {
	random   *rand.Rand
	prefixes []string
	keys     map[string][]string
	keyCount uint32
}

func newHashedModel(seed uint64) *hashedModel {
	return &hashedModel{random: rand.New(rand.NewPCG(seed, 0)), keys: map[string][]string{}}
}

func (m *hashedModel) drawPrefix() string {
	return string(binary.BigEndian.AppendUint64([]byte{"iv"[m.random.IntN(2)]}, m.random.Uint64()))
}

// buildBatch gives a tenth of its keys to the first prefix, whose keys thus span leaves and runs.
func (m *hashedModel) buildBatch(keyCount int) *Batch {
	batch := new(Batch)
	for range keyCount {
		prefix := m.drawPrefix()
		if m.keyCount%10 == 1 {
			prefix = m.prefixes[0]
		} else {
			m.prefixes = append(m.prefixes, prefix)
		}
		m.keyCount++
		key := binary.BigEndian.AppendUint32([]byte(prefix), m.keyCount)
		m.keys[prefix] = append(m.keys[prefix], string(key))
		batch.PutHashed(key, key[HashedKeyBytes:])
	}
	return batch
}

// checkPrefix returns the error of a scan, and fails if one without an error has other keys than the model.
func (m *hashedModel) checkPrefix(t *testing.T, tree *Tree, prefix string) error {
	var keys []string
	collectKey := func(key, value []byte) (bool, error) {
		keys = append(keys, string(key[:HashedKeyBytes])+string(value))
		return true, nil
	}
	if err := tree.Descend([]byte(prefix), []byte(prefix+"\xff"), collectKey); err != nil {
		return err
	}
	slices.Reverse(keys)
	if err := tree.Ascend([]byte(prefix), nil, collectKey); err != nil {
		return err
	}
	require.True(t, slices.Equal(slices.Repeat(m.keys[prefix], 2), keys), "prefix %x", prefix)
	return nil
}

// meteredStorage counts what a tree reads and writes, and skips the copy that a sync of memoryStorage makes.
type meteredStorage struct {
	memoryStorage
	leafReadCount atomic.Int64
	writtenBytes  int
}

func (s *meteredStorage) ReadAt(buffer []byte, offset int64) (int, error) {
	if len(buffer) > pageBytes {
		s.leafReadCount.Add(1)
	}
	return s.memoryStorage.ReadAt(buffer, offset)
}

func (s *meteredStorage) WriteAt(data []byte, offset int64) (int, error) {
	s.writtenBytes += len(data)
	return s.memoryStorage.WriteAt(data, offset)
}

func (s *meteredStorage) Sync() error { return nil }

func TestHashedKeysAreFoundDuringMergesWhoseWorkIsBounded(t *testing.T) {
	const commitCount, keysPerCommit, storedKeyBytes = 700, 400, 28
	model := newHashedModel(1)
	storage := new(meteredStorage)
	tree, err := Open(storage)
	require.NoError(t, err)
	unfinishedCount := 0
	for range commitCount {
		writtenBytes := storage.writtenBytes
		require.NoError(t, tree.Commit(model.buildBatch(keysPerCommit)))
		require.Less(t, storage.writtenBytes-writtenBytes,
			2*storedKeyBytes*(extraMergedKeys+mergedKeysPerAddedKey*keysPerCommit))
		require.Less(t, len(slices.Collect(tree.runs.iterateRoots)), 4*mergeWidth)
		checkedCount := 5
		if len(tree.runs.merges) > 0 {
			unfinishedCount++
			checkedCount = 500
			tree, err = Open(storage)
			require.NoError(t, err)
			requireEveryPageIsUsedOnce(t, tree)
			require.NoError(t, model.checkPrefix(t, tree, model.prefixes[0]))
		}
		for range checkedCount {
			require.NoError(t, model.checkPrefix(t, tree, model.prefixes[model.random.IntN(len(model.prefixes))]))
		}
	}
	require.Greater(t, unfinishedCount, 10)
	require.Less(t, storage.writtenBytes, 8*storedKeyBytes*commitCount*keysPerCommit)
	require.Less(t, len(storage.data), 2*storedKeyBytes*commitCount*keysPerCommit)
	pairs, err := readAll(tree)
	require.NoError(t, err)
	require.Len(t, pairs, commitCount*keysPerCommit)

	const missCount = 2000
	storage.leafReadCount.Store(0)
	for range missCount {
		value, err := tree.Get([]byte(model.drawPrefix()))
		require.NoError(t, err)
		require.Nil(t, value)
	}
	require.Less(t, int(storage.leafReadCount.Load()), missCount/5)
}

// startLongMerge returns a tree whose last commit has left a merge unfinished.
func startLongMerge(t *testing.T, model *hashedModel) (*memoryStorage, *Tree) {
	storage := &memoryStorage{random: model.random}
	tree, err := Open(storage)
	require.NoError(t, err)
	for range mergeWidth {
		require.NoError(t, tree.Commit(model.buildBatch(extraMergedKeys/3)))
	}
	require.NoError(t, tree.Commit(model.buildBatch(1)))
	require.Len(t, tree.runs.merges, 1)
	return storage, tree
}

func TestPowerLossDuringAMergeLosesNoKey(t *testing.T) {
	storage, tree := startLongMerge(t, newHashedModel(2))
	expected, err := readAll(tree)
	require.NoError(t, err)
	const addedKey = "v-added-key"
	for callCount := 1; len(tree.runs.merges) > 0; callCount++ {
		var batch Batch
		batch.PutHashed([]byte(addedKey), []byte{})
		storage.remainingCalls = callCount
		if err := tree.Commit(&batch); err != nil {
			require.ErrorIs(t, err, errPowerLoss)
		}
		storage.remainingCalls = 0
		tree, err = Open(storage)
		require.NoError(t, err)
		actual, err := readAll(tree)
		require.NoError(t, err)
		delete(actual, addedKey)
		require.True(t, maps.Equal(expected, actual))
		requireEveryPageIsUsedOnce(t, tree)
	}
}

func TestDamagedRunGivesAnErrorAndNeverAMissingKey(t *testing.T) {
	model := newHashedModel(3)
	storage, _ := startLongMerge(t, model)
	errorCount := 0
	for offset := 0; offset < len(storage.data); offset += 5 * pageBytes {
		damaged := &meteredStorage{memoryStorage: memoryStorage{data: bytes.Clone(storage.data)}}
		clear(damaged.data[offset+pageBytes/8 : offset+pageBytes/4])
		tree, err := Open(damaged)
		// The commits finish the merge, which must not drop what it cannot read.
		for attempt := 0; err == nil && attempt < 3; attempt++ {
			for index := attempt; err == nil && index < len(model.prefixes); index += 1000 {
				err = model.checkPrefix(t, tree, model.prefixes[index])
			}
			var batch Batch
			if batch.PutHashed([]byte("v-added-key"), []byte{}); err == nil {
				err = tree.Commit(&batch)
			}
		}
		var pairs map[string]string
		if err == nil {
			pairs, err = readAll(tree)
		}
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			errorCount++
		} else {
			require.Equal(t, int(model.keyCount)+1, len(pairs))
		}
	}
	require.NotZero(t, errorCount)
}
