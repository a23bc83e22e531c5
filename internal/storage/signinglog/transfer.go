package signinglog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
)

// With a remote signer there are two logs. The signer's is the durable one, and the validator's follows it.

// Summary is the part of exported records that ImportRecords leaves to its caller.
type Summary struct {
	// Floor is the height through which the log permits no ballot.
	Floor uint64
	// AppliedHeight is the highest height that a validator is known to have applied. It is at least Floor.
	AppliedHeight uint64
	IsLost        bool
	LossReason    string
	IsWaived      bool
}

func (c *contents) buildSummary() Summary {
	floor := c.floor
	if !c.isLost {
		floor = max(floor, c.fence) // See AcceptLossAbove.
	}
	return Summary{floor, max(floor, uint64(c.appliedHeight)), c.isLost, c.lossReason, c.isWaived()}
}

// RecordAppliedHeight is Prune for a remote signer, whose validator may be replaced by one without its blocks. That
// validator alone may have decided the last heights of a pipeline, so their records stay, and its standby can vote there.
func (s *Signer) RecordAppliedHeight(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.contents
	if c.isLost {
		s.raiseFloor(height)
		return
	}
	s.raiseFloor(max(height-min(height, chain.MaxPipelineDepth), min(height, c.fence)))
	c.appliedHeight = max(c.appliedHeight, appliedHeight(height))
}

// CheckBallot is the first half of Sign, for a key whose signing can block or fail. It returns the logged vote for
// ballot, or nil if ballot is new. The caller then signs it and calls RecordVote, and signs nothing in between.
func (s *Signer) CheckBallot(ballot chain.Ballot) (*chain.Vote, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkBallot(ballot)
}

// RecordVote logs a signed vote, unless its height is pruned or the log has a vote at its round and step.
func (s *Signer) RecordVote(vote chain.Vote) Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, found := s.contents.heights[vote.Height].findVote(vote.Ballot); !found && vote.Height > s.contents.floor {
		s.contents.applyVote(vote)
		s.appendRecord(recordVote, vote)
	}
	return s.sequence
}

// CountHeldVotes returns the number of votes and proposals above the floor.
func (s *Signer) CountHeldVotes() (voteCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, records := range s.contents.heights {
		voteCount += len(records.votes)
	}
	return voteCount
}

// ExportRecords returns the contents of the log, unsynced records included.
func (s *Signer) ExportRecords() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := s.contents.appendAllRecords(nil)
	if uint64(s.contents.appliedHeight) > s.contents.floor {
		records = appendRecord(records, recordAppliedHeight, s.contents.appliedHeight)
	}
	return records
}

// pruneCopy returns the contents with one height as both the floor and the applied height.
func (c *contents) pruneCopy() *contents {
	pruned := &contents{heights: maps.Clone(c.heights)}
	next := c.status
	next.floor = c.buildSummary().AppliedHeight
	pruned.applyStatus(next)
	return pruned
}

// ExportRecordsWithoutHeaders is ExportRecords as a log of release 0.1.0 has it: without the headers of locks, and with
// one height as both the floor and the applied height.
func (s *Signer) ExportRecordsWithoutHeaders() []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.contents.pruneCopy().appendRecordsWithoutHeaders(nil)
}

// ImportRecords adds the votes, locks and abstentions that another log of the same keys has exported.
func (s *Signer) ImportRecords(records []byte) (Summary, error) {
	other := contents{heights: map[uint64]heightRecords{}}
	if err := other.applyRecords(records); err != nil {
		return Summary{}, fmt.Errorf("decode signing records: %w", err)
	}
	if chainID := s.getStatus().chainID; other.chainID != chainID {
		return Summary{}, fmt.Errorf("signing records belong to chain %s; expected chain %s", other.chainID, chainID)
	}
	if err := s.checkRemoteLog(&other); err != nil {
		return Summary{}, err
	}
	if err := s.resolveUnusedReplica(&other); err != nil {
		return Summary{}, err
	}
	for _, height := range slices.Sorted(maps.Keys(other.heights)) {
		imported := other.heights[height]
		for _, vote := range imported.votes {
			s.RecordVote(vote)
		}
		if imported.lock != nil {
			s.RecordLock(imported.lock, imported.lockHeader)
		}
		if imported.abstainedRounds > 0 {
			s.Abstain(height, imported.abstainedRounds-1)
		}
	}
	return other.buildSummary(), nil
}
