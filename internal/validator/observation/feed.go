// Package observation connects observers to validators. Feed is the validator's side, and Follower the observer's.
//
// An observer is a replica that runs only catch-up. Each validator of its site announces every applied height, and
// the observer downloads the block, verifies its certificate and executes it. See journal/decisions/clients/observers.md.
package observation

import (
	"fmt"
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Server answers requests for blocks and snapshots, within the sender's rate limits.
type Server interface {
	AnswerBlockRequest(view component.View, sender *peers.Peer, request *wire.BlocksRequest)
	AnswerSnapshotRequest(view component.View, sender *peers.Peer, request *wire.SnapshotRequest)
	AnswerPartRequest(view component.View, sender *peers.Peer, request *wire.PartRequest)
	AnswerTileRequest(view component.View, sender *peers.Peer, request *wire.TileRequest)
}

// Forks lets an observer find out that its blocks are of another branch.
type Forks interface {
	HandleTip(view component.View, sender *peers.Peer, tip *wire.Tip)
	HandleBlockHashRequest(view component.View, sender *peers.Peer, request *wire.BlockHashRequest)
}

// Feed serves a validator's observers. They are not in its peer table, so no relay, timeout, quorum or schedule
// depends on them, and no consensus message reaches them or is taken from them.
type Feed struct {
	// HandleBarrierRequest takes an observer's request for a read barrier. It must be set before the first frame.
	HandleBarrierRequest func(view component.View, sender *peers.Peer, request *wire.BarrierRequest)
	// HandleKeptBlocks takes an observer's answer to a request for the blocks of a restart record. It must be set too.
	HandleKeptBlocks func(view component.View, sender *peers.Peer, response *wire.BlocksResponse)

	env      *component.Environment
	server   Server
	blockLog peers.BlockLog
	forks    Forks

	connected []*peers.Peer
	// known keeps the rate limits across connections.
	known           map[string]*peers.Peer
	announcedHeight uint64
	nextAnnounceAt  time.Duration
}

// NewFeed returns a feed without observers.
func NewFeed(env *component.Environment, server Server, blockLog peers.BlockLog, forks Forks) *Feed {
	return &Feed{env: env, server: server, blockLog: blockLog, forks: forks, known: map[string]*peers.Peer{}}
}

// AddObserver records a new connection.
func (f *Feed) AddObserver(name string) {
	if f.known[name] == nil {
		f.known[name] = peers.NewDetachedPeer(f.env, name)
	}
	f.connected, f.nextAnnounceAt = append(f.connected, f.known[name]), 0
}

// RemoveObserver records a lost connection, if name is an observer's.
func (f *Feed) RemoveObserver(name string) {
	f.connected = slices.DeleteFunc(f.connected, func(p *peers.Peer) bool { return p.Name == name })
}

// CountObservers returns the number of connected observers.
func (f *Feed) CountObservers() int { return len(f.connected) }

// ListKeptSources returns the observers that offer blocks of the restart record above the tip. After a fork, an
// observer may have their only copy. No other block is downloaded from one.
func (f *Feed) ListKeptSources(view component.View) (sources []*peers.Peer) {
	for _, p := range f.connected {
		if p.Height > view.Height {
			sources = append(sources, p)
		}
	}
	return sources
}

// HandleFrame answers the requests in a frame, if name is a connected observer's.
func (f *Feed) HandleFrame(view component.View, name string, data []byte) {
	sender := f.known[name]
	if !slices.Contains(f.connected, sender) {
		return
	}
	frame, err := wire.DecodeFrame(data)
	if err != nil {
		sender.RejectMessage(view.Now, err)
		return
	}
	for _, message := range frame.Messages {
		switch message := message.(type) {
		case *wire.BlocksRequest:
			if !view.IsSuspended {
				f.server.AnswerBlockRequest(view, sender, message)
			}
		case *wire.SnapshotRequest:
			f.server.AnswerSnapshotRequest(view, sender, message)
		case *wire.PartRequest:
			f.server.AnswerPartRequest(view, sender, message)
		case *wire.TileRequest:
			f.server.AnswerTileRequest(view, sender, message)
		case *wire.BarrierRequest:
			f.HandleBarrierRequest(view, sender, message)
		case *wire.Tip:
			f.forks.HandleTip(view, sender, message)
		case *wire.BlockHashRequest:
			f.forks.HandleBlockHashRequest(view, sender, message)
		case *wire.Probe:
			sender.BaseHeight = message.BaseHeight
			sender.Height = min(frame.SenderHeight, f.env.GetIncarnation().GetKeptHeight())
		case *wire.BlocksResponse:
			if !view.IsSuspended && sender.Height > view.Height {
				f.HandleKeptBlocks(view, sender, message)
			}
		case *wire.ConflictingCommit, *wire.Fork: // Any replica may send these.
		default:
			sender.RejectMessage(view.Now, fmt.Errorf("an observer sent message type %d", message.GetType()))
		}
	}
}

// IsAnnouncementDue reports whether observers wait for a new applied height, or for the repetition of each tick.
func (f *Feed) IsAnnouncementDue(now time.Duration, appliedHeight uint64) bool {
	return len(f.connected) > 0 && (appliedHeight != f.announcedHeight || f.env.HasReached(now, f.nextAnnounceAt))
}

// AnnounceHeight sends a probe to each observer, in which IsStopping means that the validator is not ready.
func (f *Feed) AnnounceHeight(view component.View, isReady bool) {
	f.announcedHeight, f.nextAnnounceAt = view.AppliedHeight, view.Now+component.TickInterval
	baseHeight, _ := f.blockLog.GetRange()
	announcement := &wire.Probe{
		ClockMs: f.env.GetWallMs(), BaseHeight: baseHeight, FenceHeight: view.Fence, IsStopping: !isReady,
	}
	for _, observer := range f.connected {
		f.env.SendControl(observer.Name, announcement)
	}
	f.env.WakeAt(f.nextAnnounceAt)
}
