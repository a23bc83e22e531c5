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
	// pullDelay lets a batch that a carrier still holds back arrive. A pull is repeated that long after its answer is due.
	pullDelay = 200 * time.Millisecond
	// pullBytesPerRound bounds what one round asks for. Under overload a pull only precedes a late push, and rounds are
	// rare.
	pullBytesPerRound = 256 << 10
	// maxVisitedBatches bounds the missing batches of one reporter that a round tests.
	maxVisitedBatches = 512
)

// missingBatch is a batch that a peer has reported, and that the pool lacks.
type missingBatch struct {
	id                 chain.ShortID
	reportedAt, pullAt time.Duration
	// The bitmaps hold indexes in Pool.epoch. Each holder is asked once.
	holders, asked chain.Bitmap
	holderSites    siteSet
	source         *peers.Peer // The holder that was asked last.
	isForgotten    bool
}

// missingQueue holds the batches of which one peer was the first reporter, in the order in which rounds visit them.
type missingQueue struct{ batches []*missingBatch }

// puller is the part of a Reporter that requests and serves reported batches.
type puller struct {
	env        *component.Environment
	pool       *Pool
	byReporter map[string]*missingQueue
	queues     []*missingQueue // The values of byReporter.
}

func (p *Pool) forgetMissing(e *missingBatch) {
	delete(p.missing, e.id)
	e.isForgotten = true
}

// trackMissing returns the record of a batch that is not pending, or nil if it has committed or reporter has too many.
func (p *puller) trackMissing(now time.Duration, reporter string, id chain.ShortID) *missingBatch {
	if e := p.pool.missing[id]; e != nil || p.pool.committed.Has(id) {
		return e
	}
	queue := p.byReporter[reporter]
	if queue == nil {
		queue = new(missingQueue)
		p.byReporter[reporter] = queue
		p.queues = append(p.queues, queue)
	}
	if len(queue.batches) >= maxReportedIDs {
		return nil
	}
	e := &missingBatch{id: id, reportedAt: now, pullAt: now + pullDelay + p.env.GetLateness()}
	p.pool.missing[id] = e
	queue.batches = append(queue.batches, e)
	return e
}

// AnswerPull sends sender the pending batches that it asks for, within its budget.
func (p *puller) AnswerPull(now time.Duration, sender *peers.Peer, request *wire.Pull) {
	var batches []*chain.Batch
	for _, id := range request.ShortIDs {
		if e := p.pool.mempool.FindEntry(id); e != nil {
			batches = append(batches, e.Batch)
		}
	}
	ServeBatches(p.env, p.pool.peers.Mesh, now, sender, batches)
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

// pullMissing asks for missing batches that are due, in one request per holder.
func (p *puller) pullMissing(view component.View) {
	requests := map[string][]chain.ShortID{}
	for _, e := range p.selectDue(view) {
		if e.source != nil {
			e.source.RecordUnansweredRequest(view.Now)
		}
		holder, index := p.chooseHolder(view, e, requests)
		if e.source = holder; holder != nil {
			e.asked.Set(index)
			e.pullAt = view.Now + p.pool.peers.GetRoundTrip(view, holder) + pullDelay + p.env.GetLateness()
			requests[holder.Name] = append(requests[holder.Name], e.id)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(requests)) {
		p.env.Emit(event.BatchesPulled{Count: len(requests[name])})
		p.env.SendControl(name, &wire.Pull{ShortIDs: requests[name]})
	}
}

// selectDue returns the missing batches to pull now. Their sizes are unknown, so each counts as the mean pending batch.
// Each reporter has an equal share, so that false reports displace few others.
func (p *puller) selectDue(view component.View) (selected []*missingBatch) {
	batchCount, byteCount := p.pool.GetSize()
	canPull := p.pool.isHub(p.pool.peers.Mesh.GetSite(), view.Self) &&
		byteCount < p.pool.describeNetwork(view).GetPoolLimits().SharedBytes // A fuller pool might drop the answer.
	var dueByReporter [][]*missingBatch
	for _, queue := range p.queues {
		due := slices.DeleteFunc(p.rotateQueue(view.Now, queue), func(e *missingBatch) bool {
			// The fetch of a proposed block takes over.
			return !canPull || view.Now < e.pullAt || e.asked.CountIndexes() >= e.holders.CountIndexes() ||
				slices.ContainsFunc(p.pool.assemblies, func(a *Assembly) bool { return a.lacksShortID(e.id) })
		})
		if len(due) > 0 {
			dueByReporter = append(dueByReporter, due)
		}
	}
	meanBytes := max(byteCount/max(batchCount, 1), chain.MinBatchBytes)
	for _, due := range dueByReporter {
		share := 1 + (pullBytesPerRound-1)/(meanBytes*len(dueByReporter))
		selected = append(selected, due[:min(share, len(due))]...)
	}
	return selected
}

// rotateQueue moves up to maxVisitedBatches from the head of queue to its tail, and returns them. It drops those on the
// way that have arrived or expired.
func (p *puller) rotateQueue(now time.Duration, queue *missingQueue) (visited []*missingBatch) {
	for ; len(queue.batches) > 0 && len(visited) < maxVisitedBatches; queue.batches = queue.batches[1:] {
		switch e := queue.batches[0]; {
		case e.isForgotten:
		case now >= e.reportedAt+confirmationTimeout:
			p.pool.forgetMissing(e)
		default:
			visited = append(visited, e)
		}
	}
	queue.batches = append(queue.batches, visited...)
	return visited
}

// chooseHolder returns the nearest holder of e that has not been asked for it, or nil. Of equally near
// ones it prefers that with the fewest requests.
func (p *puller) chooseHolder(
	view component.View, e *missingBatch, requests map[string][]chain.ShortID,
) (nearest *peers.Peer, nearestIndex int) {
	table := p.pool.peers
	for index := range e.holders.IterateIndexes() {
		holder := table.Mesh.FindMember(index)
		if holder == nil || table.Mesh.IsAcrossNeededLink(holder) || e.asked.Has(index) ||
			len(requests[holder.Name]) >= wire.MaxListedIDs {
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
