package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

func TestConflictInABlockThatAnEarlierReleaseIndexedIsRestored(t *testing.T) {
	f := startFixture(t)
	payment := client.NewTransfer(mainAccount, otherAccount, 1, "EUR")
	payment.ID = "a"
	f.commit(0, payment)
	index := f.openIndex()
	f.catchUp(index)

	payment.Amount = 2
	height := f.CommitBlock(f.SignBatch(0, payment)).Header.Height
	earlier := index.startChanges()
	require.NoError(t, f.reader.ReadBlocks(t.Context(), index.state.Height+1, height,
		func(block *client.CommittedBlock) error { return earlier.addBlock(block, nil) }))
	require.NoError(t, earlier.commit())
	f.CommitBlock()
	f.catchUp(index)

	var readCount int
	source := Source{
		Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis, OnProgress: func(_, _ uint64) { readCount++ },
	}
	require.NoError(t, index.RestoreFailedPayments(t.Context(), source))
	conflicts, err := index.FindSentPayments("a", 2)
	require.NoError(t, err)
	require.Len(t, conflicts, 1)

	readCount = 0
	f.CommitBlock()
	f.catchUp(index)
	require.NoError(t, index.RestoreFailedPayments(t.Context(), source))
	require.Zero(t, readCount)
}
