package consensus

import (
	"github.com/wickerline/wickerline/chain"
)

// Validity is the caller's verdict on a block.
type Validity uint8

// The verdicts. Valid means that the caller holds all of the block's data, has executed it, and that
// it descends from the last decided block. A verdict on an active height changes only from Unknown.
const (
	Unknown Validity = iota
	Valid
	Invalid
)

// Action is work for the caller: Sign, ScheduleTimeout, Decide or ReportEvidence.
type Action interface{ isAction() }

// Sign asks for a vote to be signed, persisted and sent.
type Sign struct {
	Ballot chain.Ballot
	// Quorum holds the prevotes behind a precommit for a block. It is the new lock.
	Quorum *chain.Certificate
}

// ScheduleTimeout asks for a call of HandleTimeout after the step's timeout.
type ScheduleTimeout struct {
	Round int32
	Step  chain.Step
}

// Decide ends the height with the block that Certificate names.
type Decide struct {
	Certificate *chain.Certificate
}

// ReportEvidence passes on an equivocation, at most one per validator.
type ReportEvidence struct {
	Evidence chain.Evidence
}

func (ReportEvidence) isAction()  {}
func (Sign) isAction()            {}
func (ScheduleTimeout) isAction() {}
func (Decide) isAction()          {}

// Machine is the consensus state of one height.
type Machine struct {
	voteKeeper
	height      uint64
	getValidity func(blockHash chain.Hash) Validity

	isActive  bool // The previous height is decided.
	isSigning bool
	isDecided bool

	step chain.Step
	// lock is the prevote quorum behind the last precommit for a block: lockedValue and lockedRound.
	lock        *chain.Certificate
	hasProposed bool
	// chainedBlock may be precommitted in round 0 while the height is inactive.
	chainedBlock chain.Hash
	// firstRound is the round fence. hasAbstained refers to the current round.
	firstRound   int32
	hasAbstained bool
	// isScheduled, indexed by step, implements the paper's "for the first time" in the current round.
	isScheduled [chain.StepPrecommit + 1]bool
}

// NewMachine returns the state of height in round 0, inactive and not signing.
func NewMachine(height uint64, epoch *chain.Epoch, getValidity func(blockHash chain.Hash) Validity) *Machine {
	return &Machine{
		voteKeeper: voteKeeper{
			epoch:  epoch,
			rounds: map[int32]*roundState{},
			voters: make([]voterState, len(epoch.Validators)),
		},
		height:      height,
		getValidity: getValidity,
		step:        chain.StepPropose,
	}
}

// Activate records that the previous height is decided.
func (m *Machine) Activate() {
	m.isActive = true
	m.hasLaterVotes = true // An inactive height has not followed them above earlyRound.
}

// EnableSigning lets the machine vote. logged holds every vote that this key has signed at the
// height, and lock the quorum behind its last precommit for a block, if any.
func (m *Machine) EnableSigning(logged []chain.Vote, lock *chain.Certificate) {
	clear(m.isScheduled[:]) // A timeout that expired while the machine was not signing had no effect.
	m.isSigning, m.hasAbstained = true, false
	// A ballot that still waited for a sync when signing stopped was dropped, so only logged ones count.
	m.step = chain.StepPropose
	for _, vote := range logged {
		if vote.Round > m.round {
			m.startRound(vote.Round)
		}
		if vote.Round == m.round {
			m.step, m.hasProposed = max(m.step, vote.Step), true
		}
	}
	if lock != nil && (m.lock == nil || m.lock.Round < lock.Round) {
		m.lock = lock
		m.addQuorum(lock)
	}
}

// DisableSigning stops the machine from voting. It still follows rounds and decides.
func (m *Machine) DisableSigning() { m.isSigning = false }

// AddVote stores a verified prevote or precommit.
func (m *Machine) AddVote(vote chain.Vote) { m.addVote(&vote) }

