package node

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/ledger/ledgertest"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

func TestParallelExecutionEqualsSerialExecution(t *testing.T) {
	const firmCount = 4
	genesis := ledgertest.NewGenesis(firmCount, 2*firmCount)
	input := ledger.Input{Height: 1, TimeMs: ledgertest.StartTimeMs}
	for batchIndex, operationCount := range []int{512, 1, 511, 2048, 3, 700} {
		firm := batchIndex % firmCount
		operations := make([]chain.Operation, operationCount)
		for index := range operations {
			operations[index] = chain.Operation{
				Kind: chain.KindTransfer, ID: strconv.Itoa(index), CreatedAtMs: input.TimeMs, Currency: "EUR",
				Amount: 1,
				Debit:  ledgertest.GetAccountName(firm, firmCount),
				Credit: ledgertest.GetAccountName(firm+1, firmCount),
			}
		}
		signer := ledgertest.GetFirmName(firm)
		batch := ledgertest.BuildUnsignedBatch(signer, ledgertest.GetPaymentKey(signer).GetPublicKey(), input.TimeMs,
			operations...)
		ledgertest.ConvertToVersion2(batch, input.TimeMs)
		input.Batches = append(input.Batches, batch)
	}
	var executions []*ledger.Execution
	for _, runner := range []chain.ParallelRunner{nil, runInParallel} {
		opened, err := ledger.Open(disk.NewMemory(), genesis, genesis.ComputeChainID(),
			ledger.Options{Parallel: runner})
		require.NoError(t, err)
		execution, err := opened.Execute(nil, input)
		require.NoError(t, err)
		executions = append(executions, execution)
	}
	require.Equal(t, chain.OutcomeSettled, executions[0].Results[512].Outcome, "another signer's equal ID is distinct")
	require.Equal(t, executions[0].Results, executions[1].Results)
	require.Equal(t, executions[0].StateHash, executions[1].StateHash)
	require.Equal(t, executions[0].Tree, executions[1].Tree)
}
