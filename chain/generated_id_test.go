package chain

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryByteAtEveryDigitOfAGeneratedIDIsParsedLikeStrconv(t *testing.T) {
	valid := FormatGeneratedID(0xfedc_ba98_7654, [10]byte{0x01, 0x23, 0xab})
	for index := len(generatedIDPrefix); index < len(valid); index++ {
		for value := range 256 {
			character := string([]byte{byte(value)})
			id := valid[:index] + character + valid[index+1:]
			isExpected := id == valid || index != generatedIDTimeEnd && strings.Contains("0123456789abcdef", character)
			createdAtMs, isGenerated := ParseGeneratedID(id)
			require.Equal(t, isExpected, isGenerated, "id %q", id)
			if isGenerated {
				expectedMs, err := strconv.ParseInt(id[len(generatedIDPrefix):generatedIDTimeEnd], 16, 64)
				require.NoError(t, err)
				require.Equal(t, expectedMs, createdAtMs, "id %q", id)
			}
		}
	}
}
