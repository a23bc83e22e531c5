package chain_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

const protocolV4Path = "testdata/protocol_4.json"

// blockVector is a block with one batch of one operation.
type blockVector struct {
	Description  string     `json:"description"`
	TimeMs       int64      `json:"time_ms"`
	Batch        string     `json:"batch"`
	WithdrawalID string     `json:"withdrawal_id,omitempty"`
	DatedID      string     `json:"dated_id,omitempty"`
	Result       string     `json:"result"`
	StateHash    chain.Hash `json:"state_hash"`
	// BlockHash stands for the block in the mountain range of later states.
	BlockHash chain.Hash `json:"block_hash,omitzero"`
}

// vectorChain executes the blocks of a file of vectors.
type vectorChain struct {
	t       *testing.T
	genesis *chain.Genesis
	chainID chain.Hash
	ledger  *ledger.Ledger
	timeMs  int64
	blocks  []blockVector
}

func newVectorChain(t *testing.T, genesis *chain.Genesis) *vectorChain {
	genesis.Time = genesis.Time.UTC()
	v := &vectorChain{t: t, genesis: genesis, chainID: genesis.ComputeChainID(), timeMs: ledgertest.StartTimeMs}
	v.ledger = mustGet(ledger.Open(disk.NewMemory(), genesis, v.chainID, ledger.Options{}))
	t.Cleanup(func() { require.NoError(t, v.ledger.Close()) })
	return v
}

// addBlock executes a valid block with signer's operation, whose outcome and reason are expected.
func (v *vectorChain) addBlock(description, signer string, operation chain.Operation, expected string) {
	v.timeMs += 1000
	batch := mustGet(ledgertest.SignBatch(v.genesis.Parameters.GetProtocol(), v.chainID, signer,
		ledgertest.GetPaymentKey(signer), v.timeMs, []chain.Operation{operation}))
	header := &chain.Header{
		ChainID: v.chainID, Height: uint64(len(v.blocks) + 1), TimeMs: v.timeMs,
	}
	execution := mustGet(v.ledger.Execute(nil, ledger.Input{
		Height: header.Height, TimeMs: v.timeMs, Batches: []*chain.Batch{batch},
		Proposer: ledgertest.GetFirmName(0), IsProposal: true,
	}))
	header.StateHash, header.ResultsRoot = execution.StateHash, execution.Tree.GetRoot()
	require.NoError(v.t, v.ledger.Commit(execution, header))
	result := execution.Results[0]
	require.Equal(v.t, expected, result.Outcome.String()+" "+result.Reason.String(), description)
	block := blockVector{
		Description: description, TimeMs: v.timeMs, Batch: hex.EncodeToString(batch.Encoded),
		Result: hex.EncodeToString(codec.Encode(result)), StateHash: execution.StateHash,
	}
	if v.genesis.Parameters.GetProtocol().HasMountainRange {
		block.BlockHash = header.ComputeHash()
	}
	if operation.Kind == chain.KindGroup {
		block.WithdrawalID = operation.ComputeWithdrawalID(signer)
		block.DatedID = chain.ComputeDatedID(operation.ID, operation.CreatedAtMs)
	}
	v.blocks = append(v.blocks, block)
}

func (v *vectorChain) requireFile(path string) {
	content := map[string]any{"genesis": v.genesis, "blocks": v.blocks}
	expected := append(mustGet(json.MarshalIndent(content, "", "  ")), '\n')
	if *rewriteVectors {
		require.NoError(v.t, os.WriteFile(path, expected, 0o644))
	}
	require.Equal(v.t, string(mustGet(os.ReadFile(path))), string(expected),
		"a released protocol has changed, or run go test ./chain -run %s -rewrite", v.t.Name())
}

func TestProtocolV4VectorsAreCurrent(t *testing.T) {
	const firmCount, retentionMs = 4, 60_000
	genesis := ledgertest.NewGenesis(firmCount, firmCount)
	genesis.PipelineDepth = 6
	genesis.Parameters.ProtocolVersion = chain.ProtocolV4
	genesis.Parameters.IDRetentionMs = retentionMs
	v := newVectorChain(t, genesis)
	submitter, payer, payee := ledgertest.GetFirmName(0), ledgertest.GetFirmName(1), ledgertest.GetFirmName(2)
	buildTransfer := func(id string) chain.Operation {
		return chain.Operation{
			Kind: chain.KindTransfer, ID: id, CreatedAtMs: v.timeMs, Debit: ledgertest.GetAccountName(1, firmCount),
			Credit: ledgertest.GetAccountName(2, firmCount), Currency: "EUR", Amount: 1,
		}
	}
	buildGroup := func(id string) chain.Operation {
		group := mustGet(chain.BuildGroup(id, v.timeMs, v.timeMs+retentionMs, []chain.Operation{buildTransfer(id + " leg")}))
		key := ledgertest.GetPaymentKey(payer)
		require.NoError(t, group.AddApproval(chain.Approval{
			Approver: payer, Key: key.GetPublicKey(),
			Signature: key.Sign(chain.BuildApprovalMessage(v.chainID, group.ComputeDigest(submitter), payer)),
		}))
		return group
	}
	buildCancel := func(id string, createdAtMs int64) chain.Operation {
		return chain.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: createdAtMs}
	}

	group := buildGroup("settled")
	v.addBlock("a group", submitter, group, "settled ")
	v.addBlock("its payer's cancel", payer, buildCancel(group.ID, group.CreatedAtMs), "settled ")
	v.addBlock("its payee's cancel", payee, buildCancel(group.ID, group.CreatedAtMs), "conflict ")
	v.addBlock("its payer's own operation with that ID", payer, buildTransfer(group.ID), "settled ")
	group = buildGroup("withdrawn")
	v.addBlock("a payee's withdrawal", payee, buildCancel(group.ComputeWithdrawalID(submitter), v.timeMs), "cancelled ")
	v.addBlock("the withdrawn group", submitter, group, "rejected withdrawn")
	v.addBlock("a rejected change", submitter, mustGet(ledgertest.BuildGovernance(v.chainID, "change", v.timeMs, firmCount,
		nil, governance.Action{Kind: governance.SetStake, Name: "absent", Stake: 1})), "rejected invalid_change")
	v.timeMs += 2 * retentionMs
	conditional := buildTransfer("conditional")
	require.NoError(t, conditional.SetPrecondition(chain.Precondition{Height: 1, SecondKeys: []string{""}}))
	v.addBlock("a precondition below a forgotten ID", payer, conditional, "refused precondition_failed")

	v.requireFile(protocolV4Path)
}
