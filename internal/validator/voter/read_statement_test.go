package voter

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
)

// requestStatement returns the answer to a request for a read statement, after the next call of the remote signer.
func (f *fixture) requestStatement(t *testing.T) (statement *chain.ReadStatement) {
	isAnswered := false
	f.voter.SignReadStatement(f.View, chain.Hash{1}, func(_ component.View, result *chain.ReadStatement) {
		statement = result
		isAnswered = true
	})
	f.callSigner()
	f.RunJobs()
	require.True(t, isAnswered)
	return statement
}

// The signer signs a statement for any process of the firm, and a resumed one still assumes that it has the session.
func TestProcessThatHasLostTheSignersSessionStatesNoHeight(t *testing.T) {
	f, remote := newRemoteFixture(t, chain.LatestProtocolVersion)
	require.EqualValues(t, remoteTip, f.requestStatement(t).Height)
	remote.err = errors.New("a standby has the session")
	require.Nil(t, f.requestStatement(t))
}

func TestReadStatementCoversTheKeptBlocksAndNamesTheIncarnation(t *testing.T) {
	f, _ := newRemoteFixture(t, chain.LatestProtocolVersion)
	const keptHeight = remoteTip + 5
	f.Env.Restarts = []*chain.RestartRecord{
		{Previous: f.Env.ChainID, KeptBlocks: []chain.KeptBlock{{Height: keptHeight}}},
	}
	statement := f.requestStatement(t)
	require.EqualValues(t, keptHeight, statement.Height)
	proof := chain.FreshnessProof{{Statements: []chain.ReadStatement{*statement}}}
	for id, isValid := range map[chain.Hash]bool{f.Env.GetIncarnation().GetID(): true, f.Env.ChainID: false} {
		require.Equal(t, isValid, chain.VerifyAll(f.Env.Verifier, proof.ListSignatureChecks(id, chain.Hash{1})...))
	}
}
