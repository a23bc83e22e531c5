package forwarding

import (
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/encoding/codec"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// maxHeldCommits of each peer wait for their epoch.
	maxHeldCommits = 32
	// epochCostBytes is the charge for an epoch change, about that of 120 validators.
	epochCostBytes = 16 << 10
	pollInterval   = 5 * time.Second
)

// heldCommit is encoded, so that it does not keep its frame in memory.
type heldCommit struct {
	sender  *peers.Peer
	encoded []byte
}

// epochTracker follows the epochs that are announced while the site gets no blocks.
type epochTracker struct {
	sender *sender
	// changes holds the verified changes after the epoch of the local tip, oldest first. Its arrays are never changed.
	changes       atomic.Pointer[[]chain.EpochChange]
	held          []heldCommit
	nextRequestAt time.Duration
	polledAt      time.Duration
}

func (t *epochTracker) listChanges() []chain.EpochChange {
	if changes := t.changes.Load(); changes != nil {
		return *changes
	}
	return nil
}

// getEpoch returns the latest known epoch that starts at or below height, but none before that of view.
func (t *epochTracker) getEpoch(view component.View, height uint64) *chain.Epoch {
	epoch := view.Epochs.GetAt(max(height, view.Height+1))
	for _, change := range t.listChanges() {
		if change.Epoch.Number > epoch.Number && change.Epoch.StartHeight <= height {
			epoch = change.Epoch
		}
	}
	return epoch
}

// findEpoch returns the epoch of header, or nil. It asks for the next change if header names an epoch that is unknown.
func (t *epochTracker) findEpoch(view component.View, header *chain.Header) *chain.Epoch {
	announced := t.getEpoch(view, header.Height+t.sender.env.PipelineDepth)
	if header.NextEpochHash != announced.GetHash() && header.Height > view.Height && view.Now >= t.nextRequestAt {
		// The header is not verified, so its sender does not choose the source.
		if t.requestChange(view) {
			t.nextRequestAt = view.Now + t.sender.getTimeout()
		}
	}
	if epoch := t.getEpoch(view, header.Height); header.EpochHash == epoch.GetHash() {
		return epoch
	}
	return nil
}

// requestChange asks a server for the change after the latest known epoch. It answers only if there is one.
func (t *epochTracker) requestChange(view component.View) (isSent bool) {
	source := t.sender.chooseCommitSource(view)
	if source == nil || source.Protocol < wire.ReadPeerProtocol {
		return false
	}
	t.sender.pacer.sendMessage(view, source, &wire.EpochRequest{AfterNumber: t.getEpoch(view, math.MaxUint64).Number})
	return true
}

// pollChange requests the next change every pollInterval while isIdle, which means that no forwarded commit would show
// it. A client that has learned of this validator's new key elsewhere sends nothing until the validator presents it.
func (t *epochTracker) pollChange(view component.View, isIdle bool) {
	if !isIdle {
		t.polledAt = view.Now
	} else if view.Now >= t.polledAt+pollInterval {
		t.polledAt = view.Now
		t.requestChange(view)
	}
}

// holdCommit keeps a commit of an unknown epoch.
func (t *epochTracker) holdCommit(sender *peers.Peer, commit chain.Commit) {
	var heldCount int
	t.held = slices.DeleteFunc(t.held, func(held heldCommit) bool {
		if held.sender == sender {
			heldCount++
		}
		return t.sender.peers.FindPeer(held.sender.Name) != held.sender
	})
	if heldCount < maxHeldCommits {
		t.held = append(t.held, heldCommit{sender, codec.Encode(commit)})
	}
}

// appendChange verifies the change to the epoch after the latest known one.
func (t *epochTracker) appendChange(view component.View, change chain.EpochChange) error {
	env := t.sender.env
	var later []*chain.Epoch
	for epoch := t.getEpoch(view, math.MaxUint64); epoch.Number > view.Epoch.Number; {
		later = append(later, epoch)
		epoch = t.getEpoch(view, epoch.StartHeight-1)
	}
	history := chain.NewEpochHistory(env.GetIncarnation(), view.Epoch)
	history.SetPipelineDepth(int(env.PipelineDepth))
	for _, epoch := range slices.Backward(later) {
		history.AppendTrusted(epoch)
	}
	if err := history.Append(change, env.Verifier); err != nil {
		return err
	}
	changes := slices.DeleteFunc(slices.Clone(t.listChanges()), func(earlier chain.EpochChange) bool {
		return earlier.Epoch.StartHeight <= view.AppliedHeight
	})
	t.changes.Store(new(append(changes, change)))
	t.nextRequestAt = view.Now
	return nil
}

// HandleEpoch takes an epoch change from a server or a neighbor, and then the commits that have waited for it.
func (f *Forwarder) HandleEpoch(view component.View, sender *peers.Peer, message *wire.EpochResponse) {
	t := f.commits.epochs
	if !f.IsNeeded() || message.Epoch.Number != t.getEpoch(view, math.MaxUint64).Number+1 ||
		sender.BatchChecks.IsSpent(view.Now) {
		return
	}
	if err := t.appendChange(view, message.EpochChange); err != nil {
		f.sender.rejectAnswer(view, sender, fmt.Errorf("forwarded epoch: %w", err))
		return
	}
	if mesh := f.peers.Mesh; mesh.IsRemote(sender) {
		mesh.SendToMatching(message, func(index, _ int) bool {
			p := mesh.FindMember(index)
			return !mesh.IsRemote(p) && p.Protocol >= wire.ReadPeerProtocol
		})
	}
	held := t.held
	t.held = nil
	for _, h := range held {
		if commit, err := codec.Decode(h.encoded, chain.ReadCommit); err == nil {
			f.HandleCommit(view, h.sender, commit)
		}
	}
}

// HandleEpochRequest sends the change after the epoch with afterNumber, if this validator has stored one.
func (s *Server) HandleEpochRequest(view component.View, sender *peers.Peer, afterNumber uint64) {
	if !s.admitRequest(view, sender, epochCostBytes) {
		return
	}
	if changes := s.blockLog.ListEpochChanges(afterNumber); len(changes) > 0 {
		s.pacer.sendMessage(view, sender, &wire.EpochResponse{EpochChange: changes[0]})
	}
}
