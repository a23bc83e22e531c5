package sim

import (
	"cmp"
	"slices"
	"time"
)

// hasQuorumWithout reports whether the firms that are not faulty, without excluded, are a quorum of every epoch that
// may still have to decide a height. Some of them have synced the height that is pipelineDepth below the last
// certificate, so earlier epochs need no quorum.
func (r *randomRun) hasQuorumWithout(excluded *machine) bool {
	isMissing := func(firm int) bool { return r.isFirmFaulty(firm) || excluded != nil && firm == excluded.firm }
	depth := uint64(r.config.pipelineDepth)
	first := r.history.getEpoch(max(r.history.getHeight(), depth) - depth + 1)
	var stakes []uint64
	for _, epoch := range r.history.epochs {
		stakes = make([]uint64, len(r.config.stakes))
		for _, validator := range epoch.Validators {
			stakes[r.firmsByName[validator.Name]] = validator.Stake
		}
		if epoch.Number >= first.Number && !isBelowOneThird(stakes, isMissing) {
			return false
		}
	}
	for _, change := range r.config.changes { // Applying a change again has no effect.
		if applyChange(stakes, change); !isBelowOneThird(stakes, isMissing) {
			return false
		}
	}
	return true
}

// keepMinimalQuorum cuts the power of every firm that a quorum can do without, in random order or site by site. A
// Byzantine firm may instead continue its attack.
func (r *randomRun) keepMinimalQuorum() {
	if !r.hasQuorumWithout(nil) {
		return
	}
	siteRanks := r.random.Perm(len(r.config.oneWayDelays))
	if r.drawChance(0.5) {
		clear(siteRanks)
	}
	followsEpisode := r.drawChance(0.8)
	getRank := func(firm int) int {
		switch {
		case followsEpisode && r.outsider != nil && firm == r.outsider.firm:
			return -1
		case followsEpisode && r.insider != nil && firm == r.insider.firm:
			return len(siteRanks)
		}
		return siteRanks[r.config.sites[firm]]
	}
	firms := r.random.Perm(len(r.config.stakes))
	slices.SortStableFunc(firms, func(a, b int) int { return cmp.Compare(getRank(a), getRank(b)) })
	for _, firm := range firms {
		m := r.machines[firm]
		if m.isKeptDown || m.isObserver() || !m.isHonest() && r.drawChance(0.3) || !r.hasQuorumWithout(m) {
			continue
		}
		r.writeTrace("%s is outside the minimal quorum", m)
		for _, stopped := range m.listFirmMachines() {
			stopped.isKeptDown = true
			stopped.cutPower()
		}
	}
}

// restartQuorum restarts none, some or all of the running machines.
func (r *randomRun) restartQuorum() {
	probability := drawElement(r.random, 0, 0, 0.3, 1)
	if probability == 1 {
		r.coverage["minimal quorums that restart"]++
	}
	for _, m := range r.selectMachines(func(m *machine) bool { return m.process != nil }) {
		if r.drawChance(probability) {
			m.restart()
		}
	}
}

// checkMinimalQuorum checks liveness without the machines that are kept down. No client wakes a validator before the
// first commit. It returns the time until that commit.
func (r *randomRun) checkMinimalQuorum() time.Duration {
	for site := range r.config.oneWayDelays {
		inSite := r.selectMachines(func(m *machine) bool { return m.site == site && m.isMember() })
		if len(inSite) > 0 && !slices.ContainsFunc(inSite, func(m *machine) bool { return !m.isKeptDown }) {
			r.coverage["sites outside a minimal quorum"]++
		}
	}
	r.clients.isPaused = true
	r.runFor(r.network.drainedAt - r.now) // Until then, new frames wait behind delayed ones.
	recoveryTime := r.checkLiveness()
	r.checkObservers()
	r.checkStoredBlocks()
	return recoveryTime
}
