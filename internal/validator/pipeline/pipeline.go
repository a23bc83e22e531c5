package pipeline

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/batches"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/consensus"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/proposers"
)

// Pipeline is the heights in flight.
type Pipeline struct {
	env     *component.Environment
	peers   *peers.Table
	heights window
	future  futureQueue

	assembler     assembler
	proposer      proposer
	fetcher       fetcher
	siteFetcher   siteFetcher
	retransmitter retransmitter
	timekeeper    *timekeeper
	evidence      *evidencePool
	selector      *proposers.Selector
	watcher       *turnWatcher
	authenticator *authenticator
	needsTurn     bool
}

// Step is the result of one turn of a height.
type Step struct {
	// Unsigned holds the votes and the proposal to sign, in order.
	Unsigned []component.OwnMessage
	// Decision, if not nil, ends the active height. The caller appends it and calls MoveWindow.
	Decision *commitlog.Decision
	// Conflict, if not nil, is a certified block of the active height that does not extend the tip.
	Conflict *chain.Commit
	// OwnVotes holds verified votes from peers that may be by this firm's key.
	OwnVotes []chain.Vote
	// HasChanged means that another turn may make further progress.
	HasChanged bool
}

// New returns a pipeline without heights. Call MoveWindow before any other method.
func New(
	env *component.Environment, table *peers.Table, log *commitlog.Log, pool *batches.Pool,
	selector *proposers.Selector, options Options,
) *Pipeline {
	p := &Pipeline{
		env: env, peers: table, selector: selector, future: futureQueue{bytesByPeer: map[*peers.Peer]int{}},
		assembler: assembler{env, log, pool}, fetcher: fetcher{env: env, peers: table, pool: pool},
		retransmitter: retransmitter{env: env, peers: table, selector: selector}, authenticator: newAuthenticator(env),
		timekeeper:  &timekeeper{env: env, peers: table, policy: timingPolicy{options: options}},
		siteFetcher: siteFetcher{env: env, peers: table, operationBytes: initialOperationBytes},
		evidence:    &evidencePool{env: env, mesh: table.Mesh, ledger: log.Ledger},
	}
	p.proposer = proposer{
		assembler: p.assembler, peers: table, timekeeper: p.timekeeper, evidence: p.evidence, selector: selector,
	}
	p.watcher = &turnWatcher{assembler: p.assembler, peers: table, timekeeper: p.timekeeper, selector: selector}
	return p
}

// MoveWindow opens the heights that follow the tip of view, and activates the lowest. locks are the
// signing log's locks at the heights that it opens. The result is the messages that were queued for those heights.
func (p *Pipeline) MoveWindow(view component.View, locks []*chain.Certificate) []FutureMessage {
	for uint64(len(p.heights)) < p.env.PipelineDepth {
		height := view.Height + uint64(len(p.heights)) + 1
		p.heights = append(p.heights, newHeightState(p.env, view, height, p.assembler.log.ListRecentHeaders()))
	}
	p.authenticator.forgetHeights(view)
	p.needsTurn = true
	for _, lock := range locks {
		p.heights.findHeight(lock.Height).machine.AddQuorum(lock)
	}
	p.heights.getActive().machine.Activate()
	return p.future.takeMessages(p.heights.getLast().height)
}

// ForgetPeer drops the queued messages of a peer that has disconnected.
func (p *Pipeline) ForgetPeer(peer *peers.Peer) { p.future.forgetPeer(peer) }

// ApplySigningChange starts or stops voting at a height. It returns the logged votes to send again,
// since the process may have ended before they left. A proposal is not repeated without its manifest.
func (p *Pipeline) ApplySigningChange(change component.SigningChange) (repeated []chain.Vote) {
	state := p.heights.findHeight(change.Height)
	wasSigning := state.isSigning
	if state.isSigning = change.IsSigning; !change.IsSigning {
		state.machine.DisableSigning()
		clear(state.sentVotes[:])
		return nil
	}
	if state.machine.SetRoundFence(change.FirstRound, change.AbstainedRounds); wasSigning {
		return nil
	}
	state.lockHeader = change.LockHeader
	state.machine.EnableSigning(change.LoggedVotes, change.Lock)
	return slices.DeleteFunc(slices.Clone(change.LoggedVotes), func(vote chain.Vote) bool {
		return vote.Step == chain.StepPropose || vote.Round < state.machine.GetRound()-1
	})
}

