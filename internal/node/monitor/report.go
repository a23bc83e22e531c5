package monitor

import (
	"slices"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/validator/fork"
	"github.com/wickerline/wickerline/internal/validator/rehearsal"
	"github.com/wickerline/wickerline/internal/validator/replica"
)

const reportVersion = 1

// Report is one validator's view of itself and of the network.
type Report struct {
	Version int        `json:"version"`
	Name    string     `json:"name"`
	ChainID chain.Hash `json:"chain_id"`
	Verdict Verdict    `json:"verdict"`
	Ready   bool       `json:"ready"`
	// IsCutOff means that the chain can commit without this validator's knowledge.
	IsCutOff bool `json:"cut_off,omitempty"`
	// IsBypassed means that the other sites commit without this one, whose links are slow.
	IsBypassed bool `json:"bypassed,omitempty"`
	// IsDiskBehind means that a decided block has waited for seconds for this validator's disk.
	IsDiskBehind bool `json:"disk_behind,omitempty"`
	// HasFoundDuplicate means that a vote of another process with its key has stopped this validator from signing.
	HasFoundDuplicate bool   `json:"duplicate_found,omitempty"`
	Signing           bool   `json:"signing"`
	SigningDetail     string `json:"signing_detail,omitempty"`
	// SigningDelayMs is the least that each of the latest ballots has waited for the remote signer or the disk.
	SigningDelayMs int64 `json:"signing_delay_ms"`
	// BlockSyncDelayMs is the least that each of the latest syncs of the block log has taken.
	BlockSyncDelayMs int64 `json:"block_sync_delay_ms,omitempty"`
	Roles
	// IsRemoved means that this validator has committed its own removal from the validator set, and no readmission.
	IsRemoved bool `json:"removed,omitempty"`
	// HasOutdatedPeer means that a recent handshake was with a release before 0.3.0.
	HasOutdatedPeer bool `json:"has_outdated_peer,omitempty"`
	// HasIncarnationMismatch means that a recent handshake named another chain or other restart records.
	HasIncarnationMismatch bool `json:"has_incarnation_mismatch,omitempty"`
	// StopRehearsal is absent if the validator runs release 0.3.0 or an earlier one.
	StopRehearsal rehearsal.Status `json:"stop_rehearsal,omitzero"`
	// Fork, if present, has stopped the validator.
	Fork *fork.Summary `json:"fork,omitempty"`

	Height        uint64 `json:"height"`
	NetworkHeight uint64 `json:"network_height"`
	// KeptHeight is the last height of the latest restart record.
	KeptHeight uint64 `json:"kept_height,omitempty"`
	// BlockAgeMs is the age of the block at Height by its own time.
	BlockAgeMs int64 `json:"block_age_ms"`
	// BlockLeadMs is how far that time is ahead of the local clock.
	BlockLeadMs int64 `json:"block_lead_ms,omitempty"`
	// StartingForMs is the time since the process started, or absent once it has committed a new block.
	StartingForMs *int64 `json:"starting_for_ms,omitempty"`
	// HasJustResumed means that a pause of this process has ended in the last seconds.
	HasJustResumed bool `json:"just_resumed,omitempty"`
	// CommitAgeMs is the time since the last commit. If that block is older than this process and the network has no
	// later one, it is at least the age of the block.
	CommitAgeMs     int64                 `json:"commit_age_ms"`
	Epoch           uint64                `json:"epoch"`
	ProtocolVersion uint32                `json:"protocol_version"`
	PendingProtocol governance.Activation `json:"pending_protocol,omitzero"`
	// NextEpochHeight is the first height of the next epoch, if a committed block has announced one.
	NextEpochHeight uint64 `json:"next_epoch_height,omitempty"`

	// Round, Step, Proposer and HasProposal describe the lowest undecided height.
	Round       int32  `json:"round"`
	Step        string `json:"step"`
	Proposer    string `json:"proposer"`
	HasProposal bool   `json:"has_proposal"`

	Quorum     Quorum            `json:"quorum"`
	Validators []ValidatorReport `json:"validators"`
	Sites      []string          `json:"sites"`
	// RoundTripsMs[a][b] is what Sites[a] measures to Sites[b]; 0 if unknown.
	RoundTripsMs [][]float64   `json:"round_trips_ms"`
	RecentBlocks []BlockReport `json:"recent_blocks"`
	Quotas       []QuotaReport `json:"quotas,omitempty"`

	MempoolBytes   int    `json:"mempool_bytes"`
	DiskFreeBytes  uint64 `json:"disk_free_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
	// The memory is the machine's, also in a container.
	MemoryAvailableBytes uint64 `json:"memory_available_bytes"`
	MemoryTotalBytes     uint64 `json:"memory_total_bytes"`
	// DiskGrowthBytesPerSecond is the recent net growth of the block log.
	DiskGrowthBytesPerSecond float64 `json:"disk_growth_bytes_per_second"`
	ResourceState
	DuplicateInstances uint64    `json:"duplicate_instances"`
	RefusedAsDuplicate uint64    `json:"refused_as_duplicate"`
	Findings           []Finding `json:"findings"`
}

// ValidatorReport is the state of one validator, as the reporting one sees it.
type ValidatorReport struct {
	Name      string `json:"name"`
	Site      string `json:"site"`
	Stake     uint64 `json:"stake"`
	Connected bool   `json:"connected"`
	// Silent means that the validator is connected but does not answer, as when it is paused.
	Silent bool `json:"silent"`
	// MayStop means that the other voting validators include a quorum whose members reach each other.
	MayStop bool `json:"may_stop"`
	// HasReservedStop means that its operator is asking whether it is safe to stop, or has just been told so.
	HasReservedStop bool `json:"stop_reserved,omitempty"`
	// IsStopUnacknowledged means that it has answered no active stop reservation of the reporting validator.
	IsStopUnacknowledged bool `json:"stop_unacknowledged,omitempty"`
	// LacksUptime means that it has connected, crashed or been silent too recently for a stop to rely on it.
	LacksUptime bool `json:"lacks_uptime,omitempty"`
	// IsSlow means that its answer to that reservation reports a slow disk or signer.
	IsSlow bool `json:"slow,omitempty"`
	// UnreachablePeers holds the indexes in Report.Validators that it has last reported as unreachable.
	UnreachablePeers chain.Bitmap `json:"unreachable_peers,omitempty"`
	// Voting means that the validator says that it signs and its recent votes have arrived, or that it has voted in
	// the round in which the chain is stalled. It is false if its clock makes it refuse proposals.
	Voting        bool   `json:"voting"`
	Prevoted      bool   `json:"prevoted"`
	Precommitted  bool   `json:"precommitted"`
	Height        uint64 `json:"height"`
	ClockOffsetMs int64  `json:"clock_offset_ms"`
	// Release and SupportedProtocol are the validator's own claims, and empty unless it is connected.
	Release           string `json:"release,omitempty"`
	SupportedProtocol uint32 `json:"supported_protocol,omitempty"`
	// StagedKeys are the consensus keys that its process has loaded, other than that of the current epoch.
	StagedKeys []chain.PublicKey `json:"staged_keys,omitempty"`
	// IsWaiting means that it has its signing log, and cannot rejoin because too few others have theirs.
	IsWaiting bool `json:"waiting,omitempty"`
	// HasJustReturned means that it has connected or ended a silence in the last seconds.
	HasJustReturned bool `json:"just_returned,omitempty"`
}

func (v ValidatorReport) isReachable() bool { return v.Connected && !v.Silent }

func (v ValidatorReport) isRejoining() bool { return v.isReachable() && v.HasJustReturned && !v.Voting }

// BlockReport is a committed block. LatencyMs runs from its proposal to the local commit, and is 0 for a block with
// which the validator has caught up.
type BlockReport struct {
	Height         uint64 `json:"height"`
	Round          int32  `json:"round"`
	TimeMs         int64  `json:"time_ms"`
	OperationCount int    `json:"operation_count"`
	LatencyMs      int64  `json:"latency_ms"`
}

// Quorum compares the stake that votes with the stake that a commit requires.
type Quorum struct {
	TotalStake    int64 `json:"total_stake"`
	RequiredStake int64 `json:"required_stake"`
	VotingStake   int64 `json:"voting_stake"`
	// SpareStake may stop voting without halting the chain. Without a quorum it is minus the stake that must return.
	SpareStake int64 `json:"spare_stake"`
}

func (m *Monitor) buildReport(status replica.Status) *Report {
	now := m.sources.GetTime()
	state, _ := m.sources.GetGovernance()
	counters := m.sources.GetTransportCounters()
	r := &Report{
		Version: reportVersion, Name: status.Name, ChainID: m.sources.ChainID,
		HasOutdatedPeer:        m.sources.HasOutdatedPeer != nil && m.sources.HasOutdatedPeer(),
		HasIncarnationMismatch: m.sources.HasIncarnationMismatch != nil && m.sources.HasIncarnationMismatch(),
		Ready:                  status.Ready, Signing: status.Signing, SigningDetail: status.SigningDetail, Fork: status.Fork,
		IsCutOff: status.IsCutOff, SigningDelayMs: status.SigningDelay.Milliseconds(), IsRemoved: status.IsRemoved,
		Roles: Roles{
			IsObserver: status.IsObserver, Staleness: status.Staleness, ObserverCount: status.ObserverCount,
			HasRemoteSigner: status.HasRemoteSigner, SignerFailure: status.SignerFailure,
		},
		Height: status.Height, NetworkHeight: status.NetworkHeight, PendingProtocol: state.PendingProtocol,
		Round: status.Round, Step: status.Step.String(), HasProposal: status.HasProposal,
		MempoolBytes:       status.MempoolBytes,
		DuplicateInstances: counters.DuplicateInstances, RefusedAsDuplicate: counters.RefusedAsDuplicate,
	}
	r.IsDiskBehind, r.HasJustResumed = status.IsDiskBehind, status.HasJustResumed
	r.BlockSyncDelayMs = status.BlockSyncDelay.Milliseconds()
	r.IsBypassed = status.IsBypassed
	r.StopRehearsal = status.StopRehearsal
	r.KeptHeight = status.KeptHeight
	r.HasFoundDuplicate = status.HasFoundDuplicate
	r.addUpcomingEpochs(status.UpcomingEpochs, state.Protocol.Version)
	if status.Height > 0 && status.BlockTimeMs > 0 {
		r.BlockAgeMs = max(now.UnixMilli()-status.BlockTimeMs, 0)
		r.BlockLeadMs = max(status.BlockTimeMs-now.UnixMilli(), 0)
	}
	m.mutex.Lock()
	r.RecentBlocks, r.CommitAgeMs = slices.Clone(m.recentBlocks), now.Sub(m.lastCommitAt).Milliseconds()
	if !m.hasCommitted {
		r.StartingForMs = new(now.Sub(m.startedAt).Milliseconds())
	}
	r.DiskGrowthBytesPerSecond = m.growth.getBytesPerSecond()
	m.mutex.Unlock()
	r.ResourceState = m.sources.GetResourceState()
	r.addDiskSpace(m.sources.DataDirectory)
	r.addMemory()
	if status.Epoch != nil {
		r.addValidators(&status)
		if r.StartingForMs != nil && r.BlockAgeMs > 0 && r.NetworkHeight <= r.Height {
			r.CommitAgeMs = max(r.CommitAgeMs, r.BlockAgeMs+r.getMedianClockOffsetMs())
		}
		r.addLinks(&status)
		r.addVersions(m.sources.GetPeerVersion)
		r.addStagedKeys(status.Epoch, m.sources.ListConsensusKeys)
		r.addQuorum(&status)
		r.markWaitingValidators(&status)
	}
	r.addQuotas(m.sources.ListQuotaStatuses())
	r.Findings = r.diagnose()
	r.Verdict = r.buildVerdict()
	return r
}

func (r *Report) addValidators(status *replica.Status) {
	epoch := status.Epoch
	r.Epoch, r.ProtocolVersion = epoch.Number, epoch.Parameters.ProtocolVersion
	for index, validator := range epoch.Validators {
		v := ValidatorReport{
			Name: validator.Name, Site: validator.Site, Stake: validator.Stake,
			Prevoted: status.Prevoters.Has(index), Precommitted: status.Precommitters.Has(index),
		}
		if validator.Name == status.Name {
			v.Connected, v.Voting, v.Height = true, status.Signing, status.Height
		} else if index < len(status.Peers) {
			peer := status.Peers[index]
			v.Connected, v.Height, v.ClockOffsetMs = peer.Connected, peer.Height, peer.ClockOffset.Milliseconds()
			v.Silent, v.HasJustReturned = peer.IsSilent, peer.HasJustReturned
			v.HasReservedStop = peer.HasReservedStop
			v.IsStopUnacknowledged = peer.IsStopUnacknowledged
			v.LacksUptime = peer.LacksUptime
			v.IsSlow = peer.IsSlow
			if !status.HasJustResumed { // The claim may be as old as the pause.
				v.UnreachablePeers = peer.UnreachablePeers
			}
			v.Voting = !v.Silent && peer.Signing && !status.Absent.Has(index)
		}
		if index == status.Proposer {
			r.Proposer = validator.Name
		}
		r.Validators = append(r.Validators, v)
	}
}

func (r *Report) addQuorum(status *replica.Status) {
	for index, peer := range status.Peers {
		// In a stall no height records who votes, and a validator below its fence votes without saying that it signs.
		v := &r.Validators[index]
		hasVotedInStall := r.isStalled() && (peer.Signing || peer.HasFence) && (v.Prevoted || v.Precommitted)
		v.Voting = v.Voting || hasVotedInStall && !v.Silent
	}
	medianOffsetMs := r.getMedianClockOffsetMs()
	for index, v := range r.Validators {
		r.Validators[index].Voting = v.Voting && v.getClockDistanceMs(medianOffsetMs) <= maxVotingClockOffsetMs
	}
	r.Quorum.TotalStake = int64(status.Epoch.GetTotalStake())
	r.Quorum.RequiredStake = 2*r.Quorum.TotalStake/3 + 1
	_, r.Quorum.VotingStake = r.countValidators(func(v ValidatorReport) bool { return v.Voting })
	r.Quorum.SpareStake = r.Quorum.VotingStake - r.Quorum.RequiredStake
	if r.isStalled() && !r.isQuorumReachable() {
		// A validator that has restarted votes only once a quorum answers it, so only the unreachable stake is missing.
		_, reachableStake := r.countValidators(ValidatorReport.isReachable)
		r.Quorum.SpareStake = reachableStake - r.Quorum.RequiredStake
	}
	disconnectedStake := r.sumDisconnectedStake(func(v ValidatorReport) bool { return v.Voting })
	for index, v := range r.Validators {
		r.Validators[index].MayStop = !v.Voting ||
			r.hasQuorumWithout(func(other ValidatorReport) bool { return other.Name == v.Name }, disconnectedStake)
	}
}

// sumDisconnectedStake returns the stake of findDisconnectedValidators.
func (r *Report) sumDisconnectedStake(isCounted func(ValidatorReport) bool) int64 {
	disconnected := r.findDisconnectedValidators(isCounted)
	_, stake := r.countValidators(func(v ValidatorReport) bool { return disconnected[v.Name] })
	return stake
}

// hasQuorumWithout reports whether the voters that do not match isStopped include a quorum whose members reach each
// other. disconnectedStake is sumDisconnectedStake of all voters, which usually decides it without another search.
func (r *Report) hasQuorumWithout(isStopped func(ValidatorReport) bool, disconnectedStake int64) bool {
	_, stoppedStake := r.countValidators(func(v ValidatorReport) bool { return v.Voting && isStopped(v) })
	spareStake := r.Quorum.SpareStake - stoppedStake
	return spareStake >= disconnectedStake || spareStake >= 0 &&
		spareStake >= r.sumDisconnectedStake(func(v ValidatorReport) bool { return v.Voting && !isStopped(v) })
}

// markWaitingValidators sets IsWaiting unless a quorum can answer a validator that rejoins.
func (r *Report) markWaitingValidators(status *replica.Status) {
	var answeringStake int64
	var waiting []*ValidatorReport
	for index, peer := range status.Peers {
		v := &r.Validators[index]
		hasIntactLog := peer.HasIntactLog || v.Name == r.Name && !status.IsSigningLogLost
		if v.isReachable() && (hasIntactLog || peer.Signing || v.Voting) {
			answeringStake += int64(v.Stake)
		}
		if v.isReachable() && hasIntactLog && !peer.HasFence && !v.Voting {
			waiting = append(waiting, v)
		}
	}
	for _, v := range waiting {
		v.IsWaiting = r.isStalled() && answeringStake < r.Quorum.RequiredStake
	}
}

func (r *Report) isQuorumReachable() bool {
	_, stake := r.countValidators(ValidatorReport.isReachable)
	return stake >= r.Quorum.RequiredStake
}

// addLinks leaves out a site without a reachable validator: probes to it fail whatever the state of the link.
func (r *Report) addLinks(status *replica.Status) {
	r.Sites = status.Epoch.Sites
	isReachable := make([]bool, len(r.Sites))
	for _, validator := range r.Validators {
		if validator.isReachable() {
			isReachable[slices.Index(r.Sites, validator.Site)] = true
		}
	}
	r.RoundTripsMs = make([][]float64, len(r.Sites))
	for source := range r.Sites {
		r.RoundTripsMs[source] = make([]float64, len(r.Sites))
		for destination := range r.Sites {
			if isReachable[source] && isReachable[destination] &&
				source < len(status.SiteRoundTrips) && destination < len(status.SiteRoundTrips[source]) {
				r.RoundTripsMs[source][destination] = float64(status.SiteRoundTrips[source][destination].Microseconds()) / 1000
			}
		}
	}
}

// FindValidator returns the validator with name, or nil.
func (r *Report) FindValidator(name string) *ValidatorReport {
	if index := slices.IndexFunc(r.Validators, func(v ValidatorReport) bool { return v.Name == name }); index >= 0 {
		return &r.Validators[index]
	}
	return nil
}
