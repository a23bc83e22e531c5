package monitor

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

// Thresholds of the diagnosis.
const (
	stallAgeMs      = 3 * chain.IdleBlockIntervalMs
	slowRoundTripMs = 600
	// A height takes two or three signatures in series, and the next heights queue behind them.
	slowSigningMs = 50
	// startPeriodMs is the time that a new process needs to connect to its peers and hear their votes.
	startPeriodMs   = 5000
	maxNamesPerSite = 8
)

// Severities of a Finding. Critical means that the chain or this validator is not working.
const (
	SeverityCritical = "critical"
	SeverityWarning  = "warning"
)

const cutOffText = "This validator answers no reads, because the chain can commit without its knowledge: " +
	"it is not a member, or the validators that it cannot reach are a quorum."

const resumingText = "This validator was paused or overloaded, and is catching up; ask again in a few seconds."

const diskBehindText = "This node falls behind and answers no reads, because a decided block has waited for seconds " +
	"for its disk. Check the data directory's disk."

// Finding is one observed problem.
type Finding struct {
	Code     string `json:"code"`
	Severity string `json:"severity"`
	Text     string `json:"text"`
}

type findingList []Finding

func (l *findingList) add(severity, code, format string, arguments ...any) {
	*l = append(*l, Finding{code, severity, fmt.Sprintf(format, arguments...)})
}

const bypassedText = "This site's links are slow. The other sites commit without it, and this validator forwards its " +
	"clients' batches to them."

func formatMs(milliseconds int64) string {
	return (time.Duration(milliseconds) * time.Millisecond).Round(100 * time.Millisecond).String()
}

func (r *Report) isStalled() bool { return r.CommitAgeMs > stallAgeMs }

func (r *Report) isSigningSlowly() bool { return r.Signing && r.SigningDelayMs >= slowSigningMs }

func (r *Report) isStarting() bool {
	return r.StartingForMs != nil && *r.StartingForMs < startPeriodMs
}

// isResuming reports whether the signs of a fault may be only the effect of this process's own pause.
func (r *Report) isResuming() bool {
	return r.HasJustResumed && (r.isStalled() || r.IsCutOff || r.Quorum.VotingStake < r.Quorum.TotalStake)
}

// isRecovering reports whether blocks commit, and the votes that a quorum seems to lack are of rejoining validators.
func (r *Report) isRecovering() bool {
	_, stake := r.countValidators(func(v ValidatorReport) bool {
		return v.isRejoining() || v.Name == r.Name && !v.Voting
	})
	return !r.isStalled() && r.Quorum.SpareStake < 0 && r.Quorum.SpareStake+stake >= 0 &&
		slices.ContainsFunc(r.Validators, ValidatorReport.isRejoining)
}

func (r *Report) isBehind() bool {
	return r.NetworkHeight > r.Height+2*chain.MaxPipelineDepth || r.isStalled() && r.NetworkHeight > r.Height
}

// lacksKeptBlocks reports whether neither this validator nor a connected one has the restart record's last block.
func (r *Report) lacksKeptBlocks() bool {
	return r.Height < r.KeptHeight && !slices.ContainsFunc(r.Validators, func(v ValidatorReport) bool {
		return v.isReachable() && v.Height >= r.KeptHeight
	})
}

