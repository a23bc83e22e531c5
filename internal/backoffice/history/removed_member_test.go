package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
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
			f, key := startFixtureWith(t, prunableOptions), ledgertest.GetPaymentKey(participant)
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
