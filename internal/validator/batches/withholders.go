package batches

import (
	"maps"
	"time"

	"github.com/wickerline/wickerline/chain"
)

const (
	// A signer is marked once fetchesPerMark blocks, each within fetchWindow of the last, have lacked its batches.
	fetchesPerMark, fetchWindow = 3, 2 * time.Second
	// The first mark lasts firstMarkDuration. One that follows within that time lasts four times as long as the last.
	firstMarkDuration, maxMarkDuration = 20 * time.Second, 30 * time.Minute
	// maxRespreadBytes bounds the batches that one proposal sends ahead of itself.
	maxRespreadBytes = 128 << 10
)

// withholders holds, by name, the signers whose batches have had to be fetched. A member that gives its batches only
// to the next proposer makes every block wait for a round trip, and no proposer can tell that from the batch. So a
// proposer spreads the batches of a marked signer itself. A wrong mark costs bandwidth, and no time.
type withholders map[string]*withholder

type withholder struct {
	// fetchCount blocks have lacked a batch, the last of them in assembly at fetchedAt.
	fetchCount int
	fetchedAt  time.Duration
	assembly   *Assembly

	markedUntil, markDuration time.Duration
}

func (w withholders) recordFetch(now time.Duration, signer string, assembly *Assembly) {
	record := w[signer]
	if record == nil {
		record = new(withholder)
		w[signer] = record
	}
	if record.assembly == assembly || now < record.markedUntil {
		return
	}
	if now > record.fetchedAt+fetchWindow {
		record.fetchCount = 0
	}
	record.fetchCount, record.fetchedAt, record.assembly = record.fetchCount+1, now, assembly
	if record.fetchCount == fetchesPerMark {
		duration := min(max(4*record.markDuration, firstMarkDuration), maxMarkDuration)
		*record = withholder{markedUntil: now + duration, markDuration: duration}
	}
}

func (w withholders) forgetSigners(now time.Duration) {
	maps.DeleteFunc(w, func(_ string, record *withholder) bool {
		if now <= record.fetchedAt+fetchWindow {
			return false
		}
		record.assembly = nil
		return record.markDuration == 0 || now > record.markedUntil+firstMarkDuration
	})
}

// ListPossiblyWithheld returns those of a new block's batches that its proposer should spread again. Under high
// load it returns none, since a network that is short of capacity also has to fetch.
func (p *Pool) ListPossiblyWithheld(now time.Duration, batches []*chain.Batch) (withheld []*chain.Batch) {
	if len(p.withholders) == 0 || p.isLoadHigh {
		return nil
	}
	byteCount := 0
	for _, batch := range batches {
		record := p.withholders[batch.Signer]
		if record != nil && now < record.markedUntil && byteCount+len(batch.Encoded) <= maxRespreadBytes {
			withheld, byteCount = append(withheld, batch), byteCount+len(batch.Encoded)
		}
	}
	return withheld
}
