package monitor

import "github.com/wickerline/wickerline/internal/validator/replica"

func (s metricSink) addEstimates(e replica.Estimates) {
	s.addGauge("lateness_seconds", e.Lateness.Seconds(), "Time that each repair and skip waits beyond the expected one.")
	s.addGauge("scheduling_delay_seconds", e.SchedulingDelay.Seconds(), "Recent peak of how late own timers have fired.")
	s.addGauge("probe_margin_seconds", e.ProbeMargin.Seconds(), "Time that a probe may take beyond its round trip.")
	s.addGauge("block_interval_seconds", e.BlockInterval.Seconds(), "Least interval between proposals.")
	s.addGauge("batch_gap_seconds", e.BatchGap.Seconds(), "Interval between batches that clients are asked for.")
	s.addGauge("credit_target_bytes", float64(e.TargetBytes), "Size of the pending batches that all signers may have.")
	s.addGauge("commit_bytes_per_second", float64(e.CommitRate), "Recent rate at which blocks take batches.")
	s.addGauge("shared_commit_bytes_per_second", float64(e.SharedRate), "Commit rate without majority signers.")
	s.addGauge("base_delay_seconds", e.BaseDelay.Seconds(), "Time from proposal to decision without congestion.")
	s.addGauge("penalized_proposers", float64(e.PenalizedCount), "Validators that are skipped although they are up.")
	s.addGauge("lag_seconds", e.Lag.Seconds(), "Time that work waits for this machine's thread, execution and signer.")
	s.addGauge("slow_validators", float64(e.SlowCount), "Validators that vote, but lag too much to propose or relay.")
	s.addGauge("unverified_bytes", float64(e.UnverifiedBytes), "Size of the received batches that await verification.")
	s.addGauge("marked_signers", float64(e.MarkedSignerCount), "Signers whose batches all need a confirmation.")
	s.addGauge("poor_sources", float64(e.PoorSourceCount), "Peers that have left a request for batches unanswered.")
	s.addGauge("unhealthy_validators", float64(e.UnhealthyCount), "Validators that are suspected or have failed.")
}
