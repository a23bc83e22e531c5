# A time column ignored the time of day

Case `when-column-ignores-time-of-day`, found by an independent test of the importer, by a model.

To reproduce, import a CSV row whose `when` is later today, in a format such as `20270109T235900Z` or `09-Jan-27 23:59`. It was paid at once.

Cause: if `creationTimeParser` rejected the value, only its date was compared.

Fix: the time of day is parsed with each reading of the date. An unparsable time of day counts as the end of that date.

Test: `TestTimeColumnComparesTimeOfDay`.
