package submission

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

// distanceStep is the difference in round trips below which two endpoints count as equally near.
const distanceStep = 15 * time.Millisecond

// ranking orders the endpoints by preference. The configured ones keep their order, and a published one
// precedes those of them that are farther away, but never the first.
type ranking struct {
	random     *rand.Rand
	configured []*endpoint
	ranked     []*endpoint
}

func newRanking(addresses []string, random *rand.Rand) ranking {
	r := ranking{random: random}
	for _, address := range addresses {
		if r.findEndpoint(address) == nil {
			r.ranked = append(r.ranked, &endpoint{address: address, isConfigured: true, rank: len(r.ranked)})
		}
	}
	r.configured = slices.Clone(r.ranked)
	return r
}

func (r *ranking) findEndpoint(address string) *endpoint {
	if index := slices.IndexFunc(r.ranked, func(e *endpoint) bool { return e.address == address }); index >= 0 {
		return r.ranked[index]
	}
	return nil
}

// setPublished replaces the published endpoints, and returns those that it has removed.
func (r *ranking) setPublished(published []PublishedEndpoint) (removed []*endpoint) {
	isListed := make(map[*endpoint]bool, len(published))
	for _, entry := range published {
		e := r.findEndpoint(entry.Address)
		if e == nil {
			e = &endpoint{address: entry.Address, tieBreaker: r.random.Uint64()}
			r.ranked = append(r.ranked, e)
		}
		e.estimatedRoundTrip, isListed[e] = entry.RoundTrip, true
	}
	r.ranked = slices.DeleteFunc(r.ranked, func(e *endpoint) bool {
		isRemoved := !e.isConfigured && !isListed[e]
		if isRemoved {
			removed = append(removed, e)
		}
		return isRemoved
	})
	r.sortEndpoints()
	return removed
}

func getDistance(e *endpoint) int { return int(e.getRoundTrip() / distanceStep) }

func (r *ranking) sortEndpoints() {
	published := slices.DeleteFunc(slices.Clone(r.ranked), func(e *endpoint) bool { return e.isConfigured })
	slices.SortFunc(published, func(a, b *endpoint) int {
		return cmp.Or(cmp.Compare(getDistance(a), getDistance(b)), cmp.Compare(a.tieBreaker, b.tieBreaker))
	})
	r.ranked = r.ranked[:0]
	for index, e := range r.configured {
		for index > 0 && len(published) > 0 && getDistance(published[0]) < getDistance(e) {
			r.ranked, published = append(r.ranked, published[0]), published[1:]
		}
		r.ranked = append(r.ranked, e)
	}
	r.ranked = append(r.ranked, published...)
	for rank, e := range r.ranked {
		e.rank = rank
	}
}
