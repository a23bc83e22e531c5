package chain

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormerBlindingKeysAreBoundedAndDistinct(t *testing.T) {
	var value string
	appendKey := func(endMs int64, number int) {
		value = AppendFormerBlindingKey(value, FormerBlindingKey{EndMs: endMs, Key: PublicKey{1, byte(number)}})
	}
	for endMs, number := range []int{0, 1, 0} {
		appendKey(int64(endMs), number)
	}
	require.Equal(t, []FormerBlindingKey{{1, PublicKey{1, 1}}, {2, PublicKey{1, 0}}}, DecodeFormerBlindingKeys(value))

	for number := 2; number < MaxFormerBlindingKeys+2; number++ {
		appendKey(int64(number+1), number)
	}
	keys := DecodeFormerBlindingKeys(value)
	require.Len(t, keys, MaxFormerBlindingKeys)
	require.Equal(t, []FormerBlindingKey{{3, PublicKey{}}, {4, PublicKey{1, 3}}}, keys[:2])
}
