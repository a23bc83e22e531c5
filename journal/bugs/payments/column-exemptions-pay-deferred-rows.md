# Column exemptions paid deferred rows

Case `column-exemptions-pay-deferred-rows`, a regression of ccabd6ef, found by an independent test of the importer, by a model.

To reproduce, import a CSV row with a future Unix time under `scheduled_time_ms`, or `Draft` under `status_name`. It was paid at once.

Cause: `durationColumn` and `termsColumn` exempted columns by suffix, whatever the value. No pattern matched `execute_at_ms`.

Fix: a payment time with a unit suffix is a time column. It also accepts a past Unix time and, under a name such as `processing_time_ms`, a duration of up to
seven digits. Status names are excluded from `termsColumn`.

Tests: `TestTimeColumnWithUnitRejectsFutureUnixTime`, `TestStatusNameColumnRejectsDraftAndPaid`.
