// Package proof builds and checks the proofs in the API's messages.
package proof

import (
	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/sdk/proof/resultrange"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// BuildRange proves the count results of block that start at firstIndex.
func BuildRange(block *chain.CommittedBlock, firstIndex, count int) *apiv1.ResultRange {
	return ConvertRange(resultrange.Build(block, firstIndex, count))
}

// ConvertRange returns the message of r.
func ConvertRange(r resultrange.Range) *apiv1.ResultRange {
	return &apiv1.ResultRange{FirstIndex: r.FirstIndex, Results: r.Results, FirstPath: r.FirstPath, LastPath: r.LastPath}
}

// VerifyRange is resultrange.Range.Verify for message.
func VerifyRange(
	message *apiv1.ResultRange, commit chain.Commit, batch *chain.Batch, offset int,
) ([]chain.Receipt, error) {
	return resultrange.Range{
		FirstIndex: message.GetFirstIndex(), Results: message.GetResults(),
		FirstPath: message.GetFirstPath(), LastPath: message.GetLastPath(),
	}.Verify(commit, batch, offset)
}
