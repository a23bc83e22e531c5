// Package signinglog is the signing log, which every ballot passes. It logs each one and refuses any that conflicts
// with the log. Signing does no I/O: the caller holds a vote back until Sync reaches its sequence number.
package signinglog

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
	"github.com/wickerline/wickerline/internal/storage/recordlog"
)

var (
	// ErrConflict means that the log holds another ballot at that round and step, or at a later one.
	ErrConflict = errors.New("ballot conflicts with the signing log")
	// ErrFenced means that the log cannot show what the key has signed at that height.
	ErrFenced = errors.New("height is fenced")
)

// Sequence counts the records since Open. Everything present at Open is synced and has sequence number 0.
type Sequence uint64

// Signer is an open signing log. It is safe for concurrent use.
type Signer struct {
	Recovery *LossRecovery

	fs      disk.FS
	options Options

	syncMutex      sync.Mutex // Held during I/O, and taken before mutex.
	log            *recordlog.Log
	compactionSize int64
	syncedSequence Sequence
	// appliedHeightFile is nil until storedAppliedHeight is first written to it.
	appliedHeightFile   disk.File
	storedAppliedHeight appliedHeight

	mutex    sync.Mutex
	contents contents
	// isFenceCurrent is set by SetFence and cleared by MarkLost and by a restart. A stored fence may
	// come from a restored backup, so it does not bound what the key has signed.
	isFenceCurrent bool
	pendingFrame   []byte
	sequence       Sequence
	err            error
}

func (s *Signer) appendRecord(kind uint8, value codec.Encoder) {
	if next := s.contents.status; (kind == recordVote || kind == recordAbstention) && next.canUndoLoss() {
		next.lossReason += ", and the key has signed above a fence since" // The retained log lacks this record.
		s.updateStatus(next)
	}
	s.pendingFrame = appendRecord(s.pendingFrame, kind, value)
	s.sequence++
}

func (s *Signer) updateStatus(next status) {
	if next != s.contents.status {
		s.contents.applyStatus(next)
		s.appendRecord(next.getRecordKind(), next)
	}
}

// Sign returns the vote for ballot, which must not leave the process until Sync reaches the returned
// sequence number. A logged ballot gives the same vote again.
func (s *Signer) Sign(key chain.SigningKey, validator int, ballot chain.Ballot) (chain.Vote, Sequence, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	logged, err := s.checkBallot(ballot)
	if err != nil {
		return chain.Vote{}, 0, err
	} else if logged != nil {
		return *logged, s.sequence, nil
	}
	vote := chain.Vote{
		Ballot:    ballot,
		Validator: validator,
		Signature: key.Sign(ballot.BuildMessage(s.contents.chainID)),
	}
	s.contents.applyVote(vote)
	s.appendRecord(recordVote, vote)
	return vote, s.sequence, nil
}

// checkBallot returns the logged vote for ballot, or nil if ballot is new and the key may sign it.
func (s *Signer) checkBallot(ballot chain.Ballot) (*chain.Vote, error) {
	if err := s.checkFence(ballot); err != nil {
		return nil, err
	}
	records := s.contents.heights[ballot.Height]
	if index, _ := records.findVote(ballot); index < len(records.votes) {
		logged := records.votes[index]
		if logged.Ballot == ballot {
			return &logged, nil
		}
		return nil, fmt.Errorf("%w: %s at height %d, round %d follows the logged %s of round %d for block %s",
			ErrConflict, ballot.Step, ballot.Height, ballot.Round, logged.Step, logged.Round, logged.BlockHash)
	}
	if ballot.Round < records.abstainedRounds {
		return nil, fmt.Errorf("%w: %s at height %d, round %d follows the logged abstention of round %d",
			ErrConflict, ballot.Step, ballot.Height, ballot.Round, records.abstainedRounds-1)
	}
	return nil, nil
}

func (s *Signer) checkFence(ballot chain.Ballot) error {
	switch height := ballot.Height; {
	case s.err != nil:
		return s.err
	case s.contents.isRestored && ballot.Round > 0 && height > s.contents.floor: // The caller applies the round fence.
	case s.contents.isLost && !s.isFenceCurrent:
		return fmt.Errorf("%w: the log is lost and has no fence yet: %s", ErrFenced, s.contents.lossReason)
	case height <= max(s.contents.floor, s.contents.fence):
		return fmt.Errorf(
			"%w: height %d is not above floor %d and fence %d",
			ErrFenced,
			height,
			s.contents.floor,
			s.contents.fence,
		)
	}
	return nil
}

