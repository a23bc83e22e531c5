package api

import (
	"context"

	"github.com/wickerline/wickerline/chain"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// maxOriginalReads bounds the receipts that labelEarlierHolds reads for one response.
const maxOriginalReads = 16

// mayRepeatEarlierHold reports whether summary says settled of an original whose kind the ledger has not recorded.
func mayRepeatEarlierHold(s *Server, summary *apiv1.OperationSummary) bool {
	settled := chain.OutcomeSettled.String()
	isPaid := summary.GetOutcome() == settled && summary.GetKind() == chain.KindCancel.String() ||
		summary.GetOutcome() != settled && summary.GetOriginalOutcome() == settled
	if !summary.GetIsRepeat() || !isPaid {
		return false
	}
	protocol := paymentService{s}.getProtocol(summary.GetHeight())
	return protocol.HasPaymentOperations && !protocol.HasPaymentIdentity
}

// labelEarlierHolds keeps summaries from presenting a hold from before protocol 5 as paid. If it cannot read an
// original, the summary states no outcome of it. The caller has begun a costly read, or passes canRead as false.
func labelEarlierHolds(ctx context.Context, s *Server, summaries []*apiv1.OperationSummary, canRead bool) {
	readCount := 0
	for _, summary := range summaries {
		if !mayRepeatEarlierHold(s, summary) {
			continue
		}
		outcome, originalOutcome := chain.OutcomeDuplicate.String(), ""
		if readCount++; canRead && readCount <= maxOriginalReads {
			position := chain.Position{Height: summary.GetHeight(), Index: int(summary.GetIndex())}
			if original, refusal := readReceipt(ctx, s, position); refusal == nil {
				outcome = original.Result.LabelOpenedHold(original.Operation.Kind).Outcome.String()
				originalOutcome = outcome
			}
		}
		if summary.GetOutcome() == chain.OutcomeSettled.String() {
			summary.Outcome = outcome
		}
		if summary.GetOriginalOutcome() != "" {
			summary.OriginalOutcome = originalOutcome
		}
	}
}

// labelSubmittedHolds is labelEarlierHolds for a caller without a costly read.
func labelSubmittedHolds(ctx context.Context, s *Server, summaries []*apiv1.OperationSummary) {
	for index, summary := range summaries {
		if mayRepeatEarlierHold(s, summary) {
			endRead, err := s.reads.beginCostlyRead(ctx)
			if labelEarlierHolds(ctx, s, summaries[index:], err == nil); err == nil {
				endRead()
			}
			return
		}
	}
}
