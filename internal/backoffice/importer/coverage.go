package importer

import (
	"fmt"
	"time"

	"github.com/wickerline/wickerline/chain"
	"github.com/wickerline/wickerline/internal/backoffice/history"
)

// The command line's names of Options.AcceptsIncompleteHistory and Options.AcceptedUntilMs.
const (
	IncompleteHistoryFlag = "accept-incomplete-history"
	AcceptedUntilFlag     = "accept-incomplete-history-until"
)

// coverage says how much of the firm's earlier payments an import knows. The ledger forgets identifiers, so only an
// index of every block shows that a payment is new.
type coverage struct {
	// acceptedUntilMs is the time up to which the operator has accepted payments that cannot be compared.
	acceptedUntilMs int64
	// gap describes the later blocks that the index lacks, or is "".
	gap string
	// unrestoredUntilMs is the time up to which the index may lack failed payments, or 0 if the operator accepts that.
	unrestoredUntilMs int64
	// hasJournal means that the index has an earlier release's import journal, which shows those payments by their IDs.
	hasJournal bool
}

func (v *view) computeCoverage(options *Options) coverage {
	if options.AcceptsIncompleteHistory {
		return coverage{acceptedUntilMs: v.blockTimeMs}
	}
	c := coverage{acceptedUntilMs: options.AcceptedUntilMs, gap: v.describeGapSince(options.AcceptedUntilMs)}
	if v.indexState.UnrestoredUntilMs > options.AcceptedUntilMs {
		c.unrestoredUntilMs = v.indexState.UnrestoredUntilMs
		c.hasJournal = v.indexState.JournalStamp != ""
	}
	return c
}

func (v *view) describeGapSince(sinceMs int64) string {
	return describeGap(v.indexState, v.indexState.Height >= v.latestHeight, sinceMs)
}

// limitResolution withholds a failure if the missing blocks may have paid another form of the payment.
func (c *coverage) limitResolution(found resolution) resolution {
	if c.gap != "" && found.hasFailed() {
		return resolution{Status: Status{Outcome: OutcomePending, Reason: ReasonIncompleteHistory, ReasonText: c.gap}}
	}
	return found
}

// describeUnknownHistory returns why the payment of i, which has no use, may have had one that the index cannot show.
func (c *coverage) describeUnknownHistory(i *instruction, found *finding) string {
	switch earlier := found.hidden.Unreadable; {
	case earlier != nil && earlier.TimeMs > c.acceptedUntilMs:
		return fmt.Sprintf("cannot tell whether id %q was paid as %q in block %d, which has its accounts and amount, "+
			"and details that no configured key decrypts; add the key with --encryption-key or, if this is another "+
			"payment, pass --%s", i.Operation.ID, earlier.ID, earlier.Cursor.Height, IncompleteHistoryFlag)
	case found.blinded != nil && found.blinded.TimeMs > c.acceptedUntilMs:
		return DescribeBlindedUse(i.Operation.ID, found.blinded) + formatConsent(found.blinded.TimeMs)
	case found.hidden.JournaledAtMs > c.acceptedUntilMs:
		return fmt.Sprintf("id %q was already imported by an earlier release, dated %s, and the index lacks its outcome; "+
			"build a new index from an archive validator, or check a statement and pass --%s", i.Operation.ID,
			formatTime(found.hidden.JournaledAtMs), IncompleteHistoryFlag)
	case found.hidden.UnlinkedUntilMs > c.acceptedUntilMs:
		return fmt.Sprintf("cannot tell whether id %q was paid under a UETR, since an earlier release sent payments whose "+
			"TxIds no block shows; pass its import journal as --journal, or check a statement and %s", i.Operation.ID,
			formatConsent(found.hidden.UnlinkedUntilMs))
	case c.unrestoredUntilMs != 0 &&
		(!c.hasJournal || i.Operation.CreatedAtMs <= c.unrestoredUntilMs+chain.MaxCreationLeadMs):
		return fmt.Sprintf("cannot tell whether id %q was rejected or cancelled before %s, since an earlier release did "+
			"not index that, and those blocks are pruned; build a new index from an archive validator, or check its "+
			"results and %s", i.Operation.ID, formatTime(c.unrestoredUntilMs), formatConsent(c.unrestoredUntilMs))
	}
	return ""
}

// DescribeBlindedUse returns the refusal of id for a result of history.FindBlindedUse, up to the flag of consent.
func DescribeBlindedUse(id string, use *history.Use) string {
	return fmt.Sprintf("cannot tell whether id %q is a reference of the %s %q in block %d, since a former blinding key "+
		"of the firm is missing; add the key with --encryption-key, or check a statement and ", id, use.Kind, use.ID,
		use.Cursor.Height)
}

// formatConsent names the flag that accepts what the index lacks up to untilMs.
func formatConsent(untilMs int64) string {
	return "pass --" + AcceptedUntilFlag + " " + formatTime(untilMs+time.Second.Milliseconds())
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
	case state.UncheckedFromMs != 0:
		return "the index has entries from a validator's history that have not been compared with the proven balances; " +
			"run `wickerline index`"
	case !state.StartsAtGenesis && state.StartMs > sinceMs+1:
		return "the index starts only at " + formatTime(state.StartMs) + remedy + ", or --" + AcceptedUntilFlag +
			" " + formatTime(state.StartMs+time.Second.Milliseconds())
	}
	return ""
}
