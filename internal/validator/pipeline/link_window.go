package pipeline

import (
	"cmp"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/monotonic"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// A window starts with at least initialWindowStripes, which a link of 0.5 Mbit/s carries in a round trip of 1 s.
	initialWindowStripes, minWindowStripes = 24, 4
	// A window grows only while limitingShare of it is in use.
	limitingShare = 0.85
	// A window keeps a queue of linkQueueDelay on its link. With a longer one, the sources' queues lose proposals.
	linkQueueDelay = 170 * time.Millisecond
	// A link's delays are the medians of delaySampleCount answers, which come from different sources. One that answers
	// late or with a false time therefore changes no window.
	delaySampleCount = 5
	// A stripe is overdue reorderDelay after the answer to a later request on its link.
	reorderDelay = 400 * time.Millisecond
	// A source may owe initialSourceStripes at first, as TCP's initial congestion window allows.
	initialSourceStripes = 4
	// TCP repairs a loss within repairTimeout. A source that has not answered by then gets no request for
	// firstExclusion, and for longer if it happens again.
	repairTimeout                = 4 * time.Second
	firstExclusion, maxExclusion = 2 * time.Second, time.Minute
	// maxPacingLag is how late a request may be without lowering the rate.
	maxPacingLag = 10 * time.Millisecond
)

// stripeSource follows the congestion window of one peer's connection. Requests beyond that would wait a round trip in
// the peer's kernel.
type stripeSource struct {
	peer               *peers.Peer
	owedCount, maxOwed int
	// reducedAt keeps the requests before it from halving maxOwed again.
	reducedAt time.Duration
	exclusion backoff.Period
	// leastDelayMs is the least one-way delay of its answers, with the offset between the clocks, modulo 2^32.
	leastDelayMs uint32
	hasAnswered  bool
}

// measureQueueDelay returns the excess of the one-way delay of an answer that left at sentMs over the least so far.
func (s *stripeSource) measureQueueDelay(now time.Duration, sentMs uint32) time.Duration {
	delayMs := uint32(now.Milliseconds()) - sentMs
	if !s.hasAnswered || int32(delayMs-s.leastDelayMs) < 0 {
		s.leastDelayMs = delayMs
		s.hasAnswered = true
	}
	return time.Duration(delayMs-s.leastDelayMs) * time.Millisecond
}

// linkRequest is the request for one stripe.
type linkRequest struct {
	// id and index are those of the wire.StripeRequest.
	id     uint32
	index  uint16
	source *stripeSource
	sentAt time.Duration
	// overtakenAt is when a later request on the link was answered.
	overtakenAt monotonic.Optional
	isOverdue   bool
}

// linkWindow bounds and spaces the requests for stripes across one link. It follows the delay of their answers, as
// TCP Vegas does, so the backlog waits at the requester and not in the link's queue.
type linkWindow struct {
	site int
	// maxStripes may be awaited, and are spread over baseDelay. awaited also holds the overdue requests, for up to
	// repairTimeout.
	maxStripes float64
	awaited    []*linkRequest
	// baseDelay is the time in which a request is answered if the link has no queue, or 0. delays holds the latest times,
	// and queueDelays their parts in the queue toward this site. That toward the other holds the site's own batches.
	baseDelay           time.Duration
	delays, queueDelays []time.Duration
	// limitedAt is when the window last limited the rate, and nextRequestAt when the next may be requested.
	limitedAt, nextRequestAt time.Duration

	// The members of site take turns from nextOffset.
	nextOffset int
	sources    map[string]*stripeSource
}

// expireRequests marks the requests that are overtaken, or have waited for timeout.
func (w *linkWindow) expireRequests(env *component.Environment, now, timeout time.Duration) {
	w.awaited = slices.DeleteFunc(w.awaited, func(request *linkRequest) bool {
		isOvertaken := request.overtakenAt.IsReached(now - reorderDelay - env.GetLateness()/2)
		if !request.isOverdue && (isOvertaken || now >= request.sentAt+timeout) {
			request.isOverdue = true
			if source := request.source; request.sentAt >= source.reducedAt {
				source.maxOwed = max(source.maxOwed/2, 1)
				source.reducedAt = now
			}
		}
		isLost := now >= request.sentAt+timeout+repairTimeout
		if source := request.source; isLost {
			if source.owedCount--; now >= source.exclusion.Until {
				source.exclusion.Start(now, firstExclusion, maxExclusion, maxExclusion)
			}
		}
		return isLost
	})
}

// excludeSuspect stops the requests to p, which may have sent false data.
func (w *linkWindow) excludeSuspect(now time.Duration, p *peers.Peer) {
	if source := w.sources[p.Name]; source != nil {
		source.exclusion.Until = now + maxExclusion
	}
}

