package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
)

func TestIDUsesOfAnEarlierReleaseAreRestoredFromItsEntries(t *testing.T) {
	f := startFixture(t)
	group, err := client.NewGroup(time.Hour, client.NewTransfer(mainAccount, otherAccount, 1, "EUR"))
	require.NoError(t, err)
	opening := newAccountOperation(client.KindOpenAccount, extraAccount, "EUR")
	timeMs := f.commit(0, group, opening)
	index := f.openIndex()
	f.catchUp(index)
	require.True(t, index.GetState().HasAllIssues())

	earlier := index.startChanges()
	require.NoError(t, earlier.rewriteKeys(prefixIDUse, func(key, _ []byte) error {
		earlier.batch.Delete(append([]byte(nil), key...))
		return nil
	}))
	earlier.state.HasIDUses = false
	require.NoError(t, earlier.commit())

	for _, operation := range []client.Operation{group, opening} {
		uses, err := index.ListIDUses(operation.ID)
		require.NoError(t, err)
		require.Len(t, uses, 1)
		require.Equal(t, operation.Kind, uses[0].Kind)
		require.Equal(t, timeMs, uses[0].TimeMs)
	}
	require.False(t, index.GetState().HasAllIssues())
}
