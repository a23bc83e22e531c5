package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func newGenesisV1(accountCount int) *chain.Genesis {
	genesis := ledgertest.NewGenesis(testFirmCount, accountCount)
	genesis.Parameters.ProtocolVersion = chain.ProtocolV1
	return genesis
}

func (h *harness) voteForProtocolV2() (activationHeight uint64) {
	action := governance.Action{Kind: governance.ActivateProtocol, Value: chain.ProtocolV2, Height: h.GetHeight() + 10}
	require.Equal(h.t, settledResult, h.submit(firmA, h.buildGovernance("upgrade", nil, action)))
	return action.Height
}

func (h *harness) commitUntil(height uint64) {
	for h.GetHeight() < height {
		h.commitInput(Input{})
	}
}

func TestProofsStartAtTheActivationHeightWhereverTheLedgerRestarts(t *testing.T) {
	for distance := range uint64(chain.DefaultPipelineDepth + 2) {
		h := newHarness(t, disk.NewMemory(), newGenesisV1(100), Options{})
		require.Equal(t, settledResult, h.submit(firmA, buildOpening(firmA+"/new")))
		activationHeight := h.voteForProtocolV2()
		h.commitUntil(activationHeight - 1 - distance)
		h.writeCheckpoint()
		h.commitUntil(activationHeight - 1)
		_, err := h.ProveAccount(accountA)
		require.ErrorIs(t, err, ErrNoProof)

		h.commitUntil(activationHeight)
		h.restart()
		account, _ := h.verifyAccount(firmA + "/new")
		require.Equal(t, chain.AccountState{Name: firmA + "/new", Currency: "EUR"}, account)
	}
}

func TestProtocolV2StartsOnTimeWhenAnotherEpochFollowsItsOwn(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), newGenesisV1(8), Options{})
	activationHeight := h.voteForProtocolV2()
	h.commitUntil(activationHeight - 2)
	epoch := h.GetNextEpoch()
	h.submit(
		firmA,
		h.buildGovernance("stake", nil, governance.Action{Kind: governance.SetStake, Name: firmA, Stake: 2}),
	)
	require.Greater(t, h.GetNextEpoch().StartHeight, activationHeight)
	h.writeCheckpoint()
	h.restart()
	h.commitInput(Input{Epoch: epoch})
	_, found := h.verifyAccount(accountA)
	require.True(t, found)
}

func TestLaterProtocolActivatesOnlyOnceAQuorumHasDeclaredIt(t *testing.T) {
	const version = chain.LatestProtocolVersion + 1
	h := newSmallHarness(t, Options{})
	vote := governance.Action{Kind: governance.ActivateProtocol, Value: version, Height: 10}
	require.Equal(t, settledResult, h.submit(firmA, h.buildGovernance("vote", nil, vote)))
	for index := range 3 {
		h.commitUntil(h.GetHeight() + 20)
		h.writeCheckpoint()
		h.restart()
		require.EqualValues(t, chain.LatestProtocolVersion, h.GetNextEpoch().Parameters.ProtocolVersion)

		firm := ledgertest.GetFirmName(index)
		action := governance.Action{Kind: governance.DeclareProtocol, Name: firm, Value: version}
		change, err := governance.NewChange(h.chainID, firm, time.UnixMilli(h.timeMs).Add(time.Hour), action)
		require.NoError(t, err)
		change.Sign(ledgertest.GetPaymentKey(firm))
		change.Sign(ledgertest.GetConsensusKey(firm))
		require.Equal(
			t,
			settledResult,
			h.submit(firm, chain.Operation{Kind: chain.KindGovern, ID: "declare", Payload: change.EncodePayload()}),
		)
	}
	epoch := h.commitInput(Input{}).NextEpoch
	require.EqualValues(t, version, epoch.Parameters.ProtocolVersion)
	require.Equal(t, h.GetHeight()+chain.DefaultPipelineDepth, epoch.StartHeight)
}

// Protocol 1 lets any firm set such an address by itself.
func TestPortOfProtocolV1SurvivesTheActivation(t *testing.T) {
	h := newHarness(t, disk.NewMemory(), newGenesisV1(8), Options{})
	setAddress := func(expected chain.Reason, firm, address string) {
		action := governance.Action{Kind: governance.SetAddress, Name: firm, PeerAddress: address}
		h.requireReason(expected, firmA, h.buildGovernance(address, nil, action))
	}
	setAddress(chain.ReasonNone, firmA, "host:0")
	activationHeight := h.voteForProtocolV2()
	h.commitUntil(activationHeight - 2)
	h.writeCheckpoint()
	h.restart()
	epoch := h.GetNextEpoch()
	setAddress(chain.ReasonNone, firmB, "host:99999") // Release 0.1.0 executes this block too.
	h.commitInput(Input{Epoch: epoch})
	h.writeCheckpoint()
	h.restart()
	setAddress(chain.ReasonInvalidChange, firmB, "host:65536")
	setAddress(chain.ReasonNone, firmB, "host:65535")
}

func TestChangesWaitForAnAnnouncedProtocolWhichRejectsALatePostponement(t *testing.T) {
	const activationHeight = 20
	h := newSmallHarnessAt(t, chain.ProtocolV3)
	h.requireReason(chain.ReasonNone, firmA, h.buildActivation(chain.ProtocolV5, activationHeight))
	h.commitUntil(activationHeight - chain.DefaultPipelineDepth - 1)
	votes := h.signWithKey(0,
		h.buildGovernance("postpone", nil,
			governance.Action{Kind: governance.ActivateProtocol, Value: chain.ProtocolV5, Height: 1000}),
		h.buildGovernance("stake", nil, governance.Action{Kind: governance.SetStake, Name: firmA, Stake: 3}))
	for h.GetHeight() < activationHeight-1 {
		require.Empty(t, h.proposeBlock(votes))
	}
	require.Len(t, h.proposeBlock(votes), 1)
	results := h.blocks[activationHeight-1].results
	require.Equal(t, chain.ReasonInvalidChange, results[0].Reason)
	require.True(t, results[1].IsApplied())
}