// AdvanceHeight gives one turn to a height in flight.
func (p *Pipeline) AdvanceHeight(view component.View, height uint64) (step Step) {
	state := p.heights.findHeight(height)
	if state.isActive(view) {
		p.timekeeper.limiter.updateLink(view.Now, p.peers.Mesh.GetAwaitedRoundTrip(), len(view.Epoch.Sites)-1)
		p.assembler.pool.Limit = p.timekeeper.getBlockLimit()
	}
	step.Conflict = p.updateCandidates(view, state)
	p.heights.updateOrphans(state, p.assembler.log.GetTip().Hash)
	p.heights.applyChainingRules(state, p.assembler.log.GetTip().Hash)
	p.recordDueTime(view, state)
	p.watcher.watchTurn(view, p.heights, state)
	p.timekeeper.expireTimers(view, state)
	round := state.machine.GetRound()
	var certificate *chain.Certificate
	for _, action := range state.machine.Advance() {
		switch action := action.(type) {
		case consensus.Sign:
			step.Unsigned = append(step.Unsigned, p.prepareVote(view.Now, state, action))
		case consensus.ScheduleTimeout:
			state.timers[action.Step] = stepTimer{isSet: true, round: action.Round}
			step.HasChanged = true
		case consensus.Decide:
			certificate = action.Certificate
		case consensus.ReportEvidence:
			evidence := action.Evidence
			if p.evidence.reportEvidence(evidence) {
				step.OwnVotes = append(step.OwnVotes, evidence.First, evidence.Second)
			}
			p.selector.Penalties.RecordOutcome(view, state.getName(evidence.First.Validator), proposers.OutcomeFaulty)
		}
	}
	step.Unsigned = append(step.Unsigned, claimAbstention(view, p.peers, p.heights, state)...)
	if certificate != nil {
		step.Decision = p.decideHeight(view, state, certificate)
	} else if proposal := p.proposer.proposeIfDue(view, p.heights, state); proposal != nil {
		step.Unsigned = append(step.Unsigned, component.OwnMessage{Vote: proposal.Vote, Proposal: proposal})
		step.HasChanged = true
	}
	step.HasChanged = step.HasChanged || round != state.machine.GetRound()
	return step
}

// NeedsTurn reports whether a height waits for batches, or has since FinishTurn received a proposal, or votes on which
// it may act.
func (p *Pipeline) NeedsTurn() bool { return p.needsTurn }

// FinishTurn follows a turn of every height.
func (p *Pipeline) FinishTurn(view component.View) component.Turn {
	p.selector.Advance(view)
	for _, state := range p.heights {
		p.assembler.advanceOrder(p.heights, state)
	}
	p.advanceSiteFetcher(view)
	p.needsTurn = slices.ContainsFunc(p.heights, (*heightState).isWaitingForBatches)
	turn := p.retransmitter.retransmitIfStalled(view, p.heights)
	turn.UpcomingProposers = p.proposer.updateUpcomingProposers(view, p.heights)
	return turn
}

// advanceSiteFetcher fetches the blocks of all heights in a slow site that the quorum needs.
func (p *Pipeline) advanceSiteFetcher(view component.View) {
	if !p.peers.Mesh.IsOwnSiteNeeded() || view.Self == component.NoValidator {
		p.siteFetcher.siteFetchState = siteFetchState{}
		return
	}
	var incomplete []*candidate
	for _, state := range p.heights {
		for _, c := range state.candidates {
			if c.isIncomplete && !state.isAbandoned(c) {
				incomplete = append(incomplete, c)
			}
		}
	}
	rate := p.timekeeper.limiter.estimateRate(p.env.PipelineDepth)
	for _, c := range p.siteFetcher.fetchCandidates(view, incomplete, rate) {
		p.fetcher.fetchCandidate(view, p.heights.findHeight(c.Height), c)
	}
}

