package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Expected: the second payment is a possible duplicate, as it is once the index has any such TxId.
func TestKnownIssueFirstBlindedDigitsMissAnOverlappingUETR(t *testing.T) {
	runWithFixture(t, "first TxId", func(f *fixture) {
		digits := "<TxId>" + strings.ReplaceAll(firstUETRText, "-", "") + "</TxId>"
		concurrent := f.validate(f.buildPayment("a", digits+secondUETR, "1"))
		require.Equal(f.t, "settled", f.importID(firstUETRText))
		require.Equal(f.t, "settled", f.submitFile(concurrent))
	})
}
