package replica

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/relay"
	"github.com/wickerline/wickerline/internal/validator/wire"
)

// Signature checks that fail or add nothing are charged to the peer that caused them, and a peer whose
// budget is spent is not heard. Relays forward unverified content, so a faulty member can spend an honest
// peer's budgets for that. It cannot spend the first-hand budget, which covers what the peer has signed
// or verified itself, and liveness needs only first-hand messages. See journal/peer-budgets.md.

const (
	// A peer may request servedBytesPerSecond, and servedBurst's worth at once.
	servedBytesPerSecond = 32 << 20
	servedBurst          = 300 * time.Millisecond
	// wastedCheckCost allows 100 wasted checks a second in each budget, and wasteBurst's worth at once.
	wastedCheckCost = 10 * time.Millisecond
	wasteBurst      = time.Second
	// faultPenalty is the charge for an invalid first-hand signature, which proves its sender faulty.
	faultPenalty = 10 * time.Second
	// suspectDuration is how long after a rejected message a peer's batches are verified before they are relayed.
	suspectDuration = time.Minute
)

// allowance is a peer's use of this validator's resources. It outlasts the peer's connections.
type allowance struct {
	served relay.Budget
	// missingBatchChecks covers only the batches that a candidate lacks, so fetching outlasts batchChecks.
	firstHandChecks, relayedChecks, batchChecks, missingBatchChecks relay.Budget

	suspectUntil     time.Duration
	nextRejectionLog time.Duration
}

// chargeBudget reports whether p may have an answer of byteCount bytes now.
func (r *Replica) chargeBudget(p *peer, byteCount int) bool {
	if p.served.IsSpent(r.now, servedBurst) {
		return false
	}
	p.chargeServedBytes(r.now, byteCount)
	return true
}

func (a *allowance) chargeServedBytes(now time.Duration, byteCount int) {
	a.served.Charge(now, time.Duration(byteCount)*time.Second/servedBytesPerSecond)
}

// source is the peer that delivered a proposal, votes or evidence, and whether it vouches for them.
type source struct {
	*peer
	isFirstHand bool
}

func (s source) getCheckBudget() *relay.Budget {
	if s.isFirstHand {
		return &s.firstHandChecks
	}
	return &s.relayedChecks
}

func (s source) isMuted(now time.Duration) bool { return s.getCheckBudget().IsSpent(now, wasteBurst) }

func (s source) chargeUselessChecks(now time.Duration, checkCount int) {
	s.getCheckBudget().Charge(now, time.Duration(checkCount)*wastedCheckCost)
}

// chargeFailedChecks charges a failed batch of checks, which is then repeated one by one.
func (r *Replica) chargeFailedChecks(sender source, checkCount int) {
	if sender.chargeUselessChecks(r.now, 2*checkCount); sender.isFirstHand {
		sender.firstHandChecks.Charge(r.now, faultPenalty)
		r.log.Warn("faulty peer: it vouched for an invalid signature, and is not heard for a while", "peer", sender.name)
	}
}

func (r *Replica) isBatchMissing(batch *chain.Batch) bool {
	return r.hasCandidate(func(c *candidate) bool { return c.isMissing(batch.ID) })
}

// canPoolBatch reports whether the mempool would take a relayed batch if its signature is valid.
func (r *Replica) canPoolBatch(batch *chain.Batch) bool {
	return r.isAdmissible(batch) && r.mempool.HasCapacity(batch.Signer, r.describeNetwork().GetPoolLimits(), true)
}

// shouldVerifyBatch reports whether batch is useful and its sender may cause a check.
func (r *Replica) shouldVerifyBatch(sender *peer, batch *chain.Batch) bool {
	return !sender.batchChecks.IsSpent(r.now, wasteBurst) && r.canPoolBatch(batch) ||
		!sender.missingBatchChecks.IsSpent(r.now, wasteBurst) && r.isBatchMissing(batch)
}

// chargeInvalidBatch also charges for the valid batches that the failure made be checked singly.
func (r *Replica) chargeInvalidBatch(sender *peer, batch *chain.Batch) {
	if sender.batchChecks.Charge(r.now, verifyBatchCount*wastedCheckCost); r.isBatchMissing(batch) {
		sender.missingBatchChecks.Charge(r.now, verifyBatchCount*wastedCheckCost)
	}
}

// areBatchesValid checks a suspect's bundle at once, so that the next hop does not blame this validator.
func (r *Replica) areBatchesValid(sender *peer, message *wire.Batches) bool {
	if sender.batchChecks.IsSpent(r.now, wasteBurst) {
		return false
	}
	var checks []chain.SignatureCheck
	isChecked := map[chain.Hash]bool{}
	for _, encoded := range message.Encoded {
		batch, err := chain.DecodeBatch(encoded)
		if err != nil || batch.ChainID != r.config.ChainID || r.relayed.unverifiedIDs[batch.ID] {
			return false // Repeating a queued batch must not cause further checks.
		}
		if r.canPoolBatch(batch) && !isChecked[batch.ID] {
			checks, isChecked[batch.ID] = append(checks, batch.GetSignatureCheck()), true
		}
	}
	isValid := !slices.Contains(r.env.Verifier.VerifyEach(checks), false)
	if !isValid {
		sender.batchChecks.Charge(r.now, time.Duration(2*len(checks))*wastedCheckCost)
	}
	return isValid
}
