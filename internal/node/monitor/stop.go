package monitor

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/wickerline/wickerline/internal/validator/replica"
)

const (
	stopReservationPath = "/stop-reservation"
	stopRehearsalPath   = "/stop-rehearsal"
	maxStopOwners       = 64
)

// StopVerdict says whether the chain keeps its quorum if the reporting validator stops now.
type StopVerdict struct {
	Safe bool `json:"safe"`
	// IsPrediction means that no rehearsal has confirmed Safe, because the running release cannot rehearse.
	IsPrediction bool   `json:"prediction"`
	Reason       string `json:"reason"`
	Quorum       Quorum `json:"quorum"`
	// SpareStakeAfterStop is what further validators could withdraw once this one has stopped.
	SpareStakeAfterStop int64 `json:"spare_stake_after_stop"`

	// isFinal means that the stop stays unsafe even if every other validator votes.
	isFinal bool
	// unconfirmedReason is empty if Safe holds without the validators that have not confirmed the reservation.
	unconfirmedReason string
	// awaitsAcknowledgement means that further acknowledgements can empty unconfirmedReason.
	awaitsAcknowledgement bool
}

// AwaitsAcknowledgement reports whether RequireAcknowledgements withdraws v only for lack of answers.
func (v StopVerdict) AwaitsAcknowledgement() bool { return v.Safe && v.awaitsAcknowledgement }

// RequireAcknowledgements returns v, withdrawn if it needs a validator that has not acknowledged the reporting one's
// reservation, or that has answered that it is slow.
func (v StopVerdict) RequireAcknowledgements() StopVerdict {
	if v.Safe && v.unconfirmedReason != "" {
		v.Safe = false
		v.Reason += v.unconfirmedReason
	}
	return v
}

// EvaluateStop returns the verdict. marginStake is the spare stake that must remain, beyond that of the
// validators that have reserved a stop.
func (r *Report) EvaluateStop(marginStake int64) StopVerdict {
	verdict := StopVerdict{Quorum: r.Quorum, SpareStakeAfterStop: r.Quorum.SpareStake}
	self := r.FindValidator(r.Name)
	if self != nil && self.Voting {
		verdict.SpareStakeAfterStop -= int64(self.Stake)
	}
	_, reservedStake := r.countValidators(func(v ValidatorReport) bool { return v.Voting && v.HasReservedStop })
	verdict.SpareStakeAfterStop -= reservedStake
	switch {
	case self == nil && r.IsObserver:
		verdict.Safe, verdict.Reason = true, fmt.Sprintf("%s is not in the validator set.", r.Name)
	case self == nil: // A removed validator has no peers, so it cannot rule out its readmission either.
		verdict.Reason = fmt.Sprintf("%s is not in the validator set at height %d, but a later block may have admitted it. "+
			`If "wickerline governance show" at another firm does not list it, stop it without this check.`, r.Name, r.Height)
	case r.isStalled():
		verdict.Reason = fmt.Sprintf("No block has committed for %s, and the chain may need this validator to resume.",
			formatMs(r.CommitAgeMs))
	case !r.Ready:
		verdict.Reason = "This validator is not ready, so its view of the quorum may be outdated."
	case r.NextEpochHeight > 0:
		verdict.Reason = fmt.Sprintf("A new epoch starts at height %d, and its quorum may need this validator. "+
			"Ask again then, or use --wait.", r.NextEpochHeight)
	default:
		verdict.Safe = verdict.SpareStakeAfterStop >= marginStake
		verdict.Reason = fmt.Sprintf(
			"Stake %d of %d votes and a quorum is %d. Without %s the spare stake is %d; the required margin is %d.",
			r.Quorum.VotingStake, r.Quorum.TotalStake, r.Quorum.RequiredStake, r.Name, verdict.SpareStakeAfterStop,
			marginStake)
		if reservedStake > 0 {
			verdict.Reason += fmt.Sprintf(" That leaves out stake %d of other firms that are about to stop.", reservedStake)
		}
		if maxSpareStake := r.Quorum.TotalStake - int64(self.Stake) -
			r.Quorum.RequiredStake; maxSpareStake < marginStake {
			verdict.isFinal = true
			verdict.Reason += fmt.Sprintf(" With these stakes it is at most %d, so waiting cannot help.", maxSpareStake)
		}
		r.applyPendingProtocol(&verdict, *self, marginStake)
		r.applyUptimes(&verdict, marginStake)
		r.applyAcknowledgements(&verdict, marginStake)
	}
	return verdict
}

