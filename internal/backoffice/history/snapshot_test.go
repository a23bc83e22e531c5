package history

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func (f *fixture) openAtSnapshot() *Index {
	index := f.openIndex()
	require.NoError(f.t, index.StartAtSnapshot(bytes.NewReader(f.Validators[0].ExportSnapshot()), f.Genesis))
	return index
}

func TestRejectForAnAccountThatWasClosedBeforeTheSnapshot(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		for _, protocolVersion := range []uint32{2, 0} { // Only the latest lists the hold in its snapshot.
			f := startFixtureWith(t, apitest.Options{ProtocolVersion: protocolVersion})
			hold := client.NewHold(otherAccount, extraAccount, 10, "EUR", time.Hour)
			f.commit(0, newAccountOperation(client.KindOpenAccount, extraAccount, "EUR"))
			f.commit(1, hold)
			f.commit(0, newAccountOperation(client.KindCloseAccount, extraAccount, ""))
			index := f.openAtSnapshot()
			reject, err := client.NewReject(hold)
			require.NoError(t, err)
			f.commit(0, reject)
			f.commit(1, client.NewTransfer(otherAccount, mainAccount, 7, "EUR"))
			f.catchUp(index)
			require.Equal(t, "EUR 1000000 +7 = 1000007", f.describeStatement(index, mainAccount, Period{}))
			require.Equal(t, "EUR 0 = 0", f.describeStatement(index, extraAccount, Period{}))
		}
	})
}

func TestPagesEndInARefusalAtTheSnapshot(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commit(1, client.NewTransfer(otherAccount, mainAccount, 1, "EUR"))
		index := f.openAtSnapshot()
		for expectedCount := range 2 {
			entries, next, err := index.ListPage(mainAccount, nil, 10)
			require.NoError(t, err)
			require.Len(t, entries, expectedCount)
			require.NotNil(t, next)
			_, _, err = index.ListPage(mainAccount, next, 10)
			require.ErrorContains(t, err, "the index starts at a snapshot")
			f.commit(1, client.NewTransfer(otherAccount, mainAccount, 2, "EUR"))
			f.catchUp(index)
		}
	})
}

func listHeldAmounts(t *testing.T, index *Index) (amounts []int64, hasAllHolds bool) {
	statement, err := index.BuildStatement(t.Context(), mainAccount, Period{})
	require.NoError(t, err)
	require.NoError(t, statement.ReadOpenHolds(func(hold *Entry) error {
		amounts = append(amounts, hold.HeldAmount)
		return nil
	}))
	return amounts, statement.HasAllHolds
}

func TestStatementHasTheHoldsFromBeforeAndAfterTheSnapshot(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		incoming := client.NewHold(otherAccount, mainAccount, 2, "EUR", 2*time.Hour)
		f.commit(0, client.NewHold(mainAccount, otherAccount, 1, "EUR", time.Hour))
		holdHeight := f.CommitBlock(f.SignBatch(1, incoming)).Header.Height
		index := f.openAtSnapshot()
		f.commit(0, client.NewHold(mainAccount, otherAccount, 3, "EUR", 3*time.Hour))
		f.catchUp(index)
		amounts, hasAllHolds := listHeldAmounts(t, index)
		require.Equal(t, []int64{-1, 2, -3}, amounts)
		require.True(t, hasAllHolds)

		accept, err := client.NewAccept(incoming)
		require.NoError(t, err)
		f.commit(0, accept)
		f.catchUp(index)
		amounts, _ = listHeldAmounts(t, index)
		require.Equal(t, []int64{-1, -3}, amounts)
		entries, _, err := index.ListEntries(mainAccount, nil, 10)
		require.NoError(t, err)
		require.Len(t, entries, 2)
		position, err := (&Statement{index: index}).FindPaymentPosition(entries[0])
		require.NoError(t, err)
		require.Equal(t, client.Position{Height: holdHeight}, position)
	})
}

func TestHoldsAreIncompleteUntilTheUnlistedOnesOfTheSnapshotExpire(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixtureWith(t, apitest.Options{ProtocolVersion: 2, Age: time.Minute})
		unlisted := client.NewHold(mainAccount, otherAccount, 1, "EUR", time.Second)
		unlisted.CreatedAtMs -= time.Minute.Milliseconds()
		f.commit(0, unlisted)
		index := f.openAtSnapshot()
		later := client.NewHold(mainAccount, otherAccount, 3, "EUR", time.Hour)
		later.CreatedAtMs = unlisted.CreatedAtMs
		f.commit(0, later)
		f.catchUp(index)
		amounts, hasAllHolds := listHeldAmounts(t, index)
		require.Equal(t, []int64{-3}, amounts)
		require.False(t, hasAllHolds)
		f.ClockOffsetMs.Store(2000)
		f.CommitBlock()
		f.catchUp(index)
		_, hasAllHolds = listHeldAmounts(t, index)
		require.True(t, hasAllHolds)
	})
}
