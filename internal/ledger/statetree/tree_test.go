package statetree

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func listRecords(values map[string]string) (records []Record) {
	for _, key := range slices.Sorted(maps.Keys(values)) {
		records = append(records, Record{Key: key, Value: values[key]})
	}
	return records
}

func TestTreeDependsOnlyOnItsEntries(t *testing.T) {
	// The few distinct bytes make keys that are prefixes of each other.
	keyGenerator := rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 'a', 'b', 0xff}), 1, 4),
		func(key []byte) string { return string(key) })
	rapid.Check(t, func(t *rapid.T) {
		var tree *Node[Record]
		values := map[string]string{}
		for range 12 {
			var changes []Change[Record]
			keys := rapid.SliceOfNDistinct(keyGenerator, 0, 40, rapid.ID).Draw(t, "keys")
			for _, key := range slices.Sorted(slices.Values(keys)) {
				value := rapid.SampledFrom([]string{"", "x", "yy"}).Draw(t, "value")
				changes = append(changes, Change[Record]{Record{Key: key, Value: value}, value == ""})
				if values[key] = value; value == "" {
					delete(values, key)
				}
			}
			tree = Records.Update(tree, changes)
			require.Equal(t, listRecords(values), Records.List(tree, "", "\xff\xff\xff\xff\xff", math.MaxInt))
			require.Equal(t, Records.Build(listRecords(values)).GetHash(), tree.GetHash())

			key := keyGenerator.Draw(t, "key")
			value, found := FindRecord(tree, key)
			require.Equal(t, []any{values[key], values[key] != ""}, []any{value, found})
		}

		var joined *Node[Record]
		for _, subtree := range tree.AppendSubtrees(nil, rapid.IntRange(1, 200).Draw(t, "part bytes")) {
			decoded, err := DecodeRecords(Records.EncodeEntries(subtree))
			require.NoError(t, err)
			require.Equal(t, subtree.GetHash(), decoded.GetHash())
			joined = Records.Join(joined, decoded)
		}
		require.Equal(t, tree.GetHash(), joined.GetHash())
	})
}
