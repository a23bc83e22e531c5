package monitor

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/wickerline/wickerline/internal/ledger/quota"
)

const (
	// Below minReportedUse a quota is left out, since every active member has used some.
	minReportedUse = 0.1
	// From exhaustedUse on, a member's operations wait for its quota or are about to.
	exhaustedUse = 0.9
)

// QuotaReport is the use of one member's quota.
type QuotaReport struct {
	Member       string  `json:"member"`
	Quota        string  `json:"quota"`
	UsedFraction float64 `json:"used_fraction"`
}

func (r *Report) addQuotas(statuses []quota.Status) {
	for _, status := range statuses {
		if status.UsedFraction >= minReportedUse {
			r.Quotas = append(r.Quotas, QuotaReport{status.Member, status.Quota, status.UsedFraction})
		}
	}
}

func (r *Report) checkQuotas(findings *findingList) {
	for _, q := range r.Quotas {
		if q.UsedFraction >= exhaustedUse {
			findings.add(
				SeverityWarning,
				"quota_exhausted",
				"%s has used %.0f%% of its quota %s. Ask the firm if it is intended; a vote can give it another quota.",
				q.Member,
				100*min(q.UsedFraction, 1),
				q.Quota,
			)
		}
	}
}

var quotaMetric = describeMetric("quota_used_ratio", "Used share of a member's quota, from 0.1 up; 1 if none is left.",
	"member", "quota")

func (s metricSink) addQuotas(r *Report) {
	for _, q := range r.Quotas {
		ratio := min(q.UsedFraction, 1)
		s <- prometheus.MustNewConstMetric(quotaMetric, prometheus.GaugeValue, ratio, q.Member, q.Quota)
	}
}