// diagnose returns the findings, critical ones first.
func (r *Report) diagnose() []Finding {
	findings := findingList{}
	if r.HasIncarnationMismatch {
		findings.add(SeverityWarning, "other_incarnation", "A peer's genesis file has other restart records, or "+
			"defines another chain, so its connection is refused. If the members have restarted the chain after a "+
			"fork, the node without their record needs \"wickerline fork apply\"; see the runbook for forks.")
	}
	if r.HasOutdatedPeer {
		findings.add(SeverityWarning, "outdated_peer", "A peer runs a release before 0.3.0, so its connection is "+
			"refused; the log names it. Upgrade that peer, or run release 0.3.0 here until all peers have it.")
	}
	if r.Fork != nil { // Every other finding would be its consequence.
		findings.add(SeverityCritical, "fork",
			"This validator has stopped because %s. More than one third of stake was "+
				"faulty or rolled back. Keep the data of every validator, and follow the runbook for forks.", r.Fork)
		slices.Reverse(findings) // The others are warnings.
		return findings
	}
	checks := []func(*findingList){
		r.checkProgress, r.checkProcess, r.checkParticipation, r.checkLinks, r.checkClocks, r.checkResources,
		r.checkQuotas,
		r.checkPeerVersions,
	}
	if r.IsDiskBehind {
		findings.add(SeverityCritical, "disk_behind", "%s", diskBehindText)
	} else if r.BlockSyncDelayMs >= replica.SlowDelay.Milliseconds() {
		findings.add(SeverityWarning, "disk_slow", "Each sync of this node's block log takes at least %s. Blocks slow "+
			"down as soon as a quorum needs it. Check the data directory's disk.", formatMs(r.BlockSyncDelayMs))
	}
	if r.IsObserver {
		checks = []func(*findingList){r.checkObserver, r.checkResources}
	} else if r.IsRemoved { // The members disconnect it, so it knows nothing of them or of the chain.
		checks = []func(*findingList){r.checkProcess, r.checkResources}
	} else if r.isStarting() { // The others would blame peers that it has not heard from yet.
		findings.add(SeverityWarning, "starting", "This validator has just started; ask again in a few seconds.")
		checks = []func(*findingList){r.checkProcess, r.checkResources}
	} else if r.lacksKeptBlocks() { // The others would blame peers that wait for the same blocks.
		findings.add(SeverityCritical, "kept_blocks_missing", "The restart record keeps the blocks through height %d, "+
			"and no connected validator has them. Start the node on which \"wickerline fork keep\" ran. If that is an "+
			"observer and it runs, import its snapshot into a validator; see the runbook for forks.",
			r.KeptHeight)
		checks = []func(*findingList){r.checkProcess, r.checkResources}
	} else if r.IsBypassed { // The others would blame the peers whose votes the links no longer carry.
		findings.add(SeverityWarning, "slow_site", "%s Check this site's network.", bypassedText)
		checks = []func(*findingList){r.checkProcess, r.checkResources}
	} else if r.isResuming() {
		findings.add(SeverityWarning, "resuming", "%s", resumingText)
		checks = []func(*findingList){r.checkResources}
	}
	for _, check := range checks {
		check(&findings)
	}
	slices.SortStableFunc(findings, func(a, b Finding) int { return cmp.Compare(a.Severity, b.Severity) })
	return findings
}

// describeValidators names the matching validators by site, and returns their stake.
func (r *Report) describeValidators(matches func(ValidatorReport) bool) (description string, stake int64) {
	var groups []string
	for _, site := range r.Sites {
		var names []string
		memberCount := 0
		for _, validator := range r.Validators {
			if validator.Site != site {
				continue
			}
			if memberCount++; matches(validator) {
				names, stake = append(names, validator.Name), stake+int64(validator.Stake)
			}
		}
		switch {
		case len(names) == memberCount && memberCount > 2:
			groups = append(groups, fmt.Sprintf("all %d validators in %s", memberCount, site))
		case len(names) > maxNamesPerSite:
			groups = append(groups, fmt.Sprintf("%s and %d more in %s", strings.Join(names[:maxNamesPerSite], ", "),
				len(names)-maxNamesPerSite, site))
		case len(names) > 0:
			groups = append(groups, strings.Join(names, ", ")+" in "+site)
		}
	}
	return strings.Join(groups, "; "), stake
}

