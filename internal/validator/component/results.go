package component

import "github.com/wickerline/wickerline/chain"

// Broadcast is the batches of this validator's clients that the relays must send to everyone.
type Broadcast struct {
	// Accepted batches are sent for the first time.
	Accepted, Repeated []*chain.Batch
	// IsHighLoad means that frames are the limit: batches take one path, and carriers hold them longer.
	IsHighLoad bool
}

// Join appends the batches of other.
func (b *Broadcast) Join(other Broadcast) {
	b.Accepted = append(b.Accepted, other.Accepted...)
	b.Repeated = append(b.Repeated, other.Repeated...)
}

// Turn is what the relays need to know after a turn of every height in flight.
type Turn struct {
	// RepeatedVotes are this validator's votes at a stalled height and above. They go to every site's relays.
	RepeatedVotes []chain.Vote
	// AreVotesLost means that such a repeat has not sufficed, or that the local relays deliver no quorums.
	AreVotesLost bool
	// UpcomingProposers build the next blocks. It is nil unless the prediction is new.
	UpcomingProposers []int
}
