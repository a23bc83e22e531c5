package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
)

func TestEpochDropsUnusedSitesAndAppendsMissingOnes(t *testing.T) {
	require.Equal(t, []string{"tokyo", "london"}, genesisEpoch.Sites)
	require.Equal(t, []int{1, 3}, genesisEpoch.GetSiteMembers(0))
	require.Equal(t, 1, genesisEpoch.GetSiteIndex(2))
}

func TestThresholdsAreStrictAndDoNotOverflow(t *testing.T) {
	const third = chain.MaxTotalStake / 3
	epoch := buildEpoch(0, 1, buildValidators(0, third, third, third))
	require.False(t, epoch.IsQuorum(2*third))
	require.True(t, epoch.IsQuorum(2*third+1))
	require.True(t, epoch.IsQuorum(3*third))
	require.False(t, epoch.ExceedsOneThird(third))
	require.True(t, epoch.ExceedsOneThird(third+1))
}

func TestEpochLimitsSiteCount(t *testing.T) {
	validators := buildValidators(0, slices.Repeat([]uint64{1}, chain.MaxSites+1)...)
	for index := range validators {
		validators[index].Site = fmt.Sprint("site-", index)
	}
	require.Len(t, buildEpoch(0, 1, validators[1:]).Sites, chain.MaxSites)
	_, err := chain.NewEpoch(0, 1, chain.GetDefaultParameters(), nil, validators)
	require.ErrorContains(t, err, "more than 64 sites")
}

func TestPeerAddressRequiresHostAndNumericPort(t *testing.T) {
	for address, isValid := range map[string]bool{
		"node.example:7000": true, "10.0.0.1:1": true, "[::1]:7000": true,
		"": false, ":": false, ":7000": false, "node:": false, "node:http": false, "::1:7000": false, "no de:1": false,
		"node:1\n": false,
	} {
		validator := buildValidators(0, 1)[0]
		validator.PeerAddress = address
		require.Equal(t, isValid, validator.Validate() == nil, "%q", address)
	}
}

func TestHistoryReportsUnknownEpochUntilChangesArrive(t *testing.T) {
	history := chain.NewEpochHistory(chainID, genesisEpoch)
	commit := buildBlock(14, secondEpoch, secondEpoch).GetCommit()
	for _, change := range epochChanges {
		require.ErrorIs(t, history.VerifyCommit(commit, verifier), chain.ErrUnknownEpoch)
		require.NoError(t, history.Append(change, verifier))
	}
	require.NoError(t, history.VerifyCommit(commit, verifier))
	for height, expected := range map[uint64]*chain.Epoch{
		0: nil, 1: genesisEpoch, 12: genesisEpoch, 13: firstEpoch, 14: secondEpoch, 1 << 63: secondEpoch,
	} {
		require.Same(t, expected, history.GetAt(height), "height %d", height)
	}
}

func TestRefusedChangeLeavesHistoryUnchanged(t *testing.T) {
	history := chain.NewEpochHistory(chainID, genesisEpoch)
	require.Error(t, history.Append(buildEpochChange(10, secondEpoch, firstEpoch), verifier))
	require.Same(t, genesisEpoch, history.GetLatest())
}

func TestHistoryFromCheckpointRefusesEarlierHeights(t *testing.T) {
	history := chain.NewEpochHistory(chainID, secondEpoch)
	require.NoError(t, history.VerifyCommit(buildBlock(14, secondEpoch, secondEpoch).GetCommit(), verifier))
	require.ErrorContains(t, history.VerifyCommit(buildBlock(13, firstEpoch, secondEpoch).GetCommit(), verifier),
		"precedes the trusted epoch 2")
}

func TestReceiptPositionIsThatOfOriginalOperation(t *testing.T) {
	block := buildBlock(5, genesisEpoch, genesisEpoch)
	require.Equal(t, chain.Position{Height: 5, Index: 2}, block.BuildReceipt(2).GetPosition())
	require.Equal(t, chain.Position{Height: 1, Index: 70_000}, block.BuildReceipt(3).GetPosition())
	require.Nil(t, block.BuildReceipt(-1))
	require.Nil(t, block.BuildReceipt(len(block.Results)))
}
