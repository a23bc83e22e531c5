package batches

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestOneSignerCannotCauseHighLoad(t *testing.T) {
	for signers, isHighLoad := range map[string]bool{"aaaa": false, "baaca": false, "abab": true, "aabcd": true} {
		f := newFixture(t)
		var batches []*chain.Batch
		for _, signer := range signers {
			batches = append(batches, &chain.Batch{Signer: string(signer), Encoded: make([]byte, highLoadRate/3)})
		}
		f.admission.RecordCommit(f.View, batches, 0)
		require.Equal(t, isHighLoad, f.pool.IsHighLoad(), signers)
	}
}
