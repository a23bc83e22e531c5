package relay

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// bundleInterval is how long a site collects batches before it sends them to the other sites.
	bundleInterval = 10 * time.Millisecond
	// From longIntervalSchedulingDelay on the interval doubles, which saves a sixth of all frames. Their CPU time then
	// costs more than the wait.
	longIntervalSchedulingDelay = 1500 * time.Microsecond
	collectorRotationTurns      = 32
	// distributionDelay is how long batches wait for others on their way to a validator that is not about
	// to propose. A proposal ends the wait.
	distributionDelay = 150 * time.Millisecond
	// stripedDistributionDelay replaces it for large bundles, which must be verified before a proposal names them.
	stripedDistributionDelay = 25 * time.Millisecond
	// maxBundleBytes keeps a bundle within the initial congestion window. Bundles take turns on the many
	// connections between two sites, so none waits for TCP slow start at any rate.
	maxBundleBytes = BulkBytes - 512
	// StripedBytes is the size from which a bundle's bytes cost more than its packets. It crosses each
	// link once, and the validators of a site take turns to distribute it.
	StripedBytes = 8 << 10
	// distributorTermHeights is how long one validator distributes an origin site's small bundles.
	distributorTermHeights = 32
	// collectionSlack lets a batch sent at the end of a collector's turn join that turn's bundle.
	collectionSlack = time.Millisecond
	// bundleGenerationSize bounds each of the two generations of remembered bundles.
	bundleGenerationSize = 2048
)

type batchState struct {
	collected       [][]byte
	collectedBytes  int
	isHandedOver    bool
	deadline        time.Duration
	bundleCount     uint32
	hasLongInterval bool
	// handedBytes counts the bytes given to collectors in the bundle interval handedTurn.
	handedTurn, handedBytes uint64
	// urgent holds the validators that are about to propose.
	urgent      []int
	distributed recent.Set[chain.Hash]
	// isStriping means that small bundles are striped too.
	isStriping bool
	resends    Budget
}

func (s *batchState) getInterval() time.Duration {
	if s.hasLongInterval {
		return 2 * bundleInterval
	}
	return bundleInterval
}

// SetUpcomingProposers names the validators that get batches without delay.
func (r *Router) SetUpcomingProposers(validators []int) {
	r.batches.urgent = validators
	for _, validator := range validators {
		r.outbox.Expedite(r.Mesh.epoch.Validators[validator].Name)
	}
}

// SetStriping makes every bundle cross each link only once, as under high load its bytes cost more than its packets.
func (r *Router) SetStriping(isStriping bool) { r.batches.isStriping = isStriping }

// SendBatch broadcasts a batch that this validator has accepted. The site's validators take turns as its
// collector, so consecutive bundles use different connections and a lost packet delays only one.
func (r *Router) SendBatch(batch *chain.Batch, isProposerSoon bool) {
	message := &wire.Relayed{Hop: wire.HopCollect, Content: &wire.Batches{Encoded: [][]byte{batch.Encoded}}}
	if r.trySendBatchDirectly(message.Content, len(batch.Encoded)) {
		return
	}
	if (isProposerSoon || r.IsRedundant()) && len(batch.Encoded) < StripedBytes || len(batch.Encoded) >= BulkBytes {
		r.performRequest(message)
		return
	}
	turn := uint64(r.clock.GetWallTime().UnixNano() / int64(bundleInterval))
	if r.batches.hasLongInterval {
		// One half's collector serves the whole interval, so validators that differ on its length need no third.
		// The half changes now and then, so that every member has its share of the work.
		turn = turn&^1 | turn/collectorRotationTurns&1
	}
	if turn != r.batches.handedTurn {
		r.batches.handedTurn, r.batches.handedBytes = turn, 0
	}
	const collectorStride = 7 // Away from the collectors of the next turns.
	seed := turn + r.batches.handedBytes/StripedBytes*collectorStride
	r.batches.handedBytes += uint64(len(batch.Encoded))
	r.sendToRelay(message, nil, func() int { return r.Mesh.chooseMember(r.Mesh.site, seed, noValidator) })
}

