package node

import (
	"math/rand/v2"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger"
	"github.com/wickerline/wickerline/internal/node/inbox"
	"github.com/wickerline/wickerline/internal/node/repair"
	"github.com/wickerline/wickerline/internal/node/transport"
	"github.com/wickerline/wickerline/internal/validator/commitlog"
)

// peerHandler passes the frames of the repair service to it, and all other events to the loop.
type peerHandler struct {
	*loop
	repair *repair.Service
}

// HandleFrame implements transport.Handler.
func (h peerHandler) HandleFrame(peer string, frame []byte) {
	switch isHandled, isUseful := h.repair.HandleFrame(peer, frame); {
	case !isHandled:
		h.loop.HandleFrame(peer, frame)
	case !isUseful:
		// The inbox limits the rate of a peer's frames, so it must count this one too.
		h.inputs.PushFromPeer(inbox.Input{Peer: peer, Frame: frame, Run: func() {}})
	}
}

// newRepairService may be called before the mesh and the replica exist; the service uses them only while it runs.
func (n *node) newRepairService() *repair.Service {
	storage := n.home.Config.Storage
	return repair.New(repair.Config{
		ChainID:              n.home.ChainID,
		Genesis:              n.home.Genesis,
		Verifier:             n.verifier,
		Logger:               n.log,
		IsArchive:            storage.Archive,
		ListPeers:            func() []string { return n.mesh.ListServicePeers() },
		IsNearby:             n.isInLocalSite,
		Send:                 func(peer string, frame []byte) { n.mesh.Send(peer, transport.LaneBulk, frame) },
		GetOldestTimeMs:      func() int64 { return n.computeOldestTimeMs(storage.BlockRetention.Duration) },
		GetPeersOldestTimeMs: func() int64 { return n.computeOldestTimeMs(0) },
		ExtendRetention: func(oldestTimeMs int64) (int64, bool) {
			nowMs := min(n.loop.getStatus().BlockTimeMs, time.Now().UnixMilli())
			return commitlog.ExtendRetention(n.loop.replica.GetStore(), oldestTimeMs, nowMs)
		},
		GetMountainRange: func() chain.MountainRange { return n.loop.replica.GetLedger().GetMountainRange() },
		IsAuthenticated:  func(peer string) bool { return n.mesh.IsAuthenticated(peer) },

		ScanIDSegments: func(onChecked func(int64, int64) bool) {
			// With a random start, frequent restarts leave no segment unread.
			ledger.ScanSegments(n.loop.replica.GetLedger(), rand.Uint32(), onChecked)
		},
		History: n.history, RenamedDirectories: n.listRenamedDirectories(), HasDiskRoom: n.hasDiskRoom,
	})
}

func (n *node) isInLocalSite(peer string) bool {
	epoch := n.loop.getStatus().Epoch
	localIndex, isMember := epoch.FindValidator(n.home.Config.Name)
	peerIndex, isPeerMember := epoch.FindValidator(peer)
	return isMember && isPeerMember && epoch.Validators[localIndex].Site == epoch.Validators[peerIndex].Site
}

func (n *node) computeOldestTimeMs(blockRetention time.Duration) int64 {
	state, tipTimeMs := n.loop.replica.GetLedger(), n.loop.getStatus().BlockTimeMs
	return commitlog.ComputeOldestTimeMs(state, tipTimeMs, time.Now().UnixMilli(), blockRetention)
}
