package btree

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func requireScansMatch(t *testing.T, tree *Tree, model map[string]string, random *rand.Rand) {
	keys := slices.Sorted(maps.Keys(model))
	bound := "b"
	if len(keys) > 0 {
		bound = keys[random.IntN(len(keys))]
	}
	prefix := bound[:1]
	limit := 1 + random.IntN(len(keys)+1)
	var ascending, descending, visited []string
	for _, key := range keys {
		if strings.HasPrefix(key, prefix) && key >= bound {
			ascending = append(ascending, key)
		} else if strings.HasPrefix(key, prefix) {
			descending = slices.Insert(descending, 0, key)
		}
	}
	visit := func(key, value []byte) (bool, error) {
		require.Equal(t, model[string(key)], string(value))
		visited = append(visited, string(key))
		return len(visited) < limit, nil
	}
	require.NoError(t, tree.Ascend([]byte(prefix), []byte(bound), visit))
	require.Equal(t, ascending[:min(limit, len(ascending))], visited)
	visited = nil
	require.NoError(t, tree.Descend([]byte(prefix), []byte(bound), visit))
	require.Equal(t, descending[:min(limit, len(descending))], visited)
}

func TestStagedChangesAreReadBeforeDuringAndAfterTheirCommit(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "tree"))
	require.NoError(t, err)
	defer file.Close()
	tree, err := Open(file)
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 0))
	model := map[string]string{}
	stageAndRead := func() {
		for range 3 {
			tree.Stage(buildRandomBatch(random, model, random.IntN(100)))
			requireScansMatch(t, tree, model, random)
		}
	}
	requireDurable := func(expected map[string]string) {
		reopened, err := Open(file)
		require.NoError(t, err)
		stored, err := readAll(reopened)
		require.NoError(t, err)
		require.Equal(t, expected, stored)
	}
	for range 20 {
		stageAndRead()
		committed := maps.Clone(model)
		write, finish := tree.StartCommit()
		var writer sync.WaitGroup
		writer.Go(write)
		stageAndRead()
		writer.Wait()
		stageAndRead()
		require.NoError(t, finish())
		requireDurable(committed)
	}
	require.NoError(t, tree.Commit(buildRandomBatch(random, model, 10)))
	requireDurable(model)
}