func (r *Report) checkProgress(findings *findingList) {
	isBehind := r.isBehind()
	if isBehind && !r.IsDiskBehind {
		findings.add(SeverityWarning, "behind",
			"This validator is at height %d and the network is at %d; it is catching up.", r.Height, r.NetworkHeight)
	}
	if !r.isStalled() {
		return
	}
	findings.add(SeverityCritical, "stalled",
		"No block has committed here for %s. Height %d is in round %d, at the %s step.", formatMs(r.CommitAgeMs),
		r.Height+1, r.Round, r.Step)
	if isBehind {
		return
	}
	// Validators that work wait for those that do not, so their messages are missing too. They are not named.
	if !r.HasProposal {
		if proposer := r.FindValidator(r.Proposer); proposer != nil && r.isAtFault(*proposer) {
			findings.add(SeverityCritical, "proposal_missing", "The proposal of %s for round %d has not arrived.",
				r.Proposer, r.Round)
		} else if r.Quorum.SpareStake >= 0 {
			findings.add(SeverityCritical, "proposal_missing", "No proposal for round %d has arrived.", r.Round)
		}
	}
	voteName, hasArrived := "Prevotes", func(v ValidatorReport) bool { return v.Prevoted }
	if r.Step == chain.StepPrecommit.String() {
		voteName, hasArrived = "Precommits", func(v ValidatorReport) bool { return v.Precommitted }
	}
	_, arrivedStake := r.countValidators(hasArrived)
	if arrivedStake >= r.Quorum.RequiredStake {
		return
	}
	text := fmt.Sprintf("%s of stake %d have arrived and %d is required.",
		voteName, arrivedStake, r.Quorum.RequiredStake)
	if names, stake := r.describeValidators(func(v ValidatorReport) bool {
		return !hasArrived(v) && r.isAtFault(v)
	}); stake > 0 {
		text += fmt.Sprintf(" Missing: %s.", names)
	}
	findings.add(SeverityCritical, "votes_missing", "%s", text)
}

// isAtFault reports whether v is unreachable, or does not vote although nothing that this validator knows prevents it.
func (r *Report) isAtFault(v ValidatorReport) bool {
	return !v.isReachable() ||
		!v.Voting && !v.IsWaiting && !v.HasJustReturned && r.isQuorumReachable() && !r.isBehind()
}

func (r *Report) checkProcess(findings *findingList) {
	if !r.Signing {
		findings.add(SeverityCritical, "not_signing", "This validator does not vote: %s.",
			strings.TrimSuffix(r.SigningDetail, "."))
	}
	if r.isSigningSlowly() {
		cause := "the sync of the signing log"
		if r.HasRemoteSigner {
			cause = "the remote signer, its token or its disk"
		}
		findings.add(SeverityWarning, "signing_slow",
			"Each vote of this validator waits at least %d ms for %s. Blocks slow down as soon as a quorum needs it.",
			r.SigningDelayMs, cause)
	}
	if r.IsCutOff && !r.IsBypassed {
		findings.add(SeverityCritical, "cut_off", cutOffText)
	}
	if r.Duplicates.IsRefused {
		findings.add(SeverityCritical, "duplicate_self",
			"Peers refuse this process because another one runs as %s. Stop one of the two, and rotate the "+
				"consensus key if the other is not yours.", r.Name)
	} else if r.HasFoundDuplicate {
		findings.add(SeverityCritical, "duplicate_self",
			"Another process has voted as %s, and may have ended since. Make sure that it stays stopped, rotate the "+
				"consensus key if it is not yours, and restart this validator.", r.Name)
	}
	if len(r.Duplicates.Peers) > 0 {
		findings.add(SeverityWarning, "duplicate_peer", "Two processes run as each of these validators: %s.",
			strings.Join(r.Duplicates.Peers, ", "))
	}
	r.checkProtocol(findings)
}

func (r *Report) checkProtocol(findings *findingList) {
	if pending := r.PendingProtocol; pending.Version > chain.LatestProtocolVersion {
		findings.add(SeverityWarning, "upgrade_required",
			"Protocol version %d starts at height %d, where this binary stops. Upgrade it first.", pending.Version,
			pending.Height)
	}
}

