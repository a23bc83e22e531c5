package signinglog

import "github.com/wickerline/wickerline/chain"

// Abstain logs that the key signs nothing more at height through round. Peers may count that toward the next
// round, so it must not leave the process until Sync reaches the returned sequence number.
func (s *Signer) Abstain(height uint64, round int32) Sequence {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if height > s.contents.floor && round >= s.contents.heights[height].abstainedRounds {
		record := abstention{height, round + 1}
		s.contents.applyAbstention(record)
		s.appendRecord(recordAbstention, record)
	}
	return s.sequence
}

// CountAbstainedRounds returns the round after the latest logged abstention at height, or 0 if there is none.
func (s *Signer) CountAbstainedRounds(height uint64) int32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.contents.heights[height].abstainedRounds
}

// CountPassedRounds returns the number of rounds at height that the key has passed: by a precommit, by an
// abstention, or by any vote in a later round. Unsynced records count.
func (s *Signer) CountPassedRounds(height uint64) int32 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := s.contents.heights[height]
	if len(records.votes) == 0 {
		return records.abstainedRounds
	}
	last := records.votes[len(records.votes)-1]
	if last.Step == chain.StepPrecommit {
		return max(records.abstainedRounds, last.Round+1)
	}
	return max(records.abstainedRounds, last.Round)
}
