package pipeline

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/validator/component/componenttest"
)

// Under protocol 5, release 0.4.0 may have certified either result of a withdraw whose ID an earlier hold has.
func TestEitherCertifiedResultOfAWithdrawIsDecidedAndReplayed(t *testing.T) {
	const activationHeight, timeMs, hourMs = 12, ledgertest.StartTimeMs, 3600_000
	f := startFixture(t, componenttest.NewAtProtocol(t, 1, 4, chain.ProtocolV4))
	signer := ledgertest.GetFirmName(1)
	signOperation := func(version uint32, operation chain.Operation, err error) *chain.Batch {
		require.NoError(t, err)
		batch, err := ledgertest.SignBatch(chain.GetProtocol(version), f.Env.ChainID, signer,
			ledgertest.GetPaymentKey(signer), timeMs+hourMs, []chain.Operation{operation})
		require.NoError(t, err)
		return batch
	}
	payment := chain.Operation{
		Kind: chain.KindTransfer, ID: "leg", CreatedAtMs: timeMs, Currency: "EUR", Amount: 1,
		Debit: ledgertest.GetAccountName(1, 4), Credit: ledgertest.GetAccountName(2, 4),
	}
	group, err := chain.BuildGroup("group", timeMs, timeMs+hourMs, []chain.Operation{payment})
	payment.Kind, payment.ID, payment.ExpiresAtMs = chain.KindHold, group.ComputeWithdrawalID(signer), timeMs+hourMs
	batches := make([]*chain.Batch, activationHeight)
	batches[0] = signOperation(chain.ProtocolV4, payment, err)
	actions := []governance.Action{{Kind: governance.ActivateProtocol, Value: chain.ProtocolV5, Height: activationHeight}}
	for _, firm := range f.Genesis.Firms {
		actions = append(actions,
			governance.Action{Kind: governance.DeclareProtocol, Name: firm.Name, Value: chain.ProtocolV5})
	}
	vote, err := ledgertest.BuildGovernance(f.Env.ChainID, "vote", timeMs, 4, nil, actions...)
	batches[1] = signOperation(chain.ProtocolV4, vote, err)
	for index := range int64(2) {
		withdraw, err := chain.BuildWithdraw(timeMs+index, signer, group)
		batches = append(batches, signOperation(chain.ProtocolV5, withdraw, err))
	}
	f.EditResults = func(height uint64, results []chain.Result) {
		if height == activationHeight+1 {
			require.Equal(t, chain.OutcomeSettled, results[0].OriginalOutcome)
			results[0].OriginalOutcome, results[0].OriginalKind = chain.OutcomeHoldOpened, chain.KindHold
		}
	}
	for _, block := range f.BuildChain(append(batches, nil)...) {
		epoch := f.View.Epochs.GetAt(block.Header.Height)
		commit, err := chain.VerifyCommit(f.Env.ChainID, epoch, block.GetCommit(), f.Env.Verifier)
		require.NoError(t, err)
		decision := f.pipeline.DecideCertified(f.View, block.Block, commit).Decision
		require.NoError(t, f.Env.GetFailure())
		require.NoError(t, f.log.AppendDecision(f.View.Now, decision))
		f.RunJobs()
		require.Equal(t, block.Results, f.log.ApplyNextBlock().Results)
		f.View = f.log.GetView(f.View.Now)
		f.table.Participation.UpdateEpoch(f.View)
		f.pipeline.MoveWindow(f.View, nil)
	}
	require.NoError(t, f.log.Close())
	require.EqualValues(t, len(batches)+1, startFixture(t, f.Fixture).log.Ledger.GetHeight())
}
