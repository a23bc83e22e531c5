package monitor

import "fmt"

// Roles is what a Report has beyond a validator with local keys.
type Roles struct {
	// IsObserver means that the node has no stake and connects only to its site. Staleness is why it is not ready.
	IsObserver bool   `json:"observer,omitempty"`
	Staleness  string `json:"staleness,omitempty"`
	// ObserverCount is the number of observers that this validator serves now.
	ObserverCount int `json:"observers_connected,omitempty"`
	// HasRemoteSigner means that the keys are in another process. SignerFailure is why it does not sign.
	HasRemoteSigner bool   `json:"remote_signer,omitempty"`
	SignerFailure   string `json:"remote_signer_failure,omitempty"`
}

// StateStale is the Verdict of an observer that cannot show that it is current.
const StateStale = "stale"

// checkObserver replaces the checks of votes and links, which an observer does not see.
func (r *Report) checkObserver(findings *findingList) {
	if !r.Ready {
		findings.add(SeverityCritical, "observer_stale", "This observer answers no reads: %s.", r.Staleness)
	}
	r.checkProtocol(findings)
}

func (r *Report) buildObserverVerdict() Verdict {
	if !r.Ready {
		return Verdict{State: StateStale, Text: fmt.Sprintf(
			"This observer is not current at height %d: %s.", r.Height, r.Staleness)}
	}
	verdict := Verdict{State: StateHealthy, Text: fmt.Sprintf(
		"This observer is current at height %d. Ask a validator for the state of the votes.", r.Height)}
	if len(r.Findings) > 0 {
		verdict.State = StateDegraded
	}
	return verdict
}

func (s metricSink) addRoles(r *Report) {
	s.addGauge("observer", convertBool(r.IsObserver), "1 if the node is an observer.")
	if r.IsObserver {
		return
	}
	s.addGauge("signing", convertBool(r.Signing), "1 if the validator votes.")
	s.addGauge("signing_delay_seconds", float64(r.SigningDelayMs)/1000,
		"Least wait of the latest ballots for a signature.")
	s.addGauge("spare_stake", float64(r.Quorum.SpareStake), "Voting stake beyond the quorum.")
	s.addGauge("observers_connected", float64(r.ObserverCount), "Observers that this validator serves.")
	if r.HasRemoteSigner {
		s.addGauge("remote_signer_connected", convertBool(r.SignerFailure == ""), "1 while the remote signer signs.")
	}
}
