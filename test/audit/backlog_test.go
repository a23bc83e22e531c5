package audit

import (
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/wickerline/wickerline/internal/testbed/devnet"
	"github.com/wickerline/wickerline/internal/testbed/wan"
)

const killWaveCount = 3

// stallByCrashes kills and pauses, alternately, the fewest targets that leave no quorum, for -stall-duration.
func (i *injection) stallByCrashes() {
	count := 0
	for stake := i.record.Genesis.getTotalStake(); i.record.Genesis.isQuorum(stake); count++ {
		stake -= i.getStake(i.targets[count])
	}
	for index, v := range i.targets[:count] {
		assert.NoError(i.t, []func() error{v.Kill, v.Pause}[index%2]())
	}
	i.killDuringDrain(func() {
		for index, v := range i.targets[:count] {
			if index%2 == 0 {
				i.startValidator(v, false)
			} else {
				assert.NoError(i.t, v.Resume())
			}
		}
	})
}

// stallByPartition cuts every link between two halves of the sites for -stall-duration.
func (i *injection) stallByPartition() {
	sites := i.listShuffledSites()
	applyChange := func(change wan.Change) {
		for _, first := range sites[:len(sites)/2] {
			for _, second := range sites[len(sites)/2:] {
				change.Target = first + ":" + second
				assert.NoError(i.t, i.network.ChangeLinks(change))
			}
		}
	}
	applyChange(wan.Change{Action: wan.ActionCut})
	i.killDuringDrain(func() { applyChange(wan.Change{Action: wan.ActionHeal}) })
}

// killDuringDrain calls endStall after -stall-duration and records the time to the next commit. It then kills
// validators in waves of up to a sixth of stake, while the clients' backlog drains.
func (i *injection) killDuringDrain(endStall func()) {
	time.Sleep(*stallDuration)
	stallHeight, start := i.getKnownHeight(), time.Now()
	i.logEvent("the stall at height %d ends with a backlog of %d", stallHeight, i.backlogCount.Load())
	endStall()
	for i.getKnownHeight() == stallHeight && time.Since(start) < recoveryTimeout {
		time.Sleep(5 * time.Millisecond)
	}
	addEntry(&i.recorder, &i.record.Recoveries, recovery{
		Episode: "the stall, to the first commit", ToReceipt: time.Since(start),
	})
	minBacklogCount := *rate * min(*stallDuration, *sdkTimeout).Seconds() / 2
	assert.Greater(i.t, float64(i.backlogCount.Load()), minBacklogCount, "backlog at the first kill")
	for range killWaveCount {
		var wave []*devnet.Validator
		var stake uint64
		for _, index := range i.random.Perm(len(i.targets)) {
			if stake += i.getStake(i.targets[index]); len(wave) == 0 || 6*stake <= i.record.Genesis.getTotalStake() {
				wave = append(wave, i.targets[index])
			}
		}
		i.logEvent("killing %d validators at height %d, with a backlog of %d",
			len(wave), i.getKnownHeight(), i.backlogCount.Load())
		forEachTarget((*injection).killAtOnce)(&injection{i.audit, deriveRandom(i.random), wave})
		time.Sleep(*faultDuration)
	}
}
