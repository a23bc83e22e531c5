package ledgertest

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// needsBatchVersion2 reports whether protocol refuses one of operations in a batch of version 1.
func needsBatchVersion2(protocol chain.Protocol, operations []chain.Operation) bool {
	return protocol.HasPaymentIdentity && slices.ContainsFunc(operations, func(operation chain.Operation) bool {
		return operation.Kind.IsObsoleteInBatchVersion1() || operation.RequiresProtocolV5() || operation.PaysWithChosenID()
	})
}

// SignBatch signs operations in the lowest batch version in which protocol executes them. In version 2 the nonce is
// zero, and an operation that lacks a checked-through time gets its creation time.
func SignBatch(
	protocol chain.Protocol, chainID chain.Hash, signer string, key chain.SigningKey, deadlineMs int64,
	operations []chain.Operation,
) (*chain.Batch, error) {
	if !needsBatchVersion2(protocol, operations) {
		return chain.SignBatch(chainID, signer, key, deadlineMs, operations)
	}
	operations = slices.Clone(operations)
	for index := range operations {
		if operation := &operations[index]; operation.CheckedThroughMs == 0 && operation.NeedsCheckedThrough(signer) {
			operation.CheckedThroughMs = operation.CreatedAtMs
		}
	}
	return chain.SignBatchV2(chainID, signer, key, deadlineMs, chain.BatchNonce{}, operations)
}

// SignLatestBatch is SignBatch under the protocol of a new chain.
func SignLatestBatch(
	chainID chain.Hash, signer string, key chain.SigningKey, deadlineMs int64, operations []chain.Operation,
) (*chain.Batch, error) {
	return SignBatch(chain.GetProtocol(chain.LatestProtocolVersion), chainID, signer, key, deadlineMs, operations)
}

// ConvertToVersion2 changes the version of a batch from BuildUnsignedBatch.
func ConvertToVersion2(batch *chain.Batch, checkedThroughMs int64) {
	batch.IsVersion2 = true
	for index := range batch.Operations {
		batch.Operations[index].CheckedThroughMs = checkedThroughMs
	}
}
