package batches

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/event"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// reportInterval separates two rounds of reports and pulls. Where blocks are late or rare, so are the rounds.
	reportInterval = 50 * time.Millisecond
	// pullDelay lets a batch that a carrier still holds back arrive. A pull is repeated that long after its answer is due.
	pullDelay = 200 * time.Millisecond
	// pullBytesPerRound bounds what one round asks for. Under overload a pull only precedes a late push, and rounds are
	// rare.
	pullBytesPerRound = 256 << 10
)

// entry is what this validator knows of a batch that is pending, or that a peer has reported.
type entry struct {
	id chain.ShortID
	// createdAt is the batch's arrival, or while it is missing its first report.
	createdAt     time.Duration
	deferredUntil time.Duration
	// reviewCount is the number of times that evictUnpayable has found the batch pending.
	reviewCount int
	// assembly is the latest block that has taken the batch, or nil.
	assembly *Assembly
	// The bitmaps hold indexes in Pool.epoch. Each holder is asked once for a missing batch.
	holders, reportedTo, asked chain.Bitmap
	// holderSites holds the sites in which a hub has reported the batch.
	holderSites chain.Bitmap
	// firstReporter is "" unless the batch is missing, and is then pulled at pullAt.
	firstReporter string
	pullAt        time.Duration
	source        *peers.Peer // The holder that was asked last.
}

func (e *entry) isProposed() bool { return e.assembly != nil && !e.assembly.isClosed }

// Reporter tells peers which batches this validator holds, and as a hub pulls those that it lacks.
// Delivery so depends on no relay, and a proposer knows what the others can assemble.
type Reporter struct {
	env  *component.Environment
	pool *Pool
	// missing holds the entries without a batch, oldest first, and missingCounts their number by firstReporter.
	missing       []*entry
	missingCounts map[string]int
	nextRoundAt   time.Duration
	// nextLocalRoundAt is when a round next includes the reports inside the site.
	nextLocalRoundAt time.Duration
}

// NewReporter returns the reporter of pool.
func NewReporter(env *component.Environment, pool *Pool) *Reporter {
	return &Reporter{env: env, pool: pool, missingCounts: map[string]int{}}
}

// HandleHoldings records what sender holds.
func (r *Reporter) HandleHoldings(view component.View, sender *peers.Peer, message *wire.Holdings) {
	holder, isMember := view.Epoch.FindValidator(sender.Name)
	if !isMember || r.pool.peers.IsFarBehind(view) {
		return
	}
	site := view.Epoch.GetSiteIndex(holder)
	isHub := r.pool.isHub(site, holder)
	for _, id := range message.ShortIDs {
		e := r.pool.entries[id]
		if e == nil {
			if r.pool.mempool.IsKnown(id) || r.missingCounts[sender.Name] >= wire.MaxListedIDs {
				continue
			}
			e = &entry{
				id: id, createdAt: view.Now, firstReporter: sender.Name, pullAt: view.Now + pullDelay + r.env.GetLateness(),
			}
			r.pool.entries[id] = e
			r.missing = append(r.missing, e)
			r.missingCounts[sender.Name]++
		}
		e.holders.Set(holder)
		if isHub {
			e.holderSites.Set(site)
		}
	}
}

// AnswerPull sends sender the pending batches that it asks for, within its budget.
func (r *Reporter) AnswerPull(now time.Duration, sender *peers.Peer, request *wire.Pull) {
	var batches []*chain.Batch
	for _, id := range request.ShortIDs {
		if batch := r.pool.mempool.GetByShortID(id); batch != nil {
			batches = append(batches, batch)
		}
	}
	ServeBatches(r.env, r.pool.peers.Mesh, now, sender, batches)
}