func (r *Router) handleBatches(message *wire.Relayed, batches *wire.Batches) {
	switch {
	case message.Hop == wire.HopCollect || message.Hop == wire.HopHandover:
		r.collectBatches(batches, message.Hop == wire.HopHandover)
	case message.Hop == wire.HopCross && !message.IsHandedOver &&
		r.Mesh.Links.GetRoundTrip(int(message.Route[r.Mesh.site])) >= SlowRoundTrip &&
		r.Mesh.Links.findHandoverSite() < 0:
		// The bundle was queued on a slow link, and other sites may get their copies seconds later.
		// It is broadcast again only once, or sites that all find each other slow would multiply it.
		r.collectBatches(batches, true)
	case message.Hop == wire.HopDistribute || message.Path >= pathStriped:
		r.distributeBundle(message, batches)
	default:
		r.sendToDistributor(*message)
	}
}

func (r *Router) collectBatches(batches *wire.Batches, isHandedOver bool) {
	state := &r.batches
	if len(state.collected) == 0 {
		elapsed := time.Duration(r.clock.GetWallTime().Add(-collectionSlack).UnixNano()) % state.getInterval()
		state.deadline = r.clock.GetMonotonic() + state.getInterval() - elapsed
	}
	for _, batch := range batches.Encoded {
		if state.collectedBytes+len(batch) > maxBundleBytes {
			r.flushBatches()
		}
		state.collected, state.collectedBytes = append(state.collected, batch), state.collectedBytes+len(batch)
		if state.isHandedOver = state.isHandedOver ||
			isHandedOver; state.collectedBytes >= maxBundleBytes-chain.MinBatchBytes {
			r.flushBatches()
		}
	}
}

func (r *Router) flushBatches() {
	state := &r.batches
	if len(state.collected) == 0 {
		return
	}
	bundle, paths := &wire.Batches{Encoded: state.collected}, redundantPaths
	if state.collectedBytes >= StripedBytes || state.isStriping {
		paths = []uint8{pathStriped}
	} else if r.IsRedundant() {
		paths = wideBatchPaths
	}
	state.bundleCount++
	sequence := state.bundleCount + uint32(r.Mesh.self)*7
	if site := r.Mesh.Links.findHandoverSite(); site >= 0 && !state.isHandedOver {
		// One copy leaves the slow site. It then reaches all other sites at about the same time, so no
		// proposer names a batch that the others cannot have.
		handover := &wire.Relayed{Hop: wire.HopHandover, Content: bundle}
		r.sendToRelay(handover, nil, func() int { return r.Mesh.chooseMember(site, uint64(sequence), noValidator) })
	}
	isHandedOver := state.isHandedOver
	state.collected, state.collectedBytes, state.isHandedOver = nil, 0, false
	r.sendToOtherSites(wire.Relayed{IsHandedOver: isHandedOver, Sequence: sequence, Content: bundle}, paths...)
	local := wire.Relayed{Path: paths[0], OriginSite: uint8(r.Mesh.site), Sequence: sequence, Content: bundle}
	if r.IsRedundant() {
		r.distributeBundle(&local, bundle)
	} else {
		r.sendToDistributor(local)
	}
}

func (r *Router) sendToDistributor(message wire.Relayed) {
	message.Hop, message.Route = wire.HopDistribute, nil
	r.sendToRelay(&message, nil, func() int {
		if message.Path == pathStriped {
			return r.Mesh.chooseMember(r.Mesh.site, uint64(message.Sequence), noValidator)
		}
		return r.Mesh.chooseDistributor(r.Mesh.site, int(message.OriginSite))
	})
}

// distributeBundle sends the first copy of a bundle to the local site.
func (r *Router) distributeBundle(message *wire.Relayed, batches *wire.Batches) {
	encoded, now := wire.EncodeMessage(batches), r.clock.GetMonotonic()
	if message.Path != pathStriped && !r.batches.markDistributed(message.Sequence, encoded) {
		return
	}
	delay := distributionDelay
	if message.Path == pathStriped {
		delay = stripedDistributionDelay
	}
	for _, validator := range r.Mesh.epoch.GetSiteMembers(r.Mesh.site) {
		deadline := now + delay
		if slices.Contains(r.batches.urgent, validator) {
			deadline = 0
		}
		if r.Mesh.isConnected[validator] {
			r.outbox.Enqueue(r.Mesh.epoch.Validators[validator].Name, ClassData, encoded, deadline)
		}
	}
}

// markDistributed reports whether the bundle is new.
func (s *batchState) markDistributed(sequence uint32, encoded []byte) bool {
	digest := chain.ComputeHash("", binary.BigEndian.AppendUint32(nil, sequence), encoded)
	if s.distributed.Has(digest) {
		return false
	}
	s.distributed.Rotate(bundleGenerationSize)
	s.distributed.Put(digest, struct{}{})
	return true
}
