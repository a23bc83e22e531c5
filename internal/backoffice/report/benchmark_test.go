package report

import (
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
	"github.com/wickerline/wickerline/internal/node/api/apitest"
)

func BenchmarkWriteStatement(b *testing.B) {
	const blockCount, entriesPerBlock = 20, 1000
	network := apitest.Start(b, apitest.Options{})
	for range blockCount {
		payments := make([]client.Operation, entriesPerBlock)
		for index := range payments {
			payments[index] = client.NewTransfer(counterparty, account, 1, "EUR")
			payments[index].Memo = fmt.Sprintf("Invoice %d for goods and services of January", index)
		}
		network.CommitBlock(network.SignBatch(1, payments...))
	}
	statement, err := readIndexAs(b, network, 0).BuildStatement(b.Context(), account, history.Period{})
	require.NoError(b, err)
	for name, write := range map[string]func(io.Writer, *history.Statement, StatementFormat) error{
		"CSV": WriteCSVStatement, "camt.053": WriteCamt053,
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, write(io.Discard, statement, euroInUTC))
			}
			b.ReportMetric(float64(b.N*statement.Credits.Count)/b.Elapsed().Seconds(), "entries/s")
		})
	}
}
