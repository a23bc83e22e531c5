package fork

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/storage/blocklog"
	"github.com/wickerline/wickerline/internal/validator/component"
	"github.com/wickerline/wickerline/internal/validator/peers"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

const (
	// hashRequestInterval separates the requests to one peer for the block below a gap.
	hashRequestInterval = time.Second
	// maxHashRetries bounds the wait for the remaining peers once enough stake has the same block or none. Without it, one
	// dead or faulty peer could make an archive withhold the only copy. Unlike a deadline, it does not expire in a pause.
	maxHashRetries = 10
)

// comparisonResult is what a peer has shown of the block below a gap, in ascending order of support for the local one.
type comparisonResult int

const (
	// resultPending means that the peer has not answered, or has named another block.
	resultPending comparisonResult = iota
	// resultIncomparable means that either node lacks the block.
	resultIncomparable
	resultEqual
)

// gapConfirmations records which gaps have been compared with the peers. Clients get no block below any other gap, since
// it may be of an abandoned branch.
type gapConfirmations struct {
	confirmed confirmedGaps
	// pending is the gap under comparison, or zero. results is keyed by peer name.
	pending     blocklog.Gap
	results     map[string]comparisonResult
	nextRequest time.Duration
	retryCount  int
}

// findUnconfirmedGap returns the highest gap that is not confirmed.
func (d *Detector) findUnconfirmedGap() (unconfirmed blocklog.Gap, exists bool) {
	for _, gap := range slices.Backward(d.blockLog.ListGaps()) {
		if !d.gapConfirmations.confirmed.containsGap(gap) {
			return gap, true
		}
	}
	return blocklog.Gap{}, false
}

// GetUnconfirmedHeight returns the height through which the stored blocks may be of another branch, or 0.
func (d *Detector) GetUnconfirmedHeight() uint64 {
	if gap, exists := d.findUnconfirmedGap(); exists {
		return gap.First - 1
	}
	return 0
}

// confirmGaps needs the peers only for a block from before protocol 5, or one whose ancestry proof is lost. It then
// sends the requests that are due, and ends the comparison of the pending gap if enough peers have the same
// block. Peers that lack it prove nothing, so their answers suffice only with those of all others, or after maxHashRetries.
func (d *Detector) confirmGaps(view component.View, connected []*peers.Peer) {
	c := &d.gapConfirmations
	gap, exists := d.findUnconfirmedGap()
	if !exists {
		d.missingProofCount = 0
		return
	}
	hasMountainRange := view.Epochs.GetAt(gap.First - 1).Parameters.GetProtocol().HasMountainRange
	if hasMountainRange {
		d.checkGapAncestry(view, gap)
		if !d.mayConfirmWithoutProof() {
			return
		}
	}
	if !isSubrange(gap, c.pending) {
		*c = gapConfirmations{confirmed: c.confirmed, pending: gap, results: map[string]comparisonResult{}}
	}
	isRequestDue := view.Now >= c.nextRequest
	if c.hasEnoughResults(view, connected) {
		if isRequestDue {
			c.retryCount++
		}
		if c.hasEnoughStake(view, connected, resultEqual) || c.hasAllAnswers(view, connected) ||
			c.retryCount > maxHashRetries && !hasMountainRange {
			d.recordConfirmedGap(c.pending)
			return
		}
	}
	if isRequestDue && (len(connected) > 0 || c.retryCount > 0) {
		c.nextRequest = view.Now + hashRequestInterval
		d.requestHashes(connected)
	}
}

// requestHashes asks the peers with resultPending for the block below the pending gap.
func (d *Detector) requestHashes(connected []*peers.Peer) {
	c := &d.gapConfirmations
	for _, peer := range connected {
		if c.results[peer.Name] == resultPending {
			d.env.SendControl(peer.Name, &wire.BlockHashRequest{Height: c.pending.First - 1})
		}
	}
}

