package disk

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtentListReadsLikeAByteSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var list extentList
	expected := []byte{}
	for step := range 5000 {
		offset := random.IntN(200)
		data := slices.Repeat([]byte{byte(step), byte(step + 1), byte(step + 2)}, random.IntN(12))
		if random.IntN(8) == 0 {
			list.setSize(offset)
			expected = append(expected, make([]byte, offset)...)[:offset]
		} else {
			list.writeAt(data, offset)
			expected = append(expected, make([]byte, max(0, offset+len(data)-len(expected)))...)
			copy(expected[offset:], data)
		}
		offset = random.IntN(250)
		actual := slices.Repeat([]byte{0xff}, random.IntN(250))
		part := expected[min(offset, len(expected)):min(offset+len(actual), len(expected))]
		require.Equal(t, part, actual[:list.readAt(actual, offset)], "step %d", step)
	}
}
