package relay

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/recent"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// In each site only a batch's carrier or its backup multiplies it, once. They follow from the batch's signed content
// and the term, so a requester cannot choose them, and a replayed batch meets a validator that has done its work.

const (
	// A carrier sends up to carrierBytesPerSecond for any signers, and beyond that each signer's equal share of as much.
	// A faulty firm that grinds its batch IDs onto one carrier so displaces nobody.
	carrierBytesPerSecond = 96 << 20
	// distributionDelay is how long small batches wait for others on their way to a validator that is not about to
	// propose. A proposal ends the wait. Striped ones wait stripedDelay, so that they are verified ahead of it.
	distributionDelay, stripedDelay = 150 * time.Millisecond, 25 * time.Millisecond
	// Under high load every member carries at all times, and frames cost more than bytes. Batches of any size then wait
	// highLoadDelay, or stripedDelay for the next proposers, which bounds the frames at any rate.
	highLoadDelay = 60 * time.Millisecond
	// backupNoticeDelay is the wait of small batches on their way to the backup, whose timeout must not expire.
	backupNoticeDelay = 20 * time.Millisecond
)

// task is one way to pass on a batch.
type task int

const (
	taskDistribute task = iota
	taskHold
	// taskCollect and taskRedirect are offset by the path, and taskForward by the index of the receiving site.
	taskCollect
	taskRedirect = taskCollect + pathBackup + 1
	taskForward  = taskRedirect + pathBackup + 1
)

// taskRecord holds the tasks performed for one batch. They may be repeated from endHeight, for the validators whose
// pools were full.
type taskRecord struct {
	done      [(taskForward + chain.MaxSites + 63) / 64]uint64
	endHeight uint64
}

// carrierState is what this validator has passed on.
type carrierState struct {
	records       recent.Map[chain.ShortID, taskRecord]
	sharedBudget  component.Budget
	signerBudgets map[string]component.Budget
}

// claimTask returns the batches for which this validator may now perform t, with copyCount copies of each.
func (r *Router) claimTask(t task, batches []*chain.Batch, copyCount int) (claimed []*chain.Batch) {
	state, now := &r.carrier, r.env.Clock.GetMonotonic()
	state.records.Rotate(wire.MaxBlockBatches)
	claimed = make([]*chain.Batch, 0, len(batches))
	for _, batch := range batches {
		record, _ := state.records.Get(batch.GetShortID())
		if r.height >= record.endHeight {
			record = taskRecord{endHeight: r.height + termHeights}
		}
		if record.done[t/64]>>(t%64)&1 != 0 {
			continue
		}
		byteCount, share := copyCount*len(batch.Encoded), state.signerBudgets[batch.Signer]
		if share.TryCharge(now, byteCount, carrierBytesPerSecond/len(r.epoch.Validators)) {
			state.signerBudgets[batch.Signer] = share
		} else if !state.sharedBudget.TryCharge(now, byteCount, carrierBytesPerSecond) {
			continue
		}
		record.done[t/64] |= 1 << (t % 64)
		state.records.Put(batch.GetShortID(), record)
		claimed = append(claimed, batch)
	}
	return claimed
}

// sendToCarriers sends request to the carriers of batches in site.
func (r *Router) sendToCarriers(site int, request wire.Relayed, batches []*chain.Batch) {
	r.sendGrouped(request, batches, func(batch *chain.Batch) int {
		return r.chooseCarrier(site, batch, request.Path, r.height)
	})
}

// sendGrouped sends request once to each validator that choose returns, for its part of batches.
func (r *Router) sendGrouped(request wire.Relayed, batches []*chain.Batch, choose func(*chain.Batch) int) {
	var relays []int
	var groups [][]*chain.Batch
	for _, batch := range batches {
		relay := choose(batch)
		if index := slices.Index(relays, relay); index >= 0 {
			groups[index] = append(groups[index], batch)
		} else {
			relays = append(relays, relay)
			groups = append(groups, []*chain.Batch{batch})
		}
	}
	for _, group := range groups {
		r.sendBatchRequest(request, group, func() int { return choose(group[0]) })
	}
}

func partitionBatches(batches []*chain.Batch, matches func(*chain.Batch) bool) (matching, others []*chain.Batch) {
	for _, batch := range batches {
		if matches(batch) {
			matching = append(matching, batch)
		} else {
			others = append(others, batch)
		}
	}
	return matching, others
}

