package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
)

// A replay record keeps a change from applying twice, or after its rejection. See journal/decisions/protocol-5/uncapped-changes.md.

const (
	// MaxLifetime is how far after a block's time a change may expire. It bounds the replay records.
	MaxLifetime = 30 * 24 * time.Hour
	// An author has at most maxAuthorRecords records of capped changes, each kept for at least minRecordLifetime.
	// That limits the epochs, which are never pruned, that one firm can create.
	maxAuthorRecords  = 16
	minRecordLifetime = 24 * time.Hour
	// maxEvictableRecords bounds an author's records with uncappedPrefix, and those with rejectedPrefix.
	maxEvictableRecords = 64
)

// These precede the author in a record that does not count toward maxAuthorRecords.
const (
	rejectedPrefix = "!"
	uncappedPrefix = "~"
	// A record with cutoffPrefix replaces evicted ones. No change of its author applies that expires by retainUntilMs.
	cutoffPrefix = "<"
)

var (
	errChangeCap = errors.New("which is the limit")
	errApplied   = errors.New("is already applied")
	// errExpired also covers a change below its author's cutoff. The record of either may have been deleted.
	errExpired       = errors.New("change expired")
	errDistantExpiry = fmt.Errorf("more than %s from now", MaxLifetime)
)

// replayRecord is the record of an applied or rejected change.
type replayRecord struct {
	digest        chain.Hash
	author        string
	retainUntilMs int64
}

type replayRecords []replayRecord

// listUnexpired returns a copy, with capacity for what one change adds.
func (records replayRecords) listUnexpired(timeMs int64) replayRecords {
	unexpired := append(make(replayRecords, 0, len(records)+2), records...)
	return slices.DeleteFunc(unexpired, func(r replayRecord) bool { return r.retainUntilMs < timeMs })
}

func (records replayRecords) listByAuthor(author string) (own replayRecords) {
	for index := range records {
		if records[index].author == author {
			own = append(own, records[index])
		}
	}
	return own
}

// appendEvictable adds the record of change under prefix. Beyond maxEvictableRecords, the one that expires first
// becomes the author's cutoff. It modifies records.
func (records replayRecords) appendEvictable(prefix string, change *Change) replayRecords {
	records = append(records, replayRecord{change.ComputeDigest(), prefix + change.Author, change.ExpiresAt.UnixMilli()})
	own := records.listByAuthor(prefix + change.Author)
	if change.Author == "" || len(own) <= maxEvictableRecords {
		return records
	}
	evicted := slices.MinFunc(own, func(a, b replayRecord) int { return cmp.Compare(a.retainUntilMs, b.retainUntilMs) })
	cutoff := replayRecord{author: cutoffPrefix + change.Author, retainUntilMs: evicted.retainUntilMs}
	for _, previous := range records.listByAuthor(cutoff.author) {
		cutoff.retainUntilMs = max(cutoff.retainUntilMs, previous.retainUntilMs)
	}
	records = slices.DeleteFunc(records, func(r replayRecord) bool { return r == evicted || r.author == cutoff.author })
	return append(records, cutoff)
}

// HasAppliedChange reports whether s has the replay record of an applied change with digest.
func (s *State) HasAppliedChange(digest chain.Hash) bool {
	return slices.ContainsFunc(s.applied, func(record replayRecord) bool {
		return record.digest == digest && !strings.HasPrefix(record.author, rejectedPrefix)
	})
}

// recordRejection returns the state in which change can no longer apply. Protocol 4 records at most maxAuthorRecords
// rejections per author.
func (s *State) recordRejection(change *Change, timeMs int64) *State {
	records := s.applied.listUnexpired(timeMs)
	if !s.Protocol.CapsOnlyEpochChanges && change.Author != "" &&
		len(records.listByAuthor(rejectedPrefix+change.Author)) >= maxAuthorRecords {
		return s
	}
	next := *s
	next.applied = records.appendEvictable(rejectedPrefix, change)
	return &next
}

// checkIsNew returns an error unless change is within its lifetime and no record covers it.
func (records replayRecords) checkIsNew(change *Change, timeMs int64) error {
	digest := change.ComputeDigest()
	expiresAtMs := change.ExpiresAt.UnixMilli()
	if expiresAtMs < timeMs {
		return fmt.Errorf("%w at %s", errExpired, change.ExpiresAt.Format(time.RFC3339))
	}
	if expiresAtMs > timeMs+MaxLifetime.Milliseconds() {
		return fmt.Errorf("change expires at %s, %w", change.ExpiresAt.Format(time.RFC3339), errDistantExpiry)
	}
	for _, record := range records {
		if record.digest == digest && strings.HasPrefix(record.author, rejectedPrefix) {
			return fmt.Errorf("change %s was rejected, which is final; propose it again", digest)
		}
		if record.digest == digest {
			return fmt.Errorf("change %s %w", digest, errApplied)
		}
	}
	for _, cutoff := range records.listByAuthor(cutoffPrefix + change.Author) {
		if expiresAtMs <= cutoff.retainUntilMs {
			return fmt.Errorf("%w early: %s has over %d unexpired changes, so a further one must expire after %s",
				errExpired, change.Author, maxEvictableRecords,
				time.UnixMilli(cutoff.retainUntilMs).UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}

// recordChange returns the replay records that follow the change. A record outlives its change's expiry.
func (s *State) recordChange(change *Change, timeMs int64) (replayRecords, error) {
	if err := s.applied.checkIsNew(change, timeMs); err != nil {
		return nil, err
	}
	records := s.applied.listUnexpired(timeMs)
	switch count := len(records.listByAuthor(change.Author)); {
	case change.Author == "":
	case s.Protocol.CapsOnlyEpochChanges && !slices.ContainsFunc(change.Actions, startsEpochAlone):
		return records.appendEvictable(uncappedPrefix, change), nil
	case count >= maxAuthorRecords:
		return nil, fmt.Errorf("%s has %d changes that are unexpired or newer than %s, %w", change.Author, count,
			minRecordLifetime, errChangeCap)
	}
	retainUntilMs := max(change.ExpiresAt.UnixMilli(), timeMs+minRecordLifetime.Milliseconds())
	return append(records, replayRecord{change.ComputeDigest(), change.Author, retainUntilMs}), nil
}

// startsEpochAlone reports whether action is one with which a firm starts an epoch without a vote.
func startsEpochAlone(action Action) bool {
	return action.Kind == SetAddress || action.Kind == SetConsensusKey
}
