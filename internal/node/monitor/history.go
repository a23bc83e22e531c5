package monitor

import "github.com/wickerline/wickerline/internal/storage/firmhistory"

// maxHistoryBudgetShare is the share of its budget from which the history is reported.
const maxHistoryBudgetShare = 0.8

func (r *Report) checkHistory(findings *findingList) {
	history := r.History
	if history.Failure != "" {
		findings.add(SeverityWarning, "history_failing",
			"This validator cannot save its firm's history before it prunes blocks: %s.", history.Failure)
	} else if float64(history.Bytes) > maxHistoryBudgetShare*float64(history.BudgetBytes) {
		findings.add(SeverityWarning, "history_filling",
			"The firm's history takes %d of %d MiB. Raise storage.history_bytes, or later history is not kept.",
			history.Bytes>>20, history.BudgetBytes>>20)
	}
	if len(history.Gaps) > 0 {
		gap := history.Gaps[len(history.Gaps)-1]
		findings.add(SeverityWarning, "history_gap",
			"The firm's history lacks blocks %d to %d, so a new index needs an archive. Back up the firm's index.",
			gap.First, gap.Last)
	}
}

func (s metricSink) addHistory(history firmhistory.Status) {
	s.addGauge("history_bytes", float64(history.Bytes), "Size of the firm's history segments.")
	s.addGauge("history_budget_bytes", float64(history.BudgetBytes), "Disk budget of the firm's history segments.")
	s.addGauge("history_gaps", float64(len(history.Gaps)), "Ranges of heights that the firm's history lacks.")
	s.addGauge("history_failing", convertBool(history.Failure != ""), "1 while the firm's history cannot be saved.")
}