// hasEnoughStake reports whether the peers with at least minResult have more than one third of stake. An observer needs
// half of its connected validators.
func (c *gapConfirmations) hasEnoughStake(
	view component.View, connected []*peers.Peer, minResult comparisonResult,
) bool {
	if view.Self == component.NoValidator {
		return 2*c.countResults(minResult) >= max(1, len(connected))
	}
	stake, _ := c.partitionStake(view, minResult)
	return view.Epoch.ExceedsOneThird(stake)
}

// hasEnoughResults reports whether enough stake has the same block or none, or the other peers have at most one third.
func (c *gapConfirmations) hasEnoughResults(view component.View, connected []*peers.Peer) bool {
	_, pendingStake := c.partitionStake(view, resultIncomparable)
	return c.hasEnoughStake(view, connected, resultIncomparable) ||
		view.Self != component.NoValidator && !view.Epoch.ExceedsOneThird(pendingStake)
}

// hasAllAnswers reports whether no validator remains that could show another block. An observer asks those of its site.
func (c *gapConfirmations) hasAllAnswers(view component.View, connected []*peers.Peer) bool {
	if view.Self == component.NoValidator {
		return len(connected) > 0 &&
			c.countResults(resultIncomparable) >= max(len(connected), countSiteValidators(view.Epoch, connected[0].Name))
	}
	_, pendingStake := c.partitionStake(view, resultIncomparable)
	return pendingStake == 0
}

func (c *gapConfirmations) countResults(minResult comparisonResult) (count int) {
	for _, result := range c.results {
		if result >= minResult {
			count++
		}
	}
	return count
}

// partitionStake returns the stake of the peers with at least minResult, and that of the other peers.
func (c *gapConfirmations) partitionStake(view component.View, minResult comparisonResult) (stake, otherStake uint64) {
	for index, validator := range view.Epoch.Validators {
		if c.results[validator.Name] >= minResult {
			stake += validator.Stake
		} else if index != view.Self {
			otherStake += validator.Stake
		}
	}
	return stake, otherStake
}

// HandleBlockHashRequest answers within the sender's rate limit. It reads the block log off the validator's thread.
func (d *Detector) HandleBlockHashRequest(view component.View, sender *peers.Peer, request *wire.BlockHashRequest) {
	if request.Height > view.AppliedHeight || !sender.TryServe(view.Now, readCostBytes) {
		return
	}
	d.env.RunAsync(func() func(component.View) {
		response := &wire.BlockHashResponse{Height: request.Height, BlockHash: d.readBlockHash(request.Height)}
		return func(component.View) { d.env.SendControl(sender.Name, response) }
	})
}

// HandleBlockHashResponse records the result of sender. If it names another block, a wire.Tip requests the evidence.
func (d *Detector) HandleBlockHashResponse(view component.View, sender *peers.Peer, response *wire.BlockHashResponse) {
	c := d.gapConfirmations // The copy keeps a late completion from counting for a later gap.
	if c.results == nil || response.Height != c.pending.First-1 || c.results[sender.Name] != resultPending ||
		!sender.TryServe(view.Now, readCostBytes) {
		return
	}
	d.env.RunAsync(func() func(component.View) {
		localHash := d.readBlockHash(response.Height)
		return func(view component.View) {
			switch {
			case areConflictingHashes(localHash, response.BlockHash):
				d.env.SendControl(sender.Name, &wire.Tip{Height: response.Height, BlockHash: localHash})
			case localHash.IsZero() || response.BlockHash.IsZero():
				c.results[sender.Name] = resultIncomparable
			default:
				c.results[sender.Name] = resultEqual
			}
		}
	})
}

// countSiteValidators returns the number of validators of epoch in the site of the one with name, or 0 without it.
func countSiteValidators(epoch *chain.Epoch, name string) int {
	index, isMember := epoch.FindValidator(name)
	if !isMember {
		return 0
	}
	return len(epoch.GetSiteMembers(epoch.GetSiteIndex(index)))
}
