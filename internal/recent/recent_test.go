package recent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/internal/recent"
)

func TestMapHoldsAtLeastOneGenerationAndAtMostTwo(t *testing.T) {
	const generationSize = 4
	var entries recent.Map[int, int]
	for key := range 10 * generationSize {
		require.False(t, entries.Has(key))
		entries.Rotate(generationSize)
		entries.Put(key, -key)
		for held := max(0, key-generationSize); held <= key; held++ {
			value, found := entries.Get(held)
			require.True(t, found)
			require.Equal(t, -held, value)
		}
		require.False(t, entries.Has(key-2*generationSize))
	}
}

func TestNewerGenerationHidesTheOlderValue(t *testing.T) {
	var entries recent.Map[string, int]
	entries.Rotate(1)
	entries.Put("key", 1)
	entries.Rotate(1)
	entries.Put("key", 2)
	value, _ := entries.Get("key")
	require.Equal(t, 2, value)
}

func TestAppendKeepsTheLatestValuesInOrder(t *testing.T) {
	var list []int
	for value, expected := range [][]int{{0}, {0, 1}, {1, 2}, {2, 3}} {
		list = recent.Append(list, value, 2)
		require.Equal(t, expected, list)
	}
}
