package btree

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/internal/encoding/codec"
)

// requireEveryPageIsUsedOnce fails if a page is lost, or is both free and part of the tree.
func requireEveryPageIsUsedOnce(t require.TestingT, tree *Tree) {
	list, err := tree.readFreeList(tree.header.freeList)
	require.NoError(t, err)
	ranges := list.free
	var addNode func(target reference)
	addPages := func(target reference) {
		ranges = append(ranges, pageRange{target.page, countPages(int(target.byteCount))})
	}
	addNode = func(target reference) {
		addPages(target)
		current, err := tree.readNode(target)
		require.NoError(t, err)
		for index := 0; index < current.getCount() && current.getLevel() > 0; index++ {
			addNode(decodeReference(current.getPair(index).value))
		}
	}
	addNode(tree.header.root)
	for _, root := range slices.AppendSeq(slices.Clip(tree.runs.deferredRoots), tree.runs.iterateRoots) {
		addNode(root)
	}
	addPages(tree.header.freeList)
	for _, retired := range list.retired {
		addPages(retired.ranges)
		released, err := tree.readFreeList(retired.ranges)
		require.NoError(t, err)
		ranges = append(ranges, released.free...)
	}
	ranges = append(ranges, pageRange{0, headerCopyCount})
	ranges = append(ranges, pageRange{uint64(tree.mirror), min(uint64(tree.mirror), 1)})
	ranges = slices.DeleteFunc(ranges, func(r pageRange) bool { return r.count == 0 })
	require.Equal(t, []pageRange{{0, tree.header.pageCount}}, mergeRanges(ranges))
}

const immutableKeyStart = "h"

// drawKey returns keys that are often prefixes of each other. The long ones make a deep tree of few keys.
func drawKey(t *rapid.T) string {
	key := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 0xff}), 0, 4).Draw(t, "key")
	return string(key) + strings.Repeat("k", rapid.SampledFrom([]int{0, 0, 900, 5000}).Draw(t, "key padding"))
}

// drawBatch also applies the batch to model.
func drawBatch(t *rapid.T, model map[string]string) *Batch {
	batch := new(Batch)
	if rapid.IntRange(0, 4).Draw(t, "deletes a prefix") == 0 {
		prefix := drawKey(t)
		maps.DeleteFunc(model, func(key, _ string) bool {
			isDeleted := strings.HasPrefix(key, prefix) && !strings.HasPrefix(key, immutableKeyStart)
			if isDeleted {
				batch.Delete([]byte(key))
			}
			return isDeleted
		})
	}
	for range rapid.IntRange(0, 10).Draw(t, "immutable key count") {
		key := immutableKeyStart + drawKey(t) + "12345678"
		if rapid.Bool().Draw(t, "is hashed") {
			batch.PutHashed([]byte(key), []byte(key))
		} else {
			batch.PutDeferred([]byte(key), []byte(key))
		}
		model[key] = key
	}
	for range rapid.IntRange(0, 40).Draw(t, "change count") {
		key := drawKey(t)
		if valueBytes := rapid.IntRange(-1, 3*pageBytes).Draw(t, "value bytes"); valueBytes < 0 {
			batch.Delete([]byte(key))
			delete(model, key)
		} else {
			value := bytes.Repeat([]byte{rapid.Byte().Draw(t, "value")}, valueBytes)
			batch.Put([]byte(key), value)
			model[key] = string(value)
		}
	}
	return batch
}

func checkQueries(t *rapid.T, tree *Tree, model map[string]string) {
	bound := drawKey(t)
	if rapid.Bool().Draw(t, "queries immutable keys") {
		bound = immutableKeyStart + bound + "12345678"
	}
	prefix := bound[:rapid.IntRange(0, min(len(bound), HashedKeyBytes+1)).Draw(t, "prefix bytes")]
	var expectedBelow, expectedFrom, actual []string
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if strings.HasPrefix(key, prefix) && key < bound {
			expectedBelow = slices.Insert(expectedBelow, 0, key)
		} else if strings.HasPrefix(key, prefix) {
			expectedFrom = append(expectedFrom, key)
		}
	}
	collectKey := func(key, _ []byte) (bool, error) {
		actual = append(actual, string(key))
		return true, nil
	}
	require.NoError(t, tree.Ascend([]byte(prefix), []byte(bound), collectKey))
	require.True(t, slices.Equal(expectedFrom, actual), "Ascend")
	actual = nil
	require.NoError(t, tree.Descend([]byte(prefix), []byte(bound), collectKey))
	require.True(t, slices.Equal(expectedBelow, actual), "Descend")
	value, err := tree.Get([]byte(bound))
	require.NoError(t, err)
	expectedValue, exists := model[bound]
	require.True(t, exists == (value != nil) && expectedValue == string(value), "Get")
}

