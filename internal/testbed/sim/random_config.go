package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
)

// maxFeatureValidators bounds the networks that draw every feature. Larger ones would dominate the cost.
const maxFeatureValidators = 13

func drawValidatorCount(random *rand.Rand) int {
	switch permille := random.IntN(1000); {
	case permille < 1:
		return drawElement(random, 60, 120)
	case permille < 10:
		return drawElement(random, 18, 24, 31)
	case permille < 70:
		return 8 + random.IntN(6)
	}
	return drawElement(random, 4, 4, 4, 4, 5, 6, 7, 7)
}

func drawConfig(seed uint64) config {
	random := newRandom(seed, 0)
	validatorCount := drawValidatorCount(random)
	c := newConfig(seed, validatorCount, 1+random.IntN(min(validatorCount, 6)))
	c.features = drawFeatures(seed, random)
	c.hasIdentityLoad = true
	if validatorCount > maxFeatureValidators {
		c.features &= featureMembershipChange | featureKeyRotation | featureActivation | featureByzantineVoter
	}
	isStakeUnequal := random.IntN(3) == 0
	if isStakeUnequal {
		for firm := range c.stakes {
			c.stakes[firm] = 1 + random.Uint64N(drawElement[uint64](random, 3, 10))
		}
	}
	c.drawSites(random)
	c.drawOptions(random)
	c.drawSnapshotOptions(random)
	if c.features.has(featureActivation) || !c.features.has(featureObserver) && random.IntN(20) == 0 {
		c.parameters.ProtocolVersion = 1 + random.Uint32N(chain.LatestProtocolVersion-1)
	}
	c.drawChanges(random)
	c.maxFaultyIsOneThird = validatorCount%3 == 0 && !isStakeUnequal && random.IntN(2) == 0
	c.drawByzantineFirms(random)
	c.drawRemoteSigners(random)
	if c.features.has(featureObserver) {
		c.observers = []int{c.addCandidate(c.sites[random.IntN(payerCount)])}
	}
	return c
}

func (c *config) drawSites(random *rand.Rand) {
	if random.IntN(3) == 0 {
		for firm := range c.sites {
			c.sites[firm] = random.IntN(len(c.oneWayDelays))
		}
	}
	for a := range c.oneWayDelays {
		for b := range a {
			c.oneWayDelays[a][b] = time.Duration(2+random.IntN(140)) * time.Millisecond
			c.oneWayDelays[b][a] = c.oneWayDelays[a][b]
		}
	}
}

// drawOptions makes thresholds small, so that short runs rotate segments and write checkpoints.
func (c *config) drawOptions(random *rand.Rand) {
	c.pipelineDepth = drawElement(random, 1, 2, 3, 4, 6)
	if c.features.has(featureOrphanLock) { // A lock on a descendant needs a second height in flight.
		c.pipelineDepth = max(c.pipelineDepth, 2)
	}
	c.syncDelay = drawElement(random, time.Millisecond, 5*time.Millisecond, 40*time.Millisecond)
	c.hasLargeBatches = random.IntN(2) == 0
	c.parameters.MinBlockIntervalMs = drawElement[int64](random, 0, 0, 0, 0, 0, 0, 150, 2000)
	if c.features.has(featuresWithManyHeights) {
		c.parameters.MinBlockIntervalMs = min(c.parameters.MinBlockIntervalMs, drawElement[int64](random, 0, 150))
	}
	c.parameters.IDRetentionMs = drawElement(random, c.parameters.IDRetentionMs, c.parameters.IDRetentionMs, 6000, 1500)
	options := &c.options
	options.BlockPace = drawElement(random, 0, 0, 100*time.Millisecond)
	options.SnapshotGap = drawElement[uint64](random, 0, 4, 12)
	options.Store.SegmentBytes = drawElement[int64](random, 0, 4000, 16000)
	options.Store.CacheBytes = drawElement(random, 0, 1)
	options.Signer.CompactionBytes = drawElement[int64](random, 3000, 20000)
	options.Ledger.CheckpointBlocks = drawElement(random, 0, 4, 15)
	options.Ledger.SegmentRecords = drawElement(random, 8, 64)
	if c.features.has(featureRepair) {
		options.Store.SegmentBytes = 4000
		options.Store.CacheBytes = 1
	}
}

// addCandidate returns the index of a new firm without stake.
func (c *config) addCandidate(site int) int {
	c.stakes = append(c.stakes, 0)
	c.sites = append(c.sites, site)
	return len(c.stakes) - 1
}