// updateCandidates keeps the candidates that the machine may need, and completes and validates them.
func (p *Pipeline) updateCandidates(view component.View, state *heightState) (conflict *chain.Commit) {
	var buffer [8]chain.Hash // It spares each turn of each height its allocations.
	hashes := state.machine.AppendBlockHashes(buffer[:0])
	kept := append(append(hashes, state.unsentProposal), state.prevotedHashes...)
	for _, proposal := range state.proposals { // They include those that a higher rank has replaced.
		kept = append(kept, proposal.Vote.BlockHash)
	}
	p.assembler.keepCandidates(state, kept...)
	for _, hash := range hashes {
		p.assembler.getCandidate(view.Now, state, hash)
	}
	for _, c := range state.candidates {
		if c.ResolveCompactBlock(c.fetch.attemptCount > maxCompactFetches) {
			p.assembler.recordArrival(view.Now, c, c.Manifest.Header)
		}
		p.fetcher.serveWaiters(view.Now, c)
		c.validity = p.assembler.validateCandidate(view, p.heights, c, p.assembler.log.StartExecution)
		c.isIncomplete = c.validity == consensus.Unknown && c.block == nil && slices.Contains(hashes, c.Hash)
		if c.isIncomplete && !p.peers.Mesh.IsOwnSiteNeeded() {
			p.fetcher.fetchCandidate(view, state, c)
		}
	}
	if certificate := state.machine.GetCommitCertificate(); certificate != nil && state.isActive(view) {
		if c := state.findCandidate(certificate.BlockHash); c.validity == consensus.Invalid {
			return p.rejectCertified(c, certificate)
		}
	}
	return nil
}

// recordDueTime notes when the active height's block became due.
func (p *Pipeline) recordDueTime(view component.View, state *heightState) {
	if !state.isActive(view) {
		return
	}
	hasWork := func() bool {
		return len(state.candidates) > 0 ||
			p.assembler.hasWork(p.assembler.log.GetTip(), view.TimeMs, buildEligibility(view.TimeMs, nil))
	}
	if !state.dueAt.IsSet() && p.timekeeper.isBlockDue(view.Now, state, p.assembler.log.GetTip(), hasWork) {
		state.dueAt.Set(view.Now)
	}
}

func (p *Pipeline) prepareVote(now time.Duration, state *heightState, action consensus.Sign) component.OwnMessage {
	message := component.OwnMessage{Vote: chain.Vote{Ballot: action.Ballot}, Lock: action.Quorum}
	if action.Ballot.Step == chain.StepPrevote && !action.Ballot.BlockHash.IsZero() {
		message.DataSequence = p.assembler.keepPrevotedBlock(state, action.Ballot)
	}
	if action.Quorum != nil {
		c := state.findCandidate(action.Ballot.BlockHash)
		// Release 0.1.0 must be able to read the log of protocol 1.
		if state.epoch.Parameters.GetProtocol().ChainsPrecommits {
			message.LockHeader = c.block.Header
		}
		message.DataSequence = p.assembler.log.SaveBlock(c.block)
		c.precommittedAt.Set(now)
	}
	return message
}

// decideHeight ends the active height with the certificate that its machine has counted. The result is nil if that
// certificate is invalid, which only a local fault can cause and which ends the validator.
func (p *Pipeline) decideHeight(
	view component.View, state *heightState, certificate *chain.Certificate,
) *commitlog.Decision {
	c := state.findCandidate(certificate.BlockHash)
	commit := chain.Commit{Header: c.block.Header, Certificate: certificate}
	verified, err := chain.VerifyCommit(p.env.GetIncarnation(), state.epoch, commit, p.authenticator.votes)
	if err != nil {
		p.env.RecordFailure(fmt.Errorf("verify the precommits counted at height %d: %w", state.height, err))
		return nil
	}
	p.observeDecision(view, state, certificate)
	decision := p.endActiveHeight(verified)
	decision.Delay = view.Now - c.ProposedAt
	return decision
}