// applyUptimes withdraws a safe verdict that needs a validator with LacksUptime.
func (r *Report) applyUptimes(verdict *StopVerdict, marginStake int64) {
	names, stake := r.describeValidators(func(v ValidatorReport) bool {
		return v.Voting && !v.HasReservedStop && v.LacksUptime
	})
	verdict.SpareStakeAfterStop -= stake
	if verdict.Safe && verdict.SpareStakeAfterStop < marginStake {
		verdict.Safe = false
		verdict.Reason += fmt.Sprintf(" But that counts these, which have connected or crashed too recently: %s. "+
			"Ask again later, or use --wait.", names)
	}
}

// applyAcknowledgements prepares verdict for RequireAcknowledgements.
func (r *Report) applyAcknowledgements(verdict *StopVerdict, marginStake int64) {
	isCounted := func(v ValidatorReport) bool { return v.Voting && !v.HasReservedStop && !v.LacksUptime }
	slowNames, slowStake := r.describeValidators(func(v ValidatorReport) bool { return isCounted(v) && v.IsSlow })
	pendingNames, pendingStake := r.describeValidators(func(v ValidatorReport) bool {
		return isCounted(v) && v.IsStopUnacknowledged
	})
	switch spareStake := verdict.SpareStakeAfterStop - slowStake; {
	case spareStake < marginStake:
		verdict.unconfirmedReason = fmt.Sprintf(" But that counts these, which report a slow disk or signer: %s.", slowNames)
	case spareStake-pendingStake < marginStake:
		verdict.awaitsAcknowledgement = true
		verdict.unconfirmedReason = fmt.Sprintf(
			" But that counts these, which have not acknowledged the reservation and may be about to stop: %s.", pendingNames)
	}
}

// findDisconnectedValidators returns the names of validators without which all that match isCounted reach each other.
// The minimal such set is a vertex cover. This greedy approximation can only be larger, which refuses a stop. It omits
// the links of a validator that has just returned, since the last claims about them predate its return.
func (r *Report) findDisconnectedValidators(isCounted func(ValidatorReport) bool) map[string]bool {
	unreachableIndexes := make([][]int, len(r.Validators))
	unreachableStakes := make([]uint64, len(r.Validators))
	for index, v := range r.Validators {
		for peerIndex, peer := range r.Validators {
			isLinkDown := v.UnreachablePeers.Has(peerIndex) || peer.UnreachablePeers.Has(index)
			if isLinkDown && !v.HasJustReturned && !peer.HasJustReturned && isCounted(v) && isCounted(peer) {
				unreachableIndexes[index] = append(unreachableIndexes[index], peerIndex)
				unreachableStakes[index] += peer.Stake
			}
		}
	}
	disconnected := map[string]bool{}
	for {
		var worstIndex int
		var worstRatio float64
		for index, v := range r.Validators {
			if ratio := float64(unreachableStakes[index]) / float64(v.Stake); !disconnected[v.Name] && ratio > worstRatio {
				worstIndex = index
				worstRatio = ratio
			}
		}
		if worstRatio == 0 {
			return disconnected
		}
		disconnected[r.Validators[worstIndex].Name] = true
		for _, peerIndex := range unreachableIndexes[worstIndex] {
			unreachableStakes[peerIndex] -= r.Validators[worstIndex].Stake
		}
	}
}

