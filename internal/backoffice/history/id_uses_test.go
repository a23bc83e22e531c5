package history

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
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
		uses, err = index.FindUses(key)
		require.NoError(t, err)
		require.Empty(t, uses)

		require.NoError(t, index.PrepareLookups())
		uses, err = index.FindUses(key)
		require.NoError(t, err)
		require.Len(t, uses, 1)
	})
}

// Release 0.4.0 listed no return under its RtrId, and drops the markers of later keys. Expected: an update adds the key.
func TestKnownIssueReturnThatRelease040IndexedIsNotListedUnderItsRtrID(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f := startFixture(t)
		original := client.NewTransfer(mainAccount, otherAccount, 5, "EUR")
		f.commit(0, original)
		sender := apitest.NewClient(t, f.GetClientConfig(1))
		payment, err := sender.GetPayment(t.Context(), "firm-000", original.ID)
		require.NoError(t, err)
		resent, err := chain.BuildReturn("second-attempt", f.GetTime().UnixMilli(), payment, 2)
		require.NoError(t, err)
		resent.Details = &chain.Details{Elements: []chain.Element{{Name: "RtrId", Text: "r-2"}}}
		resent, err = sender.EncryptDetails(t.Context(), resent)
		require.NoError(t, err)
		f.commit(1, resent)
		index := f.openIndex()
		f.catchUp(index)
		listReturns := func(reference string) (returns []*Received) {
			require.NoError(t, index.ReadLatestReturns(reference, func(found *Received) (bool, error) {
				returns = append(returns, found)
				return true, nil
			}))
			return returns
		}
		returns := listReturns("r-2")
		require.Len(t, returns, 1)
		// A hashed key cannot be deleted, so a second index gets all others.
		omittedKey := appendCursor(buildReferencePrefix(prefixReturn, "r-2"), returns[0].Cursor)
		f.path = filepath.Join(t.TempDir(), "index")
		earlier := f.openIndex()
		pending := earlier.startChanges()
		for prefix := range 256 {
			first := []byte{byte(prefix)}
			require.NoError(t, index.tree.Ascend(first, first, func(key, value []byte) (bool, error) {
				if !bytes.Equal(key, omittedKey) {
					pending.batch.Put(bytes.Clone(key), append([]byte{}, value...))
				}
				return true, nil
			}))
		}
		pending.state = index.state
		pending.state.HasFoldedUses, pending.state.AreUsesFolded = false, false
		require.NoError(t, pending.commit())
		index = earlier
		removeScanKeys(t, index)

		f.CommitBlock()
		f.catchUp(index)
		require.NoError(t, index.PrepareLookups())
		require.Len(t, listReturns(resent.ID), 1)
		require.Empty(t, listReturns("r-2"))
	})
}
