package fork

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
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
	// retired keys.
	isWitness bool
}

// Detector finds a fork in three ways: a certified block does not extend the tip; a new connection shows that a
// peer holds another block at this validator's height, which needs no further commit and precedes any snapshot;
// or a peer sends evidence. Protocol 1 has no messages for the last two. With each peer on another branch it then
// searches for the first height at which the branches differ.
type Detector struct {
	*Log
	// CertifyAncestor is ancestry.CertifyBlock for the committed state. It must be set before a gap under protocol 5.
	CertifyAncestor func(height uint64) (*chain.Certificate, error)

	env      *component.Environment
	blockLog *blocklog.Store
	peers    map[string]*peerState
	// refusingPeers holds the validators without a session that have sent a frame with their refusal of one.
	refusingPeers map[string]*refusingPeer

	nextBroadcast time.Duration
	// nextTipTime and greetingCount pace RepeatTip, and select its peer.
	nextTipTime   time.Duration
	greetingCount int
	gapProber     gapProber
	// gapConfirmations determines GetUnconfirmedHeight.
	gapConfirmations   gapConfirmations
	isCheckingAncestry bool
	nextAncestryCheck  time.Duration
	// missingProofCount counts the checks of the unconfirmed gaps that have found no ancestry proof.
	missingProofCount int
	// isSearching is set once a peer has claimed another block.
	isSearching bool
	announced   announcedResolutions
	// anonymous holds the budgets of all senders that are not peers.
	anonymous *peers.Peer
}

// NewDetector returns a detector that compares peers' blocks with blockLog.
func NewDetector(env *component.Environment, log *Log, blockLog *blocklog.Store) *Detector {
	d := &Detector{
		Log: log, env: env, blockLog: blockLog, peers: map[string]*peerState{},
		refusingPeers: map[string]*refusingPeer{}, anonymous: peers.NewDetachedPeer(env, "unknown dialer"),
	}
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

// RecordConflict takes the tip, and a verified commit of the next height that does not extend it.
func (d *Detector) RecordConflict(view component.View, tip, child chain.Commit) {
	d.recordFork(view, &wire.Fork{First: tip, Second: child})
}

func (d *Detector) needsFork(evidence *wire.Fork) bool {
	return d.NeedsEvidence(evidence.First.Header.Height) && d.NeedsEvidence(evidence.GetLastHeight())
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
	return d.evidence != nil || d.isSearching
}

// Advance sends the evidence and the probes that are due.
func (d *Detector) Advance(view component.View, table *peers.Table) {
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
		if state := d.peers[p.Name]; state != nil && state.conflictHeight > 0 {
			d.isSearching = true
			if view.Now >= state.nextProbe {
				d.sendProbe(p.Name, state.planProbe(view.Now, table.GetRoundTrip(view, p)))
			}
			d.env.WakeAt(state.nextProbe)
		}
	}
}

func (d *Detector) sendEvidence(view component.View, p *peers.Peer) {
	if d.evidence == nil {
		return
	}
	d.env.SendControl(p.Name, d.evidence)
	if d.firstEvidence != d.evidence {
		d.env.SendControl(p.Name, d.firstEvidence)
	}
}

