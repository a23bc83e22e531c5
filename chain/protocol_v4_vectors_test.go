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
}

func TestProtocolV4VectorsAreCurrent(t *testing.T) {
	const firmCount, retentionMs = 4, 60_000
	genesis := ledgertest.NewGenesis(firmCount, firmCount)
	genesis.Time = genesis.Time.UTC()
	genesis.PipelineDepth = 6
	genesis.Parameters.ProtocolVersion = chain.ProtocolV4
	genesis.Parameters.IDRetentionMs = retentionMs
	vectorChainID := genesis.ComputeChainID()
	state := mustGet(ledger.Open(disk.NewMemory(), genesis, vectorChainID, ledger.Options{}))
	defer state.Close()
	submitter, payer, payee := ledgertest.GetFirmName(0), ledgertest.GetFirmName(1), ledgertest.GetFirmName(2)
	timeMs := int64(ledgertest.StartTimeMs)
	var blocks []blockVector
	var parent *ledger.Execution
	addBlock := func(description, signer string, operation chain.Operation, expected string) {
		timeMs += 1000
		batch := mustGet(chain.SignBatch(vectorChainID, signer, ledgertest.GetPaymentKey(signer), timeMs,
			[]chain.Operation{operation}))
		parent = mustGet(state.Execute(parent, ledger.Input{
			Height: uint64(len(blocks) + 1), TimeMs: timeMs, Batches: []*chain.Batch{batch}, Proposer: submitter,
		}))
		result := parent.Results[0]
		require.Equal(t, expected, result.Outcome.String()+" "+result.Reason.String(), description)
		block := blockVector{
			Description: description, TimeMs: timeMs, Batch: hex.EncodeToString(batch.Encoded),
			Result: hex.EncodeToString(codec.Encode(result)), StateHash: parent.StateHash,
		}
		if operation.Kind == chain.KindGroup {
			block.WithdrawalID = operation.ComputeWithdrawalID(signer)
			block.DatedID = chain.ComputeDatedID(operation.ID, operation.CreatedAtMs)
		}
		blocks = append(blocks, block)
	}
	buildTransfer := func(id string) chain.Operation {
		return chain.Operation{
			Kind: chain.KindTransfer, ID: id, CreatedAtMs: timeMs, Debit: ledgertest.GetAccountName(1, firmCount),
			Credit: ledgertest.GetAccountName(2, firmCount), Currency: "EUR", Amount: 1,
		}
	}
	buildGroup := func(id string) chain.Operation {
		group := mustGet(chain.BuildGroup(id, timeMs, timeMs+retentionMs, []chain.Operation{buildTransfer(id + " leg")}))
		key := ledgertest.GetPaymentKey(payer)
		require.NoError(t, group.AddApproval(chain.Approval{
			Approver: payer, Key: key.GetPublicKey(),
			Signature: key.Sign(chain.BuildApprovalMessage(vectorChainID, group.ComputeDigest(submitter), payer)),
		}))
		return group
	}
	buildCancel := func(id string, createdAtMs int64) chain.Operation {
		return chain.Operation{Kind: chain.KindCancel, ID: id, CreatedAtMs: createdAtMs}
	}

	group := buildGroup("settled")
	addBlock("a group", submitter, group, "settled ")
	addBlock("its payer's cancel", payer, buildCancel(group.ID, group.CreatedAtMs), "settled ")
	addBlock("its payee's cancel", payee, buildCancel(group.ID, group.CreatedAtMs), "conflict ")
	addBlock("its payer's own operation with that ID", payer, buildTransfer(group.ID), "settled ")
	group = buildGroup("withdrawn")
	addBlock("a payee's withdrawal", payee, buildCancel(group.ComputeWithdrawalID(submitter), timeMs), "cancelled ")
	addBlock("the withdrawn group", submitter, group, "rejected withdrawn")
	addBlock("a rejected change", submitter, mustGet(ledgertest.BuildGovernance(vectorChainID, "change", timeMs, firmCount,
		nil, governance.Action{Kind: governance.SetStake, Name: "absent", Stake: 1})), "rejected invalid_change")
	timeMs += 2 * retentionMs
	conditional := buildTransfer("conditional")
	require.NoError(t, conditional.SetPrecondition(chain.Precondition{Height: 1, SecondKeys: []string{""}}))
	addBlock("a precondition below a forgotten ID", payer, conditional, "refused precondition_failed")

	expected := append(mustGet(json.MarshalIndent(map[string]any{"genesis": genesis, "blocks": blocks}, "", "  ")), '\n')
	if *rewriteVectors {
		require.NoError(t, os.WriteFile(protocolV4Path, expected, 0o644))
	}
	require.Equal(t, string(mustGet(os.ReadFile(protocolV4Path))), string(expected),
		"a released protocol has changed, or run go test ./chain -run ProtocolV4Vectors -rewrite")
}
