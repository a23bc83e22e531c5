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
	// maxPollInterval bounds a random interval, so that waiting firms do not all stop together.
	maxPollInterval = 2 * time.Second
)

// ConfirmSafeToStop is monitor.WaitUntilSafeToStop, except that a safe verdict rests on votes that were
// cast after the call: it must hold confirmationHeights after the first safe one. That may exceed
// timeout. A stalled chain ends the wait, since it makes the verdict unsafe.
func ConfirmSafeToStop(
	ctx context.Context, address string, marginStake uint64, timeout time.Duration,
) (monitor.StopVerdict, error) {
	deadline := time.Now().Add(timeout)
	var requiredHeight uint64
	for isConfirmed := false; ; {
		verdict, err := monitor.WaitUntilSafeToStop(ctx, address, marginStake, time.Until(deadline))
		if err != nil || !verdict.Safe || isConfirmed {
			return verdict, err
		}
		report, err := monitor.FetchReport(ctx, address)
		if err != nil {
			return monitor.StopVerdict{}, err
		}
		if requiredHeight == 0 {
			requiredHeight = report.Height + confirmationHeights
		}
		// The verdict for a validator outside the set depends on no vote.
		if isConfirmed = report.Height >= requiredHeight || report.FindValidator(report.Name) == nil; isConfirmed {
			continue
		}
		select {
		case <-ctx.Done():
			return monitor.StopVerdict{}, ctx.Err()
		case <-time.After(rand.N(maxPollInterval)):
		}
	}
}
