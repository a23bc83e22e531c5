# The repair alert missed damage that was repaired before the first scrape

Case: `repair-alert-misses-damage-at-start`. **Found by** an independent test of the operator's tools, by a model, with Prometheus.

**How it showed.** A standby recovered a damaged checkpoint when it took over, and `WickerlineBlocksRepaired` did not fire.

**Cause.** Files are recovered before the admin port opens. The counter's first sample was 1, so `increase` was 0.

**Fix.** The rule also fires for a positive counter whose series or process is less than an hour old. The process's age alone would miss a standby
that has waited for longer. The age of the series alone would miss a second damaged start with the same count.

**Cost.** A new Prometheus server, or one that was down for an hour, reports an earlier repair of a running process again.

**Test.** "a repair that precedes the first scrape of a process alerts for an hour", which `TestPromtoolAcceptsMetricsAndRules` runs.