// ServeBatches sends batches to receiver, as far as its budget allows. A message ends once it has half of
// chain.MaxBatchBytes, so the first batches are usable early.
func ServeBatches(
	env *component.Environment, mesh *peers.Mesh, now time.Duration, receiver *peers.Peer, batches []*chain.Batch,
) {
	for len(batches) > 0 {
		batchCount, byteCount := 0, 0
		for ; batchCount < len(batches) && byteCount < chain.MaxBatchBytes/2; batchCount++ {
			byteCount += len(batches[batchCount].Encoded)
		}
		if !receiver.TryServe(now, byteCount) {
			return
		}
		if mesh.IsRemote(receiver) {
			env.Outbox.CrossSiteBatchBytes += uint64(byteCount)
		}
		env.Outbox.Send(receiver.Name, component.ClassData, wire.NewBatches(batches[:batchCount]))
		batches = batches[batchCount:]
	}
}

// Advance sends the pulls that are due, and the reports. listProposers returns the next proposers.
func (r *Reporter) Advance(view component.View, listProposers func(component.View) []int) {
	if view.Now < r.nextRoundAt || view.Self == component.NoValidator {
		return
	}
	r.nextRoundAt = view.Now + max(reportInterval, r.env.GetLateness(), r.pool.describeNetwork(view).MinBlockInterval/8)
	r.pullMissing(view)
	receivers := r.listReceivers(view, listProposers)
	if len(receivers) > 0 {
		reportable := r.listReportable(view)
		for _, receiver := range receivers {
			r.sendReport(view, receiver, reportable)
		}
	}
	if batchCount, _ := r.pool.GetSize(); batchCount+len(r.missing) > 0 {
		r.env.WakeAt(r.nextRoundAt)
	}
}

// listReceivers returns the validators that get reports in this round. A hub reports to the next proposers and to the
// other sites' hubs. The other members report to their own hubs, less often, since that only leads to pulls.
// If every validator reported to the proposers, the frames would take half of their CPU in a backlog.
func (r *Reporter) listReceivers(view component.View, listProposers func(component.View) []int) (receivers []int) {
	mesh := r.pool.peers.Mesh
	localHubs := mesh.ListHubs(mesh.GetSite())
	if slices.Contains(localHubs[:], view.Self) {
		receivers = listProposers(view)
		for site := range view.Epoch.Sites {
			hubs := mesh.ListHubs(site)
			receivers = append(receivers, hubs[:]...)
		}
	} else if view.Now >= r.nextLocalRoundAt {
		r.nextLocalRoundAt = view.Now + pullDelay/2 + r.env.GetLateness()
		receivers = localHubs[:]
	}
	return slices.DeleteFunc(receivers, func(index int) bool {
		receiver := mesh.FindMember(index)
		return receiver == nil || mesh.IsBehindSlowLink(index)
	})
}

// listReportable returns the entries of the batches that may need a confirmation or that had to be pulled, with a fair
// share for each signer. A signer that uses its allowance has a block of it pending at each height in flight. A fixed
// cadence has one such height, and a larger allowance.
func (r *Reporter) listReportable(view component.View) (entries []*entry) {
	pool := r.pool
	passedOverAt := pool.offeredBefore - r.env.GetLateness()
	isReportable := func(batch *chain.Batch) bool {
		e := pool.entries[batch.GetShortID()]
		if e.isProposed() || len(e.reportedTo)+len(e.asked) > 0 {
			return !e.isProposed()
		}
		allowance := pool.getAllowance(view, batch.Signer)
		if len(batch.Encoded) > allowance || pool.mempool.GetSignerBytes(batch.Signer) > 4*maxUnconfirmedBytes {
			return true
		}
		isPassedOver := e.createdAt < passedOverAt
		if isPassedOver {
			e.reportedTo.Set(view.Self)
			if !pool.isHeldAtProposerSite(view, e) {
				pool.markSigner(view.Now, batch.Signer)
			}
		}
		return isPassedOver
	}
	maxBytes := int(r.env.PipelineDepth) * view.Epoch.Parameters.MaxBlockBytes
	for _, batch := range pool.mempool.Select(maxBytes, view.Height, isReportable) {
		entries = append(entries, pool.entries[batch.GetShortID()])
	}
	return entries
}

