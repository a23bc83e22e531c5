package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wickerline/wickerline/chain"
)

// BenchmarkDecodeBatch decodes, validates and hashes 48 plain transfers of 250 bytes.
func BenchmarkDecodeBatch(b *testing.B) {
	transfers := make([]chain.Operation, 48)
	for index := range transfers {
		transfers[index] = chain.Operation{
			Kind: chain.KindTransfer, ID: fmt.Sprintf("%036d", index), CreatedAtMs: 1, Debit: "firm-000/acct-000001",
			Credit: "firm-001/acct-000002", Currency: "EUR", Amount: 1, Memo: strings.Repeat("m", 148),
		}
	}
	encoded := signBatch(transfers...).Encoded
	for b.Loop() {
		mustGet(chain.DecodeBatch(encoded))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(transfers)), "ns/transfer")
}
