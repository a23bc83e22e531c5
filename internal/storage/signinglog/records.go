package signinglog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/storage/disk"
)

// The record kinds. A frame holds a sequence of records, each a kind followed by its value:
//
//	1, 6  chain ID | floor u64 | fence u64 | is_lost u8 | reason bytes
//	2     a vote or a proposal
//	3     the prevote quorum behind a precommit
//	4     inode u64 | birth time in ns u64 | vote count u64
//	5     height u64 | round count i32
//	7     the header of the block of kind 3
//	8     applied height u64
const (
	recordStatus = 1
	recordVote   = 2
	recordLock   = 3
	recordOrigin = 4
	// recordAbstention exists only at heights of protocol 2.
	recordAbstention = 5
	// recordRestoredStatus is a status with isRestored set.
	recordRestoredStatus = 6
	// recordLockHeader follows the recordLock of its block, only at heights of protocol 2.
	recordLockHeader = 7
	// recordAppliedHeight exists only in exported records. See appliedHeightPath.
	recordAppliedHeight = 8
)

// status is the part of the log that belongs to no height. The latest status record is in force.
type status struct {
	chainID      chain.Hash // Zero until the first Open.
	floor, fence uint64
	isLost       bool
	lossReason   string
	// isRestored means that the log is lost only because it is, or may be, an earlier state of itself.
	isRestored bool
}

func (s status) getRecordKind() uint8 {
	if s.isRestored {
		return recordRestoredStatus
	}
	return recordStatus
}

func (s status) EncodeTo(w *codec.Writer) {
	s.chainID.EncodeTo(w)
	w.PutUint64(s.floor)
	w.PutUint64(s.fence)
	w.PutBool(s.isLost)
	w.PutBytes32([]byte(s.lossReason))
}

func readStatus(r *codec.Reader, isRestored bool) status {
	return status{chain.ReadHash(r), r.ReadUint64(), r.ReadUint64(), r.ReadBool(), string(r.ReadBytes32()), isRestored}
}

// abstention records that the key signs nothing more at height in the rounds below roundCount.
type abstention struct {
	height     uint64
	roundCount int32
}

func (a abstention) EncodeTo(w *codec.Writer) {
	w.PutUint64(a.height)
	w.PutInt32(a.roundCount)
}

// appliedHeight is the highest height that a validator has reported to its remote signer as applied.
type appliedHeight uint64

func (h appliedHeight) EncodeTo(w *codec.Writer) { w.PutUint64(uint64(h)) }

// heightRecords is what the log holds for one height.
type heightRecords struct {
	votes []chain.Vote // In increasing order of round and step.
	lock  *chain.Certificate
	// lockHeader is the header of the block that lock names, or nil.
	lockHeader *chain.Header
	// abstainedRounds is the roundCount of the latest abstention.
	abstainedRounds int32
}

// findVote returns the index of the vote at ballot's round and step, or where it would be inserted.
func (h heightRecords) findVote(ballot chain.Ballot) (index int, found bool) {
	return slices.BinarySearchFunc(h.votes, ballot, func(vote chain.Vote, target chain.Ballot) int {
		return cmp.Or(cmp.Compare(vote.Round, target.Round), cmp.Compare(vote.Step, target.Step))
	})
}

// contents is the result of applying a log's records in order.
type contents struct {
	status
	heights       map[uint64]heightRecords
	appliedHeight appliedHeight
	// origin is the file that the log was written to; nil in an unused log of format versions 1 to 3.
	origin *disk.Identity
	// voteCount counts the votes, proposals and abstentions ever logged, pruned ones included.
	voteCount uint64
}

func (c *contents) applyStatus(next status) {
	c.status = next
	maps.DeleteFunc(c.heights, func(height uint64, _ heightRecords) bool { return height <= next.floor })
}

func (c *contents) applyVote(vote chain.Vote) {
	records := c.heights[vote.Height]
	index, _ := records.findVote(vote.Ballot)
	records.votes = slices.Insert(records.votes, index, vote)
	c.heights[vote.Height] = records
	c.voteCount++
}

func (c *contents) applyLock(quorum *chain.Certificate) {
	records := c.heights[quorum.Height]
	records.lock = quorum
	records.lockHeader = nil
	c.heights[quorum.Height] = records
}

// applyLockHeader reports whether header is that of the locked block at its height, and was missing.
func (c *contents) applyLockHeader(header *chain.Header) bool {
	records := c.heights[header.Height]
	if records.lock == nil || records.lockHeader != nil || records.lock.BlockHash != header.ComputeHash() {
		return false
	}
	records.lockHeader = header
	c.heights[header.Height] = records
	return true
}

func (c *contents) applyAbstention(record abstention) {
	records := c.heights[record.height]
	records.abstainedRounds = record.roundCount
	c.heights[record.height] = records
	c.voteCount++
}

// applyRecords applies the records of a frame's payload, up to the first malformed one.
func (c *contents) applyRecords(payload []byte) error {
	r := codec.NewReader(payload)
	for r.CountRemainingBytes() > 0 && r.GetError() == nil {
		switch kind := r.ReadUint8(); kind {
		case recordStatus, recordRestoredStatus:
			if next := readStatus(r, kind == recordRestoredStatus); r.GetError() == nil {
				c.applyStatus(next)
			}
		case recordVote:
			if vote := chain.ReadVote(r); r.GetError() == nil {
				c.applyVote(vote)
			}
		case recordLock:
			if quorum := chain.ReadCertificate(r); r.GetError() == nil {
				c.applyLock(quorum)
			}
		case recordLockHeader:
			if header := chain.ReadHeader(r); r.GetError() == nil {
				c.applyLockHeader(header)
			}
		case recordAbstention:
			if record := (abstention{r.ReadUint64(), r.ReadInt32()}); r.GetError() == nil {
				c.applyAbstention(record)
			}
		case recordAppliedHeight:
			if height := appliedHeight(r.ReadUint64()); r.GetError() == nil {
				c.appliedHeight = height
			}
		case recordOrigin:
			if record := readOrigin(r); r.GetError() == nil {
				c.origin, c.voteCount = &record.identity, record.voteCount
			}
		default:
			r.Fail("signing record kind %d is unknown", kind)
		}
	}
	return r.GetError()
}

func appendRecord(frame []byte, kind uint8, value codec.Encoder) []byte {
	w := codec.Writer{Buffer: append(frame, kind)}
	value.EncodeTo(&w)
	return w.Buffer
}

// appendAllRecords appends the shortest sequence of records that reproduces the status and the heights.
func (c *contents) appendAllRecords(frame []byte) []byte {
	frame = c.appendRecordsWithoutHeaders(frame)
	for _, height := range slices.Sorted(maps.Keys(c.heights)) {
		if header := c.heights[height].lockHeader; header != nil {
			frame = appendRecord(frame, recordLockHeader, header)
		}
	}
	return frame
}

func (c *contents) appendRecordsWithoutHeaders(frame []byte) []byte {
	frame = appendRecord(frame, c.getRecordKind(), c.status)
	for _, height := range slices.Sorted(maps.Keys(c.heights)) {
		records := c.heights[height]
		for _, vote := range records.votes {
			frame = appendRecord(frame, recordVote, vote)
		}
		if records.lock != nil {
			frame = appendRecord(frame, recordLock, records.lock)
		}
		if records.abstainedRounds > 0 {
			frame = appendRecord(frame, recordAbstention, abstention{height, records.abstainedRounds})
		}
	}
	return frame
}
