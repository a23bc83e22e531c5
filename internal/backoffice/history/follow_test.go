package history

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func listEventEntries(t *testing.T, index *Index, after EventCursor) (cursors []client.Cursor) {
	_, isAtEnd, err := index.ReadEvents(t.Context(), after, func(event *Event) (bool, error) {
		parsed, err := ParseEventCursor(event.Cursor.String())
		require.Equal(t, event.Cursor, parsed)
		cursors = append(cursors, event.Entry.Cursor)
		return true, err
	})
	require.NoError(t, err)
	require.True(t, isAtEnd)
	return cursors
}

func TestFollowShowsEachBlockBesideStatementsAndStoresThemAtItsEnd(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		const blockCount, paymentsPerBlock = 5, recordsPerLock/2 + 1
		f := startFixture(t)
		index := f.openIndex()
		ctx, cancel := context.WithCancel(t.Context())
		var follower sync.WaitGroup
		defer follower.Wait()
		defer cancel()
		follower.Go(func() {
			source := Source{Client: f.reader, Verifier: f.verifier, Genesis: f.Genesis}
			assert.ErrorIs(t, index.Follow(ctx, source, func(*client.CommittedBlock, []client.Entry) {}),
				context.Canceled)
		})
		require.NoError(t, index.WaitForHeight(ctx, 1))
		for blockIndex := range blockCount {
			var payments []client.Operation
			for offset := range paymentsPerBlock {
				payments = append(payments, newKeyedPayment(fmt.Sprint("p-", blockIndex, "-", offset), 1))
			}
			f.commit(0, payments...)
			statement, err := index.BuildStatement(t.Context(), mainAccount, Period{})
			require.NoError(t, err)
			require.Zero(t, statement.Debits.Count%paymentsPerBlock, "a statement has whole blocks")
			require.EqualValues(t, statement.Debits.Count, statement.OpeningBalance-statement.ClosingBalance)
			require.NoError(t, index.WaitForHeight(ctx, f.CommitBlock().Header.Height))
			require.Len(t, listEventEntries(t, index, EventCursor{}), (blockIndex+1)*paymentsPerBlock)
		}
		cancel()
		follower.Wait()
		expected := index.GetState()
		require.NoError(t, index.Close())
		index = f.openIndex()
		require.Equal(t, expected, index.GetState())
		require.Len(t, listEventEntries(t, index, EventCursor{}), blockCount*paymentsPerBlock)
	})
}
