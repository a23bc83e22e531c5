package client

import (
	"time"

	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

// maxProbeLag is how many heights a probe reply may lie below the verified height.
const maxProbeLag = 2

// sendProbe asks r to reply once it is ready and has reached the verified height. No operation waits for the reply.
func (s *submitter) sendProbe(r *route) {
	r.probeAt = time.Time{}
	ss := s.getSession(r)
	ss.isProbePending = true
	ss.sendRequest(&apiv1.SubmitStreamRequest{MinHeight: s.client.height.Load()})
}

func (s *submitter) handleProbeReply(ss *session, height uint64) {
	s.mutex.Lock()
	defer s.advanceAndUnlock()
	// An unsolicited reply would let a faulty validator bypass the probe backoff.
	if s.isClosed || !ss.isProbePending {
		return
	}
	ss.isProbePending = false
	if height+maxProbeLag < s.client.height.Load() {
		s.sendProbe(ss.route)
		return
	}
	// The validator has just committed a block, so the network is not stalled.
	ss.route.isDown, ss.route.isOnTrial, s.silenceCount = false, false, min(s.silenceCount, 1)
}