// handleAnswer adapts the window if it awaits answer.
func (w *linkWindow) handleAnswer(now time.Duration, sender *peers.Peer, answer *wire.Stripe) {
	index := slices.IndexFunc(w.awaited, func(r *linkRequest) bool {
		return r.source.peer == sender && r.id == answer.ID && r.index == answer.Index
	})
	if index < 0 {
		return
	}
	request, source := w.awaited[index], w.awaited[index].source
	w.awaited = slices.Delete(w.awaited, index, index+1)
	if !request.isOverdue && 2*source.owedCount >= source.maxOwed {
		source.maxOwed++
	}
	source.owedCount--
	ownQueueDelay := source.measureQueueDelay(now, answer.SentMs)
	if request.isOverdue {
		if ownQueueDelay > reorderDelay { // Otherwise the request was late, and this direction has lost nothing.
			w.maxStripes = max(w.maxStripes-0.25, minWindowStripes)
		}
		return
	}
	w.delays = recent.Append(w.delays, max(now-request.sentAt, time.Millisecond), delaySampleCount)
	w.queueDelays = recent.Append(w.queueDelays, ownQueueDelay, delaySampleCount)
	if len(w.delays) < delaySampleCount {
		return
	}
	delay := getMedian(w.delays)
	w.baseDelay = min(delay, cmp.Or(w.baseDelay, delay))
	for _, earlier := range w.awaited[:index] {
		if now-earlier.sentAt >= delay {
			earlier.overtakenAt.SetIfAbsent(now)
		}
	}
	queueDelay := getMedian(w.queueDelays)
	gain := float64(w.baseDelay+linkQueueDelay)/float64(w.baseDelay+queueDelay) - 1
	if queueDelay < linkQueueDelay/8 {
		gain *= 2 // The link is far from full.
	}
	if gain < 0 || w.limitedAt >= request.sentAt {
		w.maxStripes = max(w.maxStripes+min(gain, 1), minWindowStripes)
	}
}

func getMedian(samples []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}

// getSpacing returns the time between two requests. roundTrip replaces the base delay until that is known.
func (w *linkWindow) getSpacing(roundTrip time.Duration) time.Duration {
	return time.Duration(float64(cmp.Or(w.baseDelay, roundTrip)) / w.maxStripes)
}

// startRequest returns a request that the window and its pace allow now, or nil.
func (w *linkWindow) startRequest(env *component.Environment, view component.View, mesh *peers.Mesh) *linkRequest {
	usedShare := float64(w.countTimely()) / w.maxStripes
	if w.baseDelay > 0 { // Requests that wait on their way out take no space in the queue of the answers.
		usedShare /= min(max(float64(getMedian(w.delays)-getMedian(w.queueDelays))/float64(w.baseDelay), 1), 1.5)
	}
	if usedShare >= limitingShare {
		w.limitedAt = view.Now
	}
	if usedShare >= 1 || !env.HasReached(view.Now, w.nextRequestAt) {
		return nil
	}
	source := w.chooseSource(view, mesh)
	if source == nil {
		return nil
	}
	w.nextRequestAt = max(w.nextRequestAt, view.Now-maxPacingLag) + w.getSpacing(mesh.GetNeededRoundTrip())
	source.owedCount++
	w.awaited = append(w.awaited, &linkRequest{source: source, sentAt: view.Now})
	return w.awaited[len(w.awaited)-1]
}

// countTimely returns the number of awaited requests that are not overdue.
func (w *linkWindow) countTimely() (requestCount int) {
	for _, request := range w.awaited {
		if !request.isOverdue {
			requestCount++
		}
	}
	return requestCount
}

// canServeStripes reports whether p, which may be nil, should hold the blocks in flight, and knows stripes.
func canServeStripes(view component.View, p *peers.Peer) bool {
	return p != nil && p.Protocol >= wire.StripePeerProtocol && !p.IsStopping &&
		p.Height+component.FutureHeightRange >= view.Height
}

// chooseSource returns the next member that may get a request, or nil.
func (w *linkWindow) chooseSource(view component.View, mesh *peers.Mesh) *stripeSource {
	members, first := view.Epoch.GetSiteMembers(w.site), w.nextOffset
	for offset := first; offset < first+len(members); offset++ {
		p := mesh.FindMember(members[offset%len(members)])
		if !canServeStripes(view, p) {
			continue
		}
		source := w.sources[p.Name]
		if source == nil {
			source = &stripeSource{maxOwed: initialSourceStripes}
			w.sources[p.Name] = source
		}
		if source.peer = p; view.Now < source.exclusion.Until {
			continue
		}
		if source.owedCount < source.maxOwed {
			w.nextOffset = (offset + 1) % len(members)
			return source
		}
	}
	return nil
}