// HandleBatches performs the request of peer for those of the verified batches that this validator carries. It
// redirects the others of a peer in another site, whose view of this site may differ.
func (r *Router) HandleBatches(peer string, request *wire.Relayed, batches []*chain.Batch) {
	sender, isValid := r.requests.validateRequest(peer, request)
	if !isValid {
		return
	}
	if request.Path != pathBackup {
		request.Path = min(request.Path, pathStriped)
	}
	isLocal := r.epoch.GetSiteIndex(sender) == r.site
	carried, others := partitionBatches(batches, func(batch *chain.Batch) bool {
		isCarrierAt := func(height uint64) bool {
			return r.chooseCarrier(r.site, batch, request.Path, height) == r.self
		}
		switch {
		case !isLocal:
			return isCarrierAt(r.height)
		case request.Hop == wire.HopCollect && r.chooseByID(r.site, batch, request.Path) == r.self:
			return true
		case request.Hop != wire.HopCollect &&
			(isCarrierAt(r.height+termHeights/2) || isCarrierAt(r.height-min(r.height, termHeights/2))):
			return true
		}
		return r.requests.takeNeighborBudget(peer, len(batch.Encoded))
	})
	if !isLocal {
		r.sendToCarriers(r.site, *request, r.claimTask(taskRedirect+task(request.Path), others, 1))
	}
	r.carryBatches(*request, carried)
}

// carryBatches multiplies batches as request asks, unless this validator has done so.
func (r *Router) carryBatches(request wire.Relayed, batches []*chain.Batch) {
	links, siteCount := r.mesh.Links, len(r.epoch.Sites)
	if request.Hop == wire.HopCollect {
		r.collectBatches(request.Path, r.claimTask(taskCollect+task(request.Path), batches, siteCount))
		return
	}
	if isSecondPath(request.Path) {
		r.holdBatches(request, r.claimTask(taskHold, batches, 1))
		return
	}
	claimed := r.claimTask(taskDistribute, batches, len(r.epoch.GetSiteMembers(r.site)))
	r.distributeBatches(request.Path, claimed)
	isHandover := request.Hop == wire.HopHandover
	if request.Hop == wire.HopCross {
		r.forwardBatches(request, batches)
		// Other sites may get their copies of what was queued on a slow link seconds later. It is broadcast again only
		// once, or sites that all find each other slow would multiply it.
		isHandover = !request.IsHandedOver && links.GetRoundTrip(int(request.Route[r.site])) >= peers.SlowRoundTrip &&
			links.FindHandoverSite() < 0
	}
	if isHandover {
		r.sendToOtherSites(wire.Relayed{Path: request.Path, IsHandedOver: true}, claimed)
	}
}

// forwardBatches sends batches to the sites that follow the local one in the route of request.
func (r *Router) forwardBatches(request wire.Relayed, batches []*chain.Batch) {
	for site, parent := range request.Route {
		if int(parent) == r.site && !r.mesh.IsLinkNeeded(site) {
			r.sendToCarriers(site, request, r.claimTask(taskForward+task(site), batches, 1))
		}
	}
}

// distributeBatches sends batches to the other members of the local site.
func (r *Router) distributeBatches(path uint8, batches []*chain.Batch) {
	if len(batches) == 0 {
		return
	}
	encoded, now := wire.EncodeMessage(wire.NewBatches(batches)), r.env.Clock.GetMonotonic()
	var deadline, proposerDeadline time.Duration
	switch {
	case r.collector.isHighLoad:
		deadline = now + highLoadDelay
		proposerDeadline = now + stripedDelay
	case path == pathStriped:
		deadline = now + stripedDelay
	default:
		deadline = now + distributionDelay
	}
	for _, validator := range r.epoch.GetSiteMembers(r.site) {
		switch member := r.mesh.FindMember(validator); {
		case member == nil:
		case len(encoded) >= component.BulkBytes && !r.collector.isHighLoad:
			r.env.Outbox.SendBulk(member.Name, encoded)
		case slices.Contains(r.upcomingProposers, validator):
			r.env.Outbox.Enqueue(member.Name, component.ClassData, encoded, proposerDeadline)
		default:
			r.env.Outbox.Enqueue(member.Name, component.ClassData, encoded, deadline)
		}
	}
	if path == pathFastest { // The backup would take over before distributionDelay ends.
		if backup := r.mesh.FindMember(r.chooseCarrier(r.site, batches[0], pathDirect, r.height)); backup != nil {
			r.env.Outbox.Enqueue(backup.Name, component.ClassData, nil, now+backupNoticeDelay)
		}
	}
}