func (r *Report) checkParticipation(findings *findingList) {
	disconnectedNames, disconnectedStake := r.describeValidators(func(v ValidatorReport) bool { return !v.Connected })
	if disconnectedStake > 0 {
		findings.add(SeverityWarning, "disconnected", "Not connected (stake %d): %s.", disconnectedStake,
			disconnectedNames)
	}
	silentNames, silentStake := r.describeValidators(func(v ValidatorReport) bool { return v.Silent })
	if silentStake > 0 {
		findings.add(SeverityWarning, "not_answering", "Connected but not answering (stake %d): %s.", silentStake,
			silentNames)
	}
	if names, stake := r.describeValidators(func(v ValidatorReport) bool {
		return v.isReachable() && r.isAtFault(v) && v.Name != r.Name
	}); stake > 0 {
		findings.add(SeverityWarning, "not_voting", "Connected but not voting (stake %d): %s.", stake, names)
	}
	if names, stake := r.describeValidators(ValidatorReport.isRejoining); stake > 0 && r.isQuorumReachable() {
		findings.add(SeverityWarning, "rejoining", "Rejoining (stake %d): %s.", stake, names)
	}
	switch q := r.Quorum; {
	case r.isRecovering():
	case r.isStalled() && !r.isQuorumReachable():
		findings.add(SeverityCritical, "no_quorum", "Stake %d of %d answers. A quorum needs stake %d more.",
			q.RequiredStake+q.SpareStake, q.TotalStake, -q.SpareStake)
	case r.isStalled() && q.SpareStake < 0:
		findings.add(SeverityCritical, "no_quorum",
			"Enough stake is connected, but only %d of %d votes. Run the diagnosis on the validators that do not: "+
				"some may only wait for the others.", q.VotingStake, q.TotalStake)
	case q.SpareStake < 0 && r.Ready:
		findings.add(SeverityWarning, "quorum_thin", "A quorum needs stake %d more. Postpone maintenance.",
			-q.SpareStake)
	case q.VotingStake < q.TotalStake && q.SpareStake <= q.TotalStake/20 && r.Ready:
		findings.add(SeverityWarning, "quorum_thin", "The quorum has spare stake %d of %d. Postpone maintenance.",
			q.SpareStake, q.TotalStake)
	}
}

// checkLinks names a site whose links are all slow once, and any other slow link by its two sites. It
// leaves out sites without a connected validator, whose probes fail whatever the state of the link.
func (r *Report) checkLinks(findings *findingList) {
	var sites []int
	for index, site := range r.Sites {
		if slices.ContainsFunc(r.Validators,
			func(v ValidatorReport) bool { return v.Site == site && v.isReachable() }) {
			sites = append(sites, index)
		}
	}
	getRoundTrip := func(a, b int) int64 { return int64(max(r.RoundTripsMs[a][b], r.RoundTripsMs[b][a])) }
	var remainingSites []int
	for _, a := range sites {
		var roundTrips []int64
		for _, b := range sites {
			if b != a {
				roundTrips = append(roundTrips, getRoundTrip(a, b))
			}
		}
		if len(roundTrips) > 1 && slices.Min(roundTrips) > slowRoundTripMs {
			findings.add(SeverityWarning, "slow_site", "Every link of %s is slow or cut: the best round trip is %s.",
				r.Sites[a], formatMs(slices.Min(roundTrips)))
		} else {
			remainingSites = append(remainingSites, a)
		}
	}
	for position, a := range remainingSites {
		for _, b := range remainingSites[position+1:] {
			if roundTrip := getRoundTrip(a, b); roundTrip > slowRoundTripMs {
				findings.add(SeverityWarning, "slow_link",
					"The link between %s and %s is slow or cut: its round trip is %s.", r.Sites[a], r.Sites[b],
					formatMs(roundTrip))
			}
		}
	}
}