func (d *Detector) sendProbe(name string, height uint64) {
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

// HandleConnect sends a new peer the evidence, and the applied block for comparison.
func (d *Detector) HandleConnect(view component.View, p *peers.Peer, appliedHash chain.Hash) {
	d.sendEvidence(view, p)
	isDue := view.Epoch.Parameters.GetProtocol().HasFaultMessages || d.GetSummary() != nil
	if isDue && view.AppliedHeight > 0 {
		d.env.SendControl(p.Name, &wire.Tip{Height: view.AppliedHeight, BlockHash: appliedHash})
	}
}

// RepeatTip greets one of connected again for each broadcastInterval without a block. A peer drops a greeting that
// exceeds its budget, and on two stalled branches nothing else shows the fork.
func (d *Detector) RepeatTip(view component.View, connected []*peers.Peer, appliedHash chain.Hash) {
	if len(connected) == 0 || view.Now < max(d.nextTipTime, view.ProgressAt+broadcastInterval) {
		return
	}
	d.HandleConnect(view, connected[d.greetingCount%len(connected)], appliedHash)
	d.nextTipTime = view.Now + broadcastInterval
	d.greetingCount++
}

// HandleTip sends the local commit at the peer's height if it is another block.
func (d *Detector) HandleTip(view component.View, sender *peers.Peer, tip *wire.Tip) {
	d.findConflict(view, sender, *tip, func(_ component.View, state *peerState, local chain.Commit) {
		d.env.SendControl(sender.Name, &wire.ConflictingCommit{Commit: local})
		d.startSearch(state, tip.Height, false)
	})
}

// HandleConflictingCommit takes the answer to a wire.Tip, which is a block of the sender's own chain.
func (d *Detector) HandleConflictingCommit(view component.View, sender *peers.Peer, other chain.Commit) {
	d.compareCommit(view, sender, other, true)
}

// compareCommit records a fork if the local chain has another block at the height of other.
func (d *Detector) compareCommit(view component.View, sender *peers.Peer, other chain.Commit, isOnSenderChain bool) {
	tip := wire.Tip{Height: other.Header.Height, BlockHash: other.Certificate.BlockHash}
	d.findConflict(view, sender, tip, func(view component.View, state *peerState, local chain.Commit) {
		evidence := &wire.Fork{First: local, Second: other}
		if isOnSenderChain {
			d.startSearch(state, tip.Height, isFirstDifference(evidence))
		}
		// If a branch has changed its validators, the search continues to a height whose epoch both share.
		if local.Header.EpochHash == other.Header.EpochHash {
			d.HandleEvidence(view, sender, evidence)
		}
	})
}

// HandleAnonymousCommit takes a commit from a sender that is not a peer.
func (d *Detector) HandleAnonymousCommit(view component.View, other chain.Commit) {
	d.compareCommit(view, d.anonymous, other, false)
}

// findConflict reads the block log off the validator's thread, and calls onConflict if it holds another block at
// the height of tip. A block that cannot be read proves nothing.
func (d *Detector) findConflict(view component.View, sender *peers.Peer, tip wire.Tip,
	onConflict func(component.View, *peerState, chain.Commit)) {
	if tip.Height > view.AppliedHeight || !sender.TryServe(view.Now, readCostBytes) {
		return
	}
	state := d.getPeerState(sender.Name)
	d.env.RunAsync(func() func(component.View) {
		certificate, err := d.blockLog.ReadCertificate(tip.Height)
		if err != nil || certificate.BlockHash == tip.BlockHash {
			return nil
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

// HandleEvidence records valid evidence. If it rests on retired keys, that takes witnesses with more than
// one third of the current stake, of which one is honest. Retired keys may always lower the height of a known fork.
func (d *Detector) HandleEvidence(view component.View, sender *peers.Peer, evidence *wire.Fork) {
	source := peers.Source{Peer: sender, IsFirstHand: true}
	if !d.needsFork(evidence) || source.IsRateLimited(view.Now) {
		return
	}
	local := Chain{
		Domain: d.env.GetIncarnation(), GetEpoch: view.Epochs.GetAt, Current: view.Epoch, Verifier: d.env.Verifier,
	}
	err := local.Verify(evidence)
	isAccepted := false
	if err == nil || errors.Is(err, ErrRetiredKeys) {
		d.getPeerState(sender.Name).isWitness = true
		witnessStake := d.sumWitnessStake(view.Epoch)
		isAccepted = err == nil || d.evidence != nil || view.Epoch.ExceedsOneThird(witnessStake)
	}
	if isAccepted {
		d.recordFork(view, evidence)
		return
	}
	source.ChargeUselessChecks(
		view.Now,
		len(evidence.First.Certificate.Signatures)+len(evidence.Second.Certificate.Signatures),
	)
	sender.RejectMessage(view.Now, err)
}

// reportFork logs the fork that stops the validator, if there is one.
func (d *Detector) reportFork() {
	if summary := d.GetSummary(); summary != nil {
		d.env.Emit(event.ForkDetected{Height: summary.Height, BlockHashes: summary.BlockHashes})
	}
}

// AddPeer records a new connection.
func (d *Detector) AddPeer(name string) {
	delete(d.refusingPeers, name)
	d.peers[name] = new(peerState)
}

// ForgetPeer records a lost connection.
func (d *Detector) ForgetPeer(name string) { delete(d.peers, name) }

// getPeerState returns the state of a connected or refusing peer, or else one that is not kept.
func (d *Detector) getPeerState(name string) *peerState {
	if refusing := d.refusingPeers[name]; refusing != nil {
		return &refusing.state
	}
	return cmp.Or(d.peers[name], new(peerState))
}

func (d *Detector) sumWitnessStake(epoch *chain.Epoch) (stake uint64) {
	for _, validator := range epoch.Validators {
		if d.getPeerState(validator.Name).isWitness {
			stake += validator.Stake
		}
	}
	return stake
}
