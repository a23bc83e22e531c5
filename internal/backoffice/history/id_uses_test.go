package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/identity"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func TestRepeatCoversOnlyItsCreationTimeAndAConflictBindsItsKey(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		rejected := newKeyedPayment("rejected", 1<<40)
		f.commitVersion2(rejected, newKeyedPayment("paid", 5))
		f.ClockOffsetMs.Add(20_000)
		f.commitVersion2(rejected, newKeyedPayment("paid", 6, "bound"))
		index := f.openIndex()
		f.catchUp(index)
		uses, err := index.ListIDUses("rejected")
		require.NoError(t, err)
		require.Len(t, uses, 2)
		require.Equal(t, uses[0].TimeMs+chain.MaxCreationLeadMs, uses[0].CoveredThroughMs)
		require.Equal(t, rejected.CreatedAtMs, uses[1].CoveredThroughMs)
		uses, err = index.ListIDUses("bound")
		require.NoError(t, err)
		require.Len(t, uses, 1)
	})
}

func TestIndexOfAnEarlierReleaseGetsItsFoldedKeysBeforeASearch(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		f.commitVersion2(newKeyedPayment(" inv-1  ", 5))
		index := f.openIndex()
		f.catchUp(index)
		key := identity.ListStoredFoldedKeys("inv-1 ")[0]
		uses, err := index.FindUses(key)
		require.NoError(t, err)
		pending := index.startChanges()
		pending.batch.Delete(appendCursor(buildUsePrefix(key), uses[0].Cursor))
		pending.state.HasFoldedUses, pending.state.AreUsesFolded = false, false
		require.NoError(t, pending.commit())

		require.NoError(t, index.PrepareLookups())
		uses, err = index.FindUses(key)
		require.NoError(t, err)
		require.Len(t, uses, 1)
	})
}
