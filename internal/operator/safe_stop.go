package operator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/wickerline/wickerline/internal/backoff"
	"github.com/wickerline/wickerline/internal/node/monitor"
	"github.com/wickerline/wickerline/internal/validator/rehearsal"
)

const (
	// acknowledgementTimeout bounds the wait for the peers' answers to a reservation.
	acknowledgementTimeout = 15 * time.Second
	// confirmationTimeout bounds one attempt, in which another firm may keep its reservation without stopping.
	confirmationTimeout = 2 * time.Minute
	// confirmationPollInterval separates the reports, and the renewals of the reservation, within an attempt.
	confirmationPollInterval = 500 * time.Millisecond
	// maxRetryJitter bounds a random delay between attempts, so that waiting firms do not all reserve together.
	maxRetryJitter = 2 * time.Second
	// maxRehearsalDelay bounds the delay after a failed rehearsal, which doubles since each one can delay receipts.
	maxRehearsalDelay = 5 * time.Minute

	predictionNotice = "This is only a prediction: the running release cannot rehearse a stop, so a link without " +
		"enough bandwidth or a peer that crashes repeatedly goes unnoticed. "
)

// stopCheck is one call of ConfirmSafeToStop.
type stopCheck struct {
	address      string
	ownerID      uint64
	marginStake  int64
	failureCount int
	// retryDelay is the least time from the last attempt to the next one.
	retryDelay time.Duration
}

// ConfirmSafeToStop returns the verdict of the validator at the admin address once it is safe or cannot become safe.
// It starts no attempt after timeout. A safe verdict needs three results:
//
//  1. Enough stake remains, by Report.EvaluateStop.
//  2. That stake has acknowledged a reservation, so of two concurrent callers at least one counts the other as stopped.
//  3. The chain has kept its block rate in a rehearsal of the stop. Otherwise the verdict has IsPrediction.
//
// The reservation, and with it the rehearsal, outlasts only a safe verdict.
func ConfirmSafeToStop(
	ctx context.Context, address string, marginStake uint64, timeout time.Duration,
) (monitor.StopVerdict, error) {
	check := &stopCheck{address: address, ownerID: rand.Uint64(), marginStake: int64(min(marginStake, math.MaxInt64))}
	for deadline := time.Now().Add(timeout); ; {
		verdict, err := check.runAttempt(ctx)
		remaining := time.Until(deadline)
		if err != nil || verdict.Safe || verdict.IsFinal() || remaining <= check.retryDelay {
			return verdict, err
		}
		if err := sleepFor(ctx, min(check.retryDelay+rand.N(maxRetryJitter), remaining)); err != nil {
			return verdict, err
		}
	}
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

func (c *stopCheck) runAttempt(ctx context.Context) (monitor.StopVerdict, error) {
	c.retryDelay = 0
	report, err := monitor.FetchReport(ctx, c.address)
	if err != nil {
		return monitor.StopVerdict{}, err
	}
	verdict := report.EvaluateStop(c.marginStake)
	if !verdict.Safe || report.IsObserver {
		return verdict, nil
	}
	if verdict, err = c.confirmStop(ctx); err != nil || !verdict.Safe {
		verdict.Safe = false
		err = errors.Join(err, monitor.ReserveStop(context.WithoutCancel(ctx), c.address, c.ownerID, false))
	}
	return verdict, err
}

// confirmStop reserves and rehearses the stop. The stake must suffice in every report until the rehearsal has passed.
func (c *stopCheck) confirmStop(ctx context.Context) (monitor.StopVerdict, error) {
	var firstReport *monitor.Report // The report that has started the rehearsal.
	for startedAt := time.Now(); ; {
		if err := monitor.ReserveStop(ctx, c.address, c.ownerID, true); err != nil {
			return monitor.StopVerdict{}, err
		}
		if err := sleepFor(ctx, confirmationPollInterval); err != nil {
			return monitor.StopVerdict{}, err
		}
		report, err := monitor.FetchReport(ctx, c.address)
		if err != nil {
			return monitor.StopVerdict{}, err
		}
		verdict := report.EvaluateStop(c.marginStake)
		if firstReport == nil && verdict.AwaitsAcknowledgement() && time.Since(startedAt) < acknowledgementTimeout {
			continue
		}
		verdict = verdict.RequireAcknowledgements()
		if firstReport == nil {
			if !verdict.Safe {
				return verdict, nil
			}
			firstReport = report
			if err := monitor.RehearseStop(ctx, c.address); err != nil {
				return verdict, err
			}
			continue
		}
		status := getRehearsalStatus(firstReport, report)
		switch {
		case status.State == rehearsal.StateFailed || status.State == rehearsal.StateIdle:
			verdict.Safe = false
			verdict.Reason = fmt.Sprintf("The rehearsal of the stop has failed: %s.", status.Detail)
		case status.State == rehearsal.StatePassed && verdict.Safe && report.StopRehearsal.State == "":
			verdict.IsPrediction = true
			verdict.Reason = predictionNotice + verdict.Reason
			return verdict, nil
		case status.State == rehearsal.StatePassed && verdict.Safe:
			verdict.Reason += fmt.Sprintf(" Rehearsal: %s.", status.Detail)
			return verdict, nil
		case verdict.Safe && time.Since(startedAt) > confirmationTimeout:
			verdict.Safe = false
			verdict.Reason = fmt.Sprintf("The rehearsal of the stop has not ended in %s. %s", confirmationTimeout,
				status.Detail)
		}
		if !verdict.Safe {
			c.retryDelay = backoff.ComputeDelay(rehearsal.RetryDelay, maxRehearsalDelay, c.failureCount)
			c.failureCount++
			return verdict, nil
		}
	}
}

// getRehearsalStatus returns report.StopRehearsal. A validator of release 0.3.0 cannot rehearse, yet must be stopped for
// its upgrade. It passes if its own estimate allows the stop throughout the blocks that a rehearsal would observe.
func getRehearsalStatus(firstReport, report *monitor.Report) rehearsal.Status {
	switch self := report.FindValidator(report.Name); {
	case report.StopRehearsal.State != "":
		return report.StopRehearsal
	case self == nil || !self.MayStop || report.Epoch != firstReport.Epoch:
		return rehearsal.Status{
			State: rehearsal.StateFailed, Detail: "the epoch has changed, or the others do not all reach each other",
		}
	case report.Height < firstReport.Height+rehearsal.ObservedBlockCount:
		return rehearsal.Status{State: rehearsal.StateObserving}
	}
	return rehearsal.Status{State: rehearsal.StatePassed}
}
