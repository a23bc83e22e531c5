package monitor

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// StopVerdict says whether the chain keeps its quorum if the reporting validator stops now.
type StopVerdict struct {
	Safe   bool   `json:"safe"`
	Reason string `json:"reason"`
	Quorum Quorum `json:"quorum"`
	// SpareStakeAfterStop is what further validators could withdraw once this one has stopped.
	SpareStakeAfterStop int64 `json:"spare_stake_after_stop"`

	// isFinal means that the stop stays unsafe even if every other validator votes.
	isFinal bool
}

// EvaluateStop returns the verdict. marginStake is the spare stake that must remain, which covers other
// firms that stop at the same moment.
func (r *Report) EvaluateStop(marginStake int64) StopVerdict {
	verdict := StopVerdict{Quorum: r.Quorum, SpareStakeAfterStop: r.Quorum.SpareStake}
	self := r.FindValidator(r.Name)
	if self != nil && self.Voting {
		verdict.SpareStakeAfterStop -= int64(self.Stake)
	}
	switch {
	case self == nil: // It signs nothing, whatever it has yet to learn.
		verdict.Safe, verdict.Reason = true, fmt.Sprintf("%s is not in the validator set.", r.Name)
	case r.isStalled():
		verdict.Reason = fmt.Sprintf("No block has committed for %s, and the chain may need this validator to resume.",
			formatMs(r.CommitAgeMs))
	case !r.Ready:
		verdict.Reason = "This validator is not ready, so its view of the quorum may be outdated."
	default:
		verdict.Safe = verdict.SpareStakeAfterStop >= marginStake
		verdict.Reason = fmt.Sprintf(
			"Stake %d of %d votes and a quorum is %d. Without %s the spare stake is %d; the required margin is %d.",
			r.Quorum.VotingStake, r.Quorum.TotalStake, r.Quorum.RequiredStake, r.Name, verdict.SpareStakeAfterStop,
			marginStake)
		if maxSpareStake := r.Quorum.TotalStake - int64(self.Stake) -
			r.Quorum.RequiredStake; maxSpareStake < marginStake {
			verdict.isFinal = true
			verdict.Reason += fmt.Sprintf(" With these stakes it is at most %d, so waiting cannot help.", maxSpareStake)
		}
	}
	return verdict
}

// WaitUntilSafeToStop returns the verdict of the validator at the admin address once it is safe or
// cannot become safe, or after timeout. It polls at random intervals, so that waiting firms do not all
// stop together.
func WaitUntilSafeToStop(
	ctx context.Context, address string, marginStake uint64, timeout time.Duration,
) (StopVerdict, error) {
	const maxPollInterval = 2 * time.Second
	for deadline := time.Now().Add(timeout); ; {
		report, err := FetchReport(ctx, address)
		if err != nil {
			return StopVerdict{}, err
		}
		verdict := report.EvaluateStop(int64(min(marginStake, math.MaxInt64)))
		if verdict.Safe || verdict.isFinal || !time.Now().Before(deadline) {
			return verdict, nil
		}
		select {
		case <-ctx.Done():
			return verdict, ctx.Err()
		case <-time.After(min(rand.N(maxPollInterval), time.Until(deadline))):
		}
	}
}
