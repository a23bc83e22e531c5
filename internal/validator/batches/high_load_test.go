package batches

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestOneSignerCannotCauseHighLoad(t *testing.T) {
	for signers, isHighLoad := range map[string]bool{"aaaa": false, "baaca": false, "abab": true, "aabcd": true} {
		f := newFixture(t)
		commit := Commit{TimeMs: f.View.TimeMs}
		for _, signer := range signers {
			commit.Batches = append(commit.Batches, &chain.Batch{Signer: string(signer), Encoded: make([]byte, highLoadRate/3)})
			commit.BatchBytes += highLoadRate / 3
		}
		f.admission.RecordCommit(f.View, commit)
		require.Equal(t, isHighLoad, f.pool.IsHighLoad(), signers)
	}
}
