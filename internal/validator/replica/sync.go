package replica

import (
	"time"

	"github.com/wickerline/wickerline/internal/validator/blocksync"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// syncGracePeriod is how long consensus may take to reach a peer's height before blocks are requested.
	syncGracePeriod  = 200 * time.Millisecond
	syncPlanInterval = 100 * time.Millisecond
	// syncedBlocksPerTurn lets other inputs in between downloaded blocks.
	syncedBlocksPerTurn = 4
	// maxUnappliedBlocks bounds the decided blocks that wait for the disk.
	maxUnappliedBlocks = 16
)

type syncState struct {
	behindSince time.Duration // When a peer first claimed a height above the current tip; 0 if none does.
	nextPlan    time.Duration
	// lastHeight is the last block that came from a peer. The next one needs no grace period.
	lastHeight uint64
}

// advanceSync decides downloaded blocks and requests further ones.
func (r *Replica) advanceSync() {
	r.checkDownloadedBlocks()
	for range syncedBlocksPerTurn {
		if r.failure != nil || r.unsupportedVersion != nil || len(r.unapplied) >= maxUnappliedBlocks {
			return
		}
		downloaded := r.takeCheckedBlock()
		if downloaded == nil {
			break
		}
		r.catchUp.nextPlan = r.now
		r.wakeAt(r.now)
		if err := r.decideDownloaded(downloaded); err != nil {
			r.counters.RejectedFrames++
			r.log.Warn("downloaded block rejected", "peer", downloaded.encoded.Peer, "height", r.tip.height+1, "error", err)
			r.syncer.Reject(r.now, downloaded.encoded.Peer)
			r.downloads.checked = nil
		}
	}
	if r.peers.claimedHeight <= r.tip.height || r.isDownloadingSnapshot() {
		return
	}
	if r.catchUp.behindSince == 0 {
		r.catchUp.behindSince = r.now
	}
	isUrgent := r.catchUp.lastHeight == r.tip.height && r.getActive().findLikelyWinner() == nil || r.peers.networkHeight > r.tip.height+r.depth
	if !isUrgent && !r.hasReached(r.catchUp.behindSince+syncGracePeriod) || !r.hasReached(r.catchUp.nextPlan) {
		return
	}
	r.catchUp.nextPlan = r.now + syncPlanInterval
	r.wakeAt(r.catchUp.nextPlan)
	for _, request := range r.syncer.PlanRequests(r.now, r.tip.height, r.preferOwnSite(r.listSyncSources())) {
		r.log.Debug("blocks requested", "peer", request.Peer, "height", request.Message.Height, "count", request.Message.Count, "tip", r.tip.height, "network_height", r.peers.networkHeight)
		r.sendControl(request.Peer, &request.Message)
	}
}

func (r *Replica) listSyncSources() (sources []blocksync.Source) {
	for _, p := range r.peers.sorted {
		sources = append(sources, blocksync.Source{Peer: p.name, BaseHeight: p.baseHeight, Height: p.height, RoundTrip: r.getRoundTrip(p)})
	}
	return sources
}

// decideDownloaded executes the block after the tip. The certificate replaces the checks that its
// signers made, those of the batches' signatures included.
func (r *Replica) decideDownloaded(downloaded *checkedBlock) error {
	state := r.getActive()
	if downloaded.epoch != state.epoch {
		downloaded.checkBlock(r.config.ChainID, state.epoch, r.env.Verifier)
	}
	if downloaded.err != nil {
		return downloaded.err
	}
	block, certificate := downloaded.block, downloaded.certificate
	r.checkOwnSignature(state, certificate)
	r.applyRejoinChanges()
	c := r.getCandidate(state, certificate.BlockHash)
	r.setBlock(c, block)
	if r.validateCandidate(state, c); c.validationErr != nil {
		r.fail(newDivergenceError(state.height, c.validationErr))
	}
	if r.failure == nil {
		r.counters.BlocksSynced++
		r.catchUp.lastHeight = state.height
		r.skipSeenHeight()
		r.decideBlock(c, certificate)
	}
	return nil
}

// answerSyncRequest reads the blocks off the replica's thread and sends them on the bulk connection.
func (r *Replica) answerSyncRequest(sender *peer, request *wire.SyncRequest) {
	const requestCostBytes = 256 << 10 // Bounds the reads in progress until their size is known.
	if !r.chargeBudget(sender, requestCostBytes) {
		return
	}
	r.outbox.FrameCounts[relay.ClassData]++
	name, appliedHeight := sender.name, r.applied.height
	r.env.RunAsync(func() func() {
		response, responseBytes := &wire.SyncResponse{Height: request.Height}, 0
		for height := request.Height; height <= appliedHeight && len(response.Blocks) < request.Count && responseBytes < blocksync.ResponseBytes; height++ {
			block, certificate, err := r.store.ReadEncoded(height)
			if err != nil {
				r.log.Debug("block not served", "peer", name, "height", height, "error", err)
				break
			}
			response.Blocks = append(response.Blocks, wire.EncodedBlock{Block: block, Certificate: certificate})
			responseBytes += len(block) + len(certificate)
		}
		r.env.Network.Send(name, true, wire.EncodeFrame(appliedHeight, response))
		return func() { sender.chargeServedBytes(r.now, responseBytes) }
	})
}
