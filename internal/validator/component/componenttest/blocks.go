package componenttest

import (
	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// batchLifetimeMs outlasts the clock of every component test.
const batchLifetimeMs = 60_000

// SignBatch returns a batch of the firm with index, with one transfer that has id.
func (f *Fixture) SignBatch(index int, id string) *chain.Batch {
	name, firmCount := ledgertest.GetFirmName(index), len(f.Genesis.Firms)
	transfer := chain.Operation{
		Kind: chain.KindTransfer, ID: id, CreatedAtMs: f.View.TimeMs, Currency: "EUR", Amount: 1,
		Debit:  ledgertest.GetAccountName(index, firmCount),
		Credit: ledgertest.GetAccountName((index+1)%firmCount, firmCount),
	}
	key, deadlineMs := ledgertest.GetPaymentKey(name), f.View.TimeMs+batchLifetimeMs
	batch, err := ledgertest.SignLatestBatch(f.Env.ChainID, name, key, deadlineMs, []chain.Operation{transfer})
	require.NoError(f.t, err)
	return batch
}

// OpenLedger returns a ledger at genesis, on a disk of its own.
func (f *Fixture) OpenLedger() *ledger.Ledger {
	state, err := ledger.Open(disk.NewMemory(), f.Genesis, f.Env.ChainID, ledger.Options{})
	require.NoError(f.t, err)
	return state
}

// BuildChain returns the blocks from height 1, one for each element of batches, or empty for nil. Every validator
// but the fixture's has precommitted them. At most one epoch may be announced at a time.
func (f *Fixture) BuildChain(batches ...*chain.Batch) (blocks []*chain.CommittedBlock) {
	state, epoch, parentHash := f.OpenLedger(), f.View.Epoch, f.Env.ChainID
	var signers []int
	for index := 1; index < len(epoch.Validators); index++ {
		signers = append(signers, index)
	}
	for index, batch := range batches {
		if next := state.GetNextEpoch(); next.StartHeight == uint64(index+1) && index > 0 {
			epoch = next
		}
		header := &chain.Header{
			ChainID: f.Env.ChainID, Height: uint64(index + 1), Proposer: 1, ParentHash: parentHash,
			TimeMs: ledgertest.StartTimeMs + int64(index+1)*100, EpochHash: epoch.GetHash(),
		}
		block := &chain.Block{Manifest: &chain.Manifest{Header: header}}
		if batch != nil {
			block.Batches, block.BatchIDs = []*chain.Batch{batch}, []chain.Hash{batch.ID}
		}
		execution, err := state.Execute(nil, ledger.NewInput(block, epoch))
		require.NoError(f.t, err)
		if f.EditResults != nil {
			f.EditResults(header.Height, execution.Results)
			execution.Tree = chain.BuildResultsTree(block.Batches, execution.Results)
		}
		header.DataHash, header.OperationCount = chain.ComputeDataHash(block.BatchIDs, nil), len(execution.Results)
		header.ResultsRoot, header.StateHash = execution.Tree.GetRoot(), execution.StateHash
		header.NextEpochHash = execution.NextEpoch.GetHash()
		require.NoError(f.t, state.Commit(execution, header))
		parentHash = header.ComputeHash()
		ballot := chain.Ballot{Step: chain.StepPrecommit, Height: header.Height, BlockHash: parentHash}
		blocks = append(blocks, &chain.CommittedBlock{
			Block: block, Certificate: f.SignCertificate(ballot, signers...), Results: execution.Results,
			Tree: execution.Tree,
		})
	}
	return blocks
}

// ListMessages returns the messages of type M in sent, with the peer of each.
func ListMessages[M any](sent []SentMessage) (messages []M, peers []string) {
	for _, next := range sent {
		if typed, isMatch := next.Message.(M); isMatch {
			messages, peers = append(messages, typed), append(peers, next.Peer)
		}
	}
	return messages, peers
}
