# A validator that had seen a duplicate's vote did not report `duplicate_self`

Case: `duplicate-self-not-reported`.

**Found by** an independent test of the operator's tools, by a model, on real processes.

**How it showed.** The other process had ended. The validator saw its votes and stopped signing, but `diagnose` lacked the finding that the runbook names.

**Cause.** The finding, and the alert `WickerlineDuplicateInstance`, followed only the transport's refusals, which need both processes to run.

**Fix.** The status carries the voter's own detection, which lasts until the restart. The finding and the new metric `duplicate_found` follow it.

**Tests.** `TestValidatorFindsADuplicateInstanceInTheTurnThatDecidesThatHeight`, `TestDiagnosisNamesTheCause` and `TestPromtoolAcceptsMetricsAndRules`.
