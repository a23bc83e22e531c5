package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// States of a Verdict.
const (
	StateHealthy  = "healthy"
	StateDegraded = "degraded"
	// StateStalled means that no block commits anywhere.
	StateStalled = "stalled"
	// StateIsolated means that no block commits here, and that the unreachable validators may be a quorum.
	StateIsolated   = "isolated"
	StateCatchingUp = "catching_up"
	StateStarting   = "starting"
	StateForked     = "forked"
)

// Verdict is the state of the chain as one validator can tell it.
type Verdict struct {
	State string `json:"state"`
	Text  string `json:"text"`
	// Margin says which validators may still stop. It is empty unless blocks commit.
	Margin string `json:"margin,omitempty"`
}

func (r *Report) countValidators(matches func(ValidatorReport) bool) (count int, stake int64) {
	for _, validator := range r.Validators {
		if matches(validator) {
			count, stake = count+1, stake+int64(validator.Stake)
		}
	}
	return count, stake
}

// buildVerdict returns the state of the chain, after this validator's own failure to vote.
func (r *Report) buildVerdict() Verdict {
	verdict := r.buildChainVerdict()
	if !r.Signing && (verdict.State == StateDegraded || verdict.State == StateStalled) && !r.IsObserver {
		verdict.Text = "This validator does not vote. " + verdict.Text
	}
	return verdict
}

func (r *Report) buildChainVerdict() Verdict {
	votingCount, _ := r.countValidators(func(v ValidatorReport) bool { return v.Voting })
	reachableCount, reachableStake := r.countValidators(ValidatorReport.isReachable)
	voting := fmt.Sprintf("%d of %d validators vote", votingCount, len(r.Validators))
	switch q := r.Quorum; {
	case r.Fork != nil:
		return Verdict{State: StateForked, Text: "The chain has forked, and this validator has stopped."}
	case r.IsObserver:
		return r.buildObserverVerdict()
	case r.IsDiskBehind:
		return Verdict{State: StateDegraded, Text: "This validator is falling behind, because its disk is slow or hung."}
	case r.isStarting():
		return Verdict{State: StateStarting, Text: "This validator has just started and is connecting to its peers."}
	case r.lacksKeptBlocks():
		return Verdict{State: StateCatchingUp, Text: fmt.Sprintf(
			"This validator is at height %d, and waits for the canonical blocks through %d.", r.Height, r.KeptHeight)}
	case r.IsBypassed:
		return Verdict{State: StateDegraded, Text: bypassedText}
	case r.isResuming():
		return Verdict{State: StateCatchingUp, Text: resumingText}
	case r.isBehind():
		return Verdict{State: StateCatchingUp, Text: fmt.Sprintf(
			"This validator is catching up: it is at height %d and the network is at %d.", r.Height, r.NetworkHeight)}
	case r.IsRemoved || len(r.Validators) > 0 && r.FindValidator(r.Name) == nil && r.IsCutOff:
		return Verdict{
			State: StateIsolated,
			Text:  "This validator is not in the validator set, so its view may be outdated.",
		}
	case (r.isStalled() || r.IsCutOff) && q.TotalStake-reachableStake >= q.RequiredStake:
		return Verdict{State: StateIsolated, Text: fmt.Sprintf(
			"This validator reaches %d of its %d peers and has seen no block for %s. "+
				"The chain may be running without it.",
			max(reachableCount-1, 0), len(r.Validators)-1, formatMs(r.CommitAgeMs))}
	case r.isStalled() && reachableStake < q.RequiredStake:
		return Verdict{State: StateStalled, Text: fmt.Sprintf(
			"The chain is stalled: no block for %s. Only %d of %d validators answer, and a quorum needs stake %d more.",
			formatMs(r.CommitAgeMs), reachableCount, len(r.Validators), -q.SpareStake)}
	case r.isStalled() && q.SpareStake < 0:
		return Verdict{State: StateStalled, Text: fmt.Sprintf(
			"The chain is stalled: no block for %s. Only %s, and a quorum needs stake %d more.",
			formatMs(r.CommitAgeMs), voting, -q.SpareStake)}
	case r.isStalled():
		return Verdict{
			State: StateStalled,
			Text:  fmt.Sprintf("The chain is stalled: no block for %s.", formatMs(r.CommitAgeMs)),
		}
	case r.isRecovering():
		return Verdict{State: StateDegraded, Text: "The chain is committing, and validators are rejoining."}
	case q.SpareStake < 0:
		return Verdict{State: StateDegraded, Text: fmt.Sprintf("The chain is losing its quorum: only %s.", voting)}
	case r.isSigningSlowly():
		return Verdict{
			StateDegraded,
			fmt.Sprintf("The chain is committing, with problems: %s, but this one votes late.", voting),
			r.describeMargin() + " A stop that makes this validator's votes necessary slows every block.",
		}
	case len(r.Findings) > 0 || votingCount < len(r.Validators):
		return Verdict{
			StateDegraded,
			fmt.Sprintf("The chain is committing, with problems: %s.", voting),
			r.describeMargin(),
		}
	}
	return Verdict{StateHealthy, fmt.Sprintf("The chain is healthy: %s.", voting), r.describeMargin()}
}

// describeMargin adds the failed links between voters to describePermittedStops.
func (r *Report) describeMargin() string {
	text := r.describePermittedStops()
	disconnected := r.findDisconnectedValidators(func(v ValidatorReport) bool { return v.Voting })
	if names, stake := r.describeValidators(func(v ValidatorReport) bool { return disconnected[v.Name] }); stake > 0 {
		text += fmt.Sprintf(" These lack a working connection to another validator that votes: %s.", names)
	}
	return text
}

// describePermittedStops says which voting validators, and which sites, may stop without a stall.
func (r *Report) describePermittedStops() string {
	voters := slices.DeleteFunc(slices.Clone(r.Validators), func(v ValidatorReport) bool { return !v.Voting })
	slices.SortFunc(voters, func(a, b ValidatorReport) int { return cmp.Compare(b.Stake, a.Stake) })
	count := 0
	disconnectedStake := r.sumDisconnectedStake(func(v ValidatorReport) bool { return v.Voting })
	spare := r.Quorum.SpareStake - disconnectedStake
	for ; count < len(voters) && spare >= int64(voters[count].Stake); count++ {
		spare -= int64(voters[count].Stake)
	}
	if names, stake := r.describeValidators(func(v ValidatorReport) bool { return v.Voting && !v.MayStop }); stake > 0 {
		if stake == r.Quorum.VotingStake {
			return "No further validator may stop."
		}
		return fmt.Sprintf("These must not stop: %s. Any other one may.", names)
	}
	text := fmt.Sprintf("Any %d of them may stop without halting it.", max(count, 1))
	var requiredSites []string
	for _, site := range r.Sites {
		if !r.hasQuorumWithout(func(v ValidatorReport) bool { return v.Site == site }, disconnectedStake) {
			requiredSites = append(requiredSites, site)
		}
	}
	switch {
	case len(r.Sites) == 1:
		return text
	case len(requiredSites) == 0:
		return text + " So may any one site."
	}
	return fmt.Sprintf("%s The loss of one of these sites would halt it: %s.", text, strings.Join(requiredSites, ", "))
}
