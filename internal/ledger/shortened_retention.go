package ledger

import "github.com/wickerline/wickerline/chain"

// A client may have checked its ID against the retention from before a vote that shortens it. From protocol 4 on, idLog
// therefore keeps that retention until every operation from the time of the vote is too old to execute.

const (
	// The records under these keys hold the longer retention, and the last creation time that it covers.
	previousRetentionKey = "shortened-retention/previous"
	coveredUntilKey      = "shortened-retention/until"
	// maxVoteMarginMs bounds the time after the vote that is covered too, since clients cache the retention.
	maxVoteMarginMs = 10 * 60 * 1000
)

// computeExpiryHorizon returns the horizon by which idLog expires in next, a child of base with timeMs.
func computeExpiryHorizon(base, next *state, timeMs int64) int64 {
	records := recordWriter{tree: base.records}
	if !next.getProtocol().DelaysShortenedRetention || records.getInteger(coveredUntilKey) < next.horizonMs {
		return next.horizonMs
	}
	return min(next.horizonMs, timeMs-records.getInteger(previousRetentionKey))
}

// updateShortenedRetention maintains those records after the operations of a child of base.
func updateShortenedRetention(r *blockRun, base *state) {
	if !r.protocol.DelaysShortenedRetention {
		return
	}
	if untilMs := r.records.getInteger(coveredUntilKey); untilMs != 0 && untilMs < r.state.horizonMs {
		r.records.delete(previousRetentionKey)
		r.records.delete(coveredUntilKey)
	}
	previousMs := base.registry.governance.Parameters.IDRetentionMs
	retentionMs := r.rules.Parameters.IDRetentionMs
	if retentionMs >= previousMs {
		return
	}
	untilMs := r.timeMs + MaxClockSkewMs + min(retentionMs/segmentsPerRetention, maxVoteMarginMs)
	r.records.put(coveredUntilKey, chain.EncodeRecordInteger(max(untilMs, r.records.getInteger(coveredUntilKey))))
	previousMs = max(previousMs, r.records.getInteger(previousRetentionKey))
	r.records.put(previousRetentionKey, chain.EncodeRecordInteger(previousMs))
}
