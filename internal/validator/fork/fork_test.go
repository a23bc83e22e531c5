package fork

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

func buildChain(t *testing.T) Chain {
	genesis := ledgertest.NewGenesis(4, 0)
	epoch, err := genesis.BuildEpoch()
	require.NoError(t, err)
	id := genesis.ComputeChainID()
	return Chain{
		Domain:   id,
		GetEpoch: chain.NewEpochHistory(id, epoch).GetAt,
		Current:  epoch,
		Verifier: new(chain.Ed25519Verifier),
	}
}

// buildCommit returns a header with the precommits of the first signerCount validators.
func buildCommit(view Chain, height uint64, parentHash chain.Hash, signerCount int) chain.Commit {
	header := &chain.Header{ChainID: view.Domain.(chain.Hash), Height: height, ParentHash: parentHash, EpochHash: view.Current.GetHash()}
	certificate := &chain.Certificate{
		Ballot: chain.Ballot{Step: chain.StepPrecommit, Height: height, BlockHash: header.ComputeHash()},
	}
	for index, validator := range view.Current.Validators[:signerCount] {
		certificate.Signers.Set(index)
		certificate.Signatures = append(
			certificate.Signatures,
			ledgertest.GetConsensusKey(validator.Name).Sign(certificate.BuildMessage(view.Domain.(chain.Hash))),
		)
	}
	return chain.Commit{Header: header, Certificate: certificate}
}

func TestOnlyTwoCertifiedBlocksOfDifferentBranchesProveAFork(t *testing.T) {
	view := buildChain(t)
	first := buildCommit(view, 5, chain.Hash{1}, 3)
	for name, test := range map[string]struct {
		second        chain.Commit
		expectedError string
	}{
		"another block":            {buildCommit(view, 5, chain.Hash{2}, 3), ""},
		"a child of another block": {buildCommit(view, 6, chain.Hash{2}, 3), ""},
		"the same block":           {buildCommit(view, 5, chain.Hash{1}, 4), "agree at height 5"},
		"its child":                {buildCommit(view, 6, first.Certificate.BlockHash, 3), "agree at height 5"},
		"a later block":            {buildCommit(view, 7, chain.Hash{2}, 3), "heights 5 and 7"},
		"no quorum":                {buildCommit(view, 5, chain.Hash{2}, 2), "more than two thirds is required"},
	} {
		if err := view.Verify(&wire.Fork{First: first, Second: test.second}); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}

func TestRetiredKeysCannotStopAValidator(t *testing.T) {
	view := buildChain(t)
	evidence := &wire.Fork{
		First:  buildCommit(view, 5, chain.Hash{1}, 3),
		Second: buildCommit(view, 5, chain.Hash{2}, 3),
	}
	genesis := ledgertest.NewGenesis(4, 0)
	for index := range 2 {
		genesis.Firms[index].ConsensusKey = ledgertest.DeriveKey("rotated " + genesis.Firms[index].Name).GetPublicKey()
	}
	var err error
	view.Current, err = genesis.BuildEpoch()
	require.NoError(t, err)
	require.ErrorIs(t, view.Verify(evidence), ErrRetiredKeys)
}

// Firm 0 is honest, and has precommitted a block that lost. The adversary adds the signatures of firms 1 and 2.
func TestEvidenceOfAnEndedEpochNeedsAQuorumByBothItsOwnAndTheCurrentStake(t *testing.T) {
	newKey := ledgertest.DeriveKey("rotated").GetPublicKey()
	for name, test := range map[string]struct {
		firmCount     int
		editFirms     func(*chain.Genesis)
		expectedError error
	}{
		"the same validators":        {4, func(*chain.Genesis) {}, nil},
		"another firm's key retired": {4, func(g *chain.Genesis) { g.Firms[3].ConsensusKey = newKey }, nil},
		"a signer's key retired":     {4, func(g *chain.Genesis) { g.Firms[1].ConsensusKey = newKey }, ErrRetiredKeys},
		"two of seven firms now":     {7, func(*chain.Genesis) {}, ErrRetiredKeys},
		"stake moved to firm 0":      {4, func(g *chain.Genesis) { g.Firms[0].Stake *= 4 }, ErrRetiredKeys},
	} {
		view := buildChain(t)
		evidence := &wire.Fork{
			First: buildCommit(view, 5, chain.Hash{1}, 3), Second: buildCommit(view, 5, chain.Hash{2}, 3),
		}
		genesis := ledgertest.NewGenesis(test.firmCount, 0)
		test.editFirms(genesis)
		epoch, err := genesis.BuildEpoch()
		require.NoError(t, err, name)
		view.Current, err = chain.NewEpoch(1, 9, epoch.Parameters, epoch.Sites, epoch.Validators)
		require.NoError(t, err, name)
		require.ErrorIs(t, view.Verify(evidence), test.expectedError, name)
	}
}

func TestEvidenceSurvivesAPowerLossAndOutlastsItsResolution(t *testing.T) {
	view, memory := buildChain(t), disk.NewMemory()
	evidence := &wire.Fork{
		First:  buildCommit(view, 5, chain.Hash{1}, 3),
		Second: buildCommit(view, 6, chain.Hash{2}, 3),
	}
	reopen := func() *Log {
		memory.Crash(nil)
		log, err := Open(memory, chain.Incarnation{})
		require.NoError(t, err)
		return log
	}
	require.NoError(t, reopen().Record(evidence))
	require.Equal(
		t,
		&Summary{Height: 5, BlockHashes: [2]chain.Hash{evidence.First.Certificate.BlockHash, {2}}},
		reopen().GetSummary(),
	)
	require.NoError(t, view.Verify(reopen().evidence))

	damaged := memory.Clone()
	require.NoError(t, damaged.FlipBit(buildPath(5, firstEvidenceSuffix), 99))
	_, err := Open(damaged, chain.Incarnation{})
	require.ErrorIs(t, err, recordlog.ErrDamaged)

	restarted, err := Open(memory, chain.Incarnation{Restarts: []*chain.RestartRecord{{CommonHeight: 4}}})
	require.NoError(t, err)
	require.Nil(t, restarted.GetSummary(), "the evidence belongs to the previous incarnation")

	resolution := wire.Resolution{Height: 5, BlockHash: chain.Hash{2}, ThroughHeight: 9}
	configured, err := Open(memory, chain.Incarnation{}, resolution)
	require.NoError(t, err)
	require.Nil(t, configured.GetSummary(), "the configuration resolves the evidence of a backup")

	require.NotNil(t, reopen().GetSummary())
	require.NoError(t, writeFile(memory, buildPath(5, resolutionSuffix), resolution))
	require.Nil(t, reopen().GetSummary())
	require.Equal(t, []wire.Resolution{resolution}, reopen().resolutions)
	require.True(t, reopen().IsResolvedBlock(evidence.First.Header, evidence.First.Header.ParentHash))
}
