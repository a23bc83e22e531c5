package batches

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// reportInterval separates two rounds of reports and pulls. Where blocks are late or rare, so are the rounds.
	reportInterval = 50 * time.Millisecond
	// maxReportedIDs bounds what one receiver is told in a round. That suffices for 120,000 batches a second.
	maxReportedIDs = 4 * wire.MaxListedIDs
)

// reportCursors divides one signer's pending batches by their sequence numbers.
type reportCursors struct {
	// The batches through reportableThrough may need a confirmation, or had to be pulled.
	reportableThrough uint64
	// Those through offeredThrough have been tested for an omission by a proposer.
	offeredThrough uint64
	// sentThrough is indexed by receiver. The batches through it have been reported, or are in a proposed block.
	sentThrough []uint64
}

func (p *Pool) getCursors(signer string) *reportCursors {
	if p.cursors[signer] == nil {
		p.cursors[signer] = new(reportCursors)
	}
	return p.cursors[signer]
}

// rewindTo makes the batches from sequence due again, after the end of a proposed block that had the first of them.
func (c *reportCursors) rewindTo(sequence uint64) {
	c.offeredThrough = min(c.offeredThrough, sequence-1)
	for receiver, sent := range c.sentThrough {
		c.sentThrough[receiver] = min(sent, sequence-1)
	}
}

// Reporter tells peers which batches this validator holds, and as a hub pulls those that it lacks.
// Delivery so depends on no relay, and a proposer knows what the others can assemble.
type Reporter struct {
	env  *component.Environment
	pool *Pool
	puller
	nextRoundAt time.Duration
	// nextLocalRoundAt is when a round next includes the reports inside the site.
	nextLocalRoundAt time.Duration
}

// NewReporter returns the reporter of pool.
func NewReporter(env *component.Environment, pool *Pool) *Reporter {
	return &Reporter{env: env, pool: pool, puller: puller{env: env, pool: pool, byReporter: map[string]*missingQueue{}}}
}

// HandleInventory records what sender holds.
func (r *Reporter) HandleInventory(view component.View, sender *peers.Peer, message *wire.Inventory) {
	holder, isMember := view.Epoch.FindValidator(sender.Name)
	if !isMember || r.pool.peers.IsFarBehind(view) {
		return
	}
	var holderSites siteSet
	if site := view.Epoch.GetSiteIndex(holder); r.pool.isHub(site, holder) {
		holderSites = 1 << site
	}
	for _, id := range message.ShortIDs {
		if e := r.pool.mempool.FindEntry(id); e != nil {
			e.State.holderSites |= holderSites
		} else if reported := r.trackMissing(view.Now, sender.Name, id); reported != nil {
			reported.holders.Set(holder)
			reported.holderSites |= holderSites
		}
	}
}

// Advance sends the pulls that are due, and the reports. listProposers returns the next proposers.
func (r *Reporter) Advance(view component.View, listProposers func(component.View) []int) {
	r.pool.releaseClosedAssemblies()
	if view.Now < r.nextRoundAt || view.Self == component.NoValidator {
		return
	}
	r.nextRoundAt = view.Now + max(reportInterval, r.env.GetLateness(), r.pool.describeNetwork(view).MinBlockInterval/8)
	r.pullMissing(view)
	if receivers := r.listReceivers(view, listProposers); len(receivers) > 0 {
		signers := r.listReportableSigners(view)
		for _, receiver := range receivers {
			r.sendReport(view, receiver, signers)
		}
	}
	if batchCount, _ := r.pool.GetSize(); batchCount+len(r.pool.missing) > 0 {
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
		return receiver == nil || mesh.IsBehindSlowLink(index) || mesh.IsAcrossNeededLink(receiver)
	})
}

type reportableSigner struct {
	name string
	*reportCursors
}

// listReportableSigners advances each signer's reportableThrough, and returns those with a reportable batch. A signer
// that uses its allowance has a block of it pending at each height in flight. A fixed cadence has one such height, and a
// larger allowance.
func (r *Reporter) listReportableSigners(view component.View) (signers []reportableSigner) {
	pool := r.pool
	for _, name := range pool.mempool.ListSigners() {
		cursors := pool.getCursors(name)
		if pool.getAllowance(view, name) == 0 || pool.mempool.GetSignerBytes(name) > 4*maxUnconfirmedBytes {
			cursors.reportableThrough = pool.mempool.GetLastSequence()
		} else {
			r.findOmissions(view, name, cursors)
		}
		for oldest := range pool.mempool.IterateAfter(name, 0) {
			if oldest.Sequence <= cursors.reportableThrough {
				signers = append(signers, reportableSigner{name, cursors})
			}
			break
		}
	}
	return signers
}

// findOmissions makes the batches of signer reportable that the latest proposer has passed over.
func (r *Reporter) findOmissions(view component.View, signer string, cursors *reportCursors) {
	passedOverAt := r.pool.offeredBefore - r.env.GetLateness()
	for e := range r.pool.mempool.IterateAfter(signer, max(cursors.offeredThrough, cursors.reportableThrough)) {
		if e.State.arrivedAt >= passedOverAt {
			return
		}
		if cursors.offeredThrough = e.Sequence; !e.State.isProposed() {
			if cursors.reportableThrough = e.Sequence; r.pool.Limit.MaxBytes == 0 &&
				!r.pool.isHeldAtProposerSite(view, e) {
				r.pool.penalizeSigner(view.Now, signer)
			}
		}
	}
}

// sendReport tells receiver of the reportable batches that it has not been told of, with a fair share for each signer.
func (r *Reporter) sendReport(view component.View, receiver int, signers []reportableSigner) {
	var ids []chain.ShortID
	for signers = slices.Clone(signers); len(signers) > 0 && len(ids) < maxReportedIDs; {
		share := max(1, (maxReportedIDs-len(ids))/len(signers))
		signers = slices.DeleteFunc(signers, func(signer reportableSigner) (isDone bool) {
			if signer.sentThrough == nil {
				signer.sentThrough = make([]uint64, len(view.Epoch.Validators))
			}
			sent, maxCount := &signer.sentThrough[receiver], min(len(ids)+share, maxReportedIDs)
			for e := range r.pool.mempool.IterateAfter(signer.name, *sent) {
				if e.Sequence > signer.reportableThrough || len(ids) == maxCount {
					return e.Sequence > signer.reportableThrough
				}
				if *sent = e.Sequence; !e.State.isProposed() {
					ids = append(ids, e.ShortID)
				}
			}
			return true
		})
	}
	for chunk := range slices.Chunk(ids, wire.MaxListedIDs) {
		r.env.Outbox.Send(view.Epoch.Validators[receiver].Name, component.ClassData, &wire.Inventory{ShortIDs: chunk})
	}
}