// observeDecision learns from a height that consensus has decided.
func (p *Pipeline) observeDecision(view component.View, state *heightState, certificate *chain.Certificate) {
	c := state.findCandidate(certificate.BlockHash)
	p.env.Emit(describeDecision(view.Now, state, c, certificate.Round))
	p.timekeeper.observeDecision(view.Now, state, c, certificate.Round)
	p.siteFetcher.recordDecision(c.block, c.CountBytes())
	if state.epoch.Parameters.GetProtocol().HasRankedProposers {
		p.watcher.recordOutcomes(view, state, c, certificate.Round)
		return
	}
	// The proposers of the rounds before the decided block's have failed, except for one whose parent lost
	// and one who had too few voters.
	for round := range min(c.Manifest.Header.Round, consensus.FilteredRoundCount) {
		if state.machine.IsBlockedByAbstentions(round) {
			continue
		}
		if proposal := state.machine.GetProposal(round); proposal != nil {
			if failed := state.findCandidate(proposal.BlockHash); failed != nil && errors.Is(failed.Err, errParentLost) {
				continue
			}
		}
		p.peers.Participation.SuspendProposer(view.Now, state.schedule.GetProposer(round))
	}
}

func describeDecision(now time.Duration, state *heightState, c *candidate, decidedRound int32) event.HeightDecided {
	decided := event.HeightDecided{
		Height: state.height, Round: decidedRound, TimeMs: c.TimeMs, BatchBytes: c.CountBytes(),
		Proposer:         state.getName(c.block.Header.Proposer),
		Arrived:          c.arrivedAt.GetOr(now) - c.ProposedAt,
		Assembled:        c.assembledAt.GetOr(now) - c.ProposedAt,
		ExecutionStarted: c.job.StartedAt - c.ProposedAt,
		Executed:         c.executedAt.GetOr(now) - c.ProposedAt,
		Precommitted:     c.precommittedAt.GetOr(now) - c.ProposedAt,
		Decided:          now - c.ProposedAt,
	}
	if decidedRound > 0 {
		decided.FirstProposer = state.getName(state.schedule.GetProposer(0))
	}
	for round := max(0, decidedRound-2); round <= decidedRound; round++ {
		if state.machine.IsSplit(round) {
			decided.SplitRoundCount++
		}
	}
	return decided
}

// DecideCertified executes a downloaded child of the tip. Its verified certificate replaces the checks
// that its signers made, those of the batches' signatures included. An invalid block gives no decision.
// The ledger must be idle.
func (p *Pipeline) DecideCertified(view component.View, block *chain.Block, commit chain.VerifiedCommit) Step {
	certificate := commit.GetCertificate()
	c := p.assembler.getCandidate(view.Now, p.heights.getActive(), certificate.BlockHash)
	p.assembler.setBlock(view.Now, c, block)
	if p.assembler.validateCandidate(view, p.heights, c, p.assembler.log.RunExecution) == consensus.Invalid {
		return Step{Conflict: p.rejectCertified(c, certificate)}
	}
	if p.env.GetFailure() != nil {
		return Step{}
	}
	p.peers.Participation.SkipHeight(view)
	return Step{Decision: p.endActiveHeight(commit)}
}

// rejectCertified takes a certified block of the active height that is invalid here. It returns the block if its
// parent is not the tip, and otherwise ends the validator.
func (p *Pipeline) rejectCertified(c *candidate, certificate *chain.Certificate) (conflict *chain.Commit) {
	if errors.Is(c.Err, errParentLost) {
		return &chain.Commit{Header: c.Manifest.Header, Certificate: certificate}
	}
	p.env.RecordFailure(commitlog.NewDivergenceError(c.Height, c.Err))
	return nil
}

func (p *Pipeline) endActiveHeight(commit chain.VerifiedCommit) *commitlog.Decision {
	state := p.heights.getActive()
	certificate := commit.GetCertificate()
	c := state.findCandidate(certificate.BlockHash)
	c.job = nil // It would retain the parent.
	p.fetcher.decided = recent.Append(p.fetcher.decided, c, decidedCandidateCount)
	p.retransmitter.certificates = recent.Append(p.retransmitter.certificates, certificate, decidedCandidateCount)
	p.evidence.removeCommitted(c.block.Evidence)
	p.assembler.keepCandidates(state)
	if state.order != nil {
		p.assembler.pool.CloseAssembly(state.order.Assembly)
	}
	p.heights = slices.Delete(p.heights, 0, 1)
	return &commitlog.Decision{
		BlockReference: c.BlockReference, Block: c.block, Commit: commit, BatchBytes: c.CountBytes(),
	}
}
