package chain_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/wickerline/wickerline/chain"
)

func TestCertificateRequiresMoreThanTwoThirdsOfStake(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stakes := rapid.SliceOfN(rapid.Uint64Range(1, 4), 1, 10).Draw(t, "stakes")
		signers := rapid.SliceOfNDistinct(rapid.IntRange(0, len(stakes)-1), 1, -1, rapid.ID).Draw(t, "signers")
		epoch := buildEpoch(0, 1, buildValidators(0, stakes...))
		var signedStake uint64
		for _, signer := range signers {
			signedStake += stakes[signer]
		}
		err := signCertificate(epoch, chain.Ballot{Step: chain.StepPrevote, Height: 1}, signers...).Verify(chainID,
			epoch, verifier)
		require.Equal(t, signedStake > 2*(epoch.GetTotalStake()-signedStake), err == nil)
	})
}

func TestCertificateRefusesMismatchedSignatures(t *testing.T) {
	certificate := signCertificate(firstEpoch, chain.Ballot{Step: chain.StepPrevote, Height: 1})
	require.NoError(t, certificate.Verify(chainID, firstEpoch, verifier))
	require.ErrorContains(t, certificate.Verify(chain.Hash{1}, firstEpoch, verifier), "invalid signature")
	certificate.Signatures = certificate.Signatures[:3]
	require.ErrorContains(t, certificate.Verify(chainID, firstEpoch, verifier), "do not match epoch")
}

func TestCertificateListsItsVotes(t *testing.T) {
	ballot := chain.Ballot{Step: chain.StepPrevote, Height: 1}
	expected := []chain.Vote{signVote(secondEpoch, 1, ballot), signVote(secondEpoch, 9, ballot)}
	require.Equal(t, expected, signCertificate(secondEpoch, ballot, 1, 9).ListVotes())
}

func TestEvidenceRequiresTwoSignedConflictingBallots(t *testing.T) {
	require.NoError(t, buildEvidence().Verify(chainID, verifier))
	proposal := chain.Ballot{
		Step: chain.StepPropose, Height: 2, Round: 1, BlockHash: chain.Hash{1}, ValidRound: chain.NoRound,
	}
	for name, test := range map[string]struct {
		modify     func(*chain.Ballot)
		isConflict bool
	}{
		"same ballot":       {func(*chain.Ballot) {}, false},
		"other height":      {func(b *chain.Ballot) { b.Height++ }, false},
		"other round":       {func(b *chain.Ballot) { b.Round++ }, false},
		"other step":        {func(b *chain.Ballot) { b.Step++ }, false},
		"other block":       {func(b *chain.Ballot) { b.BlockHash[0]++ }, true},
		"other valid round": {func(b *chain.Ballot) { b.ValidRound++ }, true},
	} {
		second := proposal
		test.modify(&second)
		evidence := chain.Evidence{
			Key: firstEpoch.Validators[0].ConsensusKey, First: signVote(firstEpoch, 0, proposal),
			Second: signVote(firstEpoch, 0, second),
		}
		require.Equal(t, test.isConflict, evidence.Verify(chainID, verifier) == nil, name)
		evidence.Second = signVote(firstEpoch, 1, second)
		require.Error(t, evidence.Verify(chainID, verifier), name)
	}
}

func TestBitmapBehavesAsSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		indexes := rapid.SliceOfDistinct(rapid.IntRange(0, chain.MaxValidators-1), rapid.ID).Draw(t, "indexes")
		var bitmap chain.Bitmap
		for _, index := range indexes {
			bitmap.Set(index)
		}
		require.Equal(t, len(indexes), bitmap.CountIndexes())
		require.Equal(t, slices.Sorted(slices.Values(indexes)), slices.Collect(bitmap.IterateIndexes()))
		probe := rapid.IntRange(-9, chain.MaxValidators+9).Draw(t, "probe")
		require.Equal(t, slices.Contains(indexes, probe), bitmap.Has(probe))
	})
}
