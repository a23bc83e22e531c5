package sim

import (
	"slices"
	"time"

	"github.com/wickerline/wickerline/internal/validator/wire"
)

// The strategies of this file send unsigned claims that are false.

func omitProposal(*coalition, *process, *machine, *wire.Proposal) (*wire.Proposal, time.Duration) {
	return nil, 0
}

// abstainAndReportFailures claims a round fence at every height in flight. The coalition also reports honest
// validators silent about once a second, so that the others seem to lack a quorum.
func abstainAndReportFailures(c *coalition, p *process) {
	const lastRound, callsPerHint = 2, 25
	var messages []wire.Message
	for offset := range uint64(c.config.pipelineDepth) + 1 {
		messages = append(messages, &wire.Abstention{Height: p.getHeight() + 1 + offset, Round: lastRound})
	}
	if c.random.IntN(callsPerHint*len(c.strategiesByFirm)) == 0 {
		messages = append(messages, c.buildFalseHint())
	}
	c.injectToHonestFirms(p, messages...)
}

func (c *coalition) buildFalseHint() *wire.Suspicion {
	hint := new(wire.Suspicion)
	for _, m := range c.listHonestMembers() {
		hint.Validators.Set(m.firm)
	}
	return hint
}

// declareSlowLinks tries to have the member's site bypassed. The hint would excuse its honest members from declaring.
func declareSlowLinks(c *coalition, p *process) {
	c.injectToHonestFirms(p, &wire.SlowLinks{IsDeclared: true}, c.buildFalseHint(), new(wire.BandwidthRequest))
}

func isNoOwnVote(p *process, message wire.Message) bool {
	votes, isVotes := getContent(message).(*wire.Votes)
	return !isVotes || len(votes.Signatures) > 1 || !votes.Signers.Has(p.firm)
}

func isOwnButNoVote(p *process, message wire.Message) bool {
	return isOwnMessage(p, message) && isNoOwnVote(p, message)
}

// claimVotes reports the votes of the coalition, so that its members stay relays.
func claimVotes(c *coalition, p *process) {
	voters := &wire.Voters{Height: p.getHeight() + uint64(c.config.pipelineDepth) + 2}
	for firm := range c.strategiesByFirm {
		voters.Validators.Set(firm)
	}
	c.injectToHonestFirms(p, voters)
}

func (c *coalition) buildFalseProbe() *wire.Probe {
	return &wire.Probe{RoundTrips: slices.Repeat([]time.Duration{time.Millisecond}, len(c.config.oneWayDelays))}
}

// claimShortRoundTrips attracts all routes to the member's site, and shortens the timeouts.
func claimShortRoundTrips(c *coalition, p *process) { c.injectToHonestFirms(p, c.buildFalseProbe()) }

// delayProbeAnswer makes the member fail and recover all the time. The short delay widens its neighbors' margins, and
// the long one makes a link look slow.
func delayProbeAnswer(c *coalition, message wire.Message) time.Duration {
	if probe, isProbe := message.(*wire.Probe); isProbe && probe.ReplyID != 0 {
		return drawElement(c.random, 0, 240*time.Millisecond, 900*time.Millisecond)
	}
	return 0
}