// RecordLock logs the prevote quorum behind a precommit. Call it before signing that precommit, whose
// sequence number then covers it. Each height keeps the quorum of its latest round. header is that of the quorum's
// block, or nil. It shows a process that lacks the block whether the block's parent has lost, which voids the lock.
func (s *Signer) RecordLock(quorum *chain.Certificate, header *chain.Header) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lock := s.contents.heights[quorum.Height].lock; quorum.Height > s.contents.floor &&
		(lock == nil || quorum.Round > lock.Round) {
		s.contents.applyLock(quorum)
		s.appendRecord(recordLock, quorum)
	}
	if header != nil && s.contents.applyLockHeader(header) {
		s.appendRecord(recordLockHeader, header)
	}
}

// ListVotes returns the logged votes at height in signing order, unsynced ones included.
func (s *Signer) ListVotes(height uint64) []chain.Vote {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.contents.heights[height].votes)
}

// GetLock returns the latest quorum that RecordLock logged at height, or nil.
func (s *Signer) GetLock(height uint64) *chain.Certificate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.contents.heights[height].lock
}

// GetLockHeader returns the header of the block that GetLock names, or nil if the log lacks it.
func (s *Signer) GetLockHeader(height uint64) *chain.Header {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.contents.heights[height].lockHeader
}

// HasSigned reports whether the log holds ballot. It holds nothing at or below the floor.
func (s *Signer) HasSigned(ballot chain.Ballot) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := s.contents.heights[ballot.Height]
	index, found := records.findVote(ballot)
	return found && records.votes[index].Ballot == ballot
}

// GetHighestHeight returns the highest height with a record, or 0 if there is none.
func (s *Signer) GetHighestHeight() (highest uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for height := range s.contents.heights {
		highest = max(highest, height)
	}
	return highest
}

// Prune raises the floor to height, whose commit must be durable. The next Sync stores the floor. A
// lost log becomes clean once height reaches a current fence, durably at the returned sequence number.
func (s *Signer) Prune(height uint64) Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.raiseFloor(height)
}

func (s *Signer) raiseFloor(height uint64) Sequence {
	next := s.contents.status
	next.floor = max(next.floor, height)
	if next.isLost && s.isFenceCurrent && height >= next.fence {
		next.isLost, next.isRestored, next.lossReason = false, false, ""
	}
	s.updateStatus(next)
	return s.sequence
}

// MarkLost records that the key may have signed ballots that the log lacks. Sign then fails until
// SetFence.
func (s *Signer) MarkLost(reason string) Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.markLost(reason, false)
}

// MarkRestored is MarkLost for a log that is, or may be, an earlier state of itself. Sign then still accepts
// rounds above 0, for which the caller must hold a round fence. It has no effect on a log that is lost already, except
// that a loss for an unreadable block log becomes final.
func (s *Signer) MarkRestored(reason string) Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.contents.isLost && s.contents.lossReason != unreadableBlocksReason {
		return s.sequence
	}
	return s.markLost(reason, !s.contents.isLost)
}

func (s *Signer) markLost(reason string, isRestored bool) Sequence {
	next := s.contents.status
	next.isLost, next.isRestored, next.lossReason, s.isFenceCurrent = true, isRestored, reason, false
	s.options.Logger.Warn(
		"the signing log is lost; signing resumes above a fence that peers establish",
		"reason",
		reason,
	)
	s.updateStatus(next)
	return s.sequence
}

// SetFence records that every ballot that the log lacks is at or below height. The fence never decreases.
func (s *Signer) SetFence(height uint64) Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.contents.status
	next.fence, s.isFenceCurrent = max(next.fence, height), true
	s.updateStatus(next)
	return s.sequence
}

func (s *Signer) getStatus() status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.contents.status
}

// GetFloor returns the height at and below which records have been dropped.
func (s *Signer) GetFloor() uint64 { return s.getStatus().floor }

// GetFence returns the highest height that SetFence has stored.
func (s *Signer) GetFence() uint64 { return s.getStatus().fence }

// IsLost reports whether the log may lack ballots above its floor.
func (s *Signer) IsLost() bool { return s.getStatus().isLost }

// IsRestored reports whether the log is lost only through MarkRestored.
func (s *Signer) IsRestored() bool { return s.getStatus().isRestored }

// GetLossReason explains IsLost.
func (s *Signer) GetLossReason() string { return s.getStatus().lossReason }