func (r *Reporter) sendReport(view component.View, receiver int, entries []*entry) {
	message := new(wire.Holdings)
	for _, e := range entries {
		if !e.reportedTo.Has(receiver) && len(message.ShortIDs) < wire.MaxListedIDs {
			e.reportedTo.Set(receiver)
			message.ShortIDs = append(message.ShortIDs, e.id)
		}
	}
	if len(message.ShortIDs) > 0 {
		r.env.SendControl(view.Epoch.Validators[receiver].Name, message)
	}
}

// pullMissing asks for each missing batch that is due, in one request per holder.
func (r *Reporter) pullMissing(view component.View) {
	requests := map[string][]chain.ShortID{}
	r.missing = slices.DeleteFunc(r.missing, func(e *entry) bool {
		isEnded := r.pool.entries[e.id] != e
		if !isEnded && view.Now >= e.createdAt+confirmationTimeout {
			delete(r.pool.entries, e.id)
			isEnded = true
		}
		if isEnded {
			r.missingCounts[e.firstReporter]--
		}
		return isEnded
	})
	for _, e := range r.selectDue(view) {
		if e.source != nil {
			e.source.RecordUnansweredRequest(view.Now)
		}
		holder, index := r.chooseHolder(view, e, requests)
		if e.source = holder; holder != nil {
			e.asked.Set(index)
			e.pullAt = view.Now + r.pool.peers.GetRoundTrip(view, holder) + pullDelay + r.env.GetLateness()
			requests[holder.Name] = append(requests[holder.Name], e.id)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(requests)) {
		r.env.Emit(event.BatchesPulled{Count: len(requests[name])})
		r.env.SendControl(name, &wire.Pull{ShortIDs: requests[name]})
	}
}

// selectDue returns the missing entries to pull now. Their sizes are unknown, so each counts as the mean pending batch.
// Each reporter has an equal share, so that false reports displace few others.
func (r *Reporter) selectDue(view component.View) []*entry {
	batchCount, byteCount := r.pool.GetSize()
	if !r.pool.isHub(r.pool.peers.Mesh.GetSite(), view.Self) ||
		byteCount >= r.pool.describeNetwork(view).GetPoolLimits().SharedBytes { // The pool might drop the answer.
		return nil
	}
	selectedCounts := map[string]int{}
	due := slices.DeleteFunc(slices.Clone(r.missing), func(e *entry) bool {
		// The fetch of a proposed block takes over.
		isDue := view.Now >= e.pullAt && e.asked.CountIndexes() < e.holders.CountIndexes() &&
			!r.pool.isMissing(padShortID(e.id))
		if isDue {
			selectedCounts[e.firstReporter] = 0
		}
		return !isDue
	})
	meanBytes := max(byteCount/max(batchCount, 1), chain.MinBatchBytes)
	return slices.DeleteFunc(due, func(e *entry) bool {
		selectedCounts[e.firstReporter]++
		return (selectedCounts[e.firstReporter]-1)*meanBytes*len(selectedCounts) >= pullBytesPerRound
	})
}

// chooseHolder returns the nearest holder of the batch of e that has not been asked for it, or nil. Of equally near
// ones it prefers that with the fewest requests.
func (r *Reporter) chooseHolder(
	view component.View, e *entry, requests map[string][]chain.ShortID,
) (nearest *peers.Peer, nearestIndex int) {
	table := r.pool.peers
	for index := range e.holders.IterateIndexes() {
		holder := table.Mesh.FindMember(index)
		if holder == nil || e.asked.Has(index) || len(requests[holder.Name]) >= wire.MaxListedIDs {
			continue
		}
		if nearest == nil || cmp.Or(table.CompareSources(view, holder, nearest),
			len(requests[holder.Name])-len(requests[nearest.Name])) < 0 {
			nearest = holder
			nearestIndex = index
		}
	}
	return nearest, nearestIndex
}
