package batches

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/mempool"
	"github.com/wickerline/wickerline/internal/validator/peers"
)

// A block that names a batch which the others lack waits for its fetch, and so does every other firm's transfer. So a
// block takes any amount of confirmed batches, which sites with a quorum have reported, and a bounded amount of the
// others. Under the usual load no signer reaches that bound, and nothing waits or is reported.

const (
	// maxUnconfirmedBytes is one signer's allowance of unconfirmed batches in a block.
	maxUnconfirmedBytes = 64 << 10
	// The stake that confirms a batch falls from a quorum to none within confirmationTimeout of its arrival. Otherwise
	// the silence of the faulty validators and one failure would keep large batches out of every block.
	confirmationTimeout = 8 * time.Second
	// arrivalMargin covers the wait at a collector or a carrier, and the verification of a large batch.
	arrivalMargin = 20 * time.Millisecond
	// From highLoadRate of commits, about 23,000 transfers a second, batches queue at relays and behind verification. A
	// block that took them on arrival would overtake them, and most validators would fetch what is already on its way.
	highLoadRate = 6 << 20
	// A signer whose batch has not reached everyone is marked, and has no allowance, for firstMarkDuration. A mark that
	// follows the last within that time is four times as long. A wrong one delays the signer's transfers by their
	// confirmation, and adds no copies.
	firstMarkDuration, maxMarkDuration = 2 * time.Second, 32 * time.Second
)

// getAllowance returns the bytes of unconfirmed batches of signer that a block may hold.
func (p *Pool) getAllowance(view component.View, signer string) int {
	if view.Now < p.marks[signer].Until {
		return 0
	}
	return getFullAllowance(view)
}

// getFullAllowance returns the allowance of a signer without a mark. Under a minimum block interval a block has more
// time for a fetch, and a batch that it omits waits longer.
func getFullAllowance(view component.View) int {
	return maxUnconfirmedBytes * int(1+2*view.Epoch.Parameters.MinBlockIntervalMs/time.Second.Milliseconds())
}

func (p *Pool) penalizeSigner(now time.Duration, signer string) {
	if mark := p.marks[signer]; now >= mark.Until {
		mark.Start(now, firstMarkDuration, maxMarkDuration, firstMarkDuration)
		p.marks[signer] = mark
	}
}

// isHeldAtProposerSite reports whether the site of the latest proposer holds the batch of e. Its omission then shows
// that proposer's own mark, and no failed delivery. If it marked the signer here, marks would renew each other.
func (p *Pool) isHeldAtProposerSite(view component.View, e *entry) bool {
	if p.latestProposer >= len(view.Epoch.Validators) {
		return false
	}
	site := view.Epoch.GetSiteIndex(p.latestProposer)
	return site == p.peers.Mesh.GetSite() || e.State.holderSites.hasSite(site)
}

// CountMarkedSigners returns the number of signers without an allowance.
func (p *Pool) CountMarkedSigners(now time.Duration) (markedCount int) {
	for _, mark := range p.marks {
		if now < mark.Until {
			markedCount++
		}
	}
	return markedCount
}

func (p *Pool) isHub(site, index int) bool {
	hubs := p.peers.Mesh.ListHubs(site)
	return slices.Contains(hubs[:], index)
}

// buildConfirmationTest returns the test of whether sites with enough stake hold a pending batch. A site holds what one
// of its hubs has reported, since its other members can fetch that without crossing a link. The own site holds every
// batch.
//
// A quorum suffices, except for a signer whose backlog exceeds all others together. Its megabytes reach the last site
// up to a second later while TCP is in slow start, and that site's clients and proposers would wait for them.
func (p *Pool) buildConfirmationTest(view component.View) func(e *entry) bool {
	mesh := p.peers.Mesh
	_, pendingBytes := p.GetSize()
	var assumedStake, reportingStake uint64
	stakesBySite := make([]uint64, len(view.Epoch.Sites))
	for site := range stakesBySite {
		for _, index := range view.Epoch.GetSiteMembers(site) {
			if site == mesh.GetSite() {
				assumedStake += view.Epoch.Validators[index].Stake
			} else {
				stakesBySite[site] += view.Epoch.Validators[index].Stake
			}
		}
		hub := mesh.ListHubs(site)[0]
		if hub != component.NoValidator && mesh.IsPreferred(hub) && !mesh.IsBehindSlowLink(hub) {
			reportingStake += stakesBySite[site]
		}
	}
	return func(e *entry) bool {
		stake := assumedStake
		for site, siteStake := range stakesBySite {
			if e.State.holderSites.hasSite(site) {
				stake += siteStake
			}
		}
		remainingShare := 1 - float64(view.Now-e.State.arrivedAt)/float64(confirmationTimeout)
		isDominant := 2*p.mempool.GetSignerBytes(e.Batch.Signer) > pendingBytes+4*maxUnconfirmedBytes
		return 3*float64(stake) > 2*float64(view.Epoch.GetTotalStake())*remainingShare &&
			(!isDominant || float64(stake) >= float64(assumedStake+reportingStake)*remainingShare)
	}
}

// Eligibility describes a new block. It may hold the batches that have not expired and that no ancestor has.
type Eligibility struct {
	TimeMs int64
	// Ancestors are the complete blocks between the tip and the new one.
	Ancestors []*Assembly
}

func (b Eligibility) admitsEntry(e *entry) bool {
	if slices.Contains(b.Ancestors, e.State.assembly) || e.Batch.DeadlineMs < b.TimeMs {
		return false
	}
	// A competing block may have taken the batch later, or an ancestor before the pool did.
	return !slices.ContainsFunc(b.Ancestors, func(a *Assembly) bool { return a.FindBatch(e.Batch.ID) != nil })
}

// HasEligible reports whether block may hold a pending batch for which its signer canPay, deferred or not.
func (p *Pool) HasEligible(block Eligibility, canPay func(*chain.Batch) bool) bool {
	return p.mempool.HasEligible(func(e *entry) bool { return block.admitsEntry(e) && canPay(e.Batch) })
}

// SelectBatches returns batches of at most maxBytes in all for block, at height. It keeps those that are available and
// that tryAdd accepts, in block order. None of them has committed.
func (p *Pool) SelectBatches(
	view component.View, height uint64, maxBytes int, block Eligibility, tryAdd func(*chain.Batch) bool,
) []*chain.Batch {
	isConfirmed := p.buildConfirmationTest(view)
	unconfirmedBytes := map[string]int{}
	shares := mempool.Shares{MaxBytes: maxBytes, Rotation: height}
	if p.Limit.MaxBytes > 0 {
		// Such a block is too small for a batch of each signer, so they share it together with its ancestors.
		shares.TargetBytes = p.Limit.MaxBytes
		shares.Rotation = peers.DrawSeed(height, 0)
		shares.UsedBytes = map[string]int{}
		for _, ancestor := range block.Ancestors {
			for _, index := range ancestor.arrivals {
				shares.UsedBytes[ancestor.batches[index].Signer] += len(ancestor.batches[index].Encoded)
			}
		}
	}
	return p.mempool.Select(shares, block.admitsEntry, func(e *entry) bool {
		batch := e.Batch
		if isConfirmed(e) {
			return tryAdd(batch)
		}
		byteCount := unconfirmedBytes[batch.Signer] + len(batch.Encoded)
		if view.Now < e.State.deferredUntil || byteCount > p.getAllowance(view, batch.Signer) || !tryAdd(batch) {
			return false
		}
		unconfirmedBytes[batch.Signer] = byteCount
		return true
	})
}