// drawChanges plans up to three membership changes and two rotations, each of another firm, and sometimes
// a new block interval.
func (c *config) drawChanges(random *rand.Rand) {
	firms := random.Perm(len(c.stakes))
	if c.features.has(featureKeyRotation) {
		for range 1 + random.IntN(2) {
			name := getFirmName(firms[0])
			c.changes = append(c.changes, governance.Action{
				Kind: governance.SetConsensusKey, Name: name, ConsensusKey: listConsensusKeys(name)[1].GetPublicKey(),
			})
			firms = firms[1:]
		}
	}
	if c.features.has(featureMembershipChange) {
		for _, firm := range firms[:min(len(firms), 1+random.IntN(3))] {
			c.changes = append(c.changes, c.drawMembershipChange(random, firm))
		}
	}
	if len(c.changes) > 0 && random.IntN(4) == 0 { // The interval decides how far ahead a validator signs.
		c.changes = append(c.changes, governance.Action{
			Kind: governance.SetParameter, Name: governance.ParameterMinBlockIntervalMs,
			Value: 150 - min(150, uint64(c.parameters.MinBlockIntervalMs)),
		})
	}
	random.Shuffle(len(c.changes), func(a, b int) { c.changes[a], c.changes[b] = c.changes[b], c.changes[a] })
}

// drawMembershipChange never removes a firm that pays.
func (c *config) drawMembershipChange(random *rand.Rand, firm int) governance.Action {
	name := getFirmName(firm)
	_, totalStake := sumStakes(c.stakes, func(int) bool { return false })
	// A large stake leaves the quorums of two epochs little in common.
	addedStake := 1 + random.Uint64N(drawElement(random, 1, 2, 2, 3*totalStake))
	switch kind := random.IntN(4); {
	case kind <= 1 && firm >= payerCount:
		return governance.Action{Kind: governance.RemoveFirm, Name: name}
	case kind <= 2:
		return governance.NewAdmission(c.buildFirm(c.addCandidate(random.IntN(len(c.oneWayDelays))), addedStake))
	}
	return governance.Action{Kind: governance.SetStake, Name: name, Stake: c.stakes[firm] + addedStake}
}

// drawBehavior returns the behaviours that the features of the run call for.
func (c *config) drawBehavior(random *rand.Rand) (drawn behavior) {
	if c.features.has(featureByzantineVoter) {
		for range 1 + random.IntN(3) {
			drawn |= drawElement(random, behavior(1)<<random.IntN(voterBehaviorCount),
				behavior(2)<<random.IntN(voterBehaviorCount-1), equivocates, forgetsLocks)
		}
	}
	if c.features.has(featureFalsePruningClaim) {
		drawn |= claimsPruning
	}
	if c.features.has(featureMutatedMessage) {
		drawn |= mutatesMessages
	}
	// Votes of an ended epoch matter most where a snapshot skips the start of the next.
	isAttackLikely := drawn != 0 || c.features.has(featureSnapshot) && !c.features.has(featureDataLoss)
	if c.features.has(featureRetiredKey) || isAttackLikely && len(c.changes) > 0 && random.IntN(4) > 0 {
		drawn |= usesEndedEpochs
	}
	return drawn
}

// drawByzantineFirms corrupts as much stake as the limit allows, or in some runs less.
func (c *config) drawByzantineFirms(random *rand.Rand) {
	shared := c.drawBehavior(random)
	if shared == 0 {
		return
	}
	maxCount := drawElement(random, 1, len(c.stakes))
	for _, firm := range random.Perm(len(c.stakes)) {
		isFaulty := func(other int) bool { return other == firm || c.behaviors[other] != 0 }
		if len(c.behaviors) < maxCount && c.isWithinFaultLimit(isFaulty) {
			c.behaviors[firm] = drawElement(random, shared, shared, shared|c.drawBehavior(random))
		}
	}
}

// drawRemoteSigners gives one, two or all honest firms a remote signer and a standby.
func (c *config) drawRemoteSigners(random *rand.Rand) {
	if !c.features.has(featureFailover) {
		return
	}
	honest := slices.DeleteFunc(random.Perm(len(c.stakes)), func(firm int) bool { return c.behaviors[firm] != 0 })
	c.remoteSignerFirms = honest[:min(len(honest), drawElement(random, 1, 1, 2, len(honest)))]
}
