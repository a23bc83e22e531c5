package fork

import (
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/store"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// broadcastInterval separates the repetitions of evidence, which a peer that is behind may not verify at first.
	broadcastInterval = 3 * time.Second
	// readCostBytes is what the read of a block counts in a peer's budget.
	readCostBytes = 2 << 20
)

// peerState is what the present connection has shown of a peer's chain.
type peerState struct {
	search
	// isWitness means that the peer has sent valid evidence that does not stop this validator alone: it rests on
	// retired keys, or this validator may be the one on the abandoned branch.
	isWitness bool
	// acceptsResolutions means that the peer implements wire.Resolutions, and resolutions is its latest list.
	acceptsResolutions bool
	resolutions        []wire.Resolution
	// confirmation is the peer's resolution that Resolver.confirmResolution has confirmed, or zero.
	confirmation wire.Resolution
	// hasAbandonedBlock means that it has sent a block of a branch that a resolution has left.
	hasAbandonedBlock bool
	// abandonment is set, at an observer, if one of resolutions keeps another block than the local one.
	abandonment *Summary
	// confirmedEvidence is, at an observer, the evidence whose local block the peer has confirmed.
	confirmedEvidence *wire.Fork
	snapshotCheck     snapshotCheck
}

// Detector finds a fork in three ways: a certified block does not extend the tip; a new connection shows that a
// peer holds another block at this validator's height, which needs no further commit and precedes any snapshot;
// or a peer sends evidence. Protocol 1 has no messages for the last two. With each peer on another branch it then
// searches for the first height at which the branches differ.
type Detector struct {
	*Resolver
	nextBroadcast time.Duration
	// nextGreeting and greetingCount pace RepeatGreeting, and select its peer.
	nextGreeting  time.Duration
	greetingCount int
	gapProber     gapProber
	// gapConfirmations determines GetUnconfirmedHeight.
	gapConfirmations gapConfirmations
	// isSearching is set once a peer has claimed another block.
	isSearching bool
	// anonymous holds the budgets of all senders that are not peers.
	anonymous *peers.Peer
}

// NewDetector returns a detector that compares peers' blocks with blockLog.
func NewDetector(env *component.Environment, log *Log, blockLog *store.Store) *Detector {
	d := &Detector{Resolver: newResolver(env, log, blockLog), anonymous: peers.NewDetachedPeer(env, "unknown dialer")}
	d.gapConfirmations.confirmed = d.loadConfirmedGaps()
	d.reportFork()
	return d
}

// DescribeFork returns GetSummary with the local block.
func (d *Detector) DescribeFork() *Summary {
	if d.summary != nil && d.summary.LocalBlock.IsZero() { // The block may still have been on its way to the disk.
		if certificate, err := d.blockLog.ReadCertificate(d.summary.Height); err == nil {
			d.summary = new(*d.summary)
			d.summary.LocalBlock = certificate.BlockHash
		}
	}
	return d.GetSummary()
}

// DescribeUnconfirmedRemoval returns the fork to report, or nil, at a node whose ledger has removed its firm. Members
// disconnect a firm that their branch has removed. So the fork is reported while a follower is connected and has not
// confirmed the ledger's branch. The node is not stopped, since the kept branch may have readmitted the firm.
func (d *Detector) DescribeUnconfirmedRemoval() *Summary {
	for _, state := range d.peers {
		if d.unannouncedHeight > 0 && d.isFollower(state) {
			return newUnknownBranch(d.unannouncedHeight, d.keptBlocks[d.unannouncedHeight])
		}
	}
	return nil
}

// RecordConflict takes the tip, and a verified commit of the next height that does not extend it and for which
// IsResolvedBlock is false.
func (d *Detector) RecordConflict(view component.View, tip, child chain.Commit) {
	d.recordFork(view, &wire.Fork{First: tip, Second: child})
}

// RecordResolvedBlock takes the sender of a block for which IsResolvedBlock is true. Only a search can tell the
// abandoned branch from a new fork of the kept one.
func (d *Detector) RecordResolvedBlock(view component.View, name string) {
	if state := d.peers[name]; state != nil {
		state.hasAbandonedBlock = true
		d.startSearch(state, view.AppliedHeight, false)
	}
}

func (d *Detector) needsFork(evidence *wire.Fork) bool {
	return d.NeedsEvidence(evidence.First.Header.Height) && d.NeedsEvidence(evidence.Second.Header.Height)
}

func (d *Detector) recordFork(view component.View, evidence *wire.Fork) {
	if !d.needsFork(evidence) {
		return
	}
	if err := d.Record(evidence); err != nil {
		d.env.RecordFailure(
			fmt.Errorf("save the evidence of a fork at height %d: %w", evidence.First.Header.Height, err),
		)
		return
	}
	d.nextBroadcast = min(d.nextBroadcast, view.Now+component.TickInterval)
	d.reportFork()
}

