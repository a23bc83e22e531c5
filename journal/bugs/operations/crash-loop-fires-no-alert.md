# A validator in a crash loop fired no alert

Case: `crash-loop-fires-no-alert`. **Found by** an independent test of the operator's tools, by a model, on real processes with Prometheus.

**How it showed.** A validator whose syncs failed exited 16 to 18 times in 180 s and never voted. No alert fired.

**Cause.** One successful scrape resets the `for` of `WickerlineDown`, and one failed scrape that of every other rule.

**Fix.** `WickerlineCrashLoop` fires when the process's start time has changed more than 3 times in 10 minutes. An upgrade and its rollback stay below that.

**Cost.** Four deliberate restarts in 10 minutes fire it too, and it lasts up to 10 minutes after a loop has ended.

**Test.** The crash loop in `alerts_test.yml`, which `TestPromtoolAcceptsMetricsAndRules` runs.
