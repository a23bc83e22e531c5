package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

// Expected: a statement keeps only the cursors and sums of the open holds, and reads them as it reads its entries.
func TestKnownIssueStatementKeepsEveryOpenHoldInMemory(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, holds := startFixture(t), make([]client.Operation, 200)
		for index := range holds {
			holds[index] = client.NewHold(otherAccount, mainAccount, 1, "EUR", time.Hour)
			holds[index].Memo = "invoice"
		}
		f.commit(1, holds...)
		index := f.openIndex()
		f.catchUp(index)
		statement, err := index.BuildStatement(mainAccount, Period{})
		require.NoError(t, err)
		require.Len(t, statement.OpenHolds, len(holds))
		for _, hold := range statement.OpenHolds {
			require.Equal(t, "invoice", hold.Memo)
		}
	})
}