// HasWork reports whether Advance may have anything to do, which on a chain that has never forked it has not.
func (d *Detector) HasWork() bool {
	return d.evidence != nil || d.isSearching || len(d.resolutions) > 0
}

// Advance sends the evidence, the resolutions and the probes that are due.
func (d *Detector) Advance(view component.View, table *peers.Table) {
	d.advanceResolutions(view, table)
	if d.evidence != nil && view.Now >= d.nextBroadcast {
		d.nextBroadcast = view.Now + broadcastInterval
		for _, p := range table.ListPeers() {
			d.sendEvidence(view, p)
		}
	}
	if !d.isSearching {
		return
	}
	d.isSearching = false
	for _, p := range table.ListPeers() {
		if state := d.peers[p.Name]; state != nil && state.conflictHeight > 0 && acceptsForkMessages(view, p) {
			d.isSearching = true
			if view.Now >= state.nextProbe {
				d.sendProbe(p.Name, state.planProbe(view.Now, table.GetRoundTrip(view, p)))
			}
			d.env.WakeAt(state.nextProbe)
		}
	}
}

// acceptsForkMessages reports whether p can decode the messages of this package. Under protocol 1 they are sent only
// once a conflict is known.
func acceptsForkMessages(view component.View, p *peers.Peer) bool {
	return view.Epoch.Parameters.GetProtocol().HasFaultMessages || !p.IsLegacy
}

func (d *Detector) sendEvidence(view component.View, p *peers.Peer) {
	if d.evidence == nil || !acceptsForkMessages(view, p) {
		return
	}
	d.env.SendControl(p.Name, d.evidence)
	if d.firstEvidence != d.evidence {
		d.env.SendControl(p.Name, d.firstEvidence)
	}
	if d.siteResolution != nil {
		d.env.SendControl(p.Name, d.buildEvidenceTip())
	}
}

func (d *Detector) sendProbe(name string, height uint64) {
	if d.ListUnlinkedRanges().ContainsHeight(height) { // The peer may take it for a confirmation.
		return
	}
	d.env.RunAsync(func() func(component.View) {
		certificate, err := d.blockLog.ReadCertificate(height)
		if err != nil {
			return nil
		}
		return func(component.View) {
			d.env.SendControl(name, &wire.Tip{Height: height, BlockHash: certificate.BlockHash})
		}
	})
}

func (d *Detector) startSearch(state *peerState, height uint64, isFirstDifference bool) {
	if height > 0 {
		state.recordConflict(height, isFirstDifference)
		d.isSearching = true
	}
}

// GreetPeer sends a new peer the evidence, and the applied block for comparison.
func (d *Detector) GreetPeer(view component.View, p *peers.Peer, appliedHash chain.Hash) {
	d.sendEvidence(view, p)
	isDue := view.Epoch.Parameters.GetProtocol().HasFaultMessages || d.GetSummary() != nil
	if isDue && acceptsForkMessages(view, p) && view.AppliedHeight > 0 {
		d.env.SendControl(p.Name, &wire.Tip{Height: view.AppliedHeight, BlockHash: appliedHash})
	}
}

// RepeatGreeting greets one of connected again for each broadcastInterval without a block. A peer drops a greeting that
// exceeds its budget, and on two stalled branches nothing else shows the fork.
func (d *Detector) RepeatGreeting(view component.View, connected []*peers.Peer, appliedHash chain.Hash) {
	if len(connected) == 0 || view.Now < max(d.nextGreeting, view.ProgressAt+broadcastInterval) {
		return
	}
	d.GreetPeer(view, connected[d.greetingCount%len(connected)], appliedHash)
	d.nextGreeting = view.Now + broadcastInterval
	d.greetingCount++
}

// HandleTip sends the local commit at the peer's height if it is another block.
func (d *Detector) HandleTip(view component.View, sender *peers.Peer, tip *wire.Tip) {
	d.findConflict(view, sender, *tip, func(_ component.View, state *peerState, local chain.Commit) {
		d.env.SendControl(sender.Name, &wire.ConflictingCommit{Commit: local})
		d.startSearch(state, tip.Height, false)
	}, func(view component.View) {
		if !d.ListUnlinkedRanges().ContainsHeight(tip.Height) {
			d.confirmBranch(view, sender, tip)
		}
	})
}

// HandleConflictingCommit takes the answer to a wire.Tip, which is a block of the sender's own chain.
func (d *Detector) HandleConflictingCommit(view component.View, sender *peers.Peer, other chain.Commit) {
	d.compareCommit(view, sender, other, true)
}