// applyPendingProtocol withdraws a safe verdict if the quorum of the scheduled protocol version needs self. Its height
// does not matter, since neither the future block rate nor the duration of the stop is known.
func (r *Report) applyPendingProtocol(verdict *StopVerdict, self ValidatorReport, marginStake int64) {
	pending := r.PendingProtocol
	lacksVersion := func(v ValidatorReport) bool { return v.Connected && v.SupportedProtocol < pending.Version }
	names, lackingStake := r.describeValidators(lacksVersion)
	// If the others are no quorum, the version does not start, or stops the chain even with self.
	if !verdict.Safe || lacksVersion(self) || r.Quorum.TotalStake-lackingStake < r.Quorum.RequiredStake {
		return
	}
	_, exitingStake := r.countValidators(func(v ValidatorReport) bool {
		return v.Voting && !v.HasReservedStop && lacksVersion(v)
	})
	verdict.SpareStakeAfterStop -= exitingStake
	if verdict.SpareStakeAfterStop < marginStake {
		verdict.Safe = false
		verdict.Reason += fmt.Sprintf(" But protocol version %d is scheduled for height %d, from which the spare stake is "+
			"%d, because these have not upgraded: %s. Wait for their upgrade, or stop without this check if the validator "+
			"will be back before that height.", pending.Version, pending.Height, verdict.SpareStakeAfterStop, names)
	}
}

// IsFinal reports whether the stop stays unsafe even if every other validator votes.
func (v StopVerdict) IsFinal() bool { return v.isFinal }

// stopOwners holds the time of each caller's last renewal of the validator's one reservation.
type stopOwners struct {
	mutex     sync.Mutex
	renewedAt map[uint64]time.Time
}

// serveStopReservation takes PUT and DELETE, which a page of another origin cannot send. Only the last owner's DELETE
// ends the reservation, since another owner may have a safe verdict that depends on it.
func (m *Monitor) serveStopReservation(w http.ResponseWriter, request *http.Request) {
	owners := &m.stopOwners
	ownerID, _ := strconv.ParseUint(request.URL.Query().Get("owner"), 10, 64) // Release 0.4.0 sends none.
	owners.mutex.Lock()
	defer owners.mutex.Unlock()
	maps.DeleteFunc(owners.renewedAt, func(id uint64, renewedAt time.Time) bool {
		return id == ownerID || time.Since(renewedAt) > replica.StopReservationDuration
	})
	switch isActive := request.Method == http.MethodPut; {
	case isActive && len(owners.renewedAt) >= maxStopOwners:
		http.Error(w, "the stop reservation has too many owners", http.StatusTooManyRequests)
	case isActive:
		m.sources.ReserveStop(true)
		owners.renewedAt[ownerID] = time.Now()
	case len(owners.renewedAt) == 0:
		m.sources.ReserveStop(false)
	}
}

// ReserveStop starts or renews the share of ownerID in the reservation of the validator at the admin address, or ends
// it. It does nothing on a validator of an earlier release.
func ReserveStop(ctx context.Context, address string, ownerID uint64, isActive bool) error {
	path := fmt.Sprintf("%s?owner=%d", stopReservationPath, ownerID)
	if isActive {
		return sendStopRequest(ctx, http.MethodPut, address, path)
	}
	return sendStopRequest(ctx, http.MethodDelete, address, path)
}

// RehearseStop starts a rehearsal on the validator at the admin address, which must have a reservation. It does nothing
// on a validator of an earlier release.
func RehearseStop(ctx context.Context, address string) error {
	return sendStopRequest(ctx, http.MethodPut, address, stopRehearsalPath)
}

func sendStopRequest(ctx context.Context, method, address, path string) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	response, err := sendRequest(ctx, method, address, path, nil)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK && response.StatusCode != http.StatusMethodNotAllowed {
		err = readRefusal(response, address, path)
	}
	return errors.Join(err, response.Body.Close())
}
