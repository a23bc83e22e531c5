package paymentfile

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A random UUID can consist of digits, exponents and names of months alone.
func TestNoUUIDCountsAsChangedByASpreadsheet(t *testing.T) {
	require.NoError(t, Options{}.checkCSVID("5118640e-364e-4238-903e-1dec21024906"))
	tokens := append(strings.Split("0123456789eeeeE", ""), "dec", "feb")
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		var fields []string
		for _, length := range []int{8, 4, 4, 4, 12} {
			field := ""
			for len(field) < length {
				field += tokens[random.IntN(len(tokens))]
			}
			fields = append(fields, field[:length])
		}
		require.NoError(t, Options{}.checkCSVID(strings.Join(fields, "-")))
	}
}
