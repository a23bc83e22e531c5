package monitor

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/ledger/governance"
	"github.com/wickerline/wickerline/internal/node/transport"
)

func (r *Report) addVersions(getPeerVersion func(name string) transport.Version) {
	for index := range r.Validators {
		v, version := &r.Validators[index], transport.GetLocalVersion()
		if v.Name != r.Name {
			version = getPeerVersion(v.Name)
		}
		v.Release, v.SupportedProtocol = version.Release, version.Protocol
	}
}

func (r *Report) addStagedKeys(epoch *chain.Epoch, listKeys func(name string) []chain.PublicKey) {
	if listKeys == nil {
		return
	}
	for index, validator := range epoch.Validators {
		r.Validators[index].StagedKeys = slices.DeleteFunc(listKeys(validator.Name), func(key chain.PublicKey) bool {
			return key == validator.ConsensusKey
		})
	}
}

// addUpcomingEpochs keeps a protocol version pending until its first block has committed. The ledger drops the schedule
// pipeline_depth blocks earlier, when it announces that epoch.
func (r *Report) addUpcomingEpochs(epochs []*chain.Epoch, activeVersion uint32) {
	if len(epochs) > 0 {
		r.NextEpochHeight = epochs[0].StartHeight
	}
	for _, epoch := range epochs {
		if _, isMember := epoch.FindValidator(r.Name); isMember {
			r.IsRemoved = false
		}
		if version := epoch.Parameters.ProtocolVersion; version > max(activeVersion, r.PendingProtocol.Version) {
			r.PendingProtocol = governance.Activation{Version: version, Height: epoch.StartHeight}
		}
	}
}

// CheckProtocolSupport names the validators that are not known to implement a protocol version. It
// returns an error if the others are no quorum, so that the version would stop the chain.
func (r *Report) CheckProtocolSupport(version uint64) (unready string, err error) {
	unready, stake := r.describeValidators(
		func(v ValidatorReport) bool { return uint64(v.SupportedProtocol) < version },
	)
	if readyStake := r.Quorum.TotalStake - stake; readyStake < r.Quorum.RequiredStake {
		err = fmt.Errorf(
			"stake %d of %d runs protocol version %d, and a quorum is %d; not upgraded or not connected: %s",
			readyStake,
			r.Quorum.TotalStake,
			version,
			r.Quorum.RequiredStake,
			unready,
		)
	}
	return unready, err
}

func (r *Report) checkPeerVersions(findings *findingList) {
	pending := r.PendingProtocol
	names, stake := r.describeValidators(func(v ValidatorReport) bool {
		return v.Name != r.Name && v.Connected && v.SupportedProtocol < pending.Version
	})
	if stake > 0 {
		findings.add(SeverityWarning, "peers_not_upgraded",
			"Protocol version %d is scheduled for height %d. Without an upgrade these stop there (stake %d): %s.",
			pending.Version, pending.Height, stake, names)
	}
}

var versionMetric = describeMetric("validator_version", "1 for the version that a connected validator states.",
	"firm", "release", "protocol")

func (s metricSink) addVersions(r *Report) {
	for _, v := range r.Validators {
		if v.SupportedProtocol != 0 {
			protocol := strconv.FormatUint(uint64(v.SupportedProtocol), 10)
			s <- prometheus.MustNewConstMetric(versionMetric, prometheus.GaugeValue, 1, v.Name, v.Release, protocol)
		}
	}
}
