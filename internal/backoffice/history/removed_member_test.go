package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/node/api"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

func TestAdministratorRebuildsTheIndexOfARemovedParticipant(t *testing.T) {
	const participant, account = "corner", "corner/main"
	for name, test := range map[string]struct{ isAppointedLater, omitsPayment bool }{
		"appointed with the removal": {}, "appointed later": {true, false}, "the history omits a payment": {true, true},
	} {
		apitest.RunSubtest(t, name, func(t *testing.T) {
			options := prunableOptions
			options.Config = api.Config{RequireTLS: true} // Without TLS, every endpoint's history is accepted.
			f, key := startFixtureWith(t, options), ledgertest.GetPaymentKey(participant)
			keys, publicKeys := []*chain.PrivateKey{key}, []chain.PublicKey{key.GetPublicKey()}
			f.CommitVote(t, nil, governance.Action{Kind: governance.SetQuota, Name: "disk_budget", Value: 1 << 50})
			f.commitEmptyBlocks(10)
			f.CommitVote(t, keys, governance.Action{
				Kind: governance.AdmitParticipant, Name: participant, Member: ownFirm, PaymentKeys: publicKeys,
			})
			f.Validators[0].History.UpdateMembers()
			opening := newAccountOperation(client.KindOpenAccount, account, "EUR")
			batch, err := ledgertest.SignLatestBatch(f.ChainID, participant, key, f.GetTime().UnixMilli()+60_000,
				[]chain.Operation{opening})
			require.NoError(t, err)
			f.CommitBlock(batch)
			f.commitTransfer(1, otherAccount, account, 7)
			if height := f.commitEmptyBlocks(20); test.omitsPayment {
				f.PruneWithHistory(height - 10)
				keeper := f.Validators[0]
				keeper.Stop()
				keeper.History = firmhistory.Open(disk.NewMemory(), firmhistory.Options{
					Firm: participant, ChainID: f.ChainID, FirstHeight: height,
				})
				keeper.Start()
			}
			changes := [][]governance.Action{
				{{Kind: governance.RemoveParticipant, Name: participant}},
				{{Kind: governance.AppointAdministrator, Name: participant, PaymentKeys: publicKeys}},
			}
			if test.isAppointedLater {
				f.CommitVote(t, nil, changes[0]...)
				f.CommitVote(t, keys, changes[1]...)
			} else {
				f.CommitVote(t, keys, append(changes[0], changes[1]...)...)
			}
			lastHeight := f.commitEmptyBlocks(20)
			f.PruneWithHistory(lastHeight - 10)

			index, err := Open(t.Context(), f.path, f.ChainID, participant, func() {})
			require.NoError(t, err)
			defer index.Close()
			if err = f.catchUpTo(index, lastHeight); test.omitsPayment {
				require.ErrorIs(t, err, client.ErrPruned)
				return
			}
			require.NoError(t, err)
			require.Equal(t, "EUR 0 +7 = 7", f.describeStatement(index, account, Period{FromMs: index.GetState().StartMs}))
			require.Equal(t, !test.isAppointedLater, index.GetState().StartsAtGenesis, "only its record proves the admission")
		})
	}
}

const removedFirm = "firm-004"

// startWithRemovedFirm returns a reader of the history of removedFirm, and the last height.
func startWithRemovedFirm(t *testing.T) (f *fixture, reader client.FirmReader, lastHeight uint64) {
	options := prunableOptions
	options.FirmCount, options.Config = 5, api.Config{RequireTLS: true}
	f = startFixtureWith(t, options)
	f.commitEmptyBlocks(10)
	for _, validator := range f.Validators {
		validator.History.UpdateMembers() // As a running node does.
	}
	f.CommitVote(t, nil, governance.Action{Kind: governance.RemoveFirm, Name: removedFirm})
	lastHeight = f.commitEmptyBlocks(60)
	_, err := f.reader.FetchLatestEpoch(t.Context())
	require.NoError(t, err)
	return f, client.FirmReader{Client: f.reader, Firm: removedFirm}, lastHeight
}

