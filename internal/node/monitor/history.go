package monitor

import (
	"maps"
	"slices"

	"github.com/wickerline/wickerline/internal/storage/firmhistory"
)

// maxHistoryBudgetShare is the share of its budget from which the history is reported.
const maxHistoryBudgetShare = 0.8

func (r *Report) checkHistory(findings *findingList) {
	history := r.History
	if history.Failure != "" {
		findings.add(SeverityWarning, "history_failing",
			"This validator cannot list or save the history that outlasts its blocks: %s.", history.Failure)
	} else if history.BudgetBytes > 0 && float64(history.Bytes) > maxHistoryBudgetShare*float64(history.BudgetBytes) {
		findings.add(SeverityWarning, "history_filling",
			"The firm's history takes %d of %d MiB. Raise storage.history_bytes, or later history is not kept.",
			history.Bytes>>20, history.BudgetBytes>>20)
	}
	if history.DamagedSegments > 0 || history.RepairedSegments > 0 {
		findings.add(SeverityWarning, "history_damaged",
			"History segments are damaged: %d. Rebuilt since this validator started: %d. Its log names them. "+
				"Check the disk.", history.DamagedSegments, history.RepairedSegments)
	}
	owner, directory, gaps := "the firm", "data/history/", history.Gaps
	if len(gaps) == 0 && len(history.ParticipantGaps) > 0 {
		name := slices.Min(slices.Collect(maps.Keys(history.ParticipantGaps)))
		owner, directory, gaps = "participant "+name, "data/history/participants/"+name+"/", history.ParticipantGaps[name]
	}
	if len(gaps) > 0 {
		gap := gaps[len(gaps)-1]
		findings.add(SeverityWarning, "history_gap",
			"The history of %s lacks blocks %d to %d, so a new index stops there (gaps in all histories: %d). Unless a "+
				"peer still has them, copy that member's segments into %s from a backup, the previous machine or "+
				"the previous sponsor.", owner, gap.First, gap.Last, countHistoryGaps(history), directory)
	}
}

func countHistoryGaps(history firmhistory.Status) int {
	gapCount := len(history.Gaps)
	for _, gaps := range history.ParticipantGaps {
		gapCount += len(gaps)
	}
	return gapCount
}

func (s metricSink) addHistory(history firmhistory.Status) {
	s.addGauge("history_bytes", float64(history.Bytes), "Size of the firm's history segments.")
	s.addGauge("history_budget_bytes", float64(history.BudgetBytes), "Disk budget of those segments, or 0 for none.")
	s.addGauge("history_gaps", float64(countHistoryGaps(history)),
		"Ranges of heights that the histories of the firm and its participants lack.")
	s.addGauge("history_damaged_segments", float64(history.DamagedSegments), "History segments that are not repaired yet.")
	s.addGauge("history_failing", convertBool(history.Failure != ""), "1 while a history cannot be listed or saved.")
}
