package workload

// drawMs returns a duration from minMs to maxMs.
func (b *faultBuilder) drawMs(minMs, maxMs int64) int64 {
	return minMs + b.random.Int64N(maxMs-minMs+1)
}

// addGreyFailures adds faults that end before a timeout of seconds would find them: one degraded link at a time, and
// independently of that one paused validator. Every third link fault is on all links of one site, always the same, so
// that the others keep a healthy path to a quorum.
func (b *faultBuilder) addGreyFailures() {
	const minEpisodeMs, maxEpisodeMs, minGapMs, maxGapMs = 2000, 6000, 500, 2000
	const minPauseMs, maxPauseMs = 100, 900
	degradedSite := b.drawSites()[0]
	for startMs, index := int64(faultStartMs), 0; startMs+minEpisodeMs <= b.endMs; index++ {
		target, endMs := degradedSite, min(startMs+b.drawMs(minEpisodeMs, maxEpisodeMs), b.endMs)
		if sites := b.drawSites(); index%3 != 0 {
			target = sites[0] + ":" + sites[1]
		}
		b.addLinkEpisode(target, startMs, endMs)
		startMs = endMs + b.drawMs(minGapMs, maxGapMs)
	}
	for pauseMs := faultStartMs + b.drawMs(0, maxGapMs); pauseMs+maxPauseMs < b.endMs; {
		firm, resumeMs := b.network.Firms[b.random.IntN(len(b.network.Firms))], pauseMs+b.drawMs(minPauseMs, maxPauseMs)
		b.add(pauseMs, ActionPause, firm, 0)
		b.add(resumeMs, ActionResume, firm, 0)
		pauseMs = resumeMs + b.drawMs(minGapMs, maxGapMs)
	}
}

// addLinkEpisode makes the links of target flap, lose packets, delay them or lose bandwidth from startMs to endMs.
func (b *faultBuilder) addLinkEpisode(target string, startMs, endMs int64) {
	const minFlapMs, maxFlapMs = 100, 900
	drawValue := func(minValue, maxValue int) float64 { return float64(minValue + b.random.IntN(maxValue-minValue+1)) }
	switch b.random.IntN(4) {
	case 0:
		b.add(startMs, ActionLoss, target, drawValue(2, 20))
	case 1:
		b.add(startMs, ActionDelay, target, drawValue(50, 500))
	case 2:
		b.add(startMs, ActionRate, target, drawValue(1, 5))
	default:
		b.add(startMs, ActionCut, target, 0)
		for healMs := startMs + b.drawMs(minFlapMs, maxFlapMs); healMs+maxFlapMs < endMs; {
			cutMs := healMs + b.drawMs(minFlapMs, maxFlapMs)
			b.add(healMs, ActionHeal, target, 0)
			b.add(cutMs, ActionCut, target, 0)
			healMs = cutMs + b.drawMs(minFlapMs, maxFlapMs)
		}
	}
	b.add(endMs, ActionHeal, target, 0)
}