// AddQuorum stores a verified certificate with more than two thirds of stake, from any round.
func (m *Machine) AddQuorum(quorum *chain.Certificate) {
	if m.isActive && quorum.Round > m.round {
		m.startRound(quorum.Round) // Line 55.
	}
	m.addQuorum(quorum)
}

// AddProposal stores the first proposal of a round near the current one, and reports whether it did.
func (m *Machine) AddProposal(proposal Proposal) bool {
	if proposal.Quorum != nil {
		m.AddQuorum(proposal.Quorum)
	}
	state := m.getRound(proposal.Round)
	if state == nil {
		return false
	}
	if state.proposal != nil {
		m.checkConflict(state.proposal.Vote, proposal.Vote)
		return false
	}
	state.proposal = &proposal
	return true
}

// ClaimProposal is called by the proposer of the current round when CanPropose is true. It returns
// the ballot to sign for the valid value (line 16), or for newBlock if GetValidQuorum is nil (line 18).
func (m *Machine) ClaimProposal(newBlock chain.Hash) chain.Ballot {
	m.hasProposed = true
	ballot := chain.Ballot{
		Step:       chain.StepPropose,
		Height:     m.height,
		Round:      m.round,
		BlockHash:  newBlock,
		ValidRound: chain.NoRound,
	}
	if quorum := m.GetValidQuorum(); quorum != nil {
		ballot.BlockHash, ballot.ValidRound = quorum.BlockHash, quorum.Round
	}
	return ballot
}

// CanPropose reports whether this validator, if it is the round's proposer, has yet to propose.
func (m *Machine) CanPropose() bool {
	return m.canVote() && m.step == chain.StepPropose && !m.hasProposed
}

// GetValidQuorum returns validValue and validRound (lines 42-43): the highest prevote quorum of an
// earlier round whose block is valid, or nil.
func (m *Machine) GetValidQuorum() *chain.Certificate {
	for _, quorum := range m.blockQuorums {
		if quorum.Round < m.round && m.getValidity(quorum.BlockHash) == Valid {
			return quorum
		}
	}
	return nil
}

// HandleTimeout handles an expired timeout. The caller may report one early, even on an inactive height, when it
// knows that the awaited proposal or quorum will not come.
func (m *Machine) HandleTimeout(round int32, step chain.Step) {
	switch {
	case round != m.round || m.isDecided:
	case step == chain.StepPropose && m.step == chain.StepPropose && m.canVote(): // Line 57.
		m.prevote(chain.Hash{})
	case step == chain.StepPrevote && !m.isActive && !m.canPrecommitNilEarly():
		m.isScheduled[step] = false // The timeout starts again on activation.
	case step == chain.StepPrevote && m.step == chain.StepPrevote && m.canVote(): // Line 61.
		m.precommit(nil)
	case step == chain.StepPrecommit && m.isActive && m.round < chain.MaxRound: // Line 65.
		m.startRound(m.round + 1)
	}
}

// Advance applies every enabled rule and returns the resulting actions.
func (m *Machine) Advance() []Action {
	for !m.isDecided && m.applyRule() {
	}
	actions := m.actions
	m.actions = nil
	return actions
}

// applyRule applies the first enabled rule and reports whether there was one.
func (m *Machine) applyRule() bool {
	current := m.getRound(m.round)
	if !m.isActive {
		return m.applyEarlyRoundChange(current) || m.applyProposeStep(current) || m.applyChainedPrecommit(current) ||
			m.canPrecommitNilEarly() && m.applyPrevoteStep(current)
	}
	if certificate := m.commitCertificate; certificate != nil &&
		m.getValidity(certificate.BlockHash) == Valid { // Line 49.
		m.isDecided = true
		m.actions = append(m.actions, Decide{certificate})
		return true
	}
	if round := m.findSkipRound(); round > m.round { // Line 55.
		m.startRound(round)
		return true
	}
	if current.precommits.hasNilQuorum() && (current.prevotes.hasNilQuorum() || m.round < ShortcutRoundCount) &&
		m.round < chain.MaxRound {
		// No block can be decided in this round. In later rounds the timeout of line 47 still runs
		// unless nobody can have locked, since it lets the next proposer learn of a lock.
		m.startRound(m.round + 1)
		return true
	}
	if m.isEndedByAbstentions(current) {
		m.startRound(m.round + 1)
		return true
	}
	return m.applyProposeStep(current) || m.applyPrevoteStep(current) ||
		m.hasPassed(&current.precommits) && m.scheduleOnce(chain.StepPrecommit) // Line 47.
}

