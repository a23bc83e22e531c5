package ledger

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/idindex"
	"github.com/wickerline/wickerline/internal/ledger/prepared"
)

// ReadBlockFunc returns the committed block at height. It is safe from any goroutine.
type ReadBlockFunc func(height uint64) (*chain.CommittedBlock, error)

// rebuildSegment returns records with the damaged ones derived from their blocks, or nil unless the result has digest.
// The derivation may thus be incomplete or wrong without harm. readBlock may be nil.
func rebuildSegment(records []byte, digest chain.Hash, readBlock ReadBlockFunc) []byte {
	if readBlock == nil {
		return nil
	}
	// A segment states neither its log nor its protocol. All protocols before 5 have the same records in idLog.
	for version := uint32(chain.LatestProtocolVersion); version >= chain.ProtocolV4; version-- {
		protocol := chain.GetProtocol(version)
		for log := range logCount {
			rebuilt := slices.Clone(records)
			isComplete := idindex.RebuildRecords(rebuilt, func(height uint64) ([]idindex.Record, error) {
				block, err := readBlock(height)
				if err != nil {
					return nil, err
				}
				return deriveRecords(block, &protocol)[log], nil
			})
			if isComplete && idindex.ComputeSegmentDigest(rebuilt) == digest {
				return rebuilt
			}
		}
	}
	return nil
}

// deriveRecords returns, by log, those records of block that follow from its operations and results alone: of batches,
// and of the ID and keys of each operation that has consumed them.
func deriveRecords(block *chain.CommittedBlock, protocol *chain.Protocol) (logs [logCount][]idindex.Record) {
	position := chain.Position{Height: block.Header.Height}
	for _, batch := range block.Batches {
		log := selectBatchLog(batch)
		logs[log] = append(logs[log], idindex.Record{Key: getBatchKey(batch), Position: position})
	}
	for _, batch := range block.Batches {
		for offset := range min(len(batch.Operations), len(block.Results)-position.Index) {
			operation, result := &batch.Operations[offset], block.Results[position.Index]
			record := idindex.Record{
				Key: idindex.ComputeKey(batch.Signer, operation.ID), Position: position,
				Content: idindex.ContentDigest(batch.OperationDigests[offset][:]),
				Outcome: result.Outcome, Reason: result.Reason, Kind: getRecordedKind(protocol, operation.Kind),
			}
			position.Index++
			log := idLog
			switch {
			case result.Original.Height != 0 || result.Outcome == chain.OutcomeRefused:
				continue
			case result.Outcome == chain.OutcomeHoldOpened:
				record.Outcome = chain.OutcomeSettled
			case result.Outcome == chain.OutcomeCancelled && protocol.RenewsIDs:
				log = cancelLog
			}
			logs[log] = append(logs[log], record)
			for key := range prepared.IterateFurtherKeys(operation, protocol.FoldsIDs) {
				binding, bindingLog := record.BuildBinding(idindex.ComputeKey(batch.Signer, key.Text), record.Position), log
				if key.IsShared {
					binding.MarkAsShared()
					bindingLog = idLog
				}
				logs[bindingLog] = append(logs[bindingLog], *binding)
			}
		}
	}
	return logs
}
