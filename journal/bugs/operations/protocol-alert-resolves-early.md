# The alert for a scheduled protocol resolved just before the binary exited

**Found by** an independent test of the operator's tools, by a model, as an unconfirmed lead.

**Cause.** The ledger drops the schedule `pipeline_depth` blocks before the activation, when it announces the epoch. The metric and the findings
`upgrade_required` and `peers_not_upgraded` read only the schedule. Once the binary had exited, the alert's series were absent too.

**Fix.** The report takes a higher version from the announced epochs as well. `WickerlineProtocolScheduled` uses the last samples of a day, so it
fires until an upgraded binary is scraped.

**Cost.** The alert lasts for a day if such a validator is retired instead.

**Tests.** `TestProtocolStaysPendingUntilItsFirstBlock` and `TestPromtoolAcceptsMetricsAndRules`.