// checkCommitsAgainstMap compares a tree with a map after each commit. A power loss may interrupt any of them, also
// several in a row.
func checkCommitsAgainstMap(t *rapid.T) {
	storage := &memoryStorage{random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))}
	tree, err := Open(storage)
	require.NoError(t, err)
	model := map[string]string{}
	for range rapid.IntRange(1, 30).Draw(t, "commit count") {
		previous := maps.Clone(model)
		batch := drawBatch(t, model)
		storage.remainingCalls = rapid.IntRange(0, 10).Draw(t, "calls up to a power loss")
		commitErr := tree.Commit(batch)
		storage.remainingCalls = 0
		if commitErr != nil {
			require.ErrorIs(t, commitErr, errPowerLoss)
			tree, err = Open(storage)
			require.NoError(t, err)
		}
		actual, err := readAll(tree)
		require.NoError(t, err)
		if commitErr != nil && maps.Equal(actual, previous) {
			model = previous
		}
		require.True(t, maps.Equal(model, actual), "content")
		requireEveryPageIsUsedOnce(t, tree)
		checkQueries(t, tree, model)
	}
}

func TestCommitsMatchAMap(t *testing.T) { rapid.Check(t, checkCommitsAgainstMap) }

func FuzzCommits(f *testing.F) { f.Fuzz(rapid.MakeFuzz(checkCommitsAgainstMap)) }

// FuzzVerifiedContent reads files whose checksums are right and whose content is arbitrary, as after a bit has flipped
// in memory. The root is at page 2, the list of free pages at page 3 and a leaf at page 4.
func FuzzVerifiedContent(f *testing.F) {
	locate := func(page uint64, data []byte) reference {
		return reference{page, uint32(len(data)), crc32.Checksum(data, checksumTable)}
	}
	leaf := appendNode(nil, 0, []pair{{[]byte("a"), []byte("1")}, {[]byte("b"), []byte("2")}})
	buildBranch := func(level uint8, child []byte) []byte {
		return appendNode(nil, level, []pair{{[]byte("a"), child}})
	}
	buildFreeList := func(ranges ...pageRange) []byte {
		var w codec.Writer
		codec.PutList(&w, ranges)
		return w.Buffer
	}
	branch := buildBranch(1, codec.Encode(locate(4, leaf)))
	for _, root := range [][]byte{
		leaf, branch, leaf[:len(leaf)-1], binary.BigEndian.AppendUint64([]byte{0}, 1<<63), appendNode(nil, 1, nil),
		buildBranch(255, codec.Encode(locate(4, leaf))), buildBranch(1, []byte{1}),
		buildBranch(1, codec.Encode(reference{page: 1 << 51, byteCount: 100})),
		buildBranch(1, codec.Encode(reference{page: 4, byteCount: 1<<32 - 1})),
	} {
		f.Add(root, buildFreeList(pageRange{5, 1}))
	}
	f.Add(branch, buildFreeList(pageRange{0, 2}))
	f.Add(branch, buildFreeList(pageRange{1 << 40, 9}))
	f.Fuzz(func(t *testing.T, root, freeList []byte) {
		const pageCount = 6
		if len(root) > pageBytes || len(freeList) > pageBytes {
			return
		}
		data := make([]byte, pageCount*pageBytes)
		first := codec.Encode(header{1, pageCount, locate(2, root), locate(3, freeList)})
		for page, content := range [][]byte{first, first, root, freeList, leaf} {
			copy(data[page*pageBytes:], content)
		}
		tree, err := Open(&memoryStorage{data: data})
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			return
		}
		_, getErr := tree.Get([]byte("b"))
		descendErr := tree.Descend(nil, []byte("c"), func(_, _ []byte) (bool, error) { return true, nil })
		var batch Batch
		batch.Put([]byte("ab"), []byte("3"))
		batch.Delete([]byte("b"))
		batch.PutHashed([]byte("hashed key"), []byte{})
		for _, err := range []error{getErr, descendErr, tree.Verify(), tree.Commit(&batch), tree.Verify()} {
			if err != nil {
				require.ErrorIs(t, err, ErrDamaged)
			}
		}
	})
}
