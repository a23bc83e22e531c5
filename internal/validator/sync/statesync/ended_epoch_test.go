package statesync

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
)

// newDivergentChains returns a chain of 31 blocks whose first block moves the stake away from the genesis set,
// and a longer one that the genesis keys sign, with changes after transferBlockCount blocks.
func newDivergentChains(t *testing.T, transferBlockCount, changeCount int) (honest, forged *testChain) {
	genesis := ledgertest.NewGenesis(testFirmCount, 8)
	honest, forged = newTestChain(t, genesis, 10), newTestChain(t, genesis, 10)
	honest.commitGovernance(governance.Action{Kind: governance.SetStake, Name: ledgertest.GetFirmName(3), Stake: 1000})
	honest.commitTransfers(30, 1)
	forged.commitTransfers(transferBlockCount, 2)
	for index := range changeCount {
		forged.commitGovernance(
			governance.Action{Kind: governance.SetStake, Name: ledgertest.GetFirmName(index), Stake: 5},
		)
	}
	forged.commitTransfers(50, 2)
	return honest, forged
}

func TestOfferOfAnEndedEpochIsRefused(t *testing.T) {
	for _, transferBlockCount := range []int{1, 50} {
		honest, forged := newDivergentChains(t, transferBlockCount, 2)
		source, target := forged.nodes[0], honest.nodes[0]
		epoch, genesisEpoch := forged.epochs.GetLatest(), forged.epochs.GetAt(1)
		message, err := buildOffer(source.ledger.TakeSnapshot().Manifest, source.blockLog, epoch.Number)
		require.NoError(t, err)
		// The genesis epoch certifies height 3 of the honest chain. With one block of transfers, the start
		// height fits too.
		header := &chain.Header{
			ChainID: forged.chainID, Height: 3, EpochHash: genesisEpoch.GetHash(), NextEpochHash: epoch.GetHash(),
		}
		commit := chain.Commit{Header: header, Certificate: forged.certifyHeader(header, genesisEpoch)}
		message.EpochChanges = [][]byte{codec.Encode(chain.EpochChange{Commit: commit, Epoch: epoch})}

		syncer, err := NewSyncer(Config{
			Genesis: honest.genesis, ChainID: honest.chainID, StoredChanges: target.blockLog.ListEpochChanges(0),
			Ledger: target.ledger, Verifier: honest.verifier, Logger: testLogger,
		})
		require.NoError(t, err)
		syncer.offerRequests = []*offerRequest{{peer: source.name}}
		syncer.HandleOffer(0, source.name, message)
		require.Equal(t, uint64(1), syncer.GetLatestEpoch().Number)
		require.Nil(t, syncer.download)
	}
}

func TestSnapshotFileOfAnEndedEpochIsRefused(t *testing.T) {
	for changeCount := range 3 {
		honest, forged := newDivergentChains(t, 1, changeCount)
		target := honest.nodes[0]
		require.ErrorContains(t, honest.importFile(target, forged.exportFile()), "snapshot lacks epoch 1")
		require.Equal(t, honest.getHeight(), target.ledger.GetHeight())
	}
}

// The validator first needs a snapshot in the genesis epoch, and then downloads the block that ends that epoch.
func TestOfferIsForgottenWhenTheValidatorSeesItsEpochEnd(t *testing.T) {
	honest, forged := newDivergentChains(t, 1, 2)
	stored := honest.nodes[0].blockLog.ListEpochChanges(0)
	for _, source := range []*testChain{honest, forged} {
		node := source.nodes[0]
		message, err := buildOffer(node.ledger.TakeSnapshot().Manifest, node.blockLog, 0)
		require.NoError(t, err)
		syncer, err := NewSyncer(Config{
			Genesis: honest.genesis, ChainID: honest.chainID, Ledger: newTestChain(t, honest.genesis, 10).nodes[0].ledger,
			Verifier: honest.verifier, Logger: testLogger, RunAsync: func(func() func()) {},
		})
		require.NoError(t, err)
		syncer.offerRequests = []*offerRequest{{peer: node.name}}
		syncer.HandleOffer(0, node.name, message)
		require.NotNil(t, syncer.download)

		require.NoError(t, syncer.TrustChanges(stored))
		require.Equal(t, source == honest, syncer.download != nil)
		require.Equal(t, stored[0].Epoch.GetHash(), syncer.GetLatestEpoch().GetHash())
	}
}
