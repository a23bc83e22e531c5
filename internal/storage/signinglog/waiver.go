package signinglog

// An operator's waiver makes a lost log usable without a fence. The key may then contradict the ballots that the log
// lacks, but not those that it holds. Nobody knows the heights of those ballots, so the log stays marked until the
// chain has passed a fence that was found after the waiver.

// waiverReason is the mark: the stored reason of a log that is not lost. Release 0.4.0 reads and ignores it.
const waiverReason = "an operator has accepted the loss"

func (s status) isWaived() bool { return !s.isLost && s.lossReason == waiverReason }

// IsWaived reports whether the key signs although the log may lack ballots above its floor.
func IsWaived(s *Signer) bool { return s.getStatus().isWaived() }

// AcceptLoss applies a waiver above height.
func (s *Signer) AcceptLoss(height uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.updateStatus(status{chainID: s.contents.chainID, floor: max(s.contents.floor, height), lossReason: waiverReason})
}

// AcceptLossAbove is AcceptLoss for a remote signer, which has no blocks to check height against. It stores height as
// the fence and drops no record, so a further call can correct it until the validator has applied it. It reports
// whether the log was lost or had such a fence.
func (s *Signer) AcceptLossAbove(height uint64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c := &s.contents
	if !c.isLost && c.fence <= c.floor {
		return false
	}
	s.updateStatus(status{chainID: c.chainID, floor: c.floor, fence: height, lossReason: waiverReason})
	return true
}

// EndWaiver removes the mark if appliedHeight has reached fence, which is 0 or was found after the waiver.
func (s *Signer) EndWaiver(fence, appliedHeight uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if next := s.contents.status; next.isWaived() && fence != 0 && appliedHeight >= fence {
		next.lossReason = ""
		s.updateStatus(next)
	}
}
