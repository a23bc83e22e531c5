package importer

import (
	"errors"
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/client"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// The command line's names of Options.AcceptsIncompleteHistory and Options.AcceptedUntilMs.
const (
	IncompleteHistoryFlag = "accept-incomplete-history"
	AcceptedUntilFlag     = "accept-incomplete-history-until"
)

// coverage says how much of the firm's earlier payments an import knows. The ledger forgets IDs and cannot compare
// payments, and a journal has only its own machine's imports, so only an index of every block shows that a payment is
// new.
type coverage struct {
	// acceptedUntilMs is the time up to which the operator has accepted payments that cannot be compared.
	acceptedUntilMs int64
	// gap describes the later blocks that the index lacks, or is "".
	gap string
	// unrestoredUntilMs is the time up to which the index may lack failed payments, or 0 if the operator accepts that.
	unrestoredUntilMs int64
}

// mayLackFailureOf reports whether a block whose failed payments are unknown may have the payment.
func (c *coverage) mayLackFailureOf(i *instruction) bool {
	return c.unrestoredUntilMs != 0 && i.Operation.CreatedAtMs <= c.unrestoredUntilMs+chain.MaxCreationLeadMs
}

// updateIndex brings the index to latestHeight, as far as the validators still have the blocks.
func (v *fileValidator) updateIndex(latestHeight uint64) error {
	index := v.options.Index
	if index == nil {
		return nil
	}
	index.UseKeyring(v.options.Client.GetKeyring())
	source := history.Source{
		Client: v.options.Client, Verifier: v.options.Verifier, Genesis: v.options.Genesis,
		OnProgress: v.options.OnIndexProgress,
	}
	if err := index.RestoreFailedPayments(v.ctx, source); err != nil {
		return err
	}
	if err := index.CatchUp(v.ctx, source, latestHeight); err != nil && !errors.Is(err, client.ErrPruned) {
		return fmt.Errorf("update the index, which shows the firm's earlier payments: %w", err)
	}
	return index.PrepareLookups()
}

// findCoverage sets the coverage at the latest block.
func (v *fileValidator) findCoverage() error {
	if v.options.AcceptsIncompleteHistory {
		v.coverage.acceptedUntilMs = v.blockTimeMs
		return nil
	}
	v.coverage.acceptedUntilMs = v.options.AcceptedUntilMs
	var state history.State
	if v.options.Index != nil {
		state = v.options.Index.GetState()
		unrestoredUntilMs, err := v.options.Index.LoadUnrestoredTime()
		if err != nil {
			return err
		}
		if unrestoredUntilMs > v.options.AcceptedUntilMs {
			v.coverage.unrestoredUntilMs = unrestoredUntilMs
		}
	}
	v.coverage.gap = describeGap(state, state.Height >= v.latestHeight, v.coverage.acceptedUntilMs)
	return nil
}

// describeGap returns which blocks after sinceMs an index lacks and how to get them, or "" if it has them all.
func describeGap(state history.State, isCurrent bool, sinceMs int64) string {
	const remedy = "; use the firm's complete index or an archive validator as --endpoint, or else check a " +
		"statement and pass --" + IncompleteHistoryFlag
	const restart = "; `wickerline index --snapshot FILE` starts a new index that has the later blocks"
	switch {
	case !isCurrent && state.HasBalances:
		return "the index ends at " + formatTime(state.TimeMs) + ", and no endpoint has the next block" + remedy +
			restart
	case !isCurrent:
		return "the firm has no index here, and no endpoint has the first blocks" + remedy + restart
	case !state.StartsAtGenesis && state.StartMs > sinceMs+1:
		return "the index starts only at " + formatTime(state.StartMs) + remedy + ", or --" + AcceptedUntilFlag +
			" " + formatTime(state.StartMs+time.Second.Milliseconds())
	}
	return ""
}

// checkCoverage refuses a file with new payments if they could repeat payments that no record shows.
func (v *fileValidator) checkCoverage() {
	if v.coverage.gap != "" && v.firstNewLine != 0 {
		v.reportProblem(v.firstNewLine, "cannot tell whether this payment was made before: %s", v.coverage.gap)
	}
}
