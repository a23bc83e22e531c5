package operator

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/server/monitor"
)

const (
	// confirmationHeights is how many commits it takes at most until a frozen peer counts as absent: the
	// peer may be one height ahead, may have voted in every height in flight, and must then miss three.
	confirmationHeights = 1 + chain.MaxPipelineDepth + 3
	// acknowledgementTimeout bounds the wait for the peers' answers to a reservation.
	acknowledgementTimeout = 15 * time.Second
	// maxPollInterval bounds a random interval, so that waiting firms do not all stop together.
	maxPollInterval = 2 * time.Second
)

// ConfirmSafeToStop is monitor.WaitUntilSafeToStop, except that a safe verdict rests on votes that were
// cast after the call: it must hold confirmationHeights after the first safe one in its epoch. That may exceed
// timeout. A stalled chain ends the wait, since it makes the verdict unsafe.
//
// From the first safe verdict it reserves the stop, and the last one counts only the peers that have acknowledged that.
// So of two concurrent callers at least one counts the other as stopped. A caller whose verdict turns unsafe ends its
// reservation, and waits for a random time. Its next safe verdict restarts the count of confirmationHeights.
func ConfirmSafeToStop(
	ctx context.Context, address string, marginStake uint64, timeout time.Duration,
) (monitor.StopVerdict, error) {
	deadline := time.Now().Add(timeout)
	var requiredHeight, observedEpoch uint64
	var reservedAt time.Time
	for isConfirmed := false; ; {
		waitDuration := time.Until(deadline)
		if !reservedAt.IsZero() {
			waitDuration = 0
		}
		verdict, err := monitor.WaitUntilSafeToStop(ctx, address, marginStake, waitDuration)
		if err != nil || !verdict.Safe && reservedAt.IsZero() {
			return verdict, err
		}
		isAwaiting := verdict.AwaitsAcknowledgement() &&
			(reservedAt.IsZero() || time.Since(reservedAt) < acknowledgementTimeout)
		if !isAwaiting {
			verdict = verdict.RequireAcknowledgements()
		}
		if err := monitor.ReserveStop(ctx, address, verdict.Safe); err != nil {
			return monitor.StopVerdict{}, err
		}
		switch {
		case verdict.Safe && isConfirmed && !isAwaiting, !verdict.Safe && !time.Now().Before(deadline):
			return verdict, nil
		case !verdict.Safe:
			reservedAt = time.Time{}
		case reservedAt.IsZero():
			reservedAt = time.Now()
			requiredHeight = 0
		}
		report, err := monitor.FetchReport(ctx, address)
		if err != nil {
			return monitor.StopVerdict{}, err
		}
		if requiredHeight == 0 || report.Epoch != observedEpoch {
			observedEpoch = report.Epoch
			requiredHeight = report.Height + confirmationHeights
		}
		isObserved := report.Height >= requiredHeight && !isAwaiting
		// The verdict for a validator outside the set depends on no vote.
		if isConfirmed = verdict.Safe && (isObserved || report.FindValidator(report.Name) == nil); isConfirmed {
			continue
		}
		select {
		case <-ctx.Done():
			return monitor.StopVerdict{}, ctx.Err()
		case <-time.After(rand.N(maxPollInterval)):
		}
	}
}