// compareCommit records a fork if the local chain has another block at the height of other, and no resolution explains
// that.
func (d *Detector) compareCommit(view component.View, sender *peers.Peer, other chain.Commit, isOnSenderChain bool) {
	tip := wire.Tip{Height: other.Header.Height, BlockHash: other.Certificate.BlockHash}
	d.findConflict(view, sender, tip, func(view component.View, state *peerState, local chain.Commit) {
		evidence := &wire.Fork{First: local, Second: other}
		// The abandoned branch has another parent than the kept one at every height above that of the resolution.
		_, isKeptHeight := d.keptBlocks[tip.Height]
		isResolved := d.isResolvedHeight(tip.Height, state) && (isKeptHeight || !isFirstDifference(evidence))
		if isOnSenderChain {
			d.startSearch(state, tip.Height, isFirstDifference(evidence))
			state.hasAbandonedBlock = state.hasAbandonedBlock || isResolved
		}
		if isOnSenderChain && isKeptHeight && !state.acceptsResolutions { // Only evidence stops an earlier release.
			d.env.SendControl(sender.Name, &wire.Fork{First: other, Second: local})
		}
		// If a branch has changed its validators, the search continues to a height whose epoch both share.
		isSameEpoch := local.Header.EpochHash == other.Header.EpochHash
		if isSameEpoch && (!isResolved || isOnSenderChain && d.isFollower(state)) {
			d.verifyEvidence(view, sender, evidence, isResolved)
		}
	}, nil)
}

// HandleAnonymousCommit takes a commit from a sender that is not a peer.
func (d *Detector) HandleAnonymousCommit(view component.View, other chain.Commit) {
	if !d.lacksSiteResolution(d.anonymous.Name) {
		d.compareCommit(view, d.anonymous, other, false)
	}
}

// findConflict reads the block log off the validator's thread, and calls onConflict if it holds another block at
// the height of tip, or else onAgreement, which may be nil. A block that cannot be read proves nothing.
func (d *Detector) findConflict(view component.View, sender *peers.Peer, tip wire.Tip,
	onConflict func(component.View, *peerState, chain.Commit), onAgreement func(component.View)) {
	if tip.Height > view.AppliedHeight || !sender.TryServe(view.Now, readCostBytes) {
		return
	}
	state := d.getPeerState(sender.Name)
	if len(d.resolutions) == 0 {
		onAgreement = nil // It has no effect then, and a completion costs a turn of the validator's thread.
	}
	d.env.RunAsync(func() func(component.View) {
		certificate, err := d.blockLog.ReadCertificate(tip.Height)
		if err != nil {
			return nil
		} else if certificate.BlockHash == tip.BlockHash {
			return onAgreement
		}
		block, err := d.blockLog.ReadBlock(tip.Height)
		if err != nil {
			return nil
		}
		return func(view component.View) {
			onConflict(view, state, chain.Commit{Header: block.Header, Certificate: certificate})
		}
	})
}

// HandleEvidence verifies and records a peer's evidence. Where both blocks may be of an abandoned branch, only a
// conflict with the local chain counts.
func (d *Detector) HandleEvidence(view component.View, sender *peers.Peer, evidence *wire.Fork) {
	switch {
	case !d.needsFork(evidence):
	case d.isResolvedHeight(evidence.First.Header.Height, d.getPeerState(sender.Name)):
		d.compareCommit(view, sender, evidence.First, false)
		d.compareCommit(view, sender, evidence.Second, false)
	default:
		d.verifyEvidence(view, sender, evidence, false)
	}
}

// verifyEvidence records valid evidence. If it isResolved or rests on retired keys, that takes witnesses with more than
// one third of the current stake, of which one is honest. Retired keys may always lower the height of a known fork.
func (d *Detector) verifyEvidence(view component.View, sender *peers.Peer, evidence *wire.Fork, isResolved bool) {
	source := peers.Source{Peer: sender, IsFirstHand: true}
	if !d.needsFork(evidence) || source.IsRateLimited(view.Now) {
		return
	}
	local := Chain{ID: d.env.ChainID, GetEpoch: view.Epochs.GetAt, Current: view.Epoch, Verifier: d.env.Verifier}
	err := local.Verify(evidence)
	isAccepted := false
	if err == nil || errors.Is(err, ErrRetiredKeys) {
		d.getPeerState(sender.Name).isWitness = true
		witnessStake := d.sumStake(view.Epoch, func(state *peerState) bool { return state.isWitness })
		isAccepted = !isResolved && (err == nil || d.evidence != nil) || view.Epoch.ExceedsOneThird(witnessStake)
	}
	if isAccepted {
		d.recordFork(view, evidence)
		return
	}
	if err == nil {
		err = fmt.Errorf("block %d: %w", evidence.Second.Header.Height, ErrAbandonedBranch)
	}
	source.ChargeUselessChecks(
		view.Now,
		len(evidence.First.Certificate.Signatures)+len(evidence.Second.Certificate.Signatures),
	)
	sender.RejectMessage(view.Now, err)
}
