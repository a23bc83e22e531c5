package client

import (
	"errors"
	"slices"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// permanentRefusalLimit is how many validators must refuse a batch permanently before it is abandoned.
const permanentRefusalLimit = 3

func (s *submitter) handleRefusal(ss *session, batchID []byte, refusal *RefusalError) {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	sub := s.findSubmission(batchID)
	if sub == nil || sub.getBatch().ID != Hash(batchID) || !slices.Contains(sub.sessions, ss) {
		return
	}
	sub.sessions = slices.DeleteFunc(sub.sessions, func(other *session) bool { return other == ss })
	// These three are also sent for a batch that the validator had accepted, so it may have executed.
	switch refusal.Code {
	case apiv1.RefusalCode_REFUSAL_CODE_EXPIRED, apiv1.RefusalCode_REFUSAL_CODE_PRUNED, apiv1.RefusalCode_REFUSAL_CODE_INTERNAL:
		sub.isExpired = true
	default:
		sub.refusalCount++
	}
	switch {
	case sub.route != ss.route: // The submission is queued, or outstanding on another route.
	case sub.isExpired:
		s.delaySubmission(sub, refusal)
	case refusal.Code == apiv1.RefusalCode_REFUSAL_CODE_OVERLOADED:
		s.delaySubmission(sub, refusal)
		s.window.recordOverload(s.outstandingOperations)
	case refusal.Retryable:
		s.failRoute(ss.route, refusal, maxRetryBackoff)
	default:
		s.handlePermanentRefusal(sub, refusal)
	}
}

// handlePermanentRefusal asks further validators, since one may be misconfigured or faulty.
func (s *submitter) handlePermanentRefusal(sub *submission, refusal *RefusalError) {
	if !slices.Contains(sub.refusingRoutes, sub.route) {
		sub.refusingRoutes = append(sub.refusingRoutes, sub.route)
	}
	switch {
	case len(sub.refusingRoutes) < min(permanentRefusalLimit, len(s.routes)):
		s.failRoute(sub.route, refusal, maxSilentProbeBackoff)
	case sub.refusalCount < sub.sendCount:
		s.finishPending(sub, errors.New(refusal.Error()+"; an earlier copy was not refused"))
	default:
		s.finishSubmission(sub, func(int) (*Receipt, error) { return nil, refusal })
	}
}