func (m *Machine) applyProposeStep(current *roundState) bool {
	if m.step != chain.StepPropose || !m.canVote() {
		return false
	}
	proposal, quorum := current.proposal, current.prevotes.quorum
	switch {
	case quorum != nil && (quorum.BlockHash.IsZero() || m.getValidity(quorum.BlockHash) == Valid):
		// The round's prevote quorum exists already. Joining it changes no outcome, and spares a
		// validator that missed the proposal the propose timeout.
		m.prevote(quorum.BlockHash)
	case proposal == nil || m.getValidity(proposal.BlockHash) == Unknown:
		return m.isActive && m.scheduleOnce(chain.StepPropose) // Line 21.
	case m.getValidity(proposal.BlockHash) == Valid && m.isAcceptable(proposal):
		m.prevote(proposal.BlockHash) // Lines 24 and 30.
	default:
		m.prevote(chain.Hash{}) // Lines 26 and 32.
	}
	return true
}

// isAcceptable is the locking rule.
func (m *Machine) isAcceptable(proposal *Proposal) bool {
	if m.lock != nil && m.lock.BlockHash == proposal.BlockHash {
		return true
	}
	if proposal.ValidRound == chain.NoRound {
		return m.lock == nil && proposal.IsTimely // Line 23.
	}
	return m.lock == nil || m.lock.Round <= proposal.ValidRound // Line 29.
}

func (m *Machine) applyPrevoteStep(current *roundState) bool {
	if m.step != chain.StepPrevote || !m.canVote() {
		return false
	}
	quorum := current.prevotes.quorum
	switch {
	case current.prevotes.hasNilQuorum(): // Line 44.
		m.precommit(nil)
	case quorum != nil && m.getValidity(quorum.BlockHash) == Valid: // Line 36.
		m.precommit(quorum)
	case quorum != nil && m.getValidity(quorum.BlockHash) == Invalid:
		// Early prevotes reached a quorum on a block whose parent then lost.
		m.precommit(nil)
	default:
		return m.hasPassed(&current.prevotes) && m.scheduleOnce(chain.StepPrevote) // Line 34.
	}
	return true
}

func (m *Machine) canVote() bool {
	return m.isSigning && !m.isDecided && m.round >= m.firstRound && (m.isActive || m.round <= m.getLastEarlyRound())
}

func (m *Machine) startRound(round int32) { // Line 11.
	m.step, m.hasProposed, m.hasAbstained = chain.StepPropose, false, false
	clear(m.isScheduled[:])
	m.setRound(round)
}

func (m *Machine) scheduleOnce(step chain.Step) bool {
	if m.isScheduled[step] {
		return false
	}
	m.isScheduled[step] = true
	m.actions = append(m.actions, ScheduleTimeout{m.round, step})
	return true
}

func (m *Machine) prevote(blockHash chain.Hash) {
	m.step = chain.StepPrevote
	m.actions = append(
		m.actions,
		Sign{Ballot: chain.Ballot{Step: m.step, Height: m.height, Round: m.round, BlockHash: blockHash}},
	)
}

// precommit locks on the block of quorum (lines 38-41), or precommits nil if quorum is nil.
func (m *Machine) precommit(quorum *chain.Certificate) {
	m.step = chain.StepPrecommit
	ballot := chain.Ballot{Step: m.step, Height: m.height, Round: m.round}
	if quorum != nil {
		m.lock, ballot.BlockHash = quorum, quorum.BlockHash
	}
	m.actions = append(m.actions, Sign{Ballot: ballot, Quorum: quorum})
}
