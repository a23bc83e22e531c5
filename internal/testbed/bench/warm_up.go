package bench

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/testbed/workload"
	apiv1 "github.com/wickerline/wickerline/proto/wickerline/v1"
)

const (
	// warmUpGap separates the warm-up from a start time that other machines share.
	warmUpGap = 2 * time.Second
	// signingTimeout bounds the wait for every validator to take part in consensus.
	signingTimeout = 30 * time.Second

	minDefaultWarmUp, maxDefaultWarmUp = 3 * time.Second, 18 * time.Second
	warmUpPerMember                    = 150 * time.Millisecond
	// A longer warm-up repeats the workload's first mirroredMs, which precede a scenario's fault or burst.
	mirroredMs, maxRampMs = 9000, 5000
)

// ComputeDefaultWarmUp returns the length of the warm-up for memberCount members. A heap reaches its size after about
// 15 s of load, and a machine with many members lacks the spare CPU for those page faults. See journal/decisions/testing/cpu.md.
func ComputeDefaultWarmUp(memberCount int) time.Duration {
	return min(max(time.Duration(memberCount)*warmUpPerMember, minDefaultWarmUp), maxDefaultWarmUp)
}

// derivePairKeys has each client derive the keys that it shares with its payees, as one that has run for a while has.
// With 1,000 members, most rows would otherwise cost the generator a key agreement.
func (l *load) derivePairKeys(ctx context.Context) error {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	isDerived := map[[2]string]bool{}
	err := l.workload.VisitTransfers(func(transfer *workload.Transfer) error {
		pair := [2]string{transfer.GetFirm(), chain.GetAccountFirm(transfer.Credit)}
		if firm := l.firms[pair[0]]; firm != nil && transfer.Memo != "" && !isDerived[pair] {
			isDerived[pair] = true
			operation := client.NewTransfer(transfer.Debit, transfer.Credit, 1, transfer.Currency)
			operation.Memo = transfer.Memo
			workers.Go(func() error {
				_, _ = firm.EncryptDetails(ctx, operation) // The row's submission reports any error.
				return nil
			})
		}
		return ctx.Err()
	})
	return errors.Join(err, workers.Wait())
}

// warmUp opens the congestion windows and lets the validators measure their links. It mirrors the workload's first
// rows, as transfers from an account to itself: the ledger rejects them, so they move no money. Their rate rises from
// zero during the first half, or maxRampMs. It returns once all have their receipts.
func (l *load) warmUp(ctx context.Context) error {
	begin := time.Now()
	if !l.start.IsZero() {
		begin = l.start.Add(-l.plan.WarmUp - warmUpGap - 2*l.plan.MinBlockInterval)
	}
	skippedMs, durationMs := time.Since(begin).Milliseconds(), l.plan.WarmUp.Milliseconds()
	var outstandingCount atomic.Int64
	errComplete := errors.New("warm-up complete")
	var passStartMs int64
	mirrorTransfer := func(transfer *workload.Transfer) error {
		firm, offsetMs := l.firms[transfer.GetFirm()], passStartMs+transfer.OffsetMs
		if offsetMs >= durationMs || transfer.OffsetMs >= mirroredMs {
			return errComplete
		}
		if firm == nil || offsetMs < skippedMs || rand.N(min(durationMs, 2*maxRampMs)) > 2*offsetMs {
			return nil
		}
		if !sleep(ctx, time.Until(begin)+time.Duration(offsetMs)*time.Millisecond) {
			return ctx.Err()
		}
		operation := client.NewTransfer(transfer.Debit, transfer.Debit, 1, transfer.Currency)
		submit := firm.SubmitAsync
		if firm.gateway != nil { // It refuses one account on both sides, and leaves the check of funds to the ledger.
			operation = client.NewTransfer(transfer.Debit, transfer.Credit, math.MaxInt64, transfer.Currency)
			submit = firm.gateway.submitAsync
		}
		operation.Memo = transfer.Memo
		outstandingCount.Add(1)
		return submit(operation, func(*chain.Receipt, error) { outstandingCount.Add(-1) })
	}
	for ; passStartMs < durationMs; passStartMs += mirroredMs {
		if err := l.workload.VisitTransfers(mirrorTransfer); err != nil && !errors.Is(err, errComplete) {
			return err
		}
	}
	for outstandingCount.Load() > 0 {
		if !sleep(ctx, conditionInterval) {
			l.addWarning("%d warm-up transfers had no receipt when the load started", outstandingCount.Load())
			break
		}
	}
	return nil
}

// waitUntilAllSign waits until each client's validator votes and counts no peer as absent.
func (l *load) waitUntilAllSign(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, signingTimeout)
	defer cancel()
	for _, index := range l.clientIndexes {
		firm := l.firms[l.network.Members[index].Name]
		for problem := ""; ; {
			status, err := firm.GetNodeStatus(ctx)
			if problem == "" || ctx.Err() == nil { // A request that the timeout ends says nothing new.
				problem = describeParticipation(status, err)
			}
			if problem == "" {
				break
			}
			if !sleep(ctx, conditionInterval) {
				l.addWarning("when the load started, %s %s", firm.name, problem)
				return
			}
		}
	}
}

// describeParticipation returns why a validator with status is not ready for the load, or "".
func describeParticipation(status *client.NodeStatus, err error) string {
	absentIndex := slices.IndexFunc(status.GetPeers(), (*apiv1.PeerStatus).GetAbsent)
	switch {
	case err != nil:
		return "did not report its status: " + err.Error()
	case !status.GetSigning():
		return "did not sign: " + status.GetSigningDetail()
	case absentIndex >= 0:
		return "counted " + status.GetPeers()[absentIndex].GetName() + " as absent"
	}
	return ""
}