func (f *fixture) appointAdministrator() {
	key := ledgertest.GetPaymentKey("administrator")
	f.CommitVote(f.t, []*chain.PrivateKey{key}, governance.Action{
		Kind: governance.AppointAdministrator, Name: removedFirm, PaymentKeys: []chain.PublicKey{key.GetPublicKey()},
	})
}

func TestOtherValidatorsSupplyTheHistoryAfterTheRemovalOfAFirm(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, reader, lastHeight := startWithRemovedFirm(t)
		f.appointAdministrator()
		f.PruneWithHistory(lastHeight - 10)
		first := f.Validators[0]
		first.Stop()
		first.History = nil
		first.Start()
		_, err := reader.FindHistoryCommit(t.Context(), lastHeight-20)
		require.NoError(t, err)
		_, err = reader.FindHistoryCommit(t.Context(), 5)
		require.ErrorContains(t, err, "is not the validator of the first endpoint", "omissions could cancel out")
	})
}

func TestLateAdministratorOfAFirmFindsNoGapAfterTheRemoval(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, reader, lastHeight := startWithRemovedFirm(t)
		f.PruneWithHistory(lastHeight - 10)
		f.appointAdministrator()
		f.PruneWithHistory(f.commitEmptyBlocks(20) - 10)
		_, err := reader.FindHistoryCommit(t.Context(), lastHeight)
		require.NoError(t, err)
		_, err = reader.FindHistoryCommit(t.Context(), lastHeight-20)
		require.NoError(t, err)
	})
}

func TestAdministratorReadsTheHistoryFromTheRemovedValidator(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		options := prunableOptions
		options.FirmCount, options.Config = 5, api.Config{RequireTLS: true}
		f := startFixtureWith(t, options)
		f.commitEmptyBlocks(10)
		removed, key := f.Validators[0], ledgertest.GetPaymentKey("administrator")
		f.CommitVote(t, []*chain.PrivateKey{key}, governance.Action{Kind: governance.RemoveFirm, Name: removed.Name},
			governance.Action{
				Kind: governance.AppointAdministrator, Name: removed.Name, PaymentKeys: []chain.PublicKey{key.GetPublicKey()},
			})
		f.PruneWithHistory(f.commitEmptyBlocks(60) - 10)
		removed.IsNotReady.Store(true) // As after a restart.
		removed.ReportsRemoval.Store(true)
		config := f.GetClientConfig(0)
		config.Key = key
		administrator := apitest.NewClient(t, config)
		_, err := administrator.FetchLatestEpoch(t.Context())
		require.NoError(t, err)
		_, err = client.FirmReader{Client: administrator, Firm: removed.Name}.FindHistoryCommit(t.Context(), 5)
		require.NoError(t, err)
		f.Validators[1].Stop()
		f.Validators[2].Stop()
		_, lastHeight := removed.Store.GetRange()
		_, err = administrator.GetBlock(t.Context(), lastHeight) // Its history lacks the blocks that it still has.
		require.NoError(t, err)
	})
}

func TestHistoryOfARemovedFirmDoesNotWaitForAnEndpointWithoutItsBlocks(t *testing.T) {
	apitest.RunInVirtualTime(t, func(t *testing.T) {
		f, reader, lastHeight := startWithRemovedFirm(t)
		f.appointAdministrator()
		f.PruneWithHistory(lastHeight - 10)
		f.Validators[1].Stop() // Like the removed validator, it refuses no block permanently.
		startedAt := time.Now()
		require.NoError(t, reader.ReadBlocks(t.Context(), client.BlockRange{FromHeight: lastHeight - 20, ToHeight: lastHeight},
			func(*client.CommittedBlock) error { return nil }))
		require.Less(t, time.Since(startedAt), 5*time.Second, "virtual time")
	})
}
